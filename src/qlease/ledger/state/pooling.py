"""The shard's side of `reserve-after-herald`: it keeps heralded pairs as live entries, and records their reservations.

The controller reports which attempt has each pair. In logs of releases up to 0.6.0 the ends reported that they were
ready, and the state machine chose the pairs.
"""

import functools
from collections.abc import Callable
from operator import attrgetter

from qlease.ledger.state.attempts import AttemptTable
from qlease.ledger.state.records import OpenPair, PoolRecord
from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout
from qlease.protocol.pooling import Reservation, choose_receiving_end, compute_margin_ns, compute_pool_timing
from qlease.protocol.report_codec import ROW, RowKind, pack_heralds, read_herald
from qlease.protocol.reports import ATTEMPT_BITS, ATTEMPT_COUNT, SPARE_KEY, HeraldReport, ReadyReport

_CACHED_ROUTE_COUNT = 16_384
# The key of a pair that no attempt will reserve, and of every unreserved pair up to 0.6.0.
_RELEASED_KEY = 0

_get_urgency = attrgetter("deadline_ns", "key")


@functools.lru_cache(_CACHED_ROUTE_COUNT)
def _get_route_limits(testbed: Testbed, route: tuple[int, ...], margin_ns: int) -> tuple[list[int], int]:
    """Return the links of `route`, and the greatest age in microseconds at which their pairs may be reserved."""
    max_age_ns = compute_pool_timing(testbed, route, margin_ns).max_reservation_age_ns
    return testbed.list_route_links(route), max_age_ns // 1000


class PoolLedger:
    """An unreserved pair times out at its expiry.

    A reservation moves it to its operation's attempt and never back, so it has at most one consumer.
    """

    def __init__(self, record: PoolRecord, attempts: AttemptTable, testbed: Testbed, layout: Layout) -> None:
        self._pool = record
        self._attempts = attempts
        self._testbed = testbed
        self._margin_ns = compute_margin_ns(testbed, layout.settings)

    def add_herald(self, herald: HeraldReport) -> None:
        pool, ordinal = self._pool, self._attempts.take_ordinals(1)
        pool.pairs[herald.sequence] = OpenPair(ordinal, ordinal, herald)
        live = [sequence for sequence in pool.sequences.get(herald.link, ()) if sequence in pool.pairs]
        pool.sequences[herald.link] = [*live, herald.sequence]

    def add_ready(self, ready: ReadyReport) -> None:
        """Record that one end is ready, or has withdrawn. A retry also shows that its last reservation has arrived."""
        pool = self._pool
        if ready.pair is not None:
            self._reserve_pair(ready.key, *ready.pair)
            return
        if not ready.route:
            pool.first_ends.pop(ready.key, None)
            pool.waiting = [item for item in pool.waiting if item.key != ready.key]
            return
        pool.reservations.pop(ready.key >> ATTEMPT_BITS, None)
        # A claim may have aborted the attempt before when only this end had reported it.
        pool.first_ends.pop(ready.key - 1, None)
        first = pool.first_ends.pop(ready.key, None)
        if first is None:
            pool.first_ends[ready.key] = ready
        else:
            pool.waiting.append(max(first, ready, key=_get_urgency))
            pool.waiting.sort(key=_get_urgency)

    def _reserve_pair(self, key: int, hop: int, sequence: int) -> None:
        if (pair := self._pool.pairs.get(sequence)) is None:
            return
        if key == SPARE_KEY:
            pair.herald.key = _RELEASED_KEY
        else:
            pair.herald.key, pair.herald.hop = key, hop
            self._attempts.add_rows(pack_heralds([self._pool.pairs.pop(sequence).herald])[0])

    def confirm_reservation(self, key: int) -> None:
        """Stop repeating the reservation of an attempt that an end has finished."""
        self._pool.reservations.pop(key >> ATTEMPT_BITS, None)

    def remove_expired_pairs(self, now_us: int, timeout_us: int) -> list[OpenPair]:
        """Until the controller has released a pair, its reservation may arrive up to `timeout_us` after its birth."""
        pairs, lifetime_us = self._pool.pairs, self._testbed.lifetime_ns // 1000
        expired = [
            sequence
            for sequence, pair in pairs.items()
            if pair.herald.birth_us + (lifetime_us if pair.herald.key == _RELEASED_KEY else timeout_us) <= now_us
        ]
        return [pairs.pop(sequence) for sequence in expired]

    def remove_all_pairs(self) -> list[OpenPair]:
        pool, pairs = self._pool, list(self._pool.pairs.values())
        pool.pairs, pool.sequences, pool.first_ends, pool.waiting, pool.reservations = {}, {}, {}, [], {}
        return pairs

    def reserve_pairs(self, now_us: int) -> list[Reservation]:
        """Give each waiting operation, earliest deadline first, either a usable pair on every hop or none."""
        reservations, waiting = [], []
        for ready in self._pool.waiting:
            if pairs := self._choose_pairs(ready, now_us):
                reservations.append(self._reserve_route(ready, pairs))
            else:
                waiting.append(ready)
        self._pool.waiting = waiting
        return reservations

    def _choose_pairs(self, ready: ReadyReport, now_us: int) -> list[HeraldReport]:
        """Prefer the oldest usable pairs, which wastes the fewest. After a failed attempt prefer the newest."""
        links, max_age_us = _get_route_limits(self._testbed, ready.route, self._margin_ns)
        pairs = []
        for link in links:
            entries = (self._pool.pairs.get(sequence) for sequence in self._pool.sequences.get(link, ()))
            live_pairs = (entry.herald for entry in entries if entry is not None)
            usable_pairs = [pair for pair in live_pairs if now_us - pair.birth_us <= max_age_us]
            if not usable_pairs:
                return []
            pairs.append(usable_pairs[-1 if ready.key % ATTEMPT_COUNT else 0])
        return pairs

    def _reserve_route(self, ready: ReadyReport, pairs: list[HeraldReport]) -> Reservation:
        for hop, pair in enumerate(pairs):
            del self._pool.pairs[pair.sequence]
            pair.key, pair.hop = ready.key, hop
        self._attempts.add_rows(b"".join(pack_heralds(pairs)))
        processor = choose_receiving_end(self._testbed, ready.route)
        reservation = Reservation(processor, ready.run, ready.key, [pair.sequence for pair in pairs])
        self._pool.reservations[ready.key >> ATTEMPT_BITS] = reservation
        return reservation


def fill_pools(rows: bytes, find_pool: Callable[[int], PoolLedger | None]) -> tuple[bytes, set[int]]:
    """Move the usable heralds among `rows` to their runs' pools. Return the other rows, and the heralds' runs."""
    other_rows, runs = [], set()
    for row in ROW.iter_unpack(rows):
        run, key, kind = row[:3]
        pool = find_pool(run)
        if kind <= RowKind.LOST_HERALD:
            runs.add(run)
        if pool is not None and kind == RowKind.HERALD:
            pool.add_herald(read_herald(row))
            continue
        if pool is not None and kind == RowKind.END:
            pool.confirm_reservation(key)
        other_rows.append(ROW.pack(*row))
    return b"".join(other_rows), runs
