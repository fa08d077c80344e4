"""Writes one generation of a bundle. It returns only objects that a majority of the replicas has verified."""

from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Any, Final, TypeVar

from qlease.ledger.archive import bundles
from qlease.ledger.archive.bundles import Bundle, Manifest, Pack, PackBuilder, PackChange
from qlease.ledger.archive.reader import StoreOpener
from qlease.ledger.archive.verification import ObjectVerifier
from qlease.ledger.leader.tasks import Future, TaskRunner, run_job
from qlease.ledger.stored.programs import DELETED_TOMBSTONE, RowReader, decode_program, list_row_keys
from qlease.model.time_units import SECOND
from qlease.storage.job_queue import Executor
from qlease.storage.object_store import REQUEST_TIMEOUT_S, ObjectStore, build_unavailable_error

# A call has several requests. One to a network file system may never return.
CALL_TIMEOUT_S: Final = 3 * REQUEST_TIMEOUT_S

T = TypeVar("T")


class StoreAccess:
    """What the tasks of one term need to change the store."""

    def __init__(
        self, runner: TaskRunner, open_store: StoreOpener, executor: Executor, verifier: ObjectVerifier
    ) -> None:
        self.runner = runner
        self._open_store = open_store
        self._executor = executor
        self._verifier = verifier
        # By URL, the last call that timed out. No other is made until it returns, so that threads do not accumulate.
        self._late_calls: dict[str, Future[Any]] = {}

    async def call_store(self, url: str, job: Callable[[ObjectStore], T]) -> T:
        if url not in self._late_calls or self._late_calls[url].is_done:
            future = run_job(self._executor, lambda: job(self._open_store(url)))
            if await self.runner.wait_for(future, CALL_TIMEOUT_S * SECOND):
                return await future
            self._late_calls[url] = future
        raise build_unavailable_error(url, f"a call has not returned within {CALL_TIMEOUT_S} s")

    async def upload_object(self, url: str, prefix: str, generation: int, kind: str, content: bytes) -> Pack:
        pack = await self.call_store(url, lambda store: bundles.put_object(store, prefix, generation, kind, content))
        await self.verify_object(url, prefix, pack.name)
        return pack

    async def verify_object(self, url: str, prefix: str, name: str) -> None:
        await self._verifier.verify_object(self.runner, url, prefix, name)


class BundleUpload:
    def __init__(self, access: StoreAccess, url: str, prefix: str, generation: int) -> None:
        self.manifest = bundles.create_manifest(generation)
        self._access = access
        self._url = url
        self._prefix = prefix

    async def add_programs(self, submission_times_us: Mapping[str, int], read_row: RowReader) -> None:
        """Add each program by its ID. One that is deleted becomes a tombstone, or lacks rows if it was being added."""
        builder = PackBuilder(self.manifest)
        for program_id, submitted_us in submission_times_us.items():
            if (program_value := read_row(f"program/{program_id}")) is None:
                self.manifest.tombstones[program_id] = DELETED_TOMBSTONE
                continue
            program = decode_program(program_value)
            for key in list_row_keys(program):
                if (value := read_row(key)) is not None:
                    builder.add_row(key, value)
                if builder.is_pack_full:
                    await self._add_pack(builder.take_pack())
                await self._access.runner.share_loop()
            builder.finish_program(program_id, program_value, program.status.user, submitted_us, program.stored_bytes)
        await self._add_pack(builder.take_pack())

    async def copy_bundle(self, old: Manifest, removed_ids: Collection[str]) -> None:
        """Take over `old`, with tombstones for `removed_ids`. Only the packs that hold one of those change."""
        self.manifest = bundles.remove_programs(old, removed_ids, self.manifest.generation)
        for change in bundles.iterate_pack_changes(old, self.manifest):
            if sum(map(len, change.kept_ranges)) == change.pack.size:
                self.manifest.packs.append(change.pack)
            elif change.kept_ranges:
                await self._add_pack(await self._access.call_store(self._url, partial(self._read_ranges, change)))
            await self._access.runner.share_loop()

    async def finish_bundle(self) -> Bundle:
        manifest_object = await self._upload_object("manifest", bundles.encode_manifest(self.manifest))
        return bundles.describe_bundle(self._url, self._prefix, manifest_object, self.manifest)

    def _read_ranges(self, change: PackChange, store: ObjectStore) -> bytes:
        content = memoryview(bundles.read_object(store, self._prefix, change.pack.name))
        return b"".join(content[kept.start : kept.stop] for kept in change.kept_ranges)

    async def _add_pack(self, content: bytes) -> None:
        if content:
            self.manifest.packs.append(await self._upload_object("pack", content))

    async def _upload_object(self, kind: str, content: bytes) -> Pack:
        return await self._access.upload_object(self._url, self._prefix, self.manifest.generation, kind, content)
