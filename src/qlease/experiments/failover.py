"""The loss and return of one whole coordinator at peak load."""

import time
from collections.abc import Callable, Mapping
from dataclasses import replace
from statistics import median
from typing import Final, NamedTuple

import numpy as np

from qlease.experiments.loaded_cluster import (
    POLL_INTERVAL_S,
    WARM_UP_S,
    Fault,
    LoadedCluster,
    are_all_voters,
    generate_load,
    is_caught_up,
    list_audit_figures,
    list_program_figures,
    open_loaded_cluster,
)
from qlease.experiments.probe import ShardSeries, read_steal_s, read_workers, sample_shards, sum_timeliness
from qlease.experiments.results import ExperimentOptions, Figure, Measurement
from qlease.protocol.ledger_api import WorkerStatus

BASELINE_S: Final = 1.5
OUTAGE_S: Final = 2.0
# A returned coordinator takes its shards back 3 s after it votes. That leadership transfer belongs to the trial.
LEADER_RETURN_S: Final = 3.5
SETTLING_S: Final = 0.5
# The workload has arrivals for this long per trial. They stop after the last trial, and no trial starts near
# their end.
MAX_TRIAL_S: Final = 20.0
RECOVERED_SHARE: Final = 0.9
TRAILING_WINDOW_S: Final = 0.1
SUSTAINED_WINDOW_S: Final = 1.0
SEARCH_STEP_S: Final = 0.005
MAX_RECOVERY_MS: Final = 500.0
MIN_ON_TIME_SHARE: Final = 0.999
MAX_ADDED_LATENCY_MS: Final = 5.0
CONTROL_ELECTION_TIMEOUT_MS: Final = 1000.0

_GOODPUT: Final = "remote_operations"


class _LoadEvent(NamedTuple):
    at: float
    workers: Mapping[str, WorkerStatus]
    steal_s: float


class _FailoverTrial(NamedTuple):
    coordinator: int
    nodes: list[str]
    baseline: _LoadEvent
    fault: _LoadEvent
    returned: _LoadEvent
    voter_at: float
    caught_up_at: float
    end: _LoadEvent


def measure_slow_elections(options: ExperimentOptions) -> Measurement:
    """The control: one pause, with an election timeout that is usual for Raft. A kill's closed connections skip it."""
    settings = {"election_timeout_ms": CONTROL_ELECTION_TIMEOUT_MS}
    return measure_failovers(replace(options, trial_count=1), "pause", settings)


def measure_failovers(options: ExperimentOptions, fault: Fault, settings: Mapping[str, object] = {}) -> Measurement:
    """Apply `fault` to each coordinator in turn, `options.trial_count` times in all."""
    duration_s = (WARM_UP_S + options.trial_count * MAX_TRIAL_S) * options.duration_scale
    workload = generate_load("adjacent", options, duration_s, burst=options.program_count)
    trials: list[_FailoverTrial] = []
    rows = []
    with open_loaded_cluster(options, {"max_running_programs": options.program_count, **settings}) as cluster:
        with sample_shards(cluster.handle) as series:
            cluster.start_load(workload)
            cluster.sleep(WARM_UP_S)
            last_start = cluster.started_at + duration_s - MAX_TRIAL_S / 4 * options.duration_scale
            while not trials or (len(trials) < options.trial_count and time.monotonic() < last_start):
                coordinator = len(trials) % cluster.handle.layout.coordinator_count
                _wait_for_leadership(cluster, series, coordinator)
                trials.append(_run_trial(cluster, fault, coordinator))
                rows.append(_summarize_trial(trials[-1], series, options.duration_scale))
                values = (f"{name} {value:.5g}" for name, value in rows[-1].items() if value is not None)
                options.report_progress(f"Trial {len(trials)}: {', '.join(values)}")
        _, checks = cluster.finish_load()
        audit = cluster.audit_programs()
    figures = [
        Figure("trials", len(trials), minimum=options.trial_count),
        *_list_figures(trials, rows, options.testbed.time_scale),
        *list_audit_figures(audit),
        *list_program_figures(checks),
    ]
    return Measurement(figures, [{**row} for row in rows], [*checks.messages, *map(str, audit.violations)])


def find_recovery_s(
    series: ShardSeries, baseline_rate: float, fault_at: float, resumed_at: float, end: float, scale: float = 1.0
) -> float | None:
    """Return the time from `fault_at` until goodput is back at `RECOVERED_SHARE` of `baseline_rate`.

    That is the first time, once every shard has resumed, at which both the trailing window and the following one reach
    that rate. The second window excludes a recovery that consists only of the backlog committing at once.
    """
    trailing_s, sustained_s = TRAILING_WINDOW_S * scale, SUSTAINED_WINDOW_S * scale
    for at in np.arange(resumed_at, end - sustained_s, SEARCH_STEP_S).tolist():
        windows = ((at - trailing_s, at), (at, at + sustained_s))
        if all(series.compute_rate(_GOODPUT, *window) >= RECOVERED_SHARE * baseline_rate for window in windows):
            return float(at - fault_at)
    return None


