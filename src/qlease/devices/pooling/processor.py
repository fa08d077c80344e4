"""A processor that stores pool pairs and uses them only under a committed reservation.

The reservation reaches one end and travels along the route as an `Assignment`, ahead of any `Joined` or `Abort` of
its attempt. From there on, swapping, measurement and the expiry checks are those of `Processor`.
"""

import functools
from copy import copy

from qlease.devices.attempt import Attempt, EndAttempt, SwapAttempt
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.messages import Abort, Assignment, Herald, PairDemand, Request, RouteMessage, Withdrawal
from qlease.devices.pooling.session import get_pool_session
from qlease.devices.processor import Processor
from qlease.devices.slots import Port, SlotPool
from qlease.model.pooling import Reservation, compute_holding_ns, compute_pool_timing
from qlease.model.reports import Outcome, ReadyReport

_CACHED_ROUTE_COUNT = 4096

_get_pool_timing = functools.lru_cache(_CACHED_ROUTE_COUNT)(compute_pool_timing)


class _DedicatedSlotPool(SlotPool):
    """A link fills its pool without requests, so it keeps all of its dedicated slots."""

    def release_booked(self, port: Port, wait_ns: int) -> None:
        self.release(port, wait_ns)


class PoolProcessor(Processor):
    """`_halves` holds the unreserved halves by (run, sequence), until they are too old for any route."""

    def __init__(self, host: DeviceHost, index: int, ports: dict[int, Port]) -> None:
        super().__init__(host, index, ports)
        self.table.slots = _DedicatedSlotPool(host.testbed, host.timeline, index, ports)
        for port in ports.values():
            port.credit_target = 0
        self._holding_ns = {link: compute_holding_ns(host.testbed, link, host.margin_ns) for link in ports}
        self._halves: dict[tuple[int, int], Herald] = {}

    def stop_run(self, run: int) -> None:
        super().stop_run(run)
        for key in [key for key in self._halves if key[0] == run]:
            self._drop_half(key)

    def handle_herald(self, herald: Herald) -> None:
        key = (herald.run, herald.sequence)
        self.table.ports[herald.link].held_count += 1
        self._halves[key] = herald
        self._timeline.schedule(herald.birth_ns + self._holding_ns[herald.link], self._drop_half, key)

    def handle_demand(self, demand: PairDemand) -> None:
        """Tell the next link that one end is ready, and pass the demand on."""
        self._pass_demand(demand, 0)

    def accept_reservation(self, reservation: Reservation) -> None:
        """Take a reservation as it leaves the shard. It takes effect after the declared delay."""
        self._timeline.schedule(
            self._timeline.now_ns + self._spec.one_way_delay_ns, self._start_assignment, reservation
        )

    def handle_assignment(self, assignment: Assignment) -> None:
        table, route, position = self.table, assignment.route, assignment.position
        number, key = assignment.run, assignment.key
        table.add_latency(assignment)
        if (onward := self._find_onward_port(assignment)) is not None:
            sequence = assignment.sequences[min(position, position + assignment.step)]
            withdrawal = Withdrawal(onward.link, onward.side, number, key, sequence)
            onward.send_to_generator(onward.delay_ns, withdrawal)
            table.pass_message(copy(assignment))
        attempt_id = number << KEY_BITS | key
        if 0 < position < len(route) - 1 and (run := self._host.runs.get(number)) is not None:
            table.attempts[attempt_id] = SwapAttempt(run, key, table.stops[route])
        if (attempt := table.attempts.get(attempt_id)) is not None:
            self._use_halves(attempt, assignment)
        else:
            for step in (-1, 1):
                table.handle_abort(Abort(0, 0, number, key, route, position, step, Outcome.LEASE_REVOKED))

    def _drop_half(self, key: tuple[int, int]) -> None:
        if (half := self._halves.pop(key, None)) is not None:
            self.table.slots.release(self.table.ports[half.link], 0)

    def _start_attempt(self, attempt: EndAttempt) -> None:
        self.table.attempts[attempt.attempt_id] = attempt
        # Even on one hop, the other end may have dropped its half.
        attempt.is_joined = False
        run, route, wait_ns = attempt.run, attempt.stop.route, attempt.ready_ns - self._timeline.now_ns
        deadline_ns = attempt.execution.compute_deadline(attempt.index) + wait_ns
        wait_ns = max(wait_ns, 0)
        ready = ReadyReport(run.number, attempt.key, route, deadline_ns)
        get_pool_session(run).report_promptly(ready, wait_ns + self._spec.one_way_delay_ns)
        demand = PairDemand(
            0, 0, run.number, attempt.key, route, attempt.stop.position, _get_step(attempt), deadline_ns
        )
        self._pass_demand(demand, wait_ns)

    def _pass_demand(self, demand: PairDemand, wait_ns: int) -> None:
        if (port := self._find_onward_port(demand)) is not None:
            request = Request(port.link, port.side, demand.run, demand.key, 0, demand.priority)
            port.send_to_generator(wait_ns + port.delay_ns, request)
            if 0 < demand.position + demand.step < len(demand.route) - 1:
                self.table.pass_message(demand, wait_ns)

    def _start_assignment(self, reservation: Reservation) -> None:
        run, key = reservation.run, reservation.key
        attempt = self.table.attempts.get(run << KEY_BITS | key)
        # A repeated reservation finds its attempt closed, or holding its half.
        if attempt is not None and not attempt.halves:
            route, position, step = attempt.stop.route, attempt.stop.position, _get_step(attempt)
            self.handle_assignment(Assignment(0, 0, run, key, route, position, step, 0, 0, reservation.sequences))

    def _use_halves(self, attempt: Attempt, assignment: Assignment) -> None:
        attempt.transit_ns, attempt.relay_ns = assignment.transit_ns, assignment.relay_ns
        for port in attempt.stop.ports:
            half = self._halves.pop((assignment.run, assignment.sequences[attempt.stop.get_hop(port)]), None)
            if half is not None:
                attempt.halves[port.link] = half
                attempt.birth_ns = min(attempt.birth_ns, half.birth_ns)
        max_age_ns = _get_pool_timing(
            self._host.testbed, attempt.stop.route, self._host.margin_ns
        ).max_assignment_age_ns
        if len(attempt.halves) < len(attempt.stop.ports) or self._timeline.now_ns - attempt.birth_ns > max_age_ns:
            self.table.abort(attempt, Outcome.TOO_OLD)
        elif isinstance(attempt, SwapAttempt):
            self._swap(attempt)
        elif isinstance(attempt, EndAttempt):
            self._join_end(attempt)

    def _find_onward_port(self, message: RouteMessage) -> Port | None:
        position = message.position + message.step
        return self.table.neighbor_ports[message.route[position]] if 0 <= position < len(message.route) else None


def _get_step(end: Attempt) -> int:
    """Return the direction from `end` to the other end of its route."""
    return -1 if end.stop.position else 1
