"""Stim's unitary gates as Clifford operations, with the fewest CX and CZ."""

from qlease.compiler.builder import Template
from qlease.model.circuit import Gate

# Each word is an operation followed by its operands.
_ONE_QUBIT_GATES = {
    "I": "ID:0",
    "X": "X:0",
    "Y": "Y:0",
    "Z": "Z:0",
    "H H_XZ": "H:0",
    "S SQRT_Z": "S:0",
    "S_DAG SQRT_Z_DAG": "SDG:0",
    "SQRT_X": "SX:0",
    "SQRT_X_DAG": "SXDG:0",
    "SQRT_Y": "Z:0 H:0",
    "SQRT_Y_DAG": "X:0 H:0",
    "H_XY": "X:0 S:0",
    "H_YZ": "Y:0 SX:0",
    "H_NXY": "X:0 SDG:0",
    "H_NXZ": "Y:0 H:0",
    "H_NYZ": "Y:0 SXDG:0",
    "C_XYZ": "H:0 SXDG:0",
    "C_ZYX": "H:0 S:0",
    "C_NXYZ": "SX:0 SDG:0",
    "C_XNYZ": "H:0 SX:0",
    "C_XYNZ": "SXDG:0 S:0",
    "C_NZYX": "SDG:0 SX:0",
    "C_ZNYX": "H:0 SDG:0",
    "C_ZYNX": "S:0 SXDG:0",
    "R RZ": "RESET:0",
    "RX": "RESET:0 H:0",
    "RY": "RESET:0 SXDG:0",
}
_TWO_QUBIT_GATES = {
    "II": "ID:0 ID:1",
    "CX CNOT ZCX": "CX:01",
    "CY ZCY": "SDG:1 CX:01 S:1",
    "CZ ZCZ": "CZ:01",
    "XCX": "H:0 CX:01 H:0",
    "XCY": "SX:1 CX:10 SXDG:1",
    "XCZ": "CX:10",
    "YCX": "SX:0 CX:01 SXDG:0",
    "YCY": "SX:0 SX:1 CZ:01 SXDG:0 SXDG:1",
    "YCZ": "SDG:0 CX:10 S:0",
    "SWAP": "CX:01 CX:10 CX:01",
    "CXSWAP": "CX:10 CX:01",
    "SWAPCX": "CX:01 CX:10",
    "CZSWAP SWAPCZ": "H:0 CX:01 CX:10 H:1",
    "ISWAP": "H:0 CX:01 CX:10 H:1 S:0 S:1",
    "ISWAP_DAG": "H:0 CX:01 CX:10 H:1 SDG:0 SDG:1",
    "SQRT_XX": "H:0 CX:01 H:0 SX:0 SX:1",
    "SQRT_XX_DAG": "H:0 CX:01 H:0 SXDG:0 SXDG:1",
    "SQRT_YY": "SX:0 SX:1 CZ:01 S:0 S:1 SXDG:0 SXDG:1",
    "SQRT_YY_DAG": "SX:0 SX:1 CZ:01 SDG:0 SDG:1 SXDG:0 SXDG:1",
    "SQRT_ZZ": "CZ:01 S:0 S:1",
    "SQRT_ZZ_DAG": "CZ:01 SDG:0 SDG:1",
}


def _build_template(text: str) -> Template:
    words = [word.split(":") for word in text.split()]
    return Template([(int(Gate[name]), int(operands[0]), int(operands[-1])) for name, operands in words], [])


# Name -> (number of targets, operations)
TEMPLATES = {
    name: (target_count, _build_template(text))
    for target_count, gates in ((1, _ONE_QUBIT_GATES), (2, _TWO_QUBIT_GATES))
    for names, text in gates.items()
    for name in names.split()
}
