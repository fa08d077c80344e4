"""Reliable, ordered delivery of link-layer messages between two workers, with a bound on their clock offset."""

from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from itertools import islice
from typing import Any

from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import Booking, Credit, Frame, Herald, Joined, LinkMessage, Probe, Request
from qlease.devices.timeline import Timeline
from qlease.model.node import CLOCK_DRIFT_DIVISOR, MILLISECOND, Environment, Kind, encode_payload

KEEPALIVE_INTERVAL_NS = 250 * MILLISECOND
ACKNOWLEDGEMENT_DELAY_NS = 20 * MILLISECOND
RESEND_TIMEOUT_NS = 80 * MILLISECOND
MAX_RESENT_FRAMES = 256
LATENCY_SAMPLE_INTERVAL_NS = 20 * MILLISECOND
# Network times differ by up to half a round trip. Beyond this one, a booking's start is converted to the receiver's.
MAX_UNSKEWED_ROUND_TRIP_NS = MILLISECOND // 2
# No pair ages while a probe or a booking waits, so they may share a frame that leaves this long after the previous one.
MAX_FRAME_INTERVAL_NS = MILLISECOND
_DEFERRABLE_TYPES = (Probe, Booking)

DelayedMessages = list[tuple[int, Any, int]]


class Channel:
    """One end of the channel to worker `peer`.

    `dispatchers[2 * link + side]` gets each message with the rest of its delay. When the peer restarts, messages
    in flight are lost and `handle_reset` is called, as it is on first contact.
    """

    def __init__(
        self,
        environment: Environment,
        timeline: Timeline,
        incarnation: int,
        peer: str,
        dispatchers: Mapping[int, Callable[[int, LinkMessage], None]],
        handle_reset: Callable[[], None],
        request_hold_ns: int = 0,
        max_transit_ns: int = 0,
        credit_hold_ns: int = 0,
    ) -> None:
        self._environment = environment
        self._timeline = timeline
        self._incarnation = incarnation
        self._peer = peer
        self._dispatchers = dispatchers
        self._handle_reset = handle_reset
        self._request_hold_ns = request_hold_ns
        self._max_transit_ns = max_transit_ns
        self._credit_hold_ns = credit_hold_ns
        # When the last herald from the peer takes effect.
        self._herald_due_ns = timeline.now_ns
        self.outbox: DelayedMessages = []
        # For the `HeraldWitness`, by the peer's incarnation and run.
        self.received_heralds: defaultdict[tuple[int, int], list[Herald]] = defaultdict(list)
        self.heard_ns = timeline.now_ns
        self.sent_frame_count = 0
        self.latency = RoundTripEstimator()
        self._peer_incarnation = 0
        self._sent_ns = timeline.now_ns - KEEPALIVE_INTERVAL_NS
        self._resend_ns = self._departure_ns = self._next_sample_ns = timeline.now_ns
        self._reset_sequences()

    def _reset_sequences(self) -> None:
        self._unacknowledged: deque[tuple[int, DelayedMessages]] = deque()
        self._early_frames: dict[int, Frame] = {}
        self._sent_sequence = self._received_sequence = 0
        self._is_acknowledgement_due = False
        # A lower bound on the peer's clock minus ours, as of `heard_ns`.
        self._peer_offset_ns = -(1 << 62)

    def can_defer_flush(self, next_turn_ns: int) -> bool:
        """Return whether the outbox, which must not be empty, can wait for the worker's turn at `next_turn_ns`."""
        if next_turn_ns < self._sent_ns + self._request_hold_ns and all(
            type(message) is Request and message.is_one_hop for _, message, _ in self.outbox
        ):
            return True
        # That herald frees a second slot, and two credits in one frame bring the next two heralds in one frame.
        if next_turn_ns <= self._herald_due_ns < self.outbox[0][2] + self._credit_hold_ns and all(
            type(message) is Credit or (type(message) is Request and message.is_one_hop)
            for _, message, _ in self.outbox
        ):
            return True
        return (
            type(self.outbox[-1][1]) in _DEFERRABLE_TYPES
            and next_turn_ns < self._sent_ns + MAX_FRAME_INTERVAL_NS
            and all(type(message) in _DEFERRABLE_TYPES for _, message, _ in self.outbox)
        )

    def flush(self) -> None:
        """Send the outbox as one frame. Before first contact it keeps the messages."""
        if self._peer_incarnation:
            self._sent_sequence += 1
            messages = self.outbox.copy()
            self.outbox.clear()
            if not self._unacknowledged:
                self._resend_ns = self._timeline.now_ns + RESEND_TIMEOUT_NS
            self._unacknowledged.append((self._sent_sequence, messages))
            self._send_frame(self._sent_sequence, messages)

    def run_timers(self) -> None:
        now_ns = self._timeline.now_ns
        if self._unacknowledged and now_ns >= self._resend_ns:
            self._resend_ns = now_ns + RESEND_TIMEOUT_NS
            is_peer_silent = now_ns - self.heard_ns > 2 * KEEPALIVE_INTERVAL_NS
            for sequence, messages in islice(self._unacknowledged, 1 if is_peer_silent else MAX_RESENT_FRAMES):
                self._send_frame(sequence, messages)
        interval_ns = ACKNOWLEDGEMENT_DELAY_NS if self._is_acknowledgement_due else KEEPALIVE_INTERVAL_NS
        if now_ns - self._sent_ns >= interval_ns:
            self._send_frame(0, [])

    def handle_frame(self, frame: Frame) -> None:
        timeline = self._timeline
        now_ns = timeline.now_ns
        is_new_peer = frame.incarnation != self._peer_incarnation
        # A process that ended before the known one started cannot have seen our clock reach `heard_ns`.
        if frame.receiver_incarnation != self._incarnation or (is_new_peer and frame.echo_ns < self.heard_ns):
            self._send(Frame(self._incarnation, frame.incarnation, now_ns, frame.sent_ns, 0, 0, 0, []))
            return
        if is_new_peer:
            self._adopt_peer(frame.incarnation)
        self._peer_offset_ns -= (now_ns - self.heard_ns) // CLOCK_DRIFT_DIVISOR + 1
        if frame.sent_ns - now_ns > self._peer_offset_ns:
            self._peer_offset_ns = frame.sent_ns - now_ns
        self.heard_ns = now_ns
        if now_ns >= self._next_sample_ns:
            self._next_sample_ns = now_ns + LATENCY_SAMPLE_INTERVAL_NS
            # The echo lags by a round trip, and by the drift that the peer allowed for since our last frame.
            self.latency.add_sample(now_ns - frame.echo_ns - (now_ns - self._sent_ns) // CLOCK_DRIFT_DIVISOR)
        if frame.network_time_ns - now_ns > timeline.network_offset_ns:
            timeline.network_offset_ns = frame.network_time_ns - now_ns
        unacknowledged = self._unacknowledged
        while unacknowledged and unacknowledged[0][0] <= frame.acknowledged_sequence:
            unacknowledged.popleft()
            self._resend_ns = now_ns + RESEND_TIMEOUT_NS
        if frame.sequence:
            self._is_acknowledgement_due = True
            if frame.sequence == self._received_sequence + 1:
                self._deliver_frame(frame)
                while self._received_sequence + 1 in self._early_frames:
                    self._deliver_frame(self._early_frames.pop(self._received_sequence + 1))
            elif frame.sequence > self._received_sequence:
                self._early_frames[frame.sequence] = frame
        if is_new_peer:
            self._send_frame(0, [])

    def _adopt_peer(self, incarnation: int) -> None:
        if self._peer_incarnation:
            self.outbox.clear()
        self._peer_incarnation = incarnation
        self._reset_sequences()
        self._handle_reset()

    def _deliver_frame(self, frame: Frame) -> None:
        """Start each message's delay at an upper bound on when it was sent, so waits for a turn are part of it.

        Half of the shortest round trip, up to `max_transit_ns`, is part of it too. Expiry never uses that estimate.
        """
        self._received_sequence = frame.sequence
        now_ns = self._timeline.now_ns
        peer_now_ns, elapsed_ns = now_ns + self._peer_offset_ns, now_ns - self._departure_ns
        if self._max_transit_ns:
            round_trip_ns = frame.sent_ns - frame.echo_ns - self._peer_offset_ns
            peer_now_ns += min(round_trip_ns // 2, self._max_transit_ns)
        for delay_ns, message, sent_ns in frame.messages:
            # The bound tightens over time, which must not reorder messages.
            if peer_now_ns - sent_ns < elapsed_ns:
                elapsed_ns = peer_now_ns - sent_ns
            if type(message) is Herald or type(message) is Joined:
                age_ns = frame.sent_ns - message.birth_ns
                message.birth_ns = frame.echo_ns - age_ns - abs(age_ns) // CLOCK_DRIFT_DIVISOR
                if type(message) is Herald:
                    self._herald_due_ns = now_ns + delay_ns - elapsed_ns
                    if message.report_sequence:
                        self.received_heralds[frame.incarnation, message.run].append(message)
            elif type(message) is Booking and self.latency.round_trip_ns > MAX_UNSKEWED_ROUND_TRIP_NS:
                message.start_ns -= self._estimate_network_lead_ns(frame)
            self._dispatchers[2 * message.link + message.side](delay_ns - elapsed_ns, message)
        self._departure_ns = now_ns - elapsed_ns

    def _estimate_network_lead_ns(self, frame: Frame) -> int:
        """Return by how much the peer's network time is ahead of ours, if both directions have equal latency."""
        peer_offset_ns = (self._peer_offset_ns + frame.sent_ns - frame.echo_ns) // 2
        return frame.network_time_ns - frame.sent_ns + peer_offset_ns - self._timeline.network_offset_ns

    def _send_frame(self, sequence: int, messages: DelayedMessages) -> None:
        self._sent_ns = now_ns = self._timeline.now_ns
        self._is_acknowledgement_due = False
        echo_ns = now_ns + self._peer_offset_ns - (now_ns - self.heard_ns) // CLOCK_DRIFT_DIVISOR
        self._send(
            Frame(
                self._incarnation,
                self._peer_incarnation,
                now_ns,
                echo_ns,
                now_ns + self._timeline.network_offset_ns,
                self._received_sequence,
                sequence,
                messages,
            )
        )

    def _send(self, frame: Frame) -> None:
        self.sent_frame_count += 1
        self._environment.send(self._peer, encode_payload(Kind.LINK_FRAME, frame))
