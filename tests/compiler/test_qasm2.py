"""OpenQASM 2, compared with Qiskit's loader."""

import math

import pytest
from qiskit import qasm2
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Clifford

from qlease.compiler.source import parse_source
from qlease.model.circuit import Condition, view_int32
from qlease.model.errors import InvalidInputError
from tests.compiler.reference import (
    QASM2,
    assert_equivalent,
    compute_distribution,
    convert_to_qiskit,
    count_two_qubit_gates,
    format_operations,
    list_operations,
)

LEGACY_GATES = [gate for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name not in ("delay", "u0")]


def load_with_qiskit(source):
    return qasm2.loads(source, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)


@pytest.mark.parametrize("gate", LEGACY_GATES, ids=lambda gate: gate.name)
@pytest.mark.parametrize(
    "angles", [("0.3", "-1.1", "2.5", "0.7"), ("pi",) * 4, ("-pi/2", "pi/2", "0", "1"), ("0",) * 4]
)
def test_library_gate_matches_qiskit(gate, angles):
    operands = ",".join(f"q[{index}]" for index in (2, 0, 4, 1, 3)[: gate.num_qubits])
    source = f"{QASM2}qreg q[5]; {gate.name}({','.join(angles[: gate.num_params])}) {operands};"
    assert_equivalent(parse_source(source), load_with_qiskit(source))


@pytest.mark.parametrize("seed", range(8))
def test_exported_random_circuit_matches_qiskit(seed):
    expected = random_circuit(5, 8, max_operands=4, seed=seed)
    assert_equivalent(parse_source(qasm2.dumps(expected)), expected)


@pytest.mark.parametrize(
    ("call", "expected_count"),
    [
        *(
            (call, 1)
            for call in ("cy", "ch", "cp(pi)", "crz(pi)", "crx(-pi)", "cu3(pi,0,pi)", "rzz(pi/2)", "rxx(3*pi/2)")
        ),
        *((call, 2) for call in ("cp(1e-20)", "cp(0)", "crz(1)", "cry(1)", "csx", "cu(1,2,3,4)", "rzz(1)", "rxx(1)")),
        ("swap", 3),
    ],
)
def test_two_qubit_gate_uses_fewest_cx(call, expected_count):
    assert count_two_qubit_gates(parse_source(f"{QASM2}qreg q[2]; {call} q[0],q[1];")) == expected_count


@pytest.mark.parametrize("call", ["cy", "swap", "cp(pi)", "crx(pi)", "cry(pi)", "crz(pi)", "rzz(pi/2)", "rxx(-pi/2)"])
def test_clifford_gate_lowers_to_clifford_operations(call):
    source = f"{QASM2}qreg q[2]; {call} q[0],q[1];"
    assert Clifford(convert_to_qiskit(parse_source(source))) == Clifford.from_matrix(
        load_with_qiskit(source).data[0].operation.to_matrix()
    )


def test_gates_are_never_optimized_away():
    source = "qreg q[2]; h q[0]; h q[0]; id q[1]; rz(0) q[1]; u0(1) q[0]; barrier q; CX q[1],q[0]; cx q[1],q[0];"
    assert format_operations(parse_source(QASM2 + source)) == "h0 h0 id1 rz1 id0 cx1,0 cx1,0"


def test_registers_broadcast_in_declaration_order():
    circuit = parse_source(
        f"{QASM2}qreg a[2]; creg m[2]; qreg b[2]; creg n[1]; cx a,b; cz a[0],b;"
        "reset a; measure b->m; measure a[1]->n[0];"
    )
    assert format_operations(circuit) == "cx0,2 cx1,3 cz0,2 cz0,3 reset0 reset1 measure2 measure3 measure1"
    assert view_int32(circuit.clbits).tolist() == [-1] * 6 + [0, 1, 2]
    assert circuit.registers == (("m", 2), ("n", 1))


def test_own_definition_replaces_library_gate_from_there_on():
    source = "qreg q[2]; h q[0]; gate h a { z a; } gate swap a,b { h b; } h q[0]; swap q[0],q[1];"
    assert format_operations(parse_source(QASM2 + source)) == "h0 z0 z1"


def test_version_3_keywords_are_ordinary_names():
    source = "qreg input[1]; qreg x[1]; creg bit[1]; gate inv(tau) for { rz(tau) for; } inv(2) input; x x;"
    assert list_operations(parse_source(QASM2 + source)) == [("rz", (0,), (2.0,)), ("x", (1,), ())]


