"""Checks of one program's result lines against its circuit: order (P4), completeness (P6) and corrections."""

import functools
import math
import operator
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from qlease.model.circuit import GATE_NAMES, Circuit, view_int32
from qlease.model.fidelity import compute_pair_fidelity
from qlease.model.program import PARITIES_OUTPUT
from qlease.model.testbed import Testbed, build_program_testbed
from qlease.model.time_units import MILLISECOND
from qlease.sampler.planning.plan import MAX_COUNTS_BYTES, compute_counts_bytes
from qlease.verify.audit.evidence import StoredProgram, Violation
from qlease.verify.audit.purification_checks import compute_output_storage_ms, compute_purified_errors

_MISSING = np.iinfo(np.int64).max
_is_close = functools.partial(math.isclose, rel_tol=1e-9, abs_tol=1e-12)


def list_dependencies(circuit: Circuit) -> list[tuple[int, int]]:
    """Return (earlier, later) operations that share a qubit, or a classical bit that at least one of them writes.

    A `later` of `operation_count` or more is the first use of a qubit in the next execution.
    """
    dependencies = []
    first_uses: dict[int, int] = {}
    last_uses: dict[int, int] = {}
    last_writes: dict[int, int] = {}
    reads_since_write: defaultdict[int, list[int]] = defaultdict(list)
    read_clbits = [condition.list_clbits() for condition in circuit.conditions]
    columns = (circuit.first_qubits, circuit.second_qubits, circuit.clbits, circuit.condition_indices)
    rows = zip(*(view_int32(column).tolist() for column in columns), strict=True)
    for operation, (first, second, written, condition) in enumerate(rows):
        for qubit in (first,) if second < 0 else (first, second):
            if qubit in last_uses:
                dependencies.append((last_uses[qubit], operation))
            else:
                first_uses[qubit] = operation
            last_uses[qubit] = operation
        if condition >= 0:
            for clbit in read_clbits[condition]:
                if clbit in last_writes:
                    dependencies.append((last_writes[clbit], operation))
                reads_since_write[clbit].append(operation)
        if written >= 0:
            dependencies += [(read, operation) for read in reads_since_write.pop(written, ()) if read != operation]
            if written in last_writes:
                dependencies.append((last_writes[written], operation))
            last_writes[written] = operation
    return dependencies + [(last_uses[qubit], circuit.operation_count + first_uses[qubit]) for qubit in last_uses]


def check_order(program: StoredProgram) -> Iterator[Violation]:
    """Check that sequences have no gaps, and that each operation has one result, after those of its predecessors."""
    count, executions = program.circuit.operation_count, program.status.executions
    sequences = [_MISSING] * (count * executions)
    for index, result in enumerate(program.results):
        number = result.execution * count + result.operation
        if result.sequence != index:
            problem = f"line {index} has sequence {result.sequence}"
        elif not (0 <= result.operation < count and 0 <= result.execution < executions):
            problem = "the circuit has no such operation"
        elif sequences[number] != _MISSING:
            problem = f"it has two results, at sequences {sequences[number]} and {index}"
        else:
            sequences[number] = index
            continue
        yield Violation("P4", program.name_operation(result.execution, result.operation), problem)
    yield from _check_dependencies(program, np.array(sequences, dtype=np.int64))


def _check_dependencies(program: StoredProgram, sequences: NDArray[np.int64]) -> Iterator[Violation]:
    count = program.circuit.operation_count
    dependencies = np.array(list_dependencies(program.circuit), dtype=np.int64).reshape(-1, 2)
    offsets = np.arange(program.status.executions) * count
    numbers = (dependencies + offsets[:, None, None]).reshape(-1, 2)
    numbers = numbers[numbers[:, 1] < len(sequences)]
    for earlier, later in numbers[sequences[numbers[:, 0]] > sequences[numbers[:, 1]]].tolist():
        position = "no result" if sequences[earlier] == _MISSING else f"sequence {sequences[earlier]}"
        message = f"it has sequence {sequences[later]}, but its predecessor {earlier % count} has {position}"
        yield Violation("P4", program.name_operation(*divmod(later, count)), message)
    finish_times = np.array([result.finished_at for result in program.results])
    numbers = numbers[(sequences[numbers] != _MISSING).all(axis=1)]
    for earlier, later in numbers[np.diff(finish_times[sequences[numbers]])[:, 0] < 0].tolist():
        message = f"its finished_at precedes that of its predecessor {earlier % count}"
        yield Violation("P4", program.name_operation(*divmod(later, count)), message)


