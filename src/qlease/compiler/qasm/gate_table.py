"""The gates that one OpenQASM program can call, and their expansion."""

import dataclasses
import difflib
import math
import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder, Template
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.gates import modifiers
from qlease.compiler.gates.factor import GLOBAL_PHASE, Factor
from qlease.compiler.gates.library import STANDARD_GATES, VERSION_3_GATES, Angles, GateDefinition
from qlease.compiler.gates.synthesis import synthesize_factors
from qlease.compiler.gates.vendors import BRAKET_GATES, QUANTINUUM_GATES, QUANTINUUM_OPAQUE_NAMES
from qlease.compiler.limits import check_limit, check_nesting
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.expressions import Scope
from qlease.compiler.qasm.indexing import copy_array
from qlease.compiler.qasm.values import (
    Clbits,
    Qubits,
    Value,
    Word,
    measure_size,
    require_finite,
    require_integer,
    require_qubits,
    require_real,
)
from qlease.model.circuit import Gate
from qlease.model.errors import InvalidInputError

# (keyword, exponent or number of controls), in source order.
Modifiers = tuple[tuple[str, float], ...]
# Expansion steps per factor each time that a list of factors is copied.
_FACTOR_STEPS = 4
_MAX_CACHED_TEMPLATES = 4096
# File name -> the gates that it adds to those that are always defined
INCLUDED_GATES: dict[str, dict[str, GateDefinition]] = {
    **{name: {} for name in ("qelib1.inc", "stdgates.inc", "braket_gates.inc")},
    **dict.fromkeys(("hqslib1.inc", "hqslib1_dev.inc"), QUANTINUUM_GATES),
}
# What `ctrl @ U(pi, 0, pi)` expands to. Qiskit's exporter and stdgates.inc define CX so, although U has a phase.
_LEGACY_CX = [Factor(GLOBAL_PHASE, -1, (0,), (math.pi / 2,)), Factor(Gate.U, 1, (0,), (math.pi, 0, math.pi))]
_BRAKET_EXPORT = re.compile(r"\s*+OPENQASM 3\.0;\s++(?:input float \w++;\s++)*+bit\[\d++\] b;\s++qubit\[\d++\] q;")
# Text of that form may be Braket's or anyone's, so the global phase of its U is unknown.
_AMBIGUOUS_U = dataclasses.replace(STANDARD_GATES["U"])
# Qiskit's OpenQASM 2 exporter declares each further delay as an opaque gate of such a name.
_RENAMED_DELAY = re.compile(r"delay_\d++")


def get_predefined_gates(source: str, version: int, dt_s: float) -> dict[str, GateDefinition]:
    """Return the gates that `source` can call without a definition. With Braket's pragmas, `U` is Qiskit's."""
    if version == 2:
        # Qiskit writes and reads this gate with a duration in dt.
        delay = GateDefinition(1, 1, lambda angles: [Factor(Gate.DELAY, 0, (), (angles[0] * dt_s,))])
        return STANDARD_GATES | {"delay": delay}
    gates = STANDARD_GATES | BRAKET_GATES
    has_pragma = "#pragma braket" in source
    if not (has_pragma or _BRAKET_EXPORT.match(source)) or re.search(r"\b(?:include|gate)\b", source):
        return gates | VERSION_3_GATES
    return gates if has_pragma else gates | VERSION_3_GATES | {"U": _AMBIGUOUS_U}


class _BodyScope(dict[str, Value]):
    """The parameters, operands and captured constants of a gate body."""

    def get_value(self, name: str, position: int) -> Value:
        return self[name]

    def read_bits(self, clbits: Clbits) -> Value:
        raise InvalidInputError("a gate cannot read measured bits")

    def run_call(self, callee: object, arguments: list[Value]) -> Value:
        raise InvalidInputError("a gate cannot call a subroutine")


class _BodyCall(NamedTuple):
    call: syntax.GateCall
    gate: GateDefinition
    qubits: tuple[int, ...]


