"""Reads the snapshots and the logged reports of format version 1.

Clients have read the results of those reports, so a replay must append them in the order in which version 1 did.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import count, groupby
from typing import Final

import msgspec
import numpy as np

from qlease.ledger.state.attempts import OPEN_ROW
from qlease.ledger.state.frontier import NUMBER_MASK
from qlease.ledger.state.program import Program
from qlease.ledger.state.progress import Progress
from qlease.ledger.state.records import OpenPair, ShardRecord
from qlease.ledger.tables import Table
from qlease.protocol.report_codec import ROW, pack_report
from qlease.protocol.reports import ATTEMPT_BITS, NUMBER_BITS, AbortReport, EndReport, HeraldReport, Report, SwapReport

# The first byte of a logged report.
REPORT_KIND: Final = 6


class _Attempt(msgspec.Struct, array_like=True):
    deadline_us: int
    heralds: list[HeraldReport]
    swaps: list[SwapReport]
    ends: list[EndReport]
    outcome: int = 0


class _Format1Program(msgspec.Struct):
    """`attempts` has an unreserved pool pair under `-sequence`. `joined_keys` is by operation number."""

    run: int | None
    attempts: dict[int, _Attempt]
    joined_keys: dict[int, int]


class _Format1Shard(msgspec.Struct):
    programs: dict[str, _Format1Program]


def migrate_snapshot(record: ShardRecord, snapshot: memoryview) -> None:
    """Add the open attempts of `snapshot` to `record`, which has its other fields in the present format."""
    rows, ordinals = [], count()
    for program_id, program in msgspec.msgpack.decode(snapshot, type=_Format1Shard).programs.items():
        for key, attempt in program.attempts.items():
            assert program.run is not None
            if key < 0:
                ordinal = next(ordinals)
                record.programs[program_id].pool.pairs[-key] = OpenPair(ordinal, ordinal, attempt.heralds[0])
                continue
            aborts = [AbortReport(program.run, key, attempt.outcome)] if attempt.outcome else []
            report = Report(0, 0, heralds=attempt.heralds, swaps=attempt.swaps, ends=attempt.ends, aborts=aborts)
            is_joined = program.joined_keys.get(key >> ATTEMPT_BITS) == key
            for row in ROW.iter_unpack(pack_report(_convert_times(report)).rows):
                rows.append((*row, attempt.deadline_us, next(ordinals), is_joined))
    record.joining.open_rows = np.array(sorted(rows), OPEN_ROW).tobytes()
    record.joining.ordinal_count = next(ordinals)


def decode_report(command: bytes) -> Report:
    return _convert_times(msgspec.msgpack.decode(memoryview(command)[1:], type=Report))


def _convert_times(report: Report) -> Report:
    """Convert the fields of `report` that version 1 kept in microseconds, and return it."""
    for end in report.ends:
        end.storage_ns, end.measured_ns = 1000 * end.storage_ns, 1000 * end.measured_ns
    for swap in report.swaps:
        swap.storage_ns *= 1000
    for local in report.local_operations:
        local.operations[1::2] = [1000 * time_us for time_us in local.operations[1::2]]
    return report


def order_commits(report: Report, live_runs: dict[int, Program], committed_ids: Table) -> Table:
    """Order each run's operations breadth first, from those that `report` completed without a new predecessor."""
    event_indices = {operation_id: index for index, operation_id in enumerate(_iterate_operation_ids(report))}
    ordered_ids = []
    for run, run_ids in groupby(committed_ids.tolist(), lambda operation_id: operation_id >> NUMBER_BITS):
        successors = {item: _list_successors(live_runs[run].progress, item) for item in run_ids}
        pending_counts = Counter(successor for items in successors.values() for successor in items)
        queue = sorted((item for item in successors if not pending_counts[item]), key=event_indices.__getitem__)
        for operation_id in queue:
            for successor in successors[operation_id]:
                pending_counts[successor] -= 1
                if not pending_counts[successor] and successor in successors:
                    queue.append(successor)
        ordered_ids += queue
    return np.array(ordered_ids, np.int64)


def _iterate_operation_ids(report: Report) -> Iterator[int]:
    """Yield the operation of each item of `report`, in the order in which version 1 applied them."""
    for herald in report.heralds:
        if not herald.is_lost:
            yield herald.run << NUMBER_BITS | herald.key >> ATTEMPT_BITS
    for local in report.local_operations:
        yield from (local.run << NUMBER_BITS | number for number in local.operations[::2])
    for items in (report.swaps, report.ends):
        yield from (item.run << NUMBER_BITS | item.key >> ATTEMPT_BITS for item in items)


def _list_successors(progress: Progress, operation_id: int) -> list[int]:
    operation = (operation_id & NUMBER_MASK) % progress.operation_count
    start, end = progress.successor_starts[operation : operation + 2]
    return [operation_id + step for step in progress.successor_steps[start:end].tolist()]
