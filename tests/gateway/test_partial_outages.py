"""A shard without a majority takes only its own programs out of service, and every listing says so."""

import asyncio

import pytest

from qlease.gateway import listing
from qlease.model.errors import UnavailableError
from tests.gateway.harness import assert_error

# The shard of a program is its ID modulo 2.
PROGRAM_IDS = [f"{index:024x}" for index in range(20)]


@pytest.fixture
def gateway(start_gateway, monkeypatch):
    monkeypatch.setattr(listing, "LEADER_CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(listing, "MAX_LISTED_PROGRAMS", 3)
    gateway = start_gateway()
    for program_id in PROGRAM_IDS:
        gateway.cluster.add_program(program_id)
    return gateway


def intercept_listing(gateway, shard, intercept):
    list_programs, group = gateway.cluster._list_programs, gateway.cluster.layout.rank_ledger_replicas(shard)

    async def list_after_interception(request, replicas):
        if replicas == group:
            await intercept(request)
        return await list_programs(request, replicas)

    gateway.cluster._list_programs = list_after_interception


async def raise_timeout(request):
    raise UnavailableError("timed out")


def fetch_partial_listing(gateway):
    body = gateway.alice.get("/v1/programs?partial=true").json()
    return [program["id"] for program in reversed(body["programs"])], body["missing_shards"]


def test_partial_listing_does_not_wait_for_a_shard_without_a_leader(gateway):
    gateway.cluster.unreachable_replicas.update(["ledger-1-c0", "ledger-1-c1"])
    intercept_listing(gateway, 1, lambda request: asyncio.Future())
    assert fetch_partial_listing(gateway) == (PROGRAM_IDS[::2], [1])


def test_partial_listing_waits_for_a_slow_shard_that_has_a_leader(gateway):
    intercept_listing(gateway, 1, lambda request: asyncio.sleep(0.05))
    assert fetch_partial_listing(gateway) == (PROGRAM_IDS, [])


def test_shard_that_fails_after_its_first_page_is_missing(gateway):
    intercept_listing(gateway, 1, lambda request: raise_timeout(request) if request.before else asyncio.sleep(0))
    program_ids, missing_shards = fetch_partial_listing(gateway)
    assert missing_shards == [1]
    assert set(PROGRAM_IDS[::2]) < set(program_ids) < set(PROGRAM_IDS)


def test_listing_is_partial_only_on_request_and_if_a_shard_answers(gateway):
    intercept_listing(gateway, 1, raise_timeout)
    assert_error(gateway.alice.get("/v1/programs"), 503, "unavailable", "ledger-1; partial=true")
    intercept_listing(gateway, 0, raise_timeout)
    assert_error(gateway.alice.get("/v1/programs?partial=true"), 503, "unavailable", "ledger-0, ledger-1")


@pytest.mark.parametrize(("groups", "status"), [([], "ok"), (["ledger-1"], "degraded")])
def test_gateway_is_ready_while_the_catalog_and_a_shard_have_a_leader(gateway, groups, status):
    gateway.cluster.unreachable_replicas.update(f"{group}-c0" for group in groups)
    body = gateway.anonymous.get("/readyz").raise_for_status().json()
    assert (body["status"], [outage["group"] for outage in body["outages"]]) == (status, groups)


@pytest.mark.parametrize("groups", [["catalog"], ["ledger-0", "ledger-1"]])
def test_gateway_that_can_accept_no_program_is_not_ready(gateway, groups):
    gateway.cluster.unreachable_replicas.update(f"{group}-c0" for group in groups)
    assert_error(gateway.anonymous.get("/readyz"), 503, "unavailable", ", ".join(groups))
    assert gateway.anonymous.get("/healthz").status_code == 200
