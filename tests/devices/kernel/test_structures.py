"""The kernel's queues and hash table behave like Python's, and its inputs are checked."""

from random import Random

import numpy as np
import pytest

from qlease.devices.kernel import events, heap, joins, slot_loans, tables
from qlease.devices.kernel.executor import NO_STEPS, Executor
from qlease.devices.kernel.memory import KernelMemory
from qlease.devices.kernel.sharing import BackboneScheduler, RegionScheduler
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed, TestbedSpec

TESTBED = Testbed(TestbedSpec(2, ((0, 1),)))


def test_heap_returns_its_keys_in_order_while_its_pool_grows():
    memory, random, root, keys = KernelMemory(TESTBED, [0, 0], 0), Random(1), 0, []
    for _ in range(3000):
        memory.provide_headroom()
        if keys and random.random() < 0.4:
            assert memory.tables.nodes[root].key == min(keys)
            keys.remove(min(keys))
            root = heap.delete_root(memory.tables, root)
        else:
            keys.append(random.randrange(500))
            node = heap.create_node(memory.tables, keys[-1], tables.BIRTH, 0, 0)
            root = heap.merge_heaps(memory.tables.nodes, root, node)
    assert memory.counters.free_node_count == len(memory.tables.nodes) - 1 - len(keys)


@pytest.mark.parametrize("max_delay_ns", [100_000, 100_000_000, 400_000_000, 1 << 40])
def test_events_leave_in_order_of_time_within_and_beyond_the_wheel(max_delay_ns):
    memory, random, times_ns = KernelMemory(TESTBED, [0, 0], 0), Random(1), {}
    memory.tables.wheel, run = np.zeros(events.WHEEL_LENGTH, np.int64), memory.create_run(number=0)
    for _ in range(1500):
        memory.provide_headroom()
        index = events.find_next_event(memory.tables)
        assert times_ns.get(index) == min(times_ns.values(), default=None)
        if index and random.random() < 0.35:
            memory.counters.now_ns = times_ns.pop(index)
            events.remove_event(memory.tables, index)
            heap.free_node(memory.tables, index)
        elif index and random.random() < 0.1:
            del times_ns[index := random.choice(list(times_ns))]
            memory.tables.nodes[index].version = -1
        else:
            time_ns = int(memory.counters.now_ns) + random.randrange(max_delay_ns)
            times_ns[events.schedule_event(memory.tables, time_ns, tables.START_ROW, run, 0)] = time_ns


def test_obsolete_events_behind_a_valid_one_take_no_memory():
    memory, times_ns = KernelMemory(TESTBED, [0, 0], 0), []
    memory.tables.wheel, run = np.zeros(events.WHEEL_LENGTH, np.int64), memory.create_run(number=0)
    for count in range(30_000):
        memory.provide_headroom()
        index = events.schedule_event(memory.tables, (1 << 40) + count * 7919 % 30_011, tables.START_ROW, run, 0)
        if count % 100:
            memory.tables.nodes[index].version = -1
        else:
            times_ns.append(memory.tables.nodes[index].key)
    assert len(memory.tables.nodes) < 5000
    for time_ns in sorted(times_ns):
        index = events.find_next_event(memory.tables)
        assert memory.tables.nodes[index].key == time_ns
        events.remove_event(memory.tables, index)
    assert events.find_next_event(memory.tables) == 0


def test_slot_use_beyond_its_type_stands_for_all_of_the_backbones_slots():
    testbed = Testbed(TestbedSpec(2, ((0, 1),), communication_qubits=100_000))
    backbone, region = (type_(testbed, Settings(), [0, 0], 0) for type_ in (BackboneScheduler, RegionScheduler))
    region.set_backbone_slots(0, 50_000)
    slot_loans.change_free_slots(backbone._memory.tables, 0, -40_000)
    backbone.skip_idle_time(100_000_000)
    region.skip_idle_time(50_000_000)
    region.add_slot_use(np.arange(2), *backbone.take_slot_use())
    assert slot_loans._find_backbone_peak(region._memory.tables, 0) == 50_000


def test_joins_keep_their_values_through_removals_and_growth():
    memory, random, expected = KernelMemory(TESTBED, [0, 0], 0), Random(1), {}
    runs = [memory.create_run(number=number) for number in range(3)]
    for count in range(1, 6000):
        memory.provide_headroom()
        key = (random.choice(runs), random.randrange(3), random.randrange(200))
        index = joins.find_join(memory.tables, *key, count)
        assert memory.tables.joins[index].missing_count == expected.setdefault(key, count)
        if random.random() < 0.4:
            joins.remove_join(memory.tables, index)
            del expected[key]
        if count % 1500 == 0:
            memory.free_run(runs[0])
            expected = {key: value for key, value in expected.items() if key[0] != runs[0]}
            runs[0] = memory.create_run(number=count)
    assert memory.counters.join_count == np.count_nonzero(memory.tables.joins["key"]) == len(expected)


@pytest.mark.parametrize(
    "fields", [{"target": 2}, {"target": -1}, {"number": 1 << 24}, {"kind": tables.SOURCE_MESSAGE}]
)
def test_message_with_an_index_out_of_range_is_refused(fields):
    messages = np.zeros(1, tables.MESSAGE)
    for name, value in fields.items():
        messages[name] = value
    with pytest.raises(ValueError, match="does not exist"):
        Executor(TESTBED, [0, 0], 0).process_inputs(NO_STEPS, messages, 0)
