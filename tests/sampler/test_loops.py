"""Loops on measured bits give Aer's counts, and their skipped iterations add no gate, readout or pair error."""

import math
from random import Random

import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit_aer import AerSimulator

import qlease
from qlease.compiler.source import parse_source
from qlease.model.testbed import TestbedSpec
from qlease.sampler.circuit.exhaustion import ExhaustionCounter
from qlease.sampler.sampling import sample_counts
from tests.compiler.reference import QASM3
from tests.sampler.circuits import METHODS, assert_probabilities, assert_same_distribution, build_job

SPEC = TestbedSpec(processor_count=2, links=((0, 1),))
SHOTS = 4000


def append_trial(circuit, random, ancilla, is_clifford):
    """Entangle `ancilla` with the data qubits 2 and 3, and measure it. It is 1 with a probability of at most 1/2."""
    circuit.reset(ancilla)
    circuit.h(ancilla) if is_clifford else circuit.ry(random.uniform(0.8, 1.5), ancilla)
    for _ in range(3):
        first, second = random.sample([2, 3], 2)
        random.choice([circuit.h, circuit.s, circuit.x, circuit.sx if is_clifford else circuit.t])(first)
        random.choice([circuit.cx, circuit.cz])(random.choice([ancilla, second]), first)
    circuit.measure(ancilla, ancilla)


def create_random_circuit(random):
    circuit, is_clifford = QuantumCircuit(4, 4), random.random() < 0.3
    append_trial(circuit, random, 0, is_clifford)
    with circuit.while_loop((0, 1)):
        append_trial(circuit, random, 1, is_clifford)
        kind = random.choice(["while", "break", "continue", "for"])
        if kind == "while":
            with circuit.while_loop((1, 1)):
                append_trial(circuit, random, 1, is_clifford)
        elif kind == "for":
            with circuit.for_loop(range(3)):
                append_trial(circuit, random, 1, is_clifford)
                with circuit.if_test((1, 0)):
                    circuit.break_loop()
        else:
            with circuit.if_test((1, 1)):
                circuit.break_loop() if kind == "break" else circuit.continue_loop()
        append_trial(circuit, random, 0, is_clifford)
    circuit.measure([2, 3], [2, 3])
    return circuit


@pytest.mark.parametrize("seed", range(12))
def test_ideal_counts_match_aer(seed):
    circuit = create_random_circuit(Random(seed))
    # Aer has no bound. This one stops too few shots to change the comparison.
    options = {"max_iterations": 14, "shots": SHOTS, "ideal": True, "seed": seed, "processor_count": 2}
    counts = qlease.VirtualCluster(SPEC).submit(circuit, **options).result().counts
    simulator = AerSimulator(method="statevector", max_parallel_threads=1)
    expected = simulator.run(circuit, shots=SHOTS, seed_simulator=seed).result().get_counts()
    assert_same_distribution(counts, expected)


@pytest.mark.parametrize("method", METHODS)
def test_counter_has_the_geometric_distribution(method):
    loop = "uint[3] n = 0; while (true) { reset q; h q; bit e = measure q; if (e) break; n += 1; } c = bit[3](n);"
    circuit, exhaustion = parse_source(f"{QASM3}qubit q; bit[3] c; {loop}", max_iterations=7), ExhaustionCounter()
    assert circuit.operation_count > 21, "the counter must be stored in bits"
    counts = sample_counts(build_job(circuit, SHOTS, ideal=True), method, exhaustion=exhaustion)
    assert_probabilities(counts, {f"{count:03b}": 0.5 ** min(count + 1, 7) for count in range(8)})
    assert exhaustion.shot_count == counts["111"]


@pytest.mark.parametrize("gate", ["s", "t"])
@pytest.mark.parametrize("optimize", [False, True])
def test_skipped_iterations_add_no_error(gate, optimize):
    spec = replace(SPEC, initial_fidelity=0.7, one_qubit_gate_error=0.1, two_qubit_gate_error=0.1)
    body = f"x q[0]; h q[1]; {gate} q[1]; cx q[0], q[1]; cx q[1], q[2]; cx q[1], q[2]; e = measure q[0]; if (e) break;"
    source = f"{QASM3}qubit[3] q; bit e; bit[3] c; e = measure q[0]; while (e) {{ {body} }} c = measure q;"
    options = {"max_iterations": 12, "partition": [0, 0, 1], "optimize": optimize}
    status = qlease.VirtualCluster(spec).submit(source, shots=500, **options).result()
    assert (status.counts, status.estimated_fidelity) == ({"000 0": 500}, 1)


@pytest.mark.parametrize(
    "loop",
    [
        "if (e) { bool retry = true; while (retry) { x q[1]; retry = measure q[0]; } }",
        "for int i in [1:3] { if (e) { x q[1]; } else { break; } }",
        "for int i in [1:2] { if (e) { x q[1]; } if (i == 2 && e) { continue; } }",
    ],
)
def test_skipped_first_iteration_adds_no_error_unlike_a_plain_condition(loop):
    source = f"{QASM3}qubit[3] q; bit e; bit[2] c; e = measure q[0]; if (e) x q[2]; {loop} c = measure q[1:2];"
    cluster = qlease.VirtualCluster(replace(SPEC, one_qubit_gate_error=0.1))
    counts = cluster.submit(source, shots=SHOTS, max_iterations=3, seed=1).result().counts
    assert_probabilities(counts, {"00 0": 0.9, "10 0": 0.1})


@pytest.mark.parametrize("gate", ["z", "s", "t"])
def test_iteration_that_runs_has_its_errors_at_any_bound(gate):
    spec = replace(SPEC, one_qubit_gate_error=0.1, readout_error=0.2)
    loop = f"while (!e) {{ {gate} q[1]; bit unused = measure q[0]; if (unused || !unused) break; }}"
    source = f"{QASM3}qubit[2] q; bit e; bit c; {loop} c = measure q[1];"
    for max_iterations in (1, 20):
        handle = qlease.VirtualCluster(spec).submit(source, shots=SHOTS, max_iterations=max_iterations, seed=1)
        flip_probability = 0.1 * 0.8 + 0.9 * 0.2
        assert_probabilities(handle.result().counts, {"0 0": 1 - flip_probability, "1 0": flip_probability})


def test_qubits_relax_during_skipped_iterations():
    source = f"{QASM3}qubit q; bit e; bit c; x q; while (e) delay[10ms] q; c = measure q;"
    handle = qlease.VirtualCluster(replace(SPEC, t1_ms=100)).submit(source, shots=SHOTS, max_iterations=5, seed=1)
    assert_probabilities(handle.result().counts, {"1 0": math.exp(-0.5), "0 0": -math.expm1(-0.5)})
