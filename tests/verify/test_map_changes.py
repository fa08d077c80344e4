"""Changes of the cluster map on a whole simulated cluster."""

import itertools
from random import Random
from types import NoneType
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from qlease.catalog.controllers.map_changes import MapController
from qlease.model.errors import (
    ConflictError,
    InvalidInputError,
    ProgramMovedError,
    StaleCredentialsError,
    SupersededError,
    UnavailableError,
)
from qlease.model.program import derive_program_id
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api
from qlease.protocol.assignment import assign_devices
from qlease.protocol.catalog_api import ChangeMap, GetMapProgress, MapProgress
from qlease.protocol.cluster_map import ClusterMap, decode_map, encode_map
from qlease.protocol.node import Kind
from qlease.scheduler.placement.planner import BUILT_IN_POLICIES
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.gateway import SimulatedGateway
from qlease.verify.simulation.map_changes import SimulatedOperator, list_testbed_fields
from qlease.verify.simulation.scenario import FIRST_MAP_CHANGE_SEED, run_seed
from tests.catalog.regions import RegionalCluster, build_program
from tests.expected_failures import expect_failure
from tests.verify.harness import (
    assert_no_violation,
    build_line_testbed,
    create_cluster,
    submit_mirror_program,
    wait_for_results,
)

TIMEOUT_NS = 30 * SECOND


@pytest.fixture
def cluster():
    cluster = create_cluster()
    assert cluster.wait_until_ready()
    return cluster


def start_change(cluster, **fields):
    (operator := SimulatedOperator(cluster)).start_change(lambda layout: fields)
    return operator


def finish_change(cluster, operator):
    assert cluster.simulator.wait_until(lambda: not operator.pending_count, TIMEOUT_NS)


def change_layout(cluster, **fields):
    finish_change(cluster, start_change(cluster, **fields))


def send_change(cluster, **fields):
    desired = replace(cluster.cluster_map, layout=replace(cluster.layout, **fields))
    request = cluster.client.call_once(cluster.groups[0], ChangeMap("test", encode_map(desired)), NoneType)
    cluster.client.run_task(request, TIMEOUT_NS)


def get_progress(cluster):
    return cluster.call(cluster.groups[0], GetMapProgress(), MapProgress)


def find_moving_id(layout, shard_count):
    grown = replace(layout, shard_count=shard_count, former_shard_counts=(layout.shard_count,))
    return next(key for index in range(100) if grown.get_shard(key := derive_program_id("user", str(index))))


def select_workers(cluster, count):
    processor_workers, link_workers = assign_devices(cluster.testbed, count)
    return {"processor_workers": processor_workers, "link_workers": link_workers}


@pytest.mark.parametrize("first_seed", range(FIRST_MAP_CHANGE_SEED, FIRST_MAP_CHANGE_SEED + 8, 4))
def test_promises_hold_under_random_changes_and_faults(first_seed):
    for seed in range(first_seed, first_seed + 4):
        result = run_seed(seed)
        assert any(kind.startswith("changed") for kind in result.fault_counts)
        assert result.report.violations == [], (seed, result.faults)


def test_replaced_workers_report_their_pairs_to_a_leader_that_cannot_fetch_them(cluster):
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, executions=30)
    wait_for_results(cluster, job, TIMEOUT_NS)
    operator = start_change(cluster, **select_workers(cluster, 3))
    assert cluster.simulator.wait_until(lambda: cluster.layout.generation, TIMEOUT_NS)
    others = cluster.simulator.hosts.keys() - set(cluster.groups[1])
    heal_partition = cluster.simulator.partition_network(cluster.groups[1], others, is_one_way=True)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition()
    finish_change(cluster, operator)
    assert_no_violation(auditor.audit_after_recovery())


def test_unchanged_map_causes_no_message(cluster):
    kinds = set()
    cluster.simulator.delivery_observers.append(lambda process, payload: kinds.add(payload[0]))
    cluster.simulator.run_for(3 * SECOND)
    assert kinds and Kind.MAP not in kinds


