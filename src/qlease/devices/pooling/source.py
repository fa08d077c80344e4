"""The pair source of `reserve-after-herald`: it stores pool pairs and uses them only under a committed reservation.

A multi-hop attempt claims its slots before it demands pairs, and only then do its ends report that they are ready.
The reservation reaches one end and travels along the route as an `Assignment`, ahead of any `Joined` or `Abort` of
its attempt. From there on, swapping, measurement and the expiry checks are those of every policy.
"""

import functools
from copy import copy

from qlease.devices.attempt import BOOKED, FULL_LEAD_INTERVAL, REQUESTED, Attempt, EndAttempt
from qlease.devices.channel import Handlers
from qlease.devices.claiming import ClaimingSource
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.joining import Joiner
from qlease.devices.messages import (
    Abort,
    Assignment,
    Eviction,
    Herald,
    PairDemand,
    Probe,
    Request,
    RoundRequest,
    RouteMessage,
    Withdrawal,
)
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.pause_log import PauseLog
from qlease.devices.pooling.session import get_pool_session
from qlease.devices.route_stop import Route
from qlease.devices.slots import Port
from qlease.devices.teleportation import Teleporter
from qlease.protocol.pooling import (
    Reservation,
    compute_holding_ns,
    compute_margin_ns,
    compute_pool_round,
    compute_pool_timing,
)
from qlease.protocol.reports import Outcome, ReadyReport

# The `Withdrawal.sequence` of an attempt that was aborted, perhaps before it had a pair.
NO_SEQUENCE = -1
_CACHED_ROUTE_COUNT = 4096

_get_pool_timing = functools.lru_cache(_CACHED_ROUTE_COUNT)(compute_pool_timing)
_get_pool_round = functools.lru_cache(_CACHED_ROUTE_COUNT)(compute_pool_round)


