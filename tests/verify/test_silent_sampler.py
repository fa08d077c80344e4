"""A program meets its deadline although samplers that hold a poll have stopped."""

import pytest
from msgspec.structs import replace

from qlease.model.time_units import MILLISECOND
from qlease.protocol.ledger_api import ClaimSamplingJob, SamplingClaim
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import ClusterWithoutSampler, build_line_testbed
from tests.verify.tight_deadlines import build_submission, measure_lateness_s, submit_with_tightest_deadline


@pytest.mark.parametrize("silent_count", [1, 3])
def test_tightest_deadline_is_met_after_silent_samplers_claim_the_program(silent_count):
    cluster = ClusterWithoutSampler(build_layout(build_line_testbed(2), coordinator_count=3))
    cluster.wait_until_ready()
    submission, replicas, claims = build_submission(1, 1, 20), cluster.groups[1], []
    submission = replace(submission, source=submission.source + "creg c[1]; measure a -> c;", shots=8)
    job = submit_with_tightest_deadline(cluster, submission)

    async def poll_once():
        claims.append(await cluster.client.call(replicas, ClaimSamplingJob(wait_ms=2000), SamplingClaim | None))

    for _ in range(silent_count):
        cluster.client.start_task(poll_once())
    cluster.simulator.run_for(MILLISECOND)
    cluster.client.start_task(SimulatedCluster._run_sampler(cluster, 0))
    assert measure_lateness_s(cluster, job) <= 0
    assert sum(claim is not None for claim in claims) == 1


def test_short_program_without_a_deadline_waits_for_a_silent_sampler_for_less_than_two_seconds():
    cluster = ClusterWithoutSampler(build_layout(build_line_testbed(2), coordinator_count=3))
    cluster.wait_until_ready()
    submission = build_submission(1, 1, 20)
    job = cluster.submit(replace(submission, source=submission.source + "creg c[1]; measure a -> c;", shots=8))
    assert cluster.call(cluster.groups[1], ClaimSamplingJob(wait_ms=2000), SamplingClaim | None) is not None
    cluster.client.start_task(SimulatedCluster._run_sampler(cluster, 0))
    assert cluster.simulator.wait_until(lambda: job.is_done, 2000 * MILLISECOND)