@pytest.mark.parametrize("change", ["shards", "more workers", "fewer workers", "relays", "lookahead", "claims"])
def test_running_program_resumes_within_a_second(cluster, change):
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, executions=30)
    wait_for_results(cluster, job, TIMEOUT_NS)
    fields = {
        "shards": {"shard_count": 3},
        "more workers": select_workers(cluster, 4),
        "fewer workers": select_workers(cluster, 1),
        "relays": {"relay_count": 2},
        "claims": {"settings": replace(cluster.layout.settings, claim_protocol="calendar", calendar_slack=1.1)},
        "lookahead": {"settings": replace(cluster.layout.settings, lookahead_ms=20.0)},
    }
    change_layout(cluster, **fields[change])
    assert_no_violation(auditor.audit_after_recovery())
    assert job.status.rollback_count > 0 and job.shard == 0
    assert (
        max(later - earlier for earlier, later in zip(job.read_times_ns, job.read_times_ns[1:], strict=False)) < SECOND
    )


@pytest.mark.parametrize("is_leader_lost", [False, True])
def test_worker_that_dies_during_a_change_moves_within_five_seconds(cluster, is_leader_lost):
    """The grace for the nodes of a new cluster has ended."""
    cluster.run_until(12 * SECOND)
    start_change(cluster, relay_count=2)
    assert cluster.simulator.wait_until(lambda: cluster.layout.relay_count == 2, TIMEOUT_NS, MILLISECOND)
    cluster.crash_node("worker-1")
    cluster.simulator.run_for(10 * MILLISECOND)
    if is_leader_lost:
        cluster.crash_node(cluster.find_leader(cluster.groups[0]))
    job = submit_mirror_program(cluster, gate_count=10)
    assert cluster.run_until_done(5 * SECOND) and job.status.state == "completed"


def test_admission_setting_applies_without_a_rollback(cluster):
    job = submit_mirror_program(cluster, executions=30)
    wait_for_results(cluster, job, TIMEOUT_NS)
    change_layout(cluster, settings=replace(cluster.layout.settings, max_running_programs=1))
    assert cluster.get_cluster_status().running_limit == 1
    assert cluster.run_until_done() and job.status.rollback_count == 0


def test_election_timeout_applies_to_every_replica(cluster):
    change_layout(cluster, settings=replace(cluster.layout.settings, election_timeout_ms=400.0))
    timeouts_ns = {cluster.simulator.get_node(name).replica.election_timeout_ns for name in cluster.disks}
    assert timeouts_ns == {400 * MILLISECOND}


def test_added_shards_take_an_equal_share_of_ids_and_only_from_former_owners(cluster):
    layout = replace(cluster.layout, former_shard_counts=(2, 3), shard_count=6)
    owners = [layout.list_owners(derive_program_id("user", str(index))) for index in range(6000)]
    assert all(items == sorted(set(items)) for items in owners)
    assert all(900 < sum(items[-1] == shard for items in owners) < 1100 for shard in range(6))


def test_stored_programs_stay_and_new_ones_use_the_added_shards(cluster):
    auditor, old_jobs = SimulatedAuditor(cluster), [submit_mirror_program(cluster, gate_count=10) for _ in range(6)]
    assert cluster.run_until_done()
    expected_results = list(map(cluster.read_results, old_jobs))
    change_layout(cluster, shard_count=3)
    new_jobs = [submit_mirror_program(cluster, gate_count=10) for _ in range(8)]
    assert_no_violation(auditor.audit_after_recovery())
    assert list(map(cluster.read_results, old_jobs)) == expected_results
    assert {job.shard for job in old_jobs} == {0} != {cluster.layout.get_shard(job.id) for job in old_jobs}
    assert [job.shard for job in new_jobs] == [cluster.layout.get_shard(job.id) for job in new_jobs]


@pytest.mark.parametrize("state", ["unknown", "refused", "abandoned"])
def test_former_owner_keeps_only_the_ids_that_it_has_decided(cluster, state):
    program_id, shard = find_moving_id(cluster.layout, 2), cluster.groups[1]
    requests = {
        "refused": ledger_api.RefuseProgram(program_id, b""),
        "abandoned": ledger_api.AbandonProgram(program_id),
    }
    if state in requests:
        cluster.call(shard, requests[state], NoneType)
    change_layout(cluster, shard_count=2)
    if state in requests:
        assert cluster.call(shard, ledger_api.HasTombstone(program_id), bool) == (state == "abandoned")
        return
    for request in requests.values():
        with pytest.raises(ProgramMovedError):
            cluster.call(shard, request, NoneType)


