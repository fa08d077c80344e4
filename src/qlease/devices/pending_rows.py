"""The rows that devices have computed ahead of the clock. Each joins a report once its *due time* has passed.

That is its declared time plus the `CoordinatorDelay`, on the worker's clock. So no row waits for a later one.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np

from qlease.devices.kernel.memory import view_bytes
from qlease.devices.kernel.tables import NEVER_NS, Records
from qlease.devices.open_report import OpenReport
from qlease.devices.region.grouping import select_rows
from qlease.protocol.herald_copies import FIRST_HERALD_NUMBER
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import ReadyReport

RowField = Literal[
    "end_rows",
    "frame_rows",
    "local_rows",
    "declared_local_rows",
    "declared_end_rows",
    "end_time_rows",
    "swap_time_rows",
]


class _ExecutorChunk(NamedTuple):
    first_due_ns: int
    due_ns: Records
    shards: Records
    words: Records


class ExecutorRows:
    """One buffer for all shards, so that rows are split by shard once per round of reports, and not in every turn.

    `delays_ns` has each shard's present delay. `find_report` returns a shard's open report, or None to drop its rows.
    """

    def __init__(self, shard_count: int, find_report: Callable[[int], OpenReport | None]) -> None:
        self.delays_ns = np.zeros(shard_count, np.int64)
        self._find_report = find_report
        self._chunks: defaultdict[RowField, list[_ExecutorChunk]] = defaultdict(list)
        self._moved_ns = -NEVER_NS

    def add_rows(self, field: RowField, runs: Records, times_ns: Records, rows: Records) -> None:
        """Queue `rows` for the report's `field`. Those with equal runs and `times_ns` join the same report."""
        if len(rows):
            shards = (runs % len(self.delays_ns)).astype(np.uint16)
            due_ns, words = times_ns + self.delays_ns.take(shards), rows.view(np.int64).reshape(len(rows), -1)
            self._chunks[field].append(chunk := _ExecutorChunk(int(due_ns.min()), due_ns, shards, words))
            self._moved_ns = min(self._moved_ns, chunk.first_due_ns - 1)

    def move_due_rows(self, time_ns: int) -> None:
        """Append the rows that are due by `time_ns` to the open reports."""
        if time_ns <= self._moved_ns:
            return
        self._moved_ns = time_ns
        for field, chunks in self._chunks.items():
            if due_chunks := [chunk[1:] for chunk in chunks if chunk.first_due_ns <= time_ns]:
                chunks[:] = [chunk for chunk in chunks if chunk.first_due_ns > time_ns]
                due_ns, shards, words = map(np.concatenate, zip(*due_chunks, strict=True))
                if len(kept := (due_ns > time_ns).nonzero()[0]):
                    kept_ns = due_ns.take(kept)
                    chunks.append(_ExecutorChunk(int(kept_ns.min()), kept_ns, shards.take(kept), words.take(kept, 0)))
                    shards[kept] = len(self.delays_ns)
                self._append_rows(field, shards, words)

    def _append_rows(self, field: RowField, shards: Records, words: Records) -> None:
        """Rows with the shard `len(delays_ns)` are skipped."""
        counts = np.bincount(shards)[: len(self.delays_ns)].tolist()
        content = words.take(shards.argsort(kind="stable")[: sum(counts)], 0).data.cast("B")
        start, row_bytes = 0, words.itemsize * words.shape[1]
        for shard, count in enumerate(counts):
            if count and (report := self._find_report(shard)) is not None:
                getattr(report, field).extend(content[start : start + count * row_bytes])
            start += count * row_bytes


@dataclass(slots=True)
class _ControllerChunk:
    """Rows of one turn, whose heralds are numbered from `first_number` to `next_number`. `due_ns` is ascending."""

    rows: Records
    due_ns: Records
    first_number: int
    next_number: int


class _StoppedRun(NamedTuple):
    run: int
    due_ns: int


class ControllerRows:
    """A controller's rows for one shard, which keep their order. A turn's rows also wait until its heralds are stored.

    The shard accepts no herald of a run after its stop, so each stop follows the rows that were queued before it.
    """

    def __init__(self) -> None:
        self.next_number = self.unstored_number = FIRST_HERALD_NUMBER
        self._items: deque[_ControllerChunk | _StoppedRun | ReadyReport] = deque()

    def __bool__(self) -> bool:
        return bool(self._items)

    def add_rows(self, rows: Records, due_ns: Records, herald_count: int) -> None:
        first_number, self.next_number = self.next_number, self.next_number + herald_count
        self._items.append(_ControllerChunk(rows, due_ns, first_number, self.next_number))

    def add_stopped_run(self, run: int, due_ns: int) -> None:
        self._items.append(_StoppedRun(run, due_ns))

    def add_reservation(self, reservation: ReadyReport) -> None:
        self._items.append(reservation)

    def find_first_time_us(self) -> int:
        """Return a time that no queued herald precedes."""
        chunks = (item for item in self._items if isinstance(item, _ControllerChunk))
        return min((chunk.rows["time_us"].item(0) for chunk in chunks), default=NEVER_NS)

    def remove_unstored_rows(self) -> range:
        """Drop the turns from the first one whose heralds the relays have not stored. Return those heralds' numbers."""
        numbers, self.unstored_number = range(self.unstored_number, self.next_number), self.next_number
        items, self._items, is_dropped = self._items, deque(), False
        for item in items:
            is_dropped |= isinstance(item, _ControllerChunk) and item.next_number > numbers.start
            if not is_dropped or isinstance(item, _StoppedRun):
                self._items.append(item)
        return numbers

    def move_due_rows(self, time_ns: int, report: OpenReport) -> None:
        """Append the rows that are due by `time_ns` to `report`."""
        items = self._items
        while items:
            if isinstance(item := items[0], _ControllerChunk):
                if item.next_number > self.unstored_number or not _move_prefix(item, time_ns, report):
                    return
            elif isinstance(item, ReadyReport):
                report.ready_ends.append(item)
            elif item.due_ns <= time_ns:
                report.stopped_runs.append(item.run)
            else:
                return
            items.popleft()


def _move_prefix(chunk: _ControllerChunk, time_ns: int, report: OpenReport) -> bool:
    """Move the rows that are due by `time_ns` to `report`, and return whether those were all."""
    heralds, has_other_rows = chunk.rows, len(chunk.rows) > chunk.next_number - chunk.first_number
    if not (is_whole := chunk.due_ns.item(-1) <= time_ns):
        count = int(chunk.due_ns.searchsorted(time_ns, "right"))
        heralds, chunk.rows, chunk.due_ns = heralds[:count], heralds[count:], chunk.due_ns[count:]
    if has_other_rows:
        is_herald = heralds["kind"] <= RowKind.LOST_HERALD
        report.end_rows += view_bytes(heralds).compress(~is_herald).tobytes()
        heralds = select_rows(heralds, is_herald)
    if len(heralds):
        report.add_herald(chunk.first_number, view_bytes(heralds).tobytes())
        chunk.first_number += len(heralds)
    return bool(is_whole)
