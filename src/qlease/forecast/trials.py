"""Averages seeded trials of one program. Their work is bounded, so a very long program is extrapolated."""

import functools
import random
from collections.abc import Sequence
from typing import NamedTuple

from qlease.forecast.attempts import AttemptRunner
from qlease.forecast.dataflow import Dataflow, Progress, ReadyOperation
from qlease.forecast.lease_cycle import LeaseCycle
from qlease.forecast.links import LinkNetwork
from qlease.forecast.pools import PoolRunner
from qlease.forecast.reserve_ahead import ReserveAheadRunner
from qlease.forecast.routes import Route, RoutePlan
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND

# A pair takes about four events, so this covers 20,000 operations of which 30% span six hops.
MAX_EVENT_COUNT = 300_000
_MAX_NODE_COUNT = 200_000
# The mean of this many exponential generation times has a standard error of 2%.
_MIN_REMOTE_OPERATION_COUNT = 2000
_MAX_TRIAL_COUNT = 200
# Executions overlap, so the first takes longer than the others.
_MIN_EXECUTION_COUNT = 20


class Forecast(NamedTuple):
    """Expected values. `physical_time_s` runs from the start of the first operation to the last correction."""

    physical_time_s: float
    pair_count: float
    mean_remote_fidelity: float


class Forecaster:
    """`routes` is `Placement.routes`. Under `reserve-after-herald`, a reservation takes `commit_ns` in the shard."""

    def __init__(self, testbed: Testbed, settings: Settings, routes: Sequence[Sequence[Route]], commit_ns: int) -> None:
        self._testbed = testbed
        self._settings = settings
        self._commit_ns = commit_ns
        get_plan = functools.cache(functools.partial(RoutePlan, testbed, settings))
        # By edge and direction.
        self._plans = [[[get_plan(route[::step]) for route in choices] for step in (1, -1)] for choices in routes]
        plans = [get_plan(route) for choices in routes for route in choices]
        self._links = sorted({link for plan in plans for link in plan.links})
        self._booked_links = {link for plan in plans if len(plan.links) > 1 for link in plan.links}
        self._processors = {processor for plan in plans for processor in plan.route}

    def forecast_run(
        self,
        dataflow: Dataflow,
        execution_count: int = 1,
        barrier: LeaseCycle | None = None,
        max_event_count: int = MAX_EVENT_COUNT,
    ) -> Forecast:
        """Executions overlap, unless each waits for the commit of the one before, which takes a `barrier`.

        Beyond `max_event_count`, the remaining remote operations are taken to be like those so far.
        """
        needed_count = max(_MIN_REMOTE_OPERATION_COUNT // max(dataflow.remote_count, 1), _MIN_EXECUTION_COUNT)
        run_count = max(min(execution_count, needed_count, _MAX_NODE_COUNT // dataflow.node_count), 1)
        remote_count, generator = run_count * dataflow.remote_count, random.Random(0)
        # The last execution of a trial gets a barrier too, so that the times are in proportion to the executions.
        barrier_ns = barrier.mean_ns if barrier else 0
        time_ns = pair_count = fidelity_sum = finished_count = 0.0
        for _ in range(max(min(_MAX_TRIAL_COUNT, _MAX_NODE_COUNT // (run_count * dataflow.node_count)), 1)):
            trial = _Trial(dataflow, run_count, barrier, self._plans)
            lending_links = set() if self._settings.is_pooling else self._booked_links
            network = LinkNetwork(self._testbed, generator, self._processors, lending_links)
            runner = self._build_runner(network, trial)
            max_event_count -= trial.run(network, runner, max_event_count)
            if finished_count and trial.finished_count < remote_count:
                break
            time_ns += trial.end_ns + barrier_ns
            pair_count += sum(link.pair_count for link in network.links.values())
            fidelity_sum += runner.fidelity_sum
            finished_count += trial.finished_count
            if not remote_count or finished_count >= _MIN_REMOTE_OPERATION_COUNT or not max_event_count:
                break
        scale = execution_count / run_count * (remote_count / max(finished_count, 1) if remote_count else 1)
        fidelity = fidelity_sum / finished_count if finished_count else 1.0
        return Forecast((scale * time_ns - barrier_ns) / SECOND, scale * pair_count, fidelity)

    def _build_runner(self, network: LinkNetwork, trial: "_Trial") -> AttemptRunner:
        if self._settings.is_pooling:
            return PoolRunner(network, self._settings, trial.finish_operation, self._links, self._commit_ns)
        return ReserveAheadRunner(network, self._settings, trial.finish_operation, self._links)


class _Trial:
    """One random run. `finished_count` remote operations have ended by `end_ns`. Each takes a random route."""

    _network: LinkNetwork
    _runner: AttemptRunner
    _progress: Progress

    def __init__(
        self,
        dataflow: Dataflow,
        execution_count: int,
        barrier: LeaseCycle | None,
        plans: Sequence[Sequence[Sequence[RoutePlan]]],
    ) -> None:
        self.finished_count = 0
        self.end_ns = self._measured_ns = 0.0
        self._remote_count = execution_count * dataflow.remote_count
        self._plans = plans
        self._dataflow = dataflow
        self._barrier = barrier
        self._overlapping_count = 1 if barrier else execution_count
        self._unstarted_count = execution_count

    def run(self, network: LinkNetwork, runner: AttemptRunner, max_event_count: int) -> int:
        """Return the number of events that have run."""
        self._network, self._runner = network, runner
        network.events.schedule(0, self._start_executions)
        event_count = network.events.run(max_event_count)
        if self.finished_count < self._remote_count:
            self.end_ns = network.events.now_ns
        return event_count

    def finish_operation(
        self, ready: ReadyOperation, measured_ns: Sequence[float], corrected_ns: Sequence[float], bits_ns: float
    ) -> None:
        self.finished_count += 1
        self._measured_ns = max(self._measured_ns, *measured_ns)
        self.end_ns = max(self.end_ns, *corrected_ns)
        ends_ns = corrected_ns if ready.operation.awaits_correction else measured_ns
        self._progress.finish_operation(ready, ends_ns, bits_ns)
        self._check_completion()

    def _start_executions(self, _: None) -> None:
        self._unstarted_count -= self._overlapping_count
        self._progress = Progress(self._dataflow, self._overlapping_count, self._start_operation)
        self._progress.start(self._network.events.now_ns)
        self._check_completion()

    def _check_completion(self) -> None:
        """Continue or stop if the executions that have started are complete."""
        if self.finished_count == self._remote_count - self._unstarted_count * self._dataflow.remote_count:
            self.end_ns = max(self.end_ns, self._progress.end_ns)
            if self._barrier and self._unstarted_count:
                self._network.events.schedule(
                    self._barrier.compute_lease_ns(self._measured_ns, self.end_ns), self._start_executions
                )
            else:
                self._network.events.stop()

    def _start_operation(self, ready: ReadyOperation) -> None:
        plans = self._plans[ready.operation.edge][ready.operation.is_reversed]
        self._runner.start_attempt(ready, self._network.random.choice(plans), plans)