def test_added_shard_rejects_credentials_from_before_it(cluster):
    program_id = find_moving_id(cluster.layout, 2)
    cluster.simulator.run_for(SECOND)
    version = cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.get_credentials().version
    change_layout(cluster, shard_count=2)
    request = ledger_api.AbandonProgram(program_id, caller=ledger_api.Caller("user", version - 1))
    with pytest.raises(StaleCredentialsError):
        cluster.client.run_task(cluster.client.call_once(cluster.groups[2], request, NoneType), TIMEOUT_NS)
    cluster.call(cluster.groups[2], replace(request, caller=ledger_api.Caller("user", version)), NoneType)


@pytest.mark.parametrize("request_type", [ledger_api.ListPrograms, ledger_api.RevokeCredentials])
def test_request_to_all_shards_fails_if_the_gateway_lacks_some(cluster, request_type):
    change_layout(cluster, shard_count=2)
    call = cluster.client.call_once(cluster.groups[1], request_type("user", 1, shard_count=1), object)
    with pytest.raises(UnavailableError, match="added shards"):
        cluster.client.run_task(call, TIMEOUT_NS)


@pytest.mark.parametrize("phase", ["starting", "switching"])
def test_change_resumes_after_a_power_failure(cluster, phase):
    send_change(cluster, shard_count=2)
    assert cluster.simulator.wait_until(lambda: cluster.cluster_map.change.phase == phase, TIMEOUT_NS)
    for action in (cluster.crash_node, cluster.start_node):
        for name in list(cluster.simulator.hosts):
            action(name)
    assert cluster.simulator.wait_until(lambda: cluster.cluster_map.change is None, TIMEOUT_NS)
    assert cluster.layout.shard_count == 2 and len(cluster.get_cluster_status().shards) == 2


def test_node_without_its_cache_gets_the_map_again(cluster):
    cluster.crash_node("relay-0-c0")
    change_layout(cluster, **select_workers(cluster, 3))
    cluster.crash_node("worker-0")
    del cluster.cached_maps["worker-0"]
    for name in ("relay-0-c0", "worker-0"):
        cluster.start_node(name)
    job = submit_mirror_program(cluster)
    assert cluster.run_until_done(TIMEOUT_NS) and job.status.state == "completed"
    cluster.simulator.run_for(2 * SECOND)
    assert cluster.cached_maps["relay-0-c0"] == cluster.cached_maps["worker-0"] == cluster.cluster_map


def test_catalog_replaces_a_later_map_that_only_another_node_has(cluster):
    change_layout(cluster, spare_count=1)
    later_map = replace(cluster.cluster_map, version=10, layout=replace(cluster.layout, spare_count=2))
    cluster.simulator.hosts["relay-0-c1"].process.node.maps.adopt_map(later_map)
    cluster.simulator.run_for(2 * SECOND)
    assert {cluster.simulator.get_node(name).state.stored_map.version for name in cluster.groups[0]} == {11}
    assert cluster.cached_maps["relay-0-c1"].layout.spare_count == 1


@pytest.mark.parametrize(("protocol_version", "aborted_count"), [(9, 5), (9, 7), (10, 5), (10, 7)])
def test_shard_of_an_aborted_change_gets_the_voters_of_later_maps(protocol_version, aborted_count):
    cluster = SimulatedCluster(replace(create_cluster().layout, protocol_version=protocol_version))
    assert cluster.wait_until_ready()
    heal_partition = cluster.simulator.partition_network(["relay-0-c4"], cluster.groups[0])
    send_change(cluster, coordinator_count=aborted_count, shard_count=2)
    cluster.simulator.run_for(3 * SECOND)
    assert get_progress(cluster).blockers == ["no answer from the new nodes relay-0-c4"]
    send_change(cluster)
    cluster.simulator.run_for(SECOND)
    heal_partition()
    for fields in ({"shard_count": 2}, {"coordinator_count": 5}):
        change_layout(cluster, **fields)
        for group in cluster.groups:
            membership = cluster.simulator.get_node(cluster.find_leader(group)).replica.membership
            assert set(membership.committed_configuration.voters) == set(group)


