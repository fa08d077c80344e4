"""The order of the tests in a parallel run."""

from types import SimpleNamespace

import pytest

from tests.distribution import order_for_work_stealing


class Item:
    _fixtureinfo = SimpleNamespace(name2fixturedefs={})

    def __init__(self, index):
        self.nodeid = f"test_{index}[case]"


@pytest.mark.parametrize("worker_count", [2, 7, 32])
@pytest.mark.parametrize(("item_count", "slow_count"), [(0, 0), (3, 3), (33, 33), (40, 0), (100, 99), (1000, 70)])
def test_every_test_runs_exactly_once(worker_count, item_count, slow_count):
    items, durations = list(map(Item, range(item_count))), {f"test_{index}": 8 + index for index in range(slow_count)}
    assert sorted(order_for_work_stealing(items, durations, worker_count), key=items.index) == items


def test_each_worker_starts_with_one_of_the_slowest_tests():
    items = list(map(Item, range(10)))
    ordered = order_for_work_stealing(items, {"test_6": 9, "test_7": 10, "test_8": 30, "test_9": 20}, 3)
    assert list(map(items.index, ordered)) == [8, 6, 0, 9, 1, 2, 7, 3, 4, 5]
