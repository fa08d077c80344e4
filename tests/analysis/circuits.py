"""Circuits whose critical path is known."""

import msgspec

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
TESTBED = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], coordinator_round_trip_ms=(10, 10))
# Every gate of a chain then waits for the corrections of the one before.
WAITING = Settings(corrections="wait")


def build_chain(gate_count):
    """Return remote gates that each depend on the one before."""
    return f"{HEADER}qreg q[2];\n" + "cx q[0], q[1];\n" * gate_count


def run_chain_with_rollback():
    """Return the cluster and the job of a chain whose worker crashes while it runs."""
    cluster = SimulatedCluster(build_layout(TESTBED, coordinator_count=3, settings=WAITING), seed=1)
    job = cluster.submit(Submission(build_chain(200), partition=(0, 1), pinned=True))
    cluster.run_until(2 * SECOND)
    cluster.crash_node("worker-0")
    cluster.run_until(3 * SECOND)
    cluster.start_node("worker-0")
    assert cluster.run_until_done()
    return cluster, job
