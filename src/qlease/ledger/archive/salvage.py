"""The archive's part in rebuilding a shard's state from rows, of which any may be missing or corrupt."""

from collections import Counter
from typing import Final

import msgspec

from qlease.ledger.archive import periods
from qlease.ledger.archive.index import INDEX_PREFIX, ProgramIndex
from qlease.ledger.archive.periods import Erasure, Period, Summary, UserPeriods
from qlease.ledger.state.records import RowWrite
from qlease.storage.records.rows import HORIZON_KEY, PERMANENT_PREFIX, Row
from qlease.storage.records.table import RecordTable

# Such a row may refer to a lost period or program. Its job would then delete objects that an admin may still want.
_JOB_PREFIXES: Final = (periods.SWEEP_PREFIX, periods.PENDING_KEY)
ROW_PREFIXES: Final = (PERMANENT_PREFIX, periods.ERASURE_PREFIX, *_JOB_PREFIXES)


class ArchiveSalvage:
    """`summary` counts the periods that remain, and `stored_bytes` their programs by user."""

    def __init__(self, records: RecordTable) -> None:
        def read_node(key: str) -> bytes | None:
            """A lookup continues below a node that is lost."""
            if not has_archive:
                return None
            return b"" if (row := records.get_row(key)) is None or not row.is_intact() else row.decompress_value()

        has_archive = any(map(records.get_row, (INDEX_PREFIX, periods.SUMMARY_KEY, f"{periods.PERIOD_PREFIX}0")))
        self.index = ProgramIndex(read_node, lambda: 0)
        self.summary = Summary()
        self.stored_bytes: Counter[str] = Counter()
        self._writes: list[RowWrite] = []
        self._index_paths: set[str] = set()

    def add_row(self, row: Row) -> None:
        """`row` has one of `ROW_PREFIXES`."""
        summary, key = self.summary, row.key
        if row.compressed_value is None:
            return
        if key.startswith(periods.PERIOD_PREFIX):
            summary.period_count = max(summary.period_count, int(key.removeprefix(periods.PERIOD_PREFIX)) + 1)
            summary.end_us = max(summary.end_us, row.order)
        if key == HORIZON_KEY:
            self._writes.append(RowWrite(key, b"", "", row.order))
        elif not row.is_intact() or key.startswith(_JOB_PREFIXES):
            self._writes.append(RowWrite(key, None))
        else:
            self._add_value(key, row.decompress_value() or b"")

    def list_writes(self) -> list[RowWrite]:
        """Return the writes that make the rows consistent. They are none if the shard has never had an archive."""
        ancestors = {path[:depth] for path in self._index_paths for depth in range(len(path))}
        nodes = [RowWrite(INDEX_PREFIX + path, b"") for path in sorted(ancestors - self._index_paths)]
        return [*self._writes, *nodes, *([self.summary.build_write()] if self.summary.period_count else [])]

    def _add_value(self, key: str, value: bytes) -> None:
        if key.startswith(INDEX_PREFIX):
            self._index_paths.add(key.removeprefix(INDEX_PREFIX))
        elif key.startswith(periods.PERIOD_PREFIX):
            for bundle in msgspec.msgpack.decode(value, type=Period).bundles:
                self.summary.count_bundle(bundle, 1)
        elif key.startswith(periods.USER_PREFIX):
            self.stored_bytes[key.split("/", 2)[2]] += msgspec.msgpack.decode(value, type=UserPeriods).stored_bytes
        elif key.startswith(periods.ERASURE_PREFIX):
            erasure = msgspec.msgpack.decode(value, type=Erasure)
            self.stored_bytes[erasure.user] -= erasure.stored_bytes
        elif key == periods.SUMMARY_KEY:
            stored = msgspec.msgpack.decode(value, type=Summary)
            self.summary.period_count = max(self.summary.period_count, stored.period_count)
            self.summary.end_us = max(self.summary.end_us, stored.end_us)
