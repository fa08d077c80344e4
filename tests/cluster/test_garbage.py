import asyncio
import gc
import math
import weakref

import msgspec
import pytest

from qlease.cluster.node import garbage
from qlease.model.program import Placement


class Cycle:
    def __init__(self):
        self.itself = self


@pytest.mark.parametrize(("is_idle", "has_grown"), [(False, False), (True, False), (False, True)])
def test_old_cycle_is_collected_only_when_idle_or_after_growth(is_idle, has_grown, monkeypatch):
    monkeypatch.setattr(garbage, "CHECK_INTERVAL_S", 1e-9)
    monkeypatch.setattr(garbage, "IDLE_CPU_SHARE", math.inf if is_idle else 0)
    monkeypatch.setattr(garbage, "MAX_EXCESS_BLOCK_COUNT", -math.inf if has_grown else math.inf)

    async def is_cycle_collected():
        task = asyncio.create_task(garbage.collect_garbage_when_idle())
        await asyncio.sleep(0)
        reference = weakref.ref(cycle := Cycle())
        gc.collect(0)
        del cycle
        assert [[] for _ in range(30 * garbage.YOUNG_OBJECT_COUNT)]
        for _ in range(5):
            await asyncio.sleep(0.001)
        task.cancel()
        return reference() is None

    thresholds = gc.get_threshold()
    try:
        assert asyncio.run(is_cycle_collected()) == (is_idle or has_grown)
    finally:
        gc.set_threshold(*thresholds)


def test_full_collection_does_not_visit_the_routes_of_decoded_placements():
    async def count_tracked_edges():
        task = asyncio.create_task(garbage.collect_garbage_when_idle(has_placements=True))
        await asyncio.sleep(0)
        encoded = msgspec.msgpack.encode(Placement((), tuple(((index, 0),) for index in range(1000))))
        placements = [msgspec.msgpack.decode(encoded, type=Placement) for _ in range(200)]
        task.cancel()
        return sum(gc.is_tracked(edge) for placement in placements for edge in placement.routes)

    thresholds = gc.get_threshold()
    try:
        assert asyncio.run(count_tracked_edges()) < 200 * 1000 // 2
    finally:
        gc.set_threshold(*thresholds)
