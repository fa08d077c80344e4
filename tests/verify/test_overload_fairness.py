"""The overload experiment's limit for light users, in the simulator, where computation takes no time."""

from collections import Counter
from statistics import median

from qlease.experiments.loaded_cluster import generate_load
from qlease.experiments.overload import BURST_LOAD, FLOOD_SHARE, MAX_SLOWDOWN, NORMAL_LOAD
from qlease.experiments.results import ExperimentOptions
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.workloads.bounds import TestbedCapacity
from qlease.workloads.generation import Phase
from tests.expected_failures import expect_failure

PHASE_S = 8


def measure_slowdown(running_limit):
    spec = TestbedSpec(processor_count=16, links=build_grid_links(4, 4))
    phases = (Phase("before", 0.5, NORMAL_LOAD, 0.0), Phase("burst", 0.5, BURST_LOAD, FLOOD_SHARE))
    workload = generate_load("overload", ExperimentOptions(testbed=spec), 2 * PHASE_S, phases=phases)
    cluster = SimulatedCluster(
        build_layout(spec, coordinator_count=1, settings=Settings(max_running_programs=running_limit))
    )
    cluster.wait_until_ready()
    start_ns, capacity = cluster.time_ns, TestbedCapacity(cluster.testbed)
    runs = [
        (job, cluster.submit(job.submission, job.user, at_ns=start_ns + round(job.at_s * SECOND)))
        for job in workload.jobs
    ]
    job_counts = Counter(job.user for job in workload.jobs)
    before = [(job, run) for job, run in runs if job.at_s < PHASE_S]
    light = [(job, run) for job, run in runs if job.at_s >= PHASE_S + 2 and job_counts[job.user] == 1]
    cluster.simulator.wait_until(lambda: all(run.is_done for _, run in before + light), 120 * SECOND, SECOND)
    normal, slowed = (
        median(
            (run.status.finished_at - run.status.submitted_at) / capacity.compute_ideal_turnaround_s(job.profile)
            for job, run in group
            if run.status
        )
        for group in (before, light)
    )
    return slowed / normal


def test_burst_slows_light_users_at_most_twofold():
    assert measure_slowdown(Settings().max_running_programs) <= MAX_SLOWDOWN


@expect_failure("light users wait for max_running_programs", "<= MAX_SLOWDOWN")
def test_burst_slows_light_users_at_most_twofold_at_any_low_running_limit():
    """No program exceeds this setting. The slowdown at one value varies from 1.9 to 3.7 with any change of timing."""
    for running_limit in range(6, 13):
        assert measure_slowdown(running_limit) <= MAX_SLOWDOWN
