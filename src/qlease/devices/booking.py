"""How a multi-hop operation gets one start time on every link of its route.

A `Probe` from one end collects the links' calendars. The other end, once it is ready too, picks the first period that
is free on all of them and sends a `Booking` back. Until that time the operation holds no slot and no pair.
"""

from functools import partial

from qlease.devices.attempt import Attempt, EndAttempt, SwapAttempt
from qlease.devices.attempt_table import AttemptTable
from qlease.devices.calendar import Calendar, compute_period_ns, find_free_period
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.messages import Booking, Probe
from qlease.model.node import MILLISECOND
from qlease.model.reports import ATTEMPT_COUNT, Outcome
from qlease.model.timing import RouteTiming, compute_route_timing

# Subtracted from the priority of a booked request, which goes before every one-hop request.
BOOKED_PRIORITY_OFFSET = 1 << 60
MAX_CACHED_ROUTES = 4096


class BookingAgent:
    """The booking protocol at one processor."""

    def __init__(self, host: DeviceHost, processor: int, table: AttemptTable) -> None:
        settings = host.layout.settings
        self._host = host
        self._timeline = host.timeline
        self._table = table
        self._period_ns = compute_period_ns(host.testbed, settings.calendar_slack)
        self._calendar = Calendar(host.testbed, processor, self._period_ns, settings.calendar_slack)
        self._margin_ns = host.testbed.scale(settings.latency_margin_ms * MILLISECOND)
        self._is_greedy = settings.policy == "greedy"
        # Periods between the start of one hop and the next.
        self._stride = int(settings.swapping == "sequential")
        self._ready_peers: set[int] = set()
        self._timings: dict[tuple[int, ...], RouteTiming] = {}

    def start_attempt(self, attempt: EndAttempt) -> None:
        """Announce that this end is ready. On a retry both ends are known to be, and the first end probes."""
        is_retry = attempt.key % ATTEMPT_COUNT > 0
        if not (is_retry and attempt.position):
            is_peer_ready = is_retry or attempt.attempt_id in self._ready_peers
            self._ready_peers.discard(attempt.attempt_id)
            step = -1 if attempt.position else 1
            route, first_period = attempt.route, self._advance_calendar()
            self._pass_probe(
                Probe(
                    0,
                    0,
                    attempt.run.number,
                    attempt.key,
                    route,
                    attempt.position,
                    step,
                    is_peer_ready,
                    first_period,
                    b"",
                )
            )

    def handle_probe(self, probe: Probe) -> None:
        if 0 < probe.position < len(probe.route) - 1:
            self._advance_calendar()
            self._pass_probe(probe)
            return
        if probe.run not in self._host.runs:
            self._host.defer(probe.run, partial(self.handle_probe, probe))
            return
        attempt_id = probe.run << KEY_BITS | probe.key
        attempt = self._table.attempts.get(attempt_id)
        if attempt is None:
            self._ready_peers.add(attempt_id)
        # When two probes cross, only the first end books.
        elif probe.is_receiver_ready or probe.position == 0:
            self._accept_booking(attempt, self._choose_booking(attempt, probe))

    def handle_booking(self, booking: Booking) -> None:
        run = self._host.runs.get(booking.run)
        if run is None:
            self._host.defer(booking.run, partial(self.handle_booking, booking))
            return
        table, route, position = self._table, booking.route, booking.position
        attempt_id = booking.run << KEY_BITS | booking.key
        self._advance_calendar()
        if 0 < position < len(route) - 1:
            ports = (table.neighbor_ports[route[position - 1]], table.neighbor_ports[route[position + 1]])
            table.attempts[attempt_id] = swap = SwapAttempt(run, booking.key, route, position, ports)
            onward = ports[booking.step > 0]
            period = booking.period + self._stride * swap.get_hop(onward)
            if booking.is_refusable and self._calendar.get_busy_mask(onward.link, period, 2) & 1:
                table.abort(swap, Outcome.BOOKING_CONFLICT)
        if (attempt := table.attempts.get(attempt_id)) is not None:
            self._accept_booking(attempt, booking)

    def handle_half(self, attempt: Attempt) -> None:
        """Take the steps that wait for a pair: the next hop of a sequential swap, and the timeout of `greedy`."""
        if len(attempt.halves) == 1:
            if self._stride and len(attempt.ports) == 2:
                self._table.request_pair(attempt, attempt.ports[1])
            if self._is_greedy:
                cutoff_ns = attempt.birth_ns + self._get_timing(attempt.route).generation_window_ns
                self._timeline.schedule(cutoff_ns, self._check_cutoff, attempt)

    def release_booking(self, attempt: Attempt) -> None:
        self._set_booked(attempt, False)

    def stop_run(self, run: int) -> None:
        self._ready_peers = {attempt_id for attempt_id in self._ready_peers if attempt_id >> KEY_BITS != run}

    def _advance_calendar(self) -> int:
        period = (self._timeline.now_ns + self._timeline.network_offset_ns) // self._period_ns
        self._calendar.advance_to(period)
        return period

    def _get_timing(self, route: tuple[int, ...]) -> RouteTiming:
        timing = self._timings.get(route)
        if timing is None:
            if len(self._timings) >= MAX_CACHED_ROUTES:
                self._timings.clear()
            timing = self._timings[route] = compute_route_timing(self._host.testbed, route, self._margin_ns)
        return timing

    def _add_busy_periods(self, probe: Probe, link: int, hop: int) -> int:
        link_count = 2 if 0 < probe.position < len(probe.route) - 1 else 1
        busy_mask = self._calendar.get_busy_mask(link, probe.first_period + self._stride * hop, link_count)
        return busy_mask | int.from_bytes(probe.busy_mask, "little")

    def _pass_probe(self, probe: Probe) -> None:
        position = probe.position + probe.step
        port = self._table.neighbor_ports[probe.route[position]]
        busy_mask = self._add_busy_periods(probe, port.link, min(position, probe.position))
        probe.busy_mask = busy_mask.to_bytes((busy_mask.bit_length() + 7) // 8, "little")
        probe.link, probe.side, probe.position = port.link, 1 - port.side, position
        port.send_to_neighbor(port.delay_ns, probe)

    def _choose_booking(self, attempt: Attempt, probe: Probe) -> Booking:
        now_ns = self._timeline.now_ns + self._timeline.network_offset_ns
        period = max(self._advance_calendar(), probe.first_period)
        if not self._is_greedy:
            port = attempt.ports[0]
            busy_mask = self._add_busy_periods(probe, port.link, attempt.get_hop(port))
            # Two bookings that refused each other must not pick the same period again.
            skipped_count = self._host.random.randrange(min(attempt.key % ATTEMPT_COUNT, 3) + 1)
            period += find_free_period(busy_mask >> (period - probe.first_period), skipped_count)
        timing = self._get_timing(attempt.route)
        start_ns = max(period * self._period_ns, now_ns)
        # A refusal must reach every processor before any of them asks for a pair.
        is_refusable = start_ns - now_ns > 3 * timing.propagation_ns + self._margin_ns
        cutoff_ns = start_ns + timing.generation_window_ns
        return Booking(
            0,
            0,
            probe.run,
            probe.key,
            probe.route,
            probe.position,
            -probe.step,
            period,
            start_ns,
            cutoff_ns,
            is_refusable,
        )

    def _accept_booking(self, attempt: Attempt, booking: Booking) -> None:
        timeline, offset_ns = self._timeline, self._timeline.network_offset_ns
        delay_ns = max(port.delay_ns for port in attempt.ports)
        if self._is_greedy:
            # Each link serves requests in the order in which they reach it.
            self._request_pairs((attempt, timeline.now_ns + offset_ns))
        else:
            attempt.period = booking.period
            self._set_booked(attempt, True)
            priority = booking.cutoff_ns - BOOKED_PRIORITY_OFFSET
            timeline.schedule(booking.start_ns - offset_ns - delay_ns, self._request_pairs, (attempt, priority))
            timeline.schedule(booking.cutoff_ns - offset_ns + delay_ns, self._check_cutoff, attempt)
        booking.position += booking.step
        if 0 <= booking.position < len(booking.route):
            port = self._table.neighbor_ports[booking.route[booking.position]]
            booking.link, booking.side = port.link, 1 - port.side
            port.send_to_neighbor(port.delay_ns, booking)

    def _set_booked(self, attempt: Attempt, is_booked: bool) -> None:
        if attempt.period is not None:
            for port in attempt.ports:
                self._calendar.set_booked(port.link, attempt.period + self._stride * attempt.get_hop(port), is_booked)

    def _request_pairs(self, item: tuple[Attempt, int]) -> None:
        attempt, priority = item
        if self._table.is_open(attempt):
            attempt.priority = priority
            for port in attempt.ports[: 1 if self._stride else 2]:
                self._table.request_pair(attempt, port)

    def _check_cutoff(self, attempt: Attempt) -> None:
        """Abort if a pair is missing. An end that has its pair has told the others, so it must wait for them."""
        if attempt.is_measured or not self._table.is_open(attempt):
            return
        expiry_ns = attempt.birth_ns + self._host.testbed.lifetime_ns
        if len(attempt.halves) < len(attempt.ports) or self._timeline.now_ns >= expiry_ns:
            self._table.abort(attempt, Outcome.ROUTE_TIMEOUT)
        else:
            self._timeline.schedule(expiry_ns, self._check_cutoff, attempt)
