"""A row of the record store, its checksum, and its positions in the digest tree."""

import hashlib
import re
import zlib
from collections import defaultdict
from collections.abc import Iterable
from typing import Final, NamedTuple

import msgspec

from qlease.protocol.compression import compress_bytes, decompress_frame
from qlease.storage.records.digest_tree import Node, Scope, list_nodes

KEY_SCOPE: Final = Scope(0, (0, 49, 56))
VERSION_SCOPE: Final = Scope(1, (0, 8, 16, 24, 32))
# An order is a time in microseconds.
_ORDER_SHIFTS: Final = (0, 20, 28, 36, 44)
_CATEGORY_PATTERN: Final = re.compile(r"[^/:]*[/:]")
_ROW_OVERHEAD_BYTES: Final = 100
# A state machine's own tombstones have this prefix and a short value. They are packed like those of the store.
MARKER_PREFIX: Final = "deleted/"
_MAX_MARKER_BYTES: Final = 16
# The `order` of this row is the *horizon*. Every row up to that version is purged without a tombstone, unless its key
# has `PERMANENT_PREFIX`. A replica that has missed the deletions thus needs only this row; see journal/archive.md.
PERMANENT_PREFIX: Final = "archive-"
HORIZON_KEY: Final = f"{PERMANENT_PREFIX}horizon/"
# The version of a local page, which no query by version returns.
_LOCAL_VERSION: Final = -1


class RowHeader(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A row without its value. `has_value` is 0 in a tombstone, and otherwise 1."""

    key: str
    owner: str
    order: int
    version: int
    checksum: int
    has_value: int

    @property
    def category(self) -> str | None:
        """The start of the key by which the row is listed. A tombstone and a row of order 0 are not listed."""
        if not (self.order and self.has_value):
            return None
        return match.group() if (match := _CATEGORY_PATTERN.match(self.key)) else ""

    def compute_fingerprint(self) -> int:
        return int.from_bytes(hashlib.blake2b(msgspec.msgpack.encode(self), digest_size=4).digest()) + 1


class Row(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A stored record. `version` is the log index that wrote it; `compressed_value` is None in a tombstone."""

    key: str
    owner: str
    order: int
    version: int
    checksum: int
    compressed_value: bytes | None

    @property
    def header(self) -> RowHeader:
        has_value = int(self.compressed_value is not None)
        return RowHeader(self.key, self.owner, self.order, self.version, self.checksum, has_value)

    @property
    def is_local(self) -> bool:
        """Whether this is a page of a `PageSpace`, with its content in `compressed_value`."""
        return self.version == _LOCAL_VERSION

    @property
    def is_permanent(self) -> bool:
        return self.key.startswith(PERMANENT_PREFIX)

    def is_packable(self) -> bool:
        """Return whether this is a tombstone that its key, version and value describe completely."""
        value = self.compressed_value
        is_tombstone = value is None or (self.key.startswith(MARKER_PREFIX) and len(value) <= _MAX_MARKER_BYTES)
        return is_tombstone and not (self.owner or self.order or self.is_permanent) and self.is_intact()

    def is_behind(self, horizon: int) -> bool:
        return self.version <= horizon and not self.is_permanent

    def compute_checksum(self) -> int:
        fields = (self.key, self.owner, self.order, self.version, self.compressed_value is None)
        return zlib.crc32(self.compressed_value or b"", zlib.crc32(msgspec.msgpack.encode(fields)))

    def is_intact(self) -> bool:
        return self.checksum == self.compute_checksum()

    def decompress_value(self) -> bytes | None:
        return None if self.compressed_value is None else decompress_frame(self.compressed_value)

    def estimate_size(self) -> int:
        return _ROW_OVERHEAD_BYTES + len(self.key) + len(self.compressed_value or b"")


class PageSpace(NamedTuple):
    """Rows that a replica writes for itself and never sends, ordered by an integer position."""

    prefix: str
    scope: Scope

    def build_key(self, position: int) -> str:
        return f"{self.prefix}{position:016x}"

    def build_page(self, position: int, content: bytes) -> Row:
        return seal_row(self.build_key(position), "", 0, _LOCAL_VERSION, content)


SEGMENTS: Final = PageSpace("#s", Scope(2, (0, 12, 20, 28, 36)))
BUCKETS: Final = PageSpace("#b", Scope(3, (0, 16, 24)))


def get_page_position(key: str) -> int:
    return int(key[-16:], 16)


def find_horizon(rows: Iterable[Row], horizon: int) -> int:
    """Return the later of `horizon` and the one that `rows` set."""
    return max([horizon, *(row.order for row in rows if row.key == HORIZON_KEY)])


def build_row(key: str, owner: str, order: int, version: int, value: bytes | None) -> Row:
    compressed_value = None if value is None else compress_bytes(value)
    return seal_row(key, owner, order, version, compressed_value)


def seal_row(key: str, owner: str, order: int, version: int, compressed_value: bytes | None) -> Row:
    """Return the row with its checksum."""
    row = Row(key, owner, order, version, 0, compressed_value)
    return msgspec.structs.replace(row, checksum=row.compute_checksum())


def is_category(prefix: str) -> bool:
    """Return whether `prefix` ends at its first `/` or `:`."""
    return _CATEGORY_PATTERN.fullmatch(prefix) is not None


def hash_name(name: object, salt: bytes) -> int:
    """Return a position or the number of a scope. `salt` keeps users from choosing names that collide."""
    return int.from_bytes(hashlib.blake2b(msgspec.msgpack.encode(name), digest_size=8, key=salt).digest()) >> 1


def get_order_scope(category: str, owner: str | None, salt: bytes) -> Scope:
    return Scope(hash_name((category, owner), salt), _ORDER_SHIFTS)


def compute_differences(added: Iterable[RowHeader], removed: Iterable[RowHeader], salt: bytes) -> dict[Node, int]:
    """Return by how much each node of the digest tree changes."""
    differences: dict[Node, int] = defaultdict(int)
    for sign, headers in ((1, added), (-1, removed)):
        for header in headers:
            difference = sign * header.compute_fingerprint()
            for node in _list_row_nodes(header, salt):
                differences[node] += difference
    return differences


def _list_row_nodes(header: RowHeader, salt: bytes) -> list[Node]:
    if header.version == _LOCAL_VERSION:
        for space in (SEGMENTS, BUCKETS):
            if header.key.startswith(space.prefix):
                return list_nodes(space.scope, get_page_position(header.key))
    nodes = list_nodes(KEY_SCOPE, hash_name(header.key, salt)) + list_nodes(VERSION_SCOPE, header.version)
    if (category := header.category) is not None:
        for owner in (None, header.owner):
            nodes += list_nodes(get_order_scope(category, owner, salt), header.order)
    return nodes