def _wait_for_leadership(cluster: LoadedCluster, series: ShardSeries, coordinator: int) -> None:
    """Let `coordinator` take back its shard, if it has one. Failing it would otherwise cause no election."""
    if coordinator < cluster.handle.layout.shard_count:
        nodes, deadline = cluster.list_coordinator_nodes(coordinator), time.monotonic() + 2 * LEADER_RETURN_S
        while not series.count_led_shards(nodes, time.monotonic()) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_S)


def _run_trial(cluster: LoadedCluster, fault: Fault, coordinator: int) -> _FailoverTrial:
    def record_event() -> _LoadEvent:
        workers = read_workers(cluster.handle)
        return _LoadEvent(time.monotonic(), workers, read_steal_s())

    nodes = cluster.list_coordinator_nodes(coordinator)
    baseline = record_event()
    cluster.sleep(BASELINE_S)
    fault_event = record_event()
    with cluster.inject_fault(fault, nodes):
        cluster.sleep(OUTAGE_S)
        returned = record_event()
    cluster.wait_for_replicas(nodes, are_all_voters)
    voter_at = time.monotonic()
    cluster.wait_for_replicas(nodes, is_caught_up)
    caught_up_at = time.monotonic()
    cluster.sleep(max(LEADER_RETURN_S - (caught_up_at - voter_at), SETTLING_S))
    cluster.wait_until_serving(nodes)
    return _FailoverTrial(coordinator, nodes, baseline, fault_event, returned, voter_at, caught_up_at, record_event())


def _summarize_trial(trial: _FailoverTrial, series: ShardSeries, scale: float) -> dict[str, float | None]:
    baseline, fault, returned, end = trial.baseline, trial.fault, trial.returned, trial.end
    rate = series.compute_rate(_GOODPUT, baseline.at, fault.at)
    resumed_at = series.find_resumption(trial.nodes, fault.at)
    recovery_s = resumed_at and find_recovery_s(series, rate, fault.at, resumed_at, end.at, scale)
    catch_up = sum_timeliness([(returned.workers, end.workers)])
    return {
        "coordinator": trial.coordinator,
        "led_shards": series.count_led_shards(trial.nodes, fault.at),
        "goodput": rate,
        "reservation_rate": series.compute_rate("reservations", baseline.at, fault.at),
        "baseline_p99_ms": sum_timeliness([(baseline.workers, fault.workers)]).get_added_latency_ms("p99"),
        "resumption_ms": resumed_at and 1e3 * (resumed_at - fault.at),
        "recovery_ms": recovery_s and 1e3 * recovery_s,
        "leader_changes": series.count_leader_changes(baseline.at, end.at),
        "outage_goodput": series.compute_rate(_GOODPUT, fault.at, returned.at),
        "outage_rollbacks": series.count_events("rollbacks", fault.at, returned.at),
        "voter_s": trial.voter_at - returned.at,
        "catch_up_s": trial.caught_up_at - returned.at,
        "catch_up_goodput": series.compute_rate(_GOODPUT, returned.at, end.at),
        "catch_up_gap_ms": 1e3 * series.find_longest_gap_s(returned.at, end.at),
        "catch_up_rollbacks": series.count_events("rollbacks", returned.at, end.at),
        "catch_up_on_time": catch_up.on_time_share,
        "catch_up_p99_ms": catch_up.get_added_latency_ms("p99"),
        "catch_up_steal_cores": (end.steal_s - returned.steal_s) / (end.at - returned.at),
    }


def _list_figures(trials: list[_FailoverTrial], rows: list[dict[str, float | None]], time_scale: float) -> list[Figure]:
    def summarize_column(name: str, function: Callable[[list[float]], float]) -> float | None:
        values = [value for row in rows if (value := row[name]) is not None]
        return function(values) if len(values) == len(rows) else None

    baseline = sum_timeliness([(trial.baseline.workers, trial.fault.workers) for trial in trials])
    outage = sum_timeliness([(trial.fault.workers, trial.returned.workers) for trial in trials])
    catch_up = sum_timeliness([(trial.returned.workers, trial.end.workers) for trial in trials])
    return [
        Figure("median_goodput", summarize_column("goodput", median)),
        Figure("median_reservation_rate", summarize_column("reservation_rate", median)),
        Figure("median_recovery_ms", summarize_column("recovery_ms", median)),
        Figure("worst_recovery_ms", summarize_column("recovery_ms", max), maximum=MAX_RECOVERY_MS * time_scale),
        Figure("worst_voter_s", summarize_column("voter_s", max)),
        Figure("worst_catch_up_s", summarize_column("catch_up_s", max)),
        Figure("outage_rollbacks", summarize_column("outage_rollbacks", sum)),
        Figure("catch_up_rollbacks", summarize_column("catch_up_rollbacks", sum)),
        Figure("baseline_on_time_share", baseline.on_time_share),
        Figure("outage_on_time_share", outage.on_time_share, minimum=MIN_ON_TIME_SHARE),
        Figure("catch_up_on_time_share", catch_up.on_time_share, minimum=MIN_ON_TIME_SHARE),
        Figure("baseline_added_latency_p99_ms", baseline.get_added_latency_ms("p99")),
        Figure("catch_up_added_latency_p99_ms", catch_up.get_added_latency_ms("p99"), maximum=MAX_ADDED_LATENCY_MS),
    ]
