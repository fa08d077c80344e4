import pytest

from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import ListUnreachableShards, SetDrained
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.catalog.harness import CatalogCluster
from tests.scheduler.demands import build_demand, build_line_spec
from tests.verify.harness import submit_mirror_program


def get_host_name(cluster, processor):
    return f"worker-{cluster.layout.processor_workers[processor]}"


def test_program_moves_off_a_dead_worker_which_is_used_again_after_it_returns():
    cluster = CatalogCluster()
    program = cluster.submit_program()
    processor = program.placement.processors[0]
    cluster.simulator.crash_node(get_host_name(cluster, processor))
    cluster.run_for(1.5)
    assert program.order_count == 1
    cluster.run_for(10)
    down_processors = cluster.get_status().down_processors
    assert processor in down_processors and not set(down_processors) & set(program.placement.processors)
    assert program.order_count <= 3
    cluster.simulator.start_node(get_host_name(cluster, processor))
    cluster.run_for(2)
    assert cluster.submit_program(build_demand(pinned=(processor, (processor + 4) % 8))).placement is not None


def test_new_leader_places_nothing_on_a_worker_that_was_down_and_notices_its_return():
    cluster = CatalogCluster()
    processor = cluster.submit_program().placement.processors[0]
    cluster.simulator.crash_node(get_host_name(cluster, processor))
    cluster.run_for(4)
    status = cluster.get_status()
    cluster.crash_replica(status.leader)
    programs = [cluster.submit_program() for _ in range(8)]
    assert all(set(status.down_processors).isdisjoint(program.placement.processors) for program in programs)
    cluster.simulator.start_node(get_host_name(cluster, processor))
    cluster.run_for(2)
    assert not cluster.get_status().down_processors


def test_neighbor_of_a_dead_worker_stays_in_service_while_only_its_shard_hears_it():
    cluster = CatalogCluster()
    cluster.simulator.partition_network(cluster.replicas, ["worker-1"])
    cluster.simulator.crash_node("worker-0")
    cluster.worker_fields[1] = {"unreachable_workers": [0]}
    cluster.run_for(5)
    assert [worker.index for worker in cluster.get_status().workers if worker.is_down] == [0]


def test_worker_that_went_down_twice_gets_only_pinned_programs_for_a_minute():
    cluster = CatalogCluster(build_line_spec(16), worker_count=16)
    name = get_host_name(cluster, 7)
    program = cluster.submit_program(build_demand(pinned=(7, 8)))
    for _ in range(2):
        cluster.simulator.crash_node(name)
        cluster.run_for(3)
        cluster.simulator.start_node(name)
        cluster.run_for(2)
    assert program.placement.processors == (7, 8)
    cluster.finish_program(program)
    assert not any(7 in cluster.submit_program().placement.processors for _ in range(20))
    cluster.run_for(60)
    assert any(7 in cluster.submit_program().placement.processors for _ in range(10))


def test_pinned_program_is_suspended_then_resumes_or_fails_with_the_reason():
    cluster = CatalogCluster(unavailable_timeout_s=10)
    program = cluster.submit_program(build_demand(pinned=(0, 1)))
    cluster.simulator.crash_node(get_host_name(cluster, 0))
    cluster.run_for(8)
    assert program.placement is None and cluster.get_status().suspended_count == 1
    cluster.simulator.start_node(get_host_name(cluster, 0))
    cluster.run_for(2)
    assert program.placement.processors == (0, 1)
    cluster.simulator.crash_node(get_host_name(cluster, 0))
    cluster.run_for(11)
    assert program.error is None
    cluster.run_for(3)
    assert program.error == "could not continue for 10 s: pinned processor 0 is down or drained"


def test_drained_link_reroutes_only_the_programs_on_it():
    cluster = CatalogCluster()
    affected, other = (cluster.submit_program(build_demand(pinned=pinned)) for pinned in [(0, 1), (6, 7)])
    cluster.call(SetDrained(True, link=(1, 0)))
    cluster.run_for(0.05)
    assert {len(route) for route in affected.placement.routes[0]} == {4}
    assert other.order_count == 1
    cluster.call(SetDrained(False, link=(0, 1)))
    assert cluster.submit_program(build_demand(pinned=(0, 1))).placement.routes == (((0, 1),),)


def test_partition_between_two_workers_takes_down_only_their_links():
    cluster = CatalogCluster()
    hosts = cluster.layout.processor_workers
    ends = next(
        link.ends for link in Testbed(cluster.layout.testbed).links if hosts[link.ends[0]] != hosts[link.ends[1]]
    )
    program = cluster.submit_program(build_demand(pinned=ends))
    cluster.worker_fields[hosts[ends[0]]] = {"unreachable_workers": [hosts[ends[1]]]}
    cluster.run_for(4)
    status = cluster.get_status()
    assert ends in status.down_links and not status.down_processors
    assert ends not in program.placement.routes[0]
    cluster.worker_fields[hosts[ends[0]]] = {}
    cluster.run_for(1)
    assert not cluster.get_status().down_links


def test_shard_without_a_majority_is_listed_as_unreachable():
    cluster = SimulatedCluster(build_layout(build_line_spec(2), coordinator_count=3, shard_count=2))
    cluster.wait_until_ready()
    for name in cluster.groups[2][:-1]:
        cluster.crash_node(name)
    for duration_s, expected_shards in [(2, []), (2, [1])]:
        cluster.simulator.run_for(duration_s * SECOND)
        assert cluster.call(cluster.groups[0], ListUnreachableShards(), list[int]) == expected_shards


