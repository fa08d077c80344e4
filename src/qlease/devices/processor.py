"""A simulated processor: swapping, symmetric gate teleportation and the expiry checks."""

from bisect import bisect_left
from collections import deque

from qlease.devices.attempt import Attempt, EndAttempt, SwapAttempt
from qlease.devices.attempt_table import AttemptTable
from qlease.devices.booking import BookingAgent
from qlease.devices.calendar_booking import CalendarAgent
from qlease.devices.execution import PartExecution
from qlease.devices.hop_claims import GreedyAgent, HopClaimAgent
from qlease.devices.host import KEY_BITS, DeviceHost, Run
from qlease.devices.messages import Correction, Herald, Joined
from qlease.devices.slots import Port
from qlease.devices.trace import CorrectionTrace, MeasurementTrace
from qlease.model.graph import REMOTE
from qlease.model.ledger_api import LATENCY_BUCKETS_MS
from qlease.model.node import CLOCK_DRIFT_DIVISOR, MILLISECOND
from qlease.model.reports import ATTEMPT_BITS, EndReport, Outcome, PartPlan, RunPlan, SwapReport

# A route, this processor's position in it, and its ports there.
_RouteEnd = tuple[tuple[int, ...], int, tuple[Port, ...]]


class Processor:
    """Runs the parts that are placed on it, and swaps for the routes that pass through it."""

    def __init__(self, host: DeviceHost, index: int, ports: dict[int, Port]) -> None:
        self._host = host
        self._timeline = host.timeline
        self._index = index
        self._spec = spec = host.testbed.processors[index]
        self._measurement_ns = spec.gate_duration_ns + spec.measurement_duration_ns
        # The age on this clock whose `_bound_age_ns` is the lifetime.
        self._max_age_ns = host.testbed.lifetime_ns * CLOCK_DRIFT_DIVISOR // (CLOCK_DRIFT_DIVISOR + 1)
        self._relay_delays_ns = [other.one_way_delay_ns + spec.one_way_delay_ns for other in host.testbed.processors]
        self._latency_buckets_ns = [bucket_ms * MILLISECOND for bucket_ms in LATENCY_BUCKETS_MS]
        self.table: AttemptTable = AttemptTable(
            host, index, ports, self._start_attempt, lambda attempt: self.booking.release_booking(attempt)
        )
        self.booking: BookingAgent = _create_agent(host, index, self.table)
        self.executions: dict[int, PartExecution] = {}
        self._attempts = self.table.attempts
        self._route_ends: dict[int, dict[int, list[_RouteEnd]]] = {}
        self._measured: deque[EndAttempt] = deque()

    def start_part(self, run: Run, plan: RunPlan, part: PartPlan) -> None:
        route_ends = self._route_ends[run.number] = {}
        for edge, (parts, routes) in enumerate(zip(plan.edges, plan.placement.routes, strict=True)):
            if part.part in parts:
                outward = [route if route[0] == self._index else route[::-1] for route in routes]
                ports = [(self.table.neighbor_ports[route[1]],) for route in outward]
                pairs = list(zip(outward, ports, strict=True))
                route_ends[REMOTE + 2 * edge] = [(route, 0, port) for route, port in pairs]
                route_ends[REMOTE + 2 * edge + 1] = [(route[::-1], len(route) - 1, port) for route, port in pairs]
        self.executions[run.number] = PartExecution(self._host, run, plan, part, self._start_operation)

    def stop_run(self, run: int) -> None:
        self.executions.pop(run, None)
        self._route_ends.pop(run, None)
        self.table.stop_run(run)
        self.booking.stop_run(run)

    def check_timeouts(self) -> None:
        """Fault the runs whose corrections did not arrive within the lifetime."""
        measured = self._measured
        while measured and (measured[0].is_corrected or self._is_expired(measured[0], self._timeline.now_ns)):
            attempt = measured.popleft()
            if not attempt.is_corrected and attempt.run.is_active:
                self._host.late_count += 1
                self._host.fault_run(attempt.run)

    def handle_herald(self, herald: Herald) -> None:
        port = self.table.ports[herald.link]
        port.held_count += 1
        attempt = self._attempts.get(herald.run << KEY_BITS | herald.key)
        if attempt is None:
            self.table.slots.release(port, 0)
            return
        attempt.halves[herald.link] = herald
        port.request_count -= 1
        if herald.birth_ns < attempt.birth_ns:
            attempt.birth_ns = herald.birth_ns
        if len(attempt.route) > 2:
            port.booked_priorities.pop(attempt.attempt_id, None)
            if port.request_count:
                self.table.slots.lend_free_slots()
            self.booking.handle_half(attempt, herald.link)
        if isinstance(attempt, SwapAttempt):
            if len(attempt.halves) == 2:
                self._swap(attempt)
        elif isinstance(attempt, EndAttempt):
            if len(attempt.route) > 2:
                self._send_joined(attempt, -1 if attempt.position else 1, attempt.birth_ns, 0)
            if attempt.is_joined:
                self._measure_end(attempt, herald)

    def handle_joined(self, joined: Joined) -> None:
        attempt = self._attempts.get(joined.run << KEY_BITS | joined.key)
        if isinstance(attempt, SwapAttempt):
            attempt.joined_births[joined.step] = joined.birth_ns
            if attempt.is_measured:
                self._pass_joined(attempt, 0)
        elif isinstance(attempt, EndAttempt):
            attempt.is_joined = True
            attempt.birth_ns = min(attempt.birth_ns, joined.birth_ns)
            if attempt.halves:
                self._measure_end(attempt, attempt.halves[joined.link])

    def handle_correction(self, correction: Correction) -> None:
        """Accept a bit as it leaves the relay. It takes effect after its declared delay, and only once."""
        attempt = self._attempts.get(correction.run << KEY_BITS | correction.key)
        if isinstance(attempt, EndAttempt) and not attempt.sender_mask >> correction.position & 1:
            attempt.sender_mask |= 1 << correction.position
            attempt.correction ^= correction.bit
            if (due_ns := self._timeline.now_ns + correction.delay_ns) > attempt.correction_due_ns:
                attempt.correction_due_ns = due_ns
            if correction.due_ns > attempt.nominal_due_ns:
                attempt.nominal_due_ns = correction.due_ns
            self._schedule_correction(attempt)

    def _start_operation(
        self, execution: PartExecution, index: int, number: int, kind: int, ready_ns: int, priority: int
    ) -> None:
        route_ends = self._route_ends[execution.run.number][kind]
        # Both ends must choose alike. The multiplier spreads any regular pattern of numbers over the routes.
        route, position, ports = route_ends[(number * 0x9E3779B1 >> 16) % len(route_ends)]
        attempt = EndAttempt(execution, index, ready_ns, number << ATTEMPT_BITS, route, position, ports)
        if len(route) == 2:
            attempt.priority = priority
        else:
            attempt.routes = [other for other, _, _ in route_ends if len(other) > 2]
        self._start_attempt(attempt)

    def _start_attempt(self, attempt: EndAttempt) -> None:
        self._attempts[attempt.attempt_id] = attempt
        if len(attempt.route) == 2:
            self.table.request_pair(attempt, attempt.ports[0], max(attempt.ready_ns - self._timeline.now_ns, 0))
        else:
            self.booking.start_attempt(attempt)

    def _is_expired(self, attempt: Attempt, time_ns: int) -> bool:
        return time_ns - attempt.birth_ns >= self._max_age_ns

    def _swap(self, attempt: SwapAttempt) -> None:
        host, run = self._host, attempt.run
        measured_ns = self._timeline.now_ns + self._measurement_ns
        if self._is_expired(attempt, measured_ns):
            self.table.abort(attempt, Outcome.TOO_OLD)
            return
        if host.random.random() >= self._spec.swap_success_probability:
            self.table.abort(attempt, Outcome.SWAP_FAILURE)
            return
        x_basis_bit, z_basis_bit = (self._measure_half(attempt, port) for port in attempt.ports)
        self._send_bit(attempt, attempt.route[0], x_basis_bit)
        self._send_bit(attempt, attempt.route[-1], z_basis_bit)
        storage_ns = sum(measured_ns - half.birth_ns for half in attempt.halves.values())
        run.session.report.swaps.append(
            SwapReport(run.number, attempt.key, attempt.position, x_basis_bit, z_basis_bit, storage_ns // 1000)
        )
        self._pass_joined(attempt, self._measurement_ns)

    def _pass_joined(self, attempt: SwapAttempt, wait_ns: int) -> None:
        while attempt.joined_births:
            step, birth_ns = attempt.joined_births.popitem()
            self._send_joined(attempt, step, min(birth_ns, attempt.birth_ns), wait_ns)
            attempt.forwarded_count += 1
        if attempt.forwarded_count == 2:
            del self._attempts[attempt.attempt_id]

    def _send_joined(self, attempt: Attempt, step: int, birth_ns: int, wait_ns: int) -> None:
        port, position = attempt.ports[-1 if step > 0 else 0], attempt.position + step
        joined = Joined(port.link, 1 - port.side, attempt.run.number, attempt.key, (), position, step, birth_ns)
        port.send_to_neighbor(wait_ns + port.delay_ns, joined)

    def _measure_end(self, attempt: EndAttempt, half: Herald) -> None:
        peer = attempt.route[0 if attempt.position else -1]
        measured_ns = self._timeline.now_ns + self._measurement_ns
        if self._is_expired(attempt, measured_ns + self._relay_delays_ns[peer]):
            self.table.abort(attempt, Outcome.TOO_OLD)
            return
        attempt.measured_ns = measured_ns
        if measured_ns > attempt.correction_due_ns:
            attempt.correction_due_ns = measured_ns
        attempt.measured_bit = self._measure_half(attempt, self.table.ports[half.link])
        self._send_bit(attempt, peer, attempt.measured_bit)
        self._measured.append(attempt)
        if attempt.sender_mask:
            self._schedule_correction(attempt)

    def _measure_half(self, attempt: Attempt, port: Port) -> int:
        host = self._host
        bit = host.random.getrandbits(1)
        attempt.is_measured = True
        if len(attempt.route) == 2:
            self.table.slots.release(port, self._measurement_ns)
        else:
            self.table.slots.release_booked(port, self._measurement_ns)
        if host.is_tracing:
            now_ns, pair_id = self._timeline.now_ns, _format_pair_id(attempt, port)
            host.write_trace(
                MeasurementTrace(now_ns, now_ns + attempt.run.session.log_offset_ns, pair_id, self._index, bit)
            )
        return bit

    def _send_bit(self, attempt: Attempt, processor: int, bit: int) -> None:
        host, timeline = self._host, self._timeline
        delay_ns = self._measurement_ns + self._relay_delays_ns[processor]
        due_ns = timeline.now_ns + timeline.network_offset_ns + delay_ns
        host.relay.send_message(
            host.layout.processor_workers[processor],
            Correction(processor, attempt.run.number, attempt.key, attempt.position, bit, delay_ns, due_ns),
        )

    def _schedule_correction(self, attempt: EndAttempt) -> None:
        if attempt.is_measured and attempt.sender_mask.bit_count() == len(attempt.route) - 1:
            self._timeline.schedule(attempt.correction_due_ns, self._correct, attempt)

    def _correct(self, attempt: EndAttempt) -> None:
        host, timeline, run = self._host, self._timeline, attempt.run
        if self._attempts.pop(attempt.attempt_id, None) is None:
            return
        added_ns = timeline.now_ns + timeline.network_offset_ns - attempt.nominal_due_ns
        host.added_latency_counts[bisect_left(self._latency_buckets_ns, added_ns)] += 1
        attempt.is_corrected = not self._is_expired(attempt, timeline.now_ns)
        # The process may have been paused since it last read the clock. That voids the attempt too.
        finished_ns = timeline.read_clock()
        if not attempt.is_corrected or self._is_expired(attempt, finished_ns):
            host.late_count += 1
            host.fault_run(run)
            return
        host.on_time_count += 1
        age_ns, port = _bound_age_ns(attempt, finished_ns), attempt.ports[0]
        run.session.report.ends.append(
            EndReport(
                run.number,
                attempt.key,
                1 if attempt.position else 0,
                len(attempt.route) - 1,
                attempt.measured_bit,
                attempt.correction,
                (attempt.measured_ns - attempt.halves[port.link].birth_ns) // 1000,
                -(-age_ns // 1000),
                attempt.ready_ns // 1000,
                attempt.measured_ns // 1000,
                finished_ns // 1000,
            )
        )
        if host.is_tracing:
            time_ns, pair_id = finished_ns + run.session.log_offset_ns, _format_pair_id(attempt, port)
            host.write_trace(CorrectionTrace(finished_ns, time_ns, pair_id, self._index, attempt.correction, age_ns))
        attempt.execution.complete(attempt.index, finished_ns)


def _create_agent(host: DeviceHost, processor: int, table: AttemptTable) -> BookingAgent:
    settings = host.layout.settings
    if settings.policy == "greedy":
        return GreedyAgent(host, table)
    if settings.claim_protocol in ("try-release", "wound-wait"):
        return HopClaimAgent(host, table)
    return CalendarAgent(host, processor, table)


def _bound_age_ns(attempt: Attempt, time_ns: int) -> int:
    age_ns = time_ns - attempt.birth_ns
    return age_ns + age_ns // CLOCK_DRIFT_DIVISOR


def _format_pair_id(attempt: Attempt, port: Port) -> str:
    return attempt.run.format_pair_id(attempt.key, attempt.get_hop(port), attempt.halves[port.link].sequence)
