"""Swaps along a route, and lets its ends agree on whether to measure.

Each end sends `Joined` when it has its half, and a processor between them passes that on once it has swapped. The
message gathers the timestamps of the whole route. So both ends compute the same times for both measurements and both
corrections, and reach the same verdict without another message.

An end never times out by itself, because the other end may be about to measure. A processor that has not passed on any
`Joined` can abort safely, and does so when the oldest pair that it knows of can no longer succeed. These
verdicts use declared times alone, so they are the same on any layout of workers.
"""

from collections.abc import Callable

from qlease.devices.attempt import DONE, HOLDING, MEASURED, Attempt, EndAttempt, SwapAttempt
from qlease.devices.events import NEVER_NS
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.messages import CutoffNotice, CutoffQuery, Herald, Joined, OfferedHerald
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.slots import Port
from qlease.devices.teleportation import Teleporter
from qlease.model.timing import compute_max_age_ns
from qlease.protocol.reports import Outcome


class Joiner:
    """The pair source sets `release_claim`, which gets each measured attempt and the time when its slots are empty."""

    release_claim: Callable[[Attempt, int], None]

    def __init__(self, host: DeviceHost, table: OpenAttempts, teleporter: Teleporter) -> None:
        self._host = host
        self._events = host.events
        self._table = table
        self._attempts = table.attempts
        self._teleporter = teleporter
        self._swap_success_probability = host.testbed.processors[table.processor].swap_success_probability
        self._max_age_ns = compute_max_age_ns(host.testbed)

    def add_half(self, attempt: Attempt, half: Herald, time_ns: int) -> None:
        """Give `attempt` a half, which it may use from `time_ns` on."""
        if not attempt.halves:
            attempt.enter_state(HOLDING)
        attempt.halves[half.link] = half
        port = self._table.ports[half.link]
        birth_ns = half.time_ns - port.delay_ns
        if isinstance(attempt, EndAttempt):
            attempt.holding_ns, attempt.oldest_ns = time_ns, birth_ns
            step = -1 if attempt.stop.position else 1
            header = (port.link, 1 - port.side, time_ns + port.delay_ns, attempt.run.number, attempt.key)
            joined = Joined(*header, step, birth_ns, time_ns, -NEVER_NS)
            if attempt.run.has_relaxation:
                joined.requested_ns = attempt.requested_ns
            port.send_to_neighbor(joined)
            if attempt.joined is not None and attempt.state == HOLDING:
                self._finish_route(attempt, attempt.joined)
        elif isinstance(attempt, SwapAttempt):
            attempt.swapped_ns = max(attempt.swapped_ns, time_ns)
            if port.hosts_generator and port.neighbor_channel:
                sent_ns = half.offered_ns if type(half) is OfferedHerald else self._host.timeline.now_ns
                attempt.delivered_ns = max(attempt.delivered_ns, sent_ns + port.neighbor_channel.hop_ns)
            if len(attempt.halves) == 1:
                self._update_cutoff(attempt, birth_ns)
            elif time_ns > attempt.cutoff_ns:
                self._table.abort(attempt, Outcome.ROUTE_TIMEOUT, attempt.cutoff_ns)
            else:
                attempt.oldest_ns = min(attempt.oldest_ns, birth_ns)
                self._swap(attempt)

    def handle_joined(self, joined: Joined, is_due: bool = False) -> None:
        attempt = self._attempts.get(joined.run << KEY_BITS | joined.key)
        if type(attempt) is SwapAttempt:
            if attempt.state == MEASURED:
                self._pass_joined(attempt, joined)
            else:
                attempt.joined.append(joined)
                self._update_cutoff(attempt, joined.oldest_ns, joined.time_ns)
        elif type(attempt) is EndAttempt:
            attempt.joined = joined
            if attempt.state == HOLDING:
                self._finish_route(attempt, joined)
        elif not is_due:
            # The message that opens the attempt may still wait for its own time.
            self._events.schedule(joined.time_ns, self._handle_due_joined, joined)

    def handle_cutoff_notice(self, notice: CutoffNotice) -> None:
        attempt = self._attempts.get(notice.run << KEY_BITS | notice.key)
        if type(attempt) is SwapAttempt and attempt.state == HOLDING:
            self._table.abort(attempt, Outcome.ROUTE_TIMEOUT, attempt.cutoff_ns)

    def _handle_due_joined(self, joined: Joined) -> None:
        self.handle_joined(joined, is_due=True)

    def _update_cutoff(self, attempt: SwapAttempt, birth_ns: int, known_ns: int = 0) -> None:
        """Count a pair that was born at `birth_ns`, of which this processor knows from `known_ns` on."""
        attempt.oldest_ns = min(attempt.oldest_ns, birth_ns)
        if attempt.halves:
            cutoff_ns = attempt.oldest_ns + attempt.stop.hop_cutoffs_ns[_find_missing_port(attempt).link]
            if (cutoff_ns := max(cutoff_ns, known_ns, attempt.swapped_ns)) < attempt.cutoff_ns:
                attempt.cutoff_ns = cutoff_ns
                self._events.schedule(cutoff_ns, self._query_generator, attempt)

    def _query_generator(self, attempt: SwapAttempt) -> None:
        """Handle the event of a cutoff. With several workers, a herald from before it may really be on its way still.

        While the clock rules that out, the link would spend a pair on this attempt, so the generator is asked too.
        """
        if attempt.state == HOLDING and self._host.pacing.hop_ns:
            port = _find_missing_port(attempt)
            birth_ns = attempt.cutoff_ns - port.delay_ns
            port.send_to_generator(CutoffQuery(port.link, port.side, birth_ns, attempt.run.number, attempt.key))
        self._check_cutoff(attempt)

    def _check_cutoff(self, attempt: SwapAttempt) -> None:
        """Abort once the clock rules out a herald: no pair is born sooner than the lead of its own generator."""
        if attempt.state != HOLDING:
            return
        pacing, channel = self._host.pacing, _find_missing_port(attempt).generator_channel
        if channel is None:
            due_ns = attempt.cutoff_ns - pacing.min_lead_ns + pacing.hop_ns
        else:
            due_ns = attempt.cutoff_ns - channel.peer_lead_ns + channel.hop_ns
        if pacing.hop_ns and self._events.real_ns < due_ns:
            self._events.schedule(due_ns + self._events.lookahead_ns, self._check_cutoff, attempt)
        else:
            self._table.abort(attempt, Outcome.ROUTE_TIMEOUT, attempt.cutoff_ns)

    def _swap(self, attempt: SwapAttempt) -> None:
        teleporter, start_ns = self._teleporter, attempt.swapped_ns
        age_ns = self._host.timeline.now_ns - min(half.birth_ns for half in attempt.halves.values())
        is_expired = teleporter.is_expired(max(age_ns, start_ns + teleporter.measurement_ns - attempt.oldest_ns))
        if is_expired or self._is_out_of_real_time(attempt, attempt.oldest_ns):
            self._table.abort(attempt, Outcome.TOO_OLD, start_ns)
        elif self._host.random.random() >= self._swap_success_probability:
            self._table.abort(attempt, Outcome.SWAP_FAILURE, start_ns + teleporter.measurement_ns)
        else:
            teleporter.measure_swap(attempt, start_ns)
            self.release_claim(attempt, attempt.swapped_ns)
            for joined in attempt.joined:
                if attempt.state == MEASURED:
                    self._pass_joined(attempt, joined)

    def _is_out_of_real_time(self, attempt: SwapAttempt, oldest_ns: int) -> bool:
        """Return whether the workers are so far behind that one more stall would make the corrections too late."""
        pacing = self._host.pacing
        remaining_ns = attempt.reach_transit_ns + pacing.relay_ns + pacing.allowed_stall_ns + attempt.margin_ns
        # A neighbor's `Joined` starts only once its half has arrived.
        remaining_ns += max(attempt.delivered_ns - self._host.timeline.now_ns, 0)
        is_short = self._events.real_ns + remaining_ns > oldest_ns + self._max_age_ns
        return is_short and not (attempt.has_full_lead and self._events.real_ns < oldest_ns + self._max_age_ns)

    def _pass_joined(self, attempt: SwapAttempt, joined: Joined) -> None:
        stop, swapped_ns = attempt.stop, attempt.swapped_ns
        if attempt.oldest_ns < joined.oldest_ns:
            joined.oldest_ns = attempt.oldest_ns
        if swapped_ns > joined.time_ns:
            joined.time_ns = swapped_ns
        if not attempt.forwarded_count and self._is_out_of_real_time(attempt, joined.oldest_ns):
            self._table.abort(attempt, Outcome.TOO_OLD, joined.time_ns)
            return
        attempt.forwarded_count += 1
        if attempt.forwarded_count == 2:
            attempt.enter_state(DONE)
            del self._attempts[attempt.attempt_id]
        is_forward = joined.step > 0
        return_ns = swapped_ns + (stop.offset_ns if is_forward else stop.propagation_ns - stop.offset_ns)
        if return_ns > joined.return_ns:
            joined.return_ns = return_ns
        if (bits_ns := swapped_ns + self._teleporter.delay_ns) > joined.bits_ns:
            joined.bits_ns = bits_ns
        if attempt.run.has_relaxation:
            joined.pause_ns = max(joined.pause_ns, self._table.measure_pause(attempt, joined.requested_ns))
        port = stop.ports[is_forward]
        joined.link, joined.side = port.link, 1 - port.side
        joined.time_ns += port.delay_ns
        port.send_to_neighbor(joined)

    def _finish_route(self, attempt: EndAttempt, joined: Joined) -> None:
        stop, teleporter = attempt.stop, self._teleporter
        start_ns = max(joined.time_ns, attempt.holding_ns)
        peer_measured_ns = max(joined.return_ns, attempt.holding_ns + stop.propagation_ns) + stop.peer_measurement_ns
        bits_ns = max(peer_measured_ns + stop.peer_delay_ns, joined.bits_ns)
        peer_bits_ns = max(start_ns + teleporter.measurement_ns + teleporter.delay_ns, joined.bits_ns)
        last_due_ns = max(bits_ns + teleporter.delay_ns, peer_bits_ns + stop.peer_delay_ns)
        oldest_ns = min(joined.oldest_ns, attempt.oldest_ns)
        if last_due_ns - oldest_ns < self._max_age_ns:
            teleporter.measure_end(attempt, start_ns, bits_ns, oldest_ns)
            self.release_claim(attempt, start_ns + teleporter.measurement_ns)
        else:
            self._table.abort(attempt, Outcome.ROUTE_TIMEOUT, start_ns)


def _find_missing_port(attempt: SwapAttempt) -> Port:
    first, second = attempt.stop.ports
    return second if first.link in attempt.halves else first
