"""Copies of a controller's heralds on its relays, from which a shard lists those that the controller fails to report.

A controller computes each birth ahead of the clock. The pair is heralded only once a majority of the relays has synced
its copy, so no crash, and no loss of a minority of the disks, hides it. See journal/herald-copies.md.

A worker's incarnation numbers its heralds for each shard, from `FIRST_HERALD_NUMBER`. The shard lists each number once,
whichever way it arrives. Sets of numbers are stored as `ranges` describes.
"""

import zlib
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Final

import msgspec

from qlease.model.ranges import add_range, has_range, list_missing_ranges
from qlease.model.time_units import MILLISECOND
from qlease.protocol.compression import compress_bytes, decompress_frame
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.report_codec import ROW, read_herald
from qlease.protocol.reports import LeaderTerm, SeenHistory

FIRST_HERALD_NUMBER: Final = 1
PUSH_INTERVAL_NS: Final = 100 * MILLISECOND
# While a controller learns that its shard lists heralds, its reports arrive, and pushes would only slow the leader.
SETTLED_PUSH_DELAY_NS: Final = 500 * MILLISECOND
MAX_RESPONSE_BYTES: Final = 256 << 10
# A push goes to every replica, and each passes it on to the leader.
_MAX_PUSH_BYTES: Final = 32 << 10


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

    @property
    def first_birth_us(self) -> int:
        return read_herald(ROW.unpack_from(self.rows)).birth_us

    @property
    def max_log_time_us(self) -> int:
        return self.last_birth_us + self.offset_us + self.max_lag_us


class HeraldBatch(msgspec.Struct, array_like=True):
    """From a controller to its relays. A relay stores `copies` only before network time `deadline_ns`.

    Unless `sequence` is 0, it answers with a `HeraldReceipt`. The copies are overdue after `timeout_ns`.
    `settled_numbers` has, by shard, those of `incarnation` that are listed or cancelled.
    From protocol version 10 on, `store_ids` has each relay's `HeraldReceipt.store_id` as of the first transmission.
    """

    incarnation: int
    settled_numbers: dict[int, list[int]]
    sequence: int = 0
    deadline_ns: int = 0
    timeout_ns: int = 0
    copies: list[HeraldCopy] = []
    store_ids: list[int] = []


class HeraldReceipt(msgspec.Struct, array_like=True):
    """`store_id` differs for each process of a relay. It is 0 for a release before 0.8.0."""

    incarnation: int
    sequence: int
    store_id: int = 0


class HeraldQuery(msgspec.Struct, array_like=True):
    """Asks for the heralds up to log time `before_us`.

    By incarnation, `known_numbers` has those to omit, and `settled_numbers` those that no later leader needs either.
    The holder pushes none of those incarnations' copies for `push_delay_ns`.
    From protocol version 10 on, it answers for `confirmed_incarnation` with a `HeraldConfirmation` of `term`.
    With a `sealed_us`, it also confirms each other incarnation for which it has a `HeraldCoverage`.
    """

    shard: int
    before_us: int
    known_numbers: dict[int, list[int]]
    settled_numbers: dict[int, list[int]]
    push_delay_ns: int = PUSH_INTERVAL_NS
    confirmed_incarnation: int = 0
    term: LeaderTerm | None = None
    sealed_us: int = 0


class HeraldCoverage(msgspec.Struct, array_like=True):
    """No earlier process of this relay, which is one of `relay_count`, was sent a herald from `first_number` on.

    Its copies of those are therefore complete whatever its disk has lost. It stores no more from before `sealed_us`.
    """

    first_number: int
    relay_count: int
    sealed_us: int = 0


class HeraldConfirmation(msgspec.Struct, array_like=True):
    """Each herald of `incarnation` from before `before_us` on the holder is in the response, or known to the query."""

    shard: int
    term: LeaderTerm | None
    incarnation: int
    before_us: int
    coverage: HeraldCoverage | None = None

    def excludes_copy(self, copy: HeraldCopy) -> bool:
        """Return whether the holder never acknowledges `copy`, given that it was neither sent nor known."""
        if (coverage := self.coverage) is None or copy.first_number < coverage.first_number:
            return False
        return copy.max_log_time_us < min(self.before_us, coverage.sealed_us)


class HeraldResponse(msgspec.Struct, array_like=True):
    """Copies of one incarnation from the node `holder`. One that `is_pushed` answers no query."""

    holder: str
    is_pushed: bool
    copies: list[HeraldCopy]
    confirmation: HeraldConfirmation | None = None

    @property
    def shard(self) -> int:
        return (self.confirmation or self.copies[0]).shard


_batch_decoder = msgspec.msgpack.Decoder(HeraldBatch)
_receipt_decoder = msgspec.msgpack.Decoder(HeraldReceipt)
_query_decoder = msgspec.msgpack.Decoder(HeraldQuery)
_response_decoder = msgspec.msgpack.Decoder(HeraldResponse)
_detour_decoder = msgspec.msgpack.Decoder(tuple[str, bytes])


