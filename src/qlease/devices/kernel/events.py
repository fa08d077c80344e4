"""The controller's future events, in a timing wheel whose buckets are heaps.

An event beyond the wheel's span stays in the heap `Counters.distant_events`. So the wheel only saves time: a bucket has
a few events, where one heap for all had thousands.
"""

from typing import Final

from qlease.devices.kernel.heap import (
    create_node,
    delete_obsolete_nodes,
    delete_obsolete_roots,
    free_node,
    is_obsolete,
    merge_heaps,
    remove_root,
)
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import Tables

# A bucket lasts 33 us, and the wheel spans 134 ms.
WHEEL_LENGTH: Final = 4096
_BUCKET_SHIFT: Final = 15
_MIN_DISTANT_BUDGET: Final = 1024


@jit
def schedule_event(tables: Tables, time_ns: int, kind: int, owner: int, argument: int) -> int:
    """Return the node of an event at `time_ns`, or at the present time if that is later."""
    index = create_node(tables, max(time_ns, tables.counters[0].now_ns), kind, owner, argument)
    insert_event(tables, index)
    return index


@jit
def insert_event(tables: Tables, index: int) -> None:
    """Take a node that is in no heap. Its key must not be before the present time."""
    counters, bucket = tables.counters[0], tables.nodes[index].key >> _BUCKET_SHIFT
    if bucket - (counters.now_ns >> _BUCKET_SHIFT) >= WHEEL_LENGTH:
        if counters.distant_budget == 0:
            # Under a long pair lifetime, one valid event would keep all later obsolete ones in memory.
            counters.distant_events, kept_count = delete_obsolete_nodes(tables, counters.distant_events)
            counters.distant_budget = kept_count + _MIN_DISTANT_BUDGET
        counters.distant_budget -= 1
        counters.distant_events = merge_heaps(tables.nodes, counters.distant_events, index)
        return
    if counters.wheel_count == 0 or bucket < counters.wheel_bucket:
        counters.wheel_bucket = bucket
    counters.wheel_count += 1
    tables.wheel[bucket & WHEEL_LENGTH - 1] = merge_heaps(tables.nodes, tables.wheel[bucket & WHEEL_LENGTH - 1], index)


@jit
def find_next_event(tables: Tables) -> int:
    """Return the node of the earliest event that is not obsolete, or 0. The obsolete ones before it are freed."""
    counters = tables.counters[0]
    counters.distant_events = distant = delete_obsolete_roots(tables, counters.distant_events)
    while counters.wheel_count:
        index = tables.wheel[counters.wheel_bucket & WHEEL_LENGTH - 1]
        if index == 0:
            counters.wheel_bucket += 1
        elif is_obsolete(tables, index):
            remove_event(tables, index)
            free_node(tables, index)
        else:
            return int(distant if distant and tables.nodes[distant].key <= tables.nodes[index].key else index)
    return int(distant)


@jit
def remove_event(tables: Tables, index: int) -> None:
    """Remove the node that `find_next_event` has returned."""
    counters, heap = tables.counters[0], remove_root(tables.nodes, index)
    if index == counters.distant_events:
        counters.distant_events = heap
    else:
        tables.wheel[counters.wheel_bucket & WHEEL_LENGTH - 1] = heap
        counters.wheel_count -= 1
