"""The PennyLane device gives the results of `default.qubit`."""

import numpy as np
import pytest

import qlease
from tests.client.libraries.distributions import SHOTS

qml = pytest.importorskip("pennylane")

WIRES = ["b", 0, "a"]


@pytest.fixture
def device(cluster):
    return qml.device("qlease.qubit", wires=WIRES, cluster=cluster, ideal=True, seed=1)


def prepare_state(angle):
    qml.StatePrep(np.array([0.6, 0, 0.48j, 0.64]), ["a", 0])
    qml.RY(angle, "b")
    qml.Identity(WIRES)
    qml.IsingXY(0.7, ["b", "a"])
    qml.ctrl(qml.Rot(0.3, 1.1, -0.5, 0), control=["a", "b"], control_values=[0, 1])
    qml.adjoint(qml.SX("a"))


def assert_same_results(device, function, *arguments, **options):
    actual = qml.QNode(function, device, shots=SHOTS, **options)(*arguments)
    expected = qml.QNode(function, qml.device("default.qubit"))(*arguments)
    assert np.shape(actual) == np.shape(expected)
    assert np.array(actual) == pytest.approx(np.array(expected), abs=0.035)


@pytest.mark.parametrize(
    "measure",
    [
        lambda: qml.probs(["a", "b"]),
        lambda: qml.probs(op=qml.Y(0) @ qml.X("a")),
        lambda: [qml.expval(item) for item in (qml.X("a"), qml.X("a") @ qml.Y(0), qml.Z("a"), qml.I("a") @ qml.Y(0))],
        lambda: qml.expval(qml.Hamiltonian([0.5, -0.3, 2], [qml.X("b") @ qml.X("a"), qml.Y("a"), qml.I(0)])),
        lambda: [qml.expval(qml.Hermitian(np.array([[1, 0.5j], [-0.5j, 0]]), "a")), qml.var(qml.H("a"))],
        lambda: [qml.expval(qml.Projector([0, 1], ["a", "b"])), qml.var(-0.5 * qml.Y("b"))],
    ],
)
def test_measurement_matches_default_qubit(device, measure):
    assert_same_results(device, lambda: (prepare_state(0.9), measure())[1])


def test_samples_follow_the_wires_and_the_shot_vector(device):
    @qml.qnode(device, shots=[3, 5])
    def run_circuit():
        qml.X("a")
        return qml.sample(), qml.counts(wires=["a", "b"])

    (first_samples, first_counts), (second_samples, second_counts) = run_circuit()
    assert (first_samples.tolist(), second_samples.tolist()) == ([[0, 0, 1]] * 3, [[0, 0, 1]] * 5)
    assert (first_counts, second_counts) == ({"10": 3}, {"10": 5})


def test_parameters_are_broadcast_and_differentiated(device):
    def measure_energy(angle):
        prepare_state(angle)
        return qml.expval(qml.Z("b"))

    assert_same_results(device, measure_energy, np.array([0.2, 1.4, 2.9]))
    angle = qml.numpy.array(0.9, requires_grad=True)
    expected = qml.grad(qml.QNode(measure_energy, qml.device("default.qubit")))(angle)
    assert abs(expected) > 0.1
    assert qml.grad(qml.QNode(measure_energy, device, shots=SHOTS))(angle) == pytest.approx(expected, abs=0.03)


def test_measured_bit_conditions_a_decomposed_gate(device):
    def run_circuit():
        prepare_state(0.9)
        qml.cond(qml.measure("a"), qml.IsingYY)(1.3, ["b", 0])
        return qml.probs(["b", 0])

    assert_same_results(device, run_circuit)
    assert len(next(iter(device.programs[0].result().counts)).split()) == 2


def test_unexported_condition_needs_deferred_measurements(cluster):
    def run_circuit():
        qml.RX(1.0, 0)
        qml.cond(~qml.measure(0, reset=True), qml.X)(1)
        return qml.probs([0, 1])

    device = qml.device("qlease.qubit", cluster=cluster, ideal=True, seed=1)
    with pytest.raises(qlease.InvalidInputError, match='mcm_method="deferred"'):
        qml.QNode(run_circuit, device, shots=10)()
    assert_same_results(device, run_circuit, mcm_method="deferred")


def test_options_reach_the_program_and_the_seed_repeats_it():
    def sample_bits():
        options = {"partition": [0, 1], "noise": {"initial_fidelity": 0.25}, "seed": 3}
        device = qml.device("qlease.qubit", wires=2, cluster=qlease.VirtualCluster("small"), **options)
        return qml.QNode(lambda: (qml.CNOT([0, 1]), qml.sample(wires=1))[1], device, shots=1000)()

    assert sample_bits().mean() == pytest.approx(0.5, abs=0.06)
    assert (sample_bits() == sample_bits()).all()


class PostselectingTemplate(qml.operation.Operation):
    @staticmethod
    def compute_decomposition(wires):
        return qml.measure(wires, postselect=1).measurements


@pytest.mark.parametrize(
    ("function", "shots", "message"),
    [
        (lambda: qml.expval(qml.Z(0)), None, "[Aa]nalytic"),
        (lambda: qml.state(), 10, "not accepted"),
        (lambda: (qml.BitFlip(0.1, 0), qml.sample())[1], 10, "BitFlip"),
        (lambda: (qml.measure(0, postselect=0), qml.sample())[1], 10, "postselection"),
        (lambda: (PostselectingTemplate(0), qml.sample())[1], 10, "PostselectingTemplate.*postselection"),
        (lambda: qml.expval(qml.measure(0)), 10, "mid-circuit"),
    ],
)
def test_unsupported_circuit_is_refused(device, function, shots, message):
    with pytest.raises((qlease.InvalidInputError, qml.exceptions.DeviceError), match=message):
        qml.QNode(function, device, shots=shots)()


def test_sum_in_one_basis_needs_one_program_without_two_qubit_gates(device):
    energy = qml.X("b") @ qml.Z(0) + 2 * qml.Z(0) @ qml.Z("a")

    @qml.qnode(device, shots=[40, 60])
    def measure_energy():
        qml.H("b")
        qml.X("a")
        return qml.var(energy), qml.counts(energy, all_outcomes=True), qml.expval(energy)

    assert measure_energy() == tuple((0, {3: 0, 1: 0, -1: shots, -3: 0}, -1) for shots in (40, 60))
    (program,) = device.programs
    assert set(program.fetch_results(["name"])["name"]) == {"h", "x", "measure"}


def test_refusal_is_an_error_of_qlease_and_of_pennylane(device):
    def run_circuit():
        qml.cond(qml.measure(0) & qml.measure("a"), qml.X)("b")
        return qml.probs("b")

    with pytest.raises(qlease.InvalidInputError, match=r"Conditional\(PauliX\).*deferred") as information:
        qml.QNode(run_circuit, device, shots=10)()
    assert isinstance(information.value, qml.exceptions.DeviceError)
    with pytest.raises(qlease.InvalidInputError, match="not found on the device") as information:
        qml.QNode(lambda: qml.probs(7), device, shots=10)()
    assert isinstance(information.value, qml.exceptions.WireError)
