"""The virtual clock admits a batch as a whole, like a gateway."""

import pytest

from qlease import ProgramRefusedError, VirtualCluster
from qlease.model.errors import OverloadedError
from qlease.model.settings import Settings


def submit_batch(point_count, settings=None, **options):
    """Each point takes 5 s on all data qubits of one processor."""
    source = """OPENQASM 3; include "stdgates.inc"; input float a; qubit[256] q; bit c;
        x q; rx(a) q[0]; delay[5s] q[0]; c = measure q[0];"""
    cluster = VirtualCluster("small", settings=settings, seed=0)
    return cluster.submit_batch(
        source, {"a": [0.0] * point_count}, shots=1, partition=[0] * 256, pinned=True, **options
    )


@pytest.mark.parametrize(
    "options",
    [{}, {"deadline_s": 3600}, {"settings": Settings(max_running_programs=2, max_queued_programs=4)}],
    ids=["backlog", "deadline", "small queue"],
)
def test_batch_is_not_refused_for_its_own_load(options):
    assert submit_batch(10, **options).last_status.state == "completed"


def test_impossible_deadline_of_a_batch_is_refused_permanently():
    with pytest.raises(ProgramRefusedError, match="deadline") as refusal:
        submit_batch(10, deadline_s=20)
    assert not isinstance(refusal.value, OverloadedError)
