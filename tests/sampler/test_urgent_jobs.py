"""Which job gets a sampler's next time slice beside a job with a deadline."""

import asyncio

import pytest
from msgspec.structs import replace

from qlease.ledger.leader.queries import LedgerQueries
from qlease.model.time_units import SECOND
from qlease.protocol.ledger_api import ClaimSamplingJob, GetDemand, ProgramDemand, SamplingClaim
from qlease.sampler.service.time_sharing import SharedJob, TimeSharingPool
from qlease.verify.simulated_cluster import build_layout
from tests.verify.harness import ClusterWithoutSampler, build_line_testbed
from tests.verify.tight_deadlines import build_submission


def choose_user(other_cost_s, *remaining_times_s):
    """Return whose job runs if it is the turn of the user "other". The users 0, 1, ... have jobs of 100 s."""

    async def choose():
        pool, now_s = TimeSharingPool(None, 1), asyncio.get_running_loop().time()
        jobs = [SharedJob(str(index), 1, 100, 0, now_s + time_s) for index, time_s in enumerate(remaining_times_s)]
        for job in (SharedJob("other", 1, other_cost_s, 2), *jobs):
            pool._queue.push_item(job.user, job, job.slice_cost_s, job.weight)
        return pool._choose_job().user

    return asyncio.run(choose())


@pytest.mark.parametrize(
    ("remaining_times_s", "expected"), [([250], "0"), ([250, 200], "1"), ([1000], "other"), ([-1], "other")]
)
def test_only_a_near_deadline_takes_the_turn_of_a_long_job(remaining_times_s, expected):
    assert choose_user(30, *remaining_times_s) == expected


def test_short_job_keeps_its_turn():
    assert choose_user(0.01, 250) == "other"


def test_claim_has_the_time_until_the_deadline():
    cluster = ClusterWithoutSampler(build_layout(build_line_testbed(2), coordinator_count=1))
    submission = build_submission(1, 1, 20)
    source = submission.source + "creg c[1]; measure a -> c;"
    job = cluster.submit(replace(submission, source=source, shots=8, deadline_s=30))
    cluster.wait_until_ready()
    state = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state
    assert cluster.simulator.wait_until(lambda: job.id in state.programs and state.programs[job.id].is_sampling, 10**10)
    status = cluster.get_status(job)
    claim = LedgerQueries(state).build_sampling_claim(state.programs[job.id], waited_s=2)
    assert claim.remaining_s == pytest.approx(28 - (status.operations_finished_at - status.submitted_at), abs=1e-3)


def test_new_shard_leader_counts_the_time_that_a_program_has_waited_for_a_sampler():
    cluster = ClusterWithoutSampler(build_layout(build_line_testbed(2), coordinator_count=3))
    cluster.wait_until_ready()
    submission, replicas, responses = build_submission(1, 1, 20), cluster.groups[1], []
    source = submission.source + "creg c[1]; measure a -> c;"
    job = cluster.submit(replace(submission, source=source, shots=8, deadline_s=30))
    cluster.simulator.run_for(10 * SECOND)
    cluster.simulator.crash_node(cluster.find_leader(replicas))

    async def call_shard():
        responses.append(await cluster.client.call(replicas, ClaimSamplingJob(2000), SamplingClaim))
        responses.append(await cluster.client.call(replicas, GetDemand(job.id), ProgramDemand))

    cluster.client.start_task(call_shard())
    cluster.simulator.run_for(2 * SECOND)
    claim, demand = responses
    assert 19 < claim.remaining_s < 20.1
    assert 9.9 < demand.age_s < 11
