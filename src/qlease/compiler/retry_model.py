"""What a cutoff, a minimum fidelity and purification add to the randomness of a remote operation's wait.

The compiler knows no route, so this samples attempts on a line of the worst links, as admission does on real routes.
"""

import functools
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple

from msgspec.structs import replace

from qlease.model.program import RunOptions
from qlease.model.purification import extract_pair_noise
from qlease.model.settings import Settings
from qlease.model.swapping import choose_swapping
from qlease.model.testbed import LinkSpec, Testbed
from qlease.scheduler.performance.quality import sample_generation

# Admission refuses a route on which fewer attempts succeed, so the program then gets a better one.
_MIN_PROBABILITY: Final = 0.001


class Retries(NamedTuple):
    """Repeated attempts and rounds add `dispersion_ns` to the variance of the wait over its mean."""

    round_count: int = 0
    dispersion_ns: float = 0.0


def estimate_retries(options: RunOptions, links: Sequence[LinkSpec], hop_count: int, testbed: Testbed) -> Retries:
    if not (options.cutoff_ms or options.min_pair_fidelity or options.purification_rounds):
        return Retries()
    link = max(links, key=lambda link: link.mean_generation_ns)
    link = link._replace(initial_fidelity=min(link.initial_fidelity for link in links))
    for count in range(hop_count, 0, -1):
        if (retries := _sample_retries(options, link, count, testbed)) is not None:
            return retries
    return Retries(options.purification_rounds or 0, testbed.lifetime_ns)


@functools.lru_cache(maxsize=64)
def _sample_retries(options: RunOptions, link: LinkSpec, hop_count: int, testbed: Testbed) -> Retries | None:
    route = range(hop_count + 1)
    fields = {"processor_count": len(route), "links": tuple(pairwise(route))}
    line = Testbed(replace(testbed.spec, link_overrides=(), processor_overrides=(), **fields))
    line.links = [link._replace(ends=ends) for ends in pairwise(route)]
    swapping = choose_swapping(line, Settings(), options, extract_pair_noise(line))
    assert swapping.quality is not None
    candidates = []
    for round_count in swapping.quality.round_counts:
        attempt = sample_generation(line, route, swapping, round_count).generation
        if attempt.probability >= _MIN_PROBABILITY:
            # The number of tries is geometric, and each round succeeds with a probability of at least 1/2.
            failure = 1 - attempt.probability / (2 if round_count else 1)
            retries = Retries(round_count, attempt.end_ns / attempt.probability * failure)
            candidates.append((sum(attempt.busy_ns) / attempt.probability, retries))
    return min(candidates)[1] if candidates else None
