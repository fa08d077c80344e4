"""Stim text, compared with Stim."""

from collections import Counter

import numpy as np
import pytest
import stim
from qiskit.quantum_info import Clifford, Operator

from qlease.client.sources import load_source
from qlease.compiler.source import parse_source
from qlease.model.circuit import PauliChannel, view_int32
from qlease.model.errors import InvalidInputError
from tests.compiler.reference import (
    compute_distribution,
    convert_to_qiskit,
    count_two_qubit_gates,
    format_operations,
    list_noise_sites,
)

UNITARY_INSTRUCTIONS = [
    f"{alias} {'1 0' if gate.is_two_qubit_gate else '0'}"
    for gate in stim.gate_data().values()
    if gate.is_unitary and not gate.takes_pauli_targets
    for alias in gate.aliases
]


@pytest.mark.parametrize("source", [*UNITARY_INSTRUCTIONS, "SPP X0*Y2*Z1 !Y1", "SPP_DAG !X0 * Y1 Z0"])
def test_unitary_instruction_matches_stim(source):
    circuit = parse_source(source)
    expected = stim.Circuit(source).to_tableau().to_unitary_matrix(endian="little")
    assert Operator(Clifford(convert_to_qiskit(circuit))).equiv(Operator(expected), atol=1e-6)
    if not source.startswith("SPP"):
        assert count_two_qubit_gates(circuit) <= (3 if source == "SWAP 1 0" else 2 if "SWAP" in source else 1)


@pytest.mark.parametrize(
    "source",
    [
        "RX 0\nRY 1\nMX 0 !0\nMY 1 !1\nM 0",
        "H 0\nCX 0 1\nMR !0\nMRX 1\nMX 1\nMRY !0\nMY 0\nM 1",
        "H 0\nCX 0 1\nMXX 0 1\nMYY 0 1\nMZZ !0 1 !0 !1\nM 0 1",
        "H 0\nCX 0 1 1 2\nMPP X0*Y1*Y2 !Z0*Z2 X0*X1*X2 Y0\nMY 0",
        "H 0\nM 0\nCX rec[-1] 1 1 2\nCY rec[-1] 0\nRX 3\nCZ 3 rec[-1]\nXCZ 2 rec[-1]\nYCZ 1 rec[-1]\nM 0 1 2\nMX 3",
        "M(0.2) 0 0 !0\nRX 1\nMX(0.3) 1\nMX 1\nMR(0.1) 0\nM 0",
        "X_ERROR(0.1) 0\nY_ERROR(0.2) 1\nZ_ERROR(0.3) 0\nDEPOLARIZE1(0.3) 2\nM 0 1 2",
        "DEPOLARIZE2(0.3) 0 1\nPAULI_CHANNEL_1(0.1, 0.2, 0.3) 2\nM 0 1 2",
        "PAULI_CHANNEL_2(0.3, 0, 0, 0, 0, 0, 0.1, 0, 0, 0, 0, 0, 0, 0, 0) 1 0\nE(0.2) X1 Z0\nM 0\nMPAD 0\nM 1",
        "H 0\nREPEAT 2 {\n REPEAT 2 {\n  SQRT_X 1\n }\n M 0 1\n CX rec[-2] 0\n}",
        "REPEAT 3 {\n X_ERROR(0.2) 0\n CX 0 1\n REPEAT 2 {\n E(0.1) X1\n ELSE_CORRELATED_ERROR(0.2) Y0\n }\n}\nM 0 1",
        "E(0.3) X0 Y1 X2\nELSE_CORRELATED_ERROR(0.4) X3\nTICK\nELSE_CORRELATED_ERROR(1) Z0 Y0\nE(0.1) X3\nM 0 1 2 3",
        "E(0.5)\nELSE_CORRELATED_ERROR(0.5) X0\nM 0",
        "HERALDED_ERASE(0.3) 0 1\nCX rec[-1] 2\nM 0 1 2\nHERALDED_ERASE(0.2) 0",
        "REPEAT 2 {\nHERALDED_PAULI_CHANNEL_1(0.1, 0.2, 0, 0.3) 0\nM 0\n}",
        "MPAD 1 0\nCX rec[-2] 0\nMPAD(0.2) 1 0\nCX rec[-2] 1\nM 0 1",
        "H 1\nCY sweep[3] 0\nCZ 1 sweep[0]\nXCZ 2 sweep[1]\nM 0 2\nMX 1",
    ],
)
def test_measurement_distribution_matches_stim(source):
    shot_count = 20_000
    samples = stim.Circuit(source).compile_sampler(seed=1).sample(shot_count).astype(int).tolist()
    expected = {"".join(map(str, bits)): count / shot_count for bits, count in Counter(map(tuple, samples)).items()}
    distribution = compute_distribution(parse_source(source))
    assert set(expected) <= set(distribution)
    assert distribution == pytest.approx({key: expected.get(key, 0) for key in distribution}, abs=0.02)


