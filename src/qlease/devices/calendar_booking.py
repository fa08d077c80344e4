"""The `calendar-release` and `calendar` claim protocols.

A `Probe` collects the calendars of the route's links, and the end that receives it books a period that is free on all
of them. With `calendar-release`, a processor releases a booking just before its start if a link is behind, and spaces
its bookings further apart where that cannot prevent waste. See journal/long-routes-on-small-hosts.md.

On a route that needs a claim, the `Claim` collects the calendars again, and no processor refuses its booking.
"""

from operator import attrgetter

from qlease.devices.attempt import ABORTED, BOOKED, Attempt, EndAttempt
from qlease.devices.booking import BookingAgent
from qlease.devices.calendar import (
    PERIODS_PER_GENERATION,
    Calendar,
    compute_period_ns,
    find_free_period,
)
from qlease.devices.host import DeviceHost
from qlease.devices.joining import Joiner
from qlease.devices.messages import Booking, Probe
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.route_stop import RouteStop
from qlease.devices.slots import Port
from qlease.devices.teleportation import Teleporter
from qlease.model.calendar import RELEASABLE_ATTEMPT_COUNT, compute_backlog_limit
from qlease.protocol.reports import ATTEMPT_COUNT, Outcome

# The later a release would arrive, the less it saves. Between these transit times, in mean generation times, the
# *slowness* of the network goes from 0 to 1, and spacing takes over from releases and refusals.
SLOW_TRANSIT_RANGE = (3, 6)
# On a slow network the spacing grows by this share, and by this many times the share of pairs that missed their window.
SLOW_STRETCH = 0.8
LATENESS_GAIN = 5
AVERAGED_BOOKING_COUNT = 128
# Bookings go before one-hop requests, so while this many of those wait at a link, bookings are spaced by this factor.
SPACING_BACKLOG = 3
SPACING_STRETCH = 2.5
# While one-hop requests wait for a hub's slots, bookings get this share of their usual capacity there.
HUB_SLOT_SHARE = 0.6
# A booking that starts too soon to be refused without waste is refused only at a link that has this many.
CONFLICT_BOOKING_COUNT = 2
# With this many busy periods a route is contended, and its bookings start late enough to be refused without waste.
CONTENDED_PERIOD_COUNT = 4 * PERIODS_PER_GENERATION
# Such a booking starts this many transit times beyond the events that are computed already, less the slowness.
LEAD_TRANSIT_COUNT = 2.5
# Others see the same free periods until a booking has really crossed its route. So it skips free periods at random, for
# up to this share of its transit time. A link that is full nonetheless counts it in a later interval.
SKIPPED_TRANSIT_SHARE = 0.7
MAX_SHIFT_PERIODS = 8 * PERIODS_PER_GENERATION

_get_one_hop_count = attrgetter("one_hop_count")
_get_last_start_ns = attrgetter("last_start_ns")


