"""The audit of workers that share no clock, and of traces that lost their unsynced tail."""

import os
import threading

import msgspec
import pytest
from msgspec.structs import replace

from qlease.cli.main import main
from qlease.cluster.config import read_config, write_config
from qlease.cluster.node.trace_file import (
    END_RECORD,
    TraceWriter,
    is_trace_closed,
    list_trace_files,
    read_trace_records,
)
from qlease.devices.trace import CorrectionTrace, HeraldTrace, MeasurementTrace, TraceRecord
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.runtime.network.framing import encode_frame
from qlease.verify.audit import clock_bounds
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.audit.lines import decode_trace
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.purification.harness import build_line, build_submission, run_submission, start_cluster
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, write_data_directory


@pytest.fixture(scope="module")
def cluster():
    cluster = create_cluster()
    auditor = SimulatedAuditor(cluster)
    submit_mirror_program(cluster, executions=2)
    assert auditor.audit_after_recovery().is_clean
    return cluster


@pytest.fixture
def directory(cluster, tmp_path):
    """A deployment in which worker-1 has another clock that drifts, and lagging estimates of log time."""
    directory = write_data_directory(cluster, tmp_path)
    write_config(replace(read_config(directory.cluster_file), is_local=False), directory.cluster_file)
    path, records = read_trace(directory, "worker-1")
    for record in records:
        record.clock_ns += 1000 * SECOND - record.clock_ns // 1000
        record.computed_ns += 1000 * SECOND - record.computed_ns // 1000
        record.time_ns -= 7 * MILLISECOND * isinstance(record, HeraldTrace)
    write_trace(path, records)
    return directory


def read_trace(directory, worker):
    (path,) = list_trace_files(directory.get_node_directory(worker))
    records = map(decode_trace, read_trace_records(path))
    return path, [record for record in records if isinstance(record, TraceRecord)]


def write_trace(path, records, is_closed=True):
    path.write_bytes(b"".join(map(encode_frame, [*map(msgspec.msgpack.encode, records), *[END_RECORD] * is_closed])))


def test_clock_offset_drift_and_lagging_estimates_cause_no_violation(directory):
    assert audit_cluster(directory.path).violations == []


def test_error_of_network_time_causes_no_violation(directory, monkeypatch):
    """An end whose network time is ahead dates a measurement before the real instant of its pair's birth."""
    for worker in ("worker-0", "worker-1"):
        path, records = read_trace(directory, worker)
        for record in records:
            record.clock_ns -= MILLISECOND * isinstance(record, MeasurementTrace)
        write_trace(path, records)
    assert audit_cluster(directory.path, process_count=1).violations == []
    monkeypatch.setattr(clock_bounds, "_get_computed_ns", lambda event: event.time_ns)
    assert "P2" in audit_cluster(directory.path, process_count=1).violation_counts


@pytest.mark.parametrize("is_herald_local", [True, False])
def test_late_correction_is_caught_without_a_shared_clock(directory, is_herald_local):
    traces = [read_trace(directory, worker) for worker in ("worker-0", "worker-1")]
    late_count = 0
    for path, records in traces:
        heralded_ids = {record.pair_id for record in records if isinstance(record, HeraldTrace)}
        for record in records:
            if isinstance(record, CorrectionTrace) and (record.pair_id in heralded_ids) == is_herald_local:
                record.clock_ns += 42 * MILLISECOND
                late_count += 1
        write_trace(path, records)
    assert audit_cluster(directory.path).violation_counts["P2"] >= late_count > 0


def test_understated_age_is_caught_when_no_herald_comes_from_the_worker_of_an_end(tmp_path):
    cluster = create_cluster(build_line_testbed(4), worker_count=None)
    auditor = SimulatedAuditor(cluster)
    job = submit_mirror_program(cluster, partition=(0, 3, 0, 3), gate_count=20)
    assert auditor.audit_after_recovery().is_clean
    directory = write_data_directory(cluster, tmp_path)
    write_config(replace(read_config(directory.cluster_file), is_local=False), directory.cluster_file)
    assert audit_cluster(directory.path).violations == []
    for worker in cluster.layout.list_workers():
        path, records = read_trace(directory, worker)
        for record in records:
            record.clock_ns += 3 * MILLISECOND * isinstance(record, CorrectionTrace)
        write_trace(path, records)
    assert audit_cluster(directory.path).violation_counts.get("P2") == job.status.remote_operation_count > 0


@pytest.mark.parametrize("ends", [(0, 1), (0, 2)])
def test_age_of_a_sacrificed_pair_is_checked_without_a_shared_clock(tmp_path, ends):
    cluster = start_cluster(build_line(2), worker_count=None, trace=True)
    job = run_submission(cluster, build_submission(ends, 1, 40, purification_rounds=2))
    assert SimulatedAuditor(cluster).audit_after_recovery().is_clean
    directory = write_data_directory(cluster, tmp_path)
    write_config(replace(read_config(directory.cluster_file), is_local=False), directory.cluster_file)
    assert audit_cluster(directory.path).violations == []
    sacrificed_ids = {result.pairs[-1] for result in cluster.read_results(job)}
    path, records = read_trace(directory, "worker-0")
    for record in records:
        record.clock_ns -= 42 * MILLISECOND * (record.pair_id in sacrificed_ids)
    write_trace(path, records)
    assert audit_cluster(directory.path).violation_counts.get("P2") == len(sacrificed_ids) == 40


