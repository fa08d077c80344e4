"""The steps of a multi-hop attempt that every claim protocol shares.

The first end sends a `Probe` when it is ready. If the last end is not ready by then, it later answers with its own. The
end that learns that both are ready claims the route, in the way that a subclass defines, and a `Booking` tells every
processor when the pairs are to be generated. Until then the attempt holds no slot.
"""

from abc import ABC, abstractmethod
from functools import partial
from operator import itemgetter

from qlease.devices.attempt import Attempt, EndAttempt, SwapAttempt
from qlease.devices.attempt_table import AttemptTable
from qlease.devices.host import KEY_BITS, DeviceHost, Run
from qlease.devices.messages import Booking, Probe, RouteMessage
from qlease.devices.route_stop import RouteStop
from qlease.model.reports import Outcome

_NEVER_NS = 1 << 62


class BookingAgent(ABC):
    """The claim protocol at one processor."""

    def __init__(self, host: DeviceHost, table: AttemptTable) -> None:
        self._host = host
        self._timeline = host.timeline
        self._table = table
        self._is_sequential = host.layout.settings.swapping == "sequential"
        self._spare_ns = host.delays.spare_ns
        self._ready_peers: set[int] = set()
        # Most attempts finish long before their cutoffs, so one timer serves them all.
        self._cutoffs: list[tuple[int, Attempt]] = []
        self._next_cutoff_ns = _NEVER_NS

    def start_attempt(self, attempt: EndAttempt) -> None:
        """Probe a route, unless this is the last end and the first has not."""
        if attempt.stop.position:
            if attempt.attempt_id not in self._ready_peers:
                return
            self._ready_peers.remove(attempt.attempt_id)
        attempt.stop = stop = self._choose_route(attempt)
        step = -1 if stop.position else 1
        probe = Probe(0, 0, attempt.run.number, attempt.key, stop.route, stop.position, step, 0, 0)
        self._table.add_latency(probe)
        self._pass_probe(probe)

    def handle_probe(self, probe: Probe) -> None:
        self._table.add_latency(probe)
        if 0 < probe.position < len(probe.route) - 1:
            self._pass_probe(probe)
        elif isinstance(attempt := self._table.get_attempt(probe), EndAttempt):
            attempt.stop = self._table.stops[probe.route]
            attempt.transit_ns, attempt.relay_ns = probe.transit_ns, probe.relay_ns
            self._claim_route(attempt, probe)
        elif probe.run not in self._host.runs:
            self._host.defer(probe.run, partial(self.handle_probe, probe))
        elif probe.position:
            self._ready_peers.add(probe.run << KEY_BITS | probe.key)

    def handle_booking(self, booking: Booking) -> None:
        run = self._host.runs.get(booking.run)
        if run is None:
            self._host.defer(booking.run, partial(self.handle_booking, booking))
        elif (attempt := self._join_route(run, booking)) is not None:
            self._accept_booking(attempt, booking)

    def handle_half(self, attempt: Attempt, link: int) -> None:
        """Take the steps that wait for the pair of `link`."""
        if self._is_sequential and len(attempt.halves) < len(attempt.stop.ports):
            self._start_attempt_clock(attempt)
            self._table.expect_booked_pair(attempt, attempt.stop.ports[1], True)

    @abstractmethod
    def release_booking(self, attempt: Attempt) -> None:
        """Free what an aborted attempt has claimed."""

    def stop_run(self, run: int) -> None:
        self._ready_peers = {attempt_id for attempt_id in self._ready_peers if attempt_id >> KEY_BITS != run}

    @abstractmethod
    def _claim_route(self, attempt: EndAttempt, probe: Probe) -> None:
        """Start the claim, at the end that `probe` has told that both ends are ready."""

    def _choose_route(self, attempt: EndAttempt) -> RouteStop:
        return attempt.stop

    def _pass_probe(self, probe: Probe) -> None:
        self._table.pass_message(probe)

    def _join_route(self, run: Run, message: RouteMessage) -> Attempt | None:
        """Return this processor's attempt on the route of `message`, or None if an end has closed it."""
        table = self._table
        stop = table.stops[message.route]
        if len(stop.ports) == 2:
            swap = SwapAttempt(run, message.key, stop)
            table.attempts[swap.attempt_id] = swap
            return swap
        if (end := table.get_attempt(message)) is not None:
            end.stop = stop
        return end

    def _read_network_time_ns(self) -> int:
        return self._timeline.now_ns + self._timeline.network_offset_ns

    def _compute_lead_ns(self, attempt: Attempt) -> int:
        """Return how much longer a message takes along the route than the declared delays and the margin allow.

        A booking starts that much later, or the pairs near its sender would wait for the rest.
        """
        lead_ns = attempt.transit_ns + attempt.stop.timer_lag_ns - self._host.margin_ns // 2
        return lead_ns if lead_ns > 0 else 0

    def _start_booking(self, attempt: Attempt, start_ns: int, period: int = 0, is_refusable: bool = False) -> None:
        run, stop = attempt.run.number, attempt.stop
        step = -1 if stop.position else 1
        header = (0, 0, run, attempt.key, stop.route, stop.position, step, attempt.transit_ns, attempt.relay_ns)
        self._accept_booking(attempt, Booking(*header, period, start_ns, is_refusable))

    def _accept_booking(self, attempt: Attempt, booking: Booking) -> None:
        attempt.start_ns = booking.start_ns
        attempt.booking_step = booking.step
        attempt.transit_ns, attempt.relay_ns = booking.transit_ns, booking.relay_ns
        self._schedule_start(attempt)
        self._table.pass_message(booking)

    def _schedule_start(self, attempt: Attempt) -> None:
        """Have the requests of an attempt reach the generators at its start."""
        timeline = self._timeline
        due_ns = attempt.start_ns - timeline.network_offset_ns - attempt.stop.ports[0].delay_ns
        timeline.schedule(due_ns, self._start_generation, attempt)

    def _start_generation(self, attempt: Attempt) -> None:
        """Request each pair from the end of its link that the booking reached last, so that both ends expect it."""
        if not attempt.is_open:
            return
        stop = attempt.stop
        self._start_attempt_clock(attempt)
        for port in stop.ports[:1] if self._is_sequential else stop.ports:
            # A neighbor whose network time is ahead may have had the pair generated already.
            if port.link not in attempt.halves:
                is_after_hop = stop.position > 0 and port is stop.ports[0]
                is_requester = not is_after_hop if self._is_sequential else is_after_hop == (attempt.booking_step > 0)
                self._table.expect_booked_pair(attempt, port, is_requester)

    def _start_attempt_clock(self, attempt: Attempt) -> None:
        """Set the priority and the cutoff, once."""
        if attempt.priority is None:
            attempt.priority = attempt.start_ns + attempt.stop.priority_offset_ns
            self._add_first_cutoff(attempt.start_ns - self._timeline.network_offset_ns, attempt)

    def _compute_excess_ns(self, attempt: Attempt) -> int:
        """Return the network latency of an attempt's route that the margin does not cover."""
        excess_ns = attempt.transit_ns + attempt.relay_ns - self._spare_ns
        return excess_ns if excess_ns > 0 else 0

    def _add_first_cutoff(self, start_ns: int, attempt: Attempt) -> None:
        self._add_cutoff(start_ns + attempt.stop.cutoff_ns - self._compute_excess_ns(attempt), attempt)

    def _add_cutoff(self, cutoff_ns: int, attempt: Attempt) -> None:
        self._cutoffs.append((cutoff_ns, attempt))
        if cutoff_ns < self._next_cutoff_ns:
            self._next_cutoff_ns = cutoff_ns
            self._timeline.schedule(cutoff_ns, self._check_cutoffs, cutoff_ns)

    def _check_cutoffs(self, due_ns: int) -> None:
        if due_ns != self._next_cutoff_ns:
            return
        pending = [item for item in self._cutoffs if item[1].is_open and not item[1].is_measured]
        pending.sort(key=itemgetter(0))
        self._cutoffs, self._next_cutoff_ns = [], _NEVER_NS
        for cutoff_ns, attempt in pending:
            final_ns = cutoff_ns if cutoff_ns > due_ns else self._compute_final_cutoff_ns(attempt)
            if final_ns > due_ns:
                self._add_cutoff(final_ns, attempt)
            else:
                self._table.abort(attempt, Outcome.ROUTE_TIMEOUT)

    def _compute_final_cutoff_ns(self, attempt: Attempt) -> int:
        """Return how long an attempt that has reached its first cutoff, counted from its start, may still wait.

        An end leaves the decision to its neighbor, and must once it has told the others that it has its pair. A
        swapping processor can count from the oldest birth if it knows every pair on one side. Its neighbor across the
        missing hop answers for the other side.
        """
        start_ns = attempt.start_ns - self._timeline.network_offset_ns
        if not isinstance(attempt, SwapAttempt):
            return (attempt.birth_ns if attempt.halves else start_ns) + self._host.testbed.lifetime_ns
        if attempt.halves and attempt.joined_births:
            start_ns = min(attempt.birth_ns, *attempt.joined_births.values())
        cutoffs_ns = attempt.stop.hop_cutoffs_ns
        cutoff_ns = min(cutoffs_ns[link] for link in cutoffs_ns if link not in attempt.halves)
        return start_ns + cutoff_ns - self._compute_excess_ns(attempt)
