"""The audit of a data directory, and that each check names what was broken."""

import dataclasses
import math
import os
import shutil
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from qlease.cli.main import main
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.node.trace_file import TraceWriter
from qlease.devices.trace import CorrectionTrace, HeraldTrace, MeasurementTrace
from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify import history
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.audit.evidence import AuditReport, Outage, ShardContext, Violation
from qlease.verify.audit.pair_checks import ISOLATION_CAUSE, find_listing_fault, get_finalization_limit_s
from qlease.verify.audit.program_audit import ProgramEvidence, audit_program
from qlease.verify.audit.replica_reader import decode_program, export_simulated_replica
from qlease.verify.audit.trace_gaps import TraceExtent, list_untraced_periods
from qlease.verify.simulation.audit import SimulatedAuditor, group_events
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results, write_data_directory


@pytest.fixture(scope="module")
def cluster():
    cluster = create_cluster()
    auditor = SimulatedAuditor(cluster)
    submit_mirror_program(cluster, executions=2, condition_count=4)
    assert auditor.audit_after_recovery().is_clean
    return cluster


class Case:
    """A clean program with its evidence, for a test to alter."""

    def __init__(self, cluster):
        job = cluster.jobs[0]
        export = export_simulated_replica(cluster.disks["ledger-0-c0"], cluster.layout, 0)
        self.program = decode_program(export.programs[job.id])
        self.copies = dict.fromkeys("abc", self.program)
        self.records = []
        self.events = group_events(cluster.traces)[job.id]
        self.context = ShardContext(cluster.testbed, 3, "a", export.now, [], defers_corrections=True)
        self.first, self.second = list(self.program.iterate_remote_results())[:2]

    def change_result(self, result, **fields):
        self.program.results[result.sequence] = replace(result, **fields)

    def change_pair(self, pair_id, **offsets):
        index, pair = next(item for item in enumerate(self.program.pairs) if item[1].id == pair_id)
        self.program.pairs[index] = replace(pair, **{key: getattr(pair, key) + value for key, value in offsets.items()})

    def find_event(self, record_type, pair_id):
        return next(e for e in self.events if type(e.record) is record_type and e.record.pair_id == pair_id)

    def expect_violation(self, promise, subject):
        violations = self.list_violations()
        assert any(v.promise == promise and subject in v.subject for v in violations), violations

    def list_violations(self):
        return audit_program(ProgramEvidence(self.copies, {}, self.records, self.events), self.context).violations


@pytest.fixture
def case(cluster):
    return Case(cluster)


def test_trace_that_a_full_disk_ended_is_never_complete(cluster, tmp_path):
    directory = write_data_directory(cluster, tmp_path)
    path = max(directory.nodes.glob("worker-*/*.trace-v1"), key=lambda path: path.stat().st_size)
    path.unlink()
    with patch("time.time_ns", return_value=int(path.stem)):
        writer = TraceWriter(path.parent)
    with open("/dev/full", "wb") as full_disk:
        os.dup2(full_disk.fileno(), writer._file.fileno())
    writer.close()
    report = audit_cluster(tmp_path, process_count=1, has_complete_traces=True)
    assert report.violations == [] and report.counts["pairs_with_lost_traces"] > 0


@pytest.mark.parametrize("offset", [0, 1000, 1013])
def test_corrupt_trace_is_named_with_a_remedy_that_works(cluster, tmp_path, offset):
    directory = write_data_directory(cluster, tmp_path)
    path = max(directory.nodes.glob("worker-*/*.trace-v1"), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"\xff" * 256)
    with pytest.raises(InvalidInputError, match=f"{path} is corrupt"):
        audit_cluster(tmp_path, process_count=1)
    path.write_bytes(b"")
    report = audit_cluster(tmp_path, process_count=1)
    assert report.violations == [] and report.counts["pairs_with_lost_traces"] > 0


def test_unaltered_program_is_clean(case):
    assert case.list_violations() == []


def test_pair_in_two_results(case):
    case.change_result(case.second, pairs=case.first.pairs, route=case.first.route)
    case.expect_violation("P1", case.first.pairs[0])


