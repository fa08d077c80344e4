from random import Random

import pytest

from qlease.devices.messages import SlotDemand
from qlease.devices.slots import Port, SlotPool
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.verify.circuits import generate_mirror_program
from tests.verify.harness import create_cluster


def build_two_hub_testbed(slot_count):
    links = ((0, 1), *((0, leaf) for leaf in range(2, 7)), *((1, leaf) for leaf in range(7, 12)))
    return TestbedSpec(processor_count=12, links=links, communication_qubits=slot_count)


def count_claimed_slots(cluster, processor):
    """Return the slots that hold a half, plus the credits that its generators can use."""
    wirings = [cluster.simulator.get_node(name)._wiring for name in cluster.layout.list_workers()]
    ports = wirings[cluster.layout.processor_workers[processor]].processors[processor].table.ports
    generators = {link: wirings[cluster.layout.link_workers[link]].generators[link] for link in ports}
    return sum(port.held_count + len(generators[link]._slots[port.side]) for link, port in ports.items())


@pytest.mark.parametrize("slot_count", [2, 4, 8, 13])
def test_adjacent_hubs_stay_within_their_slots_and_finish(slot_count):
    cluster = create_cluster(build_two_hub_testbed(slot_count), worker_count=3, coordinator_count=1)
    pairs = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 7), (1, 8), (1, 9), (2, 10), (5, 11), (5, 6)]
    for seed, pair in enumerate(pairs):
        program = generate_mirror_program(Random(seed), pair * 6, 60, pinned=True)
        cluster.submit(program.submission, expected=program.expected)
    peak_count = 0
    while not all(job.is_done for job in cluster.jobs):
        assert cluster.time_ns < 60 * SECOND
        cluster.simulator.run_for(400 * MICROSECOND)
        peak_count = max(peak_count, count_claimed_slots(cluster, 0), count_claimed_slots(cluster, 1))
    assert peak_count == slot_count
    assert all(list(job.status.counts) == [job.expected] for job in cluster.jobs)
    assert sum(job.status.rollback_count for job in cluster.jobs) == 0


