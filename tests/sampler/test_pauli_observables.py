"""Observables with Pauli targets have the values of Stim's detector sampler."""

from random import Random

import numpy as np
import pytest
import stim
from msgspec.structs import replace

import qlease
from qlease.compiler.source import parse_source
from qlease.sampler.circuit import noisy_circuit
from qlease.sampler.noise.run_noise import NoiseModel
from qlease.sampler.parities import pack_parities, sample_with_stim
from qlease.sampler.planning.plan import APPROXIMATION_NOTE
from qlease.sampler.sampling import iterate_batches, sample_counts
from qlease.sampler.stim_export import format_stim_circuit
from tests.sampler.circuits import RELAXING_SPEC, assert_same_distribution, build_job, count_rows

SPEC = replace(RELAXING_SPEC, t1_ms=None)
SHOTS = 20_000
BELL_PAIR = """
    H 0
    CX 0 1
    OBSERVABLE_INCLUDE(0) X0 X1
    Z_ERROR(0.25) 0
    OBSERVABLE_INCLUDE(0) X0 X1
    X_ERROR(0.1) 1
    M 0 1
    DETECTOR rec[-1] rec[-2]
    OBSERVABLE_INCLUDE(1) rec[-1] rec[-2]
"""
# Two observables that anticommute, which no measurement could give.
TELEPORTATION = """
    OBSERVABLE_INCLUDE(0) X0
    OBSERVABLE_INCLUDE(1) Z0
    H 1
    CX 1 2
    REPEAT 3 {
        CX 1 2 1 2
    }
    CX 0 1
    H 0
    M 0 1
    CX rec[-1] 2
    CZ rec[-2] 2
    OBSERVABLE_INCLUDE(0) X2
    OBSERVABLE_INCLUDE(1) Z2
"""


def create_random_source(random):
    lines = ["M 0"]
    for _ in range(14):
        first, second = random.sample(range(3), 2)
        pauli, other = random.choices("XYZ", k=2)
        observable = f"OBSERVABLE_INCLUDE({random.randrange(3)})"
        choices = [
            f"{random.choice(['H', 'S', 'SQRT_X', 'R', 'RX', 'M', 'MY', 'MRX'])} {first}",
            f"CX {first} {second}",
            f"MPP {pauli}{first}*{other}{second}\nC{pauli} rec[-1] {first}\nM {second}",
            f"{random.choice([f'{pauli}_ERROR', 'DEPOLARIZE1', 'HERALDED_ERASE', 'M'])}(0.2) {first}",
            f"{observable} {pauli}{first}\n{other}_ERROR(0.3) {first}\n{observable} !{pauli}{first}",
            f"{observable} {pauli}{first}\nM{pauli} {first}\n{observable} rec[-1]",
        ]
        lines += random.choices([*choices, f"{observable} {pauli}{first} {other}{second}"], [3, 3, 2, 3, 2, 2, 1])
    return "\n".join([*lines, "DETECTOR rec[-1]"])


@pytest.mark.parametrize("seed", range(40))
def test_values_and_export_match_stim(monkeypatch, seed):
    monkeypatch.setattr(noisy_circuit, "_MAX_BATCH_SHOTS", 2000)
    source = create_random_source(Random(seed))
    job = build_job(parse_source(source), SHOTS, seed=seed)
    expected = count_rows(sample_with_stim(source, job))
    assert_same_distribution(count_rows(pack_parities(job, iterate_batches(job))), expected)
    exported = format_stim_circuit(job.circuit, NoiseModel(job))
    assert_same_distribution(count_rows(sample_with_stim(exported, job)), expected)


def test_pauli_targets_do_not_change_the_counts():
    source = "OBSERVABLE_INCLUDE(0) X0 Z1\nH 1\nOBSERVABLE_INCLUDE(0) Y1\nM 0 1\nOBSERVABLE_INCLUDE(1) X0"
    assert_same_distribution(
        sample_counts(build_job(parse_source(source), SHOTS)), {"00": SHOTS // 2, "10": SHOTS // 2}
    )


@pytest.mark.parametrize(
    "cluster_type", [qlease.VirtualCluster, pytest.param(qlease.LocalCluster, marks=pytest.mark.cluster)]
)
def test_job_returns_every_observable_of_the_shots_that_it_counts(cluster_type):
    with cluster_type(SPEC) as cluster:
        job = cluster.submit(BELL_PAIR, shots=SHOTS, ideal=True, seed=1)
        _, observables = job.fetch_detection_events()
        counts = job.result().counts
    assert observables.mean(axis=0) == pytest.approx([0.25, 0.1], abs=0.01)
    assert observables[:, 1].sum() == counts["01"] + counts["10"]


def test_circuit_without_measurements_has_only_observables():
    source = "OBSERVABLE_INCLUDE(0) Z0\nX_ERROR(0.2) 0\nOBSERVABLE_INCLUDE(0) Z0"
    job = qlease.VirtualCluster(SPEC).submit(source, shots=SHOTS, seed=1)
    assert job.fetch_detection_events().observables.mean() == pytest.approx(0.2, abs=0.01)
    assert job.result().counts is None and "observables only" in job.result().sampling_note


def test_noise_of_pairs_flips_observables_and_the_circuit_runs_as_written():
    cluster = qlease.VirtualCluster(replace(SPEC, initial_fidelity=0.95))
    options = {"shots": SHOTS, "seed": 1, "partition": [0, 0, 1], "optimize": True}
    assert not cluster.submit(TELEPORTATION, ideal=True, **options).fetch_detection_events().observables.any()
    job = cluster.submit(TELEPORTATION, **options)
    flip_rates = job.fetch_detection_events().observables.mean(axis=0)
    _, expected = job.fetch_stim_circuit().compile_detector_sampler(seed=1).sample(SHOTS, separate_observables=True)
    assert job.result().remote_operation_count == 7
    assert flip_rates.min() > 0.1 and flip_rates == pytest.approx(expected.mean(axis=0), abs=0.02)


def test_dephasing_before_the_last_gate_flips_an_observable():
    source = "RX 0\nM 1\nCZ rec[-1] 0\nOBSERVABLE_INCLUDE(0) X0"
    spec = replace(SPEC, t2_ms=10, measurement_duration_us=10_000)
    job = qlease.VirtualCluster(spec).submit("R 1\nR 1\n" + source, shots=SHOTS, seed=1, processor_count=1)
    assert job.fetch_detection_events().observables.mean() == pytest.approx(-np.expm1(-2) / 2, abs=0.02)


def test_relaxation_is_refused_unless_twirling_is_allowed():
    cluster = qlease.VirtualCluster(RELAXING_SPEC)
    with pytest.raises(qlease.ProgramRefusedError, match=r'Pauli target.*relaxation="twirled"'):
        cluster.submit(stim.Circuit(BELL_PAIR))
    job = cluster.submit(BELL_PAIR, relaxation="twirled")
    assert job.result().sampling_note == APPROXIMATION_NOTE
    assert job.fetch_detection_events().observables.shape == (1024, 2)
