"""Admission judges a minimum fidelity by the slots that a route will have."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from qlease.compiler.payload import decode_compile_response, encode_compile_request
from qlease.compiler.tasks import run_task
from qlease.gateway.options import GatewayLimits
from qlease.gateway.submission.compile_queue import CompileQueue
from qlease.gateway.submission.estimates import Estimator
from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import User
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.purification.harness import build_submission, get_refusal

COLUMN_COUNT = 18


def start_cluster():
    """One region has columns 5 to 13 of the grid."""
    spec = TestbedSpec(4 * COLUMN_COUNT, build_grid_links(4, COLUMN_COUNT), coordinator_round_trip_ms=(4, 8))
    cluster = SimulatedCluster(build_layout(spec, 5, region_count=2, coordinator_count=1))
    cluster.run_until(SECOND)
    regions = cluster.layout.processor_regions
    assert regions[0] == regions[2] != regions[5] == regions[10]
    return cluster


@pytest.mark.parametrize("ends", [(2, 7), (5, 10)], ids=["across regions", "within one region"])
def test_minimum_that_needs_all_slots_is_refused(ends):
    refusal = get_refusal(start_cluster(), build_submission(ends, 1, 2, min_pair_fidelity=0.97))
    assert "min_pair_fidelity = 0.97 is out of reach" in refusal.message


def test_accepted_minimum_is_met_while_the_backbone_has_half_of_the_slots():
    cluster = start_cluster()
    for column in range(5, 11):
        source = "OPENQASM 3; qubit[2] q; delay[60s] q;"
        cluster.submit(Submission(source, partition=(column, 0), pinned=True, shots=0), "other")
    cluster.simulator.run_for(SECOND)
    job = cluster.submit(build_submission((5, 10), 1, 2, min_pair_fidelity=0.955))
    assert cluster.simulator.wait_until(lambda: job.is_done, 20 * SECOND) and job.status.state == "completed"


def test_estimate_across_regions_has_the_slots_of_the_backbone():
    cluster = start_cluster()
    submission = build_submission((2, 7), 1, 10, min_pair_fidelity=0.955)

    async def call_catalog(request, response_type):
        return cluster.call(cluster.groups[0], request, response_type)

    async def compile_body(body):
        return decode_compile_response(run_task(encode_compile_request(body, cluster.layout.testbed)))

    async def run_compiler(payload):
        return run_task(payload)

    backend = SimpleNamespace(layout=cluster.layout, call_catalog=call_catalog)
    estimator = Estimator(backend, CompileQueue(1, GatewayLimits(), lambda _: None), compile_body, run_compiler)
    estimate = asyncio.run(estimator.estimate_program(User("researcher"), msgspec.json.encode(submission)))
    job = cluster.submit(submission)
    assert cluster.run_until_done(60 * SECOND)
    assert 0.5 < estimate["pair_count"] / job.status.heralded_pair_count < 2
