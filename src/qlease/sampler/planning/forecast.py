"""Predict the record of a run that has not happened yet, so that its sampling can be planned."""

import functools
import statistics

import msgspec
import numpy as np

from qlease.model.circuit import view_int32
from qlease.model.fidelity import compute_pair_fidelity
from qlease.model.graph import ProgramGraph
from qlease.model.part_graph import REMOTE, decode_part_graph
from qlease.model.program import CompiledProgram
from qlease.model.results import SamplingJob
from qlease.model.testbed import Testbed
from qlease.sampler.circuit.operations import Integers

# The placement is unknown, and some routes have several hops.
_MEAN_HOP_COUNT = 1.5
# Of executions that overlap, the first two are forecast, and further ones within both of these limits.
_MAX_EXECUTION_COUNT = 16
_MAX_OPERATION_COUNT = 1 << 15


def forecast_job(program: CompiledProgram, testbed: Testbed) -> SamplingJob:
    """Return one typical execution of `program`, without shots."""
    circuit, parts, demand = program.circuit, program.parts, program.demand
    job = SamplingJob("", circuit, 1, 0, program.ideal, None, b"", b"", b"")
    if program.ideal:
        return job
    first_qubits, second_qubits = view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)
    qubits = np.stack([first_qubits, np.where(second_qubits < 0, first_qubits, second_qubits)], axis=1)
    operation_parts = np.array(parts, dtype=np.int32)[qubits]
    remote_operations = np.flatnonzero(operation_parts[:, 0] != operation_parts[:, 1]).astype(np.int32)
    generation_ns = 0.0
    if len(remote_operations) and testbed.links:
        generation_ns, fidelity = _estimate_typical_pair(testbed)
        job = msgspec.structs.replace(
            job,
            operation_numbers=remote_operations.tobytes(),
            residuals=bytes(len(remote_operations)),
            fidelities=np.full(len(remote_operations), fidelity).tobytes(),
        )
    if not testbed.has_qubit_noise:
        return job
    relay_ns = 2 * statistics.fmean(processor.one_way_delay_ns for processor in testbed.processors)
    processors = np.array(demand.pinned_processors or range(max(parts) + 1), dtype=np.int32) % len(testbed.processors)
    specs = tuple(testbed.processors)
    if demand.pinned_processors is None:
        # Any processor may be chosen, and relaxation decides which methods apply.
        specs = (max(specs, key=lambda spec: spec.noise),) * len(specs)
    durations_ns = _list_durations_ns(program, testbed, processors.tolist(), round(generation_ns + relay_ns))
    overlap_count = 1 if demand.barrier_ns else program.executions * (circuit.points.count if circuit.points else 1)
    return msgspec.structs.replace(
        job,
        executed_times_ns=_compute_end_times_ns(program.graph, durations_ns, overlap_count).tobytes(),
        processors=processors[operation_parts].tobytes(),
        processor_specs=specs,
        is_relaxation_exact=not program.is_twirling_allowed,
        is_twirling_allowed=program.is_twirling_allowed,
    )


@functools.lru_cache(maxsize=8)
def _estimate_typical_pair(testbed: Testbed) -> tuple[float, float]:
    """Return the mean generation time of a link in nanoseconds, and the fidelity of a typical route's pair."""
    generation_ns = statistics.fmean(link.mean_generation_ns for link in testbed.links)
    link_fidelity = statistics.fmean(link.initial_fidelity for link in testbed.links)
    return generation_ns, compute_pair_fidelity([link_fidelity], generation_ns, testbed.coherence_ns) ** _MEAN_HOP_COUNT


def _list_durations_ns(program: CompiledProgram, testbed: Testbed, processors: list[int], remote_ns: int) -> Integers:
    """Return the duration of each operation, if each part runs on `processors[part]`."""
    durations_ns = np.zeros(program.circuit.operation_count, dtype=np.int64)
    for part, processor in zip(map(decode_part_graph, program.graph.parts), processors, strict=True):
        spec, operations = testbed.processors[processor], np.frombuffer(part.operations, np.int32)
        kinds = np.minimum(np.frombuffer(part.kinds, np.int32), REMOTE)
        durations_ns[operations] = np.array([spec.gate_duration_ns, spec.measurement_duration_ns, remote_ns])[kinds]
        delays = operations[np.frombuffer(part.delay_rows, np.int32)]
        durations_ns[delays] = np.frombuffer(part.delay_durations_ns, np.int64)
    return durations_ns


def _compute_end_times_ns(graph: ProgramGraph, durations_ns: Integers, execution_count: int) -> Integers:
    """Return when each operation ends on average, if it starts as soon as its predecessors have ended.

    Each qubit starts the next of `execution_count` executions when it has finished one, so their waits differ. The last
    one that is forecast stands for the rest.
    """
    count = len(durations_ns)
    forecast_count = min(execution_count, _MAX_EXECUTION_COUNT, max(_MAX_OPERATION_COUNT // max(count, 1), 2))
    sources = np.repeat(np.arange(count), np.diff(view_int32(graph.successor_starts)))
    targets, offsets = sources + view_int32(graph.successor_steps), count * np.arange(forecast_count)[:, None]
    sources, targets = (sources + offsets).ravel(), (targets + offsets).ravel()
    all_durations_ns = np.tile(durations_ns, forecast_count)
    sources, targets = sources[is_inside := targets < len(all_durations_ns)], targets[is_inside]
    end_times_ns: list[int] = all_durations_ns.tolist()
    for source, target, duration_ns in zip(sources.data, targets.data, all_durations_ns[targets].data, strict=True):
        end_times_ns[target] = max(end_times_ns[target], end_times_ns[source] + duration_ns)
    times_ns = np.array(end_times_ns, dtype=np.int64).reshape(forecast_count, count)
    weights = np.append(np.ones(forecast_count - 1), execution_count - forecast_count + 1) / execution_count
    mean_times_ns = times_ns[0] + (weights[:, None] * (times_ns - times_ns[0])).sum(axis=0).astype(np.int64)
    return np.asarray(mean_times_ns - (mean_times_ns - durations_ns).min(initial=mean_times_ns.max(initial=0)))
