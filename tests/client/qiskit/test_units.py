"""The unit of an operator's coefficients changes no result."""

import itertools

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp

import qlease
from qlease.client.qiskit_definitions import _do_terms_commute
from qlease.client.sources import load_source
from tests.analysis.circuits import TESTBED


@pytest.fixture
def backend():
    return qlease.QleaseBackend(qlease.VirtualCluster(TESTBED, seed=1), ideal=True)


@pytest.mark.parametrize("scale", [5e-5, 1e-24, 1e12])
def test_noncommuting_projector_is_refused_in_any_unit(scale):
    gate = PauliEvolutionGate(SparseObservable.from_list([("1", 2 * scale), ("X", scale)]), 2 / scale)
    with pytest.raises(qlease.InvalidInputError, match="do not commute"):
        load_source(QuantumCircuit(1).compose(gate))


@pytest.mark.parametrize("scale", [1e-9, 1e9 / 7])
def test_commutation_matches_the_matrices(scale):
    observables = [SparseObservable("".join(label)) for label in itertools.product("IXYZ01+r", repeat=2)]
    terms = [((item * scale)[0], SparsePauliOp.from_sparse_observable(item).to_matrix()) for item in observables]
    for (first, left), (second, right) in itertools.combinations(terms, 2):
        assert _do_terms_commute([first, second]) == np.allclose(left @ right, right @ left), (first, second)


@pytest.mark.parametrize("scale", [1e-12, 1e-15, 1e-24])
def test_unbound_time_keeps_a_small_coefficient(backend, scale):
    circuit = QuantumCircuit(1).compose(PauliEvolutionGate(SparsePauliOp("X", scale), Parameter("time")))
    result = qlease.EstimatorV2(backend).run([(circuit, "Z", [[0], [np.pi / 2 / scale]])]).result()
    assert result[0].data.evs.tolist() == [1, -1]


@pytest.mark.parametrize("scale", [1, 6e-9, 1e-24])
@pytest.mark.parametrize(
    "build_observable",
    [dict, SparsePauliOp.from_list, SparseObservable.from_list, lambda terms: {Pauli(k): v for k, v in terms}],
)
def test_estimator_keeps_small_terms(backend, build_observable, scale):
    observable = build_observable([("IZ", 2 * scale), ("ZI", scale)])
    circuit = QuantumCircuit(2)
    circuit.x(1)
    scalar, array = qlease.EstimatorV2(backend).run([(circuit, observable), (circuit, [[observable, "ZZ"]])]).result()
    assert (scalar.data.evs.tolist(), array.data.evs.tolist()) == (scale, [[scale, -1]])


@pytest.mark.parametrize(
    ("observable", "message"),
    [
        ({"Z": 2e-8, "X": 9e-9j}, "Hermitian"),
        ({"Z": 0}, "Empty"),
        ({"Z": np.inf}, "finite"),
        (["Z", "ZZ"], "number of qubits"),
        ("ZZ", "qubits"),
    ],
)
def test_invalid_observable_is_refused(backend, observable, message):
    with pytest.raises(ValueError, match=message):
        qlease.EstimatorV2(backend).run([(QuantumCircuit(1), observable)])
