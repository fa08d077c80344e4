"""What Braket, pytket and PennyLane write, against the matrices and the definitions in their documentation."""

import numpy as np
import pytest
from qiskit.quantum_info import Operator, Pauli, random_unitary
from scipy.linalg import block_diag, expm

from qlease.compiler.source import parse_source
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import TestbedSpec
from tests.compiler.reference import QASM2, compute_distribution, convert_to_qiskit, format_operations, list_operations

A, B, C = 0.7, -1.9, 2.3
HQSLIB = 'OPENQASM 2.0; include "hqslib1.inc";'
X, Y, Z = (Pauli(label).to_matrix() for label in "XYZ")
SQRT_X = np.array([[1 + 1j, 1 - 1j], [1 - 1j, 1 + 1j]]) / 2


def rotate(angle, generator):
    return expm(-0.5j * angle * generator)


def get_axis(angle):
    return np.cos(angle) * X + np.sin(angle) * Y


def build_phases(*angles):
    return np.diag(np.exp(1j * np.array(angles)))


# The first operand is the most significant bit.
BRAKET_MATRICES = {
    "i": np.eye(2),
    "si": build_phases(0, -np.pi / 2),
    "ti": build_phases(0, -np.pi / 4),
    "v": SQRT_X,
    "vi": SQRT_X.conj(),
    f"phaseshift({A})": build_phases(0, A),
    f"prx({A}, {B})": rotate(A, get_axis(B)),
    f"gpi({A})": get_axis(A),
    f"gpi2({A})": rotate(np.pi / 2, get_axis(A)),
    "cnot": block_diag(np.eye(2), X),
    "ccnot": block_diag(np.eye(6), X),
    "cv": block_diag(np.eye(2), SQRT_X),
    f"cphaseshift({A})": build_phases(0, 0, 0, A),
    f"cphaseshift00({A})": build_phases(A, 0, 0, 0),
    f"cphaseshift01({A})": build_phases(0, A, 0, 0),
    f"cphaseshift10({A})": build_phases(0, 0, A, 0),
    "iswap": block_diag(1, 1j * X, 1),
    f"pswap({A})": block_diag(1, np.exp(1j * A) * X, 1),
    f"xy({A})": block_diag(1, rotate(-A, X), 1),
    f"xx({A})": rotate(A, np.kron(X, X)),
    f"yy({A})": rotate(A, np.kron(Y, Y)),
    f"zz({A})": rotate(A, np.kron(Z, Z)),
    "ecr": (np.kron(X, np.eye(2)) - np.kron(Y, X)) / 2**0.5,
    f"ms({A}, {B}, {C})": rotate(C, np.kron(get_axis(A), get_axis(B))),
}
QUANTINUUM_MATRICES = {
    f"Rz({A})": rotate(A, Z),
    f"U1q({A}, {B})": rotate(A, get_axis(B)),
    "ZZ()": rotate(np.pi / 2, np.kron(Z, Z)),
    f"RZZ({A})": rotate(A, np.kron(Z, Z)),
    f"Rxxyyzz({A}, {B}, {C})": rotate(1, A * np.kron(X, X) + B * np.kron(Y, Y) + C * np.kron(Z, Z)),
    "cs": build_phases(0, 0, 0, np.pi / 2),
    "csdg": build_phases(0, 0, 0, -np.pi / 2),
}


def assert_matrix(header, call, expected, ending=";"):
    count = len(expected).bit_length() - 1
    circuit = parse_source(f"{header} qreg q[{count}];\n{call} {', '.join(f'q[{i}]' for i in range(count))}{ending}")
    assert Operator(convert_to_qiskit(circuit)).reverse_qargs().equiv(expected, atol=1e-7)


@pytest.mark.parametrize(("call", "matrix"), BRAKET_MATRICES.items(), ids=list(BRAKET_MATRICES))
def test_braket_gate(call, matrix):
    assert_matrix("OPENQASM 3.0;", call, matrix)
    assert_matrix("OPENQASM 3.0;", f"negctrl @ inv @ {call}", block_diag(matrix.conj().T, np.eye(len(matrix))))


