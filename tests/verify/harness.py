"""Small simulated clusters, and their export as the data directory of a stopped cluster."""

import contextlib
import sqlite3
from collections import defaultdict
from random import Random
from unittest.mock import patch

import msgspec

from qlease.cluster.config import ClusterConfig, write_config
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.node.trace_file import TraceWriter, list_trace_files
from qlease.cluster.supervisor.ports import PortBindings
from qlease.devices.trace import HeraldTrace, TraceRecord
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND
from qlease.protocol import pacing
from qlease.storage.records.database import RECORDS_FILE
from qlease.verify.audit.audit_records import CLIENT_SUFFIX, append_records, get_audit_directory
from qlease.verify.audit.lines import decode_trace
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.simulator import START_UNIX_NS

# Programs last several times longer than by default, and a worker has next to no lead that could absorb a pause.
WAITING_SETTINGS = {"corrections": "wait", "lookahead_ms": 0.0, "worker_tick_us": 250.0}


def build_line_testbed(processor_count, **fields):
    links = tuple((index, index + 1) for index in range(processor_count - 1))
    return TestbedSpec(processor_count=processor_count, links=links, **fields)


def create_cluster(testbed=None, worker_count=2, coordinator_count=3, seed=0, **settings):
    layout = build_layout(
        testbed or build_line_testbed(4),
        worker_count,
        coordinator_count=coordinator_count,
        settings=Settings(trace=True, **settings),
    )
    return SimulatedCluster(layout, seed)


def use_longest_report_interval(monkeypatch):
    """Make a shard batch as it does with 100 workers."""
    monkeypatch.setattr(pacing, "INTERVAL_PER_WORKER_NS", pacing.MAX_REPORT_INTERVAL_NS)


def submit_mirror_program(cluster, partition=(0, 1, 3, 0, 1, 3), gate_count=60, **options):
    program = generate_mirror_program(Random(len(cluster.jobs)), partition, gate_count, pinned=True, **options)
    return cluster.submit(program.submission, expected=program.expected, follow_results=True)


def wait_for_results(cluster, job, timeout_ns):
    """Run until a client has read a remote operation's result."""
    assert cluster.simulator.wait_until(lambda: job.status, timeout_ns)
    deadline_ns = cluster.time_ns + timeout_ns
    while not any(result.pairs for result in cluster.read_results(job)):
        assert cluster.time_ns < deadline_ns


def pause_worker_before_corrections(cluster, name, duration_ms):
    """Pause `name` once a step there waits for its bits, so that they are late at any phase of the controller."""
    simulator = cluster.simulator

    def count_open_steps():
        return len(simulator.get_node(name)._processor._executor.list_open_steps())

    simulator.wait_until(count_open_steps, 100 * MILLISECOND, MILLISECOND // 10)
    simulator.pause_node(name, duration_ms * MILLISECOND)


def pause_relays_before_corrections(cluster, duration_ms):
    """Pause the relays while bits are on their way to them, so that those are late at any phase of the controller."""
    simulator = cluster.simulator

    def count_sent_batches():
        return sum(simulator.get_node(name)._relay._sequence for name in cluster.layout.list_workers())

    batch_count = count_sent_batches()
    simulator.wait_until(lambda: count_sent_batches() > batch_count, 100 * MILLISECOND, MILLISECOND // 20)
    for name in cluster.layout.list_relays():
        simulator.pause_node(name, duration_ms * MILLISECOND)


def list_heralds(cluster):
    """Return the record and the simulator time of every herald in the traces."""
    records = ((decode_trace(item.encoded), item.time_ns) for item in cluster.traces)
    return [(record, time_ns) for record, time_ns in records if isinstance(record, HeraldTrace)]


def delay_paths(cluster, first_names, second_names, delay_ms):
    """Add `delay_ms` to every message between a node of `first_names` and one of `second_names`."""
    simulator = cluster.simulator
    paths = {path for first in first_names for second in second_names for path in ((first, second), (second, first))}

    def delay_message(source, destination, payload):
        if (source, destination) not in paths:
            return payload
        time_ns = simulator.time_ns + round(delay_ms * MILLISECOND)
        simulator.schedule(time_ns, simulator._deliver, source, destination, payload)
        return None

    simulator.interceptor = delay_message


def assert_no_violation(report):
    """Assert each way to break P5 apart from the other promises, so that `expect_failure` can name one of them."""
    assert [item for item in report.violations if item.promise != "P5"] == []
    unlisted_pairs = [item for item in report.violations if "never listed" in item.message]
    late_pairs = [item for item in report.violations if "was live for" in item.message]
    assert [item for item in report.violations if item not in unlisted_pairs + late_pairs] == []
    assert not unlisted_pairs
    assert not late_pairs


def write_data_directory(cluster, path):
    directory = ClusterDirectory(path)
    with contextlib.closing(PortBindings()) as bindings:
        addresses = bindings.reserve_addresses(cluster.layout.list_node_names(), {})
    config = ClusterConfig(
        is_local=True,
        use_tls=False,
        admin_token_hash=b"",
        compiler_process_count=1,
        sampler_process_count=1,
        layout=cluster.layout,
        addresses=addresses,
    )
    write_config(config, directory.cluster_file)
    for name, disk in cluster.disks.items():
        write_disk(disk, directory.get_node_directory(name))
    _write_traces(cluster, directory)
    records = [record for job in cluster.jobs for record in job.records]
    append_records(get_audit_directory(directory) / f"test{CLIENT_SUFFIX}", records)
    return directory


def write_disk(disk, node_directory):
    node_directory.mkdir(parents=True)
    for name, content in disk.files.items():
        (node_directory / name).write_bytes(content)
    with contextlib.closing(sqlite3.connect(node_directory / RECORDS_FILE)) as connection:
        disk.database.backup(connection)


def _write_traces(cluster, directory):
    """Write one file per worker process, with the times on one clock, as on one machine."""
    records = defaultdict(list)
    start_times_ns = {}
    for encoded, process, time_ns in cluster.traces:
        record = decode_trace(encoded)
        if isinstance(record, TraceRecord):
            record.clock_ns = process.convert_to_simulator_time(record.clock_ns)
            record.computed_ns = process.convert_to_simulator_time(record.computed_ns)
        records[process].append(msgspec.msgpack.encode(record))
        start_times_ns.setdefault(process, time_ns)
    for process, process_records in records.items():
        directory.get_node_directory(process.name).mkdir(exist_ok=True)
        node_directory = directory.get_node_directory(process.name)
        start_ns = start_times_ns[process] if list_trace_files(node_directory) else 0
        write_trace_file(node_directory, process_records, start_ns, cluster.time_ns)


def write_trace_file(node_directory, records, start_ns, end_ns):
    """Write the trace of a process that ran from simulator time `start_ns` to `end_ns`."""
    with patch("time.time_ns", return_value=START_UNIX_NS + start_ns):
        writer = TraceWriter(node_directory)
    for record in records:
        writer.append_record(record)
    with patch("time.time_ns", return_value=START_UNIX_NS + end_ns):
        writer.close()


class ClusterWithoutSampler(SimulatedCluster):
    async def _run_sampler(self, shard):
        pass
