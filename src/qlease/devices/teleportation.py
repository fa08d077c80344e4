"""The measurements of symmetric gate teleportation, and the expiry check of its corrections.

An end fires its successors at its measurement, and its correction enters the program's frame. The attempt still counts
only if the bits of all other participants really arrive before the oldest pair expires.

A use that was computed in time takes place at its declared time, or at this worker's lower bound on the expiry if that
is earlier. An error of that bound therefore needs a longer lead, and takes nothing from the declared lifetime.
"""

from bisect import bisect_left

from qlease.devices.attempt import DONE, MEASURED, Attempt, EndAttempt, SwapAttempt
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.messages import Bits, Offer
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.open_report import pack_row
from qlease.devices.slots import Port
from qlease.devices.trace import CorrectionTrace, MeasurementTrace
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND
from qlease.model.timing import compute_max_age_ns, compute_usable_lifetime_ns
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS
from qlease.protocol.report_codec import DECLARED_ROW, SWAP_TIME_ROW, RowKind
from qlease.protocol.reports import ATTEMPT_BITS, NUMBER_BITS, Outcome, SwapReport

# Each sample has a weight of 2 ** -WAIT_AVERAGE_BITS in `Run.mean_wait_ns`.
WAIT_AVERAGE_BITS = 4
_LATENCY_BUCKETS_NS = [bucket_ms * MILLISECOND for bucket_ms in LATENCY_BUCKETS_MS]


