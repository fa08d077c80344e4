"""A worker's side of the coordinator path."""

from collections import defaultdict

from qlease.devices.messages import Ping, RelayMessage
from qlease.devices.timeline import Timeline
from qlease.model.layout import Layout
from qlease.model.node import MICROSECOND, MILLISECOND, Environment, Kind, encode_payload

PING_INTERVAL_NS = 100 * MILLISECOND
IDLE_PING_INTERVAL_NS = 1000 * MILLISECOND
PING_TIMEOUT_NS = 60 * MILLISECOND
COPY_COUNT = 2


class RelayClient:
    """Sends each batch through two responsive relays on different coordinators, so losing one loses no message."""

    def __init__(self, environment: Environment, timeline: Timeline, layout: Layout, worker: int) -> None:
        self._environment = environment
        self._timeline = timeline
        self._worker = worker
        self._relays = _list_candidates(layout, worker)
        self._copy_count = COPY_COUNT if layout.settings.feed_forward == "relay" else 1
        self._selected = self._relays[: self._copy_count]
        self._batch_interval_ns = round(layout.settings.relay_batch_us * MICROSECOND * layout.testbed.time_scale)
        self._ping_timeout_ns = round(PING_TIMEOUT_NS * layout.testbed.time_scale)
        self._pinged_ns = timeline.now_ns - IDLE_PING_INTERVAL_NS
        self._unanswered_since_ns: dict[int, int] = {}
        self.outbox: defaultdict[int, list[RelayMessage]] = defaultdict(list)
        self.next_flush_ns = timeline.now_ns
        self.round_trip_ns = 0
        self.sent_frame_count = 0

    def flush(self) -> None:
        payload = encode_payload(Kind.RELAY_INPUT, self.outbox)
        self.outbox.clear()
        self.next_flush_ns = self._timeline.now_ns + self._batch_interval_ns
        self.sent_frame_count += len(self._selected)
        for relay in self._selected:
            self._environment.send(relay, payload)

    def open_path(self, worker: int) -> None:
        """Have the relays connect to `worker` now, so that no correction waits for a handshake."""
        self.outbox[worker].append(Ping(-1, 0))

    def handle_ping(self, ping: Ping) -> None:
        if ping.relay >= 0:
            self._unanswered_since_ns.pop(ping.relay, None)
            if self._relays[ping.relay] in self._selected:
                sample_ns = min(self._timeline.now_ns - ping.sent_ns, self._ping_timeout_ns)
                self.round_trip_ns += (sample_ns - self.round_trip_ns) // 16

    def is_cut_off(self, since_ns: int) -> bool:
        """Return whether every relay has left a ping from before `since_ns` unanswered."""
        unanswered = self._unanswered_since_ns
        return len(unanswered) == len(self._relays) and max(unanswered.values()) < since_ns

    def run_timers(self, is_idle: bool) -> None:
        now_ns = self._timeline.now_ns
        overdue = {i for i, since_ns in self._unanswered_since_ns.items() if now_ns - since_ns > self._ping_timeout_ns}
        preferred = sorted(range(len(self._relays)), key=overdue.__contains__)
        # If no relay answers, this worker may be the one that stalled.
        if len(overdue) < len(preferred):
            self._selected = [self._relays[index] for index in preferred[: self._copy_count]]
        if now_ns - self._pinged_ns >= (IDLE_PING_INTERVAL_NS if is_idle else PING_INTERVAL_NS):
            self._pinged_ns = now_ns
            for index, relay in enumerate(self._relays):
                self._unanswered_since_ns.setdefault(index, now_ns)
                self.sent_frame_count += 1
                self._environment.send(relay, encode_payload(Kind.RELAY_INPUT, {self._worker: [Ping(index, now_ns)]}))


def _list_candidates(layout: Layout, worker: int) -> list[str]:
    """Return one forwarder on each coordinator, in this worker's order of preference."""
    if layout.settings.feed_forward == "ledger":
        shard = worker % layout.shard_count
        forwarders, first = layout.list_ledger_replicas(shard), shard
    else:
        forwarders, first = layout.list_relays(), worker
    return [forwarders[(first + offset) % len(forwarders)] for offset in range(layout.coordinator_count)]
