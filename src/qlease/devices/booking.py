"""The steps of a multi-hop attempt that every claim protocol shares.

Each end sends a `Probe` when it is ready. The end that learns that both are ready claims the route, in the way that a
subclass defines, and a `Booking` tells every processor when to request its pairs. Until then the attempt holds no slot.
"""

from abc import ABC, abstractmethod
from functools import partial

from qlease.devices.attempt import Attempt, EndAttempt, Route, SwapAttempt
from qlease.devices.attempt_table import AttemptTable
from qlease.devices.host import KEY_BITS, DeviceHost, Run
from qlease.devices.messages import Booking, Probe, RouteMessage
from qlease.model.node import MILLISECOND
from qlease.model.reports import ATTEMPT_COUNT, Outcome
from qlease.model.timing import RouteTiming, compute_route_timing

# Subtracted from the priority of a booked request, which goes before every one-hop request.
BOOKED_PRIORITY_OFFSET = 1 << 60
# A request's priority is its start plus this share of its route's window. Urgent routes go first, but with the whole
# window later bookings would fill the slots that an earlier one needs.
PRIORITY_WINDOW_SHARE = 0.5
MAX_CACHED_ROUTES = 4096


class BookingAgent(ABC):
    """The claim protocol at one processor."""

    def __init__(self, host: DeviceHost, table: AttemptTable) -> None:
        settings = host.layout.settings
        self._host = host
        self._timeline = host.timeline
        self._table = table
        self._margin_ns = host.testbed.scale(settings.latency_margin_ms * MILLISECOND)
        self._is_sequential = settings.swapping == "sequential"
        self._ready_peers: set[int] = set()
        self._timings: dict[Route, RouteTiming] = {}

    def start_attempt(self, attempt: EndAttempt) -> None:
        """Announce that this end is ready.

        On a retry both ends are known to be, and the first end probes. The last end answers only a probe that
        overtook the abort on another route.
        """
        is_retry = attempt.key % ATTEMPT_COUNT > 0
        has_probe = attempt.attempt_id in self._ready_peers
        if has_probe or not (is_retry and attempt.position):
            self._ready_peers.discard(attempt.attempt_id)
            self._table.set_route(attempt, self._choose_route(attempt))
            step = -1 if attempt.position else 1
            self._pass_probe(
                Probe(
                    0, 0, attempt.run.number, attempt.key, attempt.route, attempt.position, step, is_retry or has_probe
                )
            )

    def handle_probe(self, probe: Probe) -> None:
        if probe.is_at_swap:
            self._pass_probe(probe)
            return
        if probe.run not in self._host.runs:
            self._host.defer(probe.run, partial(self.handle_probe, probe))
            return
        attempt_id = probe.run << KEY_BITS | probe.key
        attempt = self._table.attempts.get(attempt_id)
        if not isinstance(attempt, EndAttempt):
            self._ready_peers.add(attempt_id)
        # When two probes cross, only the first end claims.
        elif probe.is_receiver_ready or probe.position == 0:
            self._table.set_route(attempt, probe.route)
            self._claim_route(attempt, probe)

    def handle_booking(self, booking: Booking) -> None:
        run = self._host.runs.get(booking.run)
        if run is None:
            self._host.defer(booking.run, partial(self.handle_booking, booking))
        elif (attempt := self._join_route(run, booking)) is not None:
            self._accept_booking(attempt, booking)

    def handle_half(self, attempt: Attempt, link: int) -> None:
        """Take the steps that wait for the pair of `link`."""
        if self._is_sequential and len(attempt.halves) < len(attempt.ports):
            self._table.request_booked_pair(attempt, attempt.ports[1])

    @abstractmethod
    def release_booking(self, attempt: Attempt) -> None:
        """Free what an aborted attempt has claimed."""

    def stop_run(self, run: int) -> None:
        self._ready_peers = {attempt_id for attempt_id in self._ready_peers if attempt_id >> KEY_BITS != run}

    @abstractmethod
    def _claim_route(self, attempt: EndAttempt, probe: Probe) -> None:
        """Start the claim, at the end that `probe` has told that both ends are ready."""

    def _choose_route(self, attempt: EndAttempt) -> Route:
        return attempt.route

    def _pass_probe(self, probe: Probe) -> None:
        self._pass_message(probe)

    def _pass_message(self, message: RouteMessage) -> None:
        """Send `message` to the next processor of its route, if there is one."""
        message.position += message.step
        if 0 <= message.position < len(message.route):
            port = self._table.neighbor_ports[message.route[message.position]]
            message.link, message.side = port.link, 1 - port.side
            port.send_to_neighbor(port.delay_ns, message)

    def _join_route(self, run: Run, message: RouteMessage) -> Attempt | None:
        """Return this processor's attempt on the route of `message`, or None if an end has closed it."""
        table, route, position = self._table, message.route, message.position
        attempt_id = run.number << KEY_BITS | message.key
        if message.is_at_swap:
            ports = (table.neighbor_ports[route[position - 1]], table.neighbor_ports[route[position + 1]])
            table.attempts[attempt_id] = SwapAttempt(run, message.key, route, position, ports)
        attempt = table.attempts.get(attempt_id)
        if isinstance(attempt, EndAttempt):
            table.set_route(attempt, route)
        return attempt

    def _get_timing(self, route: Route) -> RouteTiming:
        timing = self._timings.get(route)
        if timing is None:
            if len(self._timings) >= MAX_CACHED_ROUTES:
                self._timings.clear()
            timing = self._timings[route] = compute_route_timing(self._host.testbed, route, self._margin_ns)
        return timing

    def _read_network_time_ns(self) -> int:
        return self._timeline.now_ns + self._timeline.network_offset_ns

    def _start_booking(self, attempt: Attempt, start_ns: int, period: int = 0, is_refusable: bool = False) -> None:
        step = -1 if attempt.position else 1
        run, route = attempt.run.number, attempt.route
        booking = Booking(0, 0, run, attempt.key, route, attempt.position, step, period, start_ns, is_refusable)
        self._accept_booking(attempt, booking)

    def _accept_booking(self, attempt: Attempt, booking: Booking) -> None:
        self._schedule_requests((attempt, booking.start_ns))
        self._pass_message(booking)

    def _schedule_requests(self, item: tuple[Attempt, int]) -> None:
        """Have the requests of an attempt reach the generators at its start, in network time."""
        attempt, start_ns = item
        due_ns = start_ns - self._timeline.network_offset_ns - attempt.ports[0].delay_ns
        self._timeline.schedule(due_ns, self._start_generation, item)

    def _start_generation(self, item: tuple[Attempt, int]) -> None:
        attempt, start_ns = item
        if self._table.is_open(attempt):
            timing = self._get_timing(attempt.route)
            due_ns = start_ns + int(PRIORITY_WINDOW_SHARE * timing.generation_window_ns)
            self._request_pairs(attempt, due_ns - BOOKED_PRIORITY_OFFSET)
            cutoff_ns = start_ns - self._timeline.network_offset_ns + timing.cutoffs_ns[attempt.position]
            self._timeline.schedule(cutoff_ns, self._check_cutoff, attempt)

    def _request_pairs(self, attempt: Attempt, priority: int) -> None:
        attempt.priority = priority
        for port in attempt.ports[: 1 if self._is_sequential else 2]:
            self._table.request_booked_pair(attempt, port)

    def _check_cutoff(self, attempt: Attempt) -> None:
        """Abort if a pair is missing. An end that has its pair has told the others, so it must wait for them."""
        if attempt.is_measured or not self._table.is_open(attempt):
            return
        expiry_ns = attempt.birth_ns + self._host.testbed.lifetime_ns
        if len(attempt.halves) < len(attempt.ports) or self._timeline.now_ns >= expiry_ns:
            self._table.abort(attempt, Outcome.ROUTE_TIMEOUT)
        else:
            self._timeline.schedule(expiry_ns, self._check_cutoff, attempt)
