import collections

import pytest

from qlease.benchmark.generation import WorkloadOptions, generate_workload
from qlease.devices.trace import CorrectionTrace, MeasurementTrace
from qlease.model.node import MICROSECOND
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.verify.lines import decode_trace
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

LATENCY_NS = 300 * MICROSECOND
TESTBED = BUILT_IN_TESTBEDS["small"]


def run_programs(hold_us, worker_count):
    settings = Settings(relay_batch_us=hold_us, relay_hold_us=hold_us, worker_tick_us=0, trace=True)
    cluster = SimulatedCluster(build_layout(TESTBED, worker_count, settings=settings), latency_ns=LATENCY_NS)
    options = WorkloadOptions(testbed=TESTBED, duration_s=0, burst=6, min_operations=600, max_operations=600)
    for job in generate_workload("adjacent", options).jobs:
        cluster.submit(job.submission, expected=job.expected)
    assert cluster.run_until_done()
    assert all(list(job.status.counts) == [job.expected] for job in cluster.jobs)
    return cluster


def list_added_latencies_ns(cluster):
    """Return, on the simulator's clock, how much later than declared each correction was applied."""
    measured_ns, corrections = collections.defaultdict(dict), []
    for item in cluster.traces:
        record = decode_trace(item.encoded)
        if isinstance(record, MeasurementTrace):
            measured_ns[record.pair_id][record.processor] = item.time_ns
        elif isinstance(record, CorrectionTrace):
            corrections.append((record, item.time_ns))
    latencies_ns = []
    for record, corrected_ns in corrections:
        for sender in measured_ns[record.pair_id].keys() - {record.processor}:
            spec = cluster.testbed.processors[sender]
            declared_ns = spec.gate_duration_ns + spec.measurement_duration_ns
            declared_ns += cluster.testbed.get_relay_delay_ns(sender, record.processor)
            latencies_ns.append(corrected_ns - measured_ns[record.pair_id][sender] - declared_ns)
    return latencies_ns


@pytest.mark.parametrize("worker_count", [3, None])
@pytest.mark.parametrize("hold_us", [0, 700, 1e6])
def test_corrections_take_the_declared_delay_plus_the_network_latency_whatever_the_hold(hold_us, worker_count):
    latencies_ns = list_added_latencies_ns(run_programs(hold_us, worker_count))
    assert len(latencies_ns) > 1000
    assert 2 * LATENCY_NS <= min(latencies_ns) <= max(latencies_ns) <= 2 * LATENCY_NS + 10 * MICROSECOND


def test_holding_reduces_the_frames_of_relays():
    def count_relay_frames(hold_us):
        traffic = run_programs(hold_us, None).get_traffic()
        return sum(item.message_count for name, item in traffic.items() if name.startswith("relay"))

    assert count_relay_frames(1e6) < count_relay_frames(0) / 2
