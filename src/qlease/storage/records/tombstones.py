"""Packs tombstones into local pages; see journal/packed-tombstones.md.

A *segment* holds the tombstones from the version that is its position to the next segment. A *bucket* holds index
entries from the hash that is its position to the next bucket. An entry maps the hash of a key's name to a segment.

A tombstone is *superseded* by an ordinary row of its key, or by a later tombstone. It is removed only with its whole
segment, once that is behind the horizon.
"""

import sqlite3
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import groupby
from operator import attrgetter
from typing import Final, NamedTuple

from qlease.storage.records.local_pages import PageReader, RangeCheck
from qlease.storage.records.rows import BUCKETS, SEGMENTS, Row, get_page_position, hash_name, seal_row
from qlease.storage.records.segment_codec import Segment, decode_segment, encode_segment, split_key

# A segment nearly fills one of SQLite's pages of 4 KiB. A bucket is smaller, because each deletion rewrites one.
MAX_SEGMENT_ROWS = 1024
MAX_BUCKET_ENTRIES = 96
_HASH_BYTES: Final = 4
_POSITION_BYTES: Final = 6
_ENTRY_BYTES: Final = _HASH_BYTES + _POSITION_BYTES
_SEGMENTS_PER_READ: Final = 4
_SEGMENTS_PER_PURGE: Final = 16


class PageChanges(NamedTuple):
    added: list[Row]
    removed: list[Row]


class PackedTombstones:
    """It is valid within one transaction, until the first write."""

    def __init__(self, connection: sqlite3.Connection, salt: bytes, check_range: RangeCheck) -> None:
        self._segments = PageReader(connection, SEGMENTS, check_range)
        self._buckets = PageReader(connection, BUCKETS, check_range)
        self._salt = salt
        self._positions_by_hash: dict[bytes, list[int]] = {}
        self._segments_by_position: dict[int, Segment] = {}

    def find_row(self, key: str) -> Row | None:
        """Return the last tombstone of `key`."""
        for position in reversed(self._list_positions(hash_key(key, self._salt))):
            if position not in self._segments_by_position:
                self._segments_by_position[position] = _decode_page(self._segments.read_floor(position))
            if (fields := self._segments_by_position[position].get(key)) is not None:
                return seal_row(key, "", 0, *fields)
        return None

    def iterate_changes(self, low: int, high: int) -> Iterator[Row]:
        """Yield the tombstones with a version from `low` to `high`, by version and key, even if superseded."""
        while pages := self._segments.read_range(low, high, _SEGMENTS_PER_READ + 1):
            for page in pages[:_SEGMENTS_PER_READ]:
                yield from (row for row in unpack_segment(page) if low <= row.version <= high)
            if len(pages) <= _SEGMENTS_PER_READ:
                return
            low = get_page_position(pages[-1].key)

    def plan_insertion(self, rows: Sequence[Row]) -> PageChanges:
        """Return the changes that add `rows`, which are none if the segments have them."""
        changes, entries = PageChanges([], []), set[bytes]()
        pending = sorted(rows, key=attrgetter("version"))
        while pending:
            pages = self._segments.read_range(pending[0].version, pending[-1].version, 2)
            floor = pages.pop(0) if pages and get_page_position(pages[0].key) <= pending[0].version else None
            end = get_page_position(pages[0].key) if pages else pending[-1].version + 1
            count = bisect_left(pending, end, key=attrgetter("version"))
            for position, segment in _extend_segment(floor, pending[:count]).items():
                previous = floor if floor is not None and position == get_page_position(floor.key) else None
                if segment != (previous_segment := _decode_page(previous)):
                    changes.added.append(SEGMENTS.build_page(position, encode_segment(segment)))
                    changes.removed.extend([previous] if previous else [])
                    entries.update(self._build_entries(segment.keys() - previous_segment.keys(), position))
            del pending[:count]
        if entries:
            self._plan_entries(entries, set.union, changes)
        return changes

    def plan_purge(self, horizon: int) -> PageChanges:
        """Return the changes that remove the first few segments that have no version after `horizon`."""
        changes, entries = PageChanges([], []), set[bytes]()
        for page in self._segments.read_range(0, horizon, _SEGMENTS_PER_PURGE):
            segment = _decode_page(page)
            if all(version <= horizon for version, _ in segment.values()):
                changes.removed.append(page)
                entries.update(self._build_entries(segment, get_page_position(page.key)))
        if entries:
            self._plan_entries(entries, set.difference, changes)
        return changes

    def _build_entries(self, keys: Iterable[str], position: int) -> Iterator[bytes]:
        return (hash_key(key, self._salt) + position.to_bytes(_POSITION_BYTES) for key in keys)

    def _plan_entries(
        self, entries: set[bytes], combine: Callable[[set[bytes], set[bytes]], set[bytes]], changes: PageChanges
    ) -> None:
        """A missing or stale bucket keeps its wrong digest, so it needs no check unless its entries move to another."""
        pages = self._buckets.read_unverified_floors(map(_get_hash, entries))
        pages_by_position = {get_page_position(page.key): page for page in pages}
        positions, additions = sorted({0, *pages_by_position}), defaultdict(set)
        for entry in entries:
            additions[positions[bisect_right(positions, _get_hash(entry)) - 1]].add(entry)
        for position, new_entries in additions.items():
            page = pages_by_position.get(position)
            merged = sorted(combine(set(_list_entries(page)), new_entries))
            if len(buckets := _split_bucket(position, merged)) > 1:
                self._buckets.read_range(position, _get_hash(merged[-1]), 2)
            changes.added.extend(BUCKETS.build_page(start, b"".join(bucket)) for start, bucket in buckets.items())
            changes.removed.extend([page] if page else [])

    def _list_positions(self, key_hash: bytes) -> list[int]:
        if key_hash not in self._positions_by_hash:
            entries = _list_entries(self._buckets.read_floor(int.from_bytes(key_hash)))
            matches = (entry for entry in entries if entry.startswith(key_hash))
            self._positions_by_hash[key_hash] = [int.from_bytes(entry[_HASH_BYTES:]) for entry in matches]
        return self._positions_by_hash[key_hash]


