"""Equal runs scatter as their stated error says. Every run is seeded, and on the virtual clock."""

import msgspec
import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparsePauliOp

import qlease
from qlease.analysis.sweep import run_sweep
from qlease.analysis.virtual import VirtualCluster
from qlease.client.qiskit import estimation
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS, LinkOverride, ProcessorOverride, TestbedSpec

REPETITION_COUNT = 40
MAX_SCATTER_FACTOR = 1.5
# A qubit with T2 = 20 ms waits 10 ms for a pair on average.
SLOW_LINK = TestbedSpec(
    processor_count=2, links=((0, 1),), success_probability=0.01, coordinator_round_trip_ms=(2, 2), t2_ms=20
)
# One execution would scatter too much in each case but `superconducting`, whose waits are fixed.
CASES = {
    "reference": ("reference", [0, 6], 4096),
    "trapped-ion": ("trapped-ion", [0, 6], 1024),
    "superconducting": ("superconducting", [0, 1], 1024),
    "slow link": (SLOW_LINK, [0, 1], 64),
}


def build_bell_pair():
    """The parameter has no effect at 0. It lets the points of one pub serve as repetitions."""
    circuit = QuantumCircuit(2)
    circuit.ry(Parameter("angle"), 1)
    circuit.h(0)
    circuit.cx(0, 1)
    return circuit


def measure_in_x_basis(circuit):
    circuit = circuit.copy()
    circuit.h(circuit.qubits)
    circuit.measure_all()
    return circuit


def compute_parity(counts):
    return sum(count * (-1) ** key.count("1") for key, count in counts.items()) / sum(counts.values())


def assert_scatter_matches(values, error):
    assert 1 / MAX_SCATTER_FACTOR < np.std(values, ddof=1) / error < MAX_SCATTER_FACTOR


def assert_scatter_is_binomial(all_counts, shots):
    assert {sum(counts.values()) for counts in all_counts} == {shots}
    parities = list(map(compute_parity, all_counts))
    assert_scatter_matches(parities, np.sqrt((1 - np.mean(parities) ** 2) / shots))


def create_backend(testbed, **options):
    return qlease.QleaseBackend(VirtualCluster(testbed), seed_simulator=1, **options)


@pytest.mark.parametrize(("testbed", "partition", "shots"), CASES.values(), ids=CASES)
def test_counts_have_their_binomial_error(testbed, partition, shots):
    cluster, circuit = VirtualCluster(testbed, seed=1), measure_in_x_basis(build_bell_pair()).assign_parameters([0])
    jobs = [cluster.submit(circuit, partition=partition, pinned=True, shots=shots) for _ in range(REPETITION_COUNT)]
    assert_scatter_is_binomial([job.result().counts for job in jobs], shots)


@pytest.mark.parametrize(
    ("fields", "hop_count", "shots", "options"),
    [
        ({"memory_coherence_ms": 100}, 1, 1024, {"purification_rounds": 2}),
        ({"t2_ms": 400}, 2, 128, {"cutoff_ms": 0.01}),
    ],
)
def test_counts_have_their_binomial_error_with_retries_and_rounds(fields, hop_count, shots, options):
    testbed = TestbedSpec(3, ((0, 1), (1, 2)), coordinator_round_trip_ms=(2, 2), **fields)
    cluster, circuit = VirtualCluster(testbed, seed=1), measure_in_x_basis(build_bell_pair()).assign_parameters([0])
    options = {"partition": [0, hop_count], "pinned": True, "shots": shots, **options}
    results = [cluster.submit(circuit, **options).result() for _ in range(REPETITION_COUNT)]
    assert_scatter_is_binomial([result.counts for result in results], shots)


@pytest.mark.parametrize(
    ("fields", "options"),
    [
        ({"processor_overrides": (ProcessorOverride(1, data_qubits=0),), "links": ((0, 1), (1, 2))}, {}),
        ({"link_overrides": (LinkOverride((0, 2), initial_fidelity=0.7),)}, {"partition": [0, 2], "pinned": True}),
    ],
    ids=["repeater", "poor link"],
)
def test_counts_have_their_binomial_error_on_a_route_that_the_scheduler_lengthens(fields, options):
    testbed = TestbedSpec(3, **{"links": ((0, 1), (1, 2), (0, 2)), "memory_coherence_ms": 10, **fields})
    cluster, circuit = VirtualCluster(testbed, seed=1), measure_in_x_basis(build_bell_pair()).assign_parameters([0])
    results = [cluster.submit(circuit, shots=64, **options).result() for _ in range(REPETITION_COUNT)]
    assert all(result.consumed_pair_count == 2 * result.executions for result in results)
    assert_scatter_is_binomial([result.counts for result in results], 64)


