"""Keeps the hashes of the tombstones that a forced recovery has lost, so that their names are not used again.

A bucket outlives a corrupt segment. Its entries are salted hashes, which one replicated row holds with that salt.
"""

import contextlib
import hashlib
import sqlite3
from collections.abc import Iterable, Iterator
from typing import Final

import msgspec

from qlease.storage.records.rows import BUCKETS, PERMANENT_PREFIX, SEGMENTS, Row, build_row
from qlease.storage.records.store import RecordStore
from qlease.storage.records.tombstones import hash_key, list_bucket_hashes, unpack_segment

_KEY_PREFIX: Final = f"{PERMANENT_PREFIX}lost-tombstones/"
_MAX_ROW_COUNT: Final = 1 << 20


class _LostHashes(msgspec.Struct, frozen=True, array_like=True):
    salt: bytes
    hashes: list[bytes]


def encode_lost_hashes(rows: Iterable[Row], salt: bytes) -> bytes | None:
    """Return the hashes that a bucket among the intact `rows` has and no segment explains, or None if there is none."""
    # An empty path gives a temporary database on disk.
    with contextlib.closing(sqlite3.connect("")) as index:
        index.execute("CREATE TABLE hashes (hash BLOB, is_in_segment INTEGER)")
        index.executemany("INSERT INTO hashes VALUES (?, ?)", _iterate_hashes(rows, salt))
        query = "SELECT hash FROM hashes GROUP BY hash HAVING NOT max(is_in_segment) ORDER BY hash"
        hashes = [key_hash for (key_hash,) in index.execute(query)]
    return msgspec.msgpack.encode(_LostHashes(salt, hashes)) if hashes else None


def build_lost_hashes_row(value: bytes, version: int) -> Row:
    """`value` is from `encode_lost_hashes`. The key differs for each, and the order makes the row listed."""
    return build_row(_KEY_PREFIX + hashlib.blake2b(value, digest_size=8).hexdigest(), "", 1, version, value)


class LostTombstones:
    """The lost hashes of `records`. They change only while the replica is salvaged or filled."""

    def __init__(self, records: RecordStore) -> None:
        values = (value for _, _, value in records.scan(_KEY_PREFIX, None, None, _MAX_ROW_COUNT))
        items = (msgspec.msgpack.decode(value, type=_LostHashes) for value in values)
        self._hash_sets = [(item.salt, frozenset(item.hashes)) for item in items]

    def may_include(self, key: str) -> bool:
        """Return whether a lost tombstone had the name of `key`, or one of 32 bits that collides with it."""
        return any(hash_key(key, salt) in hashes for salt, hashes in self._hash_sets)


def _iterate_hashes(rows: Iterable[Row], salt: bytes) -> Iterator[tuple[bytes, bool]]:
    for row in rows:
        if row.is_local and row.key.startswith(BUCKETS.prefix):
            yield from ((key_hash, False) for key_hash in list_bucket_hashes(row))
        elif row.is_local and row.key.startswith(SEGMENTS.prefix):
            yield from ((key_hash, True) for key_hash in {hash_key(item.key, salt) for item in unpack_segment(row)})