def test_route_that_ends_at_another_processor(case):
    first, second = case.first.processors
    case.change_result(
        case.first, processors=(first, next(index for index in range(3) if index not in (first, second)))
    )
    case.expect_violation("answer", f"operation {case.first.operation} ")


def test_half_measured_twice(case):
    case.events.append(case.find_event(MeasurementTrace, case.first.pairs[0]))
    case.expect_violation("P1", case.first.pairs[0])


def test_use_that_the_ledger_never_saw(case):
    event = case.find_event(CorrectionTrace, case.first.pairs[0])
    case.events.append(event._replace(record=replace(event.record, pair_id=f"{event.record.pair_id}9")))
    case.expect_violation("P1", f"{event.record.pair_id}9")


def test_reported_age_past_the_lifetime(case):
    case.change_result(case.first, pair_age_ms=40.001)
    case.expect_violation("P2", f"operation {case.first.operation} ")


def test_late_correction_that_was_reported_as_on_time(case):
    event = case.find_event(CorrectionTrace, case.first.pairs[0])
    case.events[case.events.index(event)] = event._replace(time_ns=event.time_ns + 40 * MILLISECOND)
    case.expect_violation("P2", case.first.pairs[0])


def test_extended_expiry(case):
    case.change_pair(case.first.pairs[0], expires_at=0.001)
    case.expect_violation("P2", case.first.pairs[0])


def test_result_changed_after_a_client_read_it(case):
    case.records.append(history.record_results(case.program.status.id, 0, case.program.results))
    case.change_result(case.first, finished_at=case.first.finished_at + 1)
    case.expect_violation("P3", case.program.status.id)


@pytest.mark.parametrize(("lagging_replicas", "is_clean"), [("c", True), ("bc", False)])
def test_acknowledged_results_must_be_on_a_majority(case, lagging_replicas, is_clean):
    case.records.append(history.record_results(case.program.status.id, 0, case.program.results))
    case.copies |= dict.fromkeys(lagging_replicas, dataclasses.replace(case.program, results=case.program.results[:5]))
    assert [violation.promise for violation in case.list_violations()] == ([] if is_clean else ["P3"])


def test_replicas_that_disagree(case):
    case.copies["b"] = dataclasses.replace(case.program, results=[replace(case.program.results[0], epoch=7)])
    case.expect_violation("P3", case.program.status.id)


def test_stale_read(case):
    status = case.program.status
    case.records.append(history.StatusRead(status.id, status, status.acknowledged_operation_count + 1))
    case.expect_violation("P3", status.id)


def test_result_before_the_measurement_that_conditions_it(case):
    results = case.program.results
    conditioned = next(result for result in results if result.condition_clbits)
    measurement = next(result for result in results if result.clbits == conditioned.condition_clbits)
    results.remove(measurement)
    results.insert(results.index(conditioned) + 1, measurement)
    results[:] = [replace(result, sequence=index) for index, result in enumerate(results)]
    case.expect_violation("P4", f"operation {conditioned.operation} of execution 0")


def test_result_that_finishes_before_its_predecessor(case):
    results = case.program.results
    results[-1] = replace(results[-1], finished_at=results[0].finished_at - 1)
    case.expect_violation("P4", f"operation {results[-1].operation} of")


def test_gap_in_the_sequence(case):
    del case.program.results[3]
    case.expect_violation("P4", case.program.status.id)


@pytest.mark.parametrize(
    ("outage_offsets", "is_clean"),
    [
        ([], False),
        ([(0.5, 1.5)], True),
        ([(1.2, 2.2)], False),
        ([(0.99, 1.0)], False),
        ([(0.1, 0.6), (1.4, 1.9)], True),
        ([(0.5, 1.1), (0.6, 1.2)], False),
        ([(-5, 0.5)], False),
    ],
)
def test_only_the_duration_of_outages_extends_the_limit(case, outage_offsets, is_clean):
    pair = case.program.pairs[0]
    case.program.pairs[0] = replace(pair, finalized_at=pair.heralded_at + 2.0)
    case.context.outages.extend(
        Outage(pair.heralded_at + start, pair.heralded_at + end) for start, end in outage_offsets
    )
    assert [violation.subject for violation in case.list_violations()] == ([] if is_clean else [f"pair {pair.id}"])


