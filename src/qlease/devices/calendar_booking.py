"""The `calendar-release` and `calendar` claim protocols.

A `Probe` collects the calendars of the route's links, and the end that receives it books the first period that is free
on all of them. With `calendar-release`, a processor releases a booking just before its start if a link is behind.
"""

from qlease.devices.attempt import Attempt, EndAttempt, Route
from qlease.devices.attempt_table import AttemptTable
from qlease.devices.booking import MAX_CACHED_ROUTES, BookingAgent
from qlease.devices.calendar import Calendar, compute_period_ns, find_free_period
from qlease.devices.host import DeviceHost
from qlease.devices.messages import Booking, Probe
from qlease.devices.throttle import CYCLE_LENGTH, compute_closed_mask
from qlease.model.reports import ATTEMPT_COUNT, Outcome

# A link is behind when its unserved bookings need this share of the pair lifetime, and number at least the minimum.
BACKLOG_LIFETIME_SHARE = 0.2
MIN_BACKLOG_LIMIT = 2
# Later attempts of an operation are never released, so a long route cannot starve.
RELEASABLE_ATTEMPT_COUNT = 4
# After a conflict, a booking skips up to this many free periods.
MAX_SKIPPED_PERIODS = 3


class CalendarAgent(BookingAgent):
    def __init__(self, host: DeviceHost, processor: int, table: AttemptTable) -> None:
        super().__init__(host, table)
        settings, testbed = host.layout.settings, host.testbed
        self._period_ns = compute_period_ns(testbed, settings.calendar_slack)
        self._calendar = Calendar(testbed, processor, self._period_ns, settings.calendar_slack)
        # Periods between the start of one hop and the next.
        self._stride = int(self._is_sequential)
        # A sequential hop is requested before its neighbor is ready, so its requests do not measure a backlog.
        self._should_release = settings.claim_protocol == "calendar-release" and not self._is_sequential
        backlog_ns = BACKLOG_LIFETIME_SHARE * testbed.lifetime_ns
        self._backlog_limits = {
            link: max(MIN_BACKLOG_LIMIT, round(backlog_ns / testbed.links[link].mean_generation_ns))
            for link in table.ports
        }
        self._last_starts_ns: dict[Route, int] = {}

    def release_booking(self, attempt: Attempt) -> None:
        self._set_booked(attempt, False)

    def _choose_route(self, attempt: EndAttempt) -> Route:
        """Return the route whose latest booking is earliest. Its calendars are probably the shortest."""
        if len(attempt.routes) == 1:
            return attempt.route
        starts_ns = self._last_starts_ns
        route = min(attempt.routes, key=lambda route: starts_ns.get(route, 0))
        self._record_start(route, max(starts_ns.get(route, 0), self._read_network_time_ns()) + self._period_ns)
        return route

    def _record_start(self, route: Route, start_ns: int) -> None:
        if len(self._last_starts_ns) >= MAX_CACHED_ROUTES:
            self._last_starts_ns.clear()
        self._last_starts_ns[route] = start_ns

    def _advance_calendar(self) -> int:
        period = self._read_network_time_ns() // self._period_ns
        self._calendar.advance_to(period)
        return period

    def _add_busy_periods(self, probe: Probe, link: int, hop: int) -> int:
        first_period = probe.first_period + self._stride * hop
        busy_mask = self._calendar.get_busy_mask(link, first_period, 2 if probe.is_at_swap else 1)
        return busy_mask | int.from_bytes(probe.busy_mask, "little")

    def _pass_probe(self, probe: Probe) -> None:
        # Any other probe only announces that the first end is ready.
        if probe.is_receiver_ready or probe.step < 0:
            period = self._advance_calendar()
            if not probe.is_at_swap:
                probe.first_period = period
            position = probe.position + probe.step
            link = self._table.neighbor_ports[probe.route[position]].link
            busy_mask = self._add_busy_periods(probe, link, min(position, probe.position))
            probe.busy_mask = busy_mask.to_bytes((busy_mask.bit_length() + 7) // 8, "little")
            probe.throttle_level = max(probe.throttle_level, self._host.throttle.level)
        self._pass_message(probe)

    def _claim_route(self, attempt: EndAttempt, probe: Probe) -> None:
        now_ns, port = self._read_network_time_ns(), attempt.ports[0]
        period = max(self._advance_calendar(), probe.first_period)
        busy_mask = self._add_busy_periods(probe, port.link, attempt.get_hop(port)) >> (period - probe.first_period)
        if level := max(probe.throttle_level, self._host.throttle.level):
            busy_mask |= compute_closed_mask(level, period, busy_mask.bit_length() + 2 * CYCLE_LENGTH)
        # Two bookings that refused each other must not pick the same period again.
        skipped_count = self._host.random.randrange(min(attempt.key % ATTEMPT_COUNT, MAX_SKIPPED_PERIODS) + 1)
        period += find_free_period(busy_mask, skipped_count)
        start_ns = max(period * self._period_ns, now_ns)
        # A refusal must reach every processor before any of them requests a pair.
        is_refusable = start_ns - now_ns > 3 * self._get_timing(attempt.route).propagation_ns + self._margin_ns
        self._start_booking(attempt, start_ns, period, is_refusable)

    def _accept_booking(self, attempt: Attempt, booking: Booking) -> None:
        self._advance_calendar()
        if isinstance(attempt, EndAttempt):
            self._record_start(attempt.route, booking.start_ns)
        elif booking.is_refusable and self._is_period_taken(attempt, booking):
            self._table.abort(attempt, Outcome.BOOKING_CONFLICT)
            return
        attempt.period = booking.period
        self._set_booked(attempt, True)
        super()._accept_booking(attempt, booking)

    def _schedule_requests(self, item: tuple[Attempt, int]) -> None:
        attempt, start_ns = item
        if self._should_release and attempt.key % ATTEMPT_COUNT < RELEASABLE_ATTEMPT_COUNT:
            # The abort must reach the farther end before the requests leave there.
            lead_ns = self._get_timing(attempt.route).reaches_ns[attempt.position] + attempt.ports[0].delay_ns
            check_ns = start_ns - self._timeline.network_offset_ns - lead_ns
            if check_ns > self._timeline.now_ns:
                self._timeline.schedule(check_ns, self._check_backlog, item)
                return
        super()._schedule_requests(item)

    def _is_period_taken(self, attempt: Attempt, booking: Booking) -> bool:
        onward = attempt.ports[booking.step > 0]
        period = booking.period + self._stride * attempt.get_hop(onward)
        return bool(self._calendar.get_busy_mask(onward.link, period, 2) & 1)

    def _check_backlog(self, item: tuple[Attempt, int]) -> None:
        attempt = item[0]
        if not self._table.is_open(attempt):
            return
        for port in attempt.ports:
            if len(port.booked_priorities) >= self._backlog_limits[port.link]:
                self._table.abort(attempt, Outcome.BOOKING_CONFLICT)
                return
        super()._schedule_requests(item)

    def _set_booked(self, attempt: Attempt, is_booked: bool) -> None:
        if attempt.period is not None:
            for port in attempt.ports:
                self._calendar.set_booked(port.link, attempt.period + self._stride * attempt.get_hop(port), is_booked)