class CalendarAgent(BookingAgent):
    """`_intervals` has, by link and attempt ID, the first period and the width of each unserved booking."""

    def __init__(self, host: DeviceHost, table: OpenAttempts, teleporter: Teleporter, joiner: Joiner) -> None:
        super().__init__(host, table, teleporter, joiner)
        settings, testbed = host.layout.settings, host.testbed
        self._period_ns = compute_period_ns(testbed)
        self._calendar = Calendar(testbed, table.processor, self._period_ns, settings.calendar_slack)
        self._intervals: dict[int, dict[int, tuple[int, int]]] = {link: {} for link in table.ports}
        # Periods between the start of one hop and the next.
        self._stride = self._is_sequential * round(settings.calendar_slack * PERIODS_PER_GENERATION)
        # A sequential hop is requested before its neighbor is ready, so its requests do not measure a backlog.
        self._should_release = settings.claim_protocol == "calendar-release" and not self._is_sequential
        self._backlog_limits = {link: compute_backlog_limit(testbed, link) for link in table.ports}
        self._generation_ns = {link: testbed.links[link].mean_generation_ns for link in table.ports}
        self._late_share = self._transit_ns = self._slowness = 0.0
        self._stretch = 1.0
        self._slot_count = testbed.processors[table.processor].communication_qubits

    def _release_link(self, attempt: Attempt, port: Port, time_ns: int) -> None:
        intervals = self._intervals[port.link]
        if (interval := intervals.pop(attempt.attempt_id, None)) is None:
            return
        is_aborted = attempt.state == ABORTED
        # An interval that was used stays booked while others wait, or they would start before their turn.
        if is_aborted or not intervals:
            self._calendar.set_booked(port.link, *interval, False)
        if self._should_release and attempt.stop.is_reliable and (attempt.halves or not is_aborted):
            is_late = time_ns - attempt.start_ns > attempt.stop.window_ns
            self._late_share += (is_late - self._late_share) / AVERAGED_BOOKING_COUNT

    def _update_stretch(self, transit_ns: int) -> None:
        self._transit_ns += (transit_ns - self._transit_ns) / 8
        low, high = SLOW_TRANSIT_RANGE
        share = (self._transit_ns / (PERIODS_PER_GENERATION * self._period_ns) - low) / (high - low)
        self._slowness = slowness = min(max(share, 0), 1)
        self._stretch = (1 + SLOW_STRETCH * slowness) * (1 + max(LATENESS_GAIN * slowness, 1) * self._late_share)

    def _get_period(self, stop: RouteStop, port: Port, first_period: int) -> int:
        return first_period + (self._stride and self._stride * stop.count_earlier_hops(port))

    def _compute_width(self, port: Port) -> int:
        stretch = max(self._stretch, self._host.throttle.stretch)
        if port.count_one_hop_backlog() >= SPACING_BACKLOG:
            stretch = max(stretch, SPACING_STRETCH)
        return self._calendar.compute_width(port.link, stretch)

    def _has_slot_backlog(self) -> bool:
        """Return whether one-hop requests queue for the slots of a hub, where few wait at any single link."""
        ports = self._table.ports.values()
        return self._calendar.books_slots and sum(map(_get_one_hop_count, ports)) >= self._slot_count

    def _choose_route(self, attempt: EndAttempt, time_ns: int) -> RouteStop:
        """Return the route whose latest booking is earliest. Its calendars are probably the shortest."""
        stop = min(attempt.alternatives, key=_get_last_start_ns)
        stop.last_start_ns = max(stop.last_start_ns, time_ns) + PERIODS_PER_GENERATION * self._period_ns
        return stop

    def _pass_probe(self, probe: Probe) -> None:
        stop = self._table.stops[probe.route]
        if len(stop.ports) == 1:
            probe.first_period = probe.time_ns // self._period_ns
        busy_mask = self._read_calendars(stop, probe)
        probe.busy_mask = busy_mask.to_bytes(busy_mask.bit_length() + 7 >> 3)
        self._table.pass_message(probe)

    def _read_calendars(self, stop: RouteStop, probe: Probe) -> int:
        """Return the busy periods of the route up to here. They follow the last heralds, so `probe` then does too."""
        busy_mask = int.from_bytes(probe.busy_mask)
        slot_share = HUB_SLOT_SHARE if self._has_slot_backlog() else 1
        for port in stop.ports:
            if port.herald_ns > probe.time_ns:
                probe.time_ns = port.herald_ns
            if port.count_one_hop_backlog() > 0:
                probe.has_backlog = True
            period = self._get_period(stop, port, probe.first_period)
            busy_mask |= self._calendar.get_busy_mask(
                port.link, period, self._compute_width(port), len(stop.ports), slot_share
            )
        return busy_mask

    def _book_route(self, attempt: EndAttempt, probe: Probe) -> None:
        stop = attempt.stop
        busy_mask = self._read_calendars(stop, probe)
        # A link with other work moves on while the booking is really on its way.
        time_ns = probe.time_ns + probe.has_backlog * attempt.transit_ns
        # A refusal must reach every processor before any of them has computed its request.
        computed_ns = max(probe.time_ns, self._events.horizon_ns) if attempt.transit_ns else probe.time_ns
        lead_ns = round((LEAD_TRANSIT_COUNT - self._slowness) * attempt.transit_ns)
        refusable_ns = computed_ns + stop.propagation_ns + lead_ns
        max_skipped_count = 0
        if busy_mask.bit_count() >= CONTENDED_PERIOD_COUNT and not stop.needs_claim:
            time_ns = refusable_ns
            max_skipped_count = round(SKIPPED_TRANSIT_SHARE * attempt.transit_ns) // self._period_ns
        # Two bookings that refused each other must not pick the same period again.
        if attempt.last_outcome == Outcome.BOOKING_CONFLICT and not stop.needs_claim:
            max_skipped_count = max(max_skipped_count, PERIODS_PER_GENERATION * (attempt.key % ATTEMPT_COUNT))
        earliest_ns = self._compute_earliest_start_ns(attempt, time_ns)
        period = earliest_ns // self._period_ns
        skipped_count = max_skipped_count and self._host.random.randint(0, min(max_skipped_count, MAX_SHIFT_PERIODS))
        period += find_free_period(busy_mask >> period - probe.first_period, skipped_count)
        if stop.needs_claim:
            # Its slots are idle until the start, and a booking of a slow link may have been withdrawn since the claim.
            period = min(period, (earliest_ns + self._host.testbed.lifetime_ns) // self._period_ns)
        start_ns = max(period * self._period_ns, earliest_ns)
        is_refusable = start_ns > refusable_ns + stop.propagation_ns
        self._start_booking(attempt, probe.time_ns, start_ns, period, is_refusable)

    def _accept_booking(self, attempt: Attempt, booking: Booking) -> None:
        stop, calendar = attempt.stop, self._calendar
        calendar.advance_to(min(self._events.real_ns, booking.time_ns) // self._period_ns)
        if len(stop.ports) == 1:
            stop.last_start_ns = booking.start_ns
        elif not stop.needs_claim and self._has_conflict(stop, booking):
            self._table.abort(attempt, Outcome.BOOKING_CONFLICT, booking.time_ns)
            return
        if self._should_release:
            self._update_stretch(booking.transit_ns)
        for port in stop.ports:
            width = self._compute_width(port)
            period = self._get_period(stop, port, booking.period)
            period += find_free_period(calendar.get_busy_mask(port.link, period, width, 1), 0)
            self._intervals[port.link][attempt.attempt_id] = (period, width)
            calendar.set_booked(port.link, period, width, True)
        BookingAgent._accept_booking(self, attempt, booking)

    def _has_conflict(self, stop: RouteStop, booking: Booking) -> bool:
        """Return whether others have filled the next link since the probe."""
        port = stop.ports[booking.step > 0]
        period = self._get_period(stop, port, booking.period)
        if not booking.is_refusable and len(self._intervals[port.link]) < CONFLICT_BOOKING_COUNT:
            return self._calendar.is_out_of_slots(period)
        shift = find_free_period(self._calendar.get_busy_mask(port.link, period, self._compute_width(port), 2), 0)
        return shift > self._slowness * MAX_SHIFT_PERIODS

    def _schedule_start(self, attempt: Attempt, time_ns: int) -> None:
        if self._should_release and (check_ns := self._compute_check_ns(attempt)) > time_ns:
            self._events.schedule(check_ns, self._check_backlog, attempt)
        else:
            BookingAgent._schedule_start(self, attempt, time_ns)

    def _compute_check_ns(self, attempt: Attempt) -> int:
        """Return the last time at which an abort reaches the farther end before that end's request leaves."""
        stop = attempt.stop
        return attempt.start_ns - 3 * stop.max_delay_ns - stop.reach_ns - attempt.transit_ns

    def _check_backlog(self, attempt: Attempt) -> None:
        if attempt.state == BOOKED and attempt.key % ATTEMPT_COUNT < RELEASABLE_ATTEMPT_COUNT:
            for port in attempt.stop.ports:
                # A slow network brings the check forward, and the link catches up at about half its rate.
                served_count = round(self._slowness * attempt.transit_ns / 2 / self._generation_ns[port.link])
                if len(port.bookings) - port.in_flight_count - served_count >= self._backlog_limits[port.link]:
                    check_ns = max(self._compute_check_ns(attempt), *[port.herald_ns for port in attempt.stop.ports])
                    self._table.abort(attempt, Outcome.BOOKING_CONFLICT, check_ns)
                    return
        BookingAgent._schedule_start(self, attempt, 0)
