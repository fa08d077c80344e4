"""The backend's translation stage accepts what Qiskit's own stage accepts."""

import pytest
from qiskit import QuantumCircuit, transpile

from qlease import QleaseBackend
from qlease.client import qiskit_backend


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
