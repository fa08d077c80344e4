"""Appends an executor's finished operations to the open reports of their shards."""

from array import array

import numpy as np

from qlease.devices.host import DeviceHost
from qlease.devices.kernel import tables
from qlease.devices.kernel.execution import CORRECTION_BIT
from qlease.devices.kernel.tables import Records
from qlease.devices.open_report import ROW_TYPE, OpenReport
from qlease.devices.region.grouping import group_rows, select_rows
from qlease.devices.trace import LocalTrace
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import ATTEMPT_BITS, NUMBER_BITS, FrameReport


def report_local_rows(host: DeviceHost, rows: Records) -> None:
    """Report `LOCAL_ROW` records, which needed no message."""
    for run, group in group_rows(rows, rows["run"]):
        _report_local_operations(host, run, group["number"], group["finished_ns"], int(group["finished_ns"].max()))


def report_steps(host: DeviceHost, steps: Records) -> None:
    """Report completed `STEP` records, whose `due_ns` and `age_ns` are final."""
    (indices,) = steps["frame_value"].nonzero()
    for run, key, value in steps[["run", "key", "frame_value"]][indices].tolist():
        host.runs[run].session.report.frames.append(FrameReport(run, key >> ATTEMPT_BITS, value))
    if (is_local := steps["kind"] == tables.LOCAL_STEP).any():
        for run, key, finished_ns, known_ns in steps[["run", "key", "finished_ns", "due_ns"]][is_local].tolist():
            _report_local_operations(host, run, np.array([key >> ATTEMPT_BITS]), np.array([finished_ns]), known_ns)
        steps = select_rows(steps, ~is_local)
    rows, shard_count = _build_rows(steps, host.events.offset_ns), host.layout.shard_count
    for shard, group in group_rows(rows, rows["run"] % shard_count):
        session = host.sessions[shard]
        session.report.end_rows += group.view(np.uint8).data
        session.latest_ns = max(session.latest_ns, 1000 * int(group["time_us"].max()))
    if relaxing_runs := [number for number, run in host.runs.items() if run.has_relaxation]:
        ends = select_rows(steps, (steps["kind"] == tables.END_STEP) & np.isin(steps["run"], relaxing_runs))
        for shard, group in group_rows(ends, ends["run"] % shard_count):
            _report_declared_times(host.sessions[shard].report, group)


def _report_local_operations(
    host: DeviceHost, number: int, operations: Records, ends_ns: Records, known_ns: int
) -> None:
    run, offset_ns = host.runs[number], host.events.offset_ns
    session, values = run.session, np.empty((len(operations), 2), np.int64)
    values[:, 0], values[:, 1] = operations, ends_ns - offset_ns
    session.report.local_values.setdefault(number, array("q")).frombytes(values.tobytes())
    session.latest_ns = max(session.latest_ns, known_ns - offset_ns)
    if run.has_relaxation:
        session.report.add_declared_times(number, values.ravel().tolist(), offset_ns)
    if host.is_tracing:
        host.write_trace(LocalTrace(run.program_id, run.epoch, operations.tolist(), ends_ns.tolist(), known_ns))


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
    ids, measured_ns = ends["run"] << NUMBER_BITS | ends["key"] >> ATTEMPT_BITS, ends["finished_ns"]
    is_last = ends["position"] > 0
    report.declared_end_rows += np.stack((ids, measured_ns, ends["ready_ns"]), axis=1).tobytes()
    report.end_time_rows += np.stack((ids, measured_ns * ~is_last, measured_ns * is_last), axis=1).tobytes()
    report.swap_time_rows += np.stack((ids, np.maximum(ends["ready_ns"], ends["swap_bits_ns"])), axis=1).tobytes()
