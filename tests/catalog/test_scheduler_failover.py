"""A region's scheduler moves to a standby when its node fails, and no program notices."""

import pytest
from msgspec.structs import replace

from qlease.catalog.regional.messages import TAKEOVER_NS
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import AdmitProgram
from qlease.protocol.layout import get_coordinator
from qlease.protocol.ledger_api import GetProgram, PlaceProgram
from qlease.verify.simulation.map_changes import SimulatedOperator, list_testbed_fields
from tests.catalog.regions import RegionalCluster, build_program
from tests.scheduler.demands import build_demand
from tests.verify.tight_deadlines import build_submission, submit_with_tightest_deadline


def submit_competing_programs(cluster):
    """One runs across the regions, one holds the first region and waits, and one waits in the first."""
    for processors in [(2, 3), (1, 3), (1, 2)]:
        cluster.submit_now(build_program(processors, 2))
    cluster.run_for(0.3)


@pytest.mark.parametrize("region", [0, 1])
def test_standby_takes_over_in_time_and_keeps_the_running_programs(region):
    cluster = RegionalCluster(coordinator_count=3)
    submit_competing_programs(cluster)
    first, standby = cluster.layout.rank_schedulers(region)
    cluster.crash_node(first)
    cluster.simulator.run_for(TAKEOVER_NS)
    assert cluster.find_scheduler(region) == standby
    cluster.finish_programs()
    assert [job.status.rollback_count for job in cluster.jobs] == [0, 0, 0]
    cluster.start_node(first)
    assert cluster.simulator.wait_until(lambda: cluster.find_scheduler(region) == first, 10 * SECOND)


def test_paused_scheduler_commits_nothing_after_it_was_replaced():
    cluster = RegionalCluster(coordinator_count=3)
    cluster.simulator.pause_node(cluster.find_scheduler(0), 2 * SECOND)
    for _ in range(3):
        cluster.submit(build_program((0, 1), 2))
    assert len(cluster.finish_programs()) == 3


def test_common_silence_moves_schedulers_only_if_it_lasts():
    cluster = RegionalCluster(region_count=4, coordinator_count=3)
    nodes = list(map(cluster.find_scheduler, range(4)))
    for node in nodes:
        cluster.simulator.pause_node(node, 2 * SECOND)
    cluster.run_for(4)
    assert list(map(cluster.find_scheduler, range(4))) == nodes
    for node in nodes:
        cluster.crash_node(node)
    cluster.run_for(4)
    assert set(map(cluster.find_scheduler, range(4))).isdisjoint(nodes)


