"""An execution that a rollback has interrupted runs again, with the same random numbers. All times are virtual."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import stats

from qlease.compiler.pipeline import compile_batch
from qlease.devices.kernel.random_numbers import compute_stream_state, draw_for_run
from qlease.devices.kernel.scheduler import Scheduler
from qlease.ledger.state import executions
from qlease.model.execution_repeats import ExecutionRepeat, list_sampled_executions
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.reports import RandomStreams
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.expected_failures import expect_failure
from tests.sampler.test_schedule import (
    CERTAIN_LINKS,
    CONTENDED_GATES,
    FAULTS,
    HEADER,
    get_times_ns,
    repeat,
    restart_worker,
    sampling_jobs,
)
from tests.verify.harness import assert_no_violation, build_line_testbed, create_cluster

__all__ = ["sampling_jobs"]

CROSSING_ROUTES = (0, 3, 0, 2, 1, 3, 1, 2)
SLOW_LINKS = {"success_probability": 0.01, "attempt_period_us": 2000}
BELL = 'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c; x q[0]; cx q[0], q[1]; c = measure q;'


def start_cluster(**testbed_keys):
    cluster = create_cluster(build_line_testbed(4, t1_ms=2000.0, **testbed_keys), worker_count=4)
    cluster.run_until(SECOND)
    return cluster


def run_program(cluster, program, *faults):
    """Inject each of `faults` after another 0.3 s, and return the program's status."""
    job = cluster.submit(program)
    for inject_fault in faults:
        cluster.simulator.run_for(300 * MILLISECOND)
        inject_fault(cluster)
    assert cluster.run_until_done(120 * SECOND)
    assert job.status.state == "completed"
    return job.status


def build_chains(gate_count, partition=(1, 2) * 4, **fields):
    source = f"{HEADER} {repeat(CONTENDED_GATES, gate_count)} c = measure q;"
    return Submission(source, partition, pinned=True, seed=1, **{"executions": 1, "shots": 64} | fields)


def test_start_time_changes_no_random_wait_of_overlapping_executions(sampling_jobs):
    for delay_ms in range(24):
        (cluster := start_cluster()).simulator.run_for(delay_ms * MILLISECOND)
        run_program(cluster, build_chains(20, CROSSING_ROUTES, executions=3))
        assert sampling_jobs[delay_ms].executed_times_ns == sampling_jobs[0].executed_times_ns


