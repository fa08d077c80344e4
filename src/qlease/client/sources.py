"""Turns what a user passes as a circuit or a partition into the fields of a submission."""

import os
import re
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

import msgspec

from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    import stim
    from qiskit import QuantumCircuit

CircuitInput: TypeAlias = "QuantumCircuit | stim.Circuit | os.PathLike[str] | str"

_CIRCUIT_SUFFIXES = (".qasm", ".qasm2", ".qasm3", ".stim")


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


def load_source(circuit: CircuitInput) -> str:
    """Return the source text of `circuit`. Qiskit is imported only for its own objects."""
    if isinstance(circuit, os.PathLike) or (isinstance(circuit, str) and _is_path(circuit)):
        return read_text_file(circuit)
    if isinstance(circuit, str):
        return circuit
    classes = {(base.__module__.partition(".")[0], base.__name__) for base in type(circuit).__mro__}
    if ("qiskit", "QuantumCircuit") in classes:
        from qlease.client.qiskit_source import export_circuit

        return export_circuit(circuit)
    if ("stim", "Circuit") in classes:
        return str(circuit)
    raise InvalidInputError(
        f"circuit must be a QuantumCircuit, a stim.Circuit, a path or source text, not {type(circuit).__name__}"
    )


def _is_path(text: str) -> bool:
    return "\n" not in text and ";" not in text and (text.lower().endswith(_CIRCUIT_SUFFIXES) or os.path.isfile(text))


def load_partition(path: str | os.PathLike[str]) -> tuple[int, ...]:
    """Return the integers of a partition file: a JSON list, or values separated by commas or whitespace.

    `#` and `//` start a comment.
    """
    text = re.sub(r"(#|//).*", "", read_text_file(path))
    if match := re.fullmatch(r"(\s*)\[(.*)\]\s*", text, re.DOTALL):
        text = match[1] + match[2]
    parts = []
    for line_number, line in enumerate(text.split("\n"), 1):
        for value in line.replace(",", " ").split():
            if not re.fullmatch(r"[0-9]{1,18}", value):
                raise InvalidInputError(f"{path}, line {line_number}: {value[:40]!r} is not a non-negative integer")
            parts.append(int(value))
    if not parts:
        raise InvalidInputError(f"{path} lists no integer; a partition has one for each qubit")
    return tuple(parts)


def convert_number(value: object) -> object:
    """Return a NumPy scalar or array as built-in values. This is an `enc_hook` for msgspec."""
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, range):
        return list(value)
    raise msgspec.ValidationError(f"unsupported value of type {type(value).__name__}")
