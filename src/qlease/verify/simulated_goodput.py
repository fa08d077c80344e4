"""The peak goodput of a cluster in the simulator, and its frames and busy shares on one-core hosts."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

from qlease.model.errors import QleaseError
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.layout import Layout, get_role
from qlease.protocol.ledger_api import GetShardStatus, ShardStatus
from qlease.verify.host_costs import assign_cores
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.workloads.workload import WorkloadJob

_REFILL_INTERVAL_NS: Final = 20 * MILLISECOND


class GoodputMeasurement(NamedTuple):
    """`counters` has the increases of the shards' counters in `duration_s`, and `answer_count` covers the whole run.

    On one-core hosts, `frame_counts` has the frames that each role sent, and `busy_shares` each node's CPU share.
    """

    duration_s: float
    counters: Counter[str]
    frame_counts: Counter[str]
    busy_shares: dict[str, float]
    answer_count: int

    @property
    def goodput(self) -> float:
        return self.counters["remote_operations"] / self.duration_s

    @property
    def frames_per_operation(self) -> float:
        return self.frame_counts.total() / max(self.counters["remote_operations"], 1)


def create_cluster(layout: Layout, seed: int, latency_us: int, has_one_core_hosts: bool) -> SimulatedCluster:
    """Return a cluster that has run for a second. `latency_us` is one way, and a quarter of it is jitter."""
    jitter_ns = latency_us * MICROSECOND // 4
    cluster = SimulatedCluster(layout, seed, latency_ns=3 * jitter_ns, jitter_ns=jitter_ns)
    if has_one_core_hosts:
        assign_cores(cluster.simulator, {name: name for name in cluster.simulator.hosts})
    cluster.run_until(SECOND)
    return cluster


def measure_goodput(
    cluster: SimulatedCluster, jobs: Iterable[WorkloadJob], program_count: int, warm_up_s: float, duration_s: float
) -> GoodputMeasurement:
    """Keep `program_count` of `jobs` submitted. Raise `QleaseError` if a program fails or gives a wrong answer."""
    remaining_jobs = iter(jobs)
    _run_closed_loop(cluster, remaining_jobs, program_count, warm_up_s)
    first_counters, (first_frames, first_busy_ns) = _read_shard_counters(cluster), _read_host_counters(cluster)
    start_ns = cluster.time_ns
    _run_closed_loop(cluster, remaining_jobs, program_count, duration_s)
    counters, (frames, busy_ns) = _read_shard_counters(cluster), _read_host_counters(cluster)
    elapsed_ns = cluster.time_ns - start_ns
    busy_shares = {name: (total_ns - first_busy_ns[name]) / elapsed_ns for name, total_ns in busy_ns.items()}
    return GoodputMeasurement(
        elapsed_ns / SECOND, counters - first_counters, frames - first_frames, busy_shares, _check_answers(cluster)
    )


def _run_closed_loop(
    cluster: SimulatedCluster, jobs: Iterator[WorkloadJob], program_count: int, duration_s: float
) -> None:
    """Each program has its own user, so that fair shares do not matter."""
    end_ns = cluster.time_ns + duration_s * SECOND
    while cluster.time_ns < end_ns:
        for _ in range(program_count - sum(not job.is_done for job in cluster.jobs)):
            if (job := next(jobs, None)) is None:
                raise QleaseError(f"the workload ended after {len(cluster.jobs):,} programs, before the measurement")
            cluster.submit(job.submission, f"user-{len(cluster.jobs)}", expected=job.expected)
        cluster.simulator.run_for(_REFILL_INTERVAL_NS)


def _read_shard_counters(cluster: SimulatedCluster) -> Counter[str]:
    counters: Counter[str] = Counter()
    for group in cluster.groups[1:]:
        counters.update(cluster.call(group, GetShardStatus(), ShardStatus).counters)
    return counters


def _read_host_counters(cluster: SimulatedCluster) -> tuple[Counter[str], dict[str, int]]:
    """Return the frames sent by role, and the busy time by node."""
    hosts = cluster.simulator.hosts
    frame_counts: Counter[str] = Counter()
    for name, host in hosts.items():
        frame_counts[get_role(name)] += host.sent_frame_count
    return frame_counts, {name: host.core.busy_ns for name, host in hosts.items() if host.core}


def _check_answers(cluster: SimulatedCluster) -> int:
    """Return the number of answers that were compared."""
    answer_count = 0
    for job in cluster.jobs:
        if not job.is_done or (status := job.status) is None:
            continue
        if status.state != "completed":
            raise QleaseError(f"program {status.id} is {status.state}: {status.error}")
        if job.expected is not None and status.counts:
            answer_count += 1
            if list(status.counts) != [job.expected]:
                raise QleaseError(f"program {status.id} gave {status.counts!s:.200}, expected {job.expected}")
    return answer_count
