"""An operation that waits for the Pauli frame is rolled back only if a message is lost. All times are virtual."""

import pytest

from qlease.devices.kernel.executor import Executor
from qlease.devices.kernel.tables import FRAME_MESSAGE
from qlease.model.program import Submission
from qlease.model.time_units import SECOND
from tests.verify.harness import build_line_testbed, create_cluster

CONDITIONED_GATE = "if (m) cx q[0], q[1];"


def run_program(corrections, gates):
    source = (
        'OPENQASM 3; include "stdgates.inc"; qubit[4] q; bit m; bit[4] c; '
        f"x q[0]; x q[2]; x q[3]; m = measure q[3]; {gates} c = measure q;"
    )
    cluster = create_cluster(build_line_testbed(3), coordinator_count=1, corrections=corrections)
    job = cluster.submit(Submission(source, (0, 1, 2, 0), pinned=True, optimize=False, ideal=True, shots=4))
    assert cluster.run_until_done(20 * SECOND)
    return job.status


@pytest.mark.parametrize(("corrections", "gate"), [("frame", CONDITIONED_GATE), ("local", "cz q[0], q[1]; x q[1];")])
def test_end_that_waits_for_a_delayed_peer_causes_no_rollback(corrections, gate):
    status = run_program(corrections, f"delay[1s] q[1]; cx q[2], q[1]; {gate}")
    assert (status.state, status.rollback_count, list(status.counts)) == ("completed", 0, ["1101 1"])


@pytest.mark.parametrize(("gate", "max_duration_s"), [("t q[1]; x q[1];", 1), (CONDITIONED_GATE, 7)])
def test_lost_frame_value_causes_one_rollback(monkeypatch, gate, max_duration_s):
    process_inputs = Executor.process_inputs

    def drop_values_of_first_run(executor, steps, messages, now_ns):
        is_lost = (messages["kind"] == FRAME_MESSAGE) & (messages["run"] == 0)
        return process_inputs(executor, steps, messages[~is_lost], now_ns)

    monkeypatch.setattr(Executor, "process_inputs", drop_values_of_first_run)
    status = run_program("frame", f"cx q[2], q[1]; {gate}")
    assert (status.state, status.rollback_count, list(status.counts)) == ("completed", 1, ["1101 1"])
    assert status.operations_finished_at - status.submitted_at < max_duration_s