@pytest.mark.parametrize("execution_count", [1, 3])
@pytest.mark.parametrize("fault", ["worker restart", "controller restart", "suspension"])
def test_fault_changes_no_random_wait_of_crossing_routes(sampling_jobs, fault, execution_count):
    submission = build_chains(60 // execution_count, CROSSING_ROUTES, executions=execution_count)
    auditor = SimulatedAuditor(cluster := start_cluster())
    actual, expected = run_program(cluster, submission, FAULTS[fault]), run_program(start_cluster(), submission)
    assert sampling_jobs[0].executed_times_ns == sampling_jobs[1].executed_times_ns
    assert (actual.counts, actual.estimated_fidelity) == (expected.counts, expected.estimated_fidelity)
    assert actual.repeated_executions == (ExecutionRepeat(0, execution_count, execution_count),)
    assert (actual.executions, actual.point_executions) == (2 * execution_count, execution_count)
    assert actual.acknowledged_operation_count == actual.operation_count == 2 * expected.operation_count
    products = np.ones(actual.executions)
    for result in cluster.read_results(cluster.jobs[0]):
        products[result.execution] *= result.fidelity or 1
    assert actual.estimated_fidelity == pytest.approx(products[execution_count:].mean(), rel=1e-6)
    assert_no_violation(auditor.audit_after_recovery())


def test_each_point_keeps_its_waits_although_faults_hit_the_long_ones(sampling_jobs):
    source = BELL.replace("x q[0];", "input float t; rx(t) q[0];")
    submission = Submission(source, (1, 2), pinned=True, shots=2, seed=1, bindings={"t": (0.0, 1.0, 2.0, 3.0)})
    statuses = []
    for faults in ([], [FAULTS["controller restart"], restart_worker] * 2):
        cluster = start_cluster(**SLOW_LINKS, t2_ms=20.0)
        (program,) = compile_batch(submission, cluster.testbed)
        statuses.append(run_program(cluster, program, *faults))
    expected, actual = statuses
    assert len(actual.repeated_executions) > 1
    expected_ns, actual_ns = (get_times_ns(job).reshape(expected.executions, -1) for job in sampling_jobs)
    assert np.diff(actual_ns).tolist() == np.diff(expected_ns).tolist()
    assert actual.point_counts == expected.point_counts
    sampled = [execution for point in range(4) for execution in actual.list_point_executions(point)]
    assert len(sampled) == expected.executions
    assert not {item.interrupted for item in actual.repeated_executions}.intersection(sampled)


@expect_failure("a repeat cannot draw the pairs of other programs again", "assert actual_ns ==")
def test_repeat_has_the_same_waits_behind_another_program(sampling_jobs):
    for faults in ([], [restart_worker]):
        cluster = start_cluster(**SLOW_LINKS)
        cluster.submit(build_chains(10, shots=0), user="other")
        run_program(cluster, build_chains(1), *faults)
    expected_ns, actual_ns = (get_times_ns(job).max() for job in sampling_jobs)
    assert actual_ns == expected_ns


def test_repeat_of_a_repeat_takes_the_position_of_the_original():
    repeats = [ExecutionRepeat(0, 3, 1), ExecutionRepeat(1, 4, 1), ExecutionRepeat(3, 6, 1)]
    assert list_sampled_executions(7, repeats) == [6, 4, 2, 5]


def test_program_finishes_with_a_note_if_every_repeat_is_interrupted(monkeypatch):
    monkeypatch.setattr(executions, "EXTRA_INTERRUPTION_COUNT", 2)
    status = run_program(start_cluster(**CERTAIN_LINKS), build_chains(50), *[restart_worker] * 12)
    assert 1 < status.executions <= 5
    assert status.sampling_note.startswith("approximate counts: a rollback changed the waits of 1 of the executions")
    assert sum(status.counts.values()) == 64


@pytest.mark.parametrize(("deadline_s", "execution_count"), [(7, 1), (30, 2)])
def test_execution_is_repeated_only_within_its_deadline(deadline_s, execution_count):
    submission = build_chains(400, deadline_s=deadline_s)
    status = run_program(start_cluster(**CERTAIN_LINKS), submission, restart_worker)
    assert status.finished_at - status.submitted_at < deadline_s
    assert (status.executions, status.sampling_note is None) == (execution_count, execution_count > 1)


@pytest.mark.parametrize(
    "submission",
    [
        build_chains(100, ideal=True),
        build_chains(100, shots=0),
        Submission(BELL.replace("c = m", "delay[1s] q[0]; c = m"), (1, 2), pinned=True, executions=1),
    ],
    ids=["ideal", "timing only", "after the last pair"],
)
def test_rollback_that_changes_no_noise_repeats_nothing(submission):
    status = run_program(start_cluster(**CERTAIN_LINKS), submission, restart_worker)
    assert (status.rollback_count, status.executions) == (1, 1)
    assert "rollback" not in (status.sampling_note or "")


def test_new_leader_continues_a_repeat(sampling_jobs):
    """The followers have adopted the larger tables from deltas, and the restarted replica from its log."""

    def replace_leader_during_repeat(cluster):
        assert cluster.simulator.wait_until(lambda: cluster.get_status(cluster.jobs[0]).executions > 1, 5 * SECOND)
        cluster.simulator.run_for(300 * MILLISECOND)
        cluster.crash_node(leader := cluster.find_leader(cluster.groups[1]))
        cluster.start_node(leader)

    run_program(start_cluster(), build_chains(100))
    auditor = SimulatedAuditor(cluster := start_cluster())
    status = run_program(cluster, build_chains(100), restart_worker, replace_leader_during_repeat)
    assert status.acknowledged_operation_count == status.operation_count
    assert sampling_jobs[1].executed_times_ns == sampling_jobs[0].executed_times_ns
    assert_no_violation(auditor.audit_after_recovery())


def test_nothing_is_repeated_under_the_version_of_release_0_7():
    layout = build_layout(build_line_testbed(4, t1_ms=2000.0), 4)
    cluster = SimulatedCluster(replace(layout, protocol_version=9))
    cluster.run_until(SECOND)
    status = run_program(cluster, build_chains(100), restart_worker)
    assert (status.rollback_count, status.executions) == (1, 1)


def test_streams_are_uniform_and_differ_by_execution_and_program():
    tables = Scheduler(Testbed(build_line_testbed(2)), Settings(), [0, 0], 0)._memory.tables
    runs, rows = tables.runs, []
    for seed in range(20):
        for execution in range(50):
            state = compute_stream_state(RandomStreams(seed, 1, {}), execution)
            runs["first_random_state"][0], runs["second_random_state"][0] = state
            rows.append([draw_for_run(tables, 0) for _ in range(5)])
    assert len(np.unique(rows)) == 5000
    assert stats.kstest(np.ravel(rows), "uniform").pvalue > 0.01
    assert np.abs(np.corrcoef(np.transpose(rows)) - np.eye(5)).max() < 0.12


def start_small_cluster(period_ms):
    links = CERTAIN_LINKS | {"attempt_period_us": 1000 * period_ms}
    cluster = SimulatedCluster(
        build_layout(build_line_testbed(2, data_qubits=4, t1_ms=1e6, **links), coordinator_count=1)
    )
    assert cluster.wait_until_ready()
    return cluster


def submit_short_program(cluster, delay_s):
    """It needs the data qubits that a program from `build_chains` holds."""
    short = Submission('OPENQASM 3; include "stdgates.inc"; qubit q; x q;', (0,), pinned=True, shots=0)
    return cluster.submit(short, "other", at_ns=cluster.time_ns + delay_s * SECOND)


@pytest.mark.parametrize(("deadline_s", "rollback_count"), [(11, 0), (3600, 1)])
def test_deadline_is_suspended_only_if_it_has_time_for_the_repeat(deadline_s, rollback_count):
    cluster = start_small_cluster(50)
    job = cluster.submit(build_chains(20, (0, 1) * 4, deadline_s=deadline_s))
    short_job = submit_short_program(cluster, 1)
    assert cluster.run_until_done()
    assert (job.status.rollback_count, job.status.executions) == (rollback_count, 1 + rollback_count)
    assert (job.status.sampling_note, short_job.status.state) == (None, "completed")


def test_admission_counts_the_repeat_that_a_deadline_still_needs():
    """Both programs need 8 s of the link, and the first has 2 s and its repeat left."""
    cluster = start_small_cluster(100)
    source = f'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c; {"cx q[0], q[1];" * 80} c = measure q;'
    submission = Submission(source, (0, 1), pinned=True, executions=1, shots=8, deadline_s=24)
    first = cluster.submit(submission)
    second = cluster.submit(replace(submission, deadline_s=19, ideal=True), "other", at_ns=cluster.time_ns + 7 * SECOND)
    cluster.simulator.run_for(SECOND)
    restart_worker(cluster, "worker-0")
    assert cluster.run_until_done()
    assert first.status.executions == 2
    for job in (first, second):
        assert job.refusal or job.status.finished_at - job.status.submitted_at < job.status.deadline_s


@pytest.mark.parametrize(("gate_count", "execution_count"), [(5, 2), (40, 1)], ids=["10 s", "80 s"])
def test_suspended_execution_is_repeated_unless_it_would_be_suspended_again(gate_count, execution_count):
    cluster = start_small_cluster(500)
    job = cluster.submit(build_chains(gate_count, (0, 1) * 4))
    submit_short_program(cluster, 3)
    assert cluster.run_until_done()
    assert (job.status.rollback_count, job.status.executions) == (1, execution_count)
    assert (job.status.sampling_note is None) == (execution_count > 1)


def test_repeat_that_is_suspended_too_is_the_last():
    cluster = start_small_cluster(250)
    job = cluster.submit(build_chains(5, (0, 1) * 4))
    for delay_s in range(3, 40, 3):
        submit_short_program(cluster, delay_s)
    assert cluster.run_until_done()
    assert job.status.executions == 2 and job.status.sampling_note.startswith("approximate counts")


@expect_failure("the scheduler suspends a repeat like any other run", "assert actual_ns ==")
def test_second_suspension_changes_no_wait(sampling_jobs):
    for delays_s in ([], [3, 7]):
        cluster = start_small_cluster(250)
        cluster.submit(build_chains(5, (0, 1) * 4))
        for delay_s in delays_s:
            submit_short_program(cluster, delay_s)
        assert cluster.run_until_done()
    expected_ns, actual_ns = (get_times_ns(job).tolist() for job in sampling_jobs)
    assert actual_ns == expected_ns


@expect_failure("a shard adds a repeat without the consent of the scheduler", "assert max(lateness_s)")
def test_repeat_makes_no_earlier_deadline_late():
    cluster = start_small_cluster(100)
    source = f'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c; {"cx q[0], q[1];" * 80} c = measure q;'
    submission = Submission(source, (0, 1), pinned=True, executions=1, shots=8, deadline_s=24)
    first = cluster.submit(submission)
    second = cluster.submit(replace(submission, deadline_s=19, ideal=True), "other", at_ns=cluster.time_ns + 7 * SECOND)
    cluster.simulator.run_for(7200 * MILLISECOND)
    restart_worker(cluster, "worker-0")
    assert cluster.run_until_done()
    lateness_s = [job.status.finished_at - job.status.submitted_at - job.status.deadline_s for job in (first, second)]
    assert max(lateness_s) < 0
