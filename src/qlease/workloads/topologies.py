"""Variants of a testbed with the same processors and other links."""

import random
from collections.abc import Callable

import msgspec

from qlease.model.errors import InvalidInputError
from qlease.model.testbed import LinkOverride, TestbedSpec

_CUT_LINK_STEP = 4
_WEAK_LINK_SHARE = 0.2
_WEAK_LINK_FACTOR = 0.4


def _build_random(spec: TestbedSpec, generator: random.Random) -> TestbedSpec:
    return _rewire_links(spec, generator, degree_exponent=0)


def _build_hub_heavy(spec: TestbedSpec, generator: random.Random) -> TestbedSpec:
    return _rewire_links(spec, generator, degree_exponent=1.25)


def _rewire_links(spec: TestbedSpec, generator: random.Random, degree_exponent: float) -> TestbedSpec:
    """Return a connected testbed with as many links. One end of each is drawn with weight degree ** exponent."""
    degrees = [0] * spec.processor_count
    links: set[tuple[int, int]] = set()
    while len(links) < max(len(spec.links), spec.processor_count - 1):
        # The first links form a spanning tree: processor i joins one of the processors below it.
        is_tree_link = len(links) < spec.processor_count - 1
        first = len(links) + 1 if is_tree_link else generator.randrange(spec.processor_count)
        candidates = range(first if is_tree_link else spec.processor_count)
        second = generator.choices(candidates, [max(degrees[index], 1) ** degree_exponent for index in candidates])[0]
        link = (min(first, second), max(first, second))
        if first != second and link not in links:
            links.add(link)
            degrees[first] += 1
            degrees[second] += 1
    return msgspec.structs.replace(spec, links=tuple(sorted(links)), link_overrides=())


def _build_thin_cut(spec: TestbedSpec, generator: random.Random) -> TestbedSpec:
    """Keep a quarter of the links between the lower and the upper half of the processors."""
    crossing = [link for link in spec.links if min(link) < spec.processor_count // 2 <= max(link)]
    removed = {frozenset(link) for index, link in enumerate(crossing) if index % _CUT_LINK_STEP}
    return msgspec.structs.replace(
        spec,
        links=tuple(link for link in spec.links if frozenset(link) not in removed),
        link_overrides=tuple(item for item in spec.link_overrides if frozenset(item.link) not in removed),
    )


def _build_weak_links(spec: TestbedSpec, generator: random.Random) -> TestbedSpec:
    weak_links = sorted(generator.sample(spec.links, round(_WEAK_LINK_SHARE * len(spec.links))))
    probability = round(spec.success_probability * _WEAK_LINK_FACTOR, 12)
    overrides = tuple(LinkOverride(link, success_probability=probability) for link in weak_links)
    return msgspec.structs.replace(spec, link_overrides=overrides)


TOPOLOGIES: dict[str, Callable[[TestbedSpec, random.Random], TestbedSpec]] = {
    "grid": lambda spec, generator: spec,
    "random": _build_random,
    "hub-heavy": _build_hub_heavy,
    "thin-cut": _build_thin_cut,
    "weak-links": _build_weak_links,
}


def apply_topology(spec: TestbedSpec, topology: str) -> TestbedSpec:
    """Return the variant of `spec` that its `seed` determines. `grid` is `spec` itself."""
    if topology not in TOPOLOGIES:
        raise InvalidInputError(f"unknown topology {topology!r}; choose from {', '.join(TOPOLOGIES)}")
    return TOPOLOGIES[topology](spec, random.Random(spec.seed))
