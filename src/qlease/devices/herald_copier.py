"""Holds back each turn of a controller's schedule until a majority of its relays has stored the turn's heralds."""

import logging
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

from qlease.devices.host import DeviceHost
from qlease.devices.kernel.tables import NEVER_NS
from qlease.devices.latency import MinimumRoundTrip, RoundTripEstimator
from qlease.ledger.finality import compute_timeouts
from qlease.model.ranges import add_range
from qlease.model.time_units import MILLISECOND
from qlease.protocol.herald_copies import (
    FIRST_HERALD_NUMBER,
    HeraldBatch,
    HeraldCopy,
    HeraldReceipt,
    HeraldStore,
    count_leading_heralds,
    encode_batch,
)
from qlease.protocol.quorum import count_majority
from qlease.protocol.relay_choice import list_candidates
from qlease.protocol.versions import RELEASE_0_8_VERSION

# A batch is first repeated after twice its usual round trip, a tick and this long, and then at doubling intervals.
_RECEIPT_MARGIN_NS: Final = 3 * MILLISECOND
# The relays learn of settled numbers from the next batch, or else after this long.
_SETTLEMENT_DELAY_NS: Final = 100 * MILLISECOND
# No relay acknowledges a cancellation, so each timer repeats it for this long.
_REPETITION_NS: Final = 500 * MILLISECOND
# A relay's first write also creates its file.
_PROBE_COUNT: Final = 2

_logger = logging.getLogger(__name__)

# Receives whether the heralds before it are stored. If not, they are cancelled.
Continuation = Callable[[bool], None]


@dataclass(slots=True)
class _Batch:
    """The heralds of the turn at `computed_ns`, of which the last is born at `last_birth_ns`.

    They are cancelled unless they are stored by `deadline_ns`.
    """

    sequence: int
    computed_ns: int
    last_birth_ns: int
    copies: list[HeraldCopy]
    resend_ns: int = 0
    deadline_ns: int = 0
    store_ids: dict[str, int] = field(default_factory=dict)
    holders: set[str] = field(default_factory=set)
    continuations: list[Continuation] = field(default_factory=list)


