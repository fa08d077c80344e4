"""Sweeps over the `input` variables of OpenQASM 3."""

import math
import re

import msgspec
import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.circuit.library import get_standard_gate_name_mapping

from qlease.client.qiskit.source import export_parameterized
from qlease.compiler.source import parse_source
from qlease.compiler.swept import StructuralInputError
from qlease.model.circuit import view_int32
from qlease.model.errors import InvalidInputError, LimitExceededError
from tests.compiler.reference import QASM3, assert_equivalent, convert_to_qiskit, format_operations, list_operations

# The first values are those for which lowering has a special case.
VALUES = {"a": [0, math.pi, math.pi / 2, 0.3], "b": [0, math.pi, 0, -1.9]}
HEADER = f"{QASM3}input float a; input float[64] b; qubit[4] q; gate g(t) u, v {{ rzz(t * b) u, v; U(t, 1, -t) u; }}"


def list_points(circuit):
    points = circuit.points
    for angles in np.frombuffer(points.angles).reshape(points.count, -1):
        parameters = np.frombuffer(circuit.parameters).copy()
        parameters[view_int32(points.angle_indices)] = angles
        yield msgspec.structs.replace(circuit, parameters=parameters.tobytes())


@pytest.mark.parametrize(
    ("modifier", "control_count"), {"": 0, "inv @ pow(2) @": 0, "ctrl @": 1, "negctrl(2) @": 2}.items()
)
def test_each_point_matches_the_circuit_with_its_values(modifier, control_count):
    calls = [
        (call, 1) for call in ("rx(a)", "ry(1 - b)", "rz(sin(a) ** 2)", "p(a)", "U(a, b, 1)", "u2(a, b)", "gpi(a)")
    ]
    calls += [
        (call, 2) for call in ("cp(a)", "crx(b)", "rxx(a)", "cu(a, b, a, -b)", "g(a / 2)", "xy(a)", "ms(a, b, a)")
    ]
    body = "".join(
        f"h q; {modifier} {call} {', '.join(f'q[{i}]' for i in range(count + control_count))};" for call, count in calls
    )
    for index, point in enumerate(list_points(parse_source(HEADER + body, VALUES))):
        header = re.sub(r"input (\S+) (\w)", lambda m, i=index: f"const {m[1]} {m[2]} = {VALUES[m[2]][i]}", HEADER)
        assert_equivalent(point, convert_to_qiskit(parse_source(header + body)))


def test_operations_do_not_depend_on_the_values():
    source = HEADER + "cp(a) q[0], q[1]; g(a) q[2], q[1];"
    special, general = (parse_source(source, {"a": [a], "b": [0.5]}) for a in (math.pi, 0.3))
    assert msgspec.structs.replace(special, points=None) == msgspec.structs.replace(general, points=None)


def test_every_parameterized_qiskit_gate():
    parameters, circuit = ParameterVector("θ", 2), QuantumCircuit(2)
    first, second = parameters
    arguments = [(first + 1) / 3, first * second - 2 / (second + 5), abs(second).cos(), first.exp().arctan()]
    for gate in get_standard_gate_name_mapping().values():
        if gate.params and gate.name != "delay":
            circuit.append(type(gate)(*arguments[: len(gate.params)]), range(gate.num_qubits))
    source, names = export_parameterized(circuit)
    lowered = parse_source(source, {names[first.name]: VALUES["a"], names[second.name]: VALUES["b"]})
    for point, *values in zip(list_points(lowered), *VALUES.values(), strict=True):
        assert_equivalent(point, circuit.assign_parameters(values))


def test_inputs_keep_their_types():
    source = "input uint[2] n; input angle[4] a; qubit q; int half = n / 2; rz(half) q; rz(~n) q; rz(a + a) q;"
    circuit = parse_source(QASM3 + source, {"n": [3, 1], "a": [3 * math.pi / 2, 0.4]})
    angles = [[angles[0] for _, _, angles in list_operations(point)] for point in list_points(circuit)]
    assert angles == [[1, 0, math.pi], [0, 2, math.pi / 4]]


@pytest.mark.parametrize(
    "statement", ["if (n > 1) x q[1];", "x q[n - 1];", "for i in [2:n] x q[1];", "pow(n - 1) @ x q[1];"]
)
def test_structural_input_is_named_unless_it_has_one_value(statement):
    source = f"{QASM3}input int n; qubit[2] q;\n{statement}"
    with pytest.raises(StructuralInputError, match=r"^line 4, .*the input 'n' changes the structure"):
        parse_source(source, {"n": [2, 1]})
    assert format_operations(parse_source(source, {"n": [2]})) == "x1"


def test_fractional_power_of_a_gate_with_an_input():
    source = f"{QASM3}input float a; qubit q; pow(0.5) @ rx(a) q;"
    with pytest.raises(StructuralInputError):
        parse_source(source, {"a": [1, 2]})
    assert_equivalent(
        next(list_points(parse_source(source, {"a": [1]}))), convert_to_qiskit(parse_source(f"{QASM3}rx(0.5) $0;"))
    )


@pytest.mark.parametrize(
    ("source", "bindings", "message"),
    [
        ("input float a;", {"a": [1], "c": [1]}, "declares no input 'c'"),
        ("input float a;", {"a": [math.nan]}, "one finite value"),
        ("input uint[2] a;", {"a": [4]}, "cannot hold 4"),
        ("input int a;", {"a": [0.5]}, "cannot hold 0.5"),
        ("input float a; rz(1 / a) $0;", {"a": [1, 0]}, "not finite at point 1"),
    ],
)
def test_invalid_binding_is_refused(source, bindings, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_source(QASM3 + source, bindings)


def test_too_many_values_are_refused():
    with pytest.raises(LimitExceededError, match="over all points"):
        parse_source(f"{QASM3}input float a; qubit[1000] q; rz(a) q;", {"a": np.arange(40_000)})
