"""Checks from traces that no device was faster than its declared delays, exceeded its slots or foresaw a birth."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from heapq import heappush, heappushpop
from itertools import accumulate

from qlease.devices.trace import AnyTrace, DecisionTrace, HeraldTrace, SlotTrace
from qlease.model.testbed import Testbed
from qlease.verify.audit.evidence import DeviceEvent, Violation


def get_declared_ns(event: DeviceEvent) -> int:
    """Return the declared time. Releases up to 0.3.0 had only the real one."""
    return event.time_ns if event.record.declared_ns is None else event.record.declared_ns


def compute_measurement_ns(testbed: Testbed, processor: int) -> int:
    return testbed.processors[processor].gate_duration_ns + testbed.processors[processor].measurement_duration_ns


def list_timing_problems(
    testbed: Testbed,
    route: Sequence[int],
    heralds: Sequence[DeviceEvent],
    measurements: Sequence[DeviceEvent],
    corrections: Sequence[DeviceEvent],
) -> Iterator[str]:
    """Check one result. `measurements` has both halves of each hop, and `corrections` those of the two ends."""
    if heralds[0].record.declared_ns is None:
        return
    links = [testbed.links[link] for link in testbed.list_route_links(route)]
    offsets_ns = [0, *accumulate(link.delay_ns for link in links)]
    starts_ns = [get_declared_ns(event) for event in measurements]
    for hop, (herald, link) in enumerate(zip(heralds, links, strict=True)):
        assert isinstance(herald.record, HeraldTrace)
        birth_ns, requested_ns = get_declared_ns(herald), herald.record.requested_ns
        if requested_ns is not None and birth_ns < requested_ns + link.attempt_period_ns:
            yield f"the pair of hop {hop} was born {birth_ns - requested_ns} ns after its request"
        if min(starts_ns[2 * hop : 2 * hop + 2]) < birth_ns + link.delay_ns:
            yield f"the pair of hop {hop} was measured before its herald"
    # By position on the route, when its measurement ends.
    ends_ns = [
        starts_ns[max(2 * position - 1, 0)] + compute_measurement_ns(testbed, processor)
        for position, processor in enumerate(route)
    ]
    for end, correction in zip((0, len(route) - 1), corrections, strict=True):
        for position in set(range(len(route))) - {end}:
            is_swap, distance_ns = 0 < position < len(route) - 1, abs(offsets_ns[position] - offsets_ns[end])
            if is_swap and starts_ns[-1 if end else 0] < ends_ns[position] + distance_ns:
                yield f"processor {route[end]} measured before it could know of the swap at {route[position]}"
            if get_declared_ns(correction) < ends_ns[position] + testbed.get_relay_delay_ns(
                route[position], route[end]
            ):
                yield f"processor {route[end]} used the bit of {route[position]} before the coordinator path's delay"


class ProcessorChecker:
    """Takes the records of one worker process. Finds each processor's first excess of slots and early decisions."""

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._intervals_ns: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        self._early_decisions: dict[tuple[int, str], str] = {}

    def add_records(self, records: Iterable[AnyTrace]) -> None:
        for record in records:
            if isinstance(record, SlotTrace):
                self._intervals_ns[record.processor].append((record.start_ns, record.end_ns))
            elif isinstance(record, DecisionTrace):
                self._check_decision(record)

    def _check_decision(self, record: DecisionTrace) -> None:
        for link, herald_ns in record.heralds:
            if (early_ns := herald_ns - record.time_ns) > 0:
                self._early_decisions.setdefault(
                    (record.processor, record.kind),
                    f"its {record.kind} at network time {record.time_ns} ns used a birth on link "
                    f"{self._testbed.links[link].ends} {early_ns} ns before its herald",
                )

    def list_violations(self) -> Iterator[Violation]:
        for (processor, _), message in self._early_decisions.items():
            yield Violation("timing", f"processor {processor}", message)
        for processor, intervals_ns in self._intervals_ns.items():
            slot_count = self._testbed.processors[processor].communication_qubits
            # When each slot becomes empty.
            ends_ns: list[int] = []
            for start_ns, end_ns in sorted(intervals_ns):
                if len(ends_ns) < slot_count:
                    heappush(ends_ns, end_ns)
                elif ends_ns[0] <= start_ns:
                    heappushpop(ends_ns, end_ns)
                else:
                    message = f"it used more than its {slot_count} slots at network time {start_ns} ns"
                    yield Violation("timing", f"processor {processor}", message)
                    break
