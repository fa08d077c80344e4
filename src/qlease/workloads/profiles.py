"""Derives what the bound needs from a program's source and partition, without the runtime's dependency graph."""

import itertools
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from qlease.compiler.partition import choose_partition
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.source import parse_source
from qlease.compiler.submission import validate_submission
from qlease.model.circuit import Circuit, Gate, view_int32
from qlease.model.errors import QleaseError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.sampler.circuit.operations import load_operations
from qlease.sampler.circuit.pauli_axes import NO_AXIS, X_AXIS, Y_AXIS, Z_AXIS, list_axis_maps
from qlease.workloads.circuits import Indices, MirrorCircuit
from qlease.workloads.parallel import map_payloads
from qlease.workloads.workload import ProgramProfile, WorkloadJob


def profile_mirror_circuit(circuit: MirrorCircuit, parts: Sequence[int], is_pinned: bool) -> ProgramProfile:
    """Return the profile of one execution of a Clifford circuit without conditions, without parsing it."""
    depths = [0] * len(parts)
    for first, second in zip(*circuit.qubit_pairs.T.tolist(), strict=True):
        depth = depths[first] if depths[first] > depths[second] else depths[second]
        depths[first] = depths[second] = depth + (parts[first] != parts[second])
    return ProgramProfile(circuit.operation_count, max(depths), _count_edges(circuit.qubit_pairs, parts, 1), is_pinned)


def profile_submission(submission: Submission, testbed: Testbed) -> ProgramProfile:
    """Return the profile of any submission as written. Without a `partition`, it uses the compiler's automatic one."""
    validate_submission(submission)
    circuit = parse_source(submission.source, submission.bindings, testbed.spec, submission.max_iterations)
    execution_count = (submission.executions or 1) * (circuit.points.count if circuit.points else 1)
    if submission.executions is None and not submission.ideal and submission.shots != 0:
        execution_count = compile_submission(submission, testbed).executions
    labels = choose_partition(circuit, submission, testbed).parts
    parts = submission.partition or labels
    qubit_pairs = np.column_stack((view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)))
    return ProgramProfile(
        circuit.operation_count * execution_count,
        _measure_remote_depth(circuit, parts, execution_count),
        _count_edges(qubit_pairs[qubit_pairs[:, 1] >= 0].astype(np.int64), parts, execution_count),
        submission.pinned,
        _measure_critical_path_s(circuit, parts, execution_count, testbed.spec),
    )


def compute_mean_delays_s(spec: TestbedSpec) -> tuple[float, float]:
    """Return the mean time to generate a pair, and that of a correction: 2 and 15 ms on the reference testbed."""
    generation_s = spec.attempt_period_us / spec.success_probability / 1e6
    return generation_s * spec.time_scale, sum(spec.coordinator_round_trip_ms) / 2e3 * spec.time_scale


def list_accesses(circuit: Circuit) -> list[tuple[list[int], list[int]]]:
    """Return (wires written, wires read) of each operation. Wires number the qubits, then the classical bits."""
    offset = circuit.qubit_count
    reads = [[offset + clbit for clbit in condition.list_clbits()] for condition in circuit.conditions] + [[]]
    columns = (circuit.first_qubits, circuit.second_qubits, circuit.clbits, circuit.condition_indices)
    return [
        ([first, second] if second >= 0 else [first, offset + clbit] if clbit >= 0 else [first], reads[condition])
        for first, second, clbit, condition in zip(*(view_int32(column).tolist() for column in columns), strict=True)
    ]


def _measure_remote_depth(circuit: Circuit, parts: Sequence[int], execution_count: int) -> int:
    joins = [
        (written, written + read, len({parts[wire] for wire in written if wire < circuit.qubit_count}) - 1)
        for written, read in list_accesses(circuit)
        if len(written) > 1 or read
    ]
    depths = [0] * (circuit.qubit_count + circuit.clbit_count)
    for _ in range(execution_count):
        for written, accessed, remote_count in joins:
            depth = max(map(depths.__getitem__, accessed)) + remote_count
            for wire in written:
                depths[wire] = depth
    return max(depths, default=0)


