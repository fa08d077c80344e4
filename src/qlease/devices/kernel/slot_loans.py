"""How two controllers share a processor's slots. The backbone has up to half, and the region also uses its idle ones.

The backbone records the most slots that it uses in each *bucket* of network time. A region lends its links all slots as
if it were alone, but an attempt counts only if one was really free. A half that may wait for long must fit the region's
own half of the slots. Any other is gone within `short_hold_ns`, for which the backbone's use is known.
From a loan until its halves first fit that share, a processor `is_draining`, and every half must fit it.

Every slot that is freed during an attempt counts as taken, so a slow link beside a fast one would never get its own.
Such a processor `is_divided`: the region releases the backbone's slots, and `free_count` is negative until it has.
"""

from typing import Final

from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import NEVER_NS, Record, Tables

# The length of the ring of buckets in `Tables.slot_use`.
BUCKET_COUNT: Final = 512
# The highest value of `Tables.slot_use`, which stands for all of the backbone's slots.
MAX_SLOT_USE: Final = (1 << 15) - 1


@jit
def change_free_slots(tables: Tables, index: int, change: int) -> None:
    processor, counters = tables.processors[index], tables.counters[0]
    if counters.is_backbone:
        bucket, used_count = (
            (counters.now_ns + counters.pause_ns) >> counters.bucket_shift,
            _count_used_slots(processor),
        )
        for earlier in range(max(processor.last_bucket, bucket - BUCKET_COUNT) + 1, bucket + 1):
            tables.slot_use[index, earlier % BUCKET_COUNT] = min(used_count, MAX_SLOT_USE)
        peak_count = tables.slot_use[index, bucket % BUCKET_COUNT]
        tables.slot_use[index, bucket % BUCKET_COUNT], processor.last_bucket = (
            max(peak_count, min(used_count - change, MAX_SLOT_USE)),
            bucket,
        )
    elif change > 0 and processor.claim_limit + 1 < processor.slot_count:
        _record_freed_slots(tables, index, change)
    processor.free_count += change


@jit
def share_unclaimed_slots(processor: Record) -> None:
    """Follow a lower `claim_limit` once the claims fit it. Before that, their halves could fill the region's slots."""
    slot_count = processor.slot_count - processor.claim_limit - 1
    if slot_count > 0 and processor.claimed_count <= processor.claim_limit:
        processor.backbone_slot_count, processor.shared_until_ns = slot_count, NEVER_NS
        processor.slot_count -= slot_count * processor.is_divided
        processor.free_count -= slot_count * processor.is_divided


@jit
def has_slots_for_birth(tables: Tables, index: int, attempt: Record) -> bool:
    """In a region: return whether both ends of link `index` had a slot for the attempt that ends now."""
    link = tables.links[index]
    is_short = attempt.hop_count == 1 and attempt.round_count == 0 and tables.counters[0].commit_ns < 0
    return _has_slot(tables, link.first_end, index, is_short) and _has_slot(tables, link.second_end, index, is_short)


@jit
def compute_slot_start_ns(tables: Tables, index: int) -> int:
    """Return since when the pair that link `index` makes now has had its slots. Shared ones are taken per attempt."""
    link, generator = tables.links[index], tables.generators[index]
    shared_ns = max(
        tables.processors[link.first_end].shared_until_ns, tables.processors[link.second_end].shared_until_ns
    )
    return int(max(generator.start_ns, min(shared_ns, tables.counters[0].now_ns - generator.period_ns)))


@jit
def _count_used_slots(processor: Record) -> int:
    return int(processor.slot_count - processor.free_count)


@jit
def _record_freed_slots(tables: Tables, index: int, count: int) -> None:
    """Count slots of processor `index` as taken for each of its links whose successful attempt is under way."""
    processor = tables.processors[index]
    for port in range(processor.first_port, processor.first_port + processor.port_count):
        generator = tables.generators[tables.ports[port]]
        if tables.counters[0].now_ns > generator.end_ns - generator.period_ns:
            is_first_end = tables.links[tables.ports[port]].first_end == index
            generator.first_freed_count += count * is_first_end
            generator.second_freed_count += count * (not is_first_end)


@jit
def _has_slot(tables: Tables, index: int, link: int, is_short: bool) -> bool:
    """The free slots go to the generating links in the order of their most urgent requests."""
    processor = tables.processors[index]
    if processor.backbone_slot_count == 0 or processor.is_divided:
        return True
    half_count, earlier_count, urgency = _count_used_slots(processor), 0, _get_urgency(tables, link)
    for port in range(processor.first_port, processor.first_port + processor.port_count):
        credit_count = tables.generators[tables.ports[port]].credit_count
        half_count -= credit_count
        earlier_count += credit_count > 0 and _get_urgency(tables, tables.ports[port]) < urgency
    if (processor.is_draining or not is_short) and half_count >= processor.slot_count - processor.backbone_slot_count:
        return False
    generator = tables.generators[link]
    freed_count = generator.first_freed_count if tables.links[link].first_end == index else generator.second_freed_count
    taken_count = half_count + earlier_count + freed_count
    return bool(taken_count + _find_backbone_peak(tables, index) < processor.slot_count)


@jit
def _get_urgency(tables: Tables, index: int) -> tuple[int, int]:
    link = tables.links[index]
    return tables.nodes[link.booked_requests or link.one_hop_requests].key, index


@jit
def _find_backbone_peak(tables: Tables, index: int) -> int:
    """Return the most slots that the backbone may use from the start of the attempt until a short hold has ended."""
    counters, peak_count = tables.counters[0], 0
    time_ns = counters.now_ns + counters.pause_ns
    first = (time_ns - counters.max_period_ns) >> counters.bucket_shift
    last = (time_ns + counters.short_hold_ns) >> counters.bucket_shift
    if first < counters.first_known_bucket or last >= counters.known_bucket_limit:
        return int(tables.processors[index].backbone_slot_count)
    for bucket in range(first, last + 1):
        peak_count = max(peak_count, int(tables.slot_use[index, bucket % BUCKET_COUNT]))
    return int(tables.processors[index].backbone_slot_count) if peak_count == MAX_SLOT_USE else peak_count
