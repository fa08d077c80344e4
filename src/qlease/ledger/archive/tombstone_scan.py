"""Finds the next horizon of the record store, and the ledger's tombstones that must be in the archive first."""

from functools import partial
from typing import Final

from qlease.ledger.leader.tasks import Future, TaskRunner
from qlease.storage.records.rows import MARKER_PREFIX, Row

# Fewer rows take too little space to be worth a period.
MIN_PURGED_ROWS = 8192
_MAX_TOMBSTONES: Final = 4096
# One disk job purges these. A leader whose job takes too long transfers leadership.
_MAX_PURGED_ROWS: Final = 1 << 14
_BATCH_BYTES: Final = 64 << 10


class TombstoneScan:
    """Every row after `horizon` and up to `version` is permanent, deleted, or in `tombstones` by its program ID."""

    def __init__(self, runner: TaskRunner, horizon: int) -> None:
        self.version = horizon
        self.tombstones: dict[str, bytes] = {}
        self._row_count = 0
        self._storage = runner.replica.storage

    @property
    def is_worth_purging(self) -> bool:
        return self._row_count >= MIN_PURGED_ROWS or len(self.tombstones) >= _MAX_TOMBSTONES

    async def extend_scan(self) -> bool:
        """Continue up to the first row that is in use. Return True if the scan has become full before."""
        records = self._storage.records
        max_version = records.find_written_version()
        while len(self.tombstones) < _MAX_TOMBSTONES and self._row_count < _MAX_PURGED_ROWS:
            batch: Future[list[Row]] = Future()
            read_batch = partial(records.writer.list_changes, self.version, max_version, _BATCH_BYTES)
            self._storage.bulk_jobs.submit(read_batch, batch.set_outcome)
            if not (rows := await batch):
                return False
            used_versions = (row.version for row in rows if not (row.is_permanent or row.is_packable()))
            self.version = next(used_versions, rows[-1].version + 1) - 1
            for row in rows:
                if row.version <= self.version and not row.is_permanent:
                    self._add_row(row)
            if self.version < rows[-1].version:
                return False
        return True

    def _add_row(self, row: Row) -> None:
        self._row_count += 1
        if (value := row.decompress_value()) is not None:
            self.tombstones[row.key.removeprefix(MARKER_PREFIX)] = value
