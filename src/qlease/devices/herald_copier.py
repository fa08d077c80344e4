"""Sends copies of a worker's heralds to relays, and repeats those that their shard is late to list."""

from collections import defaultdict, deque
from collections.abc import Iterator, Mapping
from itertools import takewhile
from typing import Final

from qlease.devices.relay_client import RelayClient
from qlease.devices.shard_session import ShardSession
from qlease.devices.timeline import Timeline
from qlease.model.time_units import MILLISECOND
from qlease.protocol.herald_copies import HeraldCopy
from qlease.protocol.node import Kind, encode_payload

RESEND_INTERVAL_NS: Final = 100 * MILLISECOND


class HeraldCopier:
    """A copy that is unlisted after `sweep_ns` goes to every relay and to its shard's followers, until twice as old.

    `pending` has the copies of the present turn, none of which was computed or born before `oldest_ns`.
    """

    def __init__(self, timeline: Timeline, relay: RelayClient, sweep_ns: int, retention_ns: int) -> None:
        self._timeline = timeline
        self._relay = relay
        self._sweep_ns = sweep_ns
        self._retention_ns = retention_ns
        # By shard, incarnation and the number that would extend the copy.
        self.pending: dict[tuple[int, int, int], HeraldCopy] = {}
        self.oldest_ns = self._resend_ns = timeline.now_ns
        # By shard, each copy with the time at which it was first sent.
        self._sent: defaultdict[int, deque[tuple[int, HeraldCopy]]] = defaultdict(deque)
        self._listed_counts: defaultdict[int, dict[int, int]] = defaultdict(dict)

    def add_herald(
        self, session: ShardSession, shard: int, origin: tuple[int, int], number: int, row: bytes, birth_us: int
    ) -> None:
        """`origin` is the worker and the incarnation that assigned `number`.

        `row` may be followed by those of the next numbers. `birth_us` is then the last birth.
        """
        if not self.pending:
            self.oldest_ns = self._timeline.now_ns
        if 1000 * birth_us < self.oldest_ns:
            self.oldest_ns = 1000 * birth_us
        if (copy := self.pending.pop((shard, origin[1], number), None)) is None:
            copy = session.create_herald_copy(shard, origin, number, birth_us)
        elif birth_us > copy.last_birth_us:
            copy.last_birth_us = birth_us
        copy.rows += row
        self.pending[shard, origin[1], copy.next_number] = copy

    def encode_pending_copies(self) -> bytes:
        """Return the payload of the present turn, and keep its copies for `resend_copies`."""
        copies = list(self.pending.values())
        self.pending.clear()
        for copy in copies:
            (sent := self._sent[copy.shard]).append((now_ns := self._timeline.now_ns, copy))
            while now_ns - sent[0][0] > self._retention_ns:
                sent.popleft()
        return encode_payload(Kind.HERALD_COPIES, copies)

    def release_copies(self, shard: int, listed_counts: dict[int, int]) -> None:
        """Forget the oldest copies that `shard` has, according to `Grant.neighbor_herald_counts`."""
        self._listed_counts[shard], sent = listed_counts, self._sent[shard]
        while sent and self._is_listed(sent[0][1]):
            sent.popleft()

    def resend_copies(self, sessions: Mapping[int, ShardSession]) -> None:
        if (now_ns := self._timeline.now_ns) < self._resend_ns:
            return
        for shard, sent in self._sent.items():
            if not sent or now_ns - sent[0][0] < self._sweep_ns:
                continue
            recent = takewhile(lambda item: now_ns - item[0] <= 2 * self._sweep_ns, reversed(sent))
            overdue = [copy for sent_ns, copy in recent if now_ns - sent_ns >= self._sweep_ns]
            if copies := [copy for copy in reversed(overdue) if not self._is_listed(copy)]:
                self._resend_ns, payload = now_ns + RESEND_INTERVAL_NS, encode_payload(Kind.HERALD_COPIES, copies)
                self._relay.send_herald_copies(payload, to_all_relays=True)
                sessions[shard].send_to_followers(payload)

    def iterate_copies(self) -> Iterator[HeraldCopy]:
        """Yield the sent copies that may be unlisted."""
        return (copy for sent in self._sent.values() for _, copy in sent)

    def get_listed_count(self, shard: int, incarnation: int) -> int:
        return self._listed_counts[shard].get(incarnation, 0)

    def _is_listed(self, copy: HeraldCopy) -> bool:
        return copy.next_number - 1 <= self.get_listed_count(copy.shard, copy.incarnation)