@pytest.mark.parametrize(
    "expression",
    ["1/2", "-2^2", "2^3^0.5", "2^-1", "1-2-3", "8/2/2", "-(1+pi)*3", "sin(1)+ln(2)*sqrt(3)", "1e-3", ".5"],
)
def test_expression_matches_qiskit(expression):
    source = f"{QASM2}qreg q[1]; rz({expression}) q[0];"
    assert list_operations(parse_source(source))[0][2] == pytest.approx(load_with_qiskit(source).data[0].params)


def test_condition_covers_every_operation_of_a_gate():
    circuit = parse_source(f"{QASM2}qreg q[2]; creg c[3]; h q[0]; if(c==6) swap q[0],q[1]; x q[0];")
    assert circuit.conditions == (Condition("equals", (0, 1, 2), (0, 1, 1)),)
    assert view_int32(circuit.condition_indices).tolist() == [-1, 0, 0, 0, -1]


def test_unreachable_condition_keeps_its_operation():
    circuit = parse_source(f"{QASM2}qreg q[1]; creg c[1]; if(c==2) x q[0]; measure q->c;")
    assert circuit.operation_count == 2
    assert compute_distribution(circuit) == pytest.approx({"0": 1})


def test_conditioned_measurement_tests_its_register_once():
    assert parse_source(f"{QASM2}qreg q[2]; creg c[2]; if(c==0) measure q[0]->c[0];").operation_count == 1
    circuit = parse_source(f"{QASM2}qreg q[2]; creg c[2]; x q; if(c==0) measure q->c;")
    assert compute_distribution(circuit) == pytest.approx({"11": 1})


@pytest.mark.parametrize(
    "variant",
    [
        lambda text: "\ufeff" + text.replace("\n", "\r\n"),
        lambda text: text.replace("\n", "\r"),
        lambda text: text.replace("\n", ' // a; "comment\n\n'),
        lambda text: "/* x q[0];\n*/" + text.replace("\n", ""),
        lambda text: text.replace(" ", "\t").replace(",", " ,\n").replace("[", " [ ").replace(";", " ;"),
        lambda text: text.removeprefix(QASM2),
    ],
)
def test_layout_does_not_change_the_circuit(variant):
    source = f"{QASM2}qreg q[2];\ncreg c[2];\nrz(-pi/4) q[0];\ncx q[0],q[1];\nmeasure q[1] -> c[0];\n"
    circuit = parse_source(variant(source))
    assert circuit == parse_source(source)
    assert list_operations(circuit)[0] == ("rz", (0,), (-math.pi / 4,))


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("h r[0];", "column 3: 'r' is not defined"),
        ("h q[2];", "column 3: 'q': index 2 is out of range for size 2"),
        ("h q[-1];", "column 5: expected an index of 0 or more"),
        ("cnot q[0],q[1];", "column 1: the gate 'cnot' is not defined"),
        ("H q[0];", "column 1: .* did you mean 'h'"),
        ("cx q[0],q[0];", "column 1: .* distinct"),
        ("cx q[0];", r"column 1: 'cx' needs 2 qubit\(s\), not 1"),
        ("rz q[0];", r"column 1: 'rz' takes 1 parameter\(s\), not 0"),
        ("h q[0] h q[1];", "column 8: expected ';', found 'h'"),
        ("h q[0]", "column 7: expected ';', found the end"),
        ("h c[0];", "column 1: expected a qubit"),
        ("measure q -> c;", r"column 1: cannot measure 2 qubit\(s\) into 1 bit"),
        ("qreg r[3]; cx q,r;", "column 12: .* equal sizes"),
        ("qreg q[1];", "column 1: 'q' is already defined"),
        ("gate g a { g a; }", "column 12: the gate 'g' is not defined"),
        ("gate g a { h q; }", "column 14: 'q' is neither an argument"),
        ("gate g a { rz(t) a; }", "column 15: 't' is not defined"),
        ("gate g a { reset a; }", "column 12: a gate body can contain only"),
        ("gate g a { } gate g a { }", "column 14: the gate 'g' is already defined"),
        ("opaque g a; g q[0];", "column 13: the gate 'g' is opaque"),
        ("rz(1/0) q[0];", "column 1: invalid arithmetic"),
        ("rz(1e999) q[0];", "column 1: expected a finite number"),
        ("rz(nan) q[0];", "column 4: 'nan' is not defined"),
        ("cu3(1,1e308,1e308) q[0],q[1];", "column 1: .* not finite"),
        ('include "/etc/hostname";', "column 9: cannot include '/etc/hostname'"),
        ("/* h q[0];", "column 1: the comment has no closing"),
    ],
)
def test_invalid_statement_is_refused_with_line_and_column(statement, message):
    with pytest.raises(InvalidInputError, match=f"^line 6, {message}"):
        parse_source(f"{QASM2}qreg q[2]; creg c[1];\n// comment\nh q[0];\n{statement}")
