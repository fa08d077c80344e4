"""Lowers a gate that is given as a matrix.

Qiskit is imported on first use, because few sources have a matrix and the import slows down a compiler's start.
"""

import functools
from typing import Any

from qlease.compiler.builder import Template
from qlease.compiler.gates.factor import Matrix
from qlease.model.circuit import Gate


@functools.cache
def _build_translator() -> Any:
    from qiskit.transpiler import generate_preset_pass_manager

    return generate_preset_pass_manager(0, basis_gates=["u", "cx"])


def synthesize_matrix(matrix: Matrix) -> Template:
    """Return U and CX operations for a unitary in whose indices operand 0 is the most significant bit."""
    from scipy.linalg import polar

    from qlease.compiler.gates.checked_synthesis import synthesize_unitary

    # The text of a matrix is rounded, and the decomposition needs it to be unitary to full precision.
    circuit = _build_translator().run(synthesize_unitary(polar(matrix)[0]).reverse_bits())
    template = Template([], [])
    for instruction in circuit.data:
        qubits = [circuit.find_bit(qubit).index for qubit in instruction.qubits]
        template.add(int(Gate[instruction.name.upper()]), qubits[0], qubits[-1], tuple(map(float, instruction.params)))
    return template