@pytest.mark.parametrize(("time_scale", "expected_s"), [(0.25, 1.01), (1, 1.04), (3, 3.12)])
def test_time_scale_never_shortens_the_second_of_the_limit(time_scale, expected_s):
    assert get_finalization_limit_s(Testbed(TestbedSpec(time_scale=time_scale))) == pytest.approx(expected_s)


@pytest.mark.parametrize(("current_replicas", "is_clean"), [("ac", True), ("abc", False)])
def test_replica_at_the_newest_index_must_hold_every_result(case, current_replicas, is_clean):
    case.copies["b"] = dataclasses.replace(case.program, results=case.program.results[:5])
    case.context = case.context._replace(current_replicas=current_replicas)
    assert [violation.promise for violation in case.list_violations()] == ([] if is_clean else ["P3"])


@pytest.mark.parametrize("isolation_s", [math.inf, 2, None])
def test_no_isolation_explains_an_unlisted_herald(case, isolation_s):
    event = case.find_event(HeraldTrace, case.first.pairs[0])
    record, heralded_at = replace(event.record, pair_id=f"{event.record.pair_id}9"), event.record.time_ns / SECOND
    case.events.append(event._replace(record=record, may_be_unreported=True))
    isolations = {record.pair_id: [Outage(heralded_at, heralded_at + isolation_s)]} if isolation_s else {}
    case.context = case.context._replace(list_isolations=isolations.get)
    case.program.epoch_end_times[0] = heralded_at + 0.5
    (violation,) = case.list_violations()
    assert (violation.promise, violation.subject, violation.cause) == ("P5", f"pair {record.pair_id}", None)


def test_violations_with_a_cause_do_not_displace_the_others():
    report = AuditReport()
    for cause in [ISOLATION_CAUSE] * 100 + [None]:
        report.add_violation(Violation("P5", "pair", "it is late", cause))
    assert not report.is_clean and len(report.list_unexplained_violations()) == 1
    assert report.omit_explained_violations().violation_counts == {"P5": 1}


@pytest.mark.parametrize(
    ("start_s", "end_s", "listed_s", "has_cause"),
    [(0, 3, 3.9, True), (0, 3, 4.2, False), (1.5, 3, 3.1, False), (-5, -1, 1.5, False), (0.8, 3, 3.5, False)],
)
def test_isolation_explains_a_late_pair_only_for_its_duration(case, start_s, end_s, listed_s, has_cause):
    context = case.context._replace(list_isolations=lambda _: [Outage(start_s, end_s)])
    case.program.epoch_end_times[0] = 0.5
    assert bool(find_listing_fault(case.program, case.first.pairs[0], 0, listed_s, context)) == has_cause


def test_isolation_explains_no_pair_whose_id_read_as_live_beyond_its_limit(case):
    context = case.context._replace(list_isolations=lambda _: [Outage(0, 3)])
    case.program.epoch_end_times[0] = 1.5
    assert find_listing_fault(case.program, case.first.pairs[0], 0, 3.5, context) is None


def test_period_within_a_trace_is_not_untraced():
    """The previous process may have computed heralds up to 0.3 s ahead."""
    cluster = create_cluster(worker_count=1)
    extents = [TraceExtent(0, start, True, {0: (start * SECOND, (start + 5) * SECOND)}) for start in (10, 20)]
    periods = list_untraced_periods(extents, 0, cluster.layout, cluster.testbed)
    assert [(period.start, period.end) for period in periods] == [(float("-inf"), 10.3), (15, 20.3)]


def test_refused_program_that_is_stored(case):
    case.records.append(history.Refused(case.program.status.id, "the queue is full"))
    case.expect_violation("P6", case.program.status.id)


def test_failure_without_a_reason(case):
    case.program.status = replace(case.program.status, state="failed")
    case.expect_violation("P6", case.program.status.id)


def test_unexpected_counts(case):
    case.records.append(history.Accepted(case.program.status.id, "2"))
    case.expect_violation("answer", case.program.status.id)


def run_audit_command(capsys, directory, *arguments):
    with pytest.raises(SystemExit) as exit_info:
        main(["audit", "--data-dir", str(directory.path), *arguments])
    return exit_info.value.code, capsys.readouterr()


