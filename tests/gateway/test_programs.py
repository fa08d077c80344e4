import asyncio
import json

import httpx
import pytest

from qlease.ledger.stored.pages import PAGE_ROW_COUNT
from qlease.model.errors import UnavailableError
from qlease.protocol.ledger_api import GetProgram, ReadPairs, ReadResults
from tests.gateway.harness import PROGRAM_ID, PROGRAM_PATH, assert_error, format_request, wait_until

LINE_COUNT = 2 * PAGE_ROW_COUNT + 5


def list_sequences(lines):
    return [json.loads(line)["sequence"] for line in lines]


@pytest.mark.parametrize(
    ("method", "suffix"), [("GET", ""), ("GET", "/results"), ("GET", "/pairs"), ("POST", "/cancel"), ("DELETE", "")]
)
def test_only_owner_and_admin_reach_a_program(gateway, method, suffix):
    for client in (gateway.alice, gateway.admin):
        gateway.cluster.add_program(PROGRAM_ID, state="completed")
        assert_error(gateway.bob.request(method, PROGRAM_PATH + suffix), 404, "not_found")
        assert_error(gateway.anonymous.request(method, PROGRAM_PATH + suffix), 401, "unauthenticated")
        assert client.request(method, PROGRAM_PATH + suffix).status_code == (204 if method == "DELETE" else 200)


def test_listing_merges_shards_and_pages(gateway):
    for index in range(9):
        gateway.cluster.add_program(f"{index:024x}", "bob" if index == 4 else "alice")

    def list_indices(client, **query):
        return [int(program["id"], 16) for program in client.get("/v1/programs", params=query).json()["programs"]]

    assert list_indices(gateway.alice, limit=5) == [8, 7, 6, 5, 3]
    assert list_indices(gateway.alice, limit=5, before=1003.0) == [2, 1, 0]
    assert list_indices(gateway.bob) == [4]
    assert list_indices(gateway.admin) == list(reversed(range(9)))


def test_long_poll_returns_at_final_state_or_timeout(gateway, executor):
    gateway.cluster.add_program(PROGRAM_ID)
    assert gateway.alice.get(PROGRAM_PATH, params={"wait_s": 0.05}).json()["state"] == "queued"
    poll = executor.submit(gateway.alice.get, PROGRAM_PATH, params={"wait_s": 1e9})
    wait_until(lambda: len(gateway.cluster.list_requests(GetProgram)) > 8)
    gateway.cluster.update_program(PROGRAM_ID, state="completed")
    assert poll.result().json()["state"] == "completed"
    assert [request.wait_ms for request in gateway.cluster.list_requests(GetProgram)][-1] == 4000


def test_long_poll_notices_a_closed_connection_during_a_long_wait_at_the_shard(gateway):
    async def hold_long_wait(request, replicas):
        return await asyncio.Future() if request.wait_ms > 1000 else gateway.cluster.programs[PROGRAM_ID]

    gateway.cluster.add_program(PROGRAM_ID)
    gateway.cluster._get_program = hold_long_wait
    connection = gateway.send_raw(format_request("GET", f"{PROGRAM_PATH}?wait_s=60"))
    wait_until(lambda: len(gateway.cluster.list_requests(GetProgram)) == 2)
    connection.close()
    wait_until(lambda: gateway.state.streams.total == 0)


@pytest.mark.parametrize("state", ["running", "completed"])
@pytest.mark.parametrize("start", [0, PAGE_ROW_COUNT + 1, LINE_COUNT, LINE_COUNT + 10])
def test_results_span_pages(gateway, state, start):
    gateway.cluster.add_program(PROGRAM_ID, state=state, acknowledged_operation_count=LINE_COUNT)
    response = gateway.alice.get(f"{PROGRAM_PATH}/results", params={"start": start})
    assert response.headers["Content-Type"] == "application/x-ndjson"
    assert list_sequences(response.iter_lines()) == list(range(start, LINE_COUNT))


def test_pairs_span_pages(gateway):
    gateway.cluster.add_program(PROGRAM_ID, heralded_pair_count=LINE_COUNT)
    assert list_sequences(gateway.alice.get(f"{PROGRAM_PATH}/pairs").iter_lines()) == list(range(LINE_COUNT))


def test_follow_continues_across_a_failover(gateway):
    gateway.cluster.add_program(PROGRAM_ID, state="running", acknowledged_operation_count=3)
    with gateway.alice.stream("GET", f"{PROGRAM_PATH}/results?follow=true") as response:
        gateway.cluster.fail_requests(ReadResults, UnavailableError("no leader"))
        request_count = len(gateway.cluster.list_requests(ReadResults))
        wait_until(lambda: len(gateway.cluster.list_requests(ReadResults)) > request_count + 2)
        gateway.cluster.update_program(PROGRAM_ID, state="completed", acknowledged_operation_count=10)
        gateway.cluster.interceptors.clear()
        assert list_sequences(response.iter_lines()) == list(range(10))


