"""The pair source of `reserve-ahead`: the steps that every claim protocol shares.

The ends of one hop each send their generator a request, and measure at the herald. On a longer route, the steps of
`claiming` come first. A subclass then chooses a start, and a `Booking` tells every processor when the pairs are to be
generated.
"""

from abc import abstractmethod
from collections import deque
from functools import partial
from typing import ClassVar

from qlease.devices.attempt import BOOKED, GENERATING, HOLDING, REQUESTED, Attempt, EndAttempt, SwapAttempt
from qlease.devices.channel import Handlers
from qlease.devices.claiming import ClaimingSource
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.joining import Joiner
from qlease.devices.messages import AbortRequest, Booking, Cancel, Herald, Offer, Probe, Request
from qlease.devices.offers import OfferMatcher
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.pause_log import PauseLog
from qlease.devices.slot_preemption import SlotPreemptor
from qlease.devices.slots import BOOKED_PRIORITY_OFFSET, Port
from qlease.devices.teleportation import Teleporter
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR
from qlease.protocol.reports import Outcome

DROPPED_HALF_COUNT = 256
# Stalls and chance seldom fail one operation this often in a row.
REPEATED_FAILURE_COUNT = 2
# The time constant of a route's extra lead, in operations.
EXTRA_LEAD_DECAY_COUNT = 32


