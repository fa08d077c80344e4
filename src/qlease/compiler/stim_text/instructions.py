"""Validates Stim instructions and turns each into an action that emits its operations."""

import functools
import re
from collections.abc import Sequence
from typing import Any

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import quote_text
from qlease.compiler.limits import check_limit
from qlease.compiler.noise_table import normalize_probabilities
from qlease.compiler.stim_text.cliffords import TEMPLATES
from qlease.compiler.stim_text.noise import NOISE_NAMES, Action, NoiseCompiler
from qlease.compiler.stim_text.record import Record
from qlease.compiler.stim_text.targets import (
    TARGET_STEPS,
    Product,
    TargetParser,
    check_argument_count,
    group_targets,
    parse_lookback,
)
from qlease.model.circuit import Gate
from qlease.model.errors import InvalidInputError

_RECORD_ANNOTATIONS = frozenset({"DETECTOR", "OBSERVABLE_INCLUDE", "SHIFT_COORDS"})
# Stim defines these to have no effect on the state.
_WITHOUT_EFFECT = frozenset({"TICK", "QUBIT_COORDS", "I_ERROR", "II_ERROR"})
# Name -> (Pauli of each target, whether the qubit is then reset)
_MEASUREMENTS = {
    **{"M" + paulis: (paulis or "Z", False) for paulis in ("", "X", "Y", "Z", "XX", "YY", "ZZ")},
    **{"MR" + pauli: (pauli or "Z", True) for pauli in ("", "X", "Y", "Z")},
}
# The gates that a measurement record can control, each with the Pauli basis of its two targets.
_CONTROLLED_BASES = {"CX": "ZX", "CNOT": "ZX", "CY": "ZY", "CZ": "ZZ"} | {
    f"{bases[0]}C{bases[1]}": bases for bases in ("ZX", "ZY", "ZZ", "XZ", "YZ")
}
# The operations that turn a Pauli into Z, and back.
_BASIS_CHANGES = {"X": (Gate.H, Gate.H), "Y": (Gate.SX, Gate.SXDG)}
_SWEEP_BIT = re.compile(r"sweep\[\d++\]")


