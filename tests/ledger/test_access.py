"""Changes that a shard rejects where they commit. All times are virtual."""

import msgspec
import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.leader import refusal_shares
from qlease.ledger.state import access
from qlease.model.errors import ConflictError, NotFoundError, StaleCredentialsError, UnavailableError
from qlease.model.program import Placement, ProgramStatus, Submission
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.program_codec import encode_program
from tests.verify.harness import build_line_testbed, create_cluster

PLACEMENT = api.PlaceProgram("0a", 1, Placement((0, 1), (((0, 1),),)))
STALE_CALLER, CURRENT_CALLER = api.Caller("user", 4), api.Caller("user", 5)


class Shard:
    """A shard without a catalog."""

    def __init__(self):
        self.cluster = create_cluster(build_line_testbed(2), coordinator_count=1)
        self.cluster.wait_until_ready()
        self.cluster.crash_node(self.cluster.groups[0][0])

    def call(self, request, response_type=ProgramStatus | None):
        """Send `request` once."""
        gateway, responses = self.cluster.simulator.hosts["gateway-0-c0"].process, []
        arguments = (self.cluster.groups[1], request, response_type, responses.append, SECOND)
        gateway.call_later(0, lambda: gateway.node.call(*arguments))
        assert self.cluster.simulator.wait_until(lambda: responses, 2 * SECOND)
        if isinstance(responses[0], Exception):
            raise responses[0]
        return responses[0]

    def create_program(self, **fields):
        compiled = compile_submission(Submission("qreg q[2]; cx q[0],q[1];", (0, 1), shots=0), self.cluster.testbed)
        return self.call(api.CreateProgram("0a", "user", b"digest", encode_program(compiled), PLACEMENT, **fields))

    def restart(self):
        self.cluster.crash_node(self.cluster.groups[1][0])
        self.cluster.start_node(self.cluster.groups[1][0])
        self.cluster.simulator.run_for(SECOND)


@pytest.fixture
def shard():
    return Shard()


@pytest.mark.parametrize("wait_s", [1, 5], ids=["in memory", "closed"])
def test_deleted_program_is_never_created_again(shard, wait_s):
    shard.create_program()
    shard.cluster.simulator.run_for(wait_s * SECOND)
    shard.call(api.DeleteProgram("0a", "user"))
    shard.restart()
    with pytest.raises(ConflictError, match="was deleted"):
        shard.create_program()
    with pytest.raises(NotFoundError):
        shard.call(api.GetProgram("0a", None))


def test_abandoned_id_is_never_created(shard):
    assert not shard.call(api.HasTombstone("0a"), bool)
    shard.call(api.AbandonProgram("0a"))
    shard.restart()
    assert shard.call(api.HasTombstone("0a"), bool)
    with pytest.raises(ConflictError, match="was deleted"):
        shard.create_program()


@pytest.mark.parametrize("wait_s", [0, 5], ids=["in memory", "closed"])
def test_abandoning_leaves_an_existing_program_unchanged(shard, wait_s):
    shard.create_program()
    shard.cluster.simulator.run_for(wait_s * SECOND)
    shard.call(api.AbandonProgram("0a"))
    assert not shard.call(api.HasTombstone("0a"), bool)
    assert shard.call(api.GetProgram("0a", None)).state in ("running", "completed")


def test_refusals_of_one_user_leave_capacity_for_those_of_another(shard, monkeypatch):
    for module in (access, refusal_shares):
        monkeypatch.setattr(module, "MAX_REFUSAL_COUNT", 16)
    with pytest.raises(UnavailableError, match="14 refusals of user heavy"):
        for index in range(16):
            shard.call(api.RefuseProgram(f"{index:x}", b"digest", "heavy"))
    assert shard.call(api.RefuseProgram("ff", b"digest", "light")) is None


def test_refused_program_is_created_only_by_a_request_that_has_seen_the_last_refusal(shard):
    assert shard.call(api.RefuseProgram("0a", b"digest")) is None
    first = shard.call(api.GetRefusal("0a"), api.StoredRefusal)
    shard.call(api.RefuseProgram("0a", b"digest"))
    shard.restart()
    for seen_refusal_us in (0, first.time_us):
        with pytest.raises(UnavailableError):
            shard.create_program(seen_refusal_us=seen_refusal_us)
    last = shard.call(api.GetRefusal("0a"), api.StoredRefusal)
    assert shard.create_program(seen_refusal_us=last.time_us).state == "running"
    assert shard.call(api.RefuseProgram("0a", b"digest")).id == "0a"


@pytest.mark.parametrize("wait_s", [1, 5], ids=["in memory", "closed"])
def test_revoked_credentials_change_nothing(shard, wait_s):
    shard.call(api.RevokeCredentials("user", 5))
    shard.call(api.RevokeCredentials("user", 2))
    with pytest.raises(StaleCredentialsError):
        shard.create_program(caller=STALE_CALLER)
    shard.create_program(caller=CURRENT_CALLER)
    shard.cluster.simulator.run_for(wait_s * SECOND)
    for request in (
        api.CancelProgram("0a", "user", STALE_CALLER),
        api.DeleteProgram("0a", "user", STALE_CALLER),
    ):
        with pytest.raises(StaleCredentialsError):
            shard.call(request)
    shard.cluster.simulator.run_for(5 * SECOND)
    assert shard.call(api.GetProgram("0a", None)).state == "completed"


def test_gateway_of_release_0_7_gets_the_highest_revoked_versions(shard):
    """It asks for them while the catalog is silent, and would otherwise accept a revoked token for 30 s."""
    request = msgspec.convert({"type": "GetMinCredentialVersions"}, api.GetMinCredentialVersions)
    assert shard.call(request, dict[str, int]) == {}
    for user, version in [("user", 5), ("user", 2), ("colleague", 3)]:
        shard.call(api.RevokeCredentials(user, version))
    assert shard.call(request, dict[str, int]) == {"user": 5, "colleague": 3}


def test_stale_caller_abandons_no_id(shard):
    shard.call(api.RevokeCredentials("user", 5))
    with pytest.raises(StaleCredentialsError):
        shard.call(api.AbandonProgram("0a", STALE_CALLER))
    assert not shard.call(api.HasTombstone("0a"), bool)
