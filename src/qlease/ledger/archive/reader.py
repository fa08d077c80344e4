"""Reads archived programs from a cache of verified values."""

import functools
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator
from functools import partial
from typing import Any, Final, NamedTuple, TypeVar, cast

import msgspec

from qlease.ledger.archive import bundles, registry
from qlease.ledger.archive.bundles import Bundle, Extent, Head, Manifest, ProgramEntry
from qlease.ledger.archive.index import ProgramIndex
from qlease.ledger.archive.periods import Lineage, Period, PeriodRows
from qlease.ledger.archive.registry import Instance, Registry, get_creator
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.stored.programs import DELETED_TOMBSTONE, ClosedProgram, RowReader, decode_program
from qlease.model.errors import ArchiveDamagedError, UnavailableError
from qlease.storage.object_store import ObjectMissingError, ObjectStore, StoreUnavailableError

CACHE_BYTES = 32 << 20
# The cache holds all values of any one request, whatever their size.
_MIN_CACHED_COUNT: Final = 64
# The memory of a decoded manifest's or head's item, and of any cached value.
_ITEM_BYTES: Final = 400

T = TypeVar("T")
StoreOpener = Callable[[str], ObjectStore]


class ArchivedProgram(ClosedProgram, kw_only=True):
    period: int
    bundle: Bundle
    read_row: RowReader


class Fetched(NamedTuple):
    """A value for the cache, and its size in memory."""

    key: Hashable
    value: Any
    byte_count: int


class CacheMissError(UnavailableError):
    """Run the blocking `fetch` off the event loop, pass its result to `ArchiveReader.cache_value`, and read again."""

    def __init__(self, key: Hashable, fetch: Callable[[], Fetched]) -> None:
        super().__init__("the program is being read from the archive", retry_after_s=1.0)
        self.key = key
        self.fetch = fetch


def refuse_store(url: str) -> ObjectStore:
    raise StoreUnavailableError(f"this process has no access to the archive {url}")