class InstructionCompiler:
    """An action may run many times, once for each repetition of its block."""

    def __init__(self, builder: CircuitBuilder) -> None:
        self.record = Record()
        self._builder = builder
        self._targets = TargetParser(builder)
        self.noise = NoiseCompiler(builder, self._targets, self.record)

    def pack_single_gate(self, line: str) -> list[int] | None:
        """Return the rows of `line` if it is one gate on qubits that were seen before. This is the fast path."""
        name, _, targets = line.partition(" ")
        target_count, template = TEMPLATES.get(name, (0, None))
        qubits: list[Any] = list(map(self._targets.indices.get, targets.split(" ", 2)))
        if template is None or None in qubits or not target_count == len(qubits) == len(set(qubits)):
            return None
        return template.pack_rows(qubits)

    def compile_instruction(self, name: str, arguments: list[float], targets: list[str]) -> list[Action]:
        """Return the actions of one instruction. `name` is in upper case."""
        self._builder.count_bounded_steps(TARGET_STEPS * len(targets))
        if name in TEMPLATES:
            check_argument_count(name, arguments, 0)
            return self._compile_gate(name, targets)
        if name in _WITHOUT_EFFECT:
            for target in targets:
                self._targets.parse_qubit(target)
            return []
        if name in _RECORD_ANNOTATIONS:
            return [self._compile_annotation(name, arguments, targets)]
        if name in NOISE_NAMES:
            return self.noise.compile_instruction(name, arguments, targets)
        if name in ("SPP", "SPP_DAG"):
            check_argument_count(name, arguments, 0)
            return [functools.partial(self._add_phase, p, name != "SPP") for p in self._targets.parse_products(targets)]
        if name == "MPP" or name in _MEASUREMENTS:
            return self._compile_measurement(name, arguments or [0.0], targets)
        raise InvalidInputError(
            f"{quote_text(name)} is not a Stim instruction (OpenQASM text should start with its OPENQASM line)"
        )

    def _compile_annotation(self, name: str, arguments: list[float], targets: list[str]) -> Action:
        if not all(abs(argument) < 1e100 for argument in arguments):
            raise InvalidInputError(f"the arguments of {name} must be finite")
        if name == "SHIFT_COORDS":
            if targets:
                raise InvalidInputError("SHIFT_COORDS takes no targets")
            return functools.partial(self.record.shift_coordinates, arguments)
        if name == "DETECTOR":
            return functools.partial(self.record.add_detector, arguments, list(map(parse_lookback, targets)))
        check_argument_count(name, arguments, 1)
        if arguments[0] < 0 or not arguments[0].is_integer():
            raise InvalidInputError(f"the argument of {name} must be an index of 0 or more")
        check_limit(arguments[0] + 1, limits.MAX_CLBITS, "observables")
        products = [self._targets.parse_product([target]) for target in targets if not target.startswith("rec")]
        lookbacks = [parse_lookback(target) for target in targets if target.startswith("rec")]
        return functools.partial(self._extend_observable, int(arguments[0]), lookbacks, products)

    def _extend_observable(self, index: int, lookbacks: list[int], products: list[Product]) -> None:
        """A delay of 0 s orders each Pauli target among its qubit's gates and noise. Its sign changes no flip."""
        builder = self._builder
        self.record.extend_observable(index, lookbacks)
        for pauli, (qubit,), _ in products:
            self.record.add_pauli_target(index, pauli, len(builder.rows))
            builder.add(Gate.DELAY, qubit)
            builder.parameters.append(0.0)

    def _compile_gate(self, name: str, targets: list[str]) -> list[Action]:
        target_count, template = TEMPLATES[name]
        check_limit(len(targets) // target_count * len(template.operations), limits.MAX_OPERATIONS, "operations")
        actions: list[Action] = []
        rows: list[int] = []
        for group in group_targets(name, targets, target_count):
            if name in _CONTROLLED_BASES and (group[0].endswith("]") or group[1].endswith("]")):
                actions += [functools.partial(self._builder.rows.extend, rows), *self._compile_feedback(name, group)]
                rows = []
            else:
                rows += template.pack_rows(self._targets.parse_distinct_qubits(group))
        return [*actions, functools.partial(self._builder.rows.extend, rows)]

    def _compile_feedback(self, name: str, targets: Sequence[str]) -> list[Action]:
        if _CONTROLLED_BASES[name] == "ZZ" and all(target.endswith("]") for target in targets):
            # Between two classical bits, CZ is a global phase.
            lookbacks = [parse_lookback(target) for target in targets if not _SWEEP_BIT.fullmatch(target)]
            return [functools.partial(self.record.check_lookbacks, lookbacks)]
        side = 0 if targets[0].endswith("]") else 1
        if _CONTROLLED_BASES[name][side] != "Z":
            raise InvalidInputError(f"{quote_text(targets[side])} cannot be target {side + 1} of {name}")
        gate, qubit = Gate[_CONTROLLED_BASES[name][1 - side]], self._targets.parse_qubit(targets[1 - side])
        # As in Stim's samplers, every sweep bit is 0.
        if _SWEEP_BIT.fullmatch(targets[side]):
            return []
        lookbacks = [parse_lookback(targets[side])]
        return [lambda: self._add_conditioned(gate, qubit, *self.record.find_clbits(lookbacks))]

    def _compile_measurement(self, name: str, arguments: list[float], targets: list[str]) -> list[Action]:
        check_argument_count(name, arguments, 1)
        (flip_probability,) = normalize_probabilities(name, arguments)
        check_limit(len(targets), limits.MAX_CLBITS, "targets in a measurement instruction")
        if name == "MPP":
            products, is_reset = self._targets.parse_products(targets), False
        else:
            paulis, is_reset = _MEASUREMENTS[name]
            products = [
                Product(
                    paulis,
                    self._targets.parse_distinct_qubits([t.removeprefix("!") for t in group]),
                    "".join(group).count("!") == 1,
                )
                for group in group_targets(name, targets, len(paulis))
            ]
        return [functools.partial(self._add_measurement, product, flip_probability, is_reset) for product in products]

    def _add_conditioned(self, gate: Gate, qubit: int, clbit: int) -> None:
        self._builder.set_condition(self.record.build_condition(clbit))
        self._builder.add(gate, qubit)
        self._builder.set_condition(None)

    def _change_basis(self, product: Product, is_undoing: bool) -> None:
        """Turn `product`, without its sign, into Z on its last qubit, or undo that."""
        operations = [
            (_BASIS_CHANGES[pauli][is_undoing], qubit, 0)
            for pauli, qubit in zip(product.paulis, product.qubits, strict=True)
            if pauli != "Z"
        ]
        operations += [(Gate.CX, qubit, product.qubits[-1]) for qubit in product.qubits[:-1]]
        for operation in reversed(operations) if is_undoing else operations:
            self._builder.add(*operation)

    def _add_phase(self, product: Product, is_inverse: bool) -> None:
        self._change_basis(product, is_undoing=False)
        self._builder.add(Gate.SDG if is_inverse != product.is_inverted else Gate.S, product.qubits[-1])
        self._change_basis(product, is_undoing=True)

    def _add_measurement(self, product: Product, flip_probability: float, is_reset: bool) -> None:
        builder, qubit, clbit = self._builder, product.qubits[-1], self.record.extend(1)[0]
        self._change_basis(product, is_undoing=False)
        builder.add(Gate.MEASURE, qubit, clbit)
        # An inversion and a readout error change only the record.
        if product.is_inverted:
            self.record.inverted_clbits.add(clbit)
        if flip_probability:
            builder.noise.add_readout_error(clbit, flip_probability)
        if is_reset:
            builder.add(Gate.RESET, qubit)
        self._change_basis(product, is_undoing=True)
