"""Updates of the testbed of a simulated cluster while programs run."""

from itertools import pairwise
from random import Random
from types import NoneType

import pytest
from msgspec.structs import asdict, replace

from qlease.client.records.record import Configuration
from qlease.model.errors import ConflictError, InvalidInputError
from qlease.model.testbed import LinkOverride, ProcessorOverride, Testbed, TestbedSpec
from qlease.model.testbed_updates import keep_device_numbers
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import ChangeMap, GetTestbed, SetDrained
from qlease.protocol.cluster_map import encode_map
from qlease.protocol.layout_changes import replace_testbed
from qlease.protocol.layout_history import TestbedVersion
from qlease.protocol.node import Kind
from qlease.verify.audit.evidence import ShardContext
from qlease.verify.audit.replica_reader import decode_program, export_simulated_replica
from qlease.verify.audit.trace_checks import TraceChecker
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulation.audit import SimulatedAuditor, group_events, group_run_traces
from qlease.verify.simulation.map_changes import SimulatedOperator, list_testbed_fields
from tests.verify.harness import assert_no_violation, create_cluster, submit_mirror_program, wait_for_results
from tests.verify.test_finality import drop_reports

TIMEOUT_NS = 30 * SECOND
RING = TestbedSpec(processor_count=4, links=((0, 1), (1, 2), (2, 3), (0, 3)))


def change_cluster(cluster, choose_fields):
    (operator := SimulatedOperator(cluster)).start_change(choose_fields)
    assert cluster.simulator.wait_until(lambda: not operator.pending_count, TIMEOUT_NS)


def update_testbed(cluster, spec):
    change_cluster(cluster, lambda layout: list_testbed_fields(layout, spec))


def run_across_update(spec, partition=(0, 1)):
    """Return the cluster, a program that ran during the update, and one that was submitted after it."""
    cluster = create_cluster(RING)
    auditor, old_job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1, 0, 1), executions=40)
    wait_for_results(cluster, old_job, TIMEOUT_NS)
    earlier_results = cluster.read_results(old_job)
    update_testbed(cluster, spec)
    new_job = submit_mirror_program(cluster, partition)
    assert_no_violation(auditor.audit_after_recovery())
    assert cluster.read_results(old_job)[: len(earlier_results)] == earlier_results
    assert max(later - earlier for earlier, later in pairwise(old_job.read_times_ns)) < SECOND
    assert (old_job.status.testbed_version, new_job.status.testbed_version) == (1, 2)
    return cluster, old_job, new_job


def list_remote_results(cluster, job):
    return [result for result in cluster.read_results(job) if result.pairs]


def test_running_program_finishes_on_its_version_after_a_change_of_noise():
    cluster, old_job, new_job = run_across_update(replace(RING, initial_fidelity=0.8))
    assert (old_job.status.rollback_count, old_job.status.resumed_testbed_version) == (0, None)
    assert min(result.fidelity for result in list_remote_results(cluster, old_job)) > 0.97
    assert max(result.fidelity for result in list_remote_results(cluster, new_job)) <= 0.8


def test_running_program_keeps_its_noise_and_lifetime_on_faster_devices():
    spec = replace(RING, initial_fidelity=0.8, pair_lifetime_ms=35, success_probability=0.5, gate_duration_us=2)
    cluster, old_job, new_job = run_across_update(spec)
    assert (old_job.status.resumed_testbed_version, new_job.status.resumed_testbed_version) == (2, None)
    assert min(result.fidelity for result in list_remote_results(cluster, old_job)) > 0.97
    for job, lifetime_s in ((old_job, 0.04), (new_job, 0.035)):
        assert {round(pair.expires_at - pair.heralded_at, 5) for pair in cluster.read_pairs(job)} == {lifetime_s}