@pytest.mark.parametrize("policy", ["reserve-ahead", "greedy"])
def test_concurrent_gates_get_the_executions_that_their_recorded_fidelities_need(policy):
    circuit = QuantumCircuit(16)
    circuit.cx(range(8), range(8, 16))
    circuit.measure_all()
    cluster = VirtualCluster(TestbedSpec(3, ((0, 1), (1, 2))), settings=Settings(policy=policy), seed=1)
    record = cluster.submit(circuit, partition=[0] * 8 + [2] * 8, pinned=True, shots=20_000).fetch_record()
    # The statistic is whether a shot has no pair error.
    fidelities = record.result_table.to_pandas().groupby("execution")["fidelity"].prod()
    correlation = fidelities.var() / (fidelities.mean() * (1 - fidelities.mean()))
    assert 1.1 < 1 + correlation * (20_000 / len(fidelities) - 1) < 1.6


@pytest.mark.parametrize(("testbed", "partition", "shots"), CASES.values(), ids=CASES)
def test_sampler_shots_have_their_binomial_error(testbed, partition, shots):
    sampler = qlease.SamplerV2(create_backend(testbed, partition=partition, pinned=True))
    pub = (measure_in_x_basis(build_bell_pair()), np.zeros((REPETITION_COUNT, 1)))
    (result,) = sampler.run([pub], shots=shots).result()
    assert_scatter_is_binomial([result.data.meas.get_counts(index) for index in range(REPETITION_COUNT)], shots)
    assert result.metadata["executions"] >= result.metadata["rounds"]


@pytest.mark.parametrize(("testbed", "partition", "shots"), CASES.values(), ids=CASES)
def test_estimator_meets_its_precision_with_true_errors(testbed, partition, shots):
    estimator = qlease.EstimatorV2(create_backend(testbed, partition=partition, pinned=True))
    precision = shots**-0.5
    (result,) = estimator.run(
        [(build_bell_pair(), "XX", np.zeros((REPETITION_COUNT, 1)))], precision=precision
    ).result()
    assert_scatter_matches(result.data.evs, result.data.stds.mean())
    assert result.data.stds.max() <= precision * 1.0001


def test_estimator_errors_include_the_scatter_of_explicit_executions():
    estimator = qlease.EstimatorV2(create_backend(SLOW_LINK, executions=4))
    results = estimator.run([(build_bell_pair(), "XX", [0])] * REPETITION_COUNT, precision=0.01).result()
    assert_scatter_matches([result.data.evs for result in results], np.mean([result.data.stds for result in results]))
    assert {(result.metadata["executions"], result.metadata["shots"]) for result in results} == {(4, 10_000)}


def test_estimator_adds_rounds_if_placements_differ():
    class AlternatingCluster(VirtualCluster):
        """Stands in for a load that moves every second program to the poor link."""

        program_count = 0

        def submit(self, circuit, **options):
            self.program_count += 1
            return super().submit(circuit, partition=[1, 2 * (self.program_count % 2)], pinned=True)

    poor_link = LinkOverride((1, 2), initial_fidelity=0.8)
    testbed = TestbedSpec(processor_count=3, links=((0, 1), (1, 2)), link_overrides=(poor_link,))
    estimator = qlease.EstimatorV2(qlease.QleaseBackend(AlternatingCluster(testbed)), seed=1)
    (result,) = estimator.run([(build_bell_pair(), "XX", [0])], precision=0.03).result()
    # The two links give 0.985 and 0.733.
    assert result.metadata["rounds"] >= (0.126 / 0.03) ** 2 * 0.8
    assert 0.025 < result.data.stds <= 0.03
    assert result.data.evs == pytest.approx(0.859, abs=0.04)


def test_jobs_with_adjacent_seeds_share_no_round():
    class RecordingCluster(VirtualCluster):
        def submit(self, circuit, **options):
            seeds.append(circuit.seed)
            return super().submit(circuit)

    seeds, backend = [], qlease.QleaseBackend(RecordingCluster("superconducting"))
    for seed in (1, 2, 1):
        qlease.SamplerV2(backend, seed=seed).run([(measure_in_x_basis(build_bell_pair()), [0])], shots=4).result()
    assert len(set(seeds)) == 8
    assert seeds[:4] == seeds[8:]


