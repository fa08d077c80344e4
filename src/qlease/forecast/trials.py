"""Averages seeded trials of one program. Their work is bounded, so a very long program is extrapolated."""

import functools
import random
from collections.abc import Iterator, Sequence
from itertools import cycle
from typing import NamedTuple

from qlease.forecast.attempts import AttemptRunner
from qlease.forecast.dataflow import Dataflow, Progress, ReadyOperation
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
        # By edge and direction, the routes in each rotation of their order.
        self._rotations = [
            [_list_rotations([get_plan(route[::step]) for route in choices]) for step in (1, -1)] for choices in routes
        ]
        plans = [get_plan(route) for choices in routes for route in choices]
        self._links = sorted({link for plan in plans for link in plan.links})
        self._booked_links = {link for plan in plans if len(plan.links) > 1 for link in plan.links}
        self._processors = {processor for plan in plans for processor in plan.route}

    def forecast_run(
        self, dataflow: Dataflow, execution_count: int = 1, max_event_count: int = MAX_EVENT_COUNT
    ) -> Forecast:
        """Beyond `max_event_count`, the remaining remote operations are taken to be like those so far."""
        needed_count = max(_MIN_REMOTE_OPERATION_COUNT // max(dataflow.remote_count, 1), _MIN_EXECUTION_COUNT)
        run_count = max(min(execution_count, needed_count, _MAX_NODE_COUNT // dataflow.node_count), 1)
        remote_count, generator = run_count * dataflow.remote_count, random.Random(0)
        time_ns = pair_count = fidelity_sum = finished_count = 0.0
        for _ in range(max(min(_MAX_TRIAL_COUNT, _MAX_NODE_COUNT // (run_count * dataflow.node_count)), 1)):
            trial = _Trial(dataflow, run_count, [list(map(cycle, turns)) for turns in self._rotations])
            lending_links = set() if self._settings.is_pooling else self._booked_links
            network = LinkNetwork(self._testbed, generator, self._processors, lending_links)
            runner = self._build_runner(network, trial)
            max_event_count -= trial.run(network, runner, max_event_count)
            if finished_count and trial.finished_count < remote_count:
                break
            time_ns += trial.end_ns
            pair_count += sum(link.pair_count for link in network.links.values())
            fidelity_sum += runner.fidelity_sum
            finished_count += trial.finished_count
            if not remote_count or finished_count >= _MIN_REMOTE_OPERATION_COUNT or not max_event_count:
                break
        scale = execution_count / run_count * (remote_count / max(finished_count, 1) if remote_count else 1)
        fidelity = fidelity_sum / finished_count if finished_count else 1.0
        return Forecast(scale * time_ns / SECOND, scale * pair_count, fidelity)

    def _build_runner(self, network: LinkNetwork, trial: "_Trial") -> AttemptRunner:
        if self._settings.is_pooling:
            return PoolRunner(network, self._settings, trial.finish_operation, self._links, self._commit_ns)
        return ReserveAheadRunner(network, self._settings, trial.finish_operation, self._links)


class _Trial:
    """One random run. `finished_count` remote operations have ended by `end_ns`. They take `route_turns` in turn."""

    _network: LinkNetwork
    _runner: AttemptRunner

    def __init__(
        self, dataflow: Dataflow, execution_count: int, route_turns: Sequence[Sequence[Iterator[list[RoutePlan]]]]
    ) -> None:
        self.finished_count = 0
        self.end_ns = 0.0
        self._remote_count = execution_count * dataflow.remote_count
        self._route_turns = route_turns
        self._progress = Progress(dataflow, execution_count, self._start_operation)

    def run(self, network: LinkNetwork, runner: AttemptRunner, max_event_count: int) -> int:
        """Return the number of events that have run."""
        self._network, self._runner = network, runner
        self._progress.start()
        event_count = network.events.run(max_event_count)
        is_complete = self.finished_count == self._remote_count
        self.end_ns = max(self.end_ns, self._progress.end_ns) if is_complete else network.events.now_ns
        return event_count

    def finish_operation(
        self, ready: ReadyOperation, measured_ns: Sequence[float], corrected_ns: Sequence[float], bits_ns: float
    ) -> None:
        self.finished_count += 1
        self.end_ns = max(self.end_ns, *corrected_ns)
        ends_ns = corrected_ns if ready.operation.awaits_correction else measured_ns
        self._progress.finish_operation(ready, ends_ns, bits_ns)
        if self.finished_count == self._remote_count:
            self._network.events.stop()

    def _start_operation(self, ready: ReadyOperation) -> None:
        self._runner.start_attempt(ready, next(self._route_turns[ready.operation.edge][ready.operation.is_reversed]))


def _list_rotations(plans: list[RoutePlan]) -> list[list[RoutePlan]]:
    return [plans[index:] + plans[:index] for index in range(len(plans))]
