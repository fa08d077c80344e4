"""A worker's side of the coordinator path: it batches messages, chooses relays and removes the second copies."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence

import msgspec

from qlease.devices.events import NEVER_NS, EventQueue
from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import Bits, RelayBatch, RelayMessage
from qlease.devices.pacing import INITIAL_CLOCK_ERROR_NS, Pacing
from qlease.devices.relay_clock import RelayClock
from qlease.devices.relay_loss import LOSS_WINDOW_NS, LossMonitor
from qlease.devices.relay_paths import PathMonitor
from qlease.devices.timeline import Timeline
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND, SECOND
from qlease.protocol.forwarding import RelayInput
from qlease.protocol.herald_copies import count_herald_relays
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.relay_choice import list_candidates, list_neighbors

PING_INTERVAL_NS = 100 * MILLISECOND
# For an idle worker, and for a responsive relay that is not selected.
IDLE_PING_INTERVAL_NS = SECOND
PING_TIMEOUT_NS = 60 * MILLISECOND
# A relay that brings birth times is pinged when the bound on its clock is this old. Its batches wait for the answer if
# the bound is twice as old.
CLOCK_REFRESH_INTERVAL_NS = 250 * MILLISECOND
MAX_WAITING_BATCH_COUNT = 256
# Every candidate relay sends to the neighboring workers this often, so that a failover finds those paths open.
PATH_KEEPALIVE_INTERVAL_NS = 10 * SECOND
# A relay combines the keepalives of a worker's peers for this long.
PEER_KEEPALIVE_HOLD_NS = 50 * MILLISECOND
# Bits that no operation waits for are held for these shares of the lookahead, here and by the relay. A relay sends to
# many more workers than it hears from.
SENDER_HOLD_SHARE = 0.15
RELAY_HOLD_SHARE = 0.3
# A batch that this many later ones of its sender have overtaken counts as lost.
SEQUENCE_WINDOW = 1024

# Takes messages whose `birth_ns` is a lower bound on this worker's clock.
Receiver = Callable[[Sequence[RelayMessage]], None]


class _Batch(msgspec.Struct, array_like=True, gc=False):
    """A `RelayBatch` whose messages are decoded only if it is the first copy."""

    incarnation: int
    sequence: int
    sent_ns: int
    relay_offsets_ns: dict[int, int] | None
    messages: msgspec.Raw
    sender: int
    is_detour: bool
    needs_detour: bool
    needs_keepalives: bool


class _Output(msgspec.Struct, array_like=True, gc=False):
    """A `RelayOutput` with its batches decoded."""

    incarnation: int
    sent_ns: int
    network_time_ns: int
    batches: list[tuple[int, _Batch]]


_decoder = msgspec.msgpack.Decoder(_Output)
_message_decoder = msgspec.msgpack.Decoder(list[RelayMessage])
_encoder = msgspec.msgpack.Encoder()


class RelayClient:
    """Sends each batch through two responsive relays on different coordinators, so losing one loses no message.

    Senders append to `outbox` by destination worker, set `has_birth_times` if they do, and call `limit_hold`.
    """

    def __init__(
        self,
        environment: Environment,
        timeline: Timeline,
        events: EventQueue,
        pacing: Pacing,
        layout: Layout,
        identity: tuple[int, int],
    ) -> None:
        self._environment = environment
        self._timeline = timeline
        self._events = events
        self._pacing = pacing
        self._worker, self._incarnation = identity
        self._relays = list_candidates(layout, self._worker)
        self._copy_count = layout.settings.relay_copy_count if layout.settings.feed_forward == "relay" else 1
        self._selected = self._relays[: self._copy_count]
        self._herald_relays = self._relays[: count_herald_relays(len(self._relays))]
        self._neighbors = list_neighbors(layout, self._worker)
        self._paths = PathMonitor(self._worker, timeline.now_ns)
        self._ping_timeout_ns = round(PING_TIMEOUT_NS * max(layout.testbed.time_scale, 1))
        self._pinged_ns = self._pinged_all_ns = self._flushed_ns = timeline.now_ns - IDLE_PING_INTERVAL_NS
        self._keepalive_due_ns = timeline.now_ns + IDLE_PING_INTERVAL_NS
        self._unanswered_since_ns: dict[str, int] = {}
        self._clocks: dict[str, RelayClock] = {}
        self._refreshed_ns: dict[str, int] = {}
        self._waiting_batches: defaultdict[str, deque[_Batch]] = defaultdict(
            lambda: deque(maxlen=MAX_WAITING_BATCH_COUNT)
        )
        self._sequence = 0
        # By a sender's incarnation: its highest sequence, and a bit for each one up to that which has arrived.
        self._received: dict[int, tuple[int, int]] = {}
        # By a sender's incarnation: a lower bound on this clock minus the sender's, and the sender's time of that.
        self._sender_shifts_ns: dict[int, tuple[int, int]] = {}
        self._is_urgent = self.has_birth_times = False
        self._first_message_ns = self._deadline_ns = NEVER_NS
        self.outbox: defaultdict[int, list[RelayMessage]] = defaultdict(list)
        self.latency = RoundTripEstimator()
        self.losses = LossMonitor(self._relays, round(LOSS_WINDOW_NS * max(layout.testbed.time_scale, 1)))
        self.sent_frame_count = 0

    def limit_hold(self, time_ns: int, is_urgent: bool) -> None:
        """Send the outbox in time to reach a coordinator at declared `time_ns`, or at once if an operation waits."""
        if time_ns < self._deadline_ns:
            self._deadline_ns = time_ns
        if is_urgent:
            self._is_urgent = True

    def send_message(self, worker: int, message: RelayMessage, is_urgent: bool = True) -> None:
        self.outbox[worker].append(message)
        self.limit_hold(message.time_ns, is_urgent)

    def send_herald_copies(self, payload: bytes, to_all_relays: bool = False) -> None:
        for relay in self._relays if to_all_relays else self._herald_relays:
            self.sent_frame_count += 1
            self._environment.send(relay, payload)

    def flush_if_due(self, within_ns: int = 0) -> int:
        """Send the outbox, which must not be empty, if it is due `within_ns`. Otherwise return when it is due."""
        now_ns, pacing = self._timeline.now_ns, self._pacing
        self._first_message_ns = min(self._first_message_ns, now_ns)
        lookahead_ns, trip_ns = self._events.lookahead_ns, pacing.relay_ns + pacing.min_lead_ns // 2
        latest_ns = now_ns if self._is_urgent else self._deadline_ns - self._events.offset_ns - trip_ns
        due_ns = min(self._first_message_ns + round(SENDER_HOLD_SHARE * lookahead_ns), latest_ns)
        if (due_ns := max(due_ns, self._flushed_ns + pacing.frame_interval_ns)) > now_ns + within_ns:
            return due_ns
        self._sequence += 1
        self._paths.record_use(self.outbox, now_ns)
        clocks = filter(None, map(self._clocks.get, self._relays if self._paths.detoured_peers else self._selected))
        offsets_ns = {clock.incarnation: clock.get_lower_bound_ns(now_ns) for clock in clocks}
        batches = {
            worker: self._build_batch(worker, self._sequence, offsets_ns if self.has_birth_times else None, messages)
            for worker, messages in self.outbox.items()
        }
        hold_ns = min(max(latest_ns - now_ns, 0), round(RELAY_HOLD_SHARE * lookahead_ns))
        self._send_to_peers(batches, self._paths.detoured_peers, hold_ns)
        self.outbox.clear()
        self._flushed_ns = now_ns
        self._is_urgent = self.has_birth_times = False
        self._first_message_ns = self._deadline_ns = NEVER_NS
        return NEVER_NS

    def handle_output(self, relay: str, payload: bytes, receive: Receiver) -> None:
        output, now_ns = _decoder.decode(payload[1:]), self._timeline.now_ns
        self._events.adopt_network_time(output.network_time_ns)
        clock = self._clocks.get(relay)
        if clock is None or clock.incarnation != output.incarnation:
            clock = self._clocks[relay] = RelayClock(output.incarnation, now_ns)
        clock.record_frame(output.sent_ns, now_ns)
        # Birth times need a bound on the relay's clock, so a relay that this worker cannot ping is no usable path.
        is_one_way = now_ns - self._unanswered_since_ns.get(relay, now_ns) > CLOCK_REFRESH_INTERVAL_NS
        for arrival_ns, batch in output.batches:
            if batch.incarnation != self._incarnation:
                self._paths.record_batch(batch.sender, batch.is_detour or is_one_way, batch.needs_detour, now_ns)
                if batch.needs_keepalives:
                    self._paths.record_request(batch.sender, now_ns)
            if batch.sequence:
                self._paths.record_use([batch.sender], now_ns)
                self._accept_batch(relay, clock, batch, receive)
            elif batch.incarnation == self._incarnation:
                clock.record_ping(batch.sent_ns, arrival_ns)
                self._unanswered_since_ns.pop(relay, None)
                if relay in self._selected:
                    round_trip_ns = now_ns - batch.sent_ns - (output.sent_ns - arrival_ns)
                    self.latency.add_sample(min(round_trip_ns, self._ping_timeout_ns))
                for waiting in self._waiting_batches.pop(relay, ()):
                    self._accept_batch(relay, clock, waiting, receive)

    def compute_clock_error_ns(self) -> int:
        """Return the width of the tightest bounds on a selected relay's clock, as they will be before a refresh."""
        clocks = [clock for clock in map(self._clocks.get, self._selected) if clock and clock.answered_ns is not None]
        now_ns = self._timeline.now_ns
        widths_ns = (
            clock.get_upper_bound_ns(clock.answered_ns or 0) - clock.get_lower_bound_ns(now_ns) for clock in clocks
        )
        return min(widths_ns, default=INITIAL_CLOCK_ERROR_NS) + CLOCK_REFRESH_INTERVAL_NS // CLOCK_DRIFT_DIVISOR

    def open_paths(self, workers: Iterable[int]) -> None:
        """Have the relays connect to `workers` now, so that no correction waits for a handshake."""
        self._paths.record_use(workers := {self._worker, *workers}, self._timeline.now_ns)
        self._send_empty_batches(self._selected, workers)

    def is_cut_off(self, since_ns: int) -> bool:
        """Return whether every relay has left a ping from before `since_ns` unanswered."""
        unanswered = self._unanswered_since_ns
        return 0 < len(unanswered) == len(self._relays) and max(unanswered.values()) < since_ns

    def run_timers(self, is_idle: bool) -> None:
        now_ns, unanswered = self._timeline.now_ns, self._unanswered_since_ns
        overdue = {relay for relay, since_ns in unanswered.items() if now_ns - since_ns > self._ping_timeout_ns}
        # If no relay answers, this worker may be the one that stalled.
        if len(overdue) < len(self._relays):
            relays = sorted(self._relays, key=overdue.__contains__)
            self._selected, self._herald_relays = relays[: self._copy_count], relays[: len(self._herald_relays)]
        # A path that is merely long loses nothing.
        limit_ns = now_ns - self._ping_timeout_ns - self.latency.round_trip_ns
        self.losses.record_overdue_relays({relay for relay in overdue if unanswered[relay] < limit_ns}, now_ns)
        is_idle = is_idle and not self.losses.is_suspicious
        if now_ns - self._pinged_ns >= (IDLE_PING_INTERVAL_NS if is_idle else PING_INTERVAL_NS):
            self._send_pings(overdue)
        if peers := self._paths.list_due_peers(now_ns):
            batches = {peer: self._build_batch(peer, 0, None, []) for peer in peers}
            self._send_to_peers(batches, self._paths.silent_peers | self._paths.detoured_peers, PEER_KEEPALIVE_HOLD_NS)
        if now_ns >= self._keepalive_due_ns:
            self._keepalive_due_ns = now_ns + PATH_KEEPALIVE_INTERVAL_NS
            self._send_empty_batches(self._relays, self._neighbors)

    def _accept_batch(self, relay: str, clock: RelayClock, batch: _Batch, receive: Receiver) -> None:
        highest, mask = self._received.get(batch.incarnation, (0, 0))
        distance = highest - batch.sequence
        if distance >= 0 and (distance >= SEQUENCE_WINDOW or mask >> distance & 1):
            return
        messages = _message_decoder.decode(batch.messages)
        if batch.relay_offsets_ns is not None and batch.incarnation != self._incarnation:
            now_ns = self._timeline.now_ns
            age_ns = NEVER_NS if clock.answered_ns is None else now_ns - clock.answered_ns
            is_refreshing = now_ns - self._refreshed_ns.get(relay, -NEVER_NS) < PING_TIMEOUT_NS
            if age_ns > CLOCK_REFRESH_INTERVAL_NS and not is_refreshing:
                self._refreshed_ns[relay] = now_ns
                self._send_empty_batches([relay], [self._worker])
            if age_ns > 2 * CLOCK_REFRESH_INTERVAL_NS:
                self._waiting_batches[relay].append(batch)
                return
            # A sender that has not heard from this process of the relay leaves the bits to the other copy.
            if (offset_ns := batch.relay_offsets_ns.get(clock.incarnation)) is None:
                return
            shift_ns = offset_ns - clock.get_upper_bound_ns(now_ns)
            # The two bounds hold at different times.
            shift_ns -= abs(now_ns - batch.sent_ns - shift_ns) // CLOCK_DRIFT_DIVISOR
            # An earlier batch, through a less busy relay, may have given a tighter bound.
            known_ns, known_sent_ns = self._sender_shifts_ns.get(batch.incarnation, (shift_ns, 0))
            shift_ns = max(shift_ns, known_ns - abs(batch.sent_ns - known_sent_ns) // CLOCK_DRIFT_DIVISOR - 1)
            self._sender_shifts_ns[batch.incarnation] = (shift_ns, batch.sent_ns)
            for message in messages:
                if type(message) is Bits and message.birth_ns is not None:
                    message.birth_ns += shift_ns - abs(message.birth_ns - batch.sent_ns) // CLOCK_DRIFT_DIVISOR
        if distance < 0:
            highest, mask, distance = batch.sequence, mask << min(-distance, SEQUENCE_WINDOW), 0
        self._received[batch.incarnation] = (highest, (mask | 1 << distance) & (1 << SEQUENCE_WINDOW) - 1)
        self._timeline.run_in_chunks(receive, messages)

    def _send_pings(self, overdue: set[str]) -> None:
        self._pinged_ns = now_ns = self._timeline.now_ns
        # With both copies lost, the standby relays may be unreachable too.
        includes_standby = len(overdue) >= self._copy_count or now_ns - self._pinged_all_ns >= IDLE_PING_INTERVAL_NS
        if includes_standby := includes_standby or self.losses.is_suspicious:
            self._pinged_all_ns = now_ns
        relays = [relay for relay in self._relays if includes_standby or relay in overdue or relay in self._selected]
        for relay in relays:
            self._unanswered_since_ns.setdefault(relay, now_ns)
        self._send_empty_batches(relays, [self._worker])

    def _send_empty_batches(self, relays: list[str], workers: Iterable[int]) -> None:
        """One that a worker sends to itself is a ping."""
        is_detour = not set(relays) <= set(self._selected)
        batches = {worker: self._build_batch(worker, 0, None, [], is_detour) for worker in sorted(workers)}
        self._send_frame(relays, batches, 0)

    def _build_batch(
        self,
        worker: int,
        sequence: int,
        offsets_ns: dict[int, int] | None,
        messages: list[RelayMessage],
        is_detour: bool = False,
    ) -> RelayBatch:
        header = (self._incarnation, sequence, self._timeline.now_ns, offsets_ns)
        requests = worker in self._paths.silent_peers, self._paths.is_used(worker)
        return RelayBatch(*header, messages, self._worker, is_detour, *requests)

    def _send_to_peers(self, batches: dict[int, RelayBatch], detoured_peers: set[int], hold_ns: int) -> None:
        self._send_frame(self._selected, batches, hold_ns)
        if peers := sorted(detoured_peers & batches.keys()):
            copies = {peer: msgspec.structs.replace(batches[peer], is_detour=True) for peer in peers}
            self._send_frame([relay for relay in self._relays if relay not in self._selected], copies, hold_ns)

    def _send_frame(self, relays: list[str], batches: dict[int, RelayBatch], hold_ns: int) -> None:
        encoded = {worker: msgspec.Raw(_encoder.encode(batch)) for worker, batch in batches.items()}
        network_time_ns = self._timeline.now_ns + self._events.offset_ns
        frame = RelayInput(network_time_ns, hold_ns, self._pacing.frame_interval_ns, encoded)
        payload = encode_payload(Kind.RELAY_INPUT, frame)
        self.sent_frame_count += len(relays)
        for relay in relays:
            self._environment.send(relay, payload)
