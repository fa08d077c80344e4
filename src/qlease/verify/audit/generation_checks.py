"""Checks from the links' traces that a result's pairs were generated in its swapping order, and purified in time."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from qlease.devices.trace import HeraldTrace
from qlease.model.results import OperationResult
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.verify.audit.declared_time import compute_measurement_ns
from qlease.verify.audit.evidence import DeviceEvent
from qlease.verify.audit.purification_checks import list_hop_pairs, list_hop_storages_ms


class _Herald(NamedTuple):
    """When the ends ordered a pair, when it was born, and when they knew of that. No time includes a pause."""

    ordered_ns: int
    birth_ns: int
    known_ns: int


def list_order_problems(
    testbed: Testbed, result: OperationResult, events: Mapping[str, DeviceEvent], is_sequential: bool
) -> Iterator[str]:
    """A hop's generation begins with the order of its sequence 0, and ends with the last pair of the result."""
    hop_pairs = list_hop_pairs(result)
    firsts = _read_heralds(testbed, events, [f"{pairs[0].rpartition('-')[0]}-0" for pairs in hop_pairs])
    lasts = _read_heralds(testbed, events, [pairs[-1] for pairs in hop_pairs])
    if len(firsts) < 2 or not lasts or "-pool-" in hop_pairs[0][0]:
        return
    if is_sequential:
        neighbors = list(pairwise(zip(firsts, lasts, strict=True)))
        is_forward = all(last.known_ns <= first.ordered_ns for (_, last), (first, _) in neighbors)
        if not (is_forward or all(last.known_ns <= first.ordered_ns for (first, _), (_, last) in neighbors)):
            yield "swapping is sequential, but a hop was ordered before the herald of the previous one"
    elif max(first.ordered_ns for first in firsts) >= min(first.known_ns for first in firsts):
        yield "swapping is parallel, but a hop was ordered only after the herald of another"


def list_round_problems(
    testbed: Testbed, result: OperationResult, events: Mapping[str, DeviceEvent], starts_ns: Sequence[int]
) -> Iterator[str]:
    """Check the reported storage times against the births. `starts_ns` has when each surviving half was measured."""
    hops = zip(list_hop_pairs(result), list_hop_storages_ms(result), pairwise(result.route or ()), strict=False)
    for hop, (pair_ids, storages_ms, ends) in enumerate(hops):
        heralds = _read_heralds(testbed, events, pair_ids)
        if len(heralds) < 2 or len(storages_ms) != 2 * len(heralds) - 2:
            continue
        if heralds[0].birth_ns > min(herald.birth_ns for herald in heralds):
            yield f"the surviving pair of hop {hop} is not its oldest"
        delay_ns, births_ns = heralds[0].known_ns - heralds[0].birth_ns, [herald.birth_ns for herald in heralds]
        duration_ns = delay_ns + max(compute_measurement_ns(testbed, end) for end in ends)
        for kept in range(0, len(storages_ms), 2):
            # Both halves of an input are stored until its round has measured, which is the birth of the output.
            ends_ns = {births_ns[i] + round(storages_ms[i] * MILLISECOND / 2) for i in (kept, kept + 1)}
            if len(ends_ns) > 1 or min(ends_ns) < max(births_ns[kept : kept + 2]) + duration_ns:
                yield f"the storage times {tuple(storages_ms)} ms of hop {hop} contradict the births of its pairs"
            births_ns.append(max(ends_ns))
        record = events[pair_ids[-1]].record
        assert isinstance(record, HeraldTrace)
        if min(starts_ns[2 * hop : 2 * hop + 2]) < births_ns[-1] + (record.pause_ns or 0) + delay_ns:
            yield f"the pair of hop {hop} was measured before the parity bits of its last round"


def _read_heralds(testbed: Testbed, events: Mapping[str, DeviceEvent], pair_ids: Sequence[str]) -> list[_Herald]:
    """Return nothing if a record is missing, or is from a release that did not trace the pauses."""
    heralds = []
    for pair_id in pair_ids:
        record = events[pair_id].record if pair_id in events else None
        if not isinstance(record, HeraldTrace) or record.pause_ns is None:
            return []
        delay_ns, birth_ns = testbed.links[record.link].delay_ns, (record.declared_ns or 0) - record.pause_ns
        heralds.append(_Herald((record.requested_ns or 0) - record.pause_ns - delay_ns, birth_ns, birth_ns + delay_ns))
    return heralds
