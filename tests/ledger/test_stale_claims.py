"""A sampler can outlive a forced recovery that loses its program, whose ID another submission then reuses."""

from types import NoneType

import msgspec
import pytest

from qlease.model.program import Submission
from qlease.protocol.ledger_api import FailProgram
from qlease.sampler.service.job_source import commit_outputs, encode_outputs
from qlease.verify import simulated_cluster
from tests.ledger.test_blobs import create_cluster


@pytest.mark.parametrize("is_failure", [False, True])
def test_outcome_of_a_lost_program_does_not_finish_one_with_its_id(monkeypatch, is_failure):
    async def commit_after_stale_claim(client, replicas, claim, outputs):
        stale_claim = msgspec.structs.replace(claim, submitted_us=claim.submitted_us - 1_000_000)
        if is_failure:
            await client.call(replicas, FailProgram(claim.program_id, "stale", stale_claim.submitted_us), NoneType)
        else:
            await commit_outputs(client, replicas, stale_claim, encode_outputs({"0": 5}))
        await commit_outputs(client, replicas, claim, outputs)

    monkeypatch.setattr(simulated_cluster, "commit_outputs", commit_after_stale_claim)
    cluster = create_cluster()
    job = cluster.submit(Submission("X 0\nM 0", ideal=True, shots=8))
    assert cluster.run_until_done()
    assert cluster.get_status(job).counts == {"1": 8}
