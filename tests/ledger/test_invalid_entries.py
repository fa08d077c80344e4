"""A wrong placement or report ends its own program. It stops no replica and no worker, and commits no result."""

from types import NoneType

import pytest
from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.leader.run_plans import PlanBuilder
from qlease.model.program import Placement, ProgramStatus, Submission
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.program_codec import encode_program
from qlease.protocol.reports import LocalReport
from qlease.protocol.versions import MAX_PROTOCOL_VERSION, MIN_PROTOCOL_VERSION
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.ledger.test_joining import Shard, list_attempt_items
from tests.verify.harness import build_line_testbed

SOURCE = "qreg q[3]; creg c[3]; h q[0]; cx q[0],q[1]; cx q[1],q[2]; measure q -> c;"
VALID = Placement((0, 1, 2), (((0, 1),), ((1, 2),)))
INVALID_PLACEMENTS = {
    "fewer processors": Placement((0,), ()),
    "more processors": replace(VALID, processors=(0, 1, 2, 3)),
    "repeated processor": Placement((0, 1, 0), (((0, 1),), ((1, 0),))),
    "fewer routes": replace(VALID, routes=VALID.routes[:1]),
    "no alternative": replace(VALID, routes=(((0, 1),), ())),
    "other ends": replace(VALID, routes=(((0, 1),), ((2, 3),))),
    "rounds": replace(VALID, purification_rounds=((1,),)),
}


def start_programs(protocol_version, placement, is_first=True):
    """Place the program `0a` with `placement`, and `0b` validly, with no catalog running."""
    layout = build_layout(build_line_testbed(4), 2, coordinator_count=3, protocol_version=protocol_version)
    cluster = SimulatedCluster(layout, 0)
    cluster.wait_until_ready()
    for name in cluster.groups[0]:
        cluster.crash_node(name)
    program = encode_program(compile_submission(Submission(SOURCE, (0, 1, 2), shots=0), cluster.testbed))
    for request in (api.PlaceProgram("0a", 1, placement), api.PlaceProgram("0b", 1, VALID)):
        creation = api.CreateProgram(request.program_id, "user", b"", program, request if is_first else None)
        cluster.call(cluster.groups[1], creation, ProgramStatus)
        cluster.call(cluster.groups[1], request, NoneType)
    cluster.simulator.run_for(2 * SECOND)
    return [cluster.call(cluster.groups[1], api.GetProgram(key, None), ProgramStatus) for key in ("0a", "0b")]


@pytest.mark.parametrize("protocol_version", [MIN_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION])
@pytest.mark.parametrize("name", INVALID_PLACEMENTS)
def test_invalid_placement_fails_only_its_program(name, protocol_version):
    misplaced, other = start_programs(protocol_version, INVALID_PLACEMENTS[name], is_first=len(name) % 2)
    assert (misplaced.state, misplaced.acknowledged_operation_count) == ("failed", 0)
    assert "placement does not fit" in misplaced.error
    assert (other.state, other.rollback_count) == ("completed", 0)


@pytest.mark.parametrize("name", [name for name in INVALID_PLACEMENTS if name != "more processors"])
def test_worker_rejects_the_invalid_plan_of_a_leader_that_does_not_check(name, monkeypatch):
    monkeypatch.setattr(PlanBuilder, "fail_if_misplaced", lambda *_: False)
    misplaced, other = start_programs(MIN_PROTOCOL_VERSION, INVALID_PLACEMENTS[name])
    assert (misplaced.acknowledged_operation_count, misplaced.heralded_pair_count) == (0, 0)
    assert (other.state, other.rollback_count) == ("completed", 0)


def change_links(run, *links):
    items = list_attempt_items(run, 0)
    items[1].link, items[3].link = links
    return items


@pytest.mark.parametrize(
    "list_items",
    [
        lambda run: [LocalReport(run, [4, 1000])],
        lambda run: list_attempt_items(run, 9),
        lambda run: [LocalReport(run, [0, 1000])],
        lambda run: list_attempt_items(run, 1),
        lambda run: change_links(run, 1, 0),
        lambda run: change_links(run, 0, 0),
        lambda run: change_links(run, 0, 2),
        lambda run: change_links(run, -1, 1),
    ],
    ids=["unknown local", "unknown remote", "remote as local", "local as remote", "reversed", "loop", "high", "low"],
)
def test_invalid_report_fails_only_its_program(list_items):
    shard = Shard()
    first_run, wrong_run, last_run = map(shard.start_program, "abc")
    shard.send_items(*list_attempt_items(first_run, 0), *list_items(wrong_run), *list_attempt_items(last_run, 0))
    status = shard.state.programs["b"].build_status()
    assert (status.state, status.acknowledged_operation_count, status.consumed_pair_count) == ("failed", 0, 0)
    assert [len(shard.list_results(program_id)) for program_id in "abc"] == [1, 0, 1]
    shard.state.programs["b"].history.store_pairs()
    shard.restart()
