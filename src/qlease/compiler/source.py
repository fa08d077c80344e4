"""Detects the language of a circuit's text and parses it."""

import re

from qlease.compiler import limits
from qlease.compiler.builder import check_limit
from qlease.compiler.qasm.loader import parse_qasm
from qlease.compiler.stim_text.loader import parse_stim
from qlease.model.circuit import Circuit
from qlease.model.errors import InvalidInputError

# Every OpenQASM program starts with one of these, and no Stim instruction does.
_QASM_START = re.compile(
    r"(?:\s++|\#(?!pragma)[^\n]*+)*+(?:/|\#pragma|[^\n\#\[]*?[;$]"
    r"|(?i:openqasm|include|qreg|creg|qubit|bit|gate|opaque|const|input|pragma|u?int|float|angle|array|for|def)\b)"
)


def parse_source(source: str) -> Circuit:
    """Return the lowered form of OpenQASM 2, OpenQASM 3 or Stim text, or raise `InvalidInputError`."""
    byte_count = len(source) if source.isascii() else len(source.encode(errors="replace"))
    check_limit(byte_count, limits.MAX_SOURCE_BYTES, "bytes of source")
    source = source.removeprefix("\ufeff")
    if "\r" in source:
        source = source.replace("\r\n", "\n").replace("\r", "\n")
    if not source or source.isspace():
        raise InvalidInputError("source is empty")
    return parse_qasm(source) if _QASM_START.match(source) else parse_stim(source)
