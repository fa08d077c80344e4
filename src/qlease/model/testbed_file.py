"""Reads, validates and writes testbed files."""

import math
import warnings
from pathlib import Path
from typing import Any, Final

import msgspec

from qlease.model.errors import InvalidInputError
from qlease.model.schema import convert_document, read_toml
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed, TestbedSpec, build_grid_links

# Sampled waiting times must fit in 64-bit nanoseconds.
MAX_GENERATION_NS: Final = 1e16


def load_testbed(name_or_path: str | Path) -> TestbedSpec:
    """Return a built-in testbed by name, or the validated testbed in a TOML file."""
    if isinstance(name_or_path, str) and name_or_path in BUILT_IN_TESTBEDS:
        return BUILT_IN_TESTBEDS[name_or_path]
    path = Path(name_or_path)
    if not name_or_path or not path.exists():
        names = ", ".join(BUILT_IN_TESTBEDS)
        raise InvalidInputError(f"testbed {str(name_or_path)!r} is neither a file nor a built-in testbed ({names})")
    if not (table := read_toml(path)):
        warnings.warn(f"the testbed file {path} has no key, so it describes the testbed `reference`", stacklevel=2)
    return parse_testbed(table, str(path))


def parse_testbed(table: dict[str, Any], location: str = "testbed") -> TestbedSpec:
    """Return the validated testbed with the keys in `table`. `processor_count` without `links` gives a grid."""
    spec = convert_document(table, TestbedSpec, location)
    if "processor_count" in table and "links" not in table:
        spec = msgspec.structs.replace(spec, links=build_default_links(spec.processor_count))
    validate_testbed(spec, location)
    return spec


def build_default_links(processor_count: int) -> tuple[tuple[int, int], ...]:
    """Return the links of the most nearly square grid with wrapping rows. A prime count gives a ring."""
    row_count = max(count for count in range(1, math.isqrt(processor_count) + 1) if processor_count % count == 0)
    return build_grid_links(row_count, processor_count // row_count)


def validate_testbed(spec: TestbedSpec, location: str = "testbed") -> None:
    """Raise `InvalidInputError` if a value is out of range or the values contradict each other."""
    convert_document(msgspec.to_builtins(spec), TestbedSpec, location)
    low_ms, high_ms = spec.coordinator_round_trip_ms
    if low_ms > high_ms:
        raise InvalidInputError(f"{location}: coordinator_round_trip_ms is [{low_ms:g}, {high_ms:g}], not [min, max]")
    links = _check_links(spec, location)
    _check_overrides(spec, links, location)
    if not -(2**63) <= spec.seed < 2**63:
        raise InvalidInputError(f"{location}: seed does not fit in 64 bits")
    testbed = Testbed(spec)
    check_coherence_times(testbed, location)
    for link in testbed.links:
        if link.is_rate_capped:
            raise InvalidInputError(
                f"{location}: link {list(link.ends)} has a mean generation time below the clock resolution of 1 ns; "
                "increase attempt_period_us or time_scale"
            )
        if link.mean_generation_ns > MAX_GENERATION_NS:
            raise InvalidInputError(
                f"{location}: link {list(link.ends)} has a mean generation time above {MAX_GENERATION_NS / 1e9:g} s"
            )


def check_coherence_times(testbed: Testbed, location: str) -> None:
    for index, processor in enumerate(testbed.processors):
        if processor.noise.relaxation_rate > 2 * processor.noise.decoherence_rate * (1 + 1e-9):
            raise InvalidInputError(f"{location}: t2_ms of processor {index} exceeds twice its t1_ms")


def format_testbed(spec: TestbedSpec) -> str:
    """Return TOML that `load_testbed` reads back as `spec`. Every key that has a value is explicit."""
    lines, tables = [], []
    for key, value in msgspec.to_builtins(spec).items():
        if key.endswith("_overrides"):
            for override in value:
                tables += ["", f"[[{key}]]", *(_format_assignment(*item) for item in override.items())]
        elif value is not None:
            lines.append(_format_assignment(key, value))
    return "\n".join(lines + tables) + "\n"


def write_testbed(spec: TestbedSpec, path: str | Path) -> None:
    Path(path).write_text(format_testbed(spec), encoding="utf-8")


def _format_assignment(key: str, value: object) -> str:
    # Numbers and arrays of numbers have the same syntax in JSON and TOML.
    return f"{key} = {msgspec.json.encode(value).decode().replace(',', ', ')}"


def _check_links(spec: TestbedSpec, location: str) -> set[frozenset[int]]:
    links: set[frozenset[int]] = set()
    for ends in spec.links:
        if max(ends) >= spec.processor_count:
            raise InvalidInputError(
                f"{location}: link {list(ends)} names processor {max(ends)}, "
                f"but processor_count is {spec.processor_count} and indices start at 0"
            )
        if ends[0] == ends[1]:
            raise InvalidInputError(f"{location}: link {list(ends)} joins a processor to itself")
        if frozenset(ends) in links:
            raise InvalidInputError(f"{location}: link {list(ends)} is listed twice; links have no direction")
        links.add(frozenset(ends))
    return links


def _check_overrides(spec: TestbedSpec, links: set[frozenset[int]], location: str) -> None:
    remaining_links = set(links)
    for link_override in spec.link_overrides:
        ends = frozenset(link_override.link)
        if ends not in remaining_links:
            problem = "twice" if ends in links else "but links does not contain it"
            raise InvalidInputError(f"{location}: link_overrides names link {list(link_override.link)} {problem}")
        remaining_links.remove(ends)
    remaining_processors = set(range(spec.processor_count))
    for override in spec.processor_overrides:
        if override.processor not in remaining_processors:
            is_known = override.processor < spec.processor_count
            problem = "twice" if is_known else f"but processor_count is {spec.processor_count}"
            raise InvalidInputError(f"{location}: processor_overrides names processor {override.processor} {problem}")
        remaining_processors.remove(override.processor)