def test_programs_leave_a_removed_link_and_use_an_added_processor():
    spec = replace(RING, processor_count=5, links=((0, 4), (1, 4), (1, 2), (2, 3), (0, 3)))
    cluster, old_job, new_job = run_across_update(spec, (4, 0))
    routes = [set(result.route) for result in list_remote_results(cluster, old_job)]
    assert routes[0] == {0, 1} and {0, 1} < routes[-1]
    assert {frozenset(result.route) for result in list_remote_results(cluster, new_job)} == {frozenset((0, 4))}
    assert {link.ends for link in cluster.get_cluster_status().links} == set(spec.links)
    assert cluster.call(cluster.groups[0], GetTestbed(), TestbedVersion).declared == spec


@pytest.mark.parametrize(
    "fields",
    [{"communication_qubits": 1}, {"coordinator_round_trip_ms": 90}, {"data_qubits": 0}],
    ids=["cannot swap", "too distant", "no data qubits"],
)
def test_program_leaves_a_processor_that_an_update_makes_unusable_for_it(fields):
    cluster = create_cluster(RING)
    program = generate_mirror_program(Random(0), (0, 2), 40, pinned="communication_qubits" in fields, executions=40)
    auditor, job = SimulatedAuditor(cluster), cluster.submit(program.submission, expected=program.expected)
    wait_for_results(cluster, job, TIMEOUT_NS)
    processor = list_remote_results(cluster, job)[0].route[1]
    update_testbed(cluster, replace(RING, processor_overrides=(ProcessorOverride(processor, **fields),)))
    assert cluster.run_until_done(10 * SECOND)
    assert processor not in list_remote_results(cluster, job)[-1].route
    assert_no_violation(auditor.audit_after_recovery())


@pytest.mark.parametrize("options", [{"purification_rounds": 1}, {"min_pair_fidelity": 0.985}], ids=str)
def test_purifying_program_leaves_a_processor_that_an_update_leaves_with_too_few_slots(options):
    cluster = create_cluster(RING)
    program = generate_mirror_program(Random(0), (0, 2), 40, pinned=True, executions=10)
    job = cluster.submit(replace(program.submission, **options))
    wait_for_results(cluster, job, TIMEOUT_NS)
    processor = list_remote_results(cluster, job)[0].route[1]
    update_testbed(cluster, replace(RING, processor_overrides=(ProcessorOverride(processor, communication_qubits=2),)))
    assert not job.is_done and cluster.run_until_done(TIMEOUT_NS)
    assert processor not in (result := list_remote_results(cluster, job)[-1]).route and len(result.pairs) > 2


@pytest.mark.parametrize(("own_error", "added_error"), [(0.001, 0.5), (0.5, 0.0)])
def test_program_that_moves_to_an_added_processor_keeps_the_noise_of_its_version(own_error, added_error):
    first = TestbedSpec(processor_count=2, links=((0, 1),), readout_error=own_error, t1_ms=10_000)
    first = replace(first, processor_overrides=(ProcessorOverride(1, readout_error=0.0),), initial_fidelity=1.0)
    cluster = create_cluster(first)
    program = generate_mirror_program(Random(0), (0, 1), 40, executions=40)
    job = cluster.submit(replace(program.submission, ideal=False, shots=400))
    wait_for_results(cluster, job, TIMEOUT_NS)
    cluster.call(cluster.groups[0], SetDrained(True, processor=0), NoneType)
    overrides = (*first.processor_overrides, ProcessorOverride(2, readout_error=added_error))
    update_testbed(cluster, replace(first, processor_count=3, links=((0, 1), (1, 2)), processor_overrides=overrides))
    assert cluster.run_until_done(TIMEOUT_NS)
    status = cluster.get_status(job)
    assert status.state == "completed" and 2 in status.processors
    assert (status.counts[program.expected] > 320) == (own_error < 0.5)


@pytest.mark.parametrize("partition", [(0, 1), (0, 2)])
def test_program_keeps_a_lifetime_that_the_later_version_is_too_short_for(partition):
    first = replace(RING, coordinator_round_trip_ms=(25, 25))
    cluster = create_cluster(first)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, partition, executions=40)
    wait_for_results(cluster, job, TIMEOUT_NS)
    update_testbed(cluster, replace(first, pair_lifetime_ms=20))
    later_job = submit_mirror_program(cluster, partition)
    assert not job.is_done and cluster.run_until_done(TIMEOUT_NS)
    assert (job.status.state, job.status.rollback_count, job.status.resumed_testbed_version) == ("completed", 1, 2)
    assert "the pair lifetime of 20 ms" in later_job.refusal.message
    assert_no_violation(auditor.audit_after_recovery())