@pytest.mark.parametrize("process_count", ["1", "2"])
def test_command_reports_a_clean_directory(cluster, tmp_path, capsys, process_count):
    directory = write_data_directory(cluster, tmp_path)
    exit_status, output = run_audit_command(capsys, directory, "--json", "--processes", process_count)
    report = msgspec.json.decode(output.out)
    assert (exit_status, report["is_clean"], report["violations"]) == (0, True, [])
    assert report["counts"]["operations"] == cluster.jobs[0].status.operation_count
    assert report["counts"]["device_events"] == sum(map(len, group_events(cluster.traces).values())) > 500


def test_command_fails_once_a_majority_of_replicas_is_lost(cluster, tmp_path, capsys):
    directory = write_data_directory(cluster, tmp_path)
    shutil.rmtree(directory.get_node_directory("ledger-0-c0"))
    assert audit_cluster(tmp_path).is_clean
    shutil.rmtree(directory.get_node_directory("ledger-0-c1"))
    exit_status, output = run_audit_command(capsys, directory)
    assert exit_status == 1
    assert "P3 shard 0: only 1 of its 3 replicas are readable" in output.out


@pytest.mark.parametrize("arguments", [[], ["--outage", "5..1"], ["--outage", "yesterday"]])
def test_command_refuses_invalid_input(tmp_path, capsys, arguments):
    exit_status, output = run_audit_command(capsys, ClusterDirectory(tmp_path), *arguments)
    assert (exit_status, output.out) == (2, "")


def test_stim_program_with_too_many_shots_for_counts_is_whole():
    cluster = create_cluster()
    auditor = SimulatedAuditor(cluster)
    qubits = " ".join(map(str, range(40)))
    job = cluster.submit(Submission(f"H {qubits}\nCX 0 39\nM {qubits}\nDETECTOR rec[-1] rec[-2]", shots=200_000))
    assert auditor.audit_after_recovery().violations == []
    assert (job.status.state, cluster.get_status(job).counts) == ("completed", None)


def test_completed_program_without_its_counts(case):
    case.program.status = replace(case.program.status, counts=None)
    case.expect_violation("P6", case.program.status.id)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_epoch_without_traces_is_exempted_only_before_a_restart(has_restarted):
    cluster = create_cluster()
    job = submit_mirror_program(cluster, executions=8)
    wait_for_results(cluster, job, 5 * SECOND)
    for name in cluster.layout.list_workers():
        cluster.crash_node(name)
        cluster.start_node(name)
    cluster.traces.clear()
    restarted_at = cluster.simulator.get_node("ledger-0-c0").replica.read_log_time() / SECOND + 0.05
    assert cluster.run_until_done()
    cluster.simulator.run_for(SECOND)
    case = Case(cluster)
    extents = [TraceExtent(worker, restarted_at if has_restarted else 0, True, {}) for worker in range(2)]
    periods = list(list_untraced_periods(extents, 0, cluster.layout, cluster.testbed))
    case.context = case.context._replace(untraced_periods=periods)
    assert {violation.promise for violation in case.list_violations()} == (set() if has_restarted else {"P1", "P5"})


@pytest.mark.parametrize("has_stopped", [False, True])
def test_recent_unlisted_herald_is_a_violation_once_its_cluster_has_stopped(tmp_path, has_stopped):
    cluster = create_cluster()
    wait_for_results(cluster, submit_mirror_program(cluster, gate_count=600), 5 * SECOND)
    directory = write_data_directory(cluster, tmp_path)
    for name in cluster.layout.list_workers() if has_stopped else ():
        directory.get_log_file(name).parent.mkdir(exist_ok=True)
        directory.get_log_file(name).write_text('{"time": 1, "message": "stopped"}\n')
    report = audit_cluster(tmp_path, process_count=1)
    assert (list(report.violation_counts), bool(report.counts["unreported_heralds"])) == (
        (["P5"], False) if has_stopped else ([], True)
    )


def test_fidelity_of_another_testbed_is_reported(case):
    case.change_result(case.first, fidelity=0.8)
    assert any("its fidelity is 0.8" in str(violation) for violation in case.list_violations())
