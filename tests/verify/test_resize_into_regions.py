"""A resize that divides the testbed into regions fails no program."""

from random import Random

import pytest
from msgspec.structs import replace

from qlease.protocol.assignment import assign_devices
from qlease.verify.circuits import generate_mirror_program
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed, create_cluster, wait_for_results
from tests.verify.test_testbed_updates import TIMEOUT_NS, change_cluster

TOO_FEW_SLOTS = expect_failure("a program across regions has half of the slots", '== "completed"')


@pytest.mark.parametrize("slot_count", [pytest.param(4, marks=TOO_FEW_SLOTS), 8])
def test_purifying_program_survives_the_division_of_its_route(slot_count):
    cluster = create_cluster(build_line_testbed(4, communication_qubits=slot_count), unavailable_timeout_s=2)
    program = generate_mirror_program(Random(0), (0, 3), 40, pinned=True, executions=6)
    job = cluster.submit(replace(program.submission, purification_rounds=1))
    wait_for_results(cluster, job, TIMEOUT_NS)
    processor_workers, link_workers = assign_devices(cluster.testbed, 5, region_count=2)
    change_cluster(cluster, lambda _: {"processor_workers": processor_workers, "link_workers": link_workers})
    assert cluster.run_until_done(4 * TIMEOUT_NS)
    assert job.status.state == "completed", job.status.error
