"""Turns what a user passes as a circuit or a partition into the fields of a submission."""

import os
import re
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import msgspec

from qlease.client.libraries.conversion import find_converter, list_base_classes
from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    import cirq
    import pytket
    import stim
    from qiskit import QuantumCircuit

CircuitInput: TypeAlias = (
    "QuantumCircuit | stim.Circuit | cirq.AbstractCircuit | pytket.Circuit | os.PathLike[str] | str"
)

_CIRCUIT_SUFFIXES = (".qasm", ".qasm2", ".qasm3", ".stim")
_NUMBER = re.compile(r'("?)([0-9]{1,18}(?:\.[0-9]{1,24})?(?:[eE]\+?[0-9]{1,2})?)\1')


def read_text_file(path: str | os.PathLike[str]) -> str:
    """Return a UTF-8 file's text without its byte order mark."""
    try:
        return decode_text(Path(path).read_bytes(), os.fspath(path))
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error


def decode_text(data: bytes, origin: str) -> str:
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"{origin} is not UTF-8 text: invalid byte at offset {error.start}") from error


def load_source(circuit: CircuitInput, executions: int = 1) -> str:
    """Return the source text of `circuit`. A library is imported only for its own objects."""
    if isinstance(circuit, os.PathLike) or (isinstance(circuit, str) and _is_path(circuit)):
        return read_text_file(circuit)
    if isinstance(circuit, str):
        return circuit
    if converter := find_converter(circuit):
        if names := converter.list_symbol_names(circuit):
            raise InvalidInputError(f"the symbol {min(names)!r} has no value; substitute it, or submit a batch")
        return str(converter.export_circuit(circuit, {}))
    classes = list_base_classes(circuit)
    if ("qiskit", "QuantumCircuit") in classes:
        from qlease.client.qiskit.source import export_circuit, order_registers

        return export_circuit(order_registers(circuit), executions)
    if ("stim", "Circuit") in classes:
        return "\n".join(_format_stim_lines(circuit))
    raise InvalidInputError(
        "circuit must be a circuit of Qiskit, Stim, Cirq or pytket, a path or source text, "
        f"not {type(circuit).__name__}"
    )


def _format_stim_lines(circuit: Any) -> Iterator[str]:
    """Yield the lines of a `stim.Circuit` with exact arguments; its own text rounds them to 6 digits."""
    for item in circuit:
        if item.name == "REPEAT":
            yield from (f"REPEAT {item.repeat_count} {{", *_format_stim_lines(item.body_copy()), "}")
        elif arguments := item.gate_args_copy():
            yield f"{item.name}({', '.join(map(repr, arguments))}){str(item).rpartition(')')[2]}"
        else:
            yield str(item)


def _is_path(text: str) -> bool:
    return "\n" not in text and ";" not in text and (text.lower().endswith(_CIRCUIT_SUFFIXES) or os.path.isfile(text))


def load_partition(path: str | os.PathLike[str]) -> tuple[int, ...]:
    """Return the integers of a partition file: a JSON list, or values separated by commas, semicolons or whitespace.

    `#` and `//` start a comment. Leading lines without a number are a title or a header.
    """
    text = re.sub(r"(#|//).*", "", "\n".join(read_text_file(path).splitlines()))
    if match := re.fullmatch(r"(\s*)\[(.*)\]\s*", text, re.DOTALL):
        text = match[1] + match[2]
    parts: list[int] = []
    for line_number, line in enumerate(text.split("\n"), 1):
        if parts or re.search(r"\b\d", line):
            parts += (_parse_part(value, f"{path}, line {line_number}") for value in re.findall(r"[^\s,;]+", line))
    if not parts:
        raise InvalidInputError(f"{path} lists no integer; a partition has one for each qubit")
    return tuple(parts)


def _parse_part(value: str, location: str) -> int:
    """Return a non-negative integer, which may be quoted or in the float notation of `numpy.savetxt`."""
    if match := _NUMBER.fullmatch(value):
        number = Decimal(match[2])
        if number < 10**18 and number == int(number):
            return int(number)
    raise InvalidInputError(f"{location}: {value[:40]!r} is not a non-negative integer; start a remark with #")


def convert_number(value: object) -> object:
    """Return a NumPy scalar or array as built-in values. This is an `enc_hook` for msgspec."""
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, range):
        return list(value)
    raise msgspec.ValidationError(f"unsupported value of type {type(value).__name__}")
