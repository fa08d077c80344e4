"""Programs on crossing multi-hop routes, which can fill every slot with pairs that wait for another link."""

from typing import Final, Literal

from qlease.benchmark.statistics import compute_share
from qlease.experiments.results import ExperimentOptions, Figure, Measurement
from qlease.experiments.simulation import count_right_answers, start_simulated_batch
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.ledger_api import GetShardStatus, ShardStatus

OPERATION_COUNT: Final = 400
TIMEOUT_S: Final = 10.0
SAMPLE_INTERVAL_NS: Final = 50 * MILLISECOND
# A placed program starves if none of its operations is acknowledged for this long.
STARVATION_S: Final = 2.0
MIN_CONSUMED_SHARE: Final = 0.95


def simulate_crossing_routes(options: ExperimentOptions, policy: Literal["greedy", "reserve-ahead"]) -> Measurement:
    """Submit `options.program_count` pinned programs at once, and run until they finish or `TIMEOUT_S` has passed."""
    settings = Settings(policy=policy)
    cluster = start_simulated_batch(
        "pinned", options, options.testbed, settings, options.program_count, OPERATION_COUNT
    )
    start_ns, scale = cluster.time_ns, cluster.testbed.scale
    deadline_ns = start_ns + scale(TIMEOUT_S * options.duration_scale * SECOND)
    # By program: its acknowledged operations, and when that count was first seen.
    last_progress: dict[str, tuple[int, int]] = {}
    stalls_ns: dict[str, int] = {}
    max_running_count, queued_until_ns = 0, start_ns
    while True:
        cluster.simulator.run_for(scale(SAMPLE_INTERVAL_NS))
        status: ShardStatus = cluster.call(cluster.groups[1], GetShardStatus(), ShardStatus)
        max_running_count = max(max_running_count, sum(item.placement_version > 0 for item in status.programs))
        for item in status.programs:
            if not item.placement_version:
                queued_until_ns = cluster.time_ns
                continue
            count, since_ns = last_progress.setdefault(item.program_id, (0, cluster.time_ns))
            stalls_ns[item.program_id] = max(stalls_ns.get(item.program_id, 0), cluster.time_ns - since_ns)
            if item.acknowledged_operation_count > count:
                last_progress[item.program_id] = (item.acknowledged_operation_count, cluster.time_ns)
        if cluster.time_ns >= deadline_ns or all(job.is_done for job in cluster.jobs):
            break
    elapsed_s, counters = (cluster.time_ns - start_ns) / SECOND, status.counters
    consumed_share = compute_share(counters.get("pairs_consumed", 0), counters.get("pairs_heralded", 0))
    starved_count = sum(stall_ns > scale(STARVATION_S * SECOND) for stall_ns in stalls_ns.values())
    return Measurement(
        [
            Figure("completed_programs", count_right_answers(cluster), minimum=options.program_count),
            Figure("starved_programs", starved_count, maximum=0),
            Figure("consumed_share", consumed_share, minimum=MIN_CONSUMED_SHARE),
            Figure("longest_stall_s", max(stalls_ns.values(), default=0) / SECOND),
            Figure(
                "longest_queue_wait_s",
                (queued_until_ns - start_ns) / SECOND,
                maximum=scale(STARVATION_S * SECOND) / SECOND,
            ),
            Figure("concurrent_programs", max_running_count),
            Figure("goodput", counters.get("remote_operations", 0) / elapsed_s),
            Figure("elapsed_s", elapsed_s),
        ]
    )