def test_shard_outage_neither_fails_nor_moves_nor_releases_programs():
    cluster = CatalogCluster(unavailable_timeout_s=5)
    program = cluster.submit_program(build_demand(pinned=(0, 1)))
    cluster.simulator.crash_node(cluster.shard_name)
    cluster.run_for(20)
    assert not cluster.get_status().shards[0].is_reachable
    assert cluster.call(ListUnreachableShards(), list[int]) == []
    cluster.simulator.start_node(cluster.shard_name)
    cluster.run_for(10)
    assert (program.error, program.order_count, cluster.get_status().running_count) == (None, 1, 1)


@pytest.mark.parametrize("restarts_catalog", [False, True])
def test_losing_every_worker_fails_nothing(restarts_catalog):
    cluster = CatalogCluster(unavailable_timeout_s=5)
    program = cluster.submit_program(build_demand(pinned=(0, 1)))
    for name in cluster.layout.list_workers():
        cluster.simulator.crash_node(name)
    for name in cluster.replicas if restarts_catalog else ():
        cluster.crash_replica(name)
        cluster.simulator.start_node(name)
    cluster.run_for(20)
    for name in cluster.layout.list_workers():
        cluster.simulator.start_node(name)
    cluster.run_for(3)
    assert program.error is None and program.placement.processors == (0, 1)


def test_losing_every_relay_fails_nothing():
    cluster = CatalogCluster(unavailable_timeout_s=5)
    program = cluster.submit_program()
    cluster.worker_fields = {worker: {"unreachable_workers": [worker]} for worker in cluster.worker_fields}
    cluster.run_for(20)
    assert program.placement is None and program.error is None
    cluster.worker_fields = {worker: {} for worker in cluster.worker_fields}
    cluster.run_for(2)
    assert program.placement is not None


@pytest.mark.parametrize("is_late", [False, True])
def test_saturated_workers_lower_the_running_limit_until_they_recover(is_late):
    cluster = CatalogCluster()
    programs = [cluster.submit_program() for _ in range(20)]
    for fields in cluster.worker_fields.values():
        fields.update(lag_ns=6 * MILLISECOND, busy_fraction=1.0, late_count=lambda count: count * is_late)
    cluster.run_for(2)
    running_count = sum(program.placement is not None for program in programs)
    assert running_count < 12 if is_late else running_count == 20
    programs.append(cluster.submit_program())
    assert programs[-1].placement is None
    for fields in cluster.worker_fields.values():
        fields.update(lag_ns=0)
    cluster.run_for(8)
    assert all(program.placement is not None for program in programs)


def test_slow_host_gets_only_pinned_programs_until_it_has_recovered():
    cluster = CatalogCluster(build_line_spec(16), worker_count=8)
    cluster.worker_fields[cluster.layout.processor_workers[7]]["lag_ns"] = 10 * MILLISECOND
    cluster.run_for(3)
    assert not any(7 in cluster.submit_program().placement.processors for _ in range(20))
    assert cluster.submit_program(build_demand(pinned=(7, 8))).placement is not None
    cluster.worker_fields[cluster.layout.processor_workers[7]].clear()
    cluster.run_for(21)
    assert any(7 in cluster.submit_program().placement.processors for _ in range(8))


@pytest.mark.parametrize(("attempt_period_us", "is_failed"), [(100, True), (200_000, False)])
def test_program_without_progress_fails_with_the_reason_unless_its_links_are_that_slow(attempt_period_us, is_failed):
    cluster = CatalogCluster(build_line_spec(4, attempt_period_us=attempt_period_us), unavailable_timeout_s=5)
    cluster.is_stalled = True
    program = cluster.submit_program()
    cluster.run_for(4)
    assert program.error is None
    cluster.run_for(20)
    assert (program.error or "").startswith("no operation committed for 6 s") == is_failed


@pytest.mark.parametrize(("peer", "down_links"), [("worker-0", {0}), ("worker-2", set())])
def test_link_is_down_only_if_an_end_cannot_reach_the_controller(peer, down_links):
    """Executors exchange nothing but through the relays."""
    cluster = SimulatedCluster(build_layout(build_line_spec(3), None))
    cluster.wait_until_ready()
    catalog = cluster.simulator.get_node(cluster.find_leader(cluster.groups[0]))
    cluster.simulator.partition_network([get_host_name(cluster, 0)], [peer])
    job = submit_mirror_program(cluster, partition=(0, 2))
    cluster.simulator.wait_until(lambda: catalog.leader.workers.down_links, 6 * SECOND)
    assert get_host_name(cluster, 1) == "worker-2"
    assert (catalog.leader.workers.down_links, catalog.leader.workers.down_processors) == (down_links, set())
    assert job.is_done == (not down_links)
    assert cluster.run_until_done(6 * SECOND) and job.status.state == "completed"


def test_worker_is_heard_although_a_status_of_its_earlier_process_arrived_last():
    cluster = CatalogCluster()
    worker = cluster.layout.processor_workers[cluster.submit_program().placement.processors[0]]
    for incarnation in (3, 2):
        cluster.worker_fields[worker] = {"incarnation": incarnation}
        cluster.run_for(0.5)
    cluster.worker_fields[worker] = {"incarnation": 3, "unreachable_workers": [worker]}
    cluster.run_for(6)
    assert [item.index for item in cluster.get_status().workers if item.is_down] == [worker]
