"""Detects the language of a circuit's text and parses it."""

import re
from collections.abc import Mapping, Sequence

from qlease.compiler import limits
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm.loader import parse_qasm
from qlease.compiler.stim_text.loader import parse_stim
from qlease.model.circuit import Circuit
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import TestbedSpec

# Every OpenQASM program starts with one of these, and no Stim instruction does.
_QASM_START = re.compile(
    r"(?:\s++|\#(?!pragma)[^\n]*+)*+(?:/|\#pragma|[^\n\#\[]*?[;$]"
    r"|(?i:openqasm|include|qreg|creg|qubit|bit|gate|opaque|const|input|pragma|u?int|float|angle|array|for|def)\b)"
)


def parse_source(
    source: str,
    bindings: Mapping[str, Sequence[float]] | None = None,
    testbed: TestbedSpec | None = None,
    max_iterations: int | None = None,
) -> Circuit:
    """Return the lowered form of OpenQASM 2, OpenQASM 3 or Stim text, or raise `InvalidInputError`.

    `bindings` has one column of values for each `input`, and gives `Circuit.points`. If the points would differ in more
    than angles, this raises `StructuralInputError`. `testbed` gives the durations for `durationof` and `box`.
    `max_iterations` bounds each loop on measured bits.
    """
    byte_count = len(source) if source.isascii() else len(source.encode(errors="replace"))
    check_limit(byte_count, limits.MAX_SOURCE_BYTES, "bytes of source")
    source = source.removeprefix("\ufeff")
    if "\r" in source:
        source = source.replace("\r\n", "\n").replace("\r", "\n")
    if not source or source.isspace():
        raise InvalidInputError("source is empty")
    if _QASM_START.match(source):
        return parse_qasm(source, bindings, testbed, max_iterations=max_iterations)
    if bindings:
        raise InvalidInputError("a Stim circuit has no inputs to bind")
    return parse_stim(source)