@pytest.mark.parametrize("suffix", ["/results", "/results?follow=true", "/pairs"])
@pytest.mark.parametrize("error", [UnavailableError("no leader"), RuntimeError("defect")])
def test_unfinished_stream_is_a_broken_transfer(start_gateway, suffix, error):
    async def fail_after_first_page(request):
        if request.start:
            raise error

    gateway = start_gateway(follow_timeout_s=0.1)
    gateway.cluster.add_program(PROGRAM_ID, acknowledged_operation_count=LINE_COUNT, heralded_pair_count=LINE_COUNT)
    gateway.cluster.interceptors = dict.fromkeys([ReadResults, ReadPairs], fail_after_first_page)
    with pytest.raises((httpx.RemoteProtocolError, httpx.ReadError)):
        gateway.alice.get(PROGRAM_PATH + suffix)


def test_failure_before_first_page_is_503(gateway):
    gateway.cluster.fail_requests(ReadResults, UnavailableError("no leader"))
    assert_error(gateway.alice.get(f"{PROGRAM_PATH}/results?follow=true"), 503, "unavailable")


def test_stream_refuses_http_1_0(gateway):
    gateway.cluster.add_program(PROGRAM_ID)
    connection = gateway.send_raw(format_request("GET", f"{PROGRAM_PATH}/results", version="1.0"))
    assert b"streams need HTTP/1.1" in connection.makefile("rb").read()


def test_revocation_breaks_an_open_stream(gateway):
    gateway.cluster.add_program(PROGRAM_ID)
    with gateway.alice.stream("GET", f"{PROGRAM_PATH}/results?follow=true") as response:
        gateway.admin.delete("/v1/users/alice/token")
        with pytest.raises((httpx.RemoteProtocolError, httpx.ReadError)):
            response.read()


def test_open_streams_are_limited_per_user_and_released(start_gateway):
    gateway = start_gateway(max_open_streams_per_user=1)
    gateway.cluster.add_program(PROGRAM_ID)
    with gateway.alice.stream("GET", f"{PROGRAM_PATH}/results?follow=true"):
        assert_error(gateway.alice.get(f"{PROGRAM_PATH}/pairs"), 429, "overloaded", "open streams")
        assert_error(gateway.alice.get(f"{PROGRAM_PATH}?wait_s=1"), 429, "overloaded", "open streams")
        assert gateway.admin.get(f"{PROGRAM_PATH}/pairs").status_code == 200
    wait_until(lambda: gateway.state.streams.total == 0)


def test_client_that_never_reads_stops_its_stream_and_is_disconnected(start_gateway):
    gateway = start_gateway(write_timeout_s=0.3)
    gateway.cluster.line_padding = 1000
    gateway.cluster.add_program(PROGRAM_ID, state="completed", acknowledged_operation_count=1000 * PAGE_ROW_COUNT)
    gateway.send_raw(format_request("GET", f"{PROGRAM_PATH}/results"))
    wait_until(lambda: gateway.cluster.list_requests(ReadResults))
    assert gateway.bob.get("/v1/me").status_code == 200
    wait_until(lambda: gateway.state.streams.total == 0)
    assert len(gateway.cluster.list_requests(ReadResults)) < 50
    assert gateway.state.buffers.total == 0


def test_page_never_ends_between_programs_with_the_same_submission_time(gateway):
    for index in range(12):
        gateway.cluster.add_program(f"{index:024x}", submitted_at=1000.0 + index // 2)
    listed_ids, query = [], {"limit": 3}
    while page := gateway.alice.get("/v1/programs", params=query).json()["programs"]:
        listed_ids += [program["id"] for program in page]
        query["before"] = page[-1]["submitted_at"]
    assert sorted(listed_ids) == sorted(gateway.cluster.programs)


def test_header_selects_only_a_shard_that_has_owned_the_id(gateway):
    gateway.cluster.add_program(PROGRAM_ID)
    shard = gateway.cluster.layout.get_shard(PROGRAM_ID)
    assert gateway.alice.get(PROGRAM_PATH, headers={"Qlease-Shard": str(shard)}).json()["id"] == PROGRAM_ID
    assert gateway.alice.get(PROGRAM_PATH, headers={"Qlease-Shard": str(1 - shard)}).status_code == 400
