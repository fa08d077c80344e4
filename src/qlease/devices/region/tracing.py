"""Writes the kernel's records as traces. This costs many times what the kernel does."""

from collections import defaultdict
from collections.abc import Callable

from qlease.devices.host import DeviceHost
from qlease.devices.kernel.execution import CORRECTION_BIT
from qlease.devices.kernel.tables import Records
from qlease.devices.trace import CorrectionTrace, HeraldTrace, MeasurementTrace, PredictionTrace, SlotTrace
from qlease.protocol.report_codec import RowKind

# Returns when uses take place, from their declared times and their steps.
UseTimer = Callable[[Records, Records], Records]


def predict_heralds(host: DeviceHost, rows: Records, pause_ns: int) -> list[HeraldTrace]:
    """Write the predictions of `HERALD_ROW` records, and return the traces that follow once their copies are stored."""
    fields = ["run", "key", "kind", "position", "sequence", "link", "time_ns", "requested_ns"]
    traces, pair_ids = [], defaultdict[str, list[str]](list)
    for number, key, kind, position, sequence, link, birth_ns, requested_ns in rows[fields].tolist():
        if kind in (RowKind.HERALD, RowKind.LOST_HERALD):
            run, is_lost = host.runs[number], kind == RowKind.LOST_HERALD
            pair_ids[run.program_id].append(pair_id := run.format_pair_id(key, position // 2, sequence))
            header = (*host.date_trace(run, birth_ns), pair_id, link)
            traces.append(HeraldTrace(*header, is_lost, birth_ns, requested_ns, pause_ns=pause_ns))
    for item in pair_ids.items():
        host.write_trace(PredictionTrace(*item))
    return traces


def trace_heralds(host: DeviceHost, traces: list[HeraldTrace], are_stored: bool) -> None:
    for trace in traces if are_stored else ():
        host.write_trace(trace)


def trace_slots(host: DeviceHost, rows: Records) -> None:
    for row in rows.tolist():
        host.write_trace(SlotTrace(*row))


def trace_measurements(host: DeviceHost, steps: Records, compute_use_ns: UseTimer) -> None:
    specs = [host.testbed.processors[index] for index in steps["processor"].tolist()]
    starts_ns = steps["finished_ns"] - [spec.gate_duration_ns + spec.measurement_duration_ns for spec in specs]
    fields = ["run", "key", "processor", "position", "hop_count", "previous_sequence", "next_sequence", "bits"]
    times_ns = (starts_ns.tolist(), compute_use_ns(starts_ns, steps).tolist())
    for row, start_ns, used_ns in zip(steps[fields].tolist(), *times_ns, strict=True):
        number, key, processor, position, hop_count, previous_sequence, next_sequence, bits = row
        run = host.runs[number]
        for hop, sequence, bit in ((position - 1, previous_sequence, bits & 1), (position, next_sequence, bits >> 1)):
            if 0 <= hop < hop_count:
                header = (*host.date_trace(run, used_ns), run.format_pair_id(key, hop, sequence))
                host.write_trace(MeasurementTrace(*header, processor, bit, start_ns))


def trace_corrections(host: DeviceHost, ends: Records, compute_use_ns: UseTimer) -> None:
    fields = ["run", "key", "processor", "position", "previous_sequence", "next_sequence", "bits", "age_ns", "due_ns"]
    uses_ns = compute_use_ns(ends["due_ns"], ends).tolist()
    for row, used_ns in zip(ends[fields].tolist(), uses_ns, strict=True):
        number, key, processor, position, previous_sequence, next_sequence, bits, age_ns, due_ns = row
        run, half = host.runs[number], (position - 1, previous_sequence) if position else (0, next_sequence)
        header = (*host.date_trace(run, used_ns), run.format_pair_id(key, *half))
        host.write_trace(CorrectionTrace(*header, processor, bits // CORRECTION_BIT, age_ns, due_ns))
