"""Which program IDs a shard keeps when shards are added. All times are virtual."""

from types import NoneType

import msgspec
import pytest

from qlease.model.errors import ConflictError, NotFoundError, OverloadedError, ProgramMovedError
from qlease.model.program import ProgramStatus, Submission, derive_program_id
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.catalog_api import CreateUser, UpdateUser, User
from qlease.protocol.tokens import hash_token
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.gateway import SimulatedGateway
from qlease.verify.simulation.scenario import FIRST_RETRY_SEED, run_seed
from tests.archive.harness import set_archive
from tests.verify.harness import build_line_testbed
from tests.verify.test_map_changes import TIMEOUT_NS, change_layout

SOURCE = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; cx q[0], q[1];'
SHORT, LONG = (Submission(SOURCE + suffix, (0, 1), shots=0) for suffix in ("", "delay[9s] q; x q[0];"))


class GrowingCluster:
    """Has one shard until `add_shards`, which gives the ID of `key` to an added one."""

    def __init__(self, protocol_version):
        layout = build_layout(build_line_testbed(2), protocol_version=protocol_version)
        self.cluster = cluster = SimulatedCluster(layout, create_gateway=SimulatedGateway)
        cluster.call(cluster.groups[0], CreateUser(User("user"), hash_token("user")), User)
        grown = msgspec.structs.replace(layout, shard_count=2, former_shard_counts=(1,))
        self.key = next(key for key in map(str, range(100)) if grown.get_shard(derive_program_id("user", key)))
        self.program_id = derive_program_id("user", self.key)

    def add_shards(self):
        change_layout(self.cluster, shard_count=2)
        self.cluster.simulator.run_for(2 * SECOND)

    def call_gateway(self, index, method_name, *arguments):
        """Return the response or the error."""
        process, responses = self.cluster.simulator.hosts[f"gateway-0-c{index}"].process, []
        process.call_later(0, lambda: getattr(process.node, method_name)(*arguments, responses.append))
        assert self.cluster.simulator.wait_until(lambda: responses, TIMEOUT_NS)
        return responses[0]

    def submit_program(self, index, is_first, submission=SHORT, key=None):
        body = msgspec.json.encode(submission)
        return self.call_gateway(index, "submit_program", "user", body, key or self.key, is_first)

    def call_shard(self, shard, request):
        """Return the type of the response or of the error."""
        try:
            return type(self.cluster.call(self.cluster.groups[1 + shard], request, ProgramStatus | None))
        except (ConflictError, NotFoundError, ProgramMovedError) as error:
            return type(error)

    def set_quota(self, limit):
        self.cluster.call(self.cluster.groups[0], UpdateUser(User("user", max_active_programs=limit)), User)

    def assert_one_program(self, status):
        statuses = [self.call_gateway(index, "fetch_status", self.program_id, "user") for index in range(3)]
        assert [getattr(item, "submitted_at", item) for item in statuses] == [status.submitted_at] * 3
        assert self.call_shard(1, api.GetProgram(self.program_id, None)) is NotFoundError


@pytest.fixture(params=[9, 10], ids="version {}".format)
def grown(request):
    return GrowingCluster(request.param)


@pytest.mark.parametrize(
    ("record", "expected_types"),
    [
        ("none", (ProgramMovedError, ProgramMovedError)),
        ("refusal", (NotFoundError, NoneType)),
        ("running", (ProgramStatus, ConflictError)),
        ("closed", (ProgramStatus, ConflictError)),
        ("archived", (ProgramStatus, ConflictError)),
        ("tombstone", (NotFoundError, ConflictError)),
    ],
)
def test_reads_and_refusals_agree_on_the_owner(grown, record, expected_types):
    """The refusal has another digest than the program."""
    cluster, refusal = grown.cluster, api.RefuseProgram(grown.program_id, b"other", "user")
    if record in ("refusal", "tombstone"):
        grown.call_shard(0, refusal if record == "refusal" else api.AbandonProgram(grown.program_id))
    elif record != "none":
        grown.submit_program(0, True, LONG if record == "running" else SHORT)
        cluster.simulator.run_for(3 * SECOND)
    state = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state
    if record == "archived":
        set_archive(cluster)
        assert cluster.simulator.wait_until(lambda: not state.program_store.find_program(grown.program_id), TIMEOUT_NS)
    grown.add_shards()
    assert (grown.program_id in state.programs) == (record == "running")
    requests = [api.GetProgram(grown.program_id, None), refusal]
    assert [grown.call_shard(0, request) for request in requests * 2] == [*expected_types] * 2


def test_first_attempt_after_a_refusal_creates_the_program_where_it_is_read(grown):
    grown.set_quota(1)
    grown.submit_program(0, True, LONG, "blocker")
    assert isinstance(grown.submit_program(0, False), OverloadedError)
    grown.add_shards()
    grown.set_quota(None)
    if not isinstance(status := grown.submit_program(1, True), ProgramStatus):
        status = grown.submit_program(1, False)
    grown.assert_one_program(status)


def test_repeated_first_attempt_returns_the_program_of_a_former_owner(grown):
    status = grown.submit_program(0, True)
    grown.add_shards()
    assert grown.submit_program(1, True).submitted_at == status.submitted_at
    grown.assert_one_program(status)


def test_promises_hold_for_retries_and_refusals_while_shards_are_added():
    result = run_seed(FIRST_RETRY_SEED + 2)
    assert result.report.violations == [], result.faults


def test_only_a_generated_key_is_accepted_while_a_former_owner_is_down(grown):
    """Every ID has shard 0 as its first owner."""
    grown.add_shards()
    for name in grown.cluster.groups[1]:
        grown.cluster.crash_node(name)
    grown.cluster.simulator.run_for(5 * SECOND)
    refusal = grown.submit_program(0, True)
    assert isinstance(refusal, OverloadedError) and refusal.resource == "shard" and "shard 0" in refusal.message
    status = grown.call_gateway(0, "submit_program", "user", msgspec.json.encode(SHORT), None, False)
    assert isinstance(status, ProgramStatus)