def test_skew_of_network_time_causes_no_violation(tmp_path):
    layout = build_layout(build_line_testbed(4), 4, coordinator_count=3, settings=Settings(trace=True))
    cluster = SimulatedCluster(layout, 1, latency_ns=MILLISECOND, jitter_ns=MILLISECOND)
    auditor = SimulatedAuditor(cluster)
    submit_mirror_program(cluster, partition=(0, 1, 2, 3) * 2, gate_count=300)
    # One worker at a time hears a network time that is ahead, as it does when a faster path opens.
    for step in range(80):
        cluster.simulator.run_for(20 * MILLISECOND)
        events = cluster.simulator.get_node(f"worker-{step % 4}")._clock
        events.adopt_network_time(events.real_ns + 3 * MILLISECOND)
    assert auditor.audit_after_recovery().is_clean
    directory = write_data_directory(cluster, tmp_path)
    write_config(replace(read_config(directory.cluster_file), is_local=False), directory.cluster_file)
    assert audit_cluster(directory.path).violations == []
    # The control: the instants of a cause and its effect are not ordered.
    for worker in cluster.layout.list_workers():
        path, records = read_trace(directory, worker)
        write_trace(path, [replace(record, computed_ns=None) for record in records])
    assert "P2" in audit_cluster(directory.path).violation_counts


@pytest.mark.parametrize("kept_fraction", [0, 0.5])
@pytest.mark.parametrize(("worker", "promises"), [("worker-0", {"P1", "P5"}), ("worker-1", {"P1"})])
def test_lost_tail_is_exempted_only_after_an_unclean_exit(directory, worker, promises, kept_fraction):
    """Only the controller traces heralds."""
    path, records = read_trace(directory, worker)
    write_trace(path, records[: int(kept_fraction * len(records))], is_closed=False)
    report = audit_cluster(directory.path)
    assert report.violations == []
    assert report.counts["pairs_with_lost_traces"] > 0
    assert audit_cluster(directory.path, has_complete_traces=True).violation_counts.keys() == promises
    write_trace(path, records[: int(kept_fraction * len(records))])
    assert audit_cluster(directory.path).violation_counts.keys() == promises


@pytest.mark.parametrize(("options", "exit_status"), [([], 0), (["--complete-traces"], 1)])
def test_command_can_require_complete_traces(directory, options, exit_status):
    write_trace(read_trace(directory, "worker-1")[0], [], is_closed=False)
    with pytest.raises(SystemExit) as exit_info:
        main(["audit", "--data-dir", str(directory.path), *options])
    assert exit_info.value.code == exit_status


@pytest.mark.parametrize("zero_count", [4096, 1 << 20], ids=["hole", "tail"])
def test_zeros_after_a_power_loss_end_the_trace(directory, zero_count):
    path, records = read_trace(directory, "worker-1")
    write_trace(path, records, is_closed=False)
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 4)
        file.write(bytes(zero_count))
    report = audit_cluster(directory.path)
    assert report.violations == []
    assert report.counts["pairs_with_lost_traces"] > 0


def test_a_short_run_of_zeros_ends_the_trace(directory):
    path, records = read_trace(directory, "worker-1")
    write_trace(path, records, is_closed=False)
    path.write_bytes(path.read_bytes() + bytes(8))
    assert len(read_trace(directory, "worker-1")[1]) in (len(records) - 1, len(records))


@pytest.mark.parametrize("missing_from", ["synced part", "next process", "other worker"])
def test_record_outside_the_lost_tail_is_not_exempted(directory, missing_from):
    path, records = read_trace(directory, "worker-1")
    if missing_from == "synced part":
        write_trace(path, records[20:], is_closed=False)
    elif missing_from == "next process":
        write_trace(path, [], is_closed=False)
        write_trace(path.with_name(f"9{path.name}"), records[:-20])
    else:
        write_trace(path, [], is_closed=False)
        other_path, other_records = read_trace(directory, "worker-0")
        write_trace(other_path, other_records[:-20])
    assert "P1" in audit_cluster(directory.path).violation_counts


def test_writer_syncs_on_another_thread_and_marks_a_clean_exit(tmp_path, monkeypatch):
    writer, synced, caller = TraceWriter(tmp_path, sync_interval_s=0.01), threading.Event(), threading.current_thread()
    monkeypatch.setattr(os, "fsync", lambda _: threading.current_thread() is caller or synced.set())
    (path,) = list_trace_files(tmp_path)
    assert synced.wait(30)
    assert not is_trace_closed(path)
    writer.close()
    assert is_trace_closed(path)
