"""The backend's translation stage accepts what Qiskit's own stage accepts."""

import io

import pytest
from qiskit import QuantumCircuit, qasm3, qpy, transpile
from qiskit.circuit import AnnotatedOperation, Parameter, PowerModifier
from qiskit.circuit.library import PauliEvolutionGate, RXXGate, UnitaryGate, real_amplitudes
from qiskit.quantum_info import Operator, SparsePauliOp
from qiskit.synthesis import SuzukiTrotter

from qlease import QleaseBackend
from qlease.client.qiskit import backend as qiskit_backend
from qlease.client.qiskit.source import export_circuit
from qlease.model.errors import InvalidInputError
from tests.expected_failures import expect_error

TROTTER_STEP = PauliEvolutionGate(SparsePauliOp(["ZZ", "XI", "IX", "II"], [1, 0.5, 0.3, 0.2]), 0.7)
MODIFIERS = {
    "control": lambda gate: gate.control(1, annotated=True),
    "open_controls": lambda gate: gate.control(3, ctrl_state=2, annotated=True),
    "inverse": lambda gate: gate.inverse(annotated=True),
    "power": lambda gate: gate.power(-3, annotated=True),
    "controlled_root": lambda gate: gate.power(0.5, annotated=True).control(1),
}


def build_circuit(*operations):
    circuit = QuantumCircuit(operations[0].num_qubits)
    for operation in operations:
        circuit.append(operation, circuit.qubits)
    return circuit


def transpile_for_backend(circuit, optimization_level=2):
    return transpile(circuit, QleaseBackend(testbed="small"), optimization_level=optimization_level)


def test_root_of_an_evolution_follows_its_synthesis_without_transpile():
    gate = PauliEvolutionGate(SparsePauliOp(["XX", "ZI"], [0.9, 0.8]), 2.5, synthesis=SuzukiTrotter(reps=2))
    exported = qasm3.loads(export_circuit(build_circuit(AnnotatedOperation(gate, PowerModifier(0.5)))))
    assert Operator(exported).equiv(Operator(gate.definition).power(0.5))


@pytest.mark.filterwarnings("ignore:Providing `coupling_map`")
@pytest.mark.parametrize("is_installed", [True, False])
@pytest.mark.parametrize("optimization_level", range(4))
def test_clifford_t_basis_has_the_translation_of_qiskit(optimization_level, is_installed, monkeypatch):
    if not is_installed:
        monkeypatch.setattr(qiskit_backend, "list_stage_plugins", lambda stage_name: [])
    circuit = QuantumCircuit(7)
    circuit.mcx([0, 1, 2, 3], 4)
    circuit.rz(0.3, 0)
    options = {
        "basis_gates": ["h", "s", "sdg", "t", "tdg", "cx", "x"],
        "optimization_level": optimization_level,
        "qubits_initially_zero": False,
        "seed_transpiler": 1,
    }
    assert transpile(circuit, QleaseBackend(testbed="small"), **options) == transpile(circuit, **options)


@pytest.mark.parametrize("optimization_level", range(4))
@pytest.mark.parametrize("name", MODIFIERS)
def test_annotated_evolution_becomes_one_trotter_step(name, optimization_level):
    circuit = build_circuit(MODIFIERS[name](build_circuit(TROTTER_STEP).to_gate()))
    exported = qasm3.loads(export_circuit(transpile_for_backend(circuit, optimization_level)))
    assert Operator(exported).equiv(Operator(MODIFIERS[name](TROTTER_STEP.definition.to_gate())))


@pytest.mark.parametrize("optimization_level", range(4))
@pytest.mark.parametrize("name", ["control", "open_controls", "inverse", "power"])
def test_annotated_gate_in_a_block_is_serializable(name, optimization_level):
    ansatz = real_amplitudes(2, reps=1, name="swap")
    body, values = build_circuit(MODIFIERS[name](ansatz.to_gate())), [0.1, 0.2, 0.3, 0.4]
    circuit = QuantumCircuit(body.num_qubits, 1)
    circuit.if_test((0, 0), body, circuit.qubits, [])
    qpy.dump(transpile_for_backend(circuit, optimization_level), stream := io.BytesIO())
    loaded = qpy.load(io.BytesIO(stream.getvalue()))[0].assign_parameters(values)
    actual = qasm3.loads(qasm3.dumps(body.copy_empty_like().compose(loaded.data[0].operation.blocks[0])))
    assert Operator(actual).equiv(Operator(MODIFIERS[name](ansatz.assign_parameters(values).to_gate())))


def test_annotated_power_is_optimized():
    gate = real_amplitudes(2, reps=1).assign_parameters([0.1, 0.2, 0.3, 0.4]).to_gate()
    assert len(export_circuit(transpile_for_backend(build_circuit(gate.power(256, annotated=True)))).splitlines()) < 50


def test_annotated_root_with_an_unbound_parameter_is_expanded_by_the_export():
    transpiled = transpile_for_backend(
        build_circuit(build_circuit(RXXGate(Parameter("angle"))).to_gate().power(0.5, annotated=True))
    )
    assert Operator(qasm3.loads(export_circuit(transpiled.assign_parameters([0.6])))).equiv(RXXGate(0.3))


@expect_error("transpile keeps an annotated gate that has a matrix", InvalidInputError, "one Trotter step")
def test_annotated_evolution_beside_a_matrix_is_accepted():
    gate = build_circuit(TROTTER_STEP, UnitaryGate(RXXGate(0.3))).to_gate().control(1, annotated=True)
    assert "cx" in export_circuit(transpile_for_backend(build_circuit(gate)))


@expect_error("transpile keeps an annotated matrix", qasm3.QASM3ExporterError, "non-unitary subroutine calls")
def test_annotated_matrix_is_serializable():
    circuit = build_circuit(UnitaryGate(RXXGate(0.3)).control(1, annotated=True))
    assert Operator(qasm3.loads(qasm3.dumps(transpile_for_backend(circuit)))).equiv(Operator(circuit))


def test_annotated_evolution_uses_its_synthesis_instead_of_a_cached_definition():
    gate = TROTTER_STEP.copy()
    gate.definition, gate.synthesis = TROTTER_STEP.definition, SuzukiTrotter(reps=2)
    transpiled = transpile_for_backend(build_circuit(build_circuit(gate).to_gate().inverse(annotated=True)))
    assert Operator(transpiled).equiv(gate.synthesis.synthesize(gate).inverse())


def test_annotated_control_of_an_evolution_with_barriers():
    actual, expected = (
        PauliEvolutionGate(TROTTER_STEP.operator, 0.7, synthesis=SuzukiTrotter(reps=2, insert_barriers=has_barriers))
        for has_barriers in (True, False)
    )
    transpiled = transpile_for_backend(build_circuit(build_circuit(actual).to_gate().control(1, annotated=True)))
    assert Operator(transpiled).equiv(expected.definition.control(1, annotated=False))
