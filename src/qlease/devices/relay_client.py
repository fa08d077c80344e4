"""A worker's side of the coordinator path."""

from collections import defaultdict
from collections.abc import Iterable

from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import Correction, FaultNotice, Ping, RelayMessage, Signal
from qlease.devices.timeline import Timeline
from qlease.model.forwarding import compute_hold_times_ns
from qlease.model.layout import Layout
from qlease.model.node import MILLISECOND, SECOND, Environment, Kind, encode_payload

PING_INTERVAL_NS = 100 * MILLISECOND
# For an idle worker, and for a responsive relay that is not selected.
IDLE_PING_INTERVAL_NS = SECOND
PING_TIMEOUT_NS = 60 * MILLISECOND
# Every candidate relay sends to the neighboring workers this often, so that a failover finds those paths open.
PATH_KEEPALIVE_INTERVAL_NS = 10 * SECOND


class RelayClient:
    """Sends each batch through two responsive relays on different coordinators, so losing one loses no message.

    A worker without a processor uses no relay.
    """

    def __init__(self, environment: Environment, timeline: Timeline, layout: Layout, worker: int) -> None:
        self._environment = environment
        self._timeline = timeline
        self._worker = worker
        hold_times_ns = compute_hold_times_ns(layout, layout.settings.relay_batch_us)
        self._hold_ns = hold_times_ns.get(worker, 0)
        self._relays = _list_candidates(layout, worker, len(hold_times_ns)) if worker in hold_times_ns else []
        self._copy_count = layout.settings.relay_copy_count if layout.settings.feed_forward == "relay" else 1
        self._selected = self._relays[: self._copy_count]
        self._neighbors = _list_neighbors(layout, worker)
        self._ping_timeout_ns = round(PING_TIMEOUT_NS * layout.testbed.time_scale)
        self._pinged_ns = self._pinged_all_ns = timeline.now_ns - IDLE_PING_INTERVAL_NS
        self._keepalive_due_ns = timeline.now_ns + IDLE_PING_INTERVAL_NS
        self._unanswered_since_ns: dict[int, int] = {}
        self.outbox: defaultdict[int, list[RelayMessage]] = defaultdict(list)
        self.next_flush_ns = timeline.now_ns
        self.latency = RoundTripEstimator()
        self.sent_frame_count = 0

    def send_message(self, worker: int, message: Correction | Signal | FaultNotice) -> None:
        """Queue `message` until `next_flush_ns`. That wait is deducted from its `delay_ns`; a late flush is not."""
        now_ns = self._timeline.now_ns
        if not self.outbox:
            self.next_flush_ns = now_ns + self._hold_ns
        if self.next_flush_ns > now_ns:
            message.delay_ns -= self.next_flush_ns - now_ns
        self.outbox[worker].append(message)

    def flush(self) -> None:
        """Send the outbox. It must not be called before `next_flush_ns`."""
        self._send_frame(self._selected, self.outbox)
        self.outbox.clear()

    def open_paths(self, workers: Iterable[int]) -> None:
        """Have the relays connect to `workers` now, so that no correction waits for a handshake."""
        self._open_paths(self._selected, workers)

    def handle_ping(self, ping: Ping, held_ns: int) -> None:
        if ping.relay >= 0:
            self._unanswered_since_ns.pop(ping.relay, None)
            if self._relays[ping.relay] in self._selected:
                self.latency.add_sample(min(self._timeline.now_ns - ping.sent_ns - held_ns, self._ping_timeout_ns))

    def is_cut_off(self, since_ns: int) -> bool:
        """Return whether every relay has left a ping from before `since_ns` unanswered."""
        unanswered = self._unanswered_since_ns
        return 0 < len(unanswered) == len(self._relays) and max(unanswered.values()) < since_ns

    def run_timers(self, is_idle: bool) -> None:
        now_ns = self._timeline.now_ns
        overdue = {i for i, since_ns in self._unanswered_since_ns.items() if now_ns - since_ns > self._ping_timeout_ns}
        preferred = sorted(range(len(self._relays)), key=overdue.__contains__)
        # If no relay answers, this worker may be the one that stalled.
        if len(overdue) < len(preferred):
            self._selected = [self._relays[index] for index in preferred[: self._copy_count]]
        if now_ns - self._pinged_ns >= (IDLE_PING_INTERVAL_NS if is_idle else PING_INTERVAL_NS):
            self._send_pings(overdue)
        if now_ns >= self._keepalive_due_ns:
            self._keepalive_due_ns = now_ns + PATH_KEEPALIVE_INTERVAL_NS
            self._open_paths(self._relays, self._neighbors)

    def _send_pings(self, overdue: set[int]) -> None:
        self._pinged_ns = now_ns = self._timeline.now_ns
        # With both copies lost, the standby relays may be unreachable too.
        includes_standby = len(overdue) >= self._copy_count or now_ns - self._pinged_all_ns >= IDLE_PING_INTERVAL_NS
        if includes_standby:
            self._pinged_all_ns = now_ns
        for index, relay in enumerate(self._relays):
            if includes_standby or index in overdue or relay in self._selected:
                self._unanswered_since_ns.setdefault(index, now_ns)
                self._send_frame([relay], {self._worker: [Ping(index, now_ns)]})

    def _open_paths(self, relays: list[str], workers: Iterable[int]) -> None:
        if messages := {worker: [Ping(-1, 0)] for worker in workers if worker != self._worker}:
            self._send_frame(relays, messages)

    def _send_frame(self, relays: list[str], messages: object) -> None:
        payload = encode_payload(Kind.RELAY_INPUT, messages)
        self.sent_frame_count += len(relays)
        for relay in relays:
            self._environment.send(relay, payload)


def _list_candidates(layout: Layout, worker: int, sender_count: int) -> list[str]:
    """Return one forwarder on each coordinator, in this worker's order of preference.

    Consecutive workers share relays. They host nearby processors, so a relay's frames to one worker combine.
    """
    if layout.settings.feed_forward == "ledger":
        shard = worker % layout.shard_count
        forwarders, first = layout.list_ledger_replicas(shard), shard
    else:
        forwarders = layout.list_relays()
        first = worker * len(forwarders) // sender_count
    return [forwarders[(first + offset) % len(forwarders)] for offset in range(layout.coordinator_count)]


def _list_neighbors(layout: Layout, worker: int) -> list[int]:
    """Return the workers of the processors that have a link to one of `worker`'s."""
    pairs = [[layout.processor_workers[end] for end in link] for link in layout.testbed.links]
    return sorted({other for pair in pairs if worker in pair for other in pair})
