"""Keeps cyclic garbage collection from stalling a busy node; see journal/bulk-data.md.

Nodes create almost no reference cycles, but a collection of the older generations visits every live object, and users
decide how many there are. So only young collections are automatic, and a full one waits until the node is idle.
A placement has two levels of tuples for each route, and a collection stops tracking one level. So the nodes that store
placements also collect the middle generation, which is as bounded as the young one.
"""

import asyncio
import gc
import sys
import time
from typing import Final

YOUNG_OBJECT_COUNT: Final = 5000
CHECK_INTERVAL_S: Final = 20.0
IDLE_CPU_SHARE: Final = 0.02
# A node that is never idle collects when its allocations exceed twice those after the last collection by this many.
MAX_EXCESS_BLOCK_COUNT: Final = 2_000_000
_NEVER: Final = 2**31 - 1


async def collect_garbage_when_idle(has_placements: bool = False) -> None:
    """Take over the collection of the older generations, until cancelled."""
    gc.set_threshold(YOUNG_OBJECT_COUNT, 1 if has_placements else _NEVER, _NEVER)
    block_count = sys.getallocatedblocks()
    while True:
        started_cpu_s = time.process_time()
        await asyncio.sleep(CHECK_INTERVAL_S)
        is_idle = time.process_time() - started_cpu_s < IDLE_CPU_SHARE * CHECK_INTERVAL_S
        has_old_objects = any(gc.get_count()[1:])
        if has_old_objects and (is_idle or sys.getallocatedblocks() > 2 * block_count + MAX_EXCESS_BLOCK_COUNT):
            gc.collect()
            block_count = sys.getallocatedblocks()
