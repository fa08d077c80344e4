"""Saturated coordinators, which delay every correction that shares an event loop with their other work."""

import contextlib
import copy
import os
import time
from collections import Counter
from statistics import fmean, median
from typing import Final, Literal

import psutil

from qlease.client.client import Client
from qlease.experiments.failover import MIN_ON_TIME_SHARE
from qlease.experiments.loaded_cluster import (
    WARM_UP_S,
    LoadedCluster,
    generate_load,
    list_program_figures,
    open_loaded_cluster,
)
from qlease.experiments.probe import Timeliness, read_workers, sample_shards, sum_timeliness
from qlease.experiments.request_bursts import send_request_bursts
from qlease.experiments.results import ExperimentOptions, Figure, Measurement
from qlease.experiments.saturation import saturate_gateways, saturate_ledgers
from qlease.experiments.simulation import start_simulated_batch
from qlease.model.errors import QleaseError
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import get_role
from qlease.verify.parallel import open_executor

FeedForward = Literal["ledger", "relay"]

# The programs use this share of the load, which leaves the saturating requests some cores.
LOAD_SHARE: Final = 0.4
SENDER_POLL_INTERVAL_S: Final = 0.1
RAMP_S: Final = 4.0
MEASURED_S: Final = 15.0
# The longest lookahead, 140 ms, and the pair lifetime together absorb a shorter wait.
BURST_S: Final = 0.25
BURST_INTERVAL_S: Final = 0.15
# A burst delays heartbeats too, and would otherwise start an election.
BURST_ELECTION_TIMEOUT_MS: Final = 1000
SIMULATED_PROGRAM_COUNT: Final = 4
SIMULATED_OPERATION_COUNT: Final = 2000
# A shorter turn than `Settings.lookahead_ms` delays nothing, because devices send their bits that early.
SIMULATED_TURN_NS: Final = 60 * MILLISECOND
SIMULATED_TURN_COUNT: Final = 30


def simulate_busy_ledger(options: ExperimentOptions, feed_forward: FeedForward) -> Measurement:
    """Computation takes no time in the simulator, so pauses stand for a leader's turns of `SIMULATED_TURN_NS`."""
    testbed, settings = BUILT_IN_TESTBEDS["small"], Settings(feed_forward=feed_forward)
    cluster = start_simulated_batch(
        "adjacent", options, testbed, settings, SIMULATED_PROGRAM_COUNT, SIMULATED_OPERATION_COUNT
    )
    simulator = cluster.simulator
    workers = {name: simulator.get_node(name) for name in cluster.layout.list_workers()}
    first_statuses = {name: copy.deepcopy(worker.get_status()) for name, worker in workers.items()}
    start_ns = cluster.time_ns
    for _ in range(SIMULATED_TURN_COUNT):
        if leader := cluster.find_leader(cluster.groups[1]):
            simulator.pause_node(leader, SIMULATED_TURN_NS)
        simulator.run_for(SIMULATED_TURN_NS + MILLISECOND)
    timeliness = sum_timeliness([(first_statuses, {name: worker.get_status() for name, worker in workers.items()})])
    statuses = [cluster.get_status(job) for job in cluster.jobs if job.status]
    goodput = sum(status.acknowledged_remote_operation_count for status in statuses) / (cluster.time_ns - start_ns)
    return Measurement(_list_figures(timeliness, goodput * SECOND, sum(status.rollback_count for status in statuses)))