class PoolSource(ClaimingSource):
    """`_halves` holds the unreserved halves by (run, sequence), until they are too old for any route."""

    # A link fills its pool without requests, so it keeps all of its dedicated slots.
    lends_slots_ahead = False

    def __init__(self, host: DeviceHost, table: OpenAttempts, teleporter: Teleporter, joiner: Joiner) -> None:
        super().__init__(host, table, teleporter, joiner)
        self._margin_ns = compute_margin_ns(host.testbed, host.layout.settings)
        self._holding_ns = {link: compute_holding_ns(host.testbed, link, self._margin_ns) for link in table.ports}
        self._halves: dict[tuple[int, int], Herald] = {}
        # By run and link, the sequence of the last herald. A link's heralds arrive in order.
        self._last_sequences: dict[tuple[int, int], int] = {}
        # The assignments that have overtaken a herald, whose path can be slower than that through the shard.
        self._early_assignments: dict[Attempt, Assignment] = {}

    def list_handlers(self) -> Handlers:
        return super().list_handlers() | {
            PairDemand: self._handle_demand,
            Assignment: self._handle_assignment,
            Eviction: self._handle_eviction,
        }

    def get_pause_log(self, attempt: Attempt) -> PauseLog:
        return get_pool_session(attempt.run).update_pause_log()

    def request_pairs(self, attempt: EndAttempt, time_ns: int, last_outcome: int) -> None:
        if attempt.stop.is_one_hop:
            port = attempt.stop.ports[0]
            header = (port.link, port.side, time_ns + port.delay_ns, attempt.run.number, attempt.key)
            port.send_request(Request(*header, 0, self._report_readiness(attempt, time_ns), True))
        else:
            self._start_probing(attempt, time_ns, last_outcome)

    def handle_herald(self, herald: Herald) -> None:
        port = self._table.ports[herald.link]
        port.held_count += 1
        port.herald_ns = herald.time_ns
        self._halves[herald.run, herald.sequence] = herald
        if self._host.is_run_over(herald.run):
            # The generator forgets the run's pool, so it would never evict this half.
            drop_ns = herald.time_ns
        else:
            drop_ns = herald.time_ns - port.delay_ns + self._holding_ns[herald.link]
            self._last_sequences[herald.run, herald.link] = herald.sequence
        self._events.schedule(drop_ns, self._drop_half, (herald.run, herald.sequence, drop_ns))
        for attempt in list(self._early_assignments):
            # Using one attempt's halves can fault the run of another.
            if (assignment := self._early_assignments.pop(attempt, None)) is not None:
                self._use_halves(attempt, assignment)

    def withdraw_attempt(self, attempt: Attempt, time_ns: int) -> None:
        self._early_assignments.pop(attempt, None)
        self._release_claim(attempt, time_ns)
        if attempt.priority is not None:
            port = attempt.stop.ports[-1 if attempt.booking_step > 0 else 0]
            header = (port.link, port.side, max(time_ns, attempt.start_ns) + port.delay_ns)
            port.send_to_generator(Withdrawal(*header, attempt.run.number, attempt.key, NO_SEQUENCE))
            if isinstance(attempt, EndAttempt) and not attempt.halves and attempt.run.is_active:
                # The shard would otherwise reserve the pairs of the run's next attempt for this one.
                self._send_ready_report(attempt, max(time_ns, attempt.start_ns), (), 0)

    def stop_run(self, run: int) -> None:
        super().stop_run(run)
        for link in self._table.ports:
            self._last_sequences.pop((run, link), None)
        for key in [key for key in self._halves if key[0] == run]:
            self._drop_half((*key, self._events.real_ns))

    def accept_reservation(self, reservation: Reservation) -> None:
        """Take a reservation as it leaves the shard. It takes effect after the declared delay."""
        time_ns = self._events.real_ns + self._teleporter.delay_ns
        self._events.schedule(time_ns, self._start_assignment, (reservation, time_ns))

    def _handle_eviction(self, eviction: Eviction) -> None:
        self._drop_half((eviction.run, eviction.sequence, eviction.time_ns))

    def _drop_half(self, item: tuple[int, int, int]) -> None:
        run, sequence, time_ns = item
        if (half := self._halves.pop((run, sequence), None)) is not None:
            self._table.release_half(self._table.ports[half.link], half, time_ns, False)

    def _report_readiness(self, attempt: EndAttempt, time_ns: int) -> int:
        """Ask the shard for a reservation, and return the operation's deadline."""
        deadline_ns = attempt.execution.compute_deadline(attempt.index, time_ns)
        self._send_ready_report(attempt, time_ns, attempt.stop.route, deadline_ns)
        return deadline_ns

    def _send_ready_report(self, attempt: EndAttempt, time_ns: int, route: Route, deadline_ns: int) -> None:
        run = attempt.run
        delay_ns = max(time_ns - self._events.real_ns, 0) + self._teleporter.delay_ns
        get_pool_session(run).report_promptly(ReadyReport(run.number, attempt.key, route, deadline_ns), delay_ns)

    def _book_route(self, attempt: EndAttempt, probe: Probe) -> None:
        header = (0, 0, probe.time_ns, probe.run, probe.key, probe.route, probe.position, _get_step(attempt))
        deadline_ns = attempt.execution.compute_deadline(attempt.index, probe.time_ns)
        self._handle_demand(PairDemand(*header, deadline_ns, probe.time_ns))

    def _handle_demand(self, demand: PairDemand) -> None:
        """Request the pair of the next link. Once `demand` has crossed the route, no other claim can abort it."""
        if (attempt := self._table.get_attempt(demand)) is None:
            return
        attempt.enter_state(BOOKED)
        attempt.start_ns, attempt.booking_step = demand.time_ns, demand.step
        if isinstance(attempt, EndAttempt):
            self._report_readiness(attempt, demand.time_ns)
        if (port := self._find_onward_port(demand)) is not None:
            attempt.priority = demand.priority
            header = (port.link, port.side, demand.time_ns + port.delay_ns, demand.run, demand.key, 0, demand.priority)
            if pool_round := _get_pool_round(self._host.testbed, demand.route, self._margin_ns):
                start_ns = demand.claimed_ns + attempt.stop.propagation_ns
                port.send_to_generator(RoundRequest(*header, False, start_ns, *pool_round))
            else:
                port.send_request(Request(*header))
            self._table.pass_message(demand)

    def _start_assignment(self, item: tuple[Reservation, int]) -> None:
        reservation, time_ns = item
        attempt = self._table.attempts.get(reservation.run << KEY_BITS | reservation.key)
        # A repeated reservation finds its attempt closed, holding its half, or waiting for its herald.
        if attempt is not None and attempt.state & (REQUESTED | BOOKED) and attempt not in self._early_assignments:
            stop = attempt.stop
            header = (0, 0, time_ns, reservation.run, reservation.key, stop.route, stop.position, _get_step(attempt))
            self._handle_assignment(Assignment(*header, 0, self._host.pacing.clock_margin_ns, 0, reservation.sequences))

    def _handle_assignment(self, assignment: Assignment) -> None:
        table, route, position, time_ns = self._table, assignment.route, assignment.position, assignment.time_ns
        number, key = assignment.run, assignment.key
        if (onward := self._find_onward_port(assignment)) is not None:
            sequence = assignment.sequences[min(position, position + assignment.step)]
            onward.send_to_generator(
                Withdrawal(onward.link, onward.side, time_ns + onward.delay_ns, number, key, sequence)
            )
            assignment.transit_ns += (onward.neighbor_channel is not None) * self._host.pacing.hop_ns
            table.pass_message(copy(assignment))
        if (attempt := table.get_attempt(assignment)) is not None:
            self._use_halves(attempt, assignment)
        else:
            for step in (-1, 1):
                table.handle_abort(Abort(0, 0, time_ns, number, key, route, position, step, Outcome.LEASE_REVOKED))

    def _use_halves(self, attempt: Attempt, assignment: Assignment) -> None:
        stop, run = attempt.stop, assignment.run
        sequences = {port.link: assignment.sequences[stop.get_hop(port)] for port in stop.ports}
        if any(sequence > self._last_sequences.get((run, link), NO_SEQUENCE) for link, sequence in sequences.items()):
            self._early_assignments[attempt] = assignment
            return
        attempt.adopt_latencies(assignment)
        hop_count = max(stop.position, stop.hop_count - stop.position)
        attempt.reach_transit_ns = assignment.transit_ns * hop_count // stop.hop_count
        attempt.has_full_lead = (attempt.key + 1) % FULL_LEAD_INTERVAL == 0
        attempt.assigned_ns = time_ns = max(assignment.time_ns, self._events.real_ns)
        max_age_ns = _get_pool_timing(self._host.testbed, stop.route, self._margin_ns).max_assignment_age_ns
        found = [self._halves.pop((run, sequence), None) for sequence in sequences.values()]
        halves = [(port, half) for port, half in zip(stop.ports, found, strict=True) if half is not None]
        if len(halves) == len(found) and all(
            time_ns - half.time_ns + port.delay_ns <= max_age_ns for port, half in halves
        ):
            for _, half in halves:
                self._joiner.add_half(attempt, half, max(time_ns, half.time_ns))
            return
        for port, half in halves:
            self._table.release_half(port, half, time_ns, False)
        self._table.abort(attempt, Outcome.TOO_OLD, time_ns)

    def _find_onward_port(self, message: RouteMessage) -> Port | None:
        position = message.position + message.step
        return self._table.neighbor_ports[message.route[position]] if 0 <= position < len(message.route) else None


def _get_step(end: Attempt) -> int:
    """Return the direction from `end` to the other end of its route."""
    return -1 if end.stop.position else 1