class ArchiveReader:
    """With `is_blocking`, a read fetches what the cache lacks. Otherwise it raises `CacheMissError`.

    With `get_instance`, it also applies the deletion markers of other instances. A leader sets `check_program` to
    `EarlierDeletions.check_program`, and `is_clone` to `Ownership.is_clone`.
    """

    def __init__(
        self,
        state: LedgerState,
        open_store: StoreOpener = refuse_store,
        is_blocking: bool = True,
        get_instance: Callable[[], Instance] | None = None,
    ) -> None:
        self.rows = PeriodRows(state.records)
        self.index = ProgramIndex(state.records.get, lambda: state.record.archive_revision)
        self.check_program: Callable[[int], None] = lambda _: None
        self.is_clone: Callable[[str, Registry], bool] = lambda *_: False
        self._state = state
        self._open_store = open_store
        self._is_blocking = is_blocking
        self._get_instance = get_instance
        self._find_lineage = functools.lru_cache(1)(lambda _: self.rows.find_lineage())
        self._cache: OrderedDict[Hashable, Fetched] = OrderedDict()
        self._cached_bytes = 0

    def find_program(self, program_id: str) -> ArchivedProgram | bytes | None:
        """Return the program, or the value of its tombstone."""
        location = self.locate_program(program_id)
        return self.load_program(*location, program_id) if isinstance(location, tuple) else location

    def locate_program(self, program_id: str) -> tuple[int, Bundle] | bytes | None:
        """Return the program's period and bundle, or the value of its tombstone."""
        if (numbers := self.index.list_periods(program_id)) and self.rows.is_erased(program_id):
            return DELETED_TOMBSTONE
        tombstone = location = None
        for number in numbers:
            if (period := self.rows.find_period(number)) is None:
                raise ArchiveDamagedError(f"a forced recovery has lost the archive's period {number}")
            for bundle in period.bundles:
                manifest = self.load_manifest(bundle)
                if (tombstone := manifest.tombstones.get(program_id, tombstone)) == DELETED_TOMBSTONE:
                    return tombstone
                if program_id in manifest.programs:
                    location = number, bundle
        # A program that was recorded as lost replaces its tombstone.
        return location or tombstone

    def has_programs_since(self, submitted_us: int) -> bool:
        if not self._state.record.archive_revision:
            return False
        summary = self.rows.get_summary()
        return summary.program_count > 0 and summary.end_us >= submitted_us

    def load_manifest(self, bundle: Bundle) -> Manifest:
        fetch = partial(self._fetch_manifest, bundle, self._get_lineage(), bundles.read_manifest)
        return cast(Manifest, self._load_value(bundle, fetch))

    def store_marker(self, program: ArchivedProgram) -> None:
        """Return once the store has a marker for the deletion of `program`. Like a read, this may need a fetch."""
        get_instance = self._get_instance
        assert get_instance is not None
        bundle, program_id, instance = program.bundle, program.status.id, get_instance()

        def put_marker() -> Fetched:
            found = registry.read_registry(store := self._open_store(bundle.url), instance.cluster_id)
            if self.is_clone(bundle.url, found) or get_instance() != instance:
                raise UnavailableError("this cluster is a clone, and has yet to take an identity of its own", 1.0)
            bundles.put_marker(store, bundle, instance.id, program_id)
            registry.put_deletion(
                store, instance.cluster_id, instance.id, program_id, round(program.status.submitted_at * 1e6)
            )
            return Fetched(key, None, _ITEM_BYTES)

        self._load_value(key := (bundle.prefix, program_id), put_marker)

    def load_program(self, period: int, bundle: Bundle, program_id: str) -> ArchivedProgram | bytes:
        manifest = self.load_manifest(bundle)
        if (entry := manifest.programs.get(program_id)) is None:
            return manifest.tombstones[program_id]

        def load_extent(extent: Extent, decode: Callable[[bytes], T]) -> T:
            fetch = partial(self._fetch_extent, bundle, self._get_lineage(), manifest, entry, extent, decode)
            return cast(T, self._load_value(extent.digest, fetch))

        def read_row(key: str) -> bytes | None:
            return load_extent(head.rows[key], bytes) if key in head.rows else None

        head = load_extent(entry.head, partial(msgspec.msgpack.decode, type=Head))
        fields = msgspec.structs.asdict(decode_program(head.program))
        return ArchivedProgram(**fields, period=period, bundle=bundle, read_row=read_row)

    def iterate_manifests(self) -> Iterator[tuple[Period, Bundle, Manifest]]:
        """Yield every bundle, which is too slow for a running replica."""
        for period in filter(None, map(self.rows.find_period, range(self.rows.get_summary().period_count))):
            yield from ((period, bundle, self.load_manifest(bundle)) for bundle in period.bundles)

    def cache_value(self, fetched: Fetched) -> None:
        if (previous := self._cache.pop(fetched.key, None)) is not None:
            self._cached_bytes -= previous.byte_count
        self._cache[fetched.key] = fetched
        self._cached_bytes += fetched.byte_count
        while self._cached_bytes > CACHE_BYTES and len(self._cache) > _MIN_CACHED_COUNT:
            self._cached_bytes -= self._cache.popitem(last=False)[1].byte_count

    def _load_value(self, key: Hashable, fetch: Callable[[], Fetched]) -> object:
        if key not in self._cache:
            if not self._is_blocking:
                raise CacheMissError(key, fetch)
            self.cache_value(fetch())
        if key not in self._cache:
            raise UnavailableError("a bundle of the archive was rewritten during the read", retry_after_s=1.0)
        self._cache.move_to_end(key)
        return self._cache[key].value

    def _get_lineage(self) -> Lineage | None:
        return self._find_lineage(self._state.record.archive_revision)

    def _fetch_manifest(
        self, bundle: Bundle, lineage: Lineage | None, read_manifest: Callable[[ObjectStore, Bundle], Manifest]
    ) -> Fetched:
        store = self._open_store(bundle.url)
        # A marker is deleted after the manifests that it amends, so it is listed before them.
        marked_ids = self._list_marked_ids(store, bundle, lineage)
        try:
            manifest = bundles.hide_programs(read_manifest(store, bundle), marked_ids)
        except ObjectMissingError:
            if lineage is not None and bundle.url in lineage.urls:
                registry.read_identified_registry(store, bundle.url, lineage.cluster_id)
            raise
        return Fetched(bundle, manifest, _ITEM_BYTES * (1 + len(manifest.programs) + len(manifest.tombstones)))

    def _list_marked_ids(self, store: ObjectStore, bundle: Bundle, lineage: Lineage | None) -> set[str]:
        if (
            self._get_instance is None
            or (creator := get_creator(bundle.prefix)) == (instance := self._get_instance()).id
        ):
            return set()
        if not (markers := list(filter(bundles.is_marker, store.list_objects(bundle.prefix)))):
            return set()
        lineage, found = (
            lineage or Lineage(instance.cluster_id, None),
            registry.read_registry(store, instance.cluster_id),
        )
        return bundles.list_marked_ids(markers, lineage.list_deleters(found, creator, instance.id))

    def _fetch_extent(
        self,
        bundle: Bundle,
        lineage: Lineage | None,
        manifest: Manifest,
        entry: ProgramEntry,
        extent: Extent,
        decode: Callable[[bytes], object],
    ) -> Fetched:
        """If a later generation has replaced the pack, return that generation's manifest instead."""
        store = self._open_store(bundle.url)
        try:
            content = bundles.read_extent(store, bundle.prefix, manifest, entry, extent)
        except ObjectMissingError:
            later = self._fetch_manifest(bundle, lineage, lambda *arguments: bundles.survey_bundle(*arguments).manifest)
            if later.value.generation > manifest.generation:
                return later
            raise
        value = decode(content)
        row_count = len(value.rows) if isinstance(value, Head) else 0
        return Fetched(extent.digest, value, len(content) + _ITEM_BYTES * (1 + row_count))