def test_minimum_fidelity_uses_each_links_own_fidelity_after_a_link_is_removed():
    first = replace(RING, link_overrides=(LinkOverride((2, 3), initial_fidelity=0.8),))
    cluster = create_cluster(first)
    update_testbed(cluster, replace(first, links=RING.links[1:]))
    programs = (generate_mirror_program(Random(0), ends, 20, pinned=True) for ends in ((2, 3), (0, 3)))
    poor, last = (cluster.submit(replace(item.submission, min_pair_fidelity=0.97)) for item in programs)
    assert cluster.run_until_done(TIMEOUT_NS)
    assert "min_pair_fidelity" in poor.refusal.message
    assert {len(result.pairs) for result in list_remote_results(cluster, last)} == {1}


@pytest.mark.parametrize("options", [{"min_pair_fidelity": 0.9}, {"purification_rounds": 1}], ids=str)
def test_program_with_a_fidelity_option_resumes_on_added_links(options):
    first = TestbedSpec(processor_count=3, links=((0, 1), (1, 2)))
    cluster = create_cluster(first, unavailable_timeout_s=2)
    program = generate_mirror_program(Random(0), (0, 2), 40, pinned=True, executions=20)
    job = cluster.submit(replace(program.submission, **options))
    wait_for_results(cluster, job, TIMEOUT_NS)
    update_testbed(cluster, replace(first, links=((0, 1), (0, 2))))
    assert cluster.run_until_done(TIMEOUT_NS)
    assert job.status.state == "completed", job.status.error
    assert len(list_remote_results(cluster, job)[-1].route) == 2


def test_minimum_fidelity_holds_on_a_poor_added_link():
    first = TestbedSpec(processor_count=3, links=((0, 1), (1, 2)))
    cluster = create_cluster(first, unavailable_timeout_s=2)
    program = generate_mirror_program(Random(0), (0, 2), 40, pinned=True, executions=10)
    auditor, job = SimulatedAuditor(cluster), cluster.submit(replace(program.submission, min_pair_fidelity=0.91))
    wait_for_results(cluster, job, TIMEOUT_NS)
    overrides = (LinkOverride((0, 2), initial_fidelity=0.9),)
    update_testbed(cluster, replace(first, links=((0, 1), (0, 2)), link_overrides=overrides))
    assert_no_violation(auditor.audit_after_recovery())
    results = list_remote_results(cluster, job)
    assert job.status.state == "completed" and min(result.fidelity for result in results) >= 0.91
    assert len(results[-1].route) == len(results[-1].pairs) == 2 and results[-1].fidelity < 0.93


def test_minimum_fidelity_holds_on_an_added_link_that_a_second_update_has_changed():
    first = TestbedSpec(processor_count=3, links=((0, 1), (1, 2)))
    cluster = create_cluster(first, unavailable_timeout_s=2)
    program = generate_mirror_program(Random(0), (0, 2), 40, pinned=True, executions=60)
    job = cluster.submit(replace(program.submission, min_pair_fidelity=0.91))
    wait_for_results(cluster, job, TIMEOUT_NS)
    for links, fidelity in [((*first.links, (0, 2)), 0.9), (((0, 1), (0, 2)), 0.99)]:
        overrides = (LinkOverride((0, 2), initial_fidelity=fidelity),)
        update_testbed(cluster, replace(first, links=links, link_overrides=overrides))
    assert not job.is_done and cluster.run_until_done(120 * SECOND)
    assert job.status.state == "completed", job.status.error