@pytest.mark.parametrize(("call", "matrix"), QUANTINUUM_MATRICES.items(), ids=list(QUANTINUUM_MATRICES))
def test_quantinuum_gate(call, matrix):
    assert_matrix(HQSLIB, call, matrix)


PHASE_TEST = "h {q}[0]; ctrl @ {gate}(2 * pi, 0, 0) {q}[0], {q}[1]; h {q}[0]; {b}[0] = measure {q}[0];"


@pytest.mark.parametrize(
    ("header", "names", "expected"),
    [
        ("bit[1] c; qubit[2] r;", "crU", "0"),
        ("qubit[2] q; bit[1] b;", "bqU", "0"),
        ('include "stdgates.inc"; bit[1] b; qubit[2] q;', "bqU", "0"),
        ("bit[1] b; qubit[2] q;", "bqu", "1"),
        ("bit[1] b; qubit[2] q;\n#pragma braket result probability\n", "bqU", "1"),
        ("bit[1] c; qubit[2] r;\n#pragma braket result probability\n", "crU", "1"),
    ],
)
def test_u_has_brakets_phase_only_with_brakets_pragmas(header, names, expected):
    source = f"OPENQASM 3.0; {header} " + PHASE_TEST.format(b=names[0], q=names[1], gate=names[2])
    assert compute_distribution(parse_source(source)) == pytest.approx({expected: 1})


@pytest.mark.parametrize(
    "call", ["ctrl @ U(1, 2, 3) q[0], q[1]", "negctrl @ U(1, 2, 3) q[0], q[1]", "pow(0.5) @ U(3, 2, 3) q[0]"]
)
def test_phase_of_u_is_not_guessed_from_register_names(call):
    header = "OPENQASM 3.0;\nbit[1] b;\nqubit[2] q;\n"
    with pytest.raises(InvalidInputError, match="write u for Braket's phase"):
        parse_source(f"{header}{call};")
    assert parse_source(f"{header}U(1, 2, 3) q[0]; inv @ pow(2) @ U(1, 2, 3) q[0];").operation_count


@pytest.mark.parametrize("size", [2, 4, 8])
def test_unitary_pragma(size):
    matrix = random_unitary(size, seed=size).data
    text = str([[f"{x.real:.9f} {'-' if x.imag < 0 else '+'} {abs(x.imag):.9f}im" for x in row] for row in matrix])
    assert_matrix("OPENQASM 3.0;", f"#pragma braket unitary({text.replace(chr(39), '')})", matrix, ending="")


@pytest.mark.parametrize("size", [4, 8])
def test_repeated_unitary_pragma_keeps_a_small_angle(size):
    matrix = np.cos(2e-5) * np.eye(size) + 1j * np.sin(2e-5) * np.eye(size)[::-1]
    text = str([[f"{entry.real:.17f}{entry.imag:+.17f}im" for entry in row] for row in matrix]).replace("'", "")
    qubit_count = size.bit_length() - 1
    call, operands = f"#pragma braket unitary({text})", ", ".join(f"q[{index}]" for index in range(qubit_count))
    assert_matrix("OPENQASM 3.0;", f"{call} {operands}\n" * 49 + call, np.linalg.matrix_power(matrix, 50), ending="")


