"""The exported text of a Qiskit expression has the expression's value."""

import functools
import itertools
import operator

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Duration, Parameter, ParameterVector
from qiskit.circuit.classical import expr, types

from qlease.client.bindings import export_with_bindings
from qlease.client.qiskit.sweeps import CircuitSweep, build_submissions
from qlease.client.sources import load_source
from qlease.compiler.source import parse_source
from qlease.model.errors import InvalidInputError
from tests.client.qiskit.test_control_flow import build_custom_rotation, list_outcomes

A, B, C = map(Parameter, "abc")


def build_rotations(angles):
    circuit = QuantumCircuit(1)
    for angle in angles:
        circuit.ry(angle, 0)
    return circuit


def compute_angles(circuit, rows):
    return np.frombuffer(parse_source(*export_with_bindings(circuit, rows)).points.angles)


def test_every_nesting_of_two_operators_keeps_its_value():
    operators = [operator.add, operator.sub, operator.mul, operator.truediv, operator.pow]
    angles, expected = [], []
    for outer, inner, sign in itertools.product(operators, operators, [operator.pos, operator.neg]):
        for results, (a, b, c) in ((angles, (A, B, C)), (expected, (6.0, 3.0, 2.0))):
            results += [outer(c, sign(inner(a, b))), outer(sign(inner(a, b)), c), outer(-2, sign(inner(a, b)))]
    assert compute_angles(build_rotations(angles), [[6, 3, 2]]) == pytest.approx(expected)


@pytest.mark.parametrize(
    "method", ["sin", "cos", "tan", "arcsin", "arccos", "arctan", "exp", "log", "abs", "sign", "conjugate"]
)
def test_function_keeps_its_value(method):
    angle = getattr(-0.5 / -(A * B), method)()
    assert compute_angles(build_rotations([angle]), [[2, 3]]) == pytest.approx([float(angle.bind({A: 2, B: 3}))])


def test_negated_divisor_in_a_custom_gate_stays_one_batch_with_the_original_inputs():
    circuit = QuantumCircuit(1).compose(build_custom_rotation(3 / -(A * B)))
    (submission,) = build_submissions(CircuitSweep(circuit, np.array([[0.5, 2], [2, 2]]), None))
    assert submission.bindings == {"a": (0.5, 2), "b": (2, 2)}
    assert np.frombuffer(parse_source(submission.source, submission.bindings).points.angles).tolist() == [-3, -0.75]


def test_negated_divisor_with_a_loop_parameter():
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop([2]) as first, circuit.for_loop([2]) as second:
        circuit.ry(4 * np.pi / -(first * second), 0)
    circuit.measure(0, 0)
    assert list_outcomes(load_source(circuit)) == ["1"]


@pytest.mark.parametrize("combine", [operator.add, operator.mul, lambda a, b: b + a, lambda a, b: b * a])
def test_long_sum_or_product_is_within_the_nesting_limit(combine):
    circuit, row = build_rotations([functools.reduce(combine, ParameterVector("v", 100))]), np.linspace(0.9, 1.1, 100)
    assert compute_angles(circuit, [row]) == pytest.approx([functools.reduce(combine, row)])


@pytest.mark.parametrize("angle", [abs(A + 4j), -((A - A - 1).sign())])
def test_angle_without_a_real_export_is_bound_for_each_point(angle):
    submissions = build_submissions(CircuitSweep(build_rotations([angle]), np.array([[3.0], [3.0]]), None))
    actual = [np.frombuffer(parse_source(item.source).parameters)[0] for item in submissions]
    assert actual == pytest.approx([float(angle.bind({A: 3}))] * 2)


def test_float_literal_with_an_integer_value_is_not_truncated():
    circuit = QuantumCircuit(1, 1)
    with circuit.if_test(expr.equal(expr.div(expr.Value(1, types.Float()), expr.Value(2, types.Float())), 0.5)):
        circuit.x(0)
    circuit.measure(0, 0)
    assert list_outcomes(load_source(circuit)) == ["1"]


@pytest.mark.parametrize("is_box", [False, True])
def test_integer_in_a_duration_keeps_its_width(is_box):
    circuit, duration = QuantumCircuit(1), expr.mul(Duration.us(1), expr.bit_not(expr.lift(1, types.Uint(2))))
    if is_box:
        with circuit.box(duration=duration):
            circuit.noop(0)
    else:
        circuit.delay(duration, 0)
    source = load_source(circuit)
    assert parse_source(source) == parse_source(source.replace("~uint[2](1)", "2"))
    assert "~uint[2](1)" in source


@pytest.mark.parametrize("dtype", [np.complex64, np.complex128])
@pytest.mark.parametrize("build_bindings", [lambda values: {"a": values}, lambda values: values[:, None]])
def test_complex_binding_is_refused_unless_it_is_real(build_bindings, dtype):
    circuit = build_rotations([A])
    with pytest.raises(InvalidInputError, match="at point 1"):
        compute_angles(circuit, build_bindings(np.array([1, 2 + 1j], dtype)))
    assert compute_angles(circuit, build_bindings(np.array([1, 2], dtype))).tolist() == [1, 2]