class Teleporter:
    """Measures the halves of one processor. `measurement_ns` covers the gate and the measurement."""

    def __init__(self, host: DeviceHost, table: OpenAttempts) -> None:
        self._host = host
        self._events = host.events
        self._timeline = host.timeline
        self._table = table
        self._attempts = table.attempts
        # The ends that wait for their corrections, and those that were aborted since the last check.
        self._measured: dict[EndAttempt, None] = {}
        spec = host.testbed.processors[table.processor]
        self.measurement_ns = spec.gate_duration_ns + spec.measurement_duration_ns
        self.delay_ns = spec.one_way_delay_ns
        self._lifetime_ns = compute_usable_lifetime_ns(host.testbed)
        self._max_age_ns = compute_max_age_ns(host.testbed)

    def measure_end(self, attempt: EndAttempt, start_ns: int, bits_ns: int, oldest_ns: int) -> None:
        """Measure from `start_ns`. The last bit of the other participants reaches a coordinator at `bits_ns`."""
        stop, port = attempt.stop, attempt.stop.ports[0]
        half = attempt.halves[port.link]
        if self.is_expired(self._timeline.now_ns - half.birth_ns):
            self._table.abort(attempt, Outcome.TOO_OLD, start_ns)
            return
        attempt.enter_state(MEASURED)
        attempt.measured_ns = measured_ns = start_ns + self.measurement_ns
        attempt.due_ns = due_ns if (due_ns := bits_ns + self.delay_ns) > measured_ns else measured_ns
        attempt.oldest_ns = oldest_ns
        if half.birth_ns < attempt.birth_ns:
            attempt.birth_ns = half.birth_ns
        attempt.measured_bit = bit = self._measure_half(attempt, port, start_ns)
        self._send_bits(attempt, bit if stop.position else bit << 1, measured_ns)
        attempt.sequence, attempt.storage_ns = half.sequence, measured_ns - half.time_ns + port.delay_ns
        if attempt.run.has_relaxation:
            resumed_ns = attempt.requested_ns + self._table.measure_pause(attempt, attempt.requested_ns)
            if (joined := attempt.joined) is not None:
                resumed_ns = max(resumed_ns, joined.requested_ns + joined.pause_ns)
            attempt.wait_start_ns = resumed_ns - attempt.waited_ns
        attempt.halves.clear()
        wait_ns = start_ns - attempt.ready_ns if half.is_slot_kept and stop.is_one_hop else 0
        attempt.run.mean_wait_ns += wait_ns - attempt.run.mean_wait_ns >> WAIT_AVERAGE_BITS
        self._measured[attempt] = None
        attempt.is_deferred = attempt.execution.complete_if_deferred(attempt.index, measured_ns)
        if attempt.sender_mask.bit_count() == stop.hop_count and attempt.state == MEASURED:
            self._correct(attempt)

    def measure_swap(self, attempt: SwapAttempt, start_ns: int) -> None:
        run, stop = attempt.run, attempt.stop
        attempt.enter_state(MEASURED)
        run.mean_wait_ns = 0
        attempt.swapped_ns = swapped_ns = start_ns + self.measurement_ns
        x_basis_bit, z_basis_bit = (self._measure_half(attempt, port, start_ns) for port in stop.ports)
        self._send_bits(attempt, x_basis_bit | z_basis_bit << 1, swapped_ns)
        storage_ns = sum(swapped_ns - attempt.halves[port.link].time_ns + port.delay_ns for port in stop.ports)
        session = run.session
        session.report.swaps.append(
            SwapReport(run.number, attempt.key, stop.position, x_basis_bit, z_basis_bit, storage_ns)
        )
        if (clock_ns := swapped_ns - self._events.offset_ns) > session.latest_ns:
            session.latest_ns = clock_ns

    def handle_bits(self, bits: Bits, shift: int) -> None:
        """Take the term `bits.value >> shift & 1` of a correction."""
        attempt = self._attempts.get(bits.run << KEY_BITS | bits.key)
        if type(attempt) is EndAttempt:
            attempt.sender_mask |= 1 << bits.position
            attempt.correction ^= bits.value >> shift & 1
            if bits.birth_ns is not None and bits.birth_ns < attempt.birth_ns:
                attempt.birth_ns = bits.birth_ns
            if attempt.state == MEASURED and attempt.sender_mask.bit_count() == bits.hop_count:
                self._correct(attempt)

    def check_timeouts(self) -> None:
        """Fault the runs whose corrections have not arrived within the lifetime."""
        now_ns = self._timeline.now_ns
        for attempt in list(self._measured):
            if attempt.state != MEASURED:
                del self._measured[attempt]
            elif self.is_expired(now_ns - attempt.birth_ns):
                self._host.record_late_correction()
                self._host.fault_run(attempt.run)

    def is_expired(self, age_ns: int) -> bool:
        return age_ns > self._lifetime_ns

    def _measure_half(self, attempt: Attempt, port: Port, start_ns: int) -> int:
        host, half = self._host, attempt.halves[port.link]
        bit = host.random.getrandbits(1)
        if type(half) is Offer:
            host.copy_offered_herald(attempt.run, half)
        if host.is_tracing:
            times_ns = host.date_trace(attempt.run, self._compute_use_ns(start_ns, half.birth_ns))
            pair_id = _format_pair_id(attempt, port, half.sequence)
            fields = (*times_ns, pair_id, self._table.processor, bit, start_ns)
            host.write_trace(MeasurementTrace(*fields, is_offered=type(half) is Offer))
        if host.is_tracing or not half.is_slot_kept:
            self._table.release_half(port, half, start_ns + self.measurement_ns, not attempt.stop.is_one_hop)
        return bit

    def _compute_use_ns(self, declared_ns: int, birth_ns: int) -> int:
        """Return the network time of a use. `birth_ns` is a lower bound on this worker's clock."""
        return max(min(declared_ns, birth_ns + self._max_age_ns + self._events.offset_ns), self._events.real_ns)

    def _send_bits(self, attempt: Attempt, value: int, measured_ns: int) -> None:
        relay, run, stop, time_ns = self._host.relay, attempt.run, attempt.stop, measured_ns + self.delay_ns
        birth_ns = None if stop.is_one_hop else attempt.bound_birth_ns()
        if birth_ns is not None:
            relay.has_birth_times = True
        bits = Bits(
            run.number, attempt.key, stop.first, stop.last, stop.position, stop.hop_count, value, time_ns, birth_ns
        )
        outbox = relay.outbox
        for worker in stop.recipient_workers:
            outbox[worker].append(bits)
        if run.tracking_worker is not None and run.tracking_worker not in stop.recipient_workers:
            outbox[run.tracking_worker].append(bits)
        relay.limit_hold(time_ns, run.is_urgent)

    def _correct(self, attempt: EndAttempt) -> None:
        host, run, stop, offset_ns = self._host, attempt.run, attempt.stop, self._events.offset_ns
        # The process may have been paused since it last read the clock.
        self._timeline.now_ns = now_ns = self._timeline.read_clock()
        self._events.real_ns = finished_ns = now_ns + offset_ns
        if finished_ns > attempt.due_ns:
            host.added_latency_counts[bisect_left(_LATENCY_BUCKETS_NS, finished_ns - attempt.due_ns)] += 1
            host.added_latency_sum_ns += finished_ns - attempt.due_ns
        else:
            host.added_latency_counts[0] += 1
            finished_ns = attempt.due_ns
        clock_ns = finished_ns - offset_ns
        used_ns = self._compute_use_ns(finished_ns, attempt.birth_ns)
        age_ns = bound_age_ns(used_ns - offset_ns - attempt.birth_ns, finished_ns - attempt.oldest_ns)
        if self.is_expired(age_ns):
            host.record_late_correction()
            host.fault_run(run)
            return
        host.on_time_count += 1
        attempt.enter_state(DONE)
        del self._attempts[attempt.attempt_id], self._measured[attempt]
        session = run.session
        session.report.end_rows += pack_row(
            run.number,
            attempt.key,
            RowKind.END,
            (attempt.measured_bit | attempt.correction << 2) << (stop.position > 0),
            2 * stop.position,
            0,
            0,
            -(-clock_ns // 1000),
            attempt.storage_ns,
            -(-age_ns // 1000),
            (attempt.ready_ns - offset_ns) // 1000,
            attempt.measured_ns - offset_ns,
        )
        if run.has_relaxation:
            _report_declared_times(attempt)
        if clock_ns > session.latest_ns:
            session.latest_ns = clock_ns
        if host.is_tracing:
            times_ns = host.date_trace(run, used_ns)
            pair_id = _format_pair_id(attempt, stop.ports[0], attempt.sequence)
            processor, correction = self._table.processor, attempt.correction
            host.write_trace(CorrectionTrace(*times_ns, pair_id, processor, correction, age_ns, finished_ns))
        if not attempt.is_deferred:
            attempt.execution.complete(attempt.index, finished_ns)


def bound_age_ns(clock_age_ns: int, declared_age_ns: int) -> int:
    """Return an upper bound on a pair's age, from its age on this worker's clock and its age in declared time."""
    age_ns = clock_age_ns if clock_age_ns > declared_age_ns else declared_age_ns
    return age_ns + age_ns // CLOCK_DRIFT_DIVISOR


def _report_declared_times(attempt: EndAttempt) -> None:
    report, measured_ns = attempt.run.session.report, attempt.measured_ns
    operation_id = attempt.run.number << NUMBER_BITS | attempt.key >> ATTEMPT_BITS
    report.declared_end_rows += DECLARED_ROW.pack(operation_id, measured_ns, attempt.wait_start_ns)
    end_times_ns = (0, measured_ns) if attempt.stop.position else (measured_ns, 0)
    report.end_time_rows += DECLARED_ROW.pack(operation_id, *end_times_ns)
    swap_bits_ns = max(attempt.wait_start_ns, 0 if attempt.joined is None else attempt.joined.bits_ns)
    report.swap_time_rows += SWAP_TIME_ROW.pack(operation_id, swap_bits_ns)


def _format_pair_id(attempt: Attempt, port: Port, sequence: int) -> str:
    return attempt.run.format_pair_id(attempt.key, attempt.stop.get_hop(port), sequence)
