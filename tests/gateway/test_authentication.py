"""The token cache, on a manual clock. Changes are made in the catalog only, as another gateway would make them."""

import asyncio

import pytest

from qlease.gateway.backend import Backend
from qlease.gateway.middleware.authentication import Authenticator
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.gateway.options import GatewayLimits
from qlease.model.errors import AuthenticationError, UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.protocol.catalog_api import GetCredentials, ListUnreachableShards, User
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import ListPrograms
from qlease.protocol.tokens import hash_token
from tests.gateway.fakes import FakeCluster


class TokenCache:
    def __init__(self):
        layout = Layout(BUILT_IN_TESTBEDS["small"], (0,), (0,))
        self.now = 0.0
        self.limits = GatewayLimits()
        self.cluster = FakeCluster(layout)
        self.authenticator = Authenticator(Backend(layout, self.cluster, 10), self.limits, lambda: self.now)

    async def authenticate_alice(self, after_s=0.0):
        self.now += after_s
        return (await self.authenticator.authenticate("Bearer alice-token")).user.name


def test_concurrent_and_repeated_requests_share_one_lookup():
    async def run_scenario(cache):
        assert set(await asyncio.gather(*(cache.authenticate_alice() for _ in range(20)))) == {"alice"}
        assert await cache.authenticate_alice(0.1) == "alice"
        assert len(cache.cluster.list_requests(GetCredentials)) == 1

    asyncio.run(run_scenario(TokenCache()))


def test_revocation_elsewhere_applies_after_the_refresh_interval_and_outlasts_an_election():
    async def run_scenario(cache):
        await cache.authenticate_alice()
        cache.cluster.token_hashes["alice"] = None
        with pytest.raises(AuthenticationError):
            await cache.authenticate_alice(cache.limits.token_refresh_s)
        cache.cluster.fail_requests(GetCredentials, UnavailableError("no leader"))
        with pytest.raises(UnavailableError):
            await cache.authenticate_alice()

    asyncio.run(run_scenario(TokenCache()))


def test_token_is_trusted_for_exactly_one_second_without_the_catalog():
    async def run_scenario(cache):
        await cache.authenticate_alice()
        cache.cluster.fail_requests(GetCredentials, UnavailableError("no leader"))
        assert await cache.authenticate_alice(1023 / 1024) == "alice"
        for after_s in (1 / 1024, 30):
            with pytest.raises(UnavailableError):
                await cache.authenticate_alice(after_s)
        del cache.cluster.interceptors[GetCredentials]
        assert await cache.authenticate_alice() == "alice"

    asyncio.run(run_scenario(TokenCache()))


def test_requests_wait_together_for_a_silent_catalog():
    async def run_scenario(cache):
        await cache.authenticate_alice()
        is_elected = asyncio.Event()
        cache.cluster.interceptors[GetCredentials] = lambda request: is_elected.wait()
        assert await cache.authenticate_alice(0.9) == "alice"
        requests = [asyncio.create_task(cache.authenticate_alice(1)) for _ in range(3)]
        assert not (await asyncio.wait(requests, timeout=0.05))[0]
        is_elected.set()
        assert await asyncio.gather(*requests) == ["alice"] * 3
        assert len(cache.cluster.list_requests(GetCredentials)) == 2

    asyncio.run(run_scenario(TokenCache()))


def test_read_that_outlasts_its_token_returns_nothing(gateway):
    async def revoke_token(request):
        gateway.cluster.token_hashes["alice"] = None
        await asyncio.sleep(GatewayLimits().token_refresh_s + 0.05)

    gateway.cluster.interceptors[ListPrograms] = revoke_token
    assert gateway.alice.get("/v1/programs").status_code == 401


def test_read_that_outlasts_its_admin_role_returns_nothing(gateway):
    async def demote_admin(request):
        gateway.cluster.users["admin"] = User("admin")
        await asyncio.sleep(GatewayLimits().token_refresh_s + 0.05)

    gateway.cluster.interceptors[ListPrograms] = demote_admin
    assert gateway.admin.get("/v1/programs").status_code == 503


def test_lookup_that_overlaps_an_invalidation_is_not_cached():
    async def run_scenario(cache):
        async def invalidate_during_lookup(request):
            cache.now += 0.01
            cache.authenticator.invalidate_user("alice")

        cache.cluster.interceptors[GetCredentials] = invalidate_during_lookup
        await cache.authenticate_alice()
        cache.cluster.token_hashes["alice"] = None
        with pytest.raises(AuthenticationError):
            await cache.authenticate_alice()

    asyncio.run(run_scenario(TokenCache()))


def test_users_and_invalid_tokens_share_refreshes():
    async def run_scenario(cache):
        tokens = ["alice-token", "bob-token", *(f"invalid-{index}" for index in range(50))]
        calls = (cache.authenticator.authenticate(f"Bearer {token}") for token in tokens)
        alice, bob, *errors = await asyncio.gather(*calls, return_exceptions=True)
        assert (alice.user.name, bob.user.name, set(map(type, errors))) == ("alice", "bob", {AuthenticationError})
        assert len(cache.cluster.list_requests(GetCredentials)) == 2

    asyncio.run(run_scenario(TokenCache()))


def test_token_that_is_issued_during_a_refresh_is_accepted():
    async def run_scenario(cache):
        async def call_then_wait(*arguments, **options):
            response = await call(*arguments, **options)
            has_responded.set()
            await may_deliver.wait()
            return response

        call, cache.cluster.call = cache.cluster.call, call_then_wait
        has_responded, may_deliver = asyncio.Event(), asyncio.Event()
        first = asyncio.create_task(cache.authenticate_alice())
        await has_responded.wait()
        cache.cluster.token_hashes["bob"] = hash_token("new-token")
        second = asyncio.create_task(cache.authenticator.authenticate("Bearer new-token"))
        await asyncio.sleep(0)
        may_deliver.set()
        assert (await first, (await second).user.name) == ("alice", "bob")

    asyncio.run(run_scenario(TokenCache()))


def test_submission_gets_its_lists_without_waiting_while_the_next_ones_are_fetched():
    async def run_scenario(cache):
        health = HealthMonitor(Backend(Layout(BUILT_IN_TESTBEDS["small"], (0,), (0,)), cache.cluster, 10), 60.0)
        cache.authenticator.on_refresh = health.prefetch_lists
        await cache.authenticate_alice()
        assert len(cache.cluster.list_requests(ListUnreachableShards)) == 1
        assert not await health.is_shard_unreachable(0)
        cache.cluster.interceptors[ListUnreachableShards] = lambda request: asyncio.Event().wait()
        await cache.authenticate_alice(cache.limits.token_refresh_s)
        assert len(cache.cluster.list_requests(ListUnreachableShards)) == 2
        # A coroutine that returns from its first step has not waited.
        with pytest.raises(StopIteration):
            health.is_shard_unreachable(0).send(None)

    asyncio.run(run_scenario(TokenCache()))


def test_revocation_that_got_503_applies_at_a_gateway_without_the_catalog():
    async def run_scenario(cache):
        await cache.authenticate_alice()
        cache.cluster.fail_requests(GetCredentials, UnavailableError("no route"))
        cache.cluster.token_hashes["alice"] = None
        (outcome,) = await asyncio.gather(cache.authenticate_alice(2), return_exceptions=True)
        assert isinstance(outcome, AuthenticationError | UnavailableError)

    asyncio.run(run_scenario(TokenCache()))
