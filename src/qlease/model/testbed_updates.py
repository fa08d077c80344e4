"""How the versions of a testbed relate. Their devices keep their numbers, so a program can continue on a later one."""

from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from qlease.model.testbed import LinkOverride, ProcessorOverride, QubitNoise, Testbed, TestbedSpec
from qlease.model.time_units import MILLISECOND


def keep_device_numbers(previous: TestbedSpec, declared: TestbedSpec) -> TestbedSpec:
    """Return `declared` with every device of `previous` at its index. Those that `declared` lacks are *retired*."""
    links = tuple({frozenset(link): link for link in (*previous.links, *declared.links)}.values())
    if declared.processor_count >= previous.processor_count:
        return replace(declared, links=links)
    # The processor count decides which processor has which round trip.
    overrides = {item.processor: item for item in declared.processor_overrides}
    for index, processor in enumerate(Testbed(replace(declared, time_scale=1.0)).processors):
        override = overrides.get(index, ProcessorOverride(index))
        overrides[index] = replace(override, coordinator_round_trip_ms=2 * processor.one_way_delay_ns / MILLISECOND)
    return replace(
        declared, processor_count=previous.processor_count, links=links, processor_overrides=tuple(overrides.values())
    )


def list_retired_devices(numbered: TestbedSpec, declared: TestbedSpec) -> tuple[set[int], set[tuple[int, int]]]:
    """Return the processors and the links that only `numbered` has."""
    links = [{(min(link), max(link)) for link in spec.links} for spec in (numbered, declared)]
    return set(range(declared.processor_count, numbered.processor_count)), links[0] - links[1]


def has_same_devices(first: TestbedSpec, second: TestbedSpec) -> bool:
    """Return whether the two differ only in their noise, which no worker reads."""

    def list_values(testbed: Testbed) -> list[object]:
        processors = [processor._replace(noise=QubitNoise()) for processor in testbed.processors]
        return [testbed.lifetime_ns, processors, [link._replace(initial_fidelity=1.0) for link in testbed.links]]

    return list_values(Testbed(first)) == list_values(Testbed(second))


def combine_versions(specs: Sequence[TestbedSpec]) -> TestbedSpec:
    """Return the devices of the last version, with the pair lifetime and the pairs' noise of the first.

    A link that the first lacks has the fidelity with which it was added.
    """
    if len(specs) == 1:
        return specs[0]
    fidelities = {link.ends: link.initial_fidelity for spec in reversed(specs) for link in Testbed(spec).links}
    known = {frozenset(item.link): item for item in specs[-1].link_overrides}
    overrides = (
        replace(known.get(frozenset(ends), LinkOverride(ends)), initial_fidelity=value)
        for ends, value in fidelities.items()
    )
    return replace(
        specs[-1],
        link_overrides=tuple(overrides),
        pair_lifetime_ms=specs[0].pair_lifetime_ms,
        memory_coherence_ms=specs[0].memory_coherence_ms,
    )


def build_bounding_testbed(testbeds: Sequence[Testbed], choose_delay: Callable[[int, int], int] = min) -> Testbed:
    """Return the `combine_versions` of `testbeds`, with each device's most slots and shortest or longest delays."""
    if len(testbeds) == 1:
        return testbeds[0]
    bounds = Testbed(combine_versions([testbed.spec for testbed in testbeds]))
    for testbed in testbeds:
        for index, link in enumerate(testbed.links):
            other = bounds.links[index]
            bounds.links[index] = other._replace(
                delay_ns=choose_delay(other.delay_ns, link.delay_ns),
                attempt_period_ns=choose_delay(other.attempt_period_ns, link.attempt_period_ns),
            )
        for index, spec in enumerate(testbed.processors):
            known = bounds.processors[index]
            durations: dict[str, Any] = {
                key: choose_delay(getattr(spec, key), getattr(known, key))
                for key in spec._fields
                if key.endswith("_ns")
            }
            bounds.processors[index] = known._replace(
                **durations, communication_qubits=max(spec.communication_qubits, known.communication_qubits)
            )
    return bounds
