"""The audit of a worker process that left no trace file, because its disk accepted none."""

from unittest.mock import patch

import pytest

from qlease.cluster.node.trace_file import TraceWriter, list_trace_files, read_trace_records
from qlease.model.time_units import SECOND
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.simulation.simulator import START_UNIX_NS
from tests.verify.harness import (
    create_cluster,
    submit_mirror_program,
    wait_for_results,
    write_data_directory,
    write_trace_file,
)

WORKER = "worker-1"


@pytest.fixture(scope="module")
def restarted_cluster():
    """Return a cluster whose program three processes of `WORKER` have run, and the times at which each started."""
    cluster, start_times_ns = create_cluster(), [0]
    job = submit_mirror_program(cluster, gate_count=200, executions=12)
    wait_for_results(cluster, job, 5 * SECOND)
    for _ in range(2):
        cluster.simulator.run_for(SECOND // 2)
        cluster.crash_node(WORKER)
        cluster.start_node(WORKER)
        start_times_ns.append(cluster.time_ns)
    assert cluster.run_until_done()
    cluster.simulator.run_for(2 * SECOND)
    return cluster, [*start_times_ns, cluster.time_ns]


@pytest.fixture
def write_traces(restarted_cluster, tmp_path):
    """Return a function that leaves the traces of only some of the processes, and returns their directory."""
    cluster, times_ns = restarted_cluster
    node_directory = write_data_directory(cluster, tmp_path).get_node_directory(WORKER)
    records = [list(read_trace_records(path)) for path in list_trace_files(node_directory)]
    assert len(records) == 3

    def write(indices, empty_index=None):
        for path in list_trace_files(node_directory):
            path.unlink()
        for index in indices:
            write_trace_file(node_directory, records[index] * (index != empty_index), *times_ns[index : index + 2])
        return node_directory

    return write


@pytest.mark.parametrize("indices", [(1, 2), (0, 2), (0, 1), (0,), ()], ids=str)
def test_process_without_a_trace_file_causes_no_violation(write_traces, tmp_path, indices):
    write_traces(indices)
    report = audit_cluster(tmp_path, process_count=1, has_complete_traces=True)
    assert report.violations == []
    assert report.counts["pairs_with_lost_traces"] > 0


@pytest.mark.parametrize("index", range(3))
def test_complete_trace_without_its_records_is_a_violation(write_traces, tmp_path, index):
    write_traces(range(3), empty_index=index)
    assert "P1" in audit_cluster(tmp_path, process_count=1).violation_counts


def test_unclosed_trace_is_that_of_the_running_worker_only_while_it_is_open(restarted_cluster, write_traces, tmp_path):
    node_directory = write_traces((0, 1))
    with patch("time.time_ns", return_value=START_UNIX_NS + restarted_cluster[1][2]):
        writer = TraceWriter(node_directory)
    assert "P1" in audit_cluster(tmp_path, process_count=1, running_nodes=[WORKER]).violation_counts
    writer.close()
    list_trace_files(node_directory)[-1].write_bytes(b"")
    assert "P1" not in audit_cluster(tmp_path, process_count=1, running_nodes=[WORKER]).violation_counts
