"""The archive's objects. A *bundle* is a *manifest* and its *packs*, under a prefix that no other bundle has.

The packs are one sequence of bytes, in which each program's compressed rows are followed by its *head*. An object is
named `{generation}-{SHA-256}.{kind}`. The manifest has the digest of each head, and a head that of each of its rows.

A later generation of a bundle differs only in that some programs have become tombstones. It can therefore stand in
for an earlier one, to which a restored backup or a copy of the cluster points.
"""

import contextlib
import hashlib
from bisect import bisect_right
from collections.abc import Collection, Iterator
from itertools import accumulate
from typing import Final, NamedTuple

import msgspec
import zstandard
from msgspec.structs import replace

from qlease.ledger.stored.programs import DELETED_TOMBSTONE
from qlease.model.errors import ArchiveDamagedError
from qlease.storage.encoding import build_newer_format_error
from qlease.storage.object_store import ObjectMissingError, ObjectStore

BUNDLE_VERSION: Final = 1
# Deleting a program rewrites the packs that it shares with others.
PACK_BYTES = 4 << 20
_COMPRESSION_LEVEL: Final = 1
_EXTENT_DIGEST_BYTES: Final = 16


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One compressed value. `offset` is from the start of its program."""

    offset: int
    size: int
    digest: bytes


class Head(msgspec.Struct, frozen=True, array_like=True):
    """The value of the row `program/ID`, and the program's other rows by key."""

    program: bytes
    rows: dict[str, Extent]


class ProgramEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`stored_bytes` is what the program counts toward its user's quota."""

    user: str
    submitted_us: int
    stored_bytes: int
    offset: int
    head: Extent

    @property
    def end(self) -> int:
        return self.offset + self.head.offset + self.head.size


class Pack(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    size: int


class _ManifestHeader(msgspec.Struct):
    version: int


class Manifest(_ManifestHeader):
    """`programs` is ordered by offset. `tombstones` has the values of `deleted/` rows, by program ID."""

    generation: int
    packs: list[Pack] = []
    programs: dict[str, ProgramEntry] = {}
    tombstones: dict[str, bytes] = {}

    def locate_offset(self, offset: int) -> tuple[str, int]:
        """Return the name of the pack that holds `offset`, and the offset in it. No extent spans two packs."""
        starts = list(accumulate((pack.size for pack in self.packs), initial=0))
        index = bisect_right(starts, offset) - 1
        return self.packs[index].name, offset - starts[index]

    def is_complete(self, object_names: Collection[str]) -> bool:
        return all(pack.name in object_names for pack in self.packs)


class Bundle(msgspec.Struct, frozen=True, array_like=True):
    """What a shard keeps of a bundle. `oldest_us` is the earliest submission among its programs, or 0."""

    url: str
    prefix: str
    manifest_name: str
    program_count: int
    tombstone_count: int
    byte_count: int
    oldest_us: int


class PackChange(NamedTuple):
    """The ranges of `pack` that remain after a deletion."""

    pack: Pack
    kept_ranges: list[range]


class PackBuilder:
    """Appends programs to `manifest`. The caller uploads each result of `take_pack`, and adds it to the manifest."""

    def __init__(self, manifest: Manifest) -> None:
        self.size = 0
        self._manifest = manifest
        self._frames: list[bytes] = []
        self._rows: dict[str, Extent] = {}
        self._pack_offset = self._program_offset = 0

    @property
    def is_pack_full(self) -> bool:
        return self.size - self._pack_offset >= PACK_BYTES

    def add_row(self, key: str, value: bytes) -> None:
        self._rows[key] = self._append_value(value)

    def finish_program(self, program_id: str, value: bytes, user: str, submitted_us: int, stored_bytes: int) -> None:
        """Append the head of the program whose rows were added last. `value` is that of its row `program/ID`."""
        head = self._append_value(msgspec.msgpack.encode(Head(value, self._rows)))
        self._manifest.programs[program_id] = ProgramEntry(user, submitted_us, stored_bytes, self._program_offset, head)
        self._rows, self._program_offset = {}, self.size

    def take_pack(self) -> bytes:
        content, self._frames, self._pack_offset = b"".join(self._frames), [], self.size
        return content

    def _append_value(self, value: bytes) -> Extent:
        # The result of `compress` keeps a buffer of the uncompressed size, which a copy does not.
        self._frames.append(frame := bytes(memoryview(zstandard.compress(value, _COMPRESSION_LEVEL))))
        extent = Extent(self.size - self._program_offset, len(frame), _hash_extent(frame))
        self.size += len(frame)
        return extent


def remove_programs(old: Manifest, program_ids: Collection[str], generation: int) -> Manifest:
    """Return the next generation, in which `program_ids` are tombstones. Its packs remain to be added."""
    new, removed_bytes = Manifest(BUNDLE_VERSION, generation, tombstones=dict(old.tombstones)), 0
    for program_id, entry in old.programs.items():
        if program_id in program_ids:
            new.tombstones[program_id] = DELETED_TOMBSTONE
            removed_bytes += entry.end - entry.offset
        else:
            new.programs[program_id] = replace(entry, offset=entry.offset - removed_bytes)
    return new


def iterate_pack_changes(old: Manifest, new: Manifest) -> Iterator[PackChange]:
    kept, start = [old.programs[program_id] for program_id in new.programs], 0
    for pack in old.packs:
        ranges = (range(max(entry.offset - start, 0), min(entry.end - start, pack.size)) for entry in kept)
        yield PackChange(pack, list(filter(None, ranges)))
        start += pack.size


def describe_bundle(url: str, prefix: str, manifest_object: Pack, manifest: Manifest) -> Bundle:
    byte_count = manifest_object.size + sum(pack.size for pack in manifest.packs)
    oldest_us = min((entry.submitted_us for entry in manifest.programs.values()), default=0)
    counts = len(manifest.programs), len(manifest.tombstones)
    return Bundle(url, prefix, manifest_object.name, *counts, byte_count, oldest_us)


def encode_manifest(manifest: Manifest) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(manifest), _COMPRESSION_LEVEL)


