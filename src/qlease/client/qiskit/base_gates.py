"""Recovers the parameter values of a controlled gate's `base_gate`, whose definition `assign_parameters` skips."""

import itertools
import math
from typing import Any

from qiskit import QuantumCircuit
from qiskit.circuit import ControlledGate, Gate, Parameter

from qlease.compiler.gates.checked_synthesis import are_circuits_equivalent

_MAX_PERMUTATIONS = 120
_MAX_SIMULATED_QUBITS = 16


def redefine_base_gate(gate: ControlledGate) -> ControlledGate:
    """Return `gate` without the cached definition of a `base_gate` whose class computes it from `params`."""
    if gate.params and gate.base_gate.mutable and type(gate.base_gate)._define is not Gate._define:
        gate = gate.copy()
        gate.base_gate.definition = None
    return gate


def find_base_bindings(gate: ControlledGate, parameters: list[Parameter]) -> dict[Parameter, Any] | None:
    """Return values of `parameters` with which `gate.base_gate` gives the definition of `gate`, or None.

    `gate.params` has the values in the order of `parameters`, unless `to_gate` got a `parameter_map`.
    """
    if not parameters:
        return {}
    if gate.num_ctrl_qubits + gate.base_gate.num_qubits != gate.num_qubits:
        return {} if parameters == gate.params else None
    closed_gate = gate.to_mutable()
    closed_gate.ctrl_state = None
    template = gate.base_gate.control(gate.num_ctrl_qubits, annotated=False).definition
    for values in itertools.islice(itertools.permutations(gate.params, len(parameters)), _MAX_PERMUTATIONS):
        bindings = dict(zip(parameters, values, strict=True))
        if _are_definitions_equivalent(template.assign_parameters(bindings, strict=False), closed_gate.definition):
            return bindings
    return None


def _are_definitions_equivalent(first: QuantumCircuit, second: QuantumCircuit) -> bool:
    if first == second:
        return True
    # Repeated calls of `control` give other gates than one call with all controls.
    point = {item: math.sqrt(index + 2) for index, item in enumerate([*first.parameters, *second.parameters])}
    return first.num_qubits <= _MAX_SIMULATED_QUBITS and are_circuits_equivalent(
        first.assign_parameters(point, strict=False), second.assign_parameters(point, strict=False)
    )
