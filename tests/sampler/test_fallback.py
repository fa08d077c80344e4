"""Jobs whose shots cost more than their plan assumed still complete, without omitting the costly outcomes."""

import io
import itertools
import tracemalloc

import msgspec
import numpy as np
import pytest
import stim
from msgspec.structs import replace

from qlease.analysis.virtual import VirtualCluster
from qlease.compiler.source import parse_source
from qlease.model.circuit import Gate
from qlease.model.program import PARITIES_OUTPUT
from qlease.model.testbed import TestbedSpec
from qlease.sampler import parities, sampling
from qlease.sampler.backends import fallback, meter
from qlease.sampler.outputs import sample_outputs
from qlease.sampler.planning.plan import APPROXIMATION_NOTE
from qlease.sampler.service.job_source import SamplingOutputs
from tests.compiler.reference import QASM3
from tests.sampler.circuits import assert_probabilities, build_job, measure_qubits
from tests.sampler.test_qubit_noise import build_scheduled_job

# In one shot of 8, the sparse vector gets 4,096 amplitudes.
RARE_BRANCH = parse_source(
    f"{QASM3}qubit[3] coins; qubit[12] q; bit[3] f; bit c; h coins; f = measure coins;\n"
    "#pragma braket noise phase_flip(0.1) q[0]\n"
    "if (f == 5) { h q; t q; for int i in [0:10] cz q[i], q[i + 1]; } c = measure q[0];"
)
RARE_BRANCH_PROBABILITIES = {f"0 {value:03b}": 1 / 8 for value in range(8)} | {"0 101": 1 / 16, "1 101": 1 / 16}


def build_sparse_job(shots, seed=1, limit_s=None):
    return replace(build_job(RARE_BRANCH, shots, seed=seed), methods=("sparse state vector",), limit_s=limit_s)


def decode_outputs(job):
    return msgspec.msgpack.decode(sample_outputs(job), type=SamplingOutputs)


@pytest.mark.parametrize("limit_s", [None, 100])
@pytest.mark.parametrize(
    ("module", "name", "value"), [(meter, "MAX_STATE_BYTES", 100_000), (fallback, "_SIMULATION_LIMITS_S", (1e-3, 1e-2))]
)
def test_another_method_samples_an_untried_branch(monkeypatch, module, name, value, limit_s):
    monkeypatch.setattr(module, name, value)
    counts = decode_outputs(build_sparse_job(1000, limit_s=limit_s)).counts
    assert sum(counts.values()) == 1000
    assert_probabilities(counts, RARE_BRANCH_PROBABILITIES)


def test_a_repeated_batch_has_the_same_outcomes(monkeypatch):
    def list_coins(seed):
        return np.hstack(list(sampling.iterate_batches(build_sparse_job(8, seed))))[:3].tolist()

    expected = list(map(list_coins, range(20)))
    monkeypatch.setattr(meter, "MAX_STATE_BYTES", 100_000)
    assert list(map(list_coins, range(20))) == expected


def test_reduced_shots_keep_the_costly_outcome():
    outputs = [decode_outputs(build_sparse_job(1000, seed, limit_s=0.01)) for seed in range(40)]
    assert all(item.reduction[0] == sum(item.counts.values()) < 1000 for item in outputs)
    shots = sum(item.reduction[0] for item in outputs)
    costly_shots = sum(count for item in outputs for key, count in item.counts.items() if key.endswith("101"))
    assert costly_shots == pytest.approx(shots / 8, abs=4 * (shots * 7 / 64) ** 0.5)


def test_counts_are_absent_if_no_method_fits(monkeypatch):
    monkeypatch.setattr(meter, "MAX_STATE_BYTES", 1000)
    monkeypatch.setattr("qlease.sampler.planning.costs.MAX_STATE_BYTES", 1000)
    outputs = decode_outputs(build_sparse_job(1000, limit_s=10))
    assert outputs.counts is None
    assert outputs.reduction[0] == 0 and "too large to sample" in outputs.reduction[1]


def test_a_batch_completes_without_the_counts_of_a_program_that_no_method_fits(monkeypatch):
    def sample_points(job, *accumulators):
        with monkeypatch.context() as patch:
            if job.circuit.points.first:
                patch.setattr(meter, "MAX_CPU_TIME_S", -1)
            return sampling.sample_points(job, *accumulators)

    monkeypatch.setattr("qlease.sampler.outputs.sample_points", sample_points)
    source = (
        f"{QASM3}input float theta; qubit[2] q; bit[2] c; ry(theta) q; cx q[0], q[1]; c = measure q; if (c[0]) h q;"
    )
    job = VirtualCluster(TestbedSpec()).submit_batch(source, {"theta": [0.1, 0.2, 0.3, 0.4]}, shots=10)
    status, record = job.result(), job.fetch_record()
    first, *others = status.programs
    assert [sum(counts.values()) for counts in status.counts] == [10, 0, 0, 0]
    assert first.sampling_note is None and others
    assert all(program.shots == 0 and "too large to sample" in program.sampling_note for program in others)
    assert record.counts["count"].sum() == 10 * first.points.count