def encode_batch(batch: HeraldBatch) -> bytes:
    """Every relay of a controller gets each batch, so uncompressed ones would be most of its traffic."""
    return bytes((Kind.HERALD_COPIES,)) + compress_bytes(msgspec.msgpack.encode(batch))


def decode_batch(payload: bytes) -> HeraldBatch:
    return _batch_decoder.decode(decompress_frame(memoryview(payload)[1:]))


def decode_receipt(payload: bytes) -> HeraldReceipt:
    return _receipt_decoder.decode(memoryview(payload)[1:])


def encode_response(response: HeraldResponse) -> bytes:
    """Every holder sends the same copies, to a leader that may be late because it is busy."""
    return bytes((Kind.HERALD_RESPONSE,)) + compress_bytes(msgspec.msgpack.encode(response))


def decode_response(payload: bytes) -> HeraldResponse:
    return _response_decoder.decode(decompress_frame(memoryview(payload)[1:]))


def encode_detour(destination: str, payload: bytes) -> bytes:
    """Return a payload that its receiver's `HeraldStore` forwards as `payload` to `destination`."""
    return encode_payload(Kind.HERALD_DETOUR, (destination, payload))


def count_leading_heralds(numbers: list[int]) -> int:
    """Return the highest number up to which the set `numbers` has every herald."""
    return numbers[1] - FIRST_HERALD_NUMBER if numbers and numbers[0] == FIRST_HERALD_NUMBER else 0


def take_new_rows(known_numbers: list[int], first_number: int, rows: bytes) -> bytes:
    """Return those of `rows` whose numbers are not in `known_numbers`, and add the numbers to it."""
    stop = first_number + len(rows) // ROW.size
    missing = list_missing_ranges(known_numbers, first_number, stop)
    add_range(known_numbers, first_number, stop)
    return b"".join(rows[ROW.size * (start - first_number) : ROW.size * (end - first_number)] for start, end in missing)


class _Copies:
    """The copies of one shard and incarnation. The next push is at `push_ns` or later, from `push_number` on."""

    def __init__(self) -> None:
        # By first number, each copy and the time at which it is overdue.
        self.items: dict[int, tuple[HeraldCopy, int]] = {}
        self.push_ns = self.push_number = 0


