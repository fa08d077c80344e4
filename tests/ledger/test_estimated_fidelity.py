import pytest

from qlease.model.program import Submission
from qlease.model.time_units import SECOND
from tests.ledger.test_closed_programs import get_service
from tests.verify.harness import create_cluster, wait_for_results


def test_cancelled_program_has_the_fidelity_of_a_whole_execution():
    cluster = create_cluster(coordinator_count=1)
    source = "CX 0 1\nH 0 1\n" * 20
    completed = cluster.submit(Submission(source, partition=(0, 1), pinned=True, executions=10, shots=0))
    assert cluster.run_until_done()
    expected = cluster.get_status(completed).estimated_fidelity
    job = cluster.submit(Submission(source, partition=(0, 1), pinned=True, executions=1000, shots=0))
    wait_for_results(cluster, job, 10 * SECOND)
    cluster.cancel(job, cluster.time_ns + SECOND)
    assert cluster.run_until_done()
    assert cluster.get_status(job).state == "cancelled" and expected < 0.85
    assert cluster.get_status(job).estimated_fidelity == pytest.approx(expected, abs=0.02)
    cluster.simulator.run_for(4 * SECOND)
    service = get_service(cluster)
    assert not service.state.programs
    assert service.queries.list_statuses(None, 1, None)[0].estimated_fidelity == pytest.approx(expected, abs=0.02)