def test_record_has_the_settings_of_its_submission():
    cluster, jobs = create_cluster(RING), []
    original = cluster.layout.settings
    for protocol in ("wound-wait", "calendar"):
        jobs.append(submit_mirror_program(cluster, (0, 1), 4))
        assert cluster.run_until_done()
        change_cluster(cluster, lambda _, protocol=protocol: {"settings": replace(original, claim_protocol=protocol)})
    configuration = Configuration("", RING, asdict(cluster.layout.settings), asdict(original))
    settings = [configuration.get_program_settings(cluster.get_status(job)) for job in jobs]
    assert settings == [asdict(original), asdict(original) | {"claim_protocol": "wound-wait"}]


def test_shard_that_is_added_after_an_update_runs_the_present_version():
    cluster = create_cluster(RING)
    auditor = SimulatedAuditor(cluster)
    update_testbed(cluster, replace(RING, processor_count=5, links=(*RING.links, (3, 4))))
    change_cluster(cluster, lambda layout: {"shard_count": 3})
    jobs = [submit_mirror_program(cluster, (3, 4), gate_count=10) for _ in range(6)]
    assert_no_violation(auditor.audit_after_recovery())
    assert any(job.shard for job in jobs)


def test_processor_is_removed_only_once_no_program_is_pinned_to_it():
    cluster, smaller = create_cluster(RING), replace(RING, processor_count=3, links=RING.links[:2])
    wait_for_results(cluster, submit_mirror_program(cluster, (0, 3), executions=20), TIMEOUT_NS)
    desired = replace(cluster.cluster_map, layout=replace_testbed(cluster.layout, smaller))
    with pytest.raises(ConflictError, match="pinned to processor 3"):
        cluster.call(cluster.groups[0], ChangeMap("test", encode_map(desired)), NoneType)
    update_testbed(cluster, smaller)
    assert cluster.run_until_done() and cluster.jobs[0].status.state == "completed"
    assert len(cluster.get_cluster_status().processors) == 3


def test_lifetime_rises_only_without_programs_of_a_shorter_one():
    cluster, longer = create_cluster(RING), replace(RING, pair_lifetime_ms=400)
    wait_for_results(cluster, submit_mirror_program(cluster, executions=20), TIMEOUT_NS)
    desired = replace(cluster.cluster_map, layout=replace_testbed(cluster.layout, longer))
    with pytest.raises(ConflictError, match="pair_lifetime_ms can rise only"):
        cluster.call(cluster.groups[0], ChangeMap("test", encode_map(desired)), NoneType)
    update_testbed(cluster, longer)
    history = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state.layouts.history
    assert [history.can_run(version) for version in (1, 2, 3)] == [False, True, False]


def submit_while_lifetime_rises(**options):
    """Return the cluster, its auditor, and a program that keeps the first lifetime."""
    first = replace(RING, links=RING.links[:3], success_probability=0.005)
    cluster = create_cluster(first)
    auditor, longer = SimulatedAuditor(cluster), replace_testbed(cluster.layout, replace(first, pair_lifetime_ms=1e5))
    cluster.run_until(SECOND)
    cluster.call(
        cluster.groups[0], ChangeMap("test", encode_map(replace(cluster.cluster_map, layout=longer))), NoneType
    )
    return cluster, auditor, submit_mirror_program(cluster, (0, 3), gate_count=10, **options)


@pytest.mark.parametrize("is_paused", [False, True])
def test_program_that_arrives_while_the_lifetime_rises_has_final_pairs_in_its_own_time(is_paused):
    cluster, auditor, job = submit_while_lifetime_rises(executions=10)
    assert cluster.simulator.wait_until(lambda: cluster.layout.testbed_version == 2, TIMEOUT_NS)
    cluster.simulator.run_for(SECOND // 2)
    assert not job.is_done
    if is_paused:
        cluster.simulator.pause_node("worker-0", 3 * SECOND)
    else:
        drop_reports(cluster, "worker-1")
        cluster.simulator.run_for(3 * SECOND)
        cluster.simulator.interceptor = None
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("policy", ["reserve-ahead", "reserve-after-herald"])
@pytest.mark.parametrize(("first_ms", "second_ms"), [(1000, 60), (1e5, 60), (60, 3000)])
def test_timeouts_of_pairs_follow_a_large_change_of_the_lifetime(first_ms, second_ms, policy):
    cluster = create_cluster(replace(RING, pair_lifetime_ms=first_ms), worker_count=4, policy=policy)
    auditor = SimulatedAuditor(cluster)
    update_testbed(cluster, replace(RING, pair_lifetime_ms=second_ms))
    job = submit_mirror_program(cluster, executions=5)
    assert auditor.audit_after_recovery().violations == []
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)


