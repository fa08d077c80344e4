"""The open attempts of one processor, with the steps that every phase of the protocol shares."""

from collections import OrderedDict
from collections.abc import Callable

from qlease.devices.attempt import ABORTED, MEASURED, Attempt, EndAttempt
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.messages import Abort, Herald, PlanningMessage, RouteMessage
from qlease.devices.pause_log import PauseLog
from qlease.devices.route_stop import RouteStops
from qlease.devices.slots import Port, SlotPool, lends_on_demand
from qlease.devices.trace import SlotTrace
from qlease.protocol.reports import ATTEMPT_COUNT, AbortReport, Outcome

MAX_EARLY_ABORT_COUNT = 256


class OpenAttempts:
    """`attempts` is keyed by attempt ID, and `ports` by link.

    The processor sets `request_pairs`, `withdraw_attempt` and `get_pause_log` to those of its `PairSource`.
    """

    request_pairs: Callable[[EndAttempt, int, int], None]
    withdraw_attempt: Callable[[Attempt, int], None]
    get_pause_log: Callable[[Attempt], PauseLog]

    def __init__(self, host: DeviceHost, processor: int, ports: dict[int, Port], slots: SlotPool) -> None:
        self._host = host
        self.processor = processor
        self.ports = ports
        self.slots = slots
        self.neighbor_ports = {neighbor: ports[link] for neighbor, link in host.testbed.neighbors[processor].items()}
        self._lends_on_demand = lends_on_demand(host.testbed, processor)
        self._is_sequential = host.layout.settings.swapping == "sequential"
        self.stops = RouteStops(host.layout, host.testbed, processor, self.neighbor_ports)
        self.attempts: dict[int, Attempt] = {}
        # A herald can postpone a booking or a claim, so the abort of its attempt can arrive before it.
        self.early_abort_ids: OrderedDict[int, None] = OrderedDict()

    def get_attempt(self, message: RouteMessage) -> Attempt | None:
        return self.attempts.get(message.run << KEY_BITS | message.key)

    def pass_message(self, message: RouteMessage) -> None:
        """Send `message` to the next processor of its route, if there is one."""
        message.position = position = message.position + message.step
        if 0 <= position < len(message.route):
            port = self.neighbor_ports[message.route[position]]
            message.link = port.link
            message.side = 1 - port.side
            message.time_ns += port.delay_ns
            port.send_to_neighbor(message)

    def add_latency(self, message: PlanningMessage) -> None:
        """Add this worker's clock margin and lead, and the next hop if there is one, to the figures in `message`."""
        pacing = self._host.pacing
        if pacing.clock_margin_ns > message.margin_ns:
            message.margin_ns = pacing.clock_margin_ns
        for port in self.stops[message.route].ports:
            channel = port.generator_channel
            lead_ns, path_ns = (pacing.min_lead_ns, 0) if channel is None else (channel.peer_lead_ns, channel.hop_ns)
            # The generator demands a shared slot only once it has the request.
            if self._lends_on_demand:
                path_ns *= 3
            # A sequential hop is requested at the herald of the one before, so the paths of all hops add up.
            if self._is_sequential:
                message.lead_ns = max(message.lead_ns, lead_ns) + path_ns
            elif lead_ns + path_ns > message.lead_ns:
                message.lead_ns = lead_ns + path_ns
            # The bound on a remote birth is too low by the latency to its generator.
            if channel is not None and channel.latency.round_trip_ns // 2 > message.margin_ns:
                message.margin_ns = channel.latency.round_trip_ns // 2
        message.transit_ns += self.get_next_hop_ns(message)

    def get_next_hop_ns(self, message: RouteMessage) -> int:
        """Return the real time that `message` takes to the next processor of its route, or 0 at the last."""
        if not 0 <= (position := message.position + message.step) < len(message.route):
            return 0
        channel = self.neighbor_ports[message.route[position]].neighbor_channel
        return channel.hop_ns if channel else 0

    def measure_pause(self, attempt: Attempt, requested_ns: int) -> int:
        """Return for how long since `requested_ns` the hosts have kept the halves of `attempt` from this processor."""
        booking_pause_ns = self.get_pause_log(attempt).measure_pauses(requested_ns, attempt.assigned_ns)
        return booking_pause_ns + max(half.pause_ns for half in attempt.halves.values())

    def release_half(self, port: Port, half: Herald, time_ns: int, is_booked: bool) -> None:
        """Empty the slot of `half` at `time_ns`, or when the half arrives if that is later."""
        if half.time_ns > time_ns:
            time_ns = half.time_ns
        if self._host.is_tracing:
            self._host.write_trace(SlotTrace(self.processor, half.start_ns, time_ns))
        if not half.is_slot_kept:
            self.slots.release(port, time_ns, is_booked)

    def abort(self, attempt: Attempt, outcome: int, time_ns: int) -> None:
        """Give up an attempt along its whole route. No end may have touched its data qubit."""
        run, stop = attempt.run, attempt.stop
        run.session.report.aborts.append(AbortReport(run.number, attempt.key, outcome))
        run.session.latest_ns = max(run.session.latest_ns, time_ns - self._host.events.offset_ns)
        for step in (-1, 1):
            self.pass_message(Abort(0, 0, time_ns, run.number, attempt.key, stop.route, stop.position, step, outcome))
        self._close_and_retry(attempt, outcome, time_ns)

    def handle_abort(self, abort: Abort) -> None:
        attempt, time_ns = self.get_attempt(abort), abort.time_ns
        self.pass_message(abort)
        if attempt is not None:
            self._close_and_retry(attempt, abort.outcome, time_ns)
        else:
            self.early_abort_ids[abort.run << KEY_BITS | abort.key] = None
            if len(self.early_abort_ids) > MAX_EARLY_ABORT_COUNT:
                self.early_abort_ids.popitem(last=False)

    def stop_run(self, run: int) -> None:
        for attempt in [attempt for attempt in self.attempts.values() if attempt.run.number == run]:
            self._close(attempt, self._host.events.real_ns)

    def _close(self, attempt: Attempt, time_ns: int) -> None:
        del self.attempts[attempt.attempt_id]
        is_measured = attempt.state == MEASURED
        attempt.enter_state(ABORTED)
        if not is_measured:
            self.withdraw_attempt(attempt, time_ns)
            for link, half in attempt.halves.items():
                self.release_half(self.ports[link], half, time_ns, True)

    def _close_and_retry(self, attempt: Attempt, outcome: int, time_ns: int) -> None:
        is_measured = attempt.state == MEASURED
        self._close(attempt, time_ns)
        if not isinstance(attempt, EndAttempt):
            return
        # After its measurement, the data qubit of an end depends on bits that will never arrive.
        if is_measured or (attempt.key + 1) % ATTEMPT_COUNT == 0:
            if is_measured:
                self._host.record_late_correction()
            self._host.fault_run(attempt.run)
            return
        retry = attempt.create_retry(outcome == Outcome.BOOKING_CONFLICT)
        self.attempts[retry.attempt_id] = retry
        retry.requested_ns, retry.waited_ns = max(time_ns, retry.ready_ns), attempt.waited_ns
        # Only the hosts' latency makes a pair too old.
        if attempt.run.has_relaxation and outcome != Outcome.TOO_OLD:
            pause_ns = self.get_pause_log(attempt).measure_pauses(attempt.requested_ns, retry.requested_ns)
            retry.waited_ns += retry.requested_ns - attempt.requested_ns - pause_ns
        self.request_pairs(retry, retry.requested_ns, outcome)
