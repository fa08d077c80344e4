import collections

import pytest

from qlease.devices.trace import CorrectionTrace, MeasurementTrace
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import group_events
from qlease.workloads.generation import WorkloadOptions, generate_workload

TESTBED = BUILT_IN_TESTBEDS["small"]


def run_programs(latency_us, worker_count, corrections="frame"):
    layout = build_layout(TESTBED, worker_count, settings=Settings(corrections=corrections, trace=True))
    cluster = SimulatedCluster(layout, latency_ns=latency_us * MICROSECOND)
    cluster.run_until(SECOND)
    options = WorkloadOptions(testbed=TESTBED, duration_s=0, burst=6, min_operations=600, max_operations=600)
    for job in generate_workload("adjacent", options).jobs:
        cluster.submit(job.submission, expected=job.expected)
    assert cluster.run_until_done()
    assert all(list(job.status.counts) == [job.expected] for job in cluster.jobs)
    return cluster


def list_added_latencies_ns(cluster):
    """Return, on the simulator's clock, how much later than declared each correction took effect at its two ends."""
    measured_ns, corrected_ns = collections.defaultdict(dict), collections.defaultdict(dict)
    for event in (event for events in group_events(cluster.traces).values() for event in events):
        if isinstance(event.record, MeasurementTrace | CorrectionTrace):
            times_ns = measured_ns if isinstance(event.record, MeasurementTrace) else corrected_ns
            times_ns[event.record.pair_id][event.record.processor] = event.time_ns
    latencies_ns = []
    for pair_id, times_ns in corrected_ns.items():
        if len(times_ns) == 2:
            first, second = times_ns
            declared_ns = 110 * MICROSECOND + cluster.testbed.get_relay_delay_ns(first, second)
            paths = ((first, second), (second, first))
            latencies_ns.append([times_ns[end] - measured_ns[pair_id][sender] - declared_ns for end, sender in paths])
    return latencies_ns


@pytest.mark.parametrize("corrections", ["frame", "wait"])
@pytest.mark.parametrize("worker_count", [3, None])
@pytest.mark.parametrize("latency_us", [50, 1000])
def test_real_latency_counts_inside_the_declared_path_and_no_round_trip_is_shorter(
    latency_us, worker_count, corrections
):
    latencies_ns = list_added_latencies_ns(run_programs(latency_us, worker_count, corrections))
    assert len(latencies_ns) > 500
    round_trips_ns = sorted(map(sum, latencies_ns))
    assert round_trips_ns[0] >= -MICROSECOND
    assert round_trips_ns[-1] <= MICROSECOND
    # The two directions differ by at most the error of network time.
    assert min(map(min, latencies_ns)) >= -2 * latency_us * MICROSECOND


def test_corrections_share_their_frames():
    cluster = run_programs(300, 3)
    frame_count = sum(item.message_count for name, item in cluster.get_traffic().items() if name.startswith("relay"))
    assert frame_count < sum(job.status.remote_operation_count for job in cluster.jobs)


def test_new_run_opens_paths_only_to_new_peers():
    cluster = SimulatedCluster(build_layout(TESTBED, 3))
    cluster.run_until(SECOND)
    client, destinations = cluster.simulator.get_node("worker-0")._relay, []
    client._send_frame = lambda relays, batches, hold_ns: destinations.append(sorted(batches))
    for workers in ([1], [1], [1, 2]):
        client.open_paths(workers)
    assert destinations == [[0, 1], [2]]