def test_program_that_arrives_while_the_lifetime_rises_uses_no_pair_beyond_its_own():
    _, auditor, job = submit_while_lifetime_rises()
    report = auditor.audit_after_recovery()
    assert (job.status.state, job.status.testbed_version) == ("completed", 1)
    assert not report.violation_counts.get("P2")


def test_remaining_processors_have_their_declared_values():
    declared = replace(RING, processor_count=3, links=RING.links[:2], time_scale=3)
    numbered = keep_device_numbers(RING, declared)
    assert numbered.links == RING.links and Testbed(numbered).processors[:3] == Testbed(declared).processors


def test_time_scale_cannot_change():
    with pytest.raises(InvalidInputError, match="time_scale stays 1"):
        replace_testbed(create_cluster(RING).layout, replace(RING, time_scale=2))


def test_shard_that_gets_the_map_late_runs_nothing_on_the_added_devices_before():
    cluster = create_cluster(RING)
    auditor, old_job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1), executions=40)
    wait_for_results(cluster, old_job, TIMEOUT_NS)

    def drop_switch(source, destination, payload):
        is_dropped = payload[0] == Kind.MAP and destination in cluster.groups[1] and b"switching" in payload
        return None if is_dropped else payload

    cluster.simulator.interceptor = drop_switch
    spec = replace(RING, processor_count=5, links=((0, 4), (1, 4)))
    SimulatedOperator(cluster).start_change(lambda layout: list_testbed_fields(layout, spec))
    assert cluster.simulator.wait_until(lambda: cluster.layout.testbed_version == 2, TIMEOUT_NS)
    new_job = submit_mirror_program(cluster, (0, 4))
    cluster.simulator.run_for(SECOND)
    assert new_job.status is None and not old_job.is_done
    cluster.simulator.interceptor = None
    assert_no_violation(auditor.audit_after_recovery())


@pytest.mark.parametrize("durations_us", [(100, 1000), (1000, 100)])
def test_audit_accepts_a_cutoff_across_a_change_of_durations(durations_us):
    first, second = (replace(RING, measurement_duration_us=duration_us) for duration_us in durations_us)
    cluster = create_cluster(first)
    program = generate_mirror_program(Random(0), (0, 2), 10, pinned=True, executions=100)
    auditor, job = SimulatedAuditor(cluster), cluster.submit(replace(program.submission, cutoff_ms=1))
    wait_for_results(cluster, job, TIMEOUT_NS)
    update_testbed(cluster, second)
    assert_no_violation(auditor.audit_after_recovery())
    assert job.status.resumed_testbed_version == 2


def test_audit_of_traces_that_are_later_than_an_update_knows_its_links():
    cluster = create_cluster(first := replace(RING, links=RING.links[:3]))
    job = submit_mirror_program(cluster, (0, 3), gate_count=10, executions=30)
    wait_for_results(cluster, job, TIMEOUT_NS)
    program = decode_program(export_simulated_replica(cluster.disks["ledger-0-c0"], cluster.layout, 0).programs[job.id])
    update_testbed(cluster, replace(RING, links=((0, 1), (1, 2), (0, 3))))
    later_testbeds = [Testbed(cluster.layout.testbed)]
    context = ShardContext(Testbed(first), 3, "", program.status.submitted_at, (), later_testbeds=later_testbeds)
    assert cluster.run_until_done() and len(list_remote_results(cluster, job)[-1].route) == 2
    events = [event._replace(may_be_unreported=True) for event in group_events(cluster.traces)[job.id]]
    checker = TraceChecker(program, context._replace(defers_corrections=True).select_testbed(program))
    assert list(checker.check_events(events, group_run_traces(cluster.traces)[job.id])) == []
