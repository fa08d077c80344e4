"""Starts a built-in workload in the simulator."""

from typing import Final

from qlease.experiments.results import ExperimentOptions
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.verify.simulated_cluster import NodeTypes, SimulatedCluster, build_layout
from qlease.workloads.generation import WorkloadOptions, generate_workload

WORKER_COUNT: Final = 2
COORDINATOR_COUNT: Final = 3


def start_simulated_batch(
    workload_name: str,
    options: ExperimentOptions,
    testbed: TestbedSpec,
    settings: Settings,
    program_count: int,
    operation_count: int,
    node_types: NodeTypes | None = None,
) -> SimulatedCluster:
    """Return a one-shard cluster that has just been sent `program_count` programs of `operation_count` operations."""
    workload_options = WorkloadOptions(
        seed=options.seed,
        duration_s=0,
        burst=program_count,
        testbed=testbed,
        min_operations=operation_count,
        max_operations=operation_count,
    )
    layout = build_layout(testbed, WORKER_COUNT, coordinator_count=COORDINATOR_COUNT, settings=settings)
    cluster = SimulatedCluster(layout, options.seed, node_types=node_types)
    cluster.wait_until_ready()
    for job in generate_workload(workload_name, workload_options).jobs:
        cluster.submit(job.submission, job.user, expected=job.expected, retry_overload=True)
    return cluster


def count_right_answers(cluster: SimulatedCluster) -> int:
    """Return the number of programs that have completed with their expected bitstring."""
    return sum(list(job.status.counts or ()) == [job.expected] for job in cluster.jobs if job.status)