def get_generation(object_name: str) -> int | None:
    """Return None for a name that no bundle uses."""
    text = object_name.partition("-")[0]
    return int(text) if text.isascii() and text.isdecimal() else None


# The functions below block.


def put_object(store: ObjectStore, prefix: str, generation: int, kind: str, content: bytes) -> Pack:
    name = f"{generation}-{hashlib.sha256(content).hexdigest()}.{kind}"
    store.put_object(f"{prefix}/{name}", content)
    return Pack(name, len(content))


def read_object(store: ObjectStore, prefix: str, name: str) -> bytes:
    content = store.get_object(f"{prefix}/{name}")
    if f"-{hashlib.sha256(content).hexdigest()}." not in name:
        raise _build_checksum_error(prefix, name)
    return content


def read_extent(store: ObjectStore, prefix: str, manifest: Manifest, entry: ProgramEntry, extent: Extent) -> bytes:
    name, offset = manifest.locate_offset(entry.offset + extent.offset)
    frame = store.get_object(f"{prefix}/{name}", offset, extent.size)
    if _hash_extent(frame) != extent.digest:
        raise _build_checksum_error(prefix, name)
    return zstandard.decompress(frame)


def read_manifest(store: ObjectStore, bundle: Bundle) -> Manifest:
    """Return the manifest of `bundle` or, if that was replaced, the last complete one of a later generation."""
    try:
        return _decode_manifest(read_object(store, bundle.prefix, bundle.manifest_name))
    except ObjectMissingError:
        if (manifest := _find_later_manifest(store, bundle, store.list_objects(bundle.prefix))) is None:
            raise
        return manifest


def read_complete_manifest(store: ObjectStore, bundle: Bundle) -> Manifest:
    """Like `read_manifest`, but prefer a later generation also if a pack was replaced."""
    manifest, names = read_manifest(store, bundle), store.list_objects(bundle.prefix)
    return manifest if manifest.is_complete(names) else _find_later_manifest(store, bundle, names) or manifest


def read_earlier_uploads(store: ObjectStore, prefix: str) -> tuple[int, set[str]]:
    """Return the last generation under `prefix` or 0, and the IDs that an intact manifest there has as deleted."""
    names, deleted_ids = store.list_objects(prefix), set[str]()
    for name in filter(_is_manifest, names):
        with contextlib.suppress(ArchiveDamagedError):
            tombstones = _decode_manifest(read_object(store, prefix, name)).tombstones
            deleted_ids.update(program_id for program_id, value in tombstones.items() if value == DELETED_TOMBSTONE)
    return max((get_generation(name) or 0 for name in names), default=0), deleted_ids


def delete_unused_objects(store: ObjectStore, prefix: str, bundle: Bundle | None) -> None:
    """Delete what precedes `bundle` under `prefix`, manifests first.

    Without `bundle`, delete an upload unless it has a manifest, which a copy of the cluster may have committed.
    """
    names = store.list_objects(prefix)
    if bundle is None and any(map(_is_manifest, names)):
        return
    if bundle is not None:
        manifest = read_manifest(store, bundle)
        used_names = {pack.name for pack in manifest.packs}
        is_older = [0 < (get_generation(name) or 0) < manifest.generation for name in names]
        # An earlier generation may have the only copy of what this one lacks.
        if any(is_older) and not manifest.is_complete(names):
            raise ArchiveDamagedError(f"a pack of the archive's bundle {bundle.url}/{prefix} is missing")
        names = [name for name, is_old in zip(names, is_older, strict=True) if is_old and name not in used_names]
    for name in sorted(names, key=lambda name: not _is_manifest(name)):
        store.delete_object(f"{prefix}/{name}")


def _is_manifest(object_name: str) -> bool:
    return object_name.endswith(".manifest")


def _find_later_manifest(store: ObjectStore, bundle: Bundle, object_names: list[str]) -> Manifest | None:
    """Return the last complete manifest of a later generation than that of `bundle`."""
    generations = {name: get_generation(name) or 0 for name in filter(_is_manifest, object_names)}
    for name in sorted(generations, key=generations.__getitem__, reverse=True):
        if generations[name] > (get_generation(bundle.manifest_name) or 0):
            manifest = _decode_manifest(read_object(store, bundle.prefix, name))
            if manifest.is_complete(object_names):
                return manifest
    return None


def _decode_manifest(content: bytes) -> Manifest:
    encoded = zstandard.decompress(content)
    if (version := msgspec.msgpack.decode(encoded, type=_ManifestHeader).version) > BUNDLE_VERSION:
        raise build_newer_format_error(f"a bundle has format version {version}, expected {BUNDLE_VERSION}")
    return msgspec.msgpack.decode(encoded, type=Manifest)


def _hash_extent(frame: bytes) -> bytes:
    return hashlib.sha256(frame).digest()[:_EXTENT_DIGEST_BYTES]


def _build_checksum_error(prefix: str, name: str) -> ArchiveDamagedError:
    return ArchiveDamagedError(f"the archive's object {prefix}/{name} fails its checksum")