@pytest.mark.parametrize(
    ("is_entangled", "labels", "shot_deviation"),
    [
        (False, [("Z", [qubit], 1) for qubit in range(16)], 4),
        (True, [("Z", [qubit], 1) for qubit in range(16)], 16),
        (True, [("Z", [0], 1), ("Z", [1], -1)], 0),
        (False, [("Z", [0], 3), ("Y", [0], 4), ("", [], 7)], 5),
    ],
    ids=["independent terms", "correlated terms", "cancelling terms", "two groups"],
)
def test_error_of_a_sum_follows_the_covariance_of_its_terms(is_entangled, labels, shot_deviation):
    circuit = QuantumCircuit(16)
    circuit.h(0 if is_entangled else range(16))
    if is_entangled:
        circuit.cx(0, range(1, 16))
    estimator = qlease.EstimatorV2(create_backend("small", ideal=True))
    (result,) = estimator.run([(circuit, SparsePauliOp.from_sparse_list(labels, 16))], precision=1 / 64).result()
    assert result.data.stds == pytest.approx(shot_deviation / 64, rel=0.05)
    assert [result.metadata[key] for key in ("shots", "executions", "rounds")] == [4096, 1, 1]


def test_default_primitive_is_one_program_of_one_execution_on_reference():
    (result,) = qlease.EstimatorV2(create_backend("reference")).run([(build_bell_pair(), "XX", [0])]).result()
    assert [result.metadata[key] for key in ("shots", "executions", "rounds")] == [4096, 1, 1]


def test_backend_result_states_the_executions_of_each_point():
    circuit = measure_in_x_basis(build_bell_pair())
    job = create_backend(SLOW_LINK).run(circuit, shots=10, parameter_binds=[{circuit.parameters[0]: [0, 0, 0]}])
    assert [result.metadata["executions"] for result in job.result().results] == [5, 5, 5]


def test_sweep_interval_is_that_of_binomial_counts():
    testbed = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], success_probability=0.01)
    circuit, shots = measure_in_x_basis(build_bell_pair()).assign_parameters([0]), 64
    functions = {"parity": compute_parity}
    result = run_sweep(
        circuit, {"t2_ms": [20]}, testbed=testbed, seeds=30, process_count=1, functions=functions, shots=shots, seed=1
    )
    (row,) = result.summary.to_dict("records")
    # The 97.5th percentile of Student's distribution is 2.045 for 30 seeds.
    expected = 2.045 * np.sqrt((1 - row["parity"] ** 2) / shots / 30)
    assert 1 / MAX_SCATTER_FACTOR < row["parity_ci"] / expected < MAX_SCATTER_FACTOR


@pytest.mark.parametrize(
    ("noise", "submission_count"), [({"readout_error": 0.05}, 1), ({"one_qubit_gate_error": 0.1}, 3)]
)
def test_groups_share_one_circuit_only_if_that_adds_no_noise(noise, submission_count, monkeypatch):
    circuit, angle = QuantumCircuit(3), Parameter("angle")
    circuit.ry(angle, 0)
    circuit.cx(0, 1)
    circuit.s(1)
    observables = [[SparsePauliOp(label)] for label in ("IIZ", "IZZ", "IYX", "IXY")]
    cluster, submissions = qlease.VirtualCluster("small", seed=1), []
    submit_batch = cluster.submit_batch
    monkeypatch.setattr(cluster, "submit_batch", lambda item, **_: submissions.append(item) or submit_batch(item))

    def estimate():
        estimator = qlease.EstimatorV2(qlease.QleaseBackend(cluster), noise=noise, default_precision=0.005)
        return estimator.run([(circuit, observables, [[0.4], [2.0]])]).result()[0].data

    shared = estimate()
    assert len(submissions) == submission_count
    monkeypatch.setattr(estimation, "_MAX_SWEPT_QUBIT_COUNT", 0)
    separate = estimate()
    assert np.abs(shared.evs).min() > 0.1
    assert (np.abs(shared.evs - separate.evs) < 4 * np.hypot(shared.stds, separate.stds)).all()
    assert shared.stds == pytest.approx(separate.stds, rel=0.05)
