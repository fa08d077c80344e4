"""A burst of four times the measured capacity, half of it from one user, during which a coordinator is killed."""

import itertools
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from statistics import fmean, median
from typing import Final

from qlease.benchmark.load import JobOutcome, Recording
from qlease.benchmark.records import is_deadline_met
from qlease.benchmark.statistics import CounterSeries, compute_share
from qlease.experiments.loaded_cluster import WARM_UP_S, generate_load, list_program_figures, open_loaded_cluster
from qlease.experiments.results import ExperimentOptions, Figure, Measurement
from qlease.model.testbed import Testbed
from qlease.workloads.bounds import TestbedCapacity
from qlease.workloads.generation import FLOODING_USER, Phase

PEAK_S: Final = 12.0
BEFORE_S: Final = 15.0
BURST_S: Final = 15.0
AFTER_S: Final = 55.0
NORMAL_LOAD: Final = 0.65
BURST_LOAD: Final = 4.0
FLOOD_SHARE: Final = 0.5
KILL_DELAY_S: Final = 5.0
OUTAGE_S: Final = 3.0
# Figures of a phase omit its start, in which the number of running programs still changes.
SETTLING_S: Final = 2.0
RECOVERY_S: Final = 5.0
RECOVERED_WINDOW_S: Final = 8.0
# A light user sends less than this share of the jobs.
LIGHT_SHARE: Final = 0.002
MIN_GOODPUT_SHARE: Final = 0.9
MAX_REFUSED_SHARE: Final = 0.01
MAX_SLOWDOWN: Final = 2.0
MAX_RECOVERED_SLOWDOWN: Final = 1.25
DEADLINE_RUN_S: Final = 30.0
DEADLINE_LOAD_SHARE: Final = 0.8
UNLIMITED_SETTINGS: Final = {
    "max_running_programs": 100_000,
    "adaptive_running_limit": False,
    "max_queued_programs": 100_000,
    "max_backlog_s": 1e6,
}

_GOODPUT: Final = "remote_operations"


def measure_burst(options: ExperimentOptions, has_admission_limits: bool) -> Measurement:
    """Measure the peak on one cluster, and then offer another cluster loads relative to that peak."""
    peak, program_rate = _measure_peak(options)
    phase_loads = (("before", BEFORE_S, NORMAL_LOAD), ("burst", BURST_S, BURST_LOAD), ("after", AFTER_S, NORMAL_LOAD))
    total_s = BEFORE_S + BURST_S + AFTER_S
    phases = tuple(
        Phase(name, length_s / total_s, load, FLOOD_SHARE if name == "burst" else 0.0)
        for name, length_s, load in phase_loads
    )
    workload = generate_load("overload", options, total_s * options.duration_scale, rate=program_rate, phases=phases)
    with open_loaded_cluster(options, {} if has_admission_limits else UNLIMITED_SETTINGS) as cluster:
        cluster.start_load(workload)
        cluster.sleep(BEFORE_S + KILL_DELAY_S)
        # The last coordinator leads the catalog, which makes the admission decisions.
        with cluster.inject_fault("kill", cluster.list_coordinator_nodes(cluster.handle.layout.coordinator_count - 1)):
            cluster.sleep(OUTAGE_S)
        recording, checks = cluster.finish_load(stops_arrivals=False)
    figures = _BurstAnalysis(recording, options).list_figures(peak)
    return Measurement([*figures, *list_program_figures(checks)], messages=checks.messages)


def measure_deadlines(options: ExperimentOptions) -> Measurement:
    """Report the share of admitted deadlines that the `mixed` workload meets."""
    duration_s = DEADLINE_RUN_S * options.duration_scale
    workload = generate_load("mixed", options, duration_s, load=DEADLINE_LOAD_SHARE * options.load)
    with open_loaded_cluster(options, {}) as cluster:
        cluster.start_load(workload)
        recording, checks = cluster.finish_load(stops_arrivals=False)
    submitted = [outcome for outcome in recording.outcomes if outcome.job.submission.deadline_s is not None]
    admitted = [outcome for outcome in submitted if outcome.status]
    met_count = sum(is_deadline_met(outcome) for outcome in admitted if outcome.turnaround_s is not None)
    figures = [
        Figure("goodput", CounterSeries(recording.counter_samples).compute_rate(_GOODPUT, duration_s / 4, duration_s)),
        Figure("submitted_deadlines", len(submitted)),
        Figure("admitted_deadlines", len(admitted)),
        Figure("deadline_met_share", compute_share(met_count, len(admitted))),
    ]
    return Measurement([*figures, *list_program_figures(checks)], messages=checks.messages)


def _measure_peak(options: ExperimentOptions) -> tuple[float, float]:
    """Return the peak goodput, and the programs per second that offer it."""
    start_s, end_s = WARM_UP_S * options.duration_scale, (WARM_UP_S + PEAK_S) * options.duration_scale
    workload = generate_load("adjacent", options, end_s, burst=options.program_count)
    with open_loaded_cluster(options, {}) as cluster:
        cluster.start_load(workload, drains=False)
        time.sleep(end_s)
        recording, _ = cluster.finish_load()
    peak = CounterSeries(recording.counter_samples).compute_rate(_GOODPUT, start_s, end_s)
    return peak, peak / fmean(job.profile.remote_operation_count for job in workload.jobs if job.profile)