def test_generated_surface_code_has_the_same_size():
    expected = stim.Circuit.generated(
        "surface_code:rotated_memory_x", distance=3, rounds=4, after_clifford_depolarization=0.01
    )
    circuit = parse_source(str(expected))
    assert (circuit.qubit_count, circuit.registers) == (expected.num_qubits, (("m", expected.num_measurements),))


def test_comments_tags_case_and_annotations():
    circuit = parse_source(
        "# a; b\r\n\r\nh[t#1] 0 # c;\nTICK\nREPEAT 2 { cnot 0 1\n} X_ERROR(0.5) 1\nM 1\nDETECTOR rec[-1]"
    )
    assert format_operations(circuit) == "h0 cx0,1 cx0,1 measure1"
    assert list_noise_sites(circuit) == [(3, PauliChannel(1, ("X",), (0.5,)), [1], -1)]


def split_column(values, counts):
    return [part.tolist() for part in np.split(values, np.cumsum(view_int32(counts))[:-1])]


def test_detectors_and_observables_match_stim():
    expected = stim.Circuit.generated("surface_code:rotated_memory_z", distance=3, rounds=5)
    expected += stim.Circuit("HERALDED_ERASE(0.1) 0\nDETECTOR rec[-1]\nDETECTOR(1)\nOBSERVABLE_INCLUDE(2) rec[-3]")
    circuit = parse_source(str(expected))
    converter = expected.compile_m2d_converter(skip_reference_sample=True)
    matrix = converter.convert(measurements=np.eye(expected.num_measurements, dtype=bool), append_observables=True)
    parities = [
        sorted(clbits)
        for group in (circuit.detectors, circuit.observables)
        for clbits in split_column(view_int32(group.clbits), group.clbit_counts)
    ]
    assert parities == [np.flatnonzero(column).tolist() for column in matrix.T]
    coordinates = split_column(np.frombuffer(circuit.detectors.coordinates), circuit.detectors.coordinate_counts)
    assert dict(enumerate(coordinates)) == expected.get_detector_coordinates()


def test_probabilities_that_round_above_one():
    circuit = stim.Circuit()
    circuit.append("PAULI_CHANNEL_1", [0], [1 / 6, 1 / 6, 2 / 3], tag="a(b)")
    circuit *= 2
    assert parse_source(load_source(circuit)).noise.channels[0].probabilities == (1 / 6, 1 / 6, 2 / 3)
    assert sum(parse_source(str(circuit)).noise.channels[0].probabilities) == pytest.approx(1, abs=1e-12)


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("T 0", "'T' is not a Stim instruction"),
        ("CX 0", "even number of targets"),
        ("CX 1 1", "distinct"),
        ("H rec[-1]", "expected a qubit index"),
        ("CX 0 rec[-1]", "cannot be target 2 of CX"),
        ("CX rec[-2] 0", "before the start"),
        ("X_ERROR(1.5) 0", "probabilities"),
        ("PAULI_CHANNEL_1(0, nan, 0) 0", "probabilities"),
        ("X_ERROR 0", "takes 1 argument"),
        ("ELSE_CORRELATED_ERROR(0.1) X0", "must directly follow E"),
        ("DETECTOR rec[-2]", "before the start"),
        ("DETECTOR 0", "expected a measurement record"),
        ("OBSERVABLE_INCLUDE(0.5) rec[-1]", "must be an index"),
        ("MPP X0*Z0", "distinct"),
        ("REPEAT 0 {\n}", "at least 1"),
        ("REPEAT 2 {\nH 0", "no closing"),
        ("}", "no matching REPEAT"),
    ],
)
def test_invalid_instruction_is_refused_with_line_and_column(line, message):
    with pytest.raises(InvalidInputError, match=f"^line 3, column 3: .*{message}"):
        parse_source(f"M 0\n\n  {line}\n")
