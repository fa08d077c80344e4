"""Emits the operations of OpenQASM's quantum statements and of Braket's pragmas."""

import math
from collections.abc import Sequence
from fractions import Fraction

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder, Template, unpack_row
from qlease.compiler.gates.matrices import synthesize_matrix
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.expressions import Expression, Scope
from qlease.compiler.qasm.gate_table import GateTable, check_distinct
from qlease.compiler.qasm.values import require_minimum_seconds, require_qubits
from qlease.model.circuit import Gate
from qlease.model.errors import InvalidInputError

# The classical register of a Braket program that has result types in place of measurements.
RESULT_REGISTER = "result"
# The operations that turn each of Braket's observables into Z.
_BASIS_CHANGES = {
    "x": Template([(Gate.H, 0, 0)], []),
    "y": Template([(Gate.SX, 0, 0)], []),
    "h": Template([(Gate.RY, 0, 0)], [-math.pi / 4]),
}
# Expansion steps of decomposing a matrix, and for each of its entries.
_MATRIX_STEPS, _ENTRY_STEPS = 5000, 300


class QuantumEmitter:
    """`scope` evaluates the operands.

    In a `box` with a duration, `box_qubits` collects the operands of gates and barriers, which may emit nothing.
    """

    def __init__(self, builder: CircuitBuilder, gates: GateTable, scope: Scope) -> None:
        self.box_qubits: set[int] | None = None
        self._builder = builder
        self._gates = gates
        self._scope = scope
        self._result_bases: dict[int, str] = {}
        self._matrix_templates: dict[bytes, Template] = {}

    def check_operands(self, statement: syntax.Ignored) -> None:
        for operand in statement.operands:
            self._add_box_qubits(require_qubits(operand(self._scope)).indices)
        if statement.is_barrier and not statement.operands:
            self._add_box_qubits(range(self._builder.qubit_count))

    def call_gate(self, call: syntax.GateCall) -> None:
        self._broadcast_template(self._gates.lower_call(call, self._scope), call.operands)

    def apply_matrix(self, statement: syntax.MatrixGate) -> None:
        if len(statement.matrix) != 2 ** len(statement.operands):
            raise InvalidInputError(f"a matrix of size {len(statement.matrix)} needs that many basis states of qubits")
        key = statement.matrix.tobytes()
        if key not in self._matrix_templates:
            self._builder.count_bounded_steps(_MATRIX_STEPS + _ENTRY_STEPS * statement.matrix.size)
            self._matrix_templates[key] = synthesize_matrix(statement.matrix)
        self._broadcast_template(self._matrix_templates[key], statement.operands)

    def apply_noise(self, statement: syntax.NoiseCall) -> None:
        builder, channel, qubits = self._builder, statement.channel, self._list_qubits(statement.operands)
        if builder.condition is not None:
            raise InvalidInputError("noise under a condition on measured bits is not supported")
        if len(qubits) != channel.qubit_count:
            raise InvalidInputError(f"the noise needs {channel.qubit_count} qubit(s), not {len(qubits)}")
        check_distinct(qubits)
        builder.noise.add_sites(len(builder.rows), builder.noise.register_channel(channel), qubits, (-1,))

    def reset_qubits(self, statement: syntax.Reset) -> None:
        for qubit in self._list_qubits(statement.operands):
            self._builder.add(Gate.RESET, qubit)

    def delay_qubits(self, statement: syntax.Delay) -> None:
        seconds = require_minimum_seconds(statement.duration(self._scope))
        qubits = self._list_qubits(statement.operands) if statement.operands else range(self._builder.qubit_count)
        check_distinct(qubits)
        self.add_delay(seconds, qubits)

    def add_delay(self, seconds: Fraction, qubits: Sequence[int]) -> None:
        if seconds < 0:
            raise InvalidInputError("a duration must not be negative")
        check_limit(seconds, limits.MAX_DELAY_S, "seconds in a delay")
        template = Template([(Gate.DELAY, 0, 0)], [float(seconds)])
        for qubit in qubits:
            self._builder.add_template(template, (qubit,))

    def request_result(self, statement: syntax.ResultRequest) -> None:
        for basis, operand in statement.bases:
            qubits = range(self._builder.qubit_count) if operand is None else self._list_qubits([operand])
            self._builder.count_steps(len(qubits))
            for qubit in qubits:
                previous = self._result_bases.get(qubit, "i")
                if "i" not in (basis, previous) and basis != previous:
                    raise InvalidInputError(f"the result types measure qubit {qubit} as both {previous} and {basis}")
                self._result_bases[qubit] = previous if basis == "i" else basis

    def measure_results(self) -> None:
        """Measure the qubits that result types name, in order of first mention, unless the program has measured."""
        bases = set(self._result_bases.values())
        if not bases:
            return
        if any(unpack_row(row)[0] == Gate.MEASURE for row in self._builder.rows):
            if bases & _BASIS_CHANGES.keys():
                raise InvalidInputError("a program with measurements can have result types only in the Z basis")
            return
        clbits = self._builder.add_register(RESULT_REGISTER, len(self._result_bases))
        for clbit, (qubit, basis) in zip(clbits, self._result_bases.items(), strict=True):
            if basis in _BASIS_CHANGES:
                self._builder.add_template(_BASIS_CHANGES[basis], (qubit,))
            self._builder.add(Gate.MEASURE, qubit, clbit)

    def _list_qubits(self, operands: list[Expression]) -> list[int]:
        qubits: list[int] = []
        for operand in operands:
            qubits += require_qubits(operand(self._scope)).indices
            check_limit(len(qubits), limits.MAX_OPERATIONS, "operations after expansion")
        return qubits

    def _broadcast_template(self, template: Template, expressions: list[Expression]) -> None:
        operands = [require_qubits(operand(self._scope)) for operand in expressions]
        sizes = {len(operand.indices) for operand in operands if operand.is_register}
        if len(sizes) > 1:
            raise InvalidInputError(f"the registers of a gate call must have equal sizes, not {sorted(sizes)[:4]}")
        count = sizes.pop() if sizes else 1
        self._builder.reserve(count * len(template.operations))
        self._builder.count_steps(4 * count * len(operands))
        for index in range(count):
            qubits = [operand.indices[index if operand.is_register else 0] for operand in operands]
            check_distinct(qubits)
            self._builder.add_template(template, qubits)
            self._add_box_qubits(qubits)

    def _add_box_qubits(self, qubits: Sequence[int]) -> None:
        if self.box_qubits is not None:
            self._builder.count_steps(len(qubits))
            self.box_qubits.update(qubits)
