"""The `calendar-release` and `calendar` claim protocols.

A `Probe` collects the calendars of the route's links, and the end that receives it books the first period that is free
on all of them. With `calendar-release`, a processor releases a booking just before its start if it is behind, and
closes periods of its calendars if that happens often.
"""

from operator import attrgetter

from qlease.devices.attempt import Attempt, EndAttempt
from qlease.devices.attempt_table import AttemptTable
from qlease.devices.booking import BookingAgent
from qlease.devices.calendar import Calendar, compute_period_ns, find_free_period
from qlease.devices.host import DeviceHost
from qlease.devices.messages import Booking, Probe
from qlease.devices.route_stop import RouteStop
from qlease.devices.slots import Port
from qlease.devices.throttle import CYCLE_LENGTH, Throttle, compute_closed_mask
from qlease.model.reports import ATTEMPT_COUNT, Outcome

# A link is behind when its unserved bookings need this share of the pair lifetime, and number at least the minimum.
BACKLOG_LIFETIME_SHARE = 0.2
MIN_BACKLOG_LIMIT = 2
# A processor is also behind when its links together have this many unserved bookings per slot.
BACKLOG_PER_SLOT = 1.25
# A processor closes periods until it is behind at this share of its bookings.
BEHIND_SHARE = 0.15
BEHIND_THROTTLE_STEP = 0.04
# Bookings go before one-hop requests, so while this many of those wait at a link, bookings get every second period.
SPACING_BACKLOG = 3
# Later attempts of an operation are never released, so a long route cannot starve.
RELEASABLE_ATTEMPT_COUNT = 4
# After a conflict, a booking skips up to this many free periods.
MAX_SKIPPED_PERIODS = 3

_get_last_start_ns = attrgetter("last_start_ns")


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
        self._backlogs = [port.booked_priorities for port in table.ports.values()]
        self._total_backlog_limit = BACKLOG_PER_SLOT * testbed.processors[processor].communication_qubits
        self._throttle = Throttle(0, BEHIND_THROTTLE_STEP, BEHIND_SHARE)

    def release_booking(self, attempt: Attempt) -> None:
        self._set_booked(attempt, False)

    def _choose_route(self, attempt: EndAttempt) -> RouteStop:
        """Return the route whose latest booking is earliest. Its calendars are probably the shortest."""
        stop = min(attempt.alternatives, key=_get_last_start_ns)
        stop.last_start_ns = max(stop.last_start_ns, self._read_network_time_ns()) + self._period_ns
        return stop

    def _pass_probe(self, probe: Probe) -> None:
        link_count = 2 if 0 < probe.position < len(probe.route) - 1 else 1
        if link_count == 1:
            probe.first_period = self._read_network_time_ns() // self._period_ns
        position = probe.position + probe.step
        port = self._table.neighbor_ports[probe.route[position]]
        first_period = probe.first_period
        if self._stride:
            first_period += min(position, probe.position)
        if busy_mask := self._get_busy_mask(port, first_period, link_count):
            busy_mask |= int.from_bytes(probe.busy_mask)
            probe.busy_mask = busy_mask.to_bytes(busy_mask.bit_length() + 7 >> 3)
        if self._throttle.level or self._host.throttle.level:
            probe.throttle_level = max(probe.throttle_level, self._throttle.level, self._host.throttle.level)
        self._table.pass_message(probe)

    def _get_busy_mask(self, port: Port, first_period: int, link_count: int) -> int:
        is_spaced = port.backlog - len(port.booked_priorities) >= SPACING_BACKLOG
        return self._calendar.get_busy_mask(port.link, first_period, link_count, is_spaced=is_spaced)

    def _claim_route(self, attempt: EndAttempt, probe: Probe) -> None:
        lead_ns, stop = self._compute_lead_ns(attempt), attempt.stop
        earliest_ns = self._read_network_time_ns() + lead_ns
        period, port = max(earliest_ns // self._period_ns, probe.first_period), stop.ports[0]
        busy_mask = self._get_busy_mask(port, period + self._stride * stop.get_hop(port), 1)
        busy_mask |= int.from_bytes(probe.busy_mask) >> (period - probe.first_period)
        if level := max(probe.throttle_level, self._throttle.level, self._host.throttle.level):
            busy_mask |= compute_closed_mask(level, period, busy_mask.bit_length() + 2 * CYCLE_LENGTH)
        # Two bookings that refused each other must not pick the same period again.
        retry_count = attempt.key % ATTEMPT_COUNT
        skipped_count = retry_count and self._host.random.randrange(min(retry_count, MAX_SKIPPED_PERIODS) + 1)
        period += find_free_period(busy_mask, skipped_count)
        start_ns = max(period * self._period_ns, earliest_ns)
        # A refusal must reach every processor before any of them requests a pair.
        is_refusable = start_ns - earliest_ns > 3 * stop.propagation_ns + 2 * lead_ns + self._host.margin_ns
        self._start_booking(attempt, start_ns, period, is_refusable)

    def _accept_booking(self, attempt: Attempt, booking: Booking) -> None:
        stop = attempt.stop
        self._calendar.advance_to(self._read_network_time_ns() // self._period_ns)
        if len(stop.ports) == 1:
            stop.last_start_ns = booking.start_ns
        elif booking.is_refusable:
            onward = stop.ports[booking.step > 0]
            period = booking.period + (self._stride and stop.get_hop(onward))
            if self._calendar.get_busy_mask(onward.link, period, 2) & 1:
                self._table.abort(attempt, Outcome.BOOKING_CONFLICT)
                return
        attempt.period = booking.period
        self._set_booked(attempt, True)
        BookingAgent._accept_booking(self, attempt, booking)

    def _schedule_start(self, attempt: Attempt) -> None:
        timeline = self._timeline
        lead_ns = attempt.stop.release_lead_ns + self._compute_lead_ns(attempt)
        check_ns = attempt.start_ns - timeline.network_offset_ns - lead_ns
        if self._should_release and check_ns > timeline.now_ns:
            timeline.schedule(check_ns, self._check_backlog, attempt)
        else:
            BookingAgent._schedule_start(self, attempt)

    def _check_backlog(self, attempt: Attempt) -> None:
        if not attempt.is_open:
            return
        is_behind = sum(map(len, self._backlogs)) >= self._total_backlog_limit
        for port in attempt.stop.ports:
            if len(port.booked_priorities) >= self._backlog_limits[port.link]:
                is_behind = True
        self._throttle.add_sample(is_behind)
        if is_behind and attempt.key % ATTEMPT_COUNT < RELEASABLE_ATTEMPT_COUNT and not attempt.halves:
            self._table.abort(attempt, Outcome.BOOKING_CONFLICT)
        else:
            BookingAgent._schedule_start(self, attempt)

    def _set_booked(self, attempt: Attempt, is_booked: bool) -> None:
        if (period := attempt.period) is not None:
            for port in attempt.stop.ports:
                self._calendar.set_booked(port.link, period + (self._stride and attempt.stop.get_hop(port)), is_booked)
