"""A worker's side of the coordinator path: it chooses relays and removes the second copies."""

from collections.abc import Callable, Iterable, Mapping

import msgspec

from qlease.devices.clock import NetworkClock
from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import RelayBatch
from qlease.devices.relay_loss import LOSS_WINDOW_NS, LossMonitor
from qlease.devices.relay_paths import PathMonitor
from qlease.devices.timeline import Timeline
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.compression import compress_bytes, decompress_frame
from qlease.protocol.forwarding import RelayInput
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.quorum import count_majority
from qlease.protocol.relay_choice import list_candidates, list_neighbors

PING_INTERVAL_NS = 100 * MILLISECOND
# For an idle worker, and for a responsive relay that is not selected.
IDLE_PING_INTERVAL_NS = SECOND
PING_TIMEOUT_NS = 60 * MILLISECOND
# Every candidate relay sends to the neighboring workers this often, so that a failover finds those paths open.
PATH_KEEPALIVE_INTERVAL_NS = 10 * SECOND
# A relay combines the keepalives of a worker's peers for this long.
PEER_KEEPALIVE_HOLD_NS = 50 * MILLISECOND
# A batch that this many later ones of its sender have overtaken counts as lost.
SEQUENCE_WINDOW = 1024
# Rows cross the network four times, and this level leaves a fifth of their bytes; see journal/leader-cost.md.
COMPRESSION_LEVEL = -1


class _Output(msgspec.Struct, array_like=True, gc=False):
    """A `RelayOutput` with its batches decoded."""

    sent_ns: int
    network_time_ns: int
    batches: list[tuple[int, RelayBatch]]


_decoder = msgspec.msgpack.Decoder(_Output)
_encoder = msgspec.msgpack.Encoder()