@pytest.mark.parametrize(
    ("noise", "in_z_basis", "in_x_basis"),
    [
        ("bit_flip(0.3) q[1]", {"01": 0.3}, {}),
        ("phase_flip(0.3) q[0]", {}, {"10": 0.3}),
        ("phase_damping(0.36) q[0]", {}, {"10": 0.1}),
        ("depolarizing(0.3) q[0]", {"10": 0.2}, {"10": 0.2}),
        ("pauli_channel(0.1, 0.2, 0.4) q[0]", {"10": 0.3}, {"10": 0.6}),
        ("two_qubit_dephasing(0.3) q[0], q[1]", {}, dict.fromkeys(["01", "10", "11"], 0.1)),
        ("two_qubit_depolarizing(0.15) q[0], q[1]", *[dict.fromkeys(["01", "10", "11"], 0.04)] * 2),
        ("kraus([[0.6, 0], [0, 0.6]], [[0, -0.8im], [0.8im, 0]]) q[0]", {"10": 0.64}, {"10": 0.64}),
        ("kraus([[0, 0, 1, 0], [0, 0, 0, -1], [1, 0, 0, 0], [0, -1, 0, 0]]) q[1], q[0]", {"01": 1}, {"10": 1}),
    ],
)
def test_noise_pragma(noise, in_z_basis, in_x_basis):
    for gate, flips in (("i", in_z_basis), ("h", in_x_basis)):
        source = f"OPENQASM 3; qubit[2] q; {gate} q;\n#pragma braket noise {noise}\n{gate} q; bit[2] b = measure q;"
        expected = flips | ({"00": 1 - sum(flips.values())} if sum(flips.values()) < 1 else {})
        assert compute_distribution(parse_source(source)) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("gates", "results", "expected"),
    [
        ("x q[2];", ["probability"], "001"),
        ("x q[2];", ["probability q[2], q[0]"], "10"),
        ("x q; h q; s q[1];", ["expectation x(q[0]) @ i(q[2])", "variance y(q[1])", "sample x(q[2])"], "111"),
        ("x q[2]; bit b = measure q[2];", ["probability all"], "1"),
        ("ry(pi / 4) q;", ["sample h all"], "000"),
    ],
)
def test_result_pragma(gates, results, expected):
    source = f"OPENQASM 3; qubit[3] q; {gates}" + "".join(f"\n#pragma braket result {result}" for result in results)
    assert compute_distribution(parse_source(source)) == pytest.approx({expected: 1})


@pytest.mark.parametrize(
    ("pragma", "message"),
    [
        ("noise amplitude_damping(0.1) q[0]", "'amplitude_damping' is not supported"),
        ("noise kraus([[1, 0], [0, 0.6]], [[0, 0.8], [0, 0]]) q[0]", "only Pauli channels"),
        ("noise bit_flip(1.5) q[0]", "probabilities"),
        ("noise bit_flip(0.5) q[0], q[1]", "needs 1 qubit"),
        ("unitary([[1, 1], [0, 1]]) q[0]", "unitary matrix"),
        ("unitary([[0, 1], [1, 0]]) q[0], q[1]", "matrix of size 2"),
        ("result state_vector", "'state_vector' is not supported"),
        ("result sample hermitian([[1, 0], [0, 1]]) q[0]", "supported observables"),
        ("result sample x(q[0]) @ z(q[0])", "both x and z"),
        ("other", "is not supported"),
    ],
)
def test_unsupported_pragma_is_refused(pragma, message):
    with pytest.raises(InvalidInputError, match=f"^line 2, .*{message}"):
        parse_source(f"OPENQASM 3; qubit[2] q;\n#pragma braket {pragma}\nx q;")


def test_pytket_classical_operations():
    source = f"""{HQSLIB} qreg q[2]; creg a[2]; creg b[2]; creg d[3]; creg s[1];
        h q; measure q -> a; b = 3; d = (a + b); s[0] = (~(a[0] ^ 1)); if(d>=5) b[1] = 0; b = (~(b << 1));"""
    expected = {}
    for a in range(4):
        values = ((a, 2), (~((1 if a + 3 >= 5 else 3) << 1) % 4, 2), (a + 3, 3), (a % 2, 1))
        expected["".join(np.binary_repr(*value)[::-1] for value in values)] = 0.25
    assert compute_distribution(parse_source(source)) == pytest.approx(expected)


def test_directives_of_other_tools():
    source = f"{HQSLIB} qreg q[2]; gphase(0.3) ; gphase(1) q[0],q[1]; order2 q[0], q[1]; sleep(0.1) q[1];"
    assert format_operations(parse_source(source)) == "delay1"
    circuit = parse_source(f"{QASM2}opaque delay(t) a; qreg q[1]; delay(4) q[0];", testbed=TestbedSpec(dt_ns=2))
    assert list_operations(circuit) == [("delay", (0,), (8e-9,))]
