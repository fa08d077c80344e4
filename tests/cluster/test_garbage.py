import asyncio
import gc
import math
import weakref

import pytest

from qlease.cluster.node import garbage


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
