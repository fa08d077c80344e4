"""A response other than 503 stays true, whatever copies of its requests reach a replica later."""

import pytest

from qlease.model.errors import NotFoundError, SupersededError, UnavailableError
from qlease.protocol.catalog_api import SetToken
from qlease.protocol.ledger_api import CancelProgram, DeleteProgram, RevokeCredentials
from tests.gateway.harness import PROGRAM_ID, PROGRAM_PATH, assert_error


def test_refused_deletion_or_cancellation_sends_no_change_to_the_shard(gateway):
    assert_error(gateway.alice.delete(PROGRAM_PATH), 404, "not_found")
    assert_error(gateway.alice.post(f"{PROGRAM_PATH}/cancel"), 404, "not_found")
    gateway.cluster.add_program(PROGRAM_ID, state="running")
    assert_error(gateway.alice.delete(PROGRAM_PATH), 409, "conflict")
    assert gateway.cluster.list_requests(DeleteProgram) == gateway.cluster.list_requests(CancelProgram) == []


def test_deletion_succeeds_if_the_shard_answers_its_second_copy(gateway):
    gateway.cluster.add_program(PROGRAM_ID, state="completed")
    gateway.cluster.fail_requests(DeleteProgram, NotFoundError("the first copy deleted it"))
    assert gateway.alice.delete(PROGRAM_PATH).status_code == 204


@pytest.mark.parametrize("route", ["DELETE /v1/users/bob/token", "POST /v1/users/bob/token", "PATCH /v1/users/bob"])
def test_withdrawal_is_not_acknowledged_until_every_shard_enforces_it(gateway, route):
    gateway.cluster.fail_requests(RevokeCredentials, UnavailableError("the shard is paused"))
    assert_error(gateway.admin.request(*route.split(), json={"role": "user"}), 503, "unavailable", "Idempotency-Key")


def test_user_keeps_their_token_if_they_rotate_it_while_a_shard_is_down(gateway):
    gateway.cluster.fail_requests(RevokeCredentials, UnavailableError("the shard is paused"))
    assert_error(gateway.alice.post("/v1/users/alice/token"), 503, "unavailable")
    assert gateway.alice.get("/v1/me").status_code == 200


def test_superseded_change_is_sent_again_with_the_same_id(gateway):
    async def supersede_once(request):
        del gateway.cluster.interceptors[SetToken]
        raise SupersededError("another request came first")

    gateway.cluster.interceptors[SetToken] = supersede_once
    assert gateway.admin.delete("/v1/users/bob/token").status_code == 204
    first, second = gateway.cluster.list_requests(SetToken)
    assert first.request_id == second.request_id != b""
    assert_error(gateway.bob.get("/v1/me"), 401, "unauthenticated")
