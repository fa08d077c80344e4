"""Detectors, observables and the exported noise model, against Stim itself and through the virtual clock."""

import runpy
from pathlib import Path

import numpy as np
import pytest
import stim
from msgspec.structs import replace

from qlease.analysis.virtual import VirtualCluster
from qlease.compiler.source import parse_source
from qlease.model.circuit import view_int32
from qlease.model.errors import NotFoundError
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed
from qlease.sampler.noise.run_noise import NoiseModel
from qlease.sampler.parities import pack_parities, sample_with_stim
from qlease.sampler.sampling import iterate_batches
from qlease.sampler.stim_export import format_stim_circuit
from tests.sampler.circuits import assert_same_distribution, build_job, count_rows
from tests.sampler.test_qubit_noise import NOISY_SPEC

SHOTS = 100_000
EVERY_KIND_OF_NOISE = """
    X 2
    H 0
    CX 0 1
    E(0.1) X0 Z1 Y2
    ELSE_CORRELATED_ERROR(0.3) X1
    ELSE_CORRELATED_ERROR(0.2) Z0 X2
    HERALDED_ERASE(0.2) 2
    HERALDED_PAULI_CHANNEL_1(0.01, 0.05, 0.1, 0.02) 0
    PAULI_CHANNEL_2(0.02, 0, 0, 0, 0.05, 0, 0, 0, 0, 0, 0.03, 0, 0, 0, 0) 1 2
    PAULI_CHANNEL_1(0.01, 0.1, 0.03) 1
    DEPOLARIZE2(0.05) 0 2
    MPAD(0.1) 1
    M(0.05) !2
    CX rec[-1] 1
    MPP X0*X1 Z0*Z1
    DETECTOR(1, 2) rec[-1]
    DETECTOR rec[-2]
    DETECTOR rec[-3]
    DETECTOR rec[-4]
    DETECTOR
    DETECTOR rec[-5] rec[-6]
    OBSERVABLE_INCLUDE(1) rec[-6]
"""


def check_export(job):
    """Return the job's own distribution, which must be that of its export."""
    counts = count_rows(pack_parities(job, iterate_batches(job)))
    source = format_stim_circuit(job.circuit, NoiseModel(job))
    assert_same_distribution(count_rows(sample_with_stim(source, job)), counts)
    return counts, stim.Circuit(source)


def test_declared_noise_matches_stim():
    job = build_job(parse_source(EVERY_KIND_OF_NOISE), SHOTS)
    counts, exported = check_export(job)
    assert_same_distribution(count_rows(sample_with_stim(EVERY_KIND_OF_NOISE, job)), counts)
    assert exported.get_detector_coordinates() == stim.Circuit(EVERY_KIND_OF_NOISE).get_detector_coordinates()


def test_export_has_the_noise_of_pairs_and_data_qubits_as_independent_errors():
    circuit = parse_source(str(stim.Circuit.generated("repetition_code:memory", distance=3, rounds=2)))
    qubits = np.stack([view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)], axis=1)
    processors = (qubits >= 2).astype(np.int32)
    remote = np.flatnonzero((qubits[:, 1] >= 0) & (processors[:, 0] != processors[:, 1]))
    # The final measurements do not wait, because the export replaces their decay by its twirl.
    times_ns = np.minimum(np.arange(circuit.operation_count), remote[0] - 1) * 3_000_000
    job = replace(
        build_job(circuit, SHOTS, [(0, operation, 0, 0.9) for operation in remote]),
        executed_times_ns=times_ns.tobytes(),
        processors=processors.tobytes(),
        processor_specs=tuple(Testbed(NOISY_SPEC).processors),
    )
    counts, exported = check_export(job)
    assert len(counts) > 50
    assert exported.detector_error_model(decompose_errors=True).num_errors


@pytest.mark.parametrize(("shots", "executions"), [(1000, 1), (300_000, 1), (300_000, 2)])
def test_job_returns_arrays_also_when_counts_are_too_large(shots, executions):
    circuit = stim.Circuit.generated("surface_code:rotated_memory_x", distance=3, rounds=3)
    job = VirtualCluster(BUILT_IN_TESTBEDS["small"]).submit(circuit, shots=shots, executions=executions, seed=1)
    detectors, observables = job.fetch_detection_events()
    assert (detectors.shape, observables.shape, detectors.dtype) == ((shots, 24), (shots, 1), bool)
    expected = job.fetch_stim_circuit().compile_detector_sampler(seed=1).sample(100_000).mean(axis=0)
    assert expected.max() > 0.005
    assert (np.abs(detectors.mean(axis=0) - expected) <= 5 * np.sqrt(expected * (1 / shots + 1e-5)) + 1e-4).all()
    status = job.result()
    assert sum(status.counts.values()) == shots if shots == 1000 else "observables only" in status.sampling_note


def test_circuit_without_detectors_has_no_arrays():
    job = VirtualCluster(BUILT_IN_TESTBEDS["small"]).submit("H 0\nCX 0 1\nM 0 1")
    with pytest.raises(NotFoundError, match="a Stim circuit with a DETECTOR"):
        job.fetch_detection_events()


def test_example_decodes_a_better_link_to_fewer_logical_errors():
    example = runpy.run_path(Path(__file__).parents[2] / "examples" / "surface_code.py")
    poor, good = (example["measure_logical_error_rate"](3, fidelity, 20_000) for fidelity in (0.86, 0.99))
    assert good < min(0.01, poor / 3)


@pytest.mark.parametrize(
    "source",
    [
        "M !0 !1",
        "MPAD 1 0\nM !0\nMPAD 1\nCX rec[-1] 1 rec[-2] 2 rec[-3] 3\nM 1 !2 3\nMPAD 0 1",
        "MPAD 1\nMPAD(1) 1 0\nCX rec[-1] 0 rec[-2] 1\nM(1) !0 1",
        "H 0\nMX !0\nHERALDED_ERASE(0) 1\nMR !1\nMPP !X0*Z1\nMZZ !1 2",
        "M 0\nMPAD(1) 0",
        "X 1\nM 0\nMPAD 0\nHERALDED_PAULI_CHANNEL_1(0, 1, 0, 0) 1\nMPAD(1) 1 0\nHERALDED_ERASE(1) 2\nM 1\nMPAD(1) 0",
    ],
)
def test_export_has_the_inverted_and_constant_records_of_its_source(source):
    job = build_job(parse_source(f"{source}\nDETECTOR rec[-1]\nDETECTOR rec[-2]\n"), 10)
    _, exported = check_export(job)
    measurements = stim.Circuit(source).compile_sampler().sample(4)
    assert exported.compile_sampler().sample(4).tolist() == measurements.tolist()