class GateTable:
    """The standard gates and the program's own, which replace standard gates of the same name."""

    def __init__(self, builder: CircuitBuilder, predefined: Mapping[str, GateDefinition]) -> None:
        self.definitions = dict(predefined)
        self._builder = builder
        self._declared_names: set[str] = set()
        self._opaque_names: set[str] = set()
        self._templates: dict[tuple[GateDefinition, Angles, Modifiers], Template] = {}

    def include_file(self, file_name: str) -> None:
        """Add the gates of a file in `INCLUDED_GATES`."""
        gates = INCLUDED_GATES[file_name]
        self.definitions.update({name: gate for name, gate in gates.items() if name not in self._declared_names})
        if gates is QUANTINUUM_GATES:
            self._opaque_names.update(QUANTINUUM_OPAQUE_NAMES)

    def declare_gate(self, declaration: syntax.GateDeclaration, scope: Scope) -> None:
        """Add a gate. The constants that its body reads come from `scope`."""
        name = declaration.name
        if name in self._declared_names:
            raise InvalidInputError(f"the gate {quote_text(name)} is already defined")
        if declaration.body is not None:
            gate = self._define_gate(declaration, declaration.body, scope)
            may_be_cx = name in ("cx", "CX") and (gate.parameter_count, gate.qubit_count, gate.depth) == (0, 2, 1)
            self.definitions[name] = STANDARD_GATES[name] if may_be_cx and gate.expand(()) == _LEGACY_CX else gate
        elif _RENAMED_DELAY.fullmatch(name) and "delay" in self.definitions:
            self.definitions[name] = self.definitions["delay"]
        self._declared_names.add(name)

    def resolve_call(self, call: syntax.GateCall) -> GateDefinition:
        """Return the gate of `call`, after checking its number of arguments."""
        gate = self.definitions.get(call.name)
        if gate is None:
            matches = difflib.get_close_matches(call.name[:40].lower(), STANDARD_GATES, 1)
            hint = f"; did you mean {matches[0]!r}?" if matches else ""
            is_opaque = call.name in self._declared_names or call.name in self._opaque_names
            reason = "opaque, so it cannot be simulated" if is_opaque else f"not defined{hint}"
            raise SourceError(f"the gate {quote_text(call.name)} is {reason}", call.position)
        if len(call.arguments) != gate.parameter_count:
            raise SourceError(
                f"{quote_text(call.name)} takes {gate.parameter_count} parameter(s), not {len(call.arguments)}",
                call.position,
            )
        return gate

    def lower_call(self, call: syntax.GateCall, scope: Scope) -> Template:
        """Return the operations of `call` on its operands 0, 1, ..."""
        gate = self.resolve_call(call)
        return self.lower_gate(gate, *_evaluate_call(call, gate, scope))

    def lower_gate(self, gate: GateDefinition, angles: Angles, applied: Modifiers = ()) -> Template:
        """Return the operations of `gate` with the modifiers `applied`, whose controls are the first operands."""
        if gate.primitive is not None and not applied:
            return Template([(gate.primitive, 0, gate.qubit_count - 1)], list(angles))
        if gate is _AMBIGUOUS_U and any(word.endswith("ctrl") or not value.is_integer() for word, value in applied):
            raise InvalidInputError(
                "the global phase of U matters here, and Braket's exports, which this source resembles, differ in it "
                'from OpenQASM 3; write u for Braket\'s phase, or add include "stdgates.inc"; for that of OpenQASM 3'
            )
        key = (gate, angles, applied)
        template = self._templates.get(key)
        if template is None:
            self._builder.reserve(gate.factor_count)
            self._builder.count_steps(gate.step_count)
            factors = gate.expand(angles)
            if applied:
                factors = self._apply_modifiers(factors, range(gate.qubit_count + _count_controls(applied)), applied)
            template = synthesize_factors(factors, self._builder)
            self._builder.release_capacity()
            if len(self._templates) < _MAX_CACHED_TEMPLATES:
                self._templates[key] = template
        return template

    def _apply_modifiers(self, factors: list[Factor], qubits: Sequence[int], applied: Modifiers) -> list[Factor]:
        end = _count_controls(applied)
        factors = modifiers.map_operands(factors, qubits[end:])
        for keyword, argument in reversed(applied):
            if keyword == "inv":
                factors = modifiers.invert_factors(factors)
            elif keyword == "pow":
                factors = modifiers.raise_to_power(factors, argument, self._builder)
            else:
                start = end - int(argument)
                factors = modifiers.add_controls(factors, tuple(qubits[start:end]), keyword == "negctrl")
                end = start
            self._builder.count_steps(2 * _FACTOR_STEPS * (1 + len(factors)))
        return factors

    def _define_gate(
        self, declaration: syntax.GateDeclaration, body: list[syntax.Statement], scope: Scope
    ) -> GateDefinition:
        bound = _bind_names(declaration, scope, self._builder)
        calls = [call for statement in body if (call := self._resolve_body_statement(statement, bound))]
        depth = 1 + max((call.gate.depth for call in calls), default=0)
        check_nesting(depth, "gate definitions")

        def expand_body(angles: Angles) -> list[Factor]:
            # A gate cannot call itself, so one scope serves every expansion.
            bound.update(zip(declaration.parameter_names, angles, strict=True))
            factors: list[Factor] = []
            for call, gate, qubits in calls:
                inner_angles, applied = _evaluate_call(call, gate, bound)
                factors += self._apply_modifiers(gate.expand(inner_angles), qubits, applied)
                self._builder.reserve(len(factors))
            self._builder.count_steps(_FACTOR_STEPS * len(factors))
            return factors

        return GateDefinition(
            len(declaration.parameter_names),
            len(declaration.qubit_names),
            expand_body,
            factor_count=sum(call.gate.factor_count for call in calls),
            step_count=sum(call.step_count + gate.step_count for call, gate, _ in calls),
            depth=depth,
        )

    def _resolve_body_statement(self, statement: syntax.Statement, bound: _BodyScope) -> _BodyCall | None:
        if isinstance(statement, syntax.Ignored):
            return None
        if not isinstance(statement, syntax.GateCall):
            raise SourceError("a gate body can contain only gate calls and barriers", statement.position)
        gate = self.resolve_call(statement)
        try:
            qubits = tuple(require_qubits(operand(bound)).indices[0] for operand in statement.operands)
            check_distinct(qubits)
            if not statement.modifiers:
                _check_operand_count(statement, gate.qubit_count)
        except InvalidInputError as error:
            raise SourceError(error.message, statement.position) from None
        return _BodyCall(statement, gate, qubits)


