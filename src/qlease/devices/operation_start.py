"""Turns a processor's remote operations into attempts, when they are ready or shortly before."""

from collections.abc import Callable

from qlease.devices.attempt import NOT_READY_NS, EndAttempt
from qlease.devices.calendar import compute_period_ns
from qlease.devices.execution import PartExecution
from qlease.devices.host import DeviceHost
from qlease.devices.messages import Ready
from qlease.devices.route_stop import RouteStop, RouteStops
from qlease.model.graph import REMOTE
from qlease.model.reports import ATTEMPT_BITS, RunPlan

# A processor that runs more parts makes no early requests. Behind queues they gain 2% and cost 11% more CPU time.
MAX_EARLY_PART_COUNT = 2
# The most by which an early pair may shorten the part of its lifetime that feed-forward leaves.
MAX_LEAD_WINDOW_SHARE = 0.15

# The routes of one direction of an edge, and those of them that have several hops.
_RouteChoice = tuple[list[RouteStop], list[RouteStop]]


class OperationStarter:
    """Passes each new attempt to `start_attempt`, and to `join_end` an early one that is ready and has its half.

    `early_attempts` has, by run and index, the attempts whose operations are not ready yet.
    """

    def __init__(
        self,
        host: DeviceHost,
        processor: int,
        stops: RouteStops,
        start_attempt: Callable[[EndAttempt], None],
        join_end: Callable[[EndAttempt], None],
    ) -> None:
        self._host = host
        self._timeline = host.timeline
        self._processor = processor
        self._stops = stops
        self._start_attempt = start_attempt
        self._join_end = join_end
        self._lead_ns = _compute_lead_ns(host, processor)
        self._route_choices: dict[int, dict[int, _RouteChoice]] = {}
        self.early_attempts: dict[int, dict[int, EndAttempt]] = {}

    def add_part(self, plan: RunPlan, part: int) -> None:
        self.early_attempts[plan.run] = {}
        choices = self._route_choices[plan.run] = {}
        for edge, (parts, routes) in enumerate(zip(plan.edges, plan.placement.routes, strict=True)):
            if part in parts:
                outward = [route if route[0] == self._processor else route[::-1] for route in routes]
                for is_last_end in (False, True):
                    stops = [self._stops[route[::-1] if is_last_end else route] for route in outward]
                    choices[REMOTE + 2 * edge + is_last_end] = (stops, [stop for stop in stops if not stop.is_one_hop])

    def stop_run(self, run: int) -> None:
        self._route_choices.pop(run, None)
        self.early_attempts.pop(run, None)

    def start_operation(
        self, execution: PartExecution, index: int, number: int, kind: int, ready_ns: int, priority: int
    ) -> None:
        run = execution.run.number
        if (early := self.early_attempts[run].get(index)) is not None:
            if early.stop.is_one_hop:
                self._send_ready(early, ready_ns)
            else:
                self._timeline.schedule(ready_ns, self._set_ready, (run, index, ready_ns))
            return
        stops, alternatives = self._route_choices[run][kind]
        # Both ends must choose alike. The multiplier spreads any regular pattern of numbers over the routes.
        stop = stops[(number * 0x9E3779B1 >> 16) % len(stops)] if alternatives else stops[0]
        attempt = EndAttempt(execution, index, ready_ns, number << ATTEMPT_BITS, stop, alternatives)
        if stop.is_one_hop:
            attempt.priority = priority
        self._start_attempt(attempt)

    def expect_correction(self, attempt: EndAttempt, due_ns: int) -> None:
        """Start the operations that wait only for `attempt` shortly before `due_ns`, if the load is light."""
        if len(self._route_choices) <= MAX_EARLY_PART_COUNT and self._lead_ns and not self._host.throttle.level:
            self._timeline.schedule(due_ns - self._lead_ns, self._start_successors, attempt)

    def _start_successors(self, attempt: EndAttempt) -> None:
        if attempt.is_open:
            execution = attempt.execution
            for index, number, kind in execution.list_next_remote_operations(attempt.index):
                stops = self._route_choices[attempt.run.number][kind][0]
                if all(self._can_wait_for(attempt, stop) for stop in stops if stop.is_one_hop):
                    deadline_ns = execution.compute_deadline(index)
                    self.start_operation(execution, index, number, kind, NOT_READY_NS, deadline_ns)

    def _can_wait_for(self, predecessor: EndAttempt, stop: RouteStop) -> bool:
        """Return whether an early pair of one-hop `stop` outlasts the network's delay of two corrections in a row.

        Its ends exchange no `Joined`, so they cannot agree to abandon a pair that has waited too long.
        """
        host = self._host
        latency_ns = 2 * host.get_transit_ns(stop.ports[0].link) + host.relay.latency.round_trip_ns
        transit_ns = 0 if predecessor.stop.is_one_hop else predecessor.transit_ns
        return self._lead_ns + transit_ns + 2 * latency_ns <= stop.join_cutoff_ns

    def _send_ready(self, attempt: EndAttempt, ready_ns: int) -> None:
        run, port = attempt.run.number, attempt.stop.ports[0]
        del self.early_attempts[run][attempt.index]
        attempt.ready_ns = ready_ns
        wait_ns = max(ready_ns - self._timeline.now_ns, 0)
        port.send_to_generator(wait_ns + port.delay_ns, Ready(port.link, port.side, run, attempt.key))

    def _set_ready(self, item: tuple[int, int, int]) -> None:
        run, index, ready_ns = item
        if run in self.early_attempts and (attempt := self.early_attempts[run].pop(index)).is_open:
            attempt.ready_ns = ready_ns
            if attempt.halves:
                self._join_end(attempt)


def _compute_lead_ns(host: DeviceHost, processor: int) -> int:
    """Return how early `processor` requests pairs, or 0 if it never does."""
    settings, testbed = host.layout.settings, host.testbed
    if settings.policy != "reserve-ahead" or not settings.request_lead:
        return 0
    relay_ns = max(testbed.get_relay_delay_ns(processor, other) for other in range(len(testbed.processors)))
    window_ns = max(testbed.lifetime_ns - host.margin_ns - relay_ns, 0)
    return min(compute_period_ns(testbed, settings.request_lead), round(MAX_LEAD_WINDOW_SHARE * window_ns))
