"""Commits the changes that the archiver's jobs make to the rows, and keeps the sums that depend on them."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from qlease.ledger.archive import bundles, periods
from qlease.ledger.archive.bundles import Bundle
from qlease.ledger.archive.ownership import Ownership
from qlease.ledger.archive.periods import PeriodRows, Summary, Sweep
from qlease.ledger.archive.uploads import BundleUpload, StoreAccess
from qlease.ledger.state.commands import UpdateArchive, encode_command
from qlease.ledger.state.records import RowWrite
from qlease.storage.object_store import ObjectStore


@dataclass
class Recount:
    """The bytes by user in the manifests of the periods of one `group` of user rows, before `next_period`.

    It is repeated if the `take_over_count` with which it began has changed.
    """

    group: int
    next_period: int
    take_over_count: int
    byte_counts: Counter[str] = field(default_factory=Counter)


class ArchiveWriter:
    def __init__(self, access: StoreAccess, rows: PeriodRows, ownership: Ownership) -> None:
        self.access = access
        self.rows = rows
        self.ownership = ownership
        self.summary = Summary()
        self.recount: Recount | None = None
        self._runner = access.runner

    def read_time_us(self) -> int:
        return self._runner.replica.read_log_time() // 1000

    def build_sweep_write(self, url: str, prefix: str, period: int) -> RowWrite:
        return Sweep(url, prefix, period).build_write(self.read_time_us())

    def create_upload(self, url: str, prefix: str, previous_generation: int) -> BundleUpload:
        return BundleUpload(self.access, url, prefix, max(self.read_time_us(), previous_generation + 1))

    async def finish_upload(self, upload: BundleUpload) -> Bundle:
        """Return a bundle that may be committed.

        An instance that takes over stores its claim before it lists a prefix, and this reads the claims after the
        manifest is stored. So either that instance sees the manifest, or this raises.
        """
        bundle = await upload.finish_bundle()

        def check_objects(store: ObjectStore) -> None:
            bundles.check_generation(store, bundle, upload.manifest)

        await self.ownership.call_as_owner(bundle.url, bundle.prefix, check_objects)
        return bundle

    async def delete_unused_objects(self, url: str, prefix: str, bundle: Bundle | None) -> None:
        await self.ownership.call_as_owner(
            url, prefix, lambda store: bundles.delete_unused_objects(store, prefix, bundle)
        )

    async def add_user_writes(
        self, command: UpdateArchive, period: int, byte_changes: Counter[str], users: set[str]
    ) -> None:
        recount = self.recount
        if recount and recount.group * periods.PERIODS_PER_USER_ROW <= period < recount.next_period:
            recount.byte_counts.update(byte_changes)
        for write in self.rows.plan_user_writes(period, byte_changes, users):
            command.writes.append(write)
            await self._runner.share_loop()

    async def commit_writes(self, writes: list[RowWrite]) -> None:
        await self._runner.commit(encode_command(UpdateArchive(writes)))

    async def commit_update(
        self, command: UpdateArchive, added: Sequence[Bundle] = (), removed: Sequence[Bundle] = (), **fields: object
    ) -> None:
        """Commit `command` with a summary that has `fields`, and counts the bundles `added` instead of `removed`."""
        summary = replace(self.summary, **fields)
        for sign, changed_bundles in ((1, added), (-1, removed)):
            for bundle in changed_bundles:
                summary.count_bundle(bundle, sign)
        command.writes.append(summary.build_write())
        await self._runner.commit(encode_command(command))
        self.summary = summary
