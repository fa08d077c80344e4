"""Every placed program makes progress under contention. Times are virtual."""

from itertools import pairwise

import pytest

from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

# The limit of the experiments, beyond which a placed program starves.
MAX_GAP_S = 2


def build_chains(ends, chain_count, gate_count):
    layer = "".join(f"cx q[{2 * index}], q[{2 * index + 1}]; barrier q[{2 * index}];" for index in range(chain_count))
    source = f'OPENQASM 2.0; include "qelib1.inc"; qreg q[{2 * chain_count}]; {layer * gate_count}'
    return Submission(source=source, partition=ends * chain_count, pinned=True, shots=0, executions=1)


@pytest.mark.parametrize(("slot_count", "lifetime_ms"), [(2, 40), (3, 40), (4, 40), (8, 40), (8, 60_000)])
def test_long_route_does_not_starve_behind_short_routes_that_claim_its_slots(slot_count, lifetime_ms):
    testbed = TestbedSpec(7, tuple(pairwise(range(7))), communication_qubits=slot_count, pair_lifetime_ms=lifetime_ms)
    cluster = SimulatedCluster(build_layout(testbed, 2, coordinator_count=1))
    for first in range(5):
        cluster.submit(
            build_chains((first, first + 2), 8, 35 if lifetime_ms == 40 else 100), f"user-{first}", at_ns=SECOND
        )
    job = cluster.submit(build_chains((0, 6), 1, 10), at_ns=SECOND + 300 * MILLISECOND)
    assert cluster.run_until_done(60 * SECOND)
    times_s = sorted([job.status.started_at, *(result.finished_at for result in cluster.read_results(job))])
    assert max(later - earlier for earlier, later in pairwise(times_s)) < MAX_GAP_S
