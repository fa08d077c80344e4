"""Which held request a shard's leader answers, and with which read barrier."""

from typing import Any

import pytest

from qlease.model.errors import UnavailableError
from qlease.model.program import ProgramStatus, Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.ledger_api import ClaimSamplingJob, GetProgram, SamplingClaim
from qlease.runtime.rpc.client import RequestClient
from qlease.verify.simulated_cluster import build_layout
from tests.verify.harness import ClusterWithoutSampler, build_line_testbed


@pytest.fixture
def cluster():
    cluster = ClusterWithoutSampler(build_layout(build_line_testbed(2), coordinator_count=3))
    cluster.wait_until_ready()
    return cluster


def test_sampler_with_the_least_expected_wait_gets_the_program(cluster):
    claims = {}

    async def poll_once(wait_s):
        request = ClaimSamplingJob(2000, expected_wait_s=wait_s)
        claims[wait_s] = await cluster.client.call(cluster.groups[1], request, SamplingClaim | None)

    for wait_s in (0.9, 0.02, 0.4):
        cluster.client.start_task(poll_once(wait_s))
        cluster.simulator.run_for(10 * MILLISECOND)
    cluster.submit(Submission("H 0\nM 0"))
    cluster.simulator.run_for(3 * SECOND)
    assert {wait_s: claim is not None for wait_s, claim in claims.items()} == {0.9: False, 0.02: True, 0.4: False}


def test_poll_of_a_disconnected_sampler_claims_no_program(cluster):
    claims, replicas = [], cluster.groups[1]
    sampler = cluster.simulator.add_node("sampler-0-c0", RequestClient)
    sampler.call_later(0, lambda: sampler.node.call(replicas, ClaimSamplingJob(5000), Any, claims.append, 9 * SECOND))
    cluster.simulator.run_for(100 * MILLISECOND)
    cluster.simulator.crash_node(sampler.name)
    cluster.simulator.get_node(cluster.find_leader(replicas)).handle_disconnection(sampler.name)
    job = cluster.submit(Submission("H 0\nM 0"))
    cluster.simulator.run_for(700 * MILLISECOND)
    assert cluster.call(replicas, ClaimSamplingJob(0), SamplingClaim | None).program_id == job.id


def test_poll_that_ends_without_a_new_entry_needs_a_majority(cluster):
    job = cluster.submit(Submission("H 0\nM 0"))
    cluster.simulator.run_for(3 * SECOND)
    replicas, request = cluster.groups[1], GetProgram(job.id, None, wait_ms=5)
    assert cluster.call(replicas, request, ProgramStatus).state == "running"
    leader = cluster.find_leader(replicas)
    for name in set(replicas) - {leader}:
        cluster.simulator.crash_node(name)
    with pytest.raises(UnavailableError):
        cluster.client.run_task(cluster.client.call([leader], request, ProgramStatus), 100 * SECOND)