def hash_key(key: str, salt: bytes) -> bytes:
    """Without its last character, ten consecutive numbers share a name and so, mostly, an entry."""
    return hash_name(split_key(key)[1][:-1], salt).to_bytes(8)[-_HASH_BYTES:]


def list_bucket_hashes(page: Row) -> list[bytes]:
    return [entry[:_HASH_BYTES] for entry in _list_entries(page)]


def unpack_segment(page: Row) -> list[Row]:
    """Return the tombstones of `page` by version and key."""
    rows = (seal_row(key, "", 0, *fields) for key, fields in _decode_page(page).items())
    return sorted(rows, key=attrgetter("version", "key"))


def replace_pages(rows: Sequence[Row]) -> Sequence[Row]:
    """Replace the pages among the intact `rows` of another database by their tombstones."""
    if not any(row.is_local for row in rows):
        return rows
    tombstones = [item for row in rows if row.key.startswith(SEGMENTS.prefix) for item in unpack_segment(row)]
    return select_latest_rows([*tombstones, *(row for row in rows if not row.is_local)])


def select_latest_rows(rows: Iterable[Row]) -> list[Row]:
    """Return the latest row of each key, by version and key. Of equal versions, the later in `rows` counts."""
    latest_rows = {row.key: row for row in sorted(rows, key=attrgetter("version"))}
    return sorted(latest_rows.values(), key=attrgetter("version", "key"))


def _decode_page(page: Row | None) -> Segment:
    return {} if page is None else decode_segment(page.compressed_value or b"")


def _extend_segment(floor: Row | None, rows: list[Row]) -> dict[int, Segment]:
    """Return, by position, `floor` and the new segments after it. The rows of one version stay together."""
    segment = dict(_decode_page(floor))
    segments: dict[int, Segment] = {} if floor is None else {get_page_position(floor.key): segment}
    last_version = max((version for version, _ in segment.values()), default=-1)
    for version, group in groupby(rows, attrgetter("version")):
        if not segments or (len(segment) >= MAX_SEGMENT_ROWS and version > last_version):
            segments[version] = segment = {}
        for row in group:
            if row.key not in segment or segment[row.key][0] <= version:
                segment[row.key] = version, row.compressed_value
    return segments


def _list_entries(page: Row | None) -> list[bytes]:
    content = b"" if page is None else page.compressed_value or b""
    return [content[offset : offset + _ENTRY_BYTES] for offset in range(0, len(content), _ENTRY_BYTES)]


def _get_hash(entry: bytes) -> int:
    return int.from_bytes(entry[:_HASH_BYTES])


def _split_bucket(position: int, entries: list[bytes]) -> dict[int, list[bytes]]:
    """Return the sorted `entries` in buckets by position. The entries of one hash stay together."""
    if not entries:
        return {} if position else {0: []}
    middle_hash = _get_hash(entries[len(entries) // 2])
    if len(entries) <= MAX_BUCKET_ENTRIES or not (index := bisect_left(entries, middle_hash, key=_get_hash)):
        return {position: entries}
    return _split_bucket(position, entries[:index]) | _split_bucket(middle_hash, entries[index:])
