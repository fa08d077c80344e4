"""A deadline never changes a distribution, so one that is too short for exact relaxation is refused."""

import pytest
from msgspec.structs import replace

from qlease.model.program import Submission
from qlease.sampler.outputs import sample_outputs
from qlease.verify import simulated_cluster
from tests.compiler.reference import QASM3
from tests.scheduler.demands import build_line_spec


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
