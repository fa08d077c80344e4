"""Converts instructions of IBM Runtime and Aer. They are recognized by name, so neither package is imported."""

from typing import Any

from qiskit.circuit import Gate, Instruction, Measure, Reset

from qlease.model.circuit import PAULI_ERRORS
from qlease.model.errors import InvalidInputError

_NOISE_NAME = "qlease_noise"
_CHANNEL_NAMES = ("quantum_channel", "kraus", _NOISE_NAME)
# A target has these, so that `transpile` keeps them.
VENDOR_INSTRUCTION_TYPES = dict.fromkeys(("measure_2", "measure_3", "reset_2", *_CHANNEL_NAMES), Instruction)


class NoiseChannel(Gate):  # type: ignore[misc]
    """Kraus operators. It is a `Gate` only because Qiskit's exporter has no hook for another instruction."""

    def __init__(self, kraus: Instruction) -> None:
        super().__init__(_NOISE_NAME, kraus.num_qubits, [])
        self.operators = kraus.params

    def format_pragma(self, operands: list[str]) -> str:
        """Return Braket's pragma, whose first operand is a matrix's most significant qubit, unlike Qiskit's."""
        matrices = [[[f"{z.real}{z.imag:+}im" for z in row] for row in item.tolist()] for item in self.operators]
        arguments = str(matrices)[1:-1].replace("'", "")
        return f"braket noise kraus({arguments}) {', '.join(reversed(operands))}"


def convert_vendor_instruction(operation: Any) -> Any:
    """Return the operation that the export supports for `operation`, which by default is `operation` itself."""
    if not isinstance(operation, Instruction) or isinstance(operation, Gate):
        return operation
    shape = (operation.num_qubits, operation.num_clbits)
    if operation.name in _CHANNEL_NAMES and operation.num_qubits not in PAULI_ERRORS:
        raise InvalidInputError(
            f"a noise channel acts on {operation.num_qubits} qubits; only Pauli channels on 1 or 2 are supported"
        )
    # The definition of Aer's `quantum_channel` is one `kraus`.
    if operation.name == "kraus" and operation.definition is None:
        return NoiseChannel(operation)
    if operation.name.startswith("measure_") and shape == (1, 1) and operation.definition is None:
        return Measure()
    if operation.name.startswith("reset_") and shape == (1, 0) and operation.definition is None:
        return Reset()
    return operation
