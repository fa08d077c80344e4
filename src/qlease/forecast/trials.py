"""Averages seeded trials of one program. Their work is bounded, so a very long program is extrapolated."""

from typing import Final, NamedTuple

import numpy as np

from qlease.devices.kernel import tables
from qlease.devices.kernel.loading import RunTables
from qlease.devices.kernel.scheduler import Schedule, Scheduler
from qlease.devices.kernel.tables import NEVER_NS
from qlease.forecast.lease_cycle import LeaseCycle
from qlease.model.part_graph import REMOTE
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import Lease

# About a third of a second, which covers 100,000 operations of which 30% span six hops.
MAX_EVENT_COUNT: Final = 3_000_000
_EVENTS_PER_STEP: Final = 4096
# A step that runs out of events, or reaches its horizon, costs about as much as this many.
_EVENTS_PER_SHORT_STEP: Final = 1024
_MAX_ROW_COUNT: Final = 200_000
# The mean of this many exponential generation times has a standard error of 2%.
_MIN_REMOTE_OPERATION_COUNT: Final = 2000
_MAX_TRIAL_COUNT: Final = 200
# Executions overlap, so the first takes longer than the others.
_MIN_EXECUTION_COUNT: Final = 20


class Forecast(NamedTuple):
    """Expected values. `physical_time_s` runs from the start of the first operation to the last correction."""

    physical_time_s: float
    pair_count: float
    mean_remote_fidelity: float


def forecast_run(
    testbed: Testbed,
    settings: Settings,
    run: RunTables,
    barrier: LeaseCycle | None = None,
    max_event_count: int = MAX_EVENT_COUNT,
) -> Forecast:
    """Executions overlap, unless each waits for the commit of the one before, which takes a `barrier`.

    Beyond `max_event_count`, the remaining operations are taken to be like those so far. A `run` without a
    `PairQuality` gives no fidelity.
    """
    remote_count = int((run.rows["kind"] >= REMOTE).sum()) // 2
    needed_count = max(_MIN_REMOTE_OPERATION_COUNT // max(remote_count, 1), _MIN_EXECUTION_COUNT)
    overlap_count = 1 if barrier else max(min(run.executions, needed_count, _MAX_ROW_COUNT // len(run.rows)), 1)
    trials = _Trials(testbed, settings, run, overlap_count, barrier, max_event_count)
    trial_share = 0.0
    for _ in range(max(min(_MAX_TRIAL_COUNT, _MAX_ROW_COUNT // (overlap_count * len(run.rows))), 1)):
        share = trials.run_trial(remote_count)
        trial_share += share
        if not remote_count or trials.remote_count >= _MIN_REMOTE_OPERATION_COUNT or trials.event_count <= 0:
            break
    scale = run.executions / overlap_count / trial_share
    fidelity = trials.fidelity_sum / trials.remote_count if trials.remote_count else 1.0
    barrier_ns = barrier.mean_ns if barrier and trial_share >= 1 else 0
    return Forecast(float(scale * trials.time_ns - barrier_ns) / SECOND, scale * trials.pair_count, float(fidelity))


class _Trials:
    """Runs of `overlap_count` executions, one after another, or with a `barrier` the executions of one run.

    `time_ns` and the counts are over all of them; `event_count` events are left.
    """

    def __init__(
        self,
        testbed: Testbed,
        settings: Settings,
        run: RunTables,
        overlap_count: int,
        barrier: LeaseCycle | None,
        event_count: int,
    ) -> None:
        self._run = run if barrier else run._replace(executions=overlap_count)
        self._overlap_count = overlap_count
        self._barrier = barrier
        # Only spare pairs keep the devices busy between executions.
        self._step_ns = round(barrier.delay_ns) if barrier and settings.is_pooling else NEVER_NS >> 1
        self._scheduler = Scheduler(testbed, settings, [0] * len(testbed.processors), seed=0)
        self._number = self._leased_count = self._lease_ns = 0
        self.event_count = event_count
        self.time_ns = self.remote_count = self.pair_count = 0
        self.fidelity_sum = 0.0

    def run_trial(self, remote_count: int) -> float:
        """Return the share of the trial that has run. One execution has `remote_count` remote operations."""
        scheduler, first_count = self._scheduler, self.remote_count
        start_ns = measured_ns = end_ns = self._lease_executions()
        self.fidelity_sum -= scheduler.get_fidelity_sum(self._number)
        done_count, total_count, births_ns = 0, self._overlap_count * self._run.operation_count, []
        while done_count < total_count and (self.event_count > 0 or not done_count):
            horizon_ns = min(scheduler.next_event_ns + self._step_ns, NEVER_NS >> 1)
            scheduler.advance(0, horizon_ns, _EVENTS_PER_STEP)
            self.event_count -= _EVENTS_PER_STEP if scheduler.next_event_ns <= horizon_ns else _EVENTS_PER_SHORT_STEP
            schedule = scheduler.take_schedule()
            steps, heralds = schedule.steps, schedule.heralds
            births_ns.append(heralds["time_ns"][np.isin(heralds["kind"], (RowKind.HERALD, RowKind.LOST_HERALD))])
            done_count += self._add_operations(schedule)
            measured_ns = steps["finished_ns"][steps["kind"] == tables.END_STEP].max(initial=measured_ns)
            for times_ns in (steps["finished_ns"], steps["due_ns"], schedule.locals["finished_ns"]):
                end_ns = times_ns.max(initial=end_ns)
            if scheduler.take_faulted_runs() or scheduler.next_event_ns >= NEVER_NS >> 1:
                break
        if self._barrier and done_count == total_count:
            # The last execution gets a barrier too, so that the times are in proportion to the executions.
            end_ns = self._lease_ns = round(self._barrier.compute_lease_ns(int(measured_ns), int(end_ns)))
        else:
            self._leased_count = self._run.executions
        self.fidelity_sum += scheduler.get_fidelity_sum(self._number)
        self.time_ns += int(end_ns - start_ns)
        self.pair_count += int((np.concatenate(births_ns) <= end_ns).sum())
        done_remote_count = self.remote_count - first_count
        share = done_remote_count / (remote_count * self._overlap_count) if done_remote_count else 0
        return max(share or done_count / total_count, 1 / total_count)

    def _lease_executions(self) -> int:
        """Lease the next trial, in a new run if the last has ended. Return the time from which it counts."""
        scheduler, run, start_ns = self._scheduler, self._run, self._lease_ns
        if self._leased_count in (0, run.executions):
            if self._number:
                scheduler.stop_run(self._number)
            self._number, self._leased_count = self._number + 1, 0
            start_ns = scheduler.start_run(run, Lease(self._number, 0, 0), start_ns)
        elif self._barrier:
            scheduler.advance(0, start_ns + self._barrier.lookahead_ns, MAX_EVENT_COUNT)
        self._leased_count += self._overlap_count
        scheduler.set_lease(Lease(self._number, self._leased_count * run.operation_count, 0), start_ns)
        return start_ns

    def _add_operations(self, schedule: Schedule) -> int:
        """Count the remote operations of `schedule`, and return the number of all of its operations."""
        kinds = schedule.steps["kind"]
        remote_count = int((kinds == tables.END_STEP).sum()) // 2
        self.remote_count += remote_count
        return remote_count + len(schedule.locals) + int((kinds == tables.LOCAL_STEP).sum())
