"""Validates Stim instructions and turns each into an action that emits its operations."""

import functools
import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, TypeVar

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder, check_limit
from qlease.compiler.diagnostics import quote_text
from qlease.compiler.stim_text.cliffords import TEMPLATES
from qlease.model.circuit import Condition, Gate
from qlease.model.errors import InvalidInputError

Action = Callable[[], None]
Item = TypeVar("Item")

_ANNOTATIONS = frozenset({"TICK", "DETECTOR", "OBSERVABLE_INCLUDE", "SHIFT_COORDS"})
_QUBIT_ANNOTATIONS = frozenset({"QUBIT_COORDS", "I_ERROR", "II_ERROR"})
_UNSUPPORTED = frozenset({"ELSE_CORRELATED_ERROR", "HERALDED_ERASE", "HERALDED_PAULI_CHANNEL_1"})
# Name -> (Pauli of each target, whether the qubit is then reset)
_MEASUREMENTS = {
    **{"M" + paulis: (paulis or "Z", False) for paulis in ("", "X", "Y", "Z", "XX", "YY", "ZZ")},
    **{"MR" + pauli: (pauli or "Z", True) for pauli in ("", "X", "Y", "Z")},
}
# Name -> (number of targets, number of arguments, probabilities of the Paulis)
_CHANNELS: dict[str, tuple[int, int, Callable[..., tuple[float, ...]]]] = {
    "X_ERROR": (1, 1, lambda p: (p, 0.0, 0.0)),
    "Y_ERROR": (1, 1, lambda p: (0.0, p, 0.0)),
    "Z_ERROR": (1, 1, lambda p: (0.0, 0.0, p)),
    "DEPOLARIZE1": (1, 1, lambda p: (p / 3,) * 3),
    "DEPOLARIZE2": (2, 1, lambda p: (p / 15,) * 15),
    "PAULI_CHANNEL_1": (1, 3, lambda *p: p),
    "PAULI_CHANNEL_2": (2, 15, lambda *p: p),
}
# The gates that a measurement record can control, each with the Pauli basis of its two targets.
_CONTROLLED_BASES = {"CX": "ZX", "CNOT": "ZX", "CY": "ZY", "CZ": "ZZ"} | {
    f"{bases[0]}C{bases[1]}": bases for bases in ("ZX", "ZY", "ZZ", "XZ", "YZ")
}
# The operations that turn a Pauli into Z, and back.
_BASIS_CHANGES = {"X": (Gate.H, Gate.H), "Y": (Gate.SX, Gate.SXDG)}
# Expansion steps of parsing one target.
_TARGET_STEPS = 10
_RECORD = re.compile(r"rec\[-(\d{1,9})\]")


class _Product(NamedTuple):
    """A product of Paulis on distinct qubits, times -1 if `is_inverted`."""

    paulis: str
    qubits: Sequence[int]
    is_inverted: bool


