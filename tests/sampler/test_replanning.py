"""A job with a deadline is estimated again from its recorded waits, and twirled only where it would be late."""

import pytest
from msgspec.structs import replace

from qlease.model.program import Submission
from qlease.sampler.noisy_circuit import NoisyCircuit
from qlease.sampler.outputs import sample_outputs
from qlease.sampler.plan import APPROXIMATION_NOTE, CostEstimator
from qlease.verify import simulated_cluster
from tests.compiler.reference import QASM3
from tests.scheduler.demands import build_line_spec

FIRST_EXECUTION_WAITS = "x q; delay[100ms] a; cx q, a; delay[100ms] q;"
THIRD_EXECUTION_WAITS = "x q; cx q, a; cx a, b; delay[100ms] b;"


@pytest.fixture
def sampled_jobs(monkeypatch):
    """Record each decoded job, and sample only 100 of its shots."""
    jobs = []

    def record_job(job):
        jobs.append(job)
        return sample_outputs(replace(job, shots=100))

    monkeypatch.setattr(simulated_cluster, "sample_outputs", record_job)
    return jobs


def run_program(body, shots=10**6, **options):
    spec = build_line_spec(2, t1_ms=10_000, t2_ms=10_000)
    cluster = simulated_cluster.SimulatedCluster(simulated_cluster.build_layout(spec, coordinator_count=3))
    source = f"{QASM3} qubit[200] q; qubit a; qubit b; {body} bit c = measure a; bit d = measure b;"
    job = cluster.submit(Submission(source, processor_count=1, shots=shots, **options))
    assert cluster.run_until_done()
    return job


def estimate_cost_s(job):
    return CostEstimator(job.circuit, NoisyCircuit(job), job.shots, job.executions).estimate_cost_s(job.shots)


@pytest.mark.parametrize(("body", "executions"), [(FIRST_EXECUTION_WAITS, 2), (THIRD_EXECUTION_WAITS, 10)])
def test_waits_that_the_forecast_lacks_are_twirled_with_a_note_to_meet_the_deadline(sampled_jobs, body, executions):
    status = run_program(body, executions=executions, deadline_s=30).status
    (job,) = sampled_jobs
    assert job.note is None
    assert estimate_cost_s(job) < 15
    assert status.sampling_note == APPROXIMATION_NOTE


@pytest.mark.parametrize(("shots", "deadline_s"), [(10**6, None), (10**6, 3600), (10_000, 30)])
def test_relaxation_stays_exact_if_no_deadline_is_at_risk(sampled_jobs, shots, deadline_s):
    status = run_program(THIRD_EXECUTION_WAITS, shots, executions=10, deadline_s=deadline_s).status
    (job,) = sampled_jobs
    assert job.is_relaxation_exact and not job.twirled_qubits
    assert status.sampling_note is None


def test_cheap_component_stays_exact_beside_a_twirled_one(sampled_jobs):
    body = THIRD_EXECUTION_WAITS + "qubit r; x r; delay[10ms] r; x r; bit e = measure r;"
    status = run_program(body, executions=10, deadline_s=30, optimize=False).status
    (job,) = sampled_jobs
    assert job.note is None
    assert job.is_relaxation_exact and job.twirled_qubits == tuple(range(202))
    assert status.sampling_note == APPROXIMATION_NOTE


def test_refusal_of_a_deadline_that_exact_relaxation_exceeds_names_cause_and_remedy(sampled_jobs):
    body = "x q; delay[100ms] q; cx q, a;"
    message = run_program(body, 100_000, deadline_s=10).refusal.message
    assert "deadline_s = 10 cannot be met" in message
    assert "reserved for sampling, so raise deadline_s or request fewer shots (exact relaxation" in message
    for shots, deadline_s in [(10_000, 10), (100_000, 60)]:
        status = run_program(body, shots, deadline_s=deadline_s).status
        assert status.state == "completed" and status.sampling_note is None


def test_refusal_omits_the_sampling_remedy_if_the_run_alone_exceeds_the_deadline():
    message = run_program("x q; delay[20s] q; cx q, a;", 100, deadline_s=10).refusal.message
    assert "cannot be met" in message and "fewer shots" not in message