class BookingAgent(ClaimingSource):
    preempts_slots: ClassVar[bool] = True

    def __init__(self, host: DeviceHost, table: OpenAttempts, teleporter: Teleporter, joiner: Joiner) -> None:
        super().__init__(host, table, teleporter, joiner)
        self._is_sequential = host.layout.settings.swapping == "sequential"
        slot_count = host.testbed.processors[table.processor].communication_qubits
        for port in table.ports.values():
            if port.hosts_generator is False:
                port.matcher = OfferMatcher(slot_count, partial(self._accept_offer, port))
        # A sequential hop is requested by one end alone, so its herald can overtake the booking to the other.
        self._dropped_attempt_ids: deque[int] = deque(maxlen=DROPPED_HALF_COUNT * self._is_sequential)
        self._preemptor = SlotPreemptor(host, table) if self.preempts_slots else None
        # Routes queue behind each other, so the pause of one postpones the others that wait here.
        self._pauses = PauseLog()

    def list_handlers(self) -> Handlers:
        handlers = super().list_handlers() | {Booking: self.handle_booking}
        if self._preemptor is not None:
            handlers[AbortRequest] = self._preemptor.handle_abort_request
        return handlers

    def check_timeouts(self) -> None:
        super().check_timeouts()
        if self._preemptor is not None:
            self._preemptor.check_timeouts()

    def get_pause_log(self, attempt: Attempt) -> PauseLog:
        return self._pauses

    def request_pairs(self, attempt: EndAttempt, time_ns: int, last_outcome: int) -> None:
        stop = attempt.stop
        if stop.is_one_hop:
            port, run, priority = (
                stop.ports[0],
                attempt.run.number,
                attempt.execution.compute_deadline(attempt.index, time_ns),
            )
            port.one_hop_count += 1
            if port.lent_count == port.held_count:
                self._table.slots.top_up(port, time_ns)
            port.send_request(
                Request(port.link, port.side, time_ns + port.delay_ns, run, attempt.key, 0, priority, True)
            )
            return
        self._record_lateness(time_ns)
        if last_outcome == Outcome.LIVE:
            stop.extra_lead_ns -= stop.extra_lead_ns // EXTRA_LEAD_DECAY_COUNT
        elif attempt.failure_count >= REPEATED_FAILURE_COUNT:
            self._raise_extra_lead(attempt, last_outcome)
        self._start_probing(attempt, time_ns, last_outcome)

    def handle_probe(self, probe: Probe) -> None:
        self._record_lateness(probe.time_ns)
        super().handle_probe(probe)

    def handle_booking(self, booking: Booking) -> None:
        run = self._host.runs.get(booking.run)
        if run is None:
            self._host.defer(booking.run, partial(self.handle_booking, booking))
            return
        self._record_lateness(booking.time_ns)
        is_claimed = self._table.stops[booking.route].needs_claim
        if (attempt := self._table.get_attempt(booking) if is_claimed else self._join_route(run, booking)) is not None:
            self._decide_booking(attempt, booking)

    def handle_herald(self, herald: Herald, is_due: bool = False) -> None:
        table, time_ns = self._table, herald.time_ns
        attempt = table.attempts.get(herald.run << KEY_BITS | herald.key)
        port = table.ports[herald.link]
        if not is_due:
            port.backlog, port.herald_ns = herald.backlog, time_ns
            if herald.pause_ns:
                self._pauses.add_pause(time_ns - herald.pause_ns, time_ns)
            if not herald.is_slot_kept:
                port.held_count += 1
        if attempt is not None and (stop := attempt.stop).is_one_hop:
            assert type(attempt) is EndAttempt
            attempt.halves[herald.link] = herald
            port.one_hop_count -= 1
            bits_ns = time_ns + stop.peer_measurement_ns + stop.peer_delay_ns
            self._teleporter.measure_end(attempt, time_ns, bits_ns, time_ns - port.delay_ns)
        elif attempt is not None and attempt.state != REQUESTED:
            self._accept_booked_half(attempt, port, herald)
        elif is_due:
            table.release_half(port, herald, time_ns, False)
            self._dropped_attempt_ids.append(herald.run << KEY_BITS | herald.key)
        else:
            # The booking may still wait for its own time.
            self._events.schedule(time_ns, self._handle_due_herald, herald)
        if port.bookings or port.lent_count - port.held_count < port.credit_target:
            table.slots.top_up(port, time_ns)

    def withdraw_attempt(self, attempt: Attempt, time_ns: int) -> None:
        self._release_claim(attempt, time_ns)
        is_one_hop = attempt.stop.is_one_hop
        for port in attempt.stop.ports:
            if is_one_hop or port.bookings.pop(attempt.attempt_id, None) is not None:
                cancel = Cancel(port.link, port.side, time_ns + port.delay_ns, attempt.run.number, attempt.key)
                port.send_to_generator(cancel)
            if port.link in attempt.halves:
                continue
            if is_one_hop:
                port.one_hop_count -= 1
            else:
                self._release_link(attempt, port, time_ns)

    @abstractmethod
    def _release_link(self, attempt: Attempt, port: Port, time_ns: int) -> None:
        """Free the claim of `attempt` on one link, if it has one, at its herald or its abort."""

    def _record_lateness(self, time_ns: int) -> None:
        """A step for `time_ns` is being computed. No pair can follow from it before the real clock and the lead."""
        self._pauses.add_pause(time_ns, self._events.real_ns + self._host.pacing.min_lead_ns)

    def _accept_offer(self, port: Port, offer: Offer, delay_ns: int | None) -> None:
        """Count the half at once. Its use waits for an event, because the slot pool may be the caller."""
        if delay_ns is not None and not offer.is_lost:
            offer.time_ns += delay_ns
            offer.start_ns += delay_ns
            offer.birth_ns += delay_ns - delay_ns // CLOCK_DRIFT_DIVISOR - 1
            port.backlog, port.herald_ns = offer.backlog, offer.time_ns
            port.held_count += 1
            port.bookings.pop(offer.run << KEY_BITS | offer.key, None)
            self._events.schedule(offer.time_ns, self._handle_due_herald, offer)

    def _handle_due_herald(self, herald: Herald) -> None:
        self.handle_herald(herald, is_due=True)

    def _accept_booked_half(self, attempt: Attempt, port: Port, herald: Herald) -> None:
        port.bookings.pop(attempt.attempt_id, None)
        if herald.is_delayed and type(attempt) is SwapAttempt:
            self._table.release_half(port, herald, herald.time_ns, True)
            self._table.abort(attempt, Outcome.TOO_OLD, herald.time_ns)
            return
        self._release_link(attempt, port, herald.time_ns)
        if self._is_sequential and len(attempt.stop.ports) == 2 and not attempt.halves:
            self._expect_pair(attempt, attempt.stop.ports[attempt.stop.generation_step > 0], True, herald.time_ns)
        self._joiner.add_half(attempt, herald, herald.time_ns)

    def _raise_extra_lead(self, attempt: EndAttempt, outcome: int) -> None:
        """Add half of the route's transit time to its lead, if real time can explain the failure `outcome`."""
        stop = attempt.stop
        is_improbable = attempt.failure_count >= stop.improbable_failure_count
        if outcome == Outcome.TOO_OLD or (outcome == Outcome.ROUTE_TIMEOUT and is_improbable):
            stop.extra_lead_ns = min(stop.extra_lead_ns + stop.transit_ns // 2, self._host.pacing.max_lookahead_ns)

    def _compute_earliest_start_ns(self, attempt: Attempt, time_ns: int) -> int:
        """Return the first start at which a booking that leaves at `time_ns` finds every link still waiting for it.

        The booking must also really arrive first, and leave real time for the `Joined` messages and the bits.
        """
        stop, pacing = attempt.stop, self._host.pacing
        lifetime_ns = self._host.testbed.lifetime_ns - attempt.margin_ns
        # On the slowest hop, a request and its herald both cross.
        herald_ns = max(attempt.transit_ns // 2, 2 * min(attempt.margin_ns, attempt.transit_ns))
        join_ns = herald_ns + attempt.transit_ns + pacing.relay_ns + pacing.allowed_stall_ns - lifetime_ns
        lead_ns = max(attempt.lead_ns, join_ns) + stop.extra_lead_ns
        # No request is sent before the lookahead reaches it. The booking's frames pass this value along the route.
        self._events.adopt_lookahead(min(lead_ns + attempt.transit_ns // 4, pacing.max_lookahead_ns))
        if isinstance(attempt, EndAttempt) and attempt.last_outcome == Outcome.TOO_OLD:
            lead_ns += self._events.lookahead_ns
        elif attempt.has_full_lead:
            lead_ns = max(lead_ns, self._events.lookahead_ns)
        lead_ns += 5 * attempt.transit_ns // 4
        declared_ns, real_ns = time_ns + stop.propagation_ns + stop.max_delay_ns, self._events.real_ns + lead_ns
        self._pauses.add_pause(declared_ns, real_ns)
        return max(declared_ns, real_ns)

    def _book_route(self, attempt: EndAttempt, probe: Probe) -> None:
        self._start_booking(attempt, probe.time_ns, self._compute_earliest_start_ns(attempt, probe.time_ns))

    def _start_booking(
        self, attempt: Attempt, time_ns: int, start_ns: int, period: int = 0, is_refusable: bool = False
    ) -> None:
        run, stop = attempt.run.number, attempt.stop
        step = -1 if stop.position else 1
        header = (0, 0, time_ns, run, attempt.key, stop.route, stop.position, step)
        latency = (attempt.transit_ns, attempt.margin_ns, attempt.lead_ns)
        self._decide_booking(attempt, Booking(*header, *latency, period, start_ns, is_refusable, attempt.has_full_lead))

    def _decide_booking(self, attempt: Attempt, booking: Booking) -> None:
        self._follow_herald(booking)
        self._accept_booking(attempt, booking)

    def _accept_booking(self, attempt: Attempt, booking: Booking) -> None:
        attempt.enter_state(BOOKED)
        if attempt.attempt_id in self._dropped_attempt_ids:
            self._table.abort(attempt, Outcome.TOO_OLD, booking.time_ns)
            return
        attempt.start_ns = max(booking.start_ns, booking.time_ns + attempt.stop.request_lead_ns)
        attempt.assigned_ns = attempt.start_ns
        attempt.booking_step, attempt.is_refusable = booking.step, booking.is_refusable
        attempt.has_full_lead, attempt.stop.transit_ns = booking.has_full_lead, booking.transit_ns
        attempt.adopt_latencies(booking)
        attempt.reach_transit_ns = max(booking.crossed_ns, booking.transit_ns - booking.crossed_ns)
        booking.crossed_ns += self._table.get_next_hop_ns(booking)
        attempt.priority = booking.start_ns - BOOKED_PRIORITY_OFFSET
        self._schedule_start(attempt, booking.time_ns)
        self._table.pass_message(booking)

    def _schedule_start(self, attempt: Attempt, time_ns: int) -> None:
        """Have the requests of an attempt reach the generators at its start."""
        self._events.schedule(attempt.start_ns - attempt.stop.request_lead_ns, self._start_generation, attempt)

    def _start_generation(self, attempt: Attempt) -> None:
        """Request each pair from the end of its link that the booking reached last, so that both ends expect it.

        If the booking is well ahead, the end on the generator's worker does, so no stall of the other delays it.
        """
        if attempt.state == BOOKED:
            attempt.enter_state(GENERATING)
        elif attempt.state != HOLDING:
            return
        stop = attempt.stop
        for port in stop.ports[:: stop.generation_step][:1] if self._is_sequential else stop.ports:
            # The neighbor may have had the pair generated already.
            if port.link not in attempt.halves:
                is_after_hop = stop.position > 0 and port is stop.ports[0]
                is_requester = is_after_hop == (attempt.booking_step > 0)
                if self._is_sequential:
                    is_requester = is_requester and not stop.count_earlier_hops(port)
                elif attempt.is_refusable and port.neighbor_channel and port.hosts_generator is not None:
                    is_requester = port.hosts_generator
                self._expect_pair(attempt, port, is_requester, attempt.start_ns - port.delay_ns)

    def _expect_pair(self, attempt: Attempt, port: Port, should_request: bool, time_ns: int) -> None:
        """Provide slots for the pair of `port`. Only one of the link's ends requests it."""
        assert attempt.priority is not None
        port.bookings[attempt.attempt_id] = time_ns
        if port.herald_ns:
            generation_ns = self._host.testbed.links[port.link].mean_generation_ns
            port.in_flight_count = int(self._host.pacing.hop_ns // generation_ns)
        self._table.slots.top_up(port, time_ns)
        if should_request:
            header = (port.link, port.side, time_ns + port.delay_ns, attempt.run.number, attempt.key)
            port.send_request(Request(*header, attempt.stop.get_hop(port), attempt.priority))