class InstructionCompiler:
    """Measurement `i` writes classical bit `i`."""

    def __init__(self, builder: CircuitBuilder) -> None:
        self.measurement_count = 0
        self._builder = builder
        self._qubits: dict[str, int] = {}

    def pack_single_gate(self, line: str) -> list[int] | None:
        """Return the rows of `line` if it is one gate on qubits that were seen before. This is the fast path."""
        name, _, targets = line.partition(" ")
        target_count, template = TEMPLATES.get(name, (0, None))
        qubits: list[Any] = list(map(self._qubits.get, targets.split(" ", 2)))
        if template is None or None in qubits or not target_count == len(qubits) == len(set(qubits)):
            return None
        return template.pack_rows(qubits)

    def compile_instruction(self, name: str, arguments: list[float], targets: list[str]) -> list[Action]:
        """Return the actions of one instruction. `name` is in upper case."""
        self._builder.count_bounded_steps(_TARGET_STEPS * len(targets))
        if name in TEMPLATES:
            _check_probabilities(name, arguments, 0)
            return self._compile_gate(name, targets)
        if name in _ANNOTATIONS or name in _QUBIT_ANNOTATIONS:
            for target in targets if name in _QUBIT_ANNOTATIONS else ():
                self._parse_qubit(target)
            return []
        if name in _CHANNELS or name in ("E", "CORRELATED_ERROR"):
            return self._compile_noise(name, arguments, targets)
        if name in ("SPP", "SPP_DAG"):
            _check_probabilities(name, arguments, 0)
            return [functools.partial(self._add_phase, p, name != "SPP") for p in self._parse_products(targets)]
        if name == "MPAD":
            if any(arguments) or set(targets) - {"0"}:
                raise InvalidInputError("MPAD is supported only with the value 0 and without noise")
            return [self._extend_record] * len(targets)
        if name == "MPP" or name in _MEASUREMENTS:
            return self._compile_measurement(name, arguments or [0.0], targets)
        raise InvalidInputError(
            f"{name} is not supported"
            if name in _UNSUPPORTED
            else f"{quote_text(name)} is not a Stim instruction (OpenQASM text should start with its OPENQASM line)"
        )

    def _parse_qubit(self, text: str) -> int:
        qubit = self._qubits.get(text)
        if qubit is None:
            if not (text.isascii() and text.isdigit()):
                raise InvalidInputError(f"expected a qubit index as a target, found {quote_text(text)}")
            qubit = self._qubits[text] = int(text.lstrip("0")[:20] or 0)
            self._builder.add_qubits(max(0, qubit + 1 - self._builder.qubit_count))
        return qubit

    def _parse_qubits(self, texts: Sequence[str]) -> list[int]:
        qubits = list(map(self._parse_qubit, texts))
        if len(set(qubits)) != len(qubits):
            raise InvalidInputError(f"the targets {quote_text(' '.join(texts))} must be distinct qubits")
        return qubits

    def _parse_product(self, factors: Sequence[str]) -> _Product:
        """Parse Pauli targets such as `!X3`."""
        texts = [factor.removeprefix("!") for factor in factors]
        for text in texts:
            if text[:1].upper() not in ("X", "Y", "Z"):
                raise InvalidInputError(f"expected a Pauli target such as X0, found {quote_text(text)}")
        is_inverted = sum(factor.startswith("!") for factor in factors) % 2 == 1
        return _Product("".join(t[0].upper() for t in texts), self._parse_qubits([t[1:] for t in texts]), is_inverted)

    def _parse_products(self, targets: list[str]) -> list[_Product]:
        text = " ".join(targets).replace(" *", "*").replace("* ", "*")
        self._builder.count_bounded_steps(_TARGET_STEPS * text.count("*"))
        return [self._parse_product(product.split("*")) for product in text.split()]

    def _compile_gate(self, name: str, targets: list[str]) -> list[Action]:
        target_count, template = TEMPLATES[name]
        check_limit(len(targets) // target_count * len(template.operations), limits.MAX_OPERATIONS, "operations")
        actions: list[Action] = []
        rows: list[int] = []
        for group in _group_targets(name, targets, target_count):
            if name in _CONTROLLED_BASES and (group[0].startswith("rec") or group[1].startswith("rec")):
                actions += [functools.partial(self._builder.rows.extend, rows), self._compile_feedback(name, group)]
                rows = []
            else:
                rows += template.pack_rows(self._parse_qubits(group))
        return [*actions, functools.partial(self._builder.rows.extend, rows)]

    def _compile_feedback(self, name: str, targets: Sequence[str]) -> Action:
        side = 0 if targets[0].startswith("rec") else 1
        record = _RECORD.fullmatch(targets[side])
        if not record or not int(record[1]) or _CONTROLLED_BASES[name][side] != "Z":
            raise InvalidInputError(f"{quote_text(targets[side])} cannot be target {side + 1} of {name}")
        gate, qubit, lookback = (
            Gate[_CONTROLLED_BASES[name][1 - side]],
            self._parse_qubit(targets[1 - side]),
            int(record[1]),
        )

        def add_feedback() -> None:
            if lookback > self.measurement_count:
                raise InvalidInputError(f"rec[-{lookback}] refers to a measurement before the start of the circuit")
            self._add_conditioned(gate, qubit, self.measurement_count - lookback)

        return add_feedback

    def _compile_noise(self, name: str, arguments: list[float], targets: list[str]) -> list[Action]:
        if name in _CHANNELS:
            target_count, argument_count, compute_probabilities = _CHANNELS[name]
            _check_probabilities(name, arguments, argument_count)
            probabilities = compute_probabilities(*arguments)
            groups = [tuple(self._parse_qubits(group)) for group in _group_targets(name, targets, target_count)]
        else:
            _check_probabilities(name, arguments, 1)
            paulis, qubits, _ = self._parse_product(" ".join(targets).replace("*", " ").split())
            if len(qubits) > 2:
                raise InvalidInputError(f"{name} is supported on at most 2 qubits, not {len(qubits)}")
            code = functools.reduce(lambda total, pauli: 4 * total + "IXYZ".index(pauli), paulis, 0)
            probabilities = tuple(arguments[0] * (index == code) for index in range(1, 4 ** len(qubits)))
            groups = [tuple(qubits)] if qubits else []
        return [functools.partial(self._builder.add_noise, group, probabilities) for group in groups]

    def _compile_measurement(self, name: str, arguments: list[float], targets: list[str]) -> list[Action]:
        _check_probabilities(name, arguments, 1)
        check_limit(len(targets), limits.MAX_CLBITS, "targets in a measurement instruction")
        if name == "MPP":
            products, is_reset = self._parse_products(targets), False
        else:
            paulis, is_reset = _MEASUREMENTS[name]
            products = [
                _Product(
                    paulis, self._parse_qubits([t.removeprefix("!") for t in group]), "".join(group).count("!") == 1
                )
                for group in _group_targets(name, targets, len(paulis))
            ]
        return [functools.partial(self._add_measurement, product, arguments[0], is_reset) for product in products]

    def _extend_record(self) -> None:
        self.measurement_count += 1
        check_limit(self.measurement_count, limits.MAX_CLBITS, "classical bits")

    def _add_conditioned(self, gate: Gate, qubit: int, clbit: int) -> None:
        self._builder.set_condition(Condition("equals", (clbit,), (1,)))
        self._builder.add(gate, qubit)
        self._builder.set_condition(None)

    def _change_basis(self, product: _Product, is_undoing: bool) -> None:
        """Turn `product`, without its sign, into Z on its last qubit, or undo that."""
        operations = [
            (_BASIS_CHANGES[pauli][is_undoing], qubit, 0)
            for pauli, qubit in zip(product.paulis, product.qubits, strict=True)
            if pauli != "Z"
        ]
        operations += [(Gate.CX, qubit, product.qubits[-1]) for qubit in product.qubits[:-1]]
        for operation in reversed(operations) if is_undoing else operations:
            self._builder.add(*operation)

    def _add_phase(self, product: _Product, is_inverse: bool) -> None:
        self._change_basis(product, is_undoing=False)
        self._builder.add(Gate.SDG if is_inverse != product.is_inverted else Gate.S, product.qubits[-1])
        self._change_basis(product, is_undoing=True)

    def _add_measurement(self, product: _Product, flip_probability: float, is_reset: bool) -> None:
        builder, qubit, clbit = self._builder, product.qubits[-1], self.measurement_count
        self._extend_record()
        self._change_basis(product, is_undoing=False)
        if product.is_inverted:
            builder.add(Gate.X, qubit)
        # A readout error flips only the record. So the qubit is flipped by noise, measured, and then restored from the
        # difference between the record and an exact measurement before it.
        exact_clbits = builder.add_scratch_bits(1) if flip_probability and not is_reset else ()
        for exact_clbit in exact_clbits:
            builder.add(Gate.MEASURE, qubit, exact_clbit)
        if flip_probability:
            builder.add_noise((qubit,), (flip_probability, 0.0, 0.0))
        builder.add(Gate.MEASURE, qubit, clbit)
        for exact_clbit in exact_clbits:
            self._add_conditioned(Gate.X, qubit, exact_clbit)
            self._add_conditioned(Gate.X, qubit, clbit)
        if is_reset or product.is_inverted:
            builder.add(Gate.RESET if is_reset else Gate.X, qubit)
        self._change_basis(product, is_undoing=True)


def _group_targets(name: str, targets: list[Item], size: int) -> list[tuple[Item, ...]]:
    if len(targets) % size:
        raise InvalidInputError(f"{name} needs an even number of targets, not {len(targets)}")
    return list(zip(*[iter(targets)] * size, strict=True))


def _check_probabilities(name: str, arguments: list[float], count: int) -> None:
    if len(arguments) != count:
        raise InvalidInputError(f"{name} takes {count} argument(s), not {len(arguments)}")
    if count and not (min(arguments) >= 0 and sum(arguments) <= 1 + 1e-7):
        raise InvalidInputError(f"the arguments of {name} must be probabilities whose sum is at most 1")
