"""Checks from traces that no operation started before its qubits were free and the bits that it needs could be there.

What an operation needs is derived from the circuit alone, so the compiled frame is not trusted. Every measured bit of
an epoch gets an index, in the order in which the bits reach a coordinator. A *mask* is an integer with one bit for each
index, and stands for the parity of those measured bits. Each qubit has a mask for the X and for the Z that may be
pending on it. A processor may apply a bit as soon as it could have it, so that bit leaves the masks there.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import reduce
from itertools import accumulate, groupby
from operator import attrgetter, or_, xor
from typing import NamedTuple

import numpy as np

from qlease.model.circuit import PARAMETER_COUNTS, Condition, Gate, view_int32
from qlease.model.clifford import EXCHANGE, FIRST_PHASE, NEEDS_X, NEEDS_Z, SECOND_PHASE, classify_gates
from qlease.model.results import OperationResult
from qlease.model.time_units import SECOND
from qlease.verify.audit.evidence import Promise, ShardContext, StoredProgram, Violation

_PAULI_COMPONENTS = {Gate.X: (1, 0), Gate.Y: (1, 1), Gate.Z: (0, 1)}


class OperationTimes(NamedTuple):
    """Declared times. `ends_ns` has when each processor of the route, or the only one, finished acting.

    `known_ns` has when each end had its correction, or when a local operation was reported.
    """

    ends_ns: Sequence[int]
    known_ns: Sequence[int]


def check_causality(
    program: StoredProgram, context: ShardContext, times: Mapping[int, OperationTimes]
) -> Iterator[Violation]:
    """`times` is keyed by sequence. An operation without a trace is not checked, and nothing waits for its bits."""
    columns = _Columns(program, context)
    for _, group in groupby(program.results, attrgetter("epoch")):
        results = [result for result in group if 0 <= result.operation < program.circuit.operation_count]
        checker = _EpochChecker(columns, context, results, times)
        for result in results:
            for promise, message in checker.check_result(result, times.get(result.sequence)):
                yield Violation(promise, program.name_operation(result.execution, result.operation), message)


class _Columns:
    """What the checks read of each operation of the circuit."""

    def __init__(self, program: StoredProgram, context: ShardContext) -> None:
        circuit = program.circuit
        self.gates = circuit.gates
        self.actions: list[int] = classify_gates(circuit).tolist()
        conditions = [*circuit.conditions, None]
        self.conditions = [conditions[index] for index in view_int32(circuit.condition_indices).tolist()]
        parameters = np.frombuffer(circuit.parameters, np.float64) * context.testbed.spec.time_scale
        rows = enumerate(zip(circuit.gates, accumulate(map(PARAMETER_COUNTS.__getitem__, circuit.gates)), strict=True))
        self.delays_ns: dict[int, int] = {
            row: round(parameters[end - 1] * SECOND) for row, (gate, end) in rows if gate == Gate.DELAY
        }
        self.instant_operations = set(view_int32(circuit.noiseless_operations).tolist())


class _EpochChecker:
    """Takes the results of one epoch in their order. The bits of earlier epochs are committed, so all know them."""

    def __init__(
        self,
        columns: _Columns,
        context: ShardContext,
        results: Sequence[OperationResult],
        times: Mapping[int, OperationTimes],
    ) -> None:
        self._columns = columns
        self._specs = context.testbed.processors
        self._defers_corrections = context.defers_corrections
        sources = sorted(
            (end_ns + self._specs[processor].one_way_delay_ns, processor, result.sequence, index)
            for result in results
            if (result.pairs or result.clbits) and result.sequence in times
            for index, processor, end_ns in _list_measured_bits(result, times[result.sequence])
        )
        self._coordinator_times_ns: list[int] = [source[0] for source in sources]
        self._indices = {source[2:]: index for index, source in enumerate(sources)}
        self._own_masks: defaultdict[int, int] = defaultdict(int)
        for index, source in enumerate(sources):
            self._own_masks[source[1]] |= 1 << index
        # By qubit, the execution of its last operation with its X and Z masks. Each execution starts from none.
        self._frames: dict[int, tuple[int, int, int]] = {}
        self._free_ns: dict[int, int] = {}
        self._clbit_masks: defaultdict[tuple[int, int], int] = defaultdict(int)

    def check_result(self, result: OperationResult, times: OperationTimes | None) -> Iterator[tuple[Promise, str]]:
        qubits, gate = result.qubits, self._columns.gates[result.operation]
        if times is None:
            for qubit in qubits:
                self._frames.pop(qubit, None)
            for clbit in result.clbits:
                self._clbit_masks[result.execution, clbit] = 0
            return
        condition, action = self._columns.conditions[result.operation], self._columns.actions[result.operation]
        joins_frame = condition is not None and gate in _PAULI_COMPONENTS and _is_parity(condition)
        condition_mask = 0 if condition is None else self._compute_condition_mask(result.execution, condition)
        xs, zs = [], []
        for qubit, end in zip(qubits, (0, -1), strict=False):
            processor = result.processors[end]
            start_ns = times.ends_ns[end] - self._get_duration_ns(result, processor)
            if start_ns < self._free_ns.get(qubit, start_ns):
                yield "P4", f"it used qubit {qubit} {self._free_ns[qubit] - start_ns} ns before that was free"
            execution, x, z = self._frames.get(qubit, (-1, 0, 0))
            if execution != result.execution:
                x = z = 0
            x, z = (mask and self._remove_known_bits(mask, processor, start_ns) for mask in (x, z))
            if condition is None:
                needed = (action & NEEDS_X and x) | (action & NEEDS_Z and z)
            else:
                needed = 0 if joins_frame else x | z | self._remove_known_bits(condition_mask, processor, start_ns)
            if needed:
                early_ns = self._compute_arrival_ns(needed, processor) - start_ns
                yield "timing", f"it started {early_ns} ns before a bit that it needs could reach processor {processor}"
            xs.append(x)
            zs.append(z)
        if joins_frame:
            has_x, has_z = _PAULI_COMPONENTS[Gate(gate)]
            xs[0], zs[0] = xs[0] ^ has_x * condition_mask, zs[0] ^ has_z * condition_mask
        elif gate == Gate.MEASURE:
            if self._remove_known_bits(xs[0], result.processors[0], times.known_ns[0]):
                yield "timing", "it was reported before the bits that flip its outcome could arrive"
            key, mask = (result.execution, result.clbits[0]), xs[0] ^ 1 << self._indices[result.sequence, 0]
            self._clbit_masks[key] = mask if condition is None else mask | self._clbit_masks[key]
        else:
            _propagate_masks(gate, action, xs, zs)
        free_ns = times.ends_ns
        if result.pairs and self._defers_corrections and condition is None:
            # The bits alternate between the Z basis and the X basis along the route.
            bits = [1 << self._indices[result.sequence, index] for index in range(2 * len(times.ends_ns) - 2)]
            zs[0] ^= reduce(xor, bits[1::2])
            (xs if gate == Gate.CX else zs)[1] ^= reduce(xor, bits[::2])
        elif result.pairs:
            free_ns = times.known_ns
        for qubit, end, x, z in zip(qubits, (0, -1), xs, zs, strict=False):
            self._frames[qubit], self._free_ns[qubit] = (result.execution, x, z), free_ns[end]

    def _get_duration_ns(self, result: OperationResult, processor: int) -> int:
        spec, gate = self._specs[processor], self._columns.gates[result.operation]
        if result.pairs:
            return spec.gate_duration_ns + spec.measurement_duration_ns
        if result.operation in self._columns.instant_operations:
            return 0
        if gate in (Gate.MEASURE, Gate.RESET):
            return spec.measurement_duration_ns
        return self._columns.delays_ns.get(result.operation, spec.gate_duration_ns)

    def _compute_condition_mask(self, execution: int, condition: Condition) -> int:
        """A parity needs only the bits that do not cancel. Any other condition needs all."""
        masks = [self._clbit_masks[execution, clbit] for clbit in condition.clbits]
        masks += [self._compute_condition_mask(execution, operand) for operand in condition.operands]
        mask: int = reduce(xor if _is_parity(condition) else or_, masks, 0)
        if condition.skipped_value:
            mask |= self._compute_condition_mask(execution, condition.skipped_value)
        return mask

    def _remove_known_bits(self, mask: int, processor: int, time_ns: int) -> int:
        count = bisect_right(self._coordinator_times_ns, time_ns - self._specs[processor].one_way_delay_ns)
        return (mask >> count & ~(self._own_masks[processor] >> count)) << count

    def _compute_arrival_ns(self, mask: int, processor: int) -> int:
        return self._coordinator_times_ns[mask.bit_length() - 1] + self._specs[processor].one_way_delay_ns


def _list_measured_bits(result: OperationResult, times: OperationTimes) -> Iterator[tuple[int, int, int]]:
    """Yield the index, the processor and the time of each bit, in the order of `OperationResult.measured_bits`."""
    route = result.route or result.processors
    for index in range(max(2 * len(times.ends_ns) - 2, 1)):
        yield index, route[(index + 1) // 2], times.ends_ns[(index + 1) // 2]


def _is_parity(condition: Condition) -> bool:
    if condition.operands:
        return condition.operator in ("not", "xor") and all(map(_is_parity, condition.operands))
    return condition.operator == "equals" and len(condition.clbits) == 1


def _propagate_masks(gate: int, action: int, xs: list[int], zs: list[int]) -> None:
    if gate == Gate.CX:
        xs[1], zs[0] = xs[1] ^ xs[0], zs[0] ^ zs[1]
    elif gate == Gate.CZ:
        zs[0], zs[1] = zs[0] ^ xs[1], zs[1] ^ xs[0]
    elif gate == Gate.RESET:
        xs[0] = zs[0] = 0
    else:
        if action & FIRST_PHASE:
            zs[0] ^= xs[0]
        if action & EXCHANGE:
            xs[0], zs[0] = zs[0], xs[0]
        if action & SECOND_PHASE:
            zs[0] ^= xs[0]
