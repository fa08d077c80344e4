"""Reliable, ordered delivery of messages between a worker and its parent, with a bound on their clock offset."""

from collections import deque
from collections.abc import Callable
from itertools import islice

from qlease.devices.backpressure import TURN_WINDOW_SHARE, count_part_rows
from qlease.devices.host import DeviceHost
from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import ChannelMessage, Frame, SchedulePart, Window
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND
from qlease.protocol.node import Environment, Kind, encode_payload

KEEPALIVE_INTERVAL_NS = 250 * MILLISECOND
ACKNOWLEDGEMENT_DELAY_NS = 20 * MILLISECOND
RESEND_TIMEOUT_NS = 80 * MILLISECOND
MAX_RESENT_FRAMES = 256
LATENCY_SAMPLE_INTERVAL_NS = 20 * MILLISECOND


class Channel:
    """One end of the channel to the worker `peer`. Senders append to `outbox`.

    When the peer restarts, messages in flight are lost. That and the first contact call `handle_reset`.
    Frames have arrived in both directions since `contact_ns`. A channel that `joins_controllers` passes no stalls on,
    so that those of one host lengthen only its own region's lookahead.

    Each frame of the peer calls `handle_credit` with the parts that it has processed since the last one.
    """

    def __init__(
        self,
        environment: Environment,
        host: DeviceHost,
        incarnation: int,
        peer: str,
        joins_controllers: bool,
        handle_message: Callable[[ChannelMessage], None],
        handle_reset: Callable[[], None],
        handle_credit: Callable[[list[SchedulePart]], None],
    ) -> None:
        self._environment = environment
        self._host = host
        self._timeline = timeline = host.timeline
        self._incarnation = incarnation
        self._peer = peer
        self.joins_controllers = joins_controllers
        self._handle_message = handle_message
        self._handle_reset = handle_reset
        self._handle_credit = handle_credit
        self.outbox: list[ChannelMessage] = []
        self.heard_ns = self.contact_ns = self._resend_ns = self._next_sample_ns = timeline.now_ns
        self._sent_ns = timeline.now_ns - KEEPALIVE_INTERVAL_NS
        self.sent_frame_count = 0
        self.latency = RoundTripEstimator()
        self._peer_incarnation = self.peer_relay_round_trip_ns = self.peer_lookahead_ns = self.peer_poll_interval_ns = 0
        self.window = self.peer_window = self._sent_window = Window()
        self._reset_sequences()

    def _reset_sequences(self) -> None:
        self._unacknowledged: deque[tuple[int, list[ChannelMessage]]] = deque()
        self._early_frames: dict[int, Frame] = {}
        self._sent_sequence = self._received_sequence = 0
        self._is_acknowledgement_due = False
        self._unacknowledged_row_count = 0.0
        # Those that the peer has acknowledged, but not processed.
        self._queued_parts: list[SchedulePart] = []
        # A lower bound on the peer's clock minus ours, as of `heard_ns`.
        self._peer_offset_ns = -(1 << 62)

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

    def send_acknowledgement(self) -> None:
        """Call this after each turn. Credits wait for the next frame, unless the peer may be short of them."""
        is_due = self._is_acknowledgement_due or self._sent_window.queued_row_count
        interval_ns = ACKNOWLEDGEMENT_DELAY_NS if is_due else KEEPALIVE_INTERVAL_NS
        processed_count = (
            self._sent_window.queued_row_count + self._unacknowledged_row_count - self.window.queued_row_count
        )
        # A backlog is processed in slices, each of which may complete a part.
        min_count = 0 if self._sent_window.queued_row_count else TURN_WINDOW_SHARE * self.window.row_count
        is_awaited = processed_count > min_count or self.window.row_count < self._sent_window.row_count / 2
        if is_awaited or self._timeline.now_ns - self._sent_ns >= interval_ns:
            self._send_frame(0, [])

    def handle_frame(self, frame: Frame) -> None:
        now_ns = self._timeline.now_ns
        is_new_peer = frame.incarnation != self._peer_incarnation
        # A process that ended before the known one started cannot have seen our clock reach `heard_ns`.
        if frame.receiver_incarnation != self._incarnation or (is_new_peer and frame.echo_ns < self.heard_ns):
            self._send(Frame(self._incarnation, frame.incarnation, now_ns, frame.sent_ns))
            return
        self._host.events.adopt_network_time(frame.network_time_ns)
        if is_new_peer:
            self._adopt_peer(frame.incarnation)
        self._peer_offset_ns -= (now_ns - self.heard_ns) // CLOCK_DRIFT_DIVISOR + 1
        if frame.sent_ns - now_ns > self._peer_offset_ns:
            self._peer_offset_ns = frame.sent_ns - now_ns
        self.heard_ns = now_ns
        self.contact_ns = max(self.contact_ns, now_ns - frame.silence_ns)
        self.peer_relay_round_trip_ns, self.peer_lookahead_ns = frame.relay_round_trip_ns, frame.lookahead_ns
        self.peer_window, self.peer_poll_interval_ns = frame.window, frame.poll_interval_ns
        if not self.joins_controllers:
            pacing = self._host.pacing
            pacing.record_stall(frame.stall_ns)
            pacing.record_wait(now_ns + self._peer_offset_ns - frame.sent_ns)
        if now_ns >= self._next_sample_ns:
            self._next_sample_ns = now_ns + LATENCY_SAMPLE_INTERVAL_NS
            # The echo lags by a round trip, and by the drift that the peer allowed for since our last frame.
            self.latency.add_sample(now_ns - frame.echo_ns - (now_ns - self._sent_ns) // CLOCK_DRIFT_DIVISOR)
        unacknowledged = self._unacknowledged
        while unacknowledged and unacknowledged[0][0] <= frame.acknowledged_sequence:
            self._queued_parts += (item for item in unacknowledged.popleft()[1] if isinstance(item, SchedulePart))
            self._resend_ns = now_ns + RESEND_TIMEOUT_NS
        self._handle_credit(self._take_processed_parts())
        if frame.has_gap and unacknowledged and unacknowledged[0][0] == frame.acknowledged_sequence + 1:
            # The timeout is longer than an idle testbed's lookahead, so waiting for it would cost a rollback.
            self._send_frame(*unacknowledged[0])
        is_early = frame.sequence > self._received_sequence + 1 and frame.sequence not in self._early_frames
        if frame.sequence:
            self._is_acknowledgement_due = True
            if frame.sequence == self._received_sequence + 1:
                self._deliver_frame(frame)
                while self._received_sequence + 1 in self._early_frames:
                    self._deliver_frame(self._early_frames.pop(self._received_sequence + 1))
            elif is_early:
                self._early_frames[frame.sequence] = frame
        if is_new_peer or is_early:
            self._send_frame(0, [])

    def _take_processed_parts(self) -> list[SchedulePart]:
        parts, row_count = self._queued_parts, self.peer_window.queued_row_count
        count = len(parts)
        while count and row_count >= 1:
            count -= 1
            row_count -= count_part_rows(parts[count])
        self._queued_parts = parts[count:]
        return parts[:count]

    def _adopt_peer(self, incarnation: int) -> None:
        if self._peer_incarnation:
            self.outbox.clear()
        self._peer_incarnation = incarnation
        self._reset_sequences()
        self._handle_reset()

    def _deliver_frame(self, frame: Frame) -> None:
        self._received_sequence = frame.sequence
        for message in frame.messages:
            if isinstance(message, SchedulePart):
                age_ns = frame.sent_ns - message.clock_ns
                message.clock_ns = frame.echo_ns - age_ns - abs(age_ns) // CLOCK_DRIFT_DIVISOR
                self._unacknowledged_row_count += count_part_rows(message)
            self._handle_message(message)

    def _send_frame(self, sequence: int, messages: list[ChannelMessage]) -> None:
        self._sent_ns = now_ns = self._timeline.now_ns
        self._is_acknowledgement_due, self._unacknowledged_row_count = False, 0.0
        self._sent_window = self.window
        echo_ns = now_ns + self._peer_offset_ns - (now_ns - self.heard_ns) // CLOCK_DRIFT_DIVISOR
        self._send(
            Frame(
                self._incarnation,
                self._peer_incarnation,
                now_ns,
                echo_ns,
                now_ns + self._host.events.offset_ns,
                self._received_sequence,
                sequence,
                messages,
                self._host.pacing.stall_ns,
                self._host.relay.latency.round_trip_ns,
                now_ns - self.heard_ns,
                self._host.pacing.lookahead_ns,
                0.0,
                self._host.pacing.poll_interval_ns,
                bool(self._early_frames) and not sequence,
                self.window,
            )
        )

    def _send(self, frame: Frame) -> None:
        self.sent_frame_count += 1
        self._environment.send(self._peer, encode_payload(Kind.LINK_FRAME, frame))
