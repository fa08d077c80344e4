"""Pair noise, residual corrections and declared channels against their closed forms."""

import pytest

from qlease.model.circuit import Condition, Gate, NoiseChannel
from qlease.sampler.sampling import sample_counts
from tests.sampler.circuits import METHODS, Operation, assert_probabilities, build_circuit, build_job, measure_qubits

# The key that each residual value gives in `build_probe`.
RESIDUAL_KEYS = {Gate.CX: ("0000", "0100", "0010", "0110"), Gate.CZ: ("0000", "0100", "1000", "1100")}
PROBE_OPERATION = 5


def build_probe(gate):
    """Return a circuit whose key identifies the Pauli error after a remote `gate`.

    Qubits 0 and 1 are each half of a Bell pair. Bits 0 and 1 show their X errors, and bits 2 and 3 their Z errors.
    """
    bell_pairs = [(Gate.H, 2), (Gate.CX, 2, 0), (Gate.H, 3), (Gate.CX, 3, 1)]
    return build_circuit([*bell_pairs, (gate, 0, 1), (gate, 0, 1), *reversed(bell_pairs), *measure_qubits(4)])


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("gate", [Gate.CX, Gate.CZ])
class TestRemoteGate:
    @pytest.mark.parametrize("fidelity", [0.25, 0.91])
    def test_werner_channel_has_three_equal_errors(self, gate, method, fidelity):
        counts = sample_counts(build_job(build_probe(gate), 20_000, [(0, PROBE_OPERATION, 0, fidelity)]), method)
        assert_probabilities(counts, dict.fromkeys(RESIDUAL_KEYS[gate], (1 - fidelity) / 3) | {"0000": fidelity})

    @pytest.mark.parametrize("residual", range(4))
    def test_ideal_keeps_the_residual_and_drops_the_noise(self, gate, method, residual):
        job = build_job(build_probe(gate), 100, [(0, PROBE_OPERATION, residual, 0.5)], ideal=True)
        assert sample_counts(job, method) == {RESIDUAL_KEYS[gate][residual]: 100}

    def test_each_execution_has_its_own_residual(self, gate, method):
        records = [(execution, PROBE_OPERATION, execution, 1.0) for execution in range(4)]
        counts = sample_counts(build_job(build_probe(gate), 42, records, executions=4), method)
        assert counts.keys() == set(RESIDUAL_KEYS[gate])
        assert sorted(counts.values()) == [10, 10, 11, 11]

    def test_each_execution_has_its_own_fidelity(self, gate, method):
        records = [(execution, PROBE_OPERATION, 0, 0.4 if execution % 4 == 0 else 1) for execution in range(8000)]
        counts = sample_counts(build_job(build_probe(gate), 16_000, records, executions=8000), method)
        assert_probabilities(counts, dict.fromkeys(RESIDUAL_KEYS[gate], 0.05) | {"0000": 0.85})


@pytest.mark.parametrize("method", METHODS)
def test_components_of_one_shot_share_an_execution(method):
    phase = Gate.S if method == "stabilizer" else Gate.T
    circuit = build_circuit([(Gate.CX, 0, 1), (Gate.CX, 2, 3), (phase, 0), (phase, 2), *measure_qubits(4)])
    records = [(execution, operation, 2 * execution, 1.0) for execution in (0, 1) for operation in (0, 1)]
    assert sample_counts(build_job(circuit, 100, records, executions=2), method) == {"0000": 50, "1010": 50}


@pytest.mark.parametrize("method", METHODS)
def test_skipped_remote_gate_adds_no_error(method):
    remote_gate = Operation(Gate.CX, 1, 2, condition=Condition("equals", (0,), (1,)))
    circuit = build_circuit([(Gate.H, 0), (Gate.MEASURE, 0, -1, 0), remote_gate, *measure_qubits(3)[1:]])
    counts = sample_counts(build_job(circuit, 2000, [(0, 2, 2, 1.0)]), method)
    assert_probabilities(counts, {"000": 0.5, "101": 0.5})


@pytest.mark.parametrize("method", METHODS)
def test_declared_channels_apply_at_their_position_when_ideal(method):
    flips = (0.0,) * 3 + (0.9,) + (0.0,) * 11
    channels = [
        NoiseChannel(0, (0,), (0.1, 0.15, 0.3)),
        NoiseChannel(1, (1, 0), flips),
        NoiseChannel(2, (1,), (1, 0, 0)),
    ]
    counts = sample_counts(build_job(build_circuit(measure_qubits(2), channels=channels), 20_000, ideal=True), method)
    assert_probabilities(counts, {"00": 0.075, "01": 0.025, "10": 0.675, "11": 0.225})


def test_noise_accumulates_over_many_gates_and_batches():
    gate_count, fidelity, shots = 3000, 0.9998, 30_000
    circuit = build_circuit([(Gate.CX, 0, 1)] * gate_count + measure_qubits(2))
    counts = sample_counts(build_job(circuit, shots, [(0, index, 0, fidelity) for index in range(gate_count)]))
    flip_probability = (1 - ((4 * fidelity - 1) / 3) ** gate_count) / 2
    assert sum(counts.values()) == shots
    assert_probabilities(counts, {"00": 1 - flip_probability, "10": flip_probability})