def test_scheduler_that_waits_for_a_slow_commit_keeps_its_region():
    cluster = RegionalCluster(coordinator_count=3)
    epochs = [owner.epoch for owner in cluster.get_state().regions.assignments.owners.values()]
    replica = cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).replica
    set_batch_interval = replica.set_batch_interval
    replica.set_batch_interval = lambda _: set_batch_interval(3 * SECOND // 2)
    for _ in range(4):
        cluster.submit(build_program((0, 1), 1))
        cluster.run_for(1)
    replica.set_batch_interval = set_batch_interval
    assert len(cluster.finish_programs()) == 4
    assert [owner.epoch for owner in cluster.get_state().regions.assignments.owners.values()] == epochs


def test_election_in_the_catalog_moves_no_scheduler():
    cluster = RegionalCluster(coordinator_count=3)
    epochs = [owner.epoch for owner in cluster.get_state().regions.assignments.owners.values()]
    submit_competing_programs(cluster)
    cluster.crash_node(cluster.find_leader(cluster.groups[0]))
    cluster.finish_programs()
    assert [owner.epoch for owner in cluster.get_state().regions.assignments.owners.values()] == epochs


@pytest.mark.parametrize("coordinator", range(3))
def test_tightest_deadline_is_met_through_the_failure_of_any_coordinator(coordinator):
    cluster = RegionalCluster(coordinator_count=3)
    cluster.submit_now(build_submission(1, 2, 2000, first_processor=1), "other")
    job = submit_with_tightest_deadline(cluster, build_submission(2, 2, 150, first_processor=1))
    for name in cluster.simulator.hosts:
        if get_coordinator(name) == coordinator and not name.startswith("gateway"):
            cluster.crash_node(name)
    assert cluster.finish_programs()[1] <= job.status.deadline_s


def test_programs_continue_while_the_schedulers_are_removed_and_added():
    cluster = RegionalCluster(coordinator_count=3)
    operator = SimulatedOperator(cluster)
    for is_regional in (False, True):
        submit_competing_programs(cluster)
        operator.start_change(lambda _, is_regional=is_regional: {"has_regional_schedulers": is_regional})
        assert cluster.simulator.wait_until(lambda: not operator.pending_count, 20 * SECOND)
        assert bool(cluster.get_state().regions.assignments.processor_regions) == is_regional
    cluster.finish_programs()
    assert {job.status.rollback_count for job in cluster.jobs} == {0}


def test_gateways_that_cannot_reach_the_active_scheduler_submit_through_a_standby():
    cluster = RegionalCluster(coordinator_count=3)
    cluster.simulator.partition_network([active := cluster.find_scheduler(0)], cluster.layout.list_gateways())
    cluster.submit_now(build_program((0, 1)))
    assert cluster.find_scheduler(0) == active


def test_scheduler_that_cannot_reach_a_shard_leaves_its_region_to_a_standby():
    cluster = RegionalCluster(coordinator_count=3)
    cluster.simulator.partition_network([cluster.find_scheduler(0)], cluster.groups[1])
    for _ in range(3):
        cluster.submit(build_program((0, 1), 1))
    assert max(cluster.finish_programs()) < 8


def test_new_catalog_leader_of_many_shards_opens_connections_only_to_their_leaders():
    cluster = RegionalCluster(coordinator_count=3, shard_count=9)
    cluster.run_for(3)
    catalog, hosts = cluster.groups[0], cluster.simulator.hosts
    cluster.crash_node(cluster.find_leader(catalog))
    for name in catalog:
        hosts[name].sent_counts.clear()
    cluster.run_for(2)
    contacted_names = {name for name in hosts[cluster.find_leader(catalog)].sent_counts if name.startswith("ledger")}
    assert contacted_names == set(map(cluster.find_leader, cluster.groups[1:]))


def test_programs_across_regions_give_up_the_data_qubits_that_a_testbed_update_removes():
    cluster = RegionalCluster(coordinator_count=3, data_qubit_count=8)
    for _ in range(2):
        cluster.submit_now(build_program((2, 3), 8))
    operator, spec = SimulatedOperator(cluster), replace(cluster.layout.testbed, data_qubits=4)
    operator.start_change(lambda layout: list_testbed_fields(layout, spec))
    assert cluster.simulator.wait_until(lambda: not operator.pending_count, 20 * SECOND)
    cluster.run_for(1)
    assert sum(record.placement is not None for record in cluster.get_state().programs.values()) == 1
    cluster.finish_programs()


def test_schedulers_start_anew_and_programs_are_adopted_when_the_catalog_returns_to_an_earlier_state():
    cluster = RegionalCluster(coordinator_count=3)
    cluster.submit_now(build_program((4, 5), 0.5))
    old_disks = {name: cluster.disks[name].clone() for name in cluster.groups[0]}
    submit_competing_programs(cluster)
    for name in old_disks:
        cluster.crash_node(name)
    cluster.disks.update(old_disks)
    for name in old_disks:
        cluster.start_node(name)
    assert len(cluster.finish_programs()) == 4


def test_rebuilt_shard_learns_of_the_programs_that_it_has_lost_from_every_region():
    cluster = RegionalCluster()
    for region, program_id in enumerate(["0a", "0b"]):
        request = AdmitProgram(program_id, "ada", build_demand(qubit_count=1))
        cluster.call(cluster.layout.rank_schedulers(region), request, PlaceProgram)
    cluster.run_for(1)
    cluster.simulator.get_node("ledger-0-c0").state.record.is_awaiting_losses = True
    cluster.run_for(2)
    statuses = [cluster.call(cluster.groups[1], GetProgram(key, "ada"), ProgramStatus) for key in ("0a", "0b")]
    assert [status.state for status in statuses] == ["failed", "failed"]
    assert cluster.monitor.check_after_programs() == []