def check_operations(program: StoredProgram) -> Iterator[Violation]:
    """Check that each line describes its operation, and that exactly those across parts used pairs, between them."""
    circuit, parts = program.circuit, program.parts
    operands = zip(view_int32(circuit.first_qubits).tolist(), view_int32(circuit.second_qubits).tolist(), strict=True)
    expected_lines = {
        operation: (GATE_NAMES[gate], (a,) if b < 0 else (a, b), b >= 0 and parts[a] != parts[b])
        for operation, (gate, (a, b)) in enumerate(zip(circuit.gates, operands, strict=True))
    }
    for result in program.results:
        actual = (result.name, result.qubits, bool(result.pairs))
        if actual != (expected := expected_lines.get(result.operation)):
            message = f"(name, qubits, is_remote) is {actual}, but the circuit gives {expected}"
            yield Violation("answer", program.name_operation(result.execution, result.operation), message)
        elif result.route and (result.route[0], result.route[-1]) != result.processors:
            message = f"its pairs {result.pairs} do not join its processors {result.processors}"
            yield Violation("answer", program.name_operation(result.execution, result.operation), message)


def check_corrections(program: StoredProgram) -> Iterator[Violation]:
    """Check that each end's correction is the parity of the bits that the other processors measured for it."""
    for result in program.iterate_remote_results():
        bits = result.measured_bits or ()
        # The bits alternate between the Z basis and the X basis along the route.
        expected = tuple(functools.reduce(operator.xor, bits[start::2], 0) for start in (1, 0))
        if len(bits) != 2 * len(result.route or ()) - 2 or result.corrections != expected:
            message = f"corrections are {result.corrections}, but measured_bits {bits} give {expected}"
            yield Violation("answer", program.name_operation(result.execution, result.operation), message)


def check_fidelities(program: StoredProgram, testbed: Testbed) -> Iterator[Violation]:
    """Check that each result's fidelity follows from its route and storage time on `testbed` with its `noise`."""
    testbed = build_program_testbed(testbed, program.status.noise)
    for result in program.iterate_remote_results():
        links = [testbed.neighbors[first].get(second) for first, second in pairwise(result.route or ())]
        fidelities = [math.nan if link is None else testbed.links[link].initial_fidelity for link in links]
        if result.purification_storage_ms:
            expected = list(compute_purified_errors(result, fidelities, testbed.coherence_ns / MILLISECOND).values())
        else:
            storage_ns = (result.storage_ms or 0.0) * MILLISECOND
            expected = [compute_pair_fidelity(fidelities, storage_ns, testbed.coherence_ns)]
        actual = [result.fidelity or 0.0, *(result.pair_errors or ())]
        if len(actual) != len(expected) or not all(map(_is_close, actual, expected)):
            stored = f"its fidelity is {result.fidelity} with pair_errors {result.pair_errors}"
            message = f"{stored}, but its testbed version and noise give {expected}"
            yield Violation("P3", program.name_operation(result.execution, result.operation), message)


def check_cutoff(program: StoredProgram, testbed: Testbed) -> Iterator[Violation]:
    """Check `cutoff_ms` by the storage times, because the heralds' timestamps also count the pauses of the links."""
    if (cutoff_ms := program.status.cutoff_ms) is None:
        return
    for result in program.iterate_remote_results():
        route = result.route or ()
        links = [testbed.neighbors[first].get(second) for first, second in pairwise(route)]
        propagation_ns = sum(testbed.links[link].delay_ns for link in links if link is not None)
        measurement_ns = max(spec.gate_duration_ns + spec.measurement_duration_ns for spec in testbed.processors)
        # Halves wait longest if early and late heralds alternate. Each also waits for its herald and its measurement,
        # and those of the ends for the news of the last swap.
        limit_ns = len(route) // 2 * 2 * testbed.scale(cutoff_ms * MILLISECOND)
        limit_ns += 4 * propagation_ns + 2 * len(route) * measurement_ns
        if compute_output_storage_ms(result) * MILLISECOND > limit_ns:
            message = f"its halves were stored for {result.storage_ms} ms, which cutoff_ms = {cutoff_ms:g} excludes"
            yield Violation("P3", program.name_operation(result.execution, result.operation), message)


def check_status(program: StoredProgram) -> Iterator[Violation]:
    """Check that the program object agrees with the result lines, and that no program ended silently."""
    status = program.status
    subject = f"program {status.id}"
    stored = (len(program.results), sum(1 for _ in program.iterate_remote_results()))
    acknowledged = (status.acknowledged_operation_count, status.acknowledged_remote_operation_count)
    if stored != acknowledged:
        yield Violation("P3", subject, f"{acknowledged} (all, remote) results are acknowledged, {stored} are stored")
    if status.state == "failed" and not status.error:
        yield Violation("P6", subject, "it failed without a reason")
    if status.state != "completed":
        return
    if stored[0] != (total := program.circuit.operation_count * status.executions):
        yield Violation("P6", subject, f"it completed with {stored[0]} of {total} results")
    has_only_parities = status.counts is None and PARITIES_OUTPUT in (status.outputs or ())
    if has_only_parities and compute_counts_bytes(program.circuit, status.shots) > MAX_COUNTS_BYTES:
        return
    tables = status.point_counts or [status.counts or {}]
    if status.shots and len(tables) != (point_count := status.points.count if status.points else 1):
        yield Violation("P6", subject, f"it completed with counts for {len(tables)} of {point_count} points")
    for shot_count in sorted({sum(counts.values()) for counts in tables} - {status.shots}):
        yield Violation("P6", subject, f"it completed with {shot_count} of {status.shots} shots")
