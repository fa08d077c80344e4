"""Appends a controller's heralds and an executor's finished operations to the open reports of their shards."""

from collections.abc import Iterator
from functools import partial

import numpy as np

from qlease.devices.host import DeviceHost
from qlease.devices.kernel import tables
from qlease.devices.kernel.execution import CORRECTION_BIT
from qlease.devices.kernel.memory import view_bytes
from qlease.devices.kernel.tables import Records
from qlease.devices.open_report import ROW_TYPE, OpenReport
from qlease.devices.region.grouping import group_rows, select_rows, sort_rows
from qlease.devices.shard_session import ShardSession
from qlease.devices.trace import LocalTrace
from qlease.protocol.herald_copies import HeraldCopy
from qlease.protocol.report_codec import ROW, RowKind
from qlease.protocol.reports import ATTEMPT_BITS, NUMBER_BITS


def report_heralds(host: DeviceHost, records: Records) -> list[HeraldCopy]:
    """Queue `HERALD_ROW` records, which are in order of time. Return the copies of the heralds among them."""
    shards = (records["run"] % host.layout.shard_count).astype(np.uint16)
    records, groups = sort_rows(records, shards)
    rows, times_ns = np.zeros(len(records), ROW_TYPE), records["time_ns"] - host.events.offset_ns
    for field in ("run", "key", "kind", "value", "position", "link", "sequence", "storage_ns"):
        rows[field] = records[field]
    rows["time_us"] = times_ns // 1000
    is_herald, copies = records["kind"] <= RowKind.LOST_HERALD, []
    heralds, ends = (select_rows(rows, mask).tobytes() for mask in (is_herald, ~is_herald))
    herald_counts, herald_start = is_herald.cumsum(), 0
    for shard, start, stop in groups:
        session, last_ns, herald_stop = host.sessions[shard], times_ns.item(stop - 1), herald_counts.item(stop - 1)
        end_rows = ends[ROW.size * (start - herald_start) : ROW.size * (stop - herald_stop)]
        due_ns = min(times_ns.item(start), last_ns - host.pacing.report_wait_ns)
        session.queue_rows(partial(session.append_end_rows, end_rows, last_ns), due_ns)
        if herald_rows := heralds[ROW.size * herald_start : ROW.size * herald_stop]:
            copies.append(session.add_heralds(shard, herald_rows, last_ns // 1000))
        herald_start = herald_stop
    return copies


def report_local_rows(host: DeviceHost, rows: Records) -> None:
    """Report `LOCAL_ROW` records, which needed no message."""
    _report_local_operations(
        host, rows["run"] << NUMBER_BITS | rows["number"], rows["finished_ns"], rows["finished_ns"]
    )
    if host.is_tracing:
        for run, group in group_rows(rows, rows["run"]).items():
            ends_ns = group["finished_ns"].tolist()
            _trace_local_operations(host, run, group["number"].tolist(), ends_ns, max(ends_ns))


def report_steps(host: DeviceHost, steps: Records) -> None:
    """Report completed `STEP` records, whose `due_ns` and `age_ns` are final."""
    if (has_frame := steps["frame_value"] != 0).any():
        framed = select_rows(steps, has_frame)
        frames = np.stack((_compute_operation_ids(framed), framed["frame_value"]), axis=1)
        for session, indices in _select_shards(host, framed["run"]):
            session.report.frame_rows += frames[indices].tobytes()
    if (is_local := steps["kind"] == tables.LOCAL_STEP).any():
        local, steps = select_rows(steps, is_local), select_rows(steps, ~is_local)
        _report_local_operations(host, _compute_operation_ids(local), local["finished_ns"], local["due_ns"])
        if host.is_tracing:
            for run, key, end_ns, known_ns in local[["run", "key", "finished_ns", "due_ns"]].tolist():
                _trace_local_operations(host, run, [key >> ATTEMPT_BITS], [end_ns], known_ns)
    rows = _build_rows(steps, host.events.offset_ns)
    for session, indices in _select_shards(host, rows["run"]):
        session.append_end_rows(view_bytes(rows)[indices].tobytes(), 1000 * int(rows["time_us"][indices].max()))
    if relaxing_runs := _list_relaxing_runs(host):
        ends = select_rows(steps, (steps["kind"] == tables.END_STEP) & np.isin(steps["run"], relaxing_runs))
        for session, indices in _select_shards(host, ends["run"]):
            _report_declared_times(session.report, ends[indices])


def _select_shards(host: DeviceHost, runs: Records) -> Iterator[tuple[ShardSession, Records]]:
    """Yield the session of each shard that has some of `runs`, with their indices."""
    shards = runs % host.layout.shard_count
    for shard in np.bincount(shards).nonzero()[0].tolist():
        yield host.sessions[shard], (shards == shard).nonzero()[0]


def _compute_operation_ids(steps: Records) -> Records:
    ids: Records = steps["run"] << NUMBER_BITS | steps["key"] >> ATTEMPT_BITS
    return ids


def _report_local_operations(host: DeviceHost, ids: Records, ends_ns: Records, known_ns: Records) -> None:
    """`known_ns` has the time at which each operation's result is known, which is after its end if it flips a bit."""
    offset_ns, rows = host.events.offset_ns, np.empty((len(ids), 2), np.int64)
    rows[:, 0], rows[:, 1] = ids, ends_ns - offset_ns
    for session, indices in _select_shards(host, ids >> NUMBER_BITS):
        session.report.local_rows += rows.take(indices, axis=0).tobytes()
        session.latest_ns = max(session.latest_ns, int(known_ns[indices].max()) - offset_ns)
    if relaxing_runs := _list_relaxing_runs(host):
        declared_rows = np.stack((ids, ends_ns, np.zeros_like(ids)), axis=1)[np.isin(ids >> NUMBER_BITS, relaxing_runs)]
        for session, indices in _select_shards(host, declared_rows[:, 0] >> NUMBER_BITS):
            session.report.declared_local_rows += declared_rows[indices].tobytes()


def _list_relaxing_runs(host: DeviceHost) -> list[int]:
    return [number for number, run in host.runs.items() if run.has_relaxation]


def _trace_local_operations(
    host: DeviceHost, number: int, operations: list[int], ends_ns: list[int], known_ns: int
) -> None:
    run = host.runs[number]
    host.write_trace(LocalTrace(run.program_id, run.epoch, operations, ends_ns, known_ns))


def _build_rows(steps: Records, offset_ns: int) -> Records:
    """Return the rows of ends and swaps, on this worker's clock. The ledger reads no time of a swap."""
    rows, bits, is_end = np.zeros(len(steps), ROW_TYPE), steps["bits"], steps["kind"] == tables.END_STEP
    rows["run"], rows["key"], rows["storage_ns"] = steps["run"], steps["key"], steps["storage_ns"]
    rows["kind"], rows["position"] = np.where(is_end, RowKind.END, RowKind.SWAP), 2 * steps["position"]
    rows["value"] = bits >> 1 & 1 | (bits & 1) << 1 | (bits & CORRECTION_BIT) << (steps["position"] > 0)
    rows["time_us"] = -((offset_ns - steps["due_ns"]) // 1000)
    rows["age_us"] = -(-steps["age_ns"] // 1000) * is_end
    rows["ready_us"] = (steps["ready_ns"] - offset_ns) // 1000 * is_end
    rows["measured_ns"] = steps["finished_ns"] - offset_ns
    return rows


def _report_declared_times(report: OpenReport, ends: Records) -> None:
    """The controller has already left its pauses out of `ready_ns`."""
    ids, measured_ns = _compute_operation_ids(ends), ends["finished_ns"]
    is_last = ends["position"] > 0
    report.declared_end_rows += np.stack((ids, measured_ns, ends["ready_ns"]), axis=1).tobytes()
    report.end_time_rows += np.stack((ids, measured_ns * ~is_last, measured_ns * is_last), axis=1).tobytes()
    report.swap_time_rows += np.stack((ids, np.maximum(ends["ready_ns"], ends["swap_bits_ns"])), axis=1).tobytes()