class HeraldStore:
    """The copies on one node, in memory. Each is kept until its controller or its shard says that it is settled.

    A shard's leader asks for overdue copies. If no query arrives, the store pushes them to `list_receivers(shard)`.
    """

    def __init__(
        self,
        environment: Environment,
        list_receivers: Callable[[int], Sequence[str]],
        read_network_time: Callable[[], int],
    ) -> None:
        self._environment = environment
        self._list_receivers = list_receivers
        self._read_network_time = read_network_time
        self._copies: dict[tuple[int, int], _Copies] = {}
        self._coverages: dict[tuple[int, int], HeraldCoverage] = {}
        self._store_id = zlib.crc32(f"{environment.name} {environment.read_clock()}".encode()) or 1
        self._check_ns = 0

    def handle_message(self, sender: str, payload: bytes) -> None:
        """Store copies, answer a query, or forward a detour. Ignore any other payload."""
        send = self._environment.send
        if payload[0] == Kind.HERALD_COPIES:
            batch = decode_batch(payload)
            if not batch.copies or (self._read_network_time() < batch.deadline_ns and not self._is_sealed(batch)):
                self._record_coverage(batch)
                self.add_copies(batch.copies, batch.timeout_ns)
                self.store_batch(sender, batch, payload)
            for shard, numbers in batch.settled_numbers.items():
                self.remove_copies(shard, batch.incarnation, numbers)
        elif payload[0] == Kind.HERALD_RESPONSE:
            self.add_copies(decode_response(payload).copies, 0)
        elif payload[0] == Kind.HERALD_QUERY:
            for response in self.answer_query(_query_decoder.decode(memoryview(payload)[1:])):
                send(sender, encode_response(response))
        elif payload[0] == Kind.HERALD_DETOUR:
            send(*_detour_decoder.decode(memoryview(payload)[1:]))

    def store_batch(self, sender: str, batch: HeraldBatch, payload: bytes) -> None:
        """Send the receipt for `batch`, whose copies are in memory. `payload` encodes it."""
        if batch.sequence:
            receipt = HeraldReceipt(batch.incarnation, batch.sequence, self._store_id)
            self._environment.send(sender, encode_payload(Kind.HERALD_RECEIPT, receipt))

    def has_copy(self, shard: int, incarnation: int, first_number: int) -> bool:
        return (stored := self._copies.get((shard, incarnation))) is not None and first_number in stored.items

    def add_copies(self, copies: Iterable[HeraldCopy], timeout_ns: int) -> None:
        overdue_ns = self._environment.read_clock() + timeout_ns
        for copy in copies:
            if (stored := self._copies.get(key := (copy.shard, copy.incarnation))) is None:
                stored = self._copies[key] = _Copies()
            stored.items.setdefault(copy.first_number, (copy, overdue_ns))

    def remove_copies(self, shard: int, incarnation: int, numbers: list[int]) -> None:
        if (stored := self._copies.get((shard, incarnation))) is not None:
            items = {key: item for key, item in stored.items.items() if _is_missing(item[0], numbers)}
            if len(items) < len(stored.items):
                stored.items, stored.push_ns = items, self._environment.read_clock() + SETTLED_PUSH_DELAY_NS
            if not items:
                del self._copies[shard, incarnation]

    def answer_query(self, query: HeraldQuery) -> list[HeraldResponse]:
        """Return one response for each incarnation of which `query` lacks a stored copy or a confirmation."""
        responses = []
        for incarnation, known_numbers in query.known_numbers.items():
            self.remove_copies(query.shard, incarnation, query.settled_numbers.get(incarnation, []))
            missing = []
            if (stored := self._copies.get((query.shard, incarnation))) is not None:
                stored.push_ns = self._environment.read_clock() + query.push_delay_ns
                missing = [copy for _, (copy, _) in sorted(stored.items.items()) if _is_missing(copy, known_numbers)]
            past = (copy for copy in missing if copy.last_birth_us + copy.offset_us <= query.before_us)
            response = HeraldResponse(self._environment.name, False, _take_copies(past, MAX_RESPONSE_BYTES))
            coverage = self._seal_copies(query, incarnation)
            if coverage or incarnation == query.confirmed_incarnation:
                taken_numbers = {copy.first_number for copy in response.copies}
                omitted = (copy for copy in missing if copy.first_number not in taken_numbers)
                before_us = min([query.before_us, *(copy.first_birth_us + copy.offset_us for copy in omitted)])
                response.confirmation = HeraldConfirmation(query.shard, query.term, incarnation, before_us, coverage)
            if response.copies or response.confirmation:
                responses.append(response)
        return responses

    def advance(self) -> int | None:
        """Push the overdue copies that no leader asks for. Return the time of the next check, if there is any copy."""
        if not self._copies:
            return None
        if (now_ns := self._environment.read_clock()) >= self._check_ns:
            self._check_ns = now_ns + PUSH_INTERVAL_NS // 2
            for (shard, _), stored in self._copies.items():
                if now_ns >= stored.push_ns:
                    self._push_copies(shard, stored, now_ns)
        return self._check_ns

    def _record_coverage(self, batch: HeraldBatch) -> None:
        """A batch that names this store was created after its start, and so was every later one."""
        if self._store_id in batch.store_ids:
            for copy in batch.copies:
                if (key := (copy.shard, copy.incarnation)) not in self._coverages:
                    self._coverages[key] = HeraldCoverage(copy.first_number, len(batch.store_ids))

    def _seal_copies(self, query: HeraldQuery, incarnation: int) -> HeraldCoverage | None:
        if not query.sealed_us or (coverage := self._coverages.get((query.shard, incarnation))) is None:
            return None
        coverage.sealed_us = max(coverage.sealed_us, query.sealed_us)
        return msgspec.structs.replace(coverage, sealed_us=query.sealed_us)

    def _is_sealed(self, batch: HeraldBatch) -> bool:
        coverages = ((copy, self._coverages.get((copy.shard, copy.incarnation))) for copy in batch.copies)
        return any(item and item.sealed_us and copy.max_log_time_us < item.sealed_us for copy, item in coverages)

    def _push_copies(self, shard: int, stored: _Copies, now_ns: int) -> None:
        """No answer may come back, so the pushes cycle through the copies."""
        numbers = [number for number, (_, overdue_ns) in stored.items.items() if overdue_ns <= now_ns]
        if not numbers:
            return
        overdue = deque(stored.items[number][0] for number in sorted(numbers))
        overdue.rotate(-sum(copy.first_number < stored.push_number for copy in overdue))
        copies = _take_copies(overdue, _MAX_PUSH_BYTES)
        stored.push_ns, stored.push_number = now_ns + PUSH_INTERVAL_NS, copies[-1].next_number
        payload = encode_response(HeraldResponse(self._environment.name, True, copies))
        for name in self._list_receivers(shard):
            if name != self._environment.name:
                self._environment.send(name, payload)


def _is_missing(copy: HeraldCopy, numbers: list[int]) -> bool:
    return not has_range(numbers, copy.first_number, copy.next_number)


def _take_copies(copies: Iterable[HeraldCopy], max_bytes: int) -> list[HeraldCopy]:
    """Return the first of `copies`, up to the one that reaches `max_bytes`."""
    taken, byte_count = [], 0
    for copy in copies:
        taken.append(copy)
        if (byte_count := byte_count + len(copy.rows)) >= max_bytes:
            break
    return taken
