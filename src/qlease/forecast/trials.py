"""Averages seeded trials of one program. Their work is bounded, so a very long program is extrapolated."""

from typing import Final, NamedTuple

import numpy as np

from qlease.devices.kernel import tables
from qlease.devices.kernel.loading import RunTables
from qlease.devices.kernel.scheduler import Schedule, Scheduler
from qlease.devices.kernel.tables import NEVER_NS, Records
from qlease.forecast.lease_cycle import LeaseCycle
from qlease.model.fidelity import compute_stored_fidelity, convert_to_werner
from qlease.model.part_graph import REMOTE
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import Lease

# About a third of a second, which covers 100,000 operations of which 30% span six hops.
MAX_EVENT_COUNT: Final = 3_000_000
_EVENTS_PER_STEP: Final = 4096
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

    Beyond `max_event_count`, the remaining operations are taken to be like those so far.
    """
    remote_count = int((run.rows["kind"] >= REMOTE).sum()) // 2
    needed_count = max(_MIN_REMOTE_OPERATION_COUNT // max(remote_count, 1), _MIN_EXECUTION_COUNT)
    overlap_count = 1 if barrier else max(min(run.executions, needed_count, _MAX_ROW_COUNT // len(run.rows)), 1)
    trials = _Trials(testbed, settings, run._replace(executions=overlap_count), max_event_count)
    time_ns = trial_share = 0.0
    for _ in range(max(min(_MAX_TRIAL_COUNT, _MAX_ROW_COUNT // (overlap_count * len(run.rows))), 1)):
        measured_ns, end_ns, share = trials.run_trial(remote_count)
        # The last execution gets a barrier too, so that the times are in proportion to the executions.
        if barrier and share == 1:
            time_ns = barrier.compute_lease_ns(time_ns + measured_ns, time_ns + end_ns)
        else:
            time_ns += end_ns
        trial_share += share
        if not remote_count or trials.remote_count >= _MIN_REMOTE_OPERATION_COUNT or trials.event_count <= 0:
            break
    scale = run.executions / overlap_count / trial_share
    fidelity = trials.fidelity_sum / trials.remote_count if trials.remote_count else 1.0
    barrier_ns = barrier.mean_ns if barrier and trial_share >= 1 else 0
    return Forecast((scale * time_ns - barrier_ns) / SECOND, scale * trials.pair_count, fidelity)


class _Trials:
    """Runs of one program, one after another. The counts are over all of them; `event_count` events are left."""

    def __init__(self, testbed: Testbed, settings: Settings, run: RunTables, event_count: int) -> None:
        self._testbed = testbed
        self._run = run
        self._scheduler = Scheduler(testbed, settings, [0] * len(testbed.processors), seed=0)
        self._number = 0
        self.event_count = event_count
        self.remote_count = self.pair_count = 0
        self.fidelity_sum = 0.0

    def run_trial(self, remote_count: int) -> tuple[int, int, float]:
        """Return the time until the last measurement and the last correction, and the share that has run by then.

        One execution has `remote_count` remote operations.
        """
        scheduler, run, first_count = self._scheduler, self._run, self.remote_count
        self._number += 1
        start_ns = measured_ns = end_ns = scheduler.start_run(run, Lease(self._number, NEVER_NS, 0), 0)
        done_count, total_count, births_ns = 0, run.executions * run.operation_count, []
        while done_count < total_count and (self.event_count > 0 or not done_count):
            scheduler.advance(0, NEVER_NS >> 1, _EVENTS_PER_STEP)
            self.event_count -= _EVENTS_PER_STEP
            schedule = scheduler.take_schedule()
            steps, heralds = schedule.steps, schedule.heralds
            births_ns.append(heralds["time_ns"][np.isin(heralds["kind"], (RowKind.HERALD, RowKind.LOST_HERALD))])
            done_count += self._add_operations(schedule)
            measured_ns = steps["finished_ns"][steps["kind"] == tables.END_STEP].max(initial=measured_ns)
            for times_ns in (steps["finished_ns"], steps["due_ns"], schedule.locals["finished_ns"]):
                end_ns = times_ns.max(initial=end_ns)
            if scheduler.take_faulted_runs() or scheduler.next_event_ns >= NEVER_NS >> 1:
                break
        scheduler.stop_run(self._number)
        self.pair_count += int((np.concatenate(births_ns) <= end_ns).sum())
        done_remote_count = self.remote_count - first_count
        share = done_remote_count / (remote_count * run.executions) if done_remote_count else done_count / total_count
        return int(measured_ns - start_ns), int(end_ns - start_ns), max(share, 1 / total_count)

    def _add_operations(self, schedule: Schedule) -> int:
        """Count the remote operations of `schedule`, and return the number of all of its operations."""
        steps = schedule.steps.compress(schedule.steps["hop_count"] > 0)
        steps = steps[np.lexsort((steps["position"], steps["key"]))]
        (firsts,) = (steps["position"] == 0).nonzero()
        if len(firsts):
            parameters = np.multiply.reduceat(self._list_werner_parameters(steps), firsts)
            storages_ns = np.add.reduceat(steps["storage_ns"], firsts)
            self.fidelity_sum += compute_stored_fidelity(parameters, storages_ns, self._testbed.coherence_ns).sum()
            self.remote_count += len(firsts)
        return len(firsts) + len(schedule.locals) + int((schedule.steps["kind"] == tables.LOCAL_STEP).sum())

    def _list_werner_parameters(self, steps: Records) -> Records:
        """Return that of the link before each of `steps`, which are in the order of their routes, or 1."""
        testbed, processors, has_link = self._testbed, steps["processor"], steps["position"] > 0
        ends, indices = np.unique(
            np.roll(processors, 1)[has_link] * len(testbed.processors) + processors[has_link], return_inverse=True
        )
        links = [testbed.list_route_links(divmod(item, len(testbed.processors)))[0] for item in ends.tolist()]
        parameters = np.ones(len(steps))
        parameters[has_link] = convert_to_werner(np.array([testbed.links[link].initial_fidelity for link in links]))[
            indices
        ]
        return parameters
