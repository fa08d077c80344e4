"""Input that the documentation allows is accepted, and compiles in the same way each time."""

import random

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import Operator
from scipy.linalg import fractional_matrix_power

from qlease.compiler.pipeline import compile_batch, compile_submission, parse_source
from qlease.model.circuit import Gate
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from tests.compiler.reference import QASM3, assert_equivalent, convert_to_qiskit, format_operations, list_operations

TESTBED = Testbed(TestbedSpec())


def compile_source(source, **options):
    return compile_submission(Submission(source, **options), TESTBED)


def test_delay_may_last_one_hour():
    assert compile_source(f"{QASM3}qubit q; delay[3600s] q;").demand.local_path_ns >= 3600 * 10**9
    with pytest.raises(LimitExceededError):
        compile_source(f"{QASM3}qubit q; delay[3601s] q;")


def test_qiskit_export_with_several_delays():
    circuit = QuantumCircuit(1)
    for duration in (100, 200, 300):
        circuit.delay(duration, 0)
    durations_s = [angles[0] for _, _, angles in list_operations(parse_source(qasm2.dumps(circuit)))]
    assert durations_s == pytest.approx([1e-7, 2e-7, 3e-7])


@pytest.mark.parametrize("modifiers", ["negctrl @ ctrl", "ctrl @ negctrl", "negctrl(2)"])
def test_fractional_power_with_negated_controls(modifiers):
    template = QASM3 + "qubit[3] q; {} " + modifiers + " @ U(1, 2, 3) q[0], q[1], q[2];"
    matrix = Operator(convert_to_qiskit(parse_source(template.format("")))).data
    # Lowering drops the global phase, and the gate is the identity in most basis states.
    matrix = matrix / max(np.diagonal(matrix), key=lambda value: np.isclose(np.diagonal(matrix), value).sum())
    assert_equivalent(parse_source(template.format("pow(0.5) @")), fractional_matrix_power(matrix, 0.5))


def test_stim_cz_between_classical_bits_has_no_effect():
    assert format_operations(parse_source("M 0 1\nCZ rec[-1] rec[-2] sweep[0] rec[-1]")) == "measure0 measure1"
    with pytest.raises(InvalidInputError, match="before the start"):
        parse_source("M 0\nCZ rec[-1] rec[-2]")


def test_counts_of_many_measurements_into_few_bits_fit():
    source = f"{QASM3}qubit q; bit[6] c; for int i in [0:29] {{ h q; c[i % 6] = measure q; }}"
    assert compile_source(source, shots=1_000_000).shots == 1_000_000


@pytest.mark.parametrize("shots", [None, 10])
def test_rewriting_does_not_lose_the_counts(shots):
    generator, statements = random.Random(2), ["ry(0.8) d;"]
    for ancilla in range(44):
        controls = generator.sample(range(10), 2)
        statements += [f"cry(1.4) d[{control}], a[{ancilla}];" for control in controls]
        statements += [f"c = measure a[{ancilla}];", *(f"rx(0.7) d[{control}];" for control in controls)]
    source = f"{QASM3}qubit[10] d; qubit[44] a; bit c; bit[10] m; {''.join(statements)} m = measure d;"
    assert compile_source(source, ideal=True, shots=shots).shots >= (shots or 100)


def test_a_batch_repeats_wide_conditions_in_few_programs():
    source = f"{QASM3}input float a; qubit q; bit[50000] c; rx(a) q; if (c == 0) x q; if (c == 1) x q;"
    submission = Submission(source, bindings={"a": (0.5,) * 192})
    programs = compile_batch(submission, TESTBED)
    assert len(programs) < 10 and sum(program.circuit.points.count for program in programs) == 192
    assert len(compile_batch(submission, TESTBED, len(programs))) == len(programs)


def test_sampling_estimate_includes_wide_conditions_and_large_tableaus():
    """The bounds are a third of the measured CPU times."""
    measurements = "h q[0]; c[0] = measure q[0];" * 8
    wide = f"{QASM3}qubit[2] q; bit[50000] c; t q; {measurements}"
    wide += "if (c == 0) x q[1]; if (c == 1) x q[1]; c[1] = measure q[1];"
    assert compile_source(wide, shots=100, ideal=True).demand.sampling_cost_s > 0.3
    ghz = f"{QASM3}qubit[20000] q; bit c; h q[0]; for int i in [1:19999] cx q[i - 1], q[i]; c = measure q[0];"
    assert compile_source(ghz, shots=100, ideal=True, optimize=False).demand.sampling_cost_s > 0.7


def test_gate_of_hqslib1_without_a_matrix_is_refused_unless_the_source_defines_it():
    template = 'OPENQASM 2.0; include "hqslib1.inc"; qreg q[2]; {} Rxxyyzz_zphase(0.1, 0.2, 0.3, 0.4, 0.5) q[0], q[1];'
    with pytest.raises(InvalidInputError, match="'Rxxyyzz_zphase' is opaque, so it cannot be simulated"):
        parse_source(template.format(""))
    definition = "gate Rxxyyzz_zphase(a, b, c, d, e) r, s { Rz(d) r; Rz(e) s; }"
    assert parse_source(template.format(definition)).operation_count == 2


def test_partition_of_a_dense_graph_does_not_depend_on_earlier_calls():
    generator = random.Random(0)
    for _ in range(3):
        source = "\n".join("CX {} {}".format(*generator.sample(range(100), 2)) for _ in range(1000))
        assert len({compile_source(source, processor_count=16, optimize=False).parts for _ in range(4)}) == 1


@pytest.mark.parametrize(
    "statement", ["input float true;", "bit[1] false;", "gate g(true) a { rx(true) a; }", "for int false in [0:1] x q;"]
)
def test_boolean_literal_is_no_identifier(statement):
    with pytest.raises(InvalidInputError, match="expected an identifier"):
        parse_source(f"{QASM3}qubit q; {statement}")
    assert parse_source("OPENQASM 2.0; qreg true[1]; creg false[1]; measure true -> false;").operation_count == 1


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("barrier q[1];", "delay[1ms] q[1];"),
        ("barrier;", "delay[1ms] q;"),
        ("idle q[1];", "delay[1ms] q[1];"),
        ("box[0ms] { barrier q[1]; }", "delay[1ms] q[1];"),
        ("; duration d = durationof({ x q[0]; });", ""),
    ],
)
def test_box_pads_a_qubit_without_an_operation(body, expected):
    header = QASM3 + "gate idle a {} qubit[2] q;"
    assert parse_source(f"{header} box[1ms] {{ {body} }}") == parse_source(header + expected)


@pytest.mark.parametrize(
    ("declaration", "operator"), [("array[int, 2] a = {0, 0};", "+"), ("uint[2] a = 0;", "|"), ("bit[2] a = 0;", "^")]
)
def test_compound_assignment_evaluates_its_subscript_once(declaration, operator):
    circuit = parse_source(
        f"{QASM3}def advance_index(mutable array[int, 1] n, qubit t) -> int {{ h t; n[0] += 1; return n[0] - 1; }}"
        f"qubit q; array[int, 1] n = {{0}}; {declaration} a[advance_index(n, q)] {operator}= 1;"
        "if (a[0]) x q; if (a[1]) y q;"
    )
    assert list(circuit.gates) == [Gate.H, Gate.X]