def saturate_coordinators(
    options: ExperimentOptions, feed_forward: FeedForward, has_bursts: bool = False
) -> Measurement:
    """Run programs while other requests saturate the shard leaders, the gateways and the compilers.

    A leader lets corrections pass those requests. `has_bursts` adds requests that every replica serves in order.
    """
    duration_s = (WARM_UP_S + RAMP_S + MEASURED_S + 1) * options.duration_scale
    workload = generate_load("adjacent", options, duration_s, load=LOAD_SHARE * options.load)
    largest = max((job.submission for job in workload.jobs), key=lambda submission: len(submission.source))
    settings: dict[str, object] = {"feed_forward": feed_forward}
    if has_bursts:
        settings["election_timeout_ms"] = BURST_ELECTION_TIMEOUT_MS
    with open_loaded_cluster(options, settings) as cluster, contextlib.ExitStack() as cleanup:
        handle = cluster.handle
        burst_shards = range(handle.layout.shard_count if has_bursts else 0)
        # On busy cores, senders that had a lower priority or still had to start would cause no load.
        executor = cleanup.enter_context(open_executor(sender_count := 2 + len(burst_shards), niceness=0))
        started_pids: set[int] = set()
        while len(started_pids) < sender_count:
            started_pids.update(executor.map(_report_pid, [SENDER_POLL_INTERVAL_S] * sender_count))
        with Client(handle.urls, handle.admin_token, ca_file=handle.ca_file) as client:
            # A gateway gives no user all of its compilers.
            tokens = [client.create_user(f"estimates-{index}") for index in range(2)]
        with sample_shards(handle) as series:
            cluster.start_load(workload, drains=False)
            cluster.sleep(WARM_UP_S)
            load_end, time_scale = cluster.started_at + duration_s, max(options.testbed.time_scale, 1)
            floods = [
                executor.submit(saturate_ledgers, handle.data_directory, load_end),
                executor.submit(saturate_gateways, cluster.endpoint, tokens, largest, load_end),
            ]
            burst_times = (BURST_S * time_scale, BURST_INTERVAL_S * time_scale, load_end)
            bursts = [
                executor.submit(send_request_bursts, handle.data_directory, shard, *burst_times)
                for shard in burst_shards
            ]
            cluster.sleep(RAMP_S)
            first_cpu_ms, first_statuses, start = _read_cpu_times(cluster), read_workers(handle), time.monotonic()
            cluster.sleep(MEASURED_S)
            end, last_statuses, cpu_ms = time.monotonic(), read_workers(handle), _read_cpu_times(cluster) - first_cpu_ms
        for flood in floods:
            flood.result()
        burst_durations_s = [burst_s for future in bursts for burst_s in future.result()]
        _, checks = cluster.finish_load()
    gateways = handle.layout.list_gateways()
    role_times_ms: dict[str, list[float]] = {
        "leader": [cpu_ms[series.find_leader(shard, end)] for shard in range(handle.layout.shard_count)],
        "gateway": [cpu_ms[name] for name in gateways],
        "compiler": [cpu_ms["compilers"] / len(gateways) / handle.config.compiler_process_count],
    }
    timeliness = sum_timeliness([(first_statuses, last_statuses)])
    goodput, rollbacks = (
        series.compute_rate("remote_operations", start, end),
        series.count_events("rollbacks", start, end),
    )
    figures = [
        *_list_figures(timeliness, goodput, rollbacks),
        *(
            Figure(f"{role}_cpu_share", fmean(times_ms) / 1e3 / (end - start))
            for role, times_ms in role_times_ms.items()
        ),
        *list_program_figures(checks),
    ]
    if has_bursts:
        figures.append(Figure("burst_p50_ms", 1e3 * median(burst_durations_s) if burst_durations_s else None))
    return Measurement(figures, messages=checks.messages)


def _report_pid(delay_s: float) -> int:
    """A child imports the senders' modules to run this. `delay_s` leaves the other calls to the other children."""
    time.sleep(delay_s)
    return os.getpid()


def _read_cpu_times(cluster: LoadedCluster) -> Counter[str]:
    """Return the CPU milliseconds of each node, and under `compilers` those of all children that gateways have had."""
    times_ms: Counter[str] = Counter()
    for name, status in cluster.handle.get_processes().items():
        if status.pid is None:
            raise QleaseError(f"node {name} has exited")
        process = psutil.Process(status.pid)
        times_ms[name] = round(1e3 * sum(process.cpu_times()[:2]))
        if get_role(name) == "gateway":
            times_ms["compilers"] += round(1e3 * sum(process.cpu_times()[2:4]))
            for child in process.children(recursive=True):
                with contextlib.suppress(psutil.Error):
                    times_ms["compilers"] += round(1e3 * sum(child.cpu_times()[:4]))
    return times_ms


def _list_figures(timeliness: Timeliness, goodput: float, rollback_count: float) -> list[Figure]:
    return [
        Figure("on_time_share", timeliness.on_time_share, minimum=MIN_ON_TIME_SHARE),
        Figure("added_latency_p50_ms", timeliness.get_added_latency_ms("p50")),
        Figure("added_latency_p99_ms", timeliness.get_added_latency_ms("p99")),
        Figure("goodput", goodput),
        Figure("rollbacks", rollback_count),
    ]
