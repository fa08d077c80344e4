"""Copies of a worker's recent heralds on its relays, from which a shard lists those that the worker fails to report.

A worker's incarnation numbers its heralds for each shard, from `FIRST_HERALD_NUMBER`. The shard lists each number once,
whichever way it arrives. Sets of numbers are stored as `ranges` describes.
"""

from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterable
from typing import Final

import msgspec

from qlease.model.ranges import add_range, list_missing_ranges
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.quorum import count_majority
from qlease.protocol.report_codec import ROW
from qlease.protocol.reports import SeenHistory

FIRST_HERALD_NUMBER: Final = 1
_RETENTION_NS: Final = 5 * SECOND
# The most by which a shard's copies age between two arrivals.
_MAX_AGING_STEP_NS: Final = 100 * MILLISECOND
_MAX_RESPONSE_BYTES: Final = 256 << 10


class HeraldCopy(msgspec.Struct, array_like=True, gc=False):
    """The report rows of consecutive heralds. Their times plus `offset_us` are log time, or `max_lag_us` before it."""

    worker: int
    incarnation: int
    shard: int
    seen: SeenHistory
    offset_us: int
    max_lag_us: int
    last_birth_us: int
    first_number: int
    rows: bytes

    @property
    def next_number(self) -> int:
        return self.first_number + len(self.rows) // ROW.size


class HeraldQuery(msgspec.Struct, array_like=True):
    """Asks for the heralds up to log time `before_us`. `known_numbers` has, by incarnation, those to omit.

    If another node than `leader` delivers the query, the response returns through that node.
    """

    shard: int
    before_us: int
    known_numbers: dict[int, list[int]]
    leader: str


_copies_decoder = msgspec.msgpack.Decoder(list[HeraldCopy])
_query_decoder = msgspec.msgpack.Decoder(HeraldQuery)
_detour_decoder = msgspec.msgpack.Decoder(tuple[str, bytes])


def decode_copies(payload: bytes) -> list[HeraldCopy]:
    return _copies_decoder.decode(memoryview(payload)[1:])


def encode_detour(destination: str, payload: bytes) -> bytes:
    """Return a payload that its receiver's `HeraldStore` forwards as `payload` to `destination`."""
    return encode_payload(Kind.HERALD_DETOUR, (destination, payload))


def count_herald_relays(coordinator_count: int) -> int:
    """Return the number of relays that get each copy at once. One of them survives the loss of any minority."""
    return count_majority(coordinator_count)


def compute_retention_ns(testbed: TestbedSpec) -> int:
    """A shard asks for a copy only after the pair's lifetime."""
    lifetime_ns = testbed.pair_lifetime_ms * MILLISECOND * testbed.time_scale
    return round(lifetime_ns + _RETENTION_NS * max(testbed.time_scale, 1))


def count_leading_heralds(numbers: list[int]) -> int:
    """Return the highest number up to which the set `numbers` has every herald."""
    return numbers[1] - FIRST_HERALD_NUMBER if numbers and numbers[0] == FIRST_HERALD_NUMBER else 0


def take_new_rows(known_numbers: list[int], first_number: int, rows: bytes) -> bytes:
    """Return those of `rows` whose numbers are not in `known_numbers`, and add the numbers to it."""
    stop = first_number + len(rows) // ROW.size
    missing = list_missing_ranges(known_numbers, first_number, stop)
    add_range(known_numbers, first_number, stop)
    return b"".join(rows[ROW.size * (start - first_number) : ROW.size * (end - first_number)] for start, end in missing)


class _ShardCopies:
    """The copies of one shard. `time_ns` advances only while copies arrive, so an outage of the shard ages none."""

    def __init__(self) -> None:
        self.time_ns = self.last_arrival_ns = 0
        # By incarnation, in order of the last arrival: each copy, after `time_ns` at its arrival and the highest
        # `next_number` up to it. Copies can arrive in any order, and repeatedly.
        self.copies: OrderedDict[int, deque[tuple[int, int, HeraldCopy]]] = OrderedDict()

    def add_copy(self, copy: HeraldCopy, now_ns: int, retention_ns: int) -> None:
        self.time_ns += min(now_ns - self.last_arrival_ns, _MAX_AGING_STEP_NS)
        self.last_arrival_ns, oldest_ns = now_ns, self.time_ns - retention_ns
        if copy.incarnation not in self.copies:
            self.copies[copy.incarnation] = deque()
        self.copies.move_to_end(copy.incarnation)
        stored = self.copies[copy.incarnation]
        stored.append((self.time_ns, max(copy.next_number, stored[-1][1] if stored else 0), copy))
        while stored[0][0] < oldest_ns:
            stored.popleft()
        while next(iter(self.copies.values()))[-1][0] < oldest_ns:
            self.copies.popitem(last=False)


class HeraldStore:
    """The copies on one node, in memory. Each is kept until its shard has been active for the retention period."""

    def __init__(self, environment: Environment, testbed: TestbedSpec) -> None:
        self._environment = environment
        self._retention_ns = compute_retention_ns(testbed)
        self._shards: defaultdict[int, _ShardCopies] = defaultdict(_ShardCopies)

    def handle_message(self, sender: str, payload: bytes) -> None:
        """Store copies, answer a query, or forward a detour. Ignore any other payload."""
        if payload[0] == Kind.HERALD_COPIES:
            self.add_copies(decode_copies(payload))
        elif payload[0] == Kind.HERALD_QUERY:
            query = _query_decoder.decode(memoryview(payload)[1:])
            for copies in self.answer_query(query):
                response = encode_payload(Kind.HERALD_RESPONSE, copies)
                self._environment.send(
                    sender, response if sender == query.leader else encode_detour(query.leader, response)
                )
        elif payload[0] == Kind.HERALD_DETOUR:
            self._environment.send(*_detour_decoder.decode(memoryview(payload)[1:]))

    def add_copies(self, copies: Iterable[HeraldCopy]) -> None:
        now_ns = self._environment.read_clock()
        for copy in copies:
            self._shards[copy.shard].add_copy(copy, now_ns, self._retention_ns)

    def answer_query(self, query: HeraldQuery) -> list[list[HeraldCopy]]:
        """Return one response for each incarnation of which `query` lacks a stored copy."""
        return [copies for incarnation in query.known_numbers if (copies := self._find_copies(query, incarnation))]

    def _find_copies(self, query: HeraldQuery, incarnation: int) -> list[HeraldCopy]:
        """Return the oldest copies that `query` asks for."""
        known_numbers, copies = query.known_numbers[incarnation], {}
        first_number = FIRST_HERALD_NUMBER + count_leading_heralds(known_numbers)
        for _, max_next_number, copy in reversed(self._shards[query.shard].copies.get(incarnation, ())):
            if max_next_number <= first_number:
                break
            is_due = copy.last_birth_us + copy.offset_us <= query.before_us
            if is_due and list_missing_ranges(known_numbers, copy.first_number, copy.next_number):
                copies[copy.first_number, copy.next_number] = copy
        response, byte_count = [], 0
        for _, copy in sorted(copies.items()):
            if byte_count >= _MAX_RESPONSE_BYTES:
                break
            response.append(copy)
            byte_count += len(copy.rows)
        return response