def test_cancellation_frees_slots_and_data_qubits_within_a_second():
    cluster = create_cluster(build_two_hub_testbed(8), coordinator_count=1)
    job = cluster.submit(generate_mirror_program(Random(1), (2, 11) * 8, 2000, pinned=True).submission)
    processors = [
        p for name in cluster.layout.list_workers() for p in cluster.simulator.get_node(name)._processors.values()
    ]
    assert cluster.simulator.wait_until(lambda: any(p.table.slots.count_occupied() for p in processors), 5 * SECOND)
    cluster.cancel(job)
    cluster.simulator.run_for(SECOND // 2)
    assert not any(p.table.slots.count_occupied() or p.table.attempts or p.executions for p in processors)
    assert cluster.get_cluster_status().running_count == 0
    assert {pair.state for pair in cluster.read_pairs(job)} <= {"consumed", "discarded"}


@pytest.mark.parametrize("cancel_time_ms", range(200, 400, 20))
def test_cancelled_requests_keep_no_slot_of_a_hub(cancel_time_ms):
    links = ((0, 1), (0, 2), (0, 3), (0, 4), (1, 5), (2, 6))
    cluster = create_cluster(TestbedSpec(processor_count=7, links=links, communication_qubits=2), 3, 1)
    cluster.run_until(SECOND)
    job = cluster.submit(generate_mirror_program(Random(0), (5, 6) * 8, 200, pinned=True).submission)
    cluster.cancel(job, SECOND + cancel_time_ms * MILLISECOND)
    cluster.run_until(3 * SECOND)
    assert count_claimed_slots(cluster, 0) == 0
    job = cluster.submit(generate_mirror_program(Random(0), (3, 4), 5, pinned=True).submission)
    assert cluster.run_until_done(5 * SECOND)
    assert job.status.state == "completed" and job.status.remote_operation_count


def test_swaps_at_a_hub_get_their_second_slot_ahead_of_waiting_one_hop_operations():
    testbed = TestbedSpec(processor_count=21, links=tuple((0, leaf) for leaf in range(1, 21)))
    cluster = create_cluster(testbed, coordinator_count=1)
    pairs = [*((0, leaf) for leaf in range(1, 21)), *((leaf, leaf + 10) for leaf in range(1, 11))]
    for seed, pair in enumerate(pairs):
        cluster.submit(generate_mirror_program(Random(seed), pair * 4, 60, pinned=True).submission, f"user-{seed}")
    assert cluster.run_until_done(60 * SECOND)
    heralded = sorted((pair for job in cluster.jobs for pair in cluster.read_pairs(job)), key=lambda p: p.heralded_at)
    busy = heralded[: len(heralded) // 2]
    assert sum(pair.state == "consumed" for pair in busy) >= 0.97 * len(busy)
    # Eight slots allow about 3,000 one-hop pairs per simulated second, or 2,200 that are swapped.
    assert len(busy) / (busy[-1].heralded_at - busy[0].heralded_at) > 1800


def create_pool(link_count):
    """Return the pool of a processor with 8 slots, its ports, and the links of the credits that it sends."""
    links = tuple((0, leaf) for leaf in range(1, link_count + 1))
    credited_links = []
    ports = {link: Port(link, 0, 0) for link in range(link_count)}
    for port in ports.values():
        port.one_hop_count = 1
        port.send_to_generator = lambda credit: credited_links.append(credit.link)
    testbed = Testbed(TestbedSpec(processor_count=link_count + 1, links=links))
    return SlotPool(testbed, 0, ports), ports, credited_links


def test_freed_slot_goes_to_a_link_whose_slots_hold_waiting_halves():
    pool, ports, credited_links = create_pool(4)
    ports[1].held_count = 1
    pool.release(ports[1], 0, False)
    ports[0].held_count = 2
    pool.top_up(ports[0], 0)
    ports[1].held_count = 1
    pool.release(ports[1], 0, False)
    assert credited_links == [1, 0]


def test_link_gets_its_second_slot_back_once_it_has_a_backlog():
    pool, ports, credited_links = create_pool(4)
    ports[0].held_count = 1
    pool.release(ports[0], 0, True)
    assert credited_links == []
    ports[0].backlog = 2
    pool.top_up(ports[0], 0)
    assert credited_links == [0]


def test_hub_serves_a_first_credit_before_a_more_urgent_second_one():
    pool, ports, credited_links = create_pool(7)
    for link in (0, 1, 2, 3, 4, 5, 0, 1):
        pool.handle_demand(SlotDemand(link, 0, 0, 0))
    pool.handle_demand(SlotDemand(2, 0, 0, priority=1))
    pool.handle_demand(SlotDemand(6, 0, 0, priority=2))
    ports[0].held_count = 1
    pool.release(ports[0], 0, False)
    assert credited_links[8:] == [6]


def test_idle_link_keeps_a_slot_if_a_shared_slot_of_its_other_end_may_wait_for_it():
    testbed = Testbed(build_two_hub_testbed(2))
    port, sent_credits = Port(testbed.neighbors[2][0], 1, 0), []
    port.send_to_generator = sent_credits.append
    pool = SlotPool(testbed, 2, {port.link: port})
    port.held_count = 2
    for _ in range(2):
        pool.release(port, 0, True)
    assert port.lent_count == len(sent_credits) == 1


def test_slot_of_one_restarted_generator_is_not_lent_to_the_stale_demand_of_another():
    pool, _, credited_links = create_pool(9)
    for link in (0, 1, 2, 3, 4, 5, 6, 7, 8):
        pool.handle_demand(SlotDemand(link, 0, 0, 0))
    credited_links.clear()
    pool.reset_links({0: 100, 8: 100})
    assert (credited_links, pool.free_times_ns) == ([], [100])


def test_slot_that_a_restarted_generator_had_is_not_free_before_its_credit():
    pool, _, _ = create_pool(9)
    pool.free_times_ns[:] = [500] * 8
    pool.handle_demand(SlotDemand(0, 0, 0, 0))
    pool.reset_links({0: 100})
    assert pool.free_times_ns == [500] * 8