UNSHRUNK_SHARD = expect_failure("three of its seven voters elect no leader", "not get_progress(cluster).change")


@pytest.mark.parametrize("protocol_version", [pytest.param(9, marks=UNSHRUNK_SHARD), 10])
def test_shard_that_an_abort_stops_with_seven_voters_is_added_again(protocol_version):
    cluster = SimulatedCluster(replace(create_cluster().layout, protocol_version=protocol_version))
    assert cluster.wait_until_ready()
    heal_partition = cluster.simulator.partition_network(["relay-0-c4"], cluster.groups[0])
    send_change(cluster, coordinator_count=7, shard_count=2)
    cluster.simulator.run_for(3 * SECOND)
    # The shard would otherwise remove four voters between the abort and its stop.
    for coordinator in range(7):
        cluster.crash_node(f"ledger-1-c{coordinator}")
    send_change(cluster)
    cluster.simulator.run_for(SECOND)
    heal_partition()
    send_change(cluster, shard_count=2)
    cluster.simulator.run_for(10 * SECOND)
    assert not get_progress(cluster).change
    assert cluster.layout.shard_count == 2 and cluster.find_leader(cluster.groups[2])


def test_change_names_the_node_that_it_waits_for_and_can_be_aborted(cluster):
    cluster.simulator.partition_network(["relay-1-c2"], cluster.groups[0])
    send_change(cluster, relay_count=2)
    cluster.simulator.run_for(3 * SECOND)
    assert cluster.get_cluster_status().map == MapProgress(
        1, "test", "starting", ["no answer from the new nodes relay-1-c2"]
    )
    send_change(cluster)
    cluster.simulator.run_for(SECOND)
    assert get_progress(cluster) == MapProgress(2) and not cluster.simulator.is_running("relay-1-c0")


def test_unsafe_changes_are_refused_with_their_reasons(cluster):
    stale_map = cluster.cluster_map
    send_change(cluster, shard_count=2)
    assert cluster.simulator.wait_until(lambda: cluster.layout.shard_count == 2, TIMEOUT_NS)
    cluster.simulator.run_for(200 * MILLISECOND)
    with pytest.raises(ConflictError, match="`test` is in progress"):
        send_change(cluster, spare_count=1)
    change_layout(cluster)
    for fields, reason in (
        ({"shard_count": 1}, "never leaves its shard"),
        ({"settings": replace(cluster.layout.settings, lease_window=7)}, "lease_window stays 2048"),
        ({"settings": replace(cluster.layout.settings, trace=False)}, "whole trace"),
        ({"settings": replace(cluster.layout.settings, placement="missing:Policy")}, "missing"),
        ({"protocol_version": cluster.layout.protocol_version - 1}, "logs depend on it"),
        ({"protocol_version": 99}, "this release supports"),
    ):
        with pytest.raises(InvalidInputError, match=reason):
            send_change(cluster, **fields)
    call = cluster.client.call_once(cluster.groups[0], ChangeMap("test", encode_map(stale_map)), NoneType)
    with pytest.raises(SupersededError):
        cluster.client.run_task(call, TIMEOUT_NS)


def test_protocol_version_is_activated_only_once_every_node_supports_it(cluster, monkeypatch):
    version = cluster.layout.protocol_version + 1
    monkeypatch.setattr("qlease.protocol.versions.MAX_PROTOCOL_VERSION", version)
    operator = start_change(cluster, protocol_version=version)
    cluster.simulator.run_for(3 * SECOND)
    assert "no support for version" in get_progress(cluster).blockers[0] and cluster.layout.protocol_version < version
    monkeypatch.setattr("qlease.runtime.map_follower.MAX_PROTOCOL_VERSION", version)
    finish_change(cluster, operator)
    catalog, shard = (cluster.simulator.get_node(group[1]).state for group in cluster.groups)
    assert catalog.stored_map.protocol_version == shard.layout.protocol_version == version
    monkeypatch.undo()
    for name in ("worker-0", "ledger-0-c1"):
        cluster.crash_node(name)
        with pytest.raises(InvalidInputError, match=f"activated protocol version {version}"):
            cluster.start_node(name)


