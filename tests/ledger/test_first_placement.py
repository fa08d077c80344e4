"""The placement that a gateway delivers together with a program."""

from types import NoneType

import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.service import MAX_COMMAND_BYTES
from qlease.model.errors import ConflictError
from qlease.model.program import Placement, ProgramStatus, Submission
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.program_codec import encode_program
from tests.verify.harness import build_line_testbed, create_cluster

PLACEMENT = api.PlaceProgram("0a", 1, Placement((0, 1), (((0, 1),),)))


def create_programs(*variants):
    """Send one `CreateProgram` for each (digest, placement) at once, with no catalog running. Return the responses."""
    cluster = create_cluster(build_line_testbed(2), coordinator_count=1)
    cluster.wait_until_ready()
    cluster.crash_node(cluster.groups[0][0])
    program = encode_program(compile_submission(Submission("qreg q[2]; cx q[0],q[1];", (0, 1)), cluster.testbed))
    gateway, responses = cluster.simulator.hosts["gateway-0-c0"].process, []

    def send_requests():
        for digest, placement in variants:
            request = api.CreateProgram("0a", "user", digest, program, placement)
            gateway.node.call(cluster.groups[1], request, ProgramStatus, responses.append, SECOND)

    gateway.call_later(0, send_requests)
    cluster.simulator.run_for(SECOND)
    return responses, cluster.call(cluster.groups[1], api.GetProgram("0a", None), ProgramStatus)


def test_program_runs_without_a_request_from_the_catalog():
    _, status = create_programs((b"digest", PLACEMENT))
    assert (status.state, status.processors) == ("completed", (0, 1))


def test_placement_of_a_conflicting_creation_is_ignored():
    responses, status = create_programs((b"first", None), (b"second", PLACEMENT))
    assert isinstance(responses[1], ConflictError) and status.state == "queued"


@pytest.mark.parametrize(("partition", "expected_state"), [((0, 1), "completed"), ((1, 0), "queued")])
def test_repeated_creation_places_only_the_same_compilation(partition, expected_state):
    cluster = create_cluster(build_line_testbed(2), coordinator_count=1)
    cluster.wait_until_ready()
    cluster.crash_node(cluster.groups[0][0])
    for parts, placement in (((0, 1), None), (partition, PLACEMENT)):
        program = encode_program(compile_submission(Submission("qreg q[2]; cx q[0],q[1];", parts), cluster.testbed))
        cluster.call(cluster.groups[1], api.CreateProgram("0a", "user", b"digest", program, placement), ProgramStatus)
    assert cluster.call(cluster.groups[1], api.GetProgram("0a", None, 1000), ProgramStatus).state == expected_state


def test_later_placement_may_be_as_long_as_the_first():
    cluster = create_cluster(build_line_testbed(2), coordinator_count=1)
    cluster.wait_until_ready()
    cluster.crash_node(cluster.groups[0][0])
    program = encode_program(compile_submission(Submission("qreg q[2]; cx q[0],q[1];", (0, 1)), cluster.testbed))
    cluster.call(cluster.groups[1], api.CreateProgram("0a", "user", b"digest", program), ProgramStatus)
    routes = ((0, 1),) * (MAX_COMMAND_BYTES // 3)
    cluster.call(cluster.groups[1], api.PlaceProgram("0a", 1, Placement((0, 1), (routes,))), NoneType)
    assert cluster.call(cluster.groups[1], api.GetProgram("0a", None, 5000), ProgramStatus).state == "completed"
