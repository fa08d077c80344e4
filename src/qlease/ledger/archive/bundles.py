"""The archive's objects. A *bundle* is a *manifest* and its *packs*, under a prefix that no other bundle has.

The packs are one sequence of bytes, in which each program's compressed rows are followed by its *head*. An object is
named `{generation}-{SHA-256}.{kind}`. The manifest has the digest of each head, and a head that of each of its rows.

A later generation of a bundle differs only in that some programs have become tombstones. It can therefore stand in
for an earlier one, to which a restored backup or a copy of the cluster points. Until it is written, an empty *marker*
under the prefix records a user's deletion.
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

from qlease.ledger.stored.programs import DELETED_TOMBSTONE, decode_program, list_row_keys
from qlease.model.errors import ArchiveDamagedError
from qlease.storage.encoding import build_newer_format_error
from qlease.storage.object_store import ObjectMissingError, ObjectStore, build_missing_error, build_unavailable_error

BUNDLE_VERSION: Final = 1
# Deleting a program rewrites the packs that it shares with others.
PACK_BYTES = 4 << 20
_COMPRESSION_LEVEL: Final = 1
_EXTENT_DIGEST_BYTES: Final = 16
_MARKER_SUFFIX: Final = ".deleted"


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
    """`programs` is ordered by offset. `tombstones` has the values of `deleted/` rows, by program ID.

    If `has_committed_tombstones`, each deletion was committed before the upload. Release 0.7.0 uploaded first.
    """

    generation: int
    packs: list[Pack] = []
    programs: dict[str, ProgramEntry] = {}
    tombstones: dict[str, bytes] = {}
    has_committed_tombstones: bool = False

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


class BundleSurvey(NamedTuple):
    """The generation that stands for a bundle now, and all objects under its prefix."""

    bundle: Bundle
    manifest: Manifest
    object_names: list[str]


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


def create_manifest(generation: int) -> Manifest:
    return Manifest(BUNDLE_VERSION, generation, has_committed_tombstones=True)


def hide_programs(manifest: Manifest, program_ids: Collection[str]) -> Manifest:
    """Return `manifest` as a reader sees it once `program_ids` are deleted. The packs do not change."""
    programs = {key: entry for key, entry in manifest.programs.items() if key not in program_ids}
    tombstones = dict.fromkeys(manifest.programs.keys() - programs.keys(), DELETED_TOMBSTONE)
    return replace(manifest, programs=programs, tombstones=manifest.tombstones | tombstones)


def remove_programs(old: Manifest, program_ids: Collection[str], generation: int) -> Manifest:
    """Return the next generation, in which `program_ids` are tombstones. Its packs remain to be added."""
    new, removed_bytes = replace(create_manifest(generation), tombstones=dict(old.tombstones)), 0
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


def get_last_generation(object_names: Collection[str]) -> int:
    return max((get_generation(name) or 0 for name in object_names), default=0)


def list_marked_ids(object_names: Collection[str], instance_ids: Collection[str]) -> set[str]:
    """Return the programs that have a marker of one of `instance_ids`."""
    markers = filter(None, map(_parse_marker, object_names))
    return {program_id for instance_id, program_id in markers if instance_id in instance_ids}


def list_unused_objects(object_names: Collection[str], manifest: Manifest) -> list[str]:
    """Return what precedes `manifest`, in the order of deletion: a marker must outlast the manifests that it amends."""
    used_names = {pack.name for pack in manifest.packs}
    older = [name for name in object_names if 0 < (get_generation(name) or 0) < manifest.generation]
    markers = [name for name in object_names if (marker := _parse_marker(name)) and marker[1] not in manifest.programs]
    return sorted((name for name in older if name not in used_names), key=lambda name: not _is_manifest(name)) + markers


def is_marker(object_name: str) -> bool:
    return object_name.endswith(_MARKER_SUFFIX)


# The functions below block.


def put_object(store: ObjectStore, prefix: str, generation: int, kind: str, content: bytes) -> Pack:
    name = f"{generation}-{hashlib.sha256(content).hexdigest()}.{kind}"
    store.put_object(f"{prefix}/{name}", content)
    return Pack(name, len(content))


def put_marker(store: ObjectStore, bundle: Bundle, instance_id: str, program_id: str) -> None:
    """Record a deletion. The bundle's other objects show that `store` is not an empty one in its place."""
    name = f"{instance_id}.{program_id}{_MARKER_SUFFIX}"
    store.put_object(f"{bundle.prefix}/{name}", b"")
    if all(map(is_marker, store.list_objects(bundle.prefix))):
        store.delete_object(f"{bundle.prefix}/{name}")
        raise build_unavailable_error(bundle.url, f"it has no object of the bundle {bundle.prefix}")


def check_generation(store: ObjectStore, bundle: Bundle, manifest: Manifest) -> None:
    """Raise unless `store` lists every object that was uploaded for `manifest`."""
    new_names = {pack.name for pack in manifest.packs if get_generation(pack.name) == manifest.generation}
    if missing_names := {bundle.manifest_name, *new_names}.difference(store.list_objects(bundle.prefix)):
        raise build_missing_error(bundle.url, f"{bundle.prefix}/{min(missing_names)}")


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
        for later in _iterate_later_generations(store, bundle, store.list_objects(bundle.prefix)):
            return later.manifest
        raise


