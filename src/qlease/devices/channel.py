"""Reliable, ordered delivery of link-layer messages between two workers, with a bound on their clock offset."""

from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from itertools import islice
from struct import Struct
from typing import Any

from qlease.devices.events import EventQueue
from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import Frame, Herald, LinkMessage, SchedulePart
from qlease.devices.pacing import Pacing
from qlease.devices.timeline import Timeline
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND
from qlease.protocol.node import Environment, Kind, encode_payload

KEEPALIVE_INTERVAL_NS = 250 * MILLISECOND
ACKNOWLEDGEMENT_DELAY_NS = 20 * MILLISECOND
RESEND_TIMEOUT_NS = 80 * MILLISECOND
MAX_RESENT_FRAMES = 256
LATENCY_SAMPLE_INTERVAL_NS = 20 * MILLISECOND

# A herald's run, key, hop, sequence, link, `birth_ns` and `herald_number`.
RECEIVED_HERALD = Struct("7q")

_DATED_TYPES = (Herald, SchedulePart)

Handlers = dict[type[LinkMessage], Callable[[Any], None]]


class Channel:
    """One end of the channel to worker `peer`. Devices append to `outbox`.

    `handlers[2 * link + side]` gets each message by its type. When the peer restarts, messages in flight are lost and
    passed to `handle_reset`, which first contact calls too. The `peer_` durations are from the peer's `Pacing`.
    Frames have arrived in both directions since `contact_ns`.
    """

    def __init__(
        self,
        environment: Environment,
        timeline: Timeline,
        events: EventQueue,
        pacing: Pacing,
        incarnation: int,
        peer: str,
        handlers: Mapping[int, Handlers],
        handle_reset: Callable[[list[LinkMessage]], None],
        shard_count: int = 1,
    ) -> None:
        self._shard_count = shard_count
        self._environment = environment
        self._timeline = timeline
        self._events = events
        self._pacing = pacing
        self._incarnation = incarnation
        self._peer = peer
        self._handlers = handlers
        self._handle_reset = handle_reset
        self.outbox: list[Any] = []
        # For the `HeraldWitness`, by the peer's incarnation and shard.
        self.received_heralds: defaultdict[tuple[int, int], bytearray] = defaultdict(bytearray)
        self.heard_ns = self.contact_ns = self._resend_ns = self._next_sample_ns = timeline.now_ns
        self.flushed_ns = self._sent_ns = timeline.now_ns - KEEPALIVE_INTERVAL_NS
        self.sent_frame_count = 0
        self.latency = RoundTripEstimator()
        self._peer_incarnation = self.peer_lead_ns = self.peer_path_ns = self.peer_relay_round_trip_ns = 0
        self._reset_sequences()

    def _reset_sequences(self) -> None:
        self._unacknowledged: deque[tuple[int, list[Any]]] = deque()
        self._early_frames: dict[int, Frame] = {}
        self._sent_sequence = self._received_sequence = 0
        self._is_acknowledgement_due = False
        # A lower bound on the peer's clock minus ours, as of `heard_ns`.
        self._peer_offset_ns = -(1 << 62)

    @property
    def hop_ns(self) -> int:
        """The real time of a message to or from the peer."""
        return self._pacing.compute_hop_ns(self.latency.round_trip_ns)

    def flush(self) -> None:
        """Send the outbox as one frame. Before first contact it keeps the messages."""
        if self._peer_incarnation:
            self.flushed_ns = self._timeline.now_ns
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
        now_ns = self._timeline.now_ns
        is_new_peer = frame.incarnation != self._peer_incarnation
        # A process that ended before the known one started cannot have seen our clock reach `heard_ns`.
        if frame.receiver_incarnation != self._incarnation or (is_new_peer and frame.echo_ns < self.heard_ns):
            self._send(Frame(self._incarnation, frame.incarnation, now_ns, frame.sent_ns, 0, 0, 0, []))
            return
        self._events.adopt_lookahead(frame.lookahead_ns)
        self._events.adopt_network_time(frame.network_time_ns)
        if is_new_peer:
            self._adopt_peer(frame.incarnation)
        self._peer_offset_ns -= (now_ns - self.heard_ns) // CLOCK_DRIFT_DIVISOR + 1
        if frame.sent_ns - now_ns > self._peer_offset_ns:
            self._peer_offset_ns = frame.sent_ns - now_ns
        self.heard_ns, pacing = now_ns, self._pacing
        self.contact_ns = max(self.contact_ns, now_ns - frame.silence_ns)
        self.peer_lead_ns, self.peer_path_ns = frame.min_lead_ns, frame.path_ns
        self.peer_relay_round_trip_ns = frame.relay_round_trip_ns
        if (delay_ns := now_ns + self._peer_offset_ns - frame.sent_ns) > pacing.stall_ns:
            pacing.stall_ns = delay_ns
        if frame.stall_ns > pacing.peer_stall_ns:
            pacing.peer_stall_ns = frame.stall_ns
        if now_ns >= self._next_sample_ns:
            self._next_sample_ns = now_ns + LATENCY_SAMPLE_INTERVAL_NS
            # The echo lags by a round trip, and by the drift that the peer allowed for since our last frame.
            self.latency.add_sample(now_ns - frame.echo_ns - (now_ns - self._sent_ns) // CLOCK_DRIFT_DIVISOR)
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
        lost_messages = [message for _, messages in self._unacknowledged for message in messages]
        if self._peer_incarnation:
            lost_messages += self.outbox
            self.outbox.clear()
        self._peer_incarnation = incarnation
        self._reset_sequences()
        self._handle_reset(lost_messages)

    def _deliver_frame(self, frame: Frame) -> None:
        self._received_sequence = frame.sequence
        handlers = self._handlers
        for message in frame.messages:
            if isinstance(message, _DATED_TYPES):
                age_ns = frame.sent_ns - message.birth_ns
                message.birth_ns = frame.echo_ns - age_ns - abs(age_ns) // CLOCK_DRIFT_DIVISOR
                if isinstance(message, Herald) and message.herald_number:
                    self.received_heralds[frame.incarnation, message.run % self._shard_count] += RECEIVED_HERALD.pack(
                        message.run,
                        message.key,
                        message.hop,
                        message.sequence,
                        message.link,
                        message.birth_ns,
                        message.herald_number,
                    )
            handlers[2 * message.link + message.side][type(message)](message)

    def _send_frame(self, sequence: int, messages: list[Any]) -> None:
        self._sent_ns = now_ns = self._timeline.now_ns
        self._is_acknowledgement_due = False
        echo_ns = now_ns + self._peer_offset_ns - (now_ns - self.heard_ns) // CLOCK_DRIFT_DIVISOR
        self._send(
            Frame(
                self._incarnation,
                self._peer_incarnation,
                now_ns,
                echo_ns,
                now_ns + self._events.offset_ns,
                self._received_sequence,
                sequence,
                messages,
                self._pacing.stall_ns,
                self._events.lookahead_ns,
                self._pacing.min_lead_ns,
                self._pacing.path_ns,
                self._pacing.relay_round_trip_ns,
                now_ns - self.heard_ns,
            )
        )

    def _send(self, frame: Frame) -> None:
        self.sent_frame_count += 1
        self._environment.send(self._peer, encode_payload(Kind.LINK_FRAME, frame))
