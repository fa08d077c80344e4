"""Loops and blocks of Qiskit circuits, with custom gates and parameters."""

import math

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.classical import expr, types
from qiskit.circuit.library import HamiltonianGate, UGate

from qlease.client.qiskit_backend import CircuitSweep, _build_submissions
from qlease.client.sources import load_source
from qlease.compiler.source import parse_source
from qlease.model.results import SamplingJob
from qlease.sampler.sampling import sample_counts


def list_outcomes(source):
    return list(sample_counts(SamplingJob("ab", parse_source(source), 1, 100, True, 1, b"", b"", b"")))


def build_custom_rotation(angle):
    circuit = QuantumCircuit(1, name="rotation")
    circuit.rx(angle, 0)
    return circuit.to_gate()


ROTATIONS = [
    build_custom_rotation,
    lambda angle: HamiltonianGate([[0, 0.5], [0.5, 0]], angle),
    lambda angle: UGate(angle, 2 * angle, -2 * angle).inverse(annotated=True),
]


@pytest.mark.parametrize(
    ("values", "text", "expected"), [(range(3, 0, -1), "{3, 2, 1}", "1"), (range(0, 0, -1), "[0:-1]", "0")]
)
def test_descending_range_does_not_depend_on_the_exporters_end(values, text, expected):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(values):
        circuit.rx(math.pi / 3, 0)
    circuit.measure(0, 0)
    assert text in load_source(circuit)
    assert list_outcomes(load_source(circuit)) == [expected]


@pytest.mark.parametrize("build_rotation", ROTATIONS)
def test_gate_in_a_block_gets_the_value_of_each_iteration(build_rotation):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(1, 3)) as index, circuit.if_test((0, 0)):
        circuit.append(build_rotation(math.pi * index), [0])
    circuit.measure(0, 0)
    assert list_outcomes(load_source(circuit)) == ["1"]


@pytest.mark.parametrize("build_rotation", ROTATIONS)
def test_gate_in_a_block_gets_the_value_of_each_job(build_rotation):
    circuit = QuantumCircuit(1, 1)
    with circuit.if_test((0, 0)):
        circuit.append(build_rotation(Parameter("theta")), [0])
    circuit.measure(0, 0)
    for angle, expected in ((math.pi, "1"), (0, "0")):
        (submission,) = _build_submissions(CircuitSweep(circuit, np.array([[angle]]), None))
        assert list_outcomes(submission.source) == [expected]


def test_loop_with_a_local_variable_and_an_if_beside_a_custom_gate():
    circuit = QuantumCircuit(2, 2)
    circuit.append(build_custom_rotation(math.pi), [0])
    with circuit.for_loop(range(3)) as index:
        circuit.measure(0, 0)
        circuit.delay(index, 0)
        with circuit.if_test(circuit.add_var("flag", expr.lift(circuit.clbits[0]))):
            circuit.x(1)
    circuit.measure(1, 1)
    assert list_outcomes(load_source(circuit)) == ["11"]


@pytest.mark.parametrize(
    ("build_target", "expected"), [(expr.bit_not, "11"), (lambda register: expr.cast(register, types.Uint(3)), "01")]
)
def test_index_of_an_expression(build_target, expected):
    circuit = QuantumCircuit(2, 2)
    circuit.x(0)
    circuit.measure(0, 0)
    with circuit.if_test(expr.index(build_target(circuit.cregs[0]), 1)):
        circuit.x(1)
    circuit.measure(1, 1)
    assert list_outcomes(load_source(circuit)) == [expected]