def survey_bundle(store: ObjectStore, bundle: Bundle) -> BundleSurvey:
    """Return the last complete generation that may stand in for `bundle`.

    An owner that was replaced during a rewrite can leave a later generation that lacks deletions, which is skipped.
    """
    names = store.list_objects(bundle.prefix)
    try:
        manifest = _decode_manifest(read_object(store, bundle.prefix, bundle.manifest_name))
    except ObjectMissingError:
        for later in _iterate_later_generations(store, bundle, store.list_objects(bundle.prefix)):
            return later
        raise
    # A damaged later manifest is that of a failed upload.
    with contextlib.suppress(ArchiveDamagedError):
        for later in _iterate_later_generations(store, bundle, names):
            is_decided = later.manifest.has_committed_tombstones or not manifest.is_complete(names)
            if is_decided and later.manifest.programs.keys() <= manifest.programs.keys():
                return later
    return BundleSurvey(bundle, manifest, names)


def survey_prefix(store: ObjectStore, url: str, prefix: str) -> BundleSurvey:
    """Like `survey_bundle`, without a pointer to any generation."""
    return survey_bundle(store, Bundle(url, prefix, "0-none.manifest", 0, 0, 0, 0))


def find_complete_upload(store: ObjectStore, url: str, prefix: str) -> BundleSurvey | None:
    """Return the last generation under `prefix`, unless a deletion during its upload has left out some rows."""
    with contextlib.suppress(ArchiveDamagedError):
        survey = survey_prefix(store, url, prefix)
        for entry in survey.manifest.programs.values():
            head = msgspec.msgpack.decode(read_extent(store, prefix, survey.manifest, entry, entry.head), type=Head)
            if head.rows.keys() != set(list_row_keys(decode_program(head.program))):
                return None
        return survey
    return None


def read_earlier_uploads(store: ObjectStore, prefix: str, deleter_ids: Collection[str]) -> tuple[int, set[str]]:
    """Return the last generation under `prefix` or 0, and the deletions in intact manifests and by `deleter_ids`."""
    names = store.list_objects(prefix)
    deleted_ids = list_marked_ids(names, deleter_ids)
    for name in filter(_is_manifest, names):
        with contextlib.suppress(ArchiveDamagedError):
            tombstones = _decode_manifest(read_object(store, prefix, name)).tombstones
            deleted_ids.update(program_id for program_id, value in tombstones.items() if value == DELETED_TOMBSTONE)
    return get_last_generation(names), deleted_ids


def delete_unused_objects(store: ObjectStore, prefix: str, bundle: Bundle | None) -> None:
    """Delete what precedes `bundle` under `prefix`.

    Without `bundle`, delete an upload unless it has a manifest, which a later backup or another instance may point to.
    """
    names = store.list_objects(prefix)
    if bundle is None and any(map(_is_manifest, names)):
        return
    if bundle is not None:
        is_complete = (manifest := read_manifest(store, bundle)).is_complete(names)
        # An earlier generation may have the only copy of what this one lacks.
        if (names := list_unused_objects(names, manifest)) and not is_complete:
            raise ArchiveDamagedError(f"a pack of the archive's bundle {bundle.url}/{prefix} is missing")
    for name in names:
        store.delete_object(f"{prefix}/{name}")


def _is_manifest(object_name: str) -> bool:
    return object_name.endswith(".manifest")


def _parse_marker(object_name: str) -> tuple[str, str] | None:
    """Return the IDs of the instance and of the program."""
    instance_id, _, program_id = object_name.removesuffix(_MARKER_SUFFIX).partition(".")
    return (instance_id, program_id) if is_marker(object_name) else None


def _iterate_later_generations(store: ObjectStore, bundle: Bundle, object_names: list[str]) -> Iterator[BundleSurvey]:
    """Yield the complete generations after that of `bundle`, the last first. Then raise for any damaged manifest."""
    generations = {name: get_generation(name) or 0 for name in filter(_is_manifest, object_names)}
    errors = []
    for name in sorted(generations, key=generations.__getitem__, reverse=True):
        if generations[name] > (get_generation(bundle.manifest_name) or 0):
            try:
                manifest = _decode_manifest(content := read_object(store, bundle.prefix, name))
            except ArchiveDamagedError as error:
                errors.append(error)
                continue
            if manifest.is_complete(object_names):
                later = describe_bundle(bundle.url, bundle.prefix, Pack(name, len(content)), manifest)
                yield BundleSurvey(later, manifest, object_names)
    if errors:
        raise errors[0]


def _decode_manifest(content: bytes) -> Manifest:
    encoded = zstandard.decompress(content)
    if (version := msgspec.msgpack.decode(encoded, type=_ManifestHeader).version) > BUNDLE_VERSION:
        raise build_newer_format_error(f"a bundle has format version {version}, expected {BUNDLE_VERSION}")
    return msgspec.msgpack.decode(encoded, type=Manifest)


def _hash_extent(frame: bytes) -> bytes:
    return hashlib.sha256(frame).digest()[:_EXTENT_DIGEST_BYTES]


def _build_checksum_error(prefix: str, name: str) -> ArchiveDamagedError:
    return ArchiveDamagedError(f"the archive's object {prefix}/{name} fails its checksum")
