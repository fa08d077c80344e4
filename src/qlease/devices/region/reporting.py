"""Queues a controller's heralds and an executor's finished operations for the reports of their shards."""

import numpy as np

from qlease.devices.host import DeviceHost
from qlease.devices.kernel import tables
from qlease.devices.kernel.execution import CORRECTION_BIT
from qlease.devices.kernel.memory import view_bytes
from qlease.devices.kernel.tables import NEVER_NS, Records
from qlease.devices.open_report import ROW_TYPE
from qlease.devices.pending_rows import ExecutorRows
from qlease.devices.region.grouping import group_rows, select_rows, sort_rows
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
    if host.layout.settings.is_pooling:
        # The turn's reservations follow its rows, and must be in the same report as the aborts of their attempts.
        times_ns.fill(times_ns.max())
    is_herald, copies = records["kind"] <= RowKind.LOST_HERALD, []
    heralds, herald_counts, herald_start = view_bytes(rows).compress(is_herald).tobytes(), is_herald.cumsum(), 0
    due_ns = times_ns + host.executor_rows.delays_ns.take(records["run"] % host.layout.shard_count)
    for shard, start, stop in groups:
        herald_stop = herald_counts.item(stop - 1)
        herald_rows, herald_start = heralds[ROW.size * herald_start : ROW.size * herald_stop], herald_stop
        copy = host.sessions[shard].add_controller_rows(rows[start:stop], due_ns[start:stop], herald_rows)
        if herald_rows:
            copies.append(copy)
    _request_prompt_reports(host, records["run"], times_ns)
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
    pending, offset_ns = host.executor_rows, host.events.offset_ns
    if (has_frame := steps["frame_value"] != 0).any():
        framed = select_rows(steps, has_frame)
        frames = np.stack((_compute_operation_ids(framed), framed["frame_value"]), axis=1)
        pending.add_rows("frame_rows", framed["run"], framed["due_ns"] - offset_ns, frames)
    if (is_local := steps["kind"] == tables.LOCAL_STEP).any():
        local, steps = select_rows(steps, is_local), select_rows(steps, ~is_local)
        _report_local_operations(host, _compute_operation_ids(local), local["finished_ns"], local["due_ns"])
        if host.is_tracing:
            for run, key, end_ns, known_ns in local[["run", "key", "finished_ns", "due_ns"]].tolist():
                _trace_local_operations(host, run, [key >> ATTEMPT_BITS], [end_ns], known_ns)
    rows = _build_rows(steps, offset_ns)
    runs, times_ns = rows["run"], 1000 * rows["time_us"]
    pending.add_rows("end_rows", runs, times_ns, rows)
    _request_prompt_reports(host, runs, times_ns)
    if relaxing_runs := _list_relaxing_runs(host):
        is_selected = (steps["kind"] == tables.END_STEP) & np.isin(runs, relaxing_runs)
        _report_declared_times(pending, select_rows(steps, is_selected), times_ns[is_selected])


def _request_prompt_reports(host: DeviceHost, runs: Records, times_ns: Records) -> None:
    """Have the rows of each of `host.prompt_runs` reported at the latest of their `times_ns`."""
    if host.prompt_runs:
        numbers = np.array([*sorted(host.prompt_runs), np.iinfo(np.int64).max])
        indices, latest_ns = numbers.searchsorted(runs), np.full(len(numbers), -NEVER_NS)
        is_prompt = numbers.take(indices) == runs
        np.maximum.at(latest_ns, indices[is_prompt], times_ns[is_prompt])
        for index in (latest_ns > -NEVER_NS).nonzero()[0].tolist():
            number = numbers.item(index)
            host.runs[number].session.request_report(number, latest_ns.item(index), host.prompt_runs[number])


def _compute_operation_ids(steps: Records) -> Records:
    ids: Records = steps["run"] << NUMBER_BITS | steps["key"] >> ATTEMPT_BITS
    return ids


def _report_local_operations(host: DeviceHost, ids: Records, ends_ns: Records, known_ns: Records) -> None:
    """`known_ns` has the time at which each operation's result is known, which is after its end if it flips a bit."""
    offset_ns, rows = host.events.offset_ns, np.empty((len(ids), 2), np.int64)
    rows[:, 0], rows[:, 1] = ids, ends_ns - offset_ns
    runs, times_ns = ids >> NUMBER_BITS, known_ns - offset_ns
    host.executor_rows.add_rows("local_rows", runs, times_ns, rows)
    _request_prompt_reports(host, runs, times_ns)
    if relaxing_runs := _list_relaxing_runs(host):
        is_relaxing = np.isin(runs, relaxing_runs)
        declared_rows = np.stack((ids, ends_ns, np.zeros_like(ids)), axis=1)[is_relaxing]
        host.executor_rows.add_rows("declared_local_rows", runs[is_relaxing], times_ns[is_relaxing], declared_rows)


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


def _report_declared_times(pending: ExecutorRows, ends: Records, times_ns: Records) -> None:
    """The controller has already left its pauses out of `ready_ns`."""
    ids, runs, measured_ns = _compute_operation_ids(ends), ends["run"], ends["finished_ns"]
    is_last = ends["position"] > 0
    end_times = np.stack((ids, measured_ns * ~is_last, measured_ns * is_last), axis=1)
    swap_times = np.stack((ids, np.maximum(ends["ready_ns"], ends["swap_bits_ns"])), axis=1)
    pending.add_rows("declared_end_rows", runs, times_ns, np.stack((ids, measured_ns, ends["ready_ns"]), axis=1))
    pending.add_rows("end_time_rows", runs, times_ns, end_times)
    pending.add_rows("swap_time_rows", runs, times_ns, swap_times)