def test_map_of_a_later_release_is_read_without_its_new_fields(cluster):
    cluster_map = ClusterMap(3, replace(cluster.layout, origin=cluster.layout))
    encoded = encode_map(cluster_map).replace(b'"trace":', b'"new_setting":1,"trace":')
    assert decode_map(encoded.replace(b'"generation":', b'"new_count":1,"generation":')) == cluster_map


def test_coordinators_grow_and_shrink_under_load_and_no_member_id_returns(cluster):
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, executions=60)
    wait_for_results(cluster, job, TIMEOUT_NS)
    for count in (5, 3, 7):
        layout = cluster.layout.resize_coordinators(count)
        change_layout(cluster, coordinator_count=count, removed_replicas=layout.removed_replicas)
        for group in cluster.groups:
            assert {*cluster.simulator.get_node(group[0]).replica.voters} == {*group} and len(group) == count
    assert cluster.groups[0][2:6] == ["catalog-c2", "catalog-c3r1", "catalog-c4r1", "catalog-c5"]
    assert_no_violation(auditor.audit_after_recovery())
    assert max(later - earlier for earlier, later in itertools.pairwise(job.read_times_ns)) < 2 * SECOND


def test_repair_counts_a_node_as_silent_until_it_has_answered(cluster):
    cluster.kill_node("relay-0-c1")
    silences = []
    controller = cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).map_controller
    controller.plan_repair = lambda cluster_map, silences_s, groups: silences.append(silences_s)
    cluster.simulator.run_for(5 * SECOND)
    assert all(item.get("relay-0-c1") for item in silences) and "relay-0-c0" not in silences[-1]


def test_worker_that_had_moved_when_it_was_removed_is_added_again(cluster):
    change_layout(cluster, **select_workers(cluster, 3))
    cluster.run_until(12 * SECOND)
    cluster.crash_node("worker-2")
    cluster.simulator.run_for(6 * SECOND)
    for count in (2, 3):
        change_layout(cluster, **select_workers(cluster, count))
        cluster.simulator.run_for(SECOND)
    job = submit_mirror_program(cluster, gate_count=10)
    assert cluster.run_until_done(TIMEOUT_NS) and job.status.state == "completed"


def test_placement_policy_is_not_used_while_a_catalog_replica_cannot_load_it(cluster):
    follower = next(name for name in cluster.groups[0] if name != cluster.find_leader(cluster.groups[0]))
    cluster.simulator.hosts[follower].process.node.maps.has_policy = lambda layout: False
    policy = next(name for name in BUILT_IN_POLICIES if name != cluster.layout.settings.placement)
    send_change(cluster, settings=replace(cluster.layout.settings, placement=policy))
    cluster.simulator.run_for(3 * SECOND)
    assert get_progress(cluster).blockers == [f"the placement policy {policy} is not loaded by {follower}"]
    assert cluster.layout.settings.placement != policy


def test_gateway_that_gets_no_probe_compiles_for_the_updated_testbed():
    cluster = SimulatedCluster(replace(create_cluster().layout, gateway_count=2), create_gateway=SimulatedGateway)
    submit_mirror_program(cluster, gate_count=10)
    assert cluster.run_until_done(TIMEOUT_NS)
    maps = cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).map_controller.maps
    send_probe, name = maps.send_probe, "gateway-1-c0"
    maps.send_probe = lambda destination, probe: destination == name or send_probe(destination, probe)
    cluster.simulator.run_for(3 * SECOND)
    change_layout(cluster, **list_testbed_fields(cluster.layout, replace(cluster.layout.testbed, initial_fidelity=0.9)))
    cluster.client.gateways = [name]
    job = submit_mirror_program(cluster, gate_count=10)
    assert cluster.run_until_done(TIMEOUT_NS) and job.status.testbed_version == 2