def _measure_critical_path_s(
    circuit: Circuit, parts: Sequence[int], execution_count: int, spec: TestbedSpec
) -> float | None:
    """Return the longest chain of pairs and of waits for corrections, or None if every gate is Clifford.

    A gate waits only for the corrections that it does not map to a Pauli operator. Conditions are ignored.
    """
    operations = load_operations(circuit)
    if operations.is_clifford.all():
        return None
    generation_s, correction_s = compute_mean_delays_s(spec)
    # By qubit: when it is ready, and when the X and the Z part of its correction are known.
    ready_s, x_s, z_s = ([0.0] * circuit.qubit_count for _ in range(3))
    columns = (operations.gates, operations.first_qubits, operations.second_qubits, operations.is_conditional)
    rows = list(zip(*(column.tolist() for column in columns), list_axis_maps(operations), strict=True))
    for gate, first, second, is_conditional, images in itertools.chain.from_iterable([rows] * execution_count):
        if second >= 0:
            time_s, known_s = max(ready_s[first], ready_s[second]), 0.0
            if parts[first] != parts[second]:
                time_s += generation_s
                known_s = time_s + correction_s
            ready_s[first] = ready_s[second] = time_s
            changed_s, spreading_s = (x_s, z_s) if gate == Gate.CX else (z_s, x_s)
            z_s[first] = max(z_s[first], spreading_s[second], known_s)
            changed_s[second] = max(changed_s[second], x_s[first], known_s)
        elif gate == Gate.RESET:
            x_s[first] = z_s[first] = 0.0
        elif not is_conditional:
            components = ((images[X_AXIS] & ~1, x_s[first]), (images[Z_AXIS] & ~1, z_s[first]))
            x_s[first] = z_s[first] = 0.0
            for image, known_s in components:
                for times_s in {X_AXIS: (x_s,), Y_AXIS: (x_s, z_s), Z_AXIS: (z_s,), NO_AXIS: (ready_s,)}[image]:
                    times_s[first] = max(times_s[first], known_s)
    return max(*ready_s, *x_s, *z_s)


def _count_edges(qubit_pairs: Indices, parts: Sequence[int], execution_count: int) -> tuple[tuple[int, int, int], ...]:
    labels, part_indices = np.unique(parts, return_inverse=True)
    first, second = part_indices[qubit_pairs].T
    keys = (np.minimum(first, second) * len(labels) + np.maximum(first, second))[first != second]
    return tuple(
        (int(labels[key // len(labels)]), int(labels[key % len(labels)]), int(count) * execution_count)
        for key, count in zip(*np.unique(keys, return_counts=True), strict=True)
    )


def profile_payload(payload: bytes) -> bytes:
    """`profile_submission` for a process pool. An error names the job by its arrival time."""
    job, spec = msgspec.msgpack.decode(payload, type=tuple[WorkloadJob, TestbedSpec])
    try:
        return msgspec.msgpack.encode(profile_submission(job.submission, Testbed(spec)))
    except QleaseError as error:
        raise type(error)(f"job of user {job.user!r} at {job.at_s:g} s: {error.message}") from None


def attach_profiles(jobs: Iterable[WorkloadJob], spec: TestbedSpec) -> list[WorkloadJob]:
    """Return `jobs`, each with its `profile`. Equal submissions are parsed once."""
    jobs = list(jobs)
    missing = {_build_key(job.submission): job for job in jobs if job.profile is None}
    encoded = map_payloads(profile_payload, [msgspec.msgpack.encode((job, spec)) for job in missing.values()])
    profiles = dict(zip(missing, map(msgspec.msgpack.Decoder(ProgramProfile).decode, encoded), strict=True))
    return [
        job if job.profile else msgspec.structs.replace(job, profile=profiles[_build_key(job.submission)])
        for job in jobs
    ]


def _build_key(submission: Submission) -> tuple[Submission, bytes]:
    """`bindings` is a dict, so a submission that has them is not hashable."""
    return msgspec.structs.replace(submission, bindings=None), msgspec.msgpack.encode(submission.bindings)


def list_profiles(jobs: Iterable[WorkloadJob], spec: TestbedSpec) -> list[ProgramProfile]:
    return [job.profile for job in attach_profiles(jobs, spec) if job.profile is not None]
