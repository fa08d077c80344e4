"""Exports a pytket circuit with pytket's exporter, and returns its counts as a `BackendResult`."""

import re
from collections.abc import Mapping

import sympy
from pytket import Circuit, OpType
from pytket.backends.backendresult import BackendResult
from pytket.passes import AutoRebase, DecomposeBoxes
from pytket.qasm import circuit_to_qasm_str
from pytket.qasm.qasm import QASMUnsupportedError
from pytket.utils.outcomearray import OutcomeArray

from qlease.client.libraries.conversion import expand_counts, name_inputs
from qlease.model.errors import InvalidInputError

_INTEGER_DIVIDEND = re.compile(r"(?<![\w.])(\d+)/")


def export_circuit(circuit: Circuit) -> tuple[str, dict[str, str]]:
    """Return OpenQASM with the qubits in the order of `circuit.qubits`, and the name of each symbol's input."""
    input_names = name_inputs(map(str, circuit.free_symbols()))
    if not input_names:
        return _format_circuit(circuit), {}
    symbols = {symbol: sympy.Symbol(input_names[str(symbol)]) for symbol in circuit.free_symbols()}
    (circuit := circuit.copy()).symbol_substitution(symbols)
    if circuit.n_gates_of_type(OpType.ZZPhase, include_conditional=True):
        # The exporter compares the angle of this gate with a number.
        DecomposeBoxes().apply(circuit)
        AutoRebase({OpType.CX, OpType.CZ, OpType.H, OpType.Rx, OpType.Ry, OpType.Rz}).apply(circuit)
    # Only version 3 has inputs. It would divide SymPy's fractions as integers.
    _, include, body = _INTEGER_DIVIDEND.sub(r"\1.0/", _format_circuit(circuit)).split("\n", 2)
    inputs = "".join(f"input float[64] {name};\n" for name in input_names.values())
    return f"OPENQASM 3.0;\n{include}\n{inputs}{body}", input_names


def convert_counts(circuit: Circuit, counts: Mapping[str, int], seed: int | None) -> BackendResult:
    bits = expand_counts(counts, seed)
    registers = re.findall(r"^creg (\w+)\[(\d+)\];", export_circuit(circuit)[0], re.MULTILINE)
    exported = [(name, index) for name, size in registers for index in range(int(size))]
    if bits.shape[1] != len(exported):
        raise InvalidInputError(f"the counts have {bits.shape[1]} bits, but the circuit has {len(exported)}")
    # The exporter omits the scratch bits of conditions.
    columns = {bit: column for column, bit in enumerate(exported)}
    listed = {bit: columns[key] for bit in circuit.bits if (key := (bit.reg_name, *bit.index)) in columns}
    return BackendResult(c_bits=list(listed), shots=OutcomeArray.from_readouts(bits[:, list(listed.values())]))


def _format_circuit(circuit: Circuit) -> str:
    """Only Quantinuum's header has classical expressions, and conditions on a part of a register."""
    for header in ("qelib1", "hqslib1"):
        try:
            return str(circuit_to_qasm_str(circuit, header, maxwidth=max(circuit.n_bits, 64)))
        except (QASMUnsupportedError, NotImplementedError, RuntimeError, TypeError) as error:
            cause = error
    raise InvalidInputError(f"cannot export the pytket circuit: {cause}") from cause