def check_distinct(qubits: Sequence[int]) -> None:
    """Raise `InvalidInputError` if a qubit occurs twice among the operands of a gate."""
    if len(set(qubits)) != len(qubits):
        raise InvalidInputError("the operands of a gate must be distinct qubits")


def _bind_names(declaration: syntax.GateDeclaration, scope: Scope, builder: CircuitBuilder) -> _BodyScope:
    bound = _BodyScope(dict.fromkeys(declaration.parameter_names, 0.0))
    bound.update({name: Qubits((index,), False) for index, name in enumerate(declaration.qubit_names)})
    if len(bound) != len(declaration.parameter_names) + len(declaration.qubit_names):
        raise InvalidInputError(f"the parameters and qubits of {quote_text(declaration.name)} must have distinct names")
    for name, position in declaration.names:
        if name not in bound:
            bound[name] = value = scope.get_value(name, position)
            if isinstance(value, list):
                builder.count_steps(_FACTOR_STEPS * measure_size(value))
                bound[name] = copy_array(value)
            if isinstance(value, Qubits | Clbits | Word):
                raise SourceError(f"{quote_text(name)} is neither an argument of the gate nor a constant", position)
    return bound


def _count_controls(applied: Modifiers) -> int:
    return sum(int(argument) for keyword, argument in applied if keyword.endswith("ctrl")) if applied else 0


def _check_operand_count(call: syntax.GateCall, expected_count: int) -> None:
    # A global phase may name the qubits that it applies to.
    if len(call.operands) != expected_count and not (call.name == "gphase" and len(call.operands) > expected_count):
        raise InvalidInputError(f"{quote_text(call.name)} needs {expected_count} qubit(s), not {len(call.operands)}")


def _evaluate_call(call: syntax.GateCall, gate: GateDefinition, scope: Scope) -> tuple[Angles, Modifiers]:
    applied: list[tuple[str, float]] = []
    for keyword, argument in call.modifiers:
        value = 1 if argument is None else argument(scope)
        if keyword.endswith("ctrl"):
            if require_integer(value) < 1:
                raise InvalidInputError(f"{keyword} needs at least 1 control")
            check_limit(require_integer(value), limits.MAX_CONTROLS, "controls")
        applied.append((keyword, require_finite(value)))
    result = tuple(applied)
    _check_operand_count(call, gate.qubit_count + _count_controls(result))
    return tuple([require_real(argument(scope)) for argument in call.arguments]), result
