"""The names of gates, parameters and registers, and the order of bits, change no result of a Qiskit circuit."""

import pickle

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm3, transpile
from qiskit.circuit import Clbit, Parameter
from qiskit.circuit.library import MCMTGate, PauliEvolutionGate, qaoa_ansatz, quantum_volume
from qiskit.primitives import PrimitiveJob
from qiskit.quantum_info import SparseObservable, SparsePauliOp, Statevector
from qiskit.synthesis import MatrixExponential
from qiskit_aer import AerSimulator

import qlease
from qlease.client.sources import load_source
from tests.analysis.circuits import TESTBED

pytestmark = pytest.mark.filterwarnings("ignore::scipy.sparse.SparseEfficiencyWarning")

SHOT_COUNT = 4000
ISING = SparsePauliOp(["ZZ", "XI", "IX"], [1, 0.8, 0.6])


@pytest.fixture
def cluster():
    return qlease.VirtualCluster(TESTBED, seed=1)


def check_distributions(cluster, circuit, rows=None, reference=None):
    measured = circuit.measure_all(inplace=False)
    if rows is None:
        rows, point_counts = [[]], [cluster.submit(measured, ideal=True, shots=SHOT_COUNT).result().counts]
    else:
        point_counts = cluster.submit_batch(measured, rows, ideal=True, shots=SHOT_COUNT).result().counts
    for row, counts in zip(rows, point_counts, strict=True):
        expected = Statevector((reference or circuit).assign_parameters(row)).probabilities_dict()
        assert {key: counts.get(key, 0) / SHOT_COUNT for key in expected} == pytest.approx(expected, abs=0.04)


def build_custom_gate(name, usage):
    first, second, angle = Parameter("a"), Parameter("b"), Parameter("g")
    body = QuantumCircuit(2, name=name, global_phase=first)
    body.ry(first, 0)
    body.crx(second, 0, 1)
    values = {first: 2 * angle, second: angle + 1}
    circuit = QuantumCircuit(3)
    circuit.h(2)
    if usage == "instruction":
        circuit.append(body.to_instruction(values), [1, 0])
    elif usage == "annotated":
        circuit.append(body.to_gate(values).control(annotated=True), [2, 1, 0])
    else:
        circuit.append(body.to_gate(values), [1, 0])
    circuit.h(2)
    return QuantumCircuit(3).compose(circuit.to_gate()) if usage == "nested" else circuit


@pytest.mark.parametrize("usage", ["gate", "instruction", "nested", "annotated"])
@pytest.mark.parametrize("name", ["rzz", "u", "cx", "measure", "barrier", "mcx", "unitary", "cost"])
def test_custom_gate_runs_as_defined_under_any_name(cluster, name, usage):
    circuit, reference = build_custom_gate(name, usage), build_custom_gate("cost", usage)
    check_distributions(cluster, circuit, [[0.4], [1.3]], reference)


def test_ansatz_that_was_loaded_from_openqasm(cluster):
    ansatz = qasm3.loads(qasm3.dumps(qaoa_ansatz(SparsePauliOp(["ZZI", "IZZ", "ZII"], [1, 0.7, 0.4]))))
    check_distributions(cluster, ansatz, [[0.4, 0.9], [1.1, 0.3]])


@pytest.mark.parametrize("name", ["true", "false", "c7"])
def test_parameter_and_register_may_be_named_like_a_literal(cluster, name):
    circuit = QuantumCircuit(2)
    circuit.rx(Parameter(name), 0)
    check_distributions(cluster, circuit, [[0], [2]])
    circuit = QuantumCircuit(QuantumRegister(2), register := ClassicalRegister(2, name))
    circuit.x(0)
    circuit.measure(0, 1)
    with circuit.if_test((register, 2)):
        circuit.x(1)
    circuit.measure(1, 0)
    assert cluster.submit(circuit, ideal=True, shots=4).result().counts == {"11": 4}


def test_equal_circuits_have_equal_sources():
    def build_circuit():
        circuit = QuantumCircuit(QuantumRegister(1), ClassicalRegister(1))
        with circuit.for_loop(range(2)) as index:
            circuit.rx(index, 0)
        return circuit

    assert load_source(build_circuit()) == load_source(build_circuit())


def test_keys_follow_the_order_of_the_bits_as_in_qiskit(cluster):
    bits = [Clbit() for _ in range(4)]
    registers = ClassicalRegister(name="a", bits=bits[:0:-1]), ClassicalRegister(name="b", bits=bits[:1])
    circuit = QuantumCircuit(QuantumRegister(4), bits, *registers)
    circuit.x([0, 1])
    circuit.measure(range(4), range(4))
    expected = AerSimulator().run(circuit, shots=4).result().get_counts()
    assert cluster.submit(circuit, ideal=True, shots=4).result().counts == expected
    circuit.add_bits([Clbit()])
    with pytest.raises(qlease.InvalidInputError, match="exactly one register"):
        cluster.submit(circuit)