class _BurstAnalysis:
    def __init__(self, recording: Recording, options: ExperimentOptions) -> None:
        self._outcomes = recording.outcomes
        self._series = CounterSeries(recording.counter_samples)
        self._capacity = TestbedCapacity(Testbed(options.testbed))
        self._scale = options.duration_scale
        lengths_s = (length_s * self._scale for length_s in (BEFORE_S, BURST_S, AFTER_S))
        self._burst_start_s, self._burst_end_s, self._end_s = itertools.accumulate(lengths_s)
        self._before = self._list_arrivals(SETTLING_S * self._scale, self._burst_start_s)

    def list_figures(self, peak: float) -> list[Figure]:
        start_s, end_s = self._burst_start_s + SETTLING_S * self._scale, self._burst_end_s
        burst = self._list_arrivals(start_s, end_s)
        job_counts = Counter(outcome.job.user for outcome in self._outcomes)
        light = [
            outcome for outcome in burst if job_counts[outcome.job.user] <= max(LIGHT_SHARE * job_counts.total(), 1)
        ]
        flooding = [outcome for outcome in burst if outcome.job.user == FLOODING_USER]
        goodput = self._series.compute_rate(_GOODPUT, start_s, end_s)
        latencies_s = [outcome.submit_latency_s for outcome in light if outcome.submit_latency_s is not None]
        return [
            Figure("peak_goodput", peak),
            Figure("burst_load", compute_share(_sum_remote_operations(burst) / (end_s - start_s), peak)),
            Figure("burst_goodput", goodput),
            Figure("burst_goodput_share", compute_share(goodput, peak), minimum=MIN_GOODPUT_SHARE),
            Figure("refused_share_before", _compute_refused_share(self._before), maximum=MAX_REFUSED_SHARE),
            Figure("refused_share_light", _compute_refused_share(light)),
            Figure("refused_share_flooding", _compute_refused_share(flooding)),
            Figure("light_submit_latency_s", median(latencies_s) if latencies_s else None),
            Figure("light_slowdown", self._compute_slowdown(light), maximum=MAX_SLOWDOWN),
            Figure("flooding_slowdown", self._compute_slowdown(flooding)),
            *self._list_recovery_figures(),
        ]

    def _list_recovery_figures(self) -> list[Figure]:
        """The backlog has cleared when no more programs are unfinished than at the highest point before the burst."""

        def list_counts(start_s: float, end_s: float) -> list[tuple[int, float]]:
            samples = self._series.list_samples(start_s, end_s)
            return [(sample.running_count + sample.queued_count, sample.elapsed_s) for sample in samples]

        normal_count, _ = max(list_counts(0, self._burst_start_s))
        last_start_s = self._end_s - (RECOVERY_S + RECOVERED_WINDOW_S) * self._scale
        counts = list_counts(self._burst_end_s, last_start_s)
        cleared_s = next((at_s for count, at_s in counts if count <= normal_count), None)
        start_s = (cleared_s or last_start_s) + RECOVERY_S * self._scale
        end_s = start_s + RECOVERED_WINDOW_S * self._scale
        arrivals = self._list_arrivals(start_s, end_s)
        # Poisson arrivals of heavy-tailed programs vary by more than 10% between such windows, so goodput is compared
        # with what was offered from the time that the backlog cleared.
        offered = _sum_remote_operations(self._list_arrivals(cleared_s or last_start_s, end_s))
        acknowledged = self._series.count_between(_GOODPUT, cleared_s or last_start_s, end_s)
        return [
            Figure("backlog_cleared_s", cleared_s and cleared_s - self._burst_end_s),
            Figure("recovered_goodput_share", compute_share(acknowledged, offered), minimum=MIN_GOODPUT_SHARE),
            Figure("recovered_slowdown", self._compute_slowdown(arrivals), maximum=MAX_RECOVERED_SLOWDOWN),
            Figure("refused_share_recovered", _compute_refused_share(arrivals), maximum=MAX_REFUSED_SHARE),
        ]

    def _list_arrivals(self, start_s: float, end_s: float) -> list[JobOutcome]:
        return [outcome for outcome in self._outcomes if start_s <= outcome.job.at_s < end_s]

    def _compute_slowdown(self, outcomes: Iterable[JobOutcome]) -> float | None:
        """Return the median of turnaround / ideal turnaround, relative to that before the burst."""
        ratios, normal_ratios = (
            [
                outcome.turnaround_s / self._capacity.compute_ideal_turnaround_s(outcome.job.profile)
                for outcome in group
                if outcome.job.profile and outcome.turnaround_s is not None
            ]
            for group in (outcomes, self._before)
        )
        return median(ratios) / median(normal_ratios) if ratios and normal_ratios else None


def _sum_remote_operations(outcomes: Iterable[JobOutcome]) -> int:
    return sum(outcome.job.profile.remote_operation_count for outcome in outcomes if outcome.job.profile)


def _compute_refused_share(outcomes: Sequence[JobOutcome]) -> float | None:
    return compute_share(sum(outcome.refusal is not None for outcome in outcomes), len(outcomes))