class HeraldCopier:
    """A batch that has no majority by the shards' timeout is cancelled with all later ones, and every run is faulted.

    `store` keeps the others until they are listed, in case the relays restart. `latency` is that of a majority.
    """

    def __init__(self, host: DeviceHost, worker: int) -> None:
        self._host = host
        self._environment, self._timeline, self._sessions = host.environment, host.timeline, host.sessions
        self._relays = list_candidates(host.layout, worker)
        self._timeout_ns = min(compute_timeouts(host.testbed, host.layout.settings).sweep_ns, NEVER_NS >> 2)
        self._batches: deque[_Batch] = deque()
        self._store_ids = dict.fromkeys(self._relays, 0)
        self._incarnation = self._sequence = self._sent_ns = self.sent_frame_count = 0
        # By shard, the numbers that are listed or cancelled, and the shards whose set the relays have not been sent.
        self._settled_numbers: defaultdict[int, list[int]] = defaultdict(list)
        self._changed_shards: set[int] = set()
        # By shard, until when its set is repeated, because a relay that misses a cancellation has pairs listed late.
        self._repeat_until_ns: dict[int, int] = {}
        self.latency = RoundTripEstimator()
        self._min_latency = MinimumRoundTrip()
        # The last probe, which is a batch without copies and with a negative sequence, and the probes' round trips.
        self._probe: _Batch | None = None
        self._probe_times_ns: list[int] = []
        self.store = HeraldStore(host.environment, self._list_receivers, lambda: host.events.real_ns)

    def add_batch(self, copies: list[HeraldCopy], start_ns: int) -> None:
        """Send the heralds of the present turn, whose reports the sessions hold back meanwhile.

        The timeout counts from the turn's `start_ns`, which precedes every birth even if the turn has stalled.
        A longer lead extends it to the first birth.
        """
        self._sequence, self._incarnation = self._sequence + 1, copies[0].incarnation
        last_birth_ns = 1000 * max(copy.last_birth_us for copy in copies)
        self._batches.append(batch := _Batch(self._sequence, self._timeline.now_ns, last_birth_ns, copies))
        batch.deadline_ns = max(start_ns + self._timeout_ns, 1000 * min(copy.first_birth_us for copy in copies))
        if self._host.layout.protocol_version >= RELEASE_0_8_VERSION:
            batch.store_ids = self._store_ids.copy()
        self._send_batch(batch)

    def call_when_stored(self, continuation: Continuation) -> None:
        if self._batches:
            self._batches[-1].continuations.append(continuation)
        else:
            continuation(True)

    def handle_receipt(self, relay: str, receipt: HeraldReceipt) -> None:
        index = receipt.sequence - self._batches[0].sequence if self._batches else -1
        if relay in self._store_ids:
            self._store_ids[relay] = receipt.store_id
        if receipt.incarnation == self._incarnation and 0 <= index < len(self._batches):
            batch = self._batches[index]
            # After the deadline, an earlier process of the relay may have sealed the batch's copies.
            is_restarted = batch.store_ids.get(relay, 0) not in (0, receipt.store_id)
            if not is_restarted or self._timeline.now_ns <= batch.deadline_ns:
                batch.holders.add(relay)
        elif (probe := self._probe) is not None and receipt.sequence == probe.sequence and relay not in probe.holders:
            probe.holders.add(relay)
            if len(probe.holders) == count_majority(len(self._relays)):
                self._probe_times_ns.append(self._timeline.now_ns - probe.computed_ns)
                probe.resend_ns = 0

    def estimate_storage_ns(self, relay_round_trip_ns: int) -> int:
        """Return the time until a majority has stored a batch. Before the first one, the probes measure the disks.

        A batch can wait for a whole earlier write.
        """
        write_ns = self._min_latency.round_trip_ns - relay_round_trip_ns
        usual_ns = self.latency.round_trip_ns or max(relay_round_trip_ns, self._probe_ns)
        return max(usual_ns, relay_round_trip_ns + 2 * write_ns)

    def record_listed_count(self, shard: int, count: int) -> None:
        """Take `Grant.listed_herald_count`."""
        if count > count_leading_heralds(self._settled_numbers[shard]):
            self._settle_numbers(shard, FIRST_HERALD_NUMBER, FIRST_HERALD_NUMBER + count)

    def advance(self) -> bool:
        """Release, repeat or cancel the batches, just after the receipts were read. Return whether one was released."""
        now_ns, batches, has_released = self._timeline.now_ns, self._batches, False
        while batches and len(batches[0].holders) >= count_majority(len(self._relays)):
            self._release_batch(batches.popleft())
            has_released = True
        if batches and now_ns > batches[0].deadline_ns:
            self._cancel_batches()
        for batch in batches:
            if now_ns >= batch.resend_ns:
                self._send_batch(batch)
        return has_released

    def get_next_due_ns(self) -> int:
        return min((batch.resend_ns for batch in self._batches), default=NEVER_NS)

    def is_receipt_due(self, duration_ns: int) -> bool:
        """Return whether a batch's receipts are late, or will be after `duration_ns`.

        A limit that followed the median round trip would grow with the queue that further turns cause.
        """
        wait_ns = 2 * (self._min_latency.round_trip_ns or self._probe_ns) + _RECEIPT_MARGIN_NS
        # If no lead covers two writes, one batch is sent at a time.
        limit_ns = wait_ns - duration_ns if wait_ns < self._host.pacing.max_lead_ns else -1
        return bool(self._batches) and self._timeline.now_ns - self._batches[0].computed_ns > limit_ns

    def run_timers(self) -> None:
        self.store.advance()
        now_ns = self._timeline.now_ns
        if not self._sequence and len(self._probe_times_ns) < _PROBE_COUNT:
            self._send_probe()
        self._repeat_until_ns = {shard: end_ns for shard, end_ns in self._repeat_until_ns.items() if end_ns > now_ns}
        self._changed_shards.update(self._repeat_until_ns)
        is_idle = not self._batches and now_ns - self._sent_ns >= _SETTLEMENT_DELAY_NS
        if self._repeat_until_ns or (self._changed_shards and is_idle):
            self._send_to_relays(HeraldBatch(self._incarnation, self._take_settled_numbers()), self._relays)

    @property
    def _probe_ns(self) -> int:
        return min(self._probe_times_ns, default=0)

    def _send_probe(self) -> None:
        last, now_ns = self._probe, self._timeline.now_ns
        if last is None or now_ns >= last.resend_ns:
            self._probe = _Batch((last.sequence if last else 0) - 1, now_ns, 0, [], now_ns + self._timeout_ns)
            self._send_to_relays(HeraldBatch(self._incarnation, {}, self._probe.sequence), self._relays)

    def _list_receivers(self, shard: int) -> list[str]:
        return list(dict.fromkeys([*self._host.layout.list_ledger_replicas(shard), *self._relays]))

    def _send_batch(self, batch: _Batch) -> None:
        now_ns, deadline_ns = self._timeline.now_ns, batch.deadline_ns
        usual_ns, is_repeat = self.latency.round_trip_ns or self._probe_ns, batch.resend_ns > 0
        delay_ns = max(2 * usual_ns + self._host.pacing.tick_ns + _RECEIPT_MARGIN_NS, now_ns - batch.computed_ns)
        batch.resend_ns = min(now_ns + delay_ns, deadline_ns + 1)
        times_ns = deadline_ns + self._host.events.offset_ns, batch.last_birth_ns + self._timeout_ns - now_ns
        # A relay does not write a repeat again.
        settled_numbers = {} if is_repeat else self._take_settled_numbers()
        message = HeraldBatch(self._incarnation, settled_numbers, batch.sequence, *times_ns, batch.copies)
        message.store_ids = list(batch.store_ids.values())
        self._send_to_relays(message, [relay for relay in self._relays if relay not in batch.holders])

    def _release_batch(self, batch: _Batch) -> None:
        now_ns = self._timeline.now_ns
        self.latency.add_sample(now_ns - batch.computed_ns)
        self._min_latency.add_sample(now_ns - batch.computed_ns, now_ns)
        self._host.pacing.record_wait(now_ns - batch.computed_ns - self.latency.round_trip_ns)
        self.store.add_copies(batch.copies, batch.last_birth_ns + self._timeout_ns - now_ns)
        for copy in batch.copies:
            self._sessions[copy.shard].release_heralds(copy.next_number)
        for continuation in batch.continuations:
            continuation(True)

    def _cancel_batches(self) -> None:
        """No processor has seen these pairs. A relay that has stored one must not have it listed late."""
        _logger.warning("%s cancels its next pairs, because no majority of its relays answers", self._environment.name)
        batches, shards = list(self._batches), set[int]()
        self._batches.clear()
        for batch in batches:
            for copy in batch.copies:
                self._settle_numbers(copy.shard, copy.first_number, copy.next_number)
                shards.add(copy.shard)
            for continuation in batch.continuations:
                continuation(False)
        self._send_to_relays(HeraldBatch(self._incarnation, self._take_settled_numbers()), self._relays)
        for run in list(self._host.runs.values()):
            self._host.fault_run(run, "relays_silent")
        for shard in sorted(shards):
            self._repeat_until_ns[shard] = self._timeline.now_ns + _REPETITION_NS
            self._sessions[shard].cancel_heralds()

    def _settle_numbers(self, shard: int, start: int, stop: int) -> None:
        add_range(self._settled_numbers[shard], start, stop)
        self._changed_shards.add(shard)
        self.store.remove_copies(shard, self._incarnation, self._settled_numbers[shard])

    def _take_settled_numbers(self) -> dict[int, list[int]]:
        shards, self._changed_shards = self._changed_shards, set()
        return {shard: self._settled_numbers[shard] for shard in sorted(shards)}

    def _send_to_relays(self, batch: HeraldBatch, relays: list[str]) -> None:
        self._sent_ns, payload = self._timeline.now_ns, encode_batch(batch)
        self.sent_frame_count += len(relays)
        for relay in relays:
            self._environment.send(relay, payload)