def build_evolution(operator, **options):
    gate = PauliEvolutionGate(operator, 0.9, **options)
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.ry(0.7, circuit.qubits)
    circuit.append(gate, circuit.qubits)
    circuit.h(0)
    return circuit


@pytest.mark.parametrize(
    "circuit",
    [
        build_evolution(ISING, synthesis=MatrixExponential()),
        build_evolution(SparsePauliOp(["XX", "YY", "ZZ", "XI"], [1, 0.5, 0.3, 0])),
        build_evolution(SparseObservable.from_list([("0X", 1), ("1Z", 0.5)])),
        transpile(build_evolution(ISING), qlease.QleaseBackend()),
    ],
)
def test_pauli_evolution_matches_its_matrix(cluster, circuit):
    check_distributions(cluster, circuit)


@pytest.mark.parametrize("operator", [ISING, list(ISING), SparseObservable.from_list([("1X", 1), ("1Z", 0.5)])])
def test_default_trotter_step_is_refused_where_it_is_not_exact(operator):
    with pytest.raises(qlease.InvalidInputError, match="do not commute"):
        load_source(QuantumCircuit(2).compose(build_evolution(operator).to_gate()))


def test_trotter_step_is_refused_as_the_base_of_a_library_gate():
    gate = MCMTGate(PauliEvolutionGate(SparsePauliOp(["Z", "X"]), 1.5), 1, 1)
    with pytest.raises(qlease.InvalidInputError, match="do not commute"):
        load_source(QuantumCircuit(2).compose(gate))


@pytest.mark.parametrize("name", ["rotation", "h", "evolution"])
@pytest.mark.parametrize("control_state", [1, 3])
def test_base_of_a_library_gate_keeps_its_definition(cluster, name, control_state):
    body, circuit = QuantumCircuit(1, name=name, global_phase=0.7), QuantumCircuit(4)
    body.ry(2.5, 0)
    base_gate = PauliEvolutionGate(SparsePauliOp("Y"), 1.2) if name == "evolution" else body.to_gate()
    circuit.h([0, 1])
    circuit.append(MCMTGate(base_gate, 2, 2, ctrl_state=control_state), range(4))
    circuit.h(0)
    check_distributions(cluster, circuit)


@pytest.mark.parametrize("is_grouped", [True, False])
def test_estimator_measures_projectors(cluster, is_grouped):
    circuit = build_evolution(SparsePauliOp("XY"))
    observables = [SparseObservable(label) for label in ("-Z", "11", "r+")]
    estimator = qlease.EstimatorV2(qlease.QleaseBackend(cluster), options={"abelian_grouping": is_grouped}, ideal=True)
    expected = [
        Statevector(circuit).expectation_value(SparsePauliOp.from_sparse_observable(item)) for item in observables
    ]
    actual = estimator.run([(circuit, observables)], precision=0.01).result()[0].data.evs
    assert actual == pytest.approx(np.real(expected), abs=0.04)


def test_unitaries_always_export_to_the_same_three_entangling_gates():
    circuit = quantum_volume(4, seed=1)
    (source,) = {load_source(circuit) for _ in range(10)}
    assert source.count("\ncx ") == 3 * len(circuit)


def test_primitives_keep_their_input_as_it_was_at_the_call(cluster, monkeypatch):
    monkeypatch.setattr(PrimitiveJob, "_submit", lambda job: None)
    circuit, values, backend = QuantumCircuit(2, 1), np.array([[np.pi]]), qlease.QleaseBackend(cluster, ideal=True)
    circuit.rx(Parameter("a"), 0)
    jobs = [qlease.EstimatorV2(backend).run([(circuit, "IZ", values)])]
    circuit.measure(0, 0)
    jobs.append(qlease.SamplerV2(backend).run([(circuit, values)], shots=4))
    circuit.reset(0)
    circuit.measure(0, 0)
    values[:] = 0
    backend.set_options(processor_count=1000)
    monkeypatch.undo()
    for job in jobs:
        job._submit()
    assert jobs[0].result()[0].data.evs == [-1]
    assert pickle.loads(pickle.dumps(jobs[1])).result()[0].data.c.get_counts() == {"1": 4}


def test_delay_may_depend_on_a_loop_variable_or_a_parameter_inside_a_block(cluster):
    circuit, duration = QuantumCircuit(2, 1), Parameter("t")
    with circuit.for_loop(range(1, 3)) as index:
        circuit.delay(index, 0, "us")
    with circuit.if_test((0, 0)):
        circuit.delay(duration, 1, "us")
    circuit.measure(0, 0)
    job = qlease.QleaseBackend(cluster, ideal=True).run(
        circuit, parameter_binds=[{duration: [10, 900]}], processor_count=1
    )
    short, long = (program.last_status.physical_time_s for program in job.programs)
    assert short < 0.0009 <= long
