"""Finds the matrices and states of a circuit that `transpile` replaces by Qiskit's unchecked synthesis.

A target keeps operations by name, and a controlled circuit can have any name. Qiskit expands such a gate before it
runs a backend's stage, and runs no stage of ours for a target alone. So the checks read the pass manager's input.
"""

import contextlib
import sys
import traceback
from collections.abc import Iterator, KeysView

from qiskit import QuantumCircuit
from qiskit.circuit import ControlledGate
from qiskit.transpiler import Target, TranspilerError

from qlease.client.qiskit.ambiguity import Leaf, find_wrong_synthesis, list_leaves
from qlease.client.qiskit.expansions import ExpansionTracker
from qlease.client.qiskit.matrices import match_matrix_operation
from qlease.client.qiskit.sizes import count_iterations
from qlease.client.qiskit_definitions import needs_inlining
from qlease.model.errors import InvalidInputError


class CheckedTarget(Target):  # type: ignore[misc]
    """A target with which Qiskit's own stages raise instead of returning a wrong synthesis."""

    @property
    def operation_names(self) -> KeysView[str]:
        return _CheckedNames(self)


class _CheckedNames(KeysView[str]):
    """Without a backend, `BasisTranslator` iterates this in each run. No other call reaches a target at every level."""

    def __init__(self, target: Target) -> None:
        super().__init__(target)
        self._target = target

    def __iter__(self) -> Iterator[str]:
        if (circuit := find_input_circuit()) is not None:
            check_syntheses(list_expanded_matrices(circuit, self._target))
        yield from self._target


def find_input_circuit() -> QuantumCircuit | None:
    """Return the circuit that the innermost running pass manager was given. Qiskit passes it to no stage."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == "_run_workflow" and frame.f_globals["__name__"].startswith("qiskit."):
            return frame.f_locals["program"]
    return None


def list_expanded_matrices(circuit: QuantumCircuit, target: Target, repetition_count: float = 1) -> list[Leaf]:
    """Return the matrices and states of `circuit` that a translation to `target` takes from their `definition`."""
    leaves = []
    for instruction in circuit.data:
        if instruction.is_control_flow():
            iteration_count = repetition_count * count_iterations(instruction.operation)
            for block in instruction.operation.blocks:
                leaves += list_expanded_matrices(block, target, iteration_count)
        elif not instruction.is_standard_gate() and instruction.name not in target:
            operation = instruction.operation
            # A matrix with an unbound parameter has no synthesis yet, and the export refuses it.
            with contextlib.suppress(InvalidInputError):
                matched = match_matrix_operation(operation)
                if isinstance(operation, ControlledGate) or (matched and matched.uses_multiplexers()):
                    candidates = list_leaves(operation, instruction.qubits, (), repetition_count, ExpansionTracker())
                    leaves += [leaf for leaf in candidates if leaf.matched]
                elif needs_inlining(operation):
                    leaves += list_expanded_matrices(operation.definition, target, repetition_count)
    return leaves


def check_syntheses(leaves: list[Leaf]) -> None:
    """Raise `TranspilerError` if the errors of Qiskit's syntheses of `leaves` can change the counts."""
    if (name := find_wrong_synthesis(leaves)) is not None:
        raise TranspilerError(
            f"Qiskit's synthesis of {name[:80]!r} differs from its matrix or state; call transpile(circuit, backend) "
            "without target, basis_gates or a layout, or run the circuit without transpile"
        )