def test_testbed_update_waits_for_a_program_that_is_pinned_to_a_removed_processor_meanwhile():
    cluster = create_cluster(build_line_testbed(3))
    cluster.submit(build_program((0, 1)))
    assert cluster.run_until_done(TIMEOUT_NS)
    heal_partition = cluster.simulator.partition_network(["relay-1-c0"], cluster.groups[0])
    # The admission has not committed when the update is checked.
    program = generate_mirror_program(Random(0), partition=[1, 2], gate_count=50, pinned=True, executions=50)
    job = cluster.submit(program.submission, expected=program.expected)
    send_change(cluster, relay_count=2, **list_testbed_fields(cluster.layout, build_line_testbed(2)))
    wait_for_results(cluster, job, TIMEOUT_NS)
    heal_partition()
    assert cluster.run_until_done(120 * SECOND) and job.status.state == "completed"
    assert cluster.simulator.wait_until(lambda: cluster.layout.testbed_version == 2, TIMEOUT_NS)


@pytest.mark.parametrize("delay_ms", [0, 1000])
def test_program_that_is_pinned_to_a_removed_processor_during_an_update_is_refused(delay_ms):
    cluster = create_cluster(build_line_testbed(3))
    assert cluster.wait_until_ready()
    heal_partition = cluster.simulator.partition_network(["relay-1-c0"], cluster.groups[0])
    send_change(cluster, relay_count=2, **list_testbed_fields(cluster.layout, build_line_testbed(2)))
    cluster.simulator.run_for(delay_ms * MILLISECOND)
    program = generate_mirror_program(Random(0), partition=[1, 2], gate_count=50, pinned=True, executions=50)
    job = cluster.submit(program.submission, expected=program.expected)
    assert cluster.run_until_done(TIMEOUT_NS) and cluster.layout.testbed_version == 1
    assert job.refusal and "removes the pinned processor 2" in job.refusal.message
    heal_partition()
    assert cluster.simulator.wait_until(lambda: cluster.layout.testbed_version == 2, TIMEOUT_NS)


@pytest.mark.parametrize("has_regions", [False, True])
def test_program_that_is_pinned_to_a_removed_processor_at_the_last_commit_is_refused(has_regions):
    settings = {"unavailable_timeout_s": 2}
    cluster = RegionalCluster(**settings) if has_regions else create_cluster(build_line_testbed(6), **settings)
    cluster.submit(build_program((0, 1)))
    assert cluster.run_until_done(TIMEOUT_NS)
    program = generate_mirror_program(Random(0), [4, 5], 50, pinned=True, executions=50)
    jobs, propose_map = [], MapController.propose_map

    def submit_before_switch(controller, cluster_map):
        if cluster_map.layout.testbed_version == 1 or jobs:
            propose_map(controller, cluster_map)
        else:
            controller._is_proposing = True
            jobs.append(cluster.submit(program.submission))
            cluster.simulator.schedule(cluster.time_ns + 10 * MILLISECOND, propose_map, controller, cluster_map)

    with patch.object(MapController, "propose_map", submit_before_switch):
        smaller = replace(cluster.layout.testbed, processor_count=5, links=cluster.layout.testbed.links[:4])
        send_change(cluster, **list_testbed_fields(cluster.layout, smaller))
        assert cluster.simulator.wait_until(lambda: jobs and jobs[0].is_done, TIMEOUT_NS)
    assert jobs[0].refusal and "removes the pinned processor 5" in jobs[0].refusal.message


@pytest.mark.parametrize("cut_duration_s", [2, 15])
def test_gateway_that_reaches_only_a_scheduler_does_not_compile_for_an_old_testbed(cut_duration_s):
    cluster = RegionalCluster(create_gateway=SimulatedGateway, layout_fields={"gateway_count": 2})
    cluster.client.gateways = cut_gateways = ["gateway-1-c0"]
    cluster.submit(build_program((0, 1)))
    cluster.finish_programs()
    heal_partition = cluster.simulator.partition_network(cut_gateways, cluster.groups[0])
    cluster.client.gateways = ["gateway-0-c0"]
    change_layout(cluster, **list_testbed_fields(cluster.layout, replace(cluster.layout.testbed, readout_error=0.4)))
    cluster.client.gateways = cut_gateways
    job = cluster.submit(build_program((0, 1)))
    cluster.run_for(cut_duration_s)
    heal_partition()
    cluster.finish_programs()
    assert job.status.testbed_version == 2


@expect_failure("a leader fails while every path loses 30% of its packets and delays others", "violations == []")
def test_pairs_are_final_in_time_on_a_lossy_network_while_a_host_of_an_abandoned_history_returns():
    assert run_seed(300_000_004).report.violations == []
