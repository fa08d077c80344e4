"""The stored form of a segment: the tombstones of a range of versions, without the fields that follow from a key."""

import functools
import re
from collections import defaultdict
from collections.abc import Mapping
from itertools import accumulate, pairwise
from typing import Final

import msgspec
import zstandard

# By key: the version and the compressed value.
Segment = Mapping[str, tuple[int, bytes | None]]

_KEY_PATTERN: Final = re.compile(r"([^/]*/?)([^/]*)(.*)", re.DOTALL)
_HEXADECIMAL_PATTERN: Final = re.compile(r"(?:[0-9a-f]{2}){8,}")
_COMPRESSION_LEVEL: Final = 3
_CACHED_SEGMENT_COUNT: Final = 16


def split_key(key: str) -> tuple[str, str, str]:
    """Return the prefix, the name and the suffix. The name lies between the first two slashes."""
    match = _KEY_PATTERN.fullmatch(key)
    assert match is not None
    return match[1], match[2], match[3]


def encode_segment(segment: Segment) -> bytes:
    """Store three columns with an entry for each version and name: the version's step, the name, and its keys."""
    members = defaultdict(list)
    for key, (version, value) in sorted(segment.items()):
        prefix, name, suffix = split_key(key)
        members[version, name].append((prefix, suffix, value))
    groups = sorted(members)
    columns = (
        [later - earlier for earlier, later in pairwise([0, *(version for version, _ in groups)])],
        [bytes.fromhex(name) if _HEXADECIMAL_PATTERN.fullmatch(name) else name for _, name in groups],
        [members[group] for group in groups],
    )
    return zstandard.compress(msgspec.msgpack.encode(columns), _COMPRESSION_LEVEL)


@functools.lru_cache(_CACHED_SEGMENT_COUNT)
def decode_segment(content: bytes) -> Segment:
    version_steps, stored_names, members = msgspec.msgpack.decode(zstandard.decompress(content))
    names = (name.hex() if isinstance(name, bytes) else name for name in stored_names)
    return {
        prefix + name + suffix: (version, value)
        for version, name, group in zip(accumulate(version_steps), names, members, strict=True)
        for prefix, suffix, value in group
    }