def test_counts_are_absent_after_the_limit_on_cpu_time(monkeypatch):
    monkeypatch.setattr(meter.time, "process_time", itertools.count(step=100).__next__)
    assert decode_outputs(build_sparse_job(1000)).reduction == (
        0,
        "too large to sample: sampling needs more than 400 s of CPU time",
    )


@pytest.mark.parametrize("is_exact", [False, True])
def test_relaxation_that_is_twirled_only_in_the_sampler_is_noted(monkeypatch, is_exact):
    """Twirling is allowed, and release 0.5.0 planned the job, or its exact relaxation does not fit after all."""
    monkeypatch.setattr(meter, "MAX_STATE_BYTES", 1)
    job = build_scheduled_job([(Gate.H, 0), (Gate.H, 0), *measure_qubits(1)], [[0, 5, 5]], TestbedSpec(t1_ms=10), 100)
    outputs = decode_outputs(replace(job, is_relaxation_exact=is_exact, methods=("sparse state vector",), note="first"))
    assert sum(outputs.counts.values()) == 100
    assert outputs.reduction == (100, f"first; {APPROXIMATION_NOTE}")


def test_exact_relaxation_that_does_not_fit_after_all_gives_no_counts(monkeypatch):
    monkeypatch.setattr(meter, "MAX_STATE_BYTES", 1)
    job = build_scheduled_job([(Gate.H, 0), (Gate.H, 0), *measure_qubits(1)], [[0, 5, 5]], TestbedSpec(t1_ms=10), 100)
    job = replace(job, is_relaxation_exact=True, is_twirling_allowed=False, methods=("sparse state vector",))
    outputs = decode_outputs(job)
    shots, note = outputs.reduction
    assert outputs.counts is None and shots == 0
    assert 'relaxation="twirled"' in note


def measure_peak_bytes(job):
    tracemalloc.start()
    try:
        sample_outputs(job)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_memory_does_not_grow_with_independent_state_vectors(monkeypatch):
    monkeypatch.setattr(sampling, "MAX_STATE_BYTES", 1 << 22)
    chains = "".join(f"cx q[{index}], q[{index + 1}];" for index in range(18 * 12) if index % 18 < 17)
    circuit = parse_source(f"{QASM3}qubit[216] q; bit[216] c; h q; t q; {chains} c = measure q;")
    assert measure_peak_bytes(replace(build_job(circuit, 10), methods=("state vector",) * 12)) < 12 * (8 << 18)


@pytest.mark.parametrize("max_counts_bytes", [0, 1 << 20])
def test_memory_does_not_grow_with_the_bits_of_all_shots(monkeypatch, max_counts_bytes):
    monkeypatch.setattr("qlease.sampler.outputs.MAX_COUNTS_BYTES", max_counts_bytes)
    monkeypatch.setattr("qlease.sampler.circuit.noisy_circuit._MAX_BATCH_BYTES", 1 << 20)
    circuit = parse_source("H 0\nM 0\nDETECTOR rec[-1]\nMPAD" + " 0" * 500)
    assert measure_peak_bytes(build_job(circuit, 100_000, executions=2)) < 500 * 100_000 / 4


@pytest.mark.parametrize("qubit", [1, 20_000])
def test_stim_samples_a_bounded_number_of_frames_at_once(monkeypatch, qubit):
    sample = stim.CompiledDetectorSampler.sample

    def check_sample(sampler, shots, **options):
        assert shots * qubit / 4 <= 10_000
        return sample(sampler, shots, **options)

    monkeypatch.setattr(parities, "_MAX_STIM_BATCH_BYTES", 10_000)
    monkeypatch.setattr(stim.CompiledDetectorSampler, "sample", check_sample)
    circuit = parse_source(f"REPEAT 30 {{\nX_ERROR(0.1) 0\nCX 0 {qubit}\nMR 0\nDETECTOR rec[-1]\n}}")
    blob = decode_outputs(build_job(circuit, 300_000)).blobs[PARITIES_OUTPUT]
    detectors = np.load(io.BytesIO(blob.unpack_section(0)))["detectors"]
    assert np.unpackbits(detectors).sum() / (30 * 300_000) == pytest.approx(0.1, abs=0.001)