class RelayClient:
    """Sends each batch through two responsive relays on different coordinators, so losing one loses no message."""

    def __init__(
        self,
        environment: Environment,
        timeline: Timeline,
        clock: NetworkClock,
        layout: Layout,
        identity: tuple[int, int],
    ) -> None:
        self._environment = environment
        self._timeline = timeline
        self._clock = clock
        self._worker, self._incarnation = identity
        self._relays = list_candidates(layout, self._worker)
        self._copy_count = layout.settings.relay_copy_count if layout.settings.feed_forward == "relay" else 1
        self._selected = self._relays[: self._copy_count]
        self._neighbors = list_neighbors(layout, self._worker)
        self._paths = PathMonitor(self._worker, timeline.now_ns)
        self._ping_timeout_ns = round(PING_TIMEOUT_NS * max(layout.testbed.time_scale, 1))
        self._pinged_ns = self._pinged_all_ns = timeline.now_ns - IDLE_PING_INTERVAL_NS
        self._keepalive_due_ns = timeline.now_ns + IDLE_PING_INTERVAL_NS
        self._unanswered_since_ns: dict[str, int] = {}
        # By relay that owes an answer, when another answered a ping that was not older. And the time of the last timer.
        self._overtaken_ns: dict[str, int] = {}
        self._checked_ns = timeline.now_ns
        self._sampled_ns: dict[str, int] = {}
        self._sequence = 0
        # By a sender's incarnation: its highest sequence, and a bit for each one up to that which has arrived.
        self._received: dict[int, tuple[int, int]] = {}
        self.latency = RoundTripEstimator()
        self.losses = LossMonitor(self._relays, round(LOSS_WINDOW_NS * max(layout.testbed.time_scale, 1)))
        self.sent_frame_count = 0

    def send_rows(self, rows: Mapping[int, bytes], hold_ns: int) -> None:
        """Send `MESSAGE` records by their workers. The relays may hold them for `hold_ns`."""
        self._sequence += 1
        self._paths.record_use(rows, self._timeline.now_ns)
        batches = {
            worker: self._build_batch(worker, self._sequence, compress_bytes(content, COMPRESSION_LEVEL))
            for worker, content in rows.items()
        }
        self._send_to_peers(batches, self._paths.detoured_peers, hold_ns)

    def handle_output(self, relay: str, payload: bytes, receive_rows: Callable[[bytes], None]) -> None:
        output, now_ns = _decoder.decode(payload[1:]), self._timeline.now_ns
        self._clock.adopt_network_time(output.network_time_ns)
        for arrival_ns, batch in output.batches:
            if batch.incarnation != self._incarnation:
                self._paths.record_batch(batch.sender, batch.is_detour, batch.needs_detour, now_ns)
                if batch.needs_keepalives:
                    self._paths.record_request(batch.sender, now_ns)
            if batch.sequence:
                self._paths.record_use([batch.sender], now_ns)
                if self._accept_sequence(batch):
                    receive_rows(decompress_frame(batch.rows))
            elif batch.incarnation == self._incarnation:
                self._record_answer(relay, batch.sent_ns)
                # One sample per round trip, so that the pings that have waited for the same stall count once.
                if relay in self._selected and batch.sent_ns >= self._sampled_ns.get(relay, batch.sent_ns):
                    self._sampled_ns[relay] = now_ns
                    self.latency.add_sample(now_ns - batch.sent_ns - (output.sent_ns - arrival_ns))

    def open_paths(self, workers: Iterable[int]) -> None:
        """Have the relays connect to `workers` now, so that no correction waits for a handshake."""
        workers = {self._worker, *workers}
        # Keepalives keep the paths to the present peers open.
        if new_peers := [worker for worker in workers if not self._paths.is_used(worker)]:
            self._send_empty_batches(self._selected, new_peers)
        self._paths.record_use(workers, self._timeline.now_ns)

    def is_cut_off(self, since_ns: int, needs_majority: bool) -> bool:
        """Return whether every relay, or half of them, has left a ping from before `since_ns` unanswered."""
        live_count = len(self._relays) - sum(time_ns < since_ns for time_ns in self._unanswered_since_ns.values())
        return live_count < (count_majority(len(self._relays)) if needs_majority else 1)

    def run_timers(self, is_idle: bool) -> None:
        now_ns, unanswered = self._timeline.now_ns, self._unanswered_since_ns
        limit_ns = now_ns - self._ping_timeout_ns - self.latency.round_trip_ns
        overdue = {relay for relay, since_ns in unanswered.items() if since_ns < limit_ns}
        # If no relay answers, this worker may be the one that stalled.
        if len(overdue) < len(self._relays):
            self._selected = sorted(self._relays, key=overdue.__contains__)[: self._copy_count]
        # This worker's own load delays all answers alike, and it has read its sockets since the last timer.
        limit_ns, self._checked_ns = self._checked_ns - self._ping_timeout_ns, now_ns
        late_relays = {relay for relay, time_ns in self._overtaken_ns.items() if time_ns < limit_ns}
        self.losses.record_overdue_relays(late_relays, now_ns)
        is_idle = is_idle and not self.losses.is_suspicious
        if now_ns - self._pinged_ns >= (IDLE_PING_INTERVAL_NS if is_idle else PING_INTERVAL_NS):
            self._send_pings(overdue)
        if peers := self._paths.list_due_peers(now_ns):
            batches = {peer: self._build_batch(peer) for peer in peers}
            self._send_to_peers(batches, self._paths.silent_peers | self._paths.detoured_peers, PEER_KEEPALIVE_HOLD_NS)
        if now_ns >= self._keepalive_due_ns:
            self._keepalive_due_ns = now_ns + PATH_KEEPALIVE_INTERVAL_NS
            self._send_empty_batches(self._relays, self._neighbors)

    def _record_answer(self, relay: str, sent_ns: int) -> None:
        self._unanswered_since_ns.pop(relay, None)
        self._overtaken_ns.pop(relay, None)
        for other, since_ns in self._unanswered_since_ns.items():
            if since_ns <= sent_ns:
                self._overtaken_ns.setdefault(other, self._timeline.now_ns)

    def _accept_sequence(self, batch: RelayBatch) -> bool:
        """Return whether `batch` is the first copy."""
        highest, mask = self._received.get(batch.incarnation, (0, 0))
        distance = highest - batch.sequence
        if distance >= 0 and (distance >= SEQUENCE_WINDOW or mask >> distance & 1):
            return False
        if distance < 0:
            highest, mask, distance = batch.sequence, mask << min(-distance, SEQUENCE_WINDOW), 0
        self._received[batch.incarnation] = (highest, (mask | 1 << distance) & (1 << SEQUENCE_WINDOW) - 1)
        return True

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
        batches = {worker: self._build_batch(worker, is_detour=is_detour) for worker in sorted(workers)}
        self._send_frame(relays, batches, 0)

    def _build_batch(self, worker: int, sequence: int = 0, rows: bytes = b"", is_detour: bool = False) -> RelayBatch:
        header = (self._incarnation, sequence, self._timeline.now_ns)
        requests = worker in self._paths.silent_peers, self._paths.is_used(worker)
        return RelayBatch(*header, rows, self._worker, is_detour, *requests)

    def _send_to_peers(self, batches: dict[int, RelayBatch], detoured_peers: set[int], hold_ns: int) -> None:
        self._send_frame(self._selected, batches, hold_ns)
        if peers := sorted(detoured_peers & batches.keys()):
            copies = {peer: msgspec.structs.replace(batches[peer], is_detour=True) for peer in peers}
            self._send_frame([relay for relay in self._relays if relay not in self._selected], copies, hold_ns)

    def _send_frame(self, relays: list[str], batches: dict[int, RelayBatch], hold_ns: int) -> None:
        encoded = {worker: msgspec.Raw(_encoder.encode(batch)) for worker, batch in batches.items()}
        network_time_ns = self._timeline.now_ns + self._clock.offset_ns
        frame = RelayInput(network_time_ns, hold_ns, encoded)
        payload = encode_payload(Kind.RELAY_INPUT, frame)
        self.sent_frame_count += len(relays)
        for relay in relays:
            self._environment.send(relay, payload)
