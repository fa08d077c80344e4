import asyncio
from itertools import accumulate
from random import Random

import pytest

from qlease.gateway.middleware.quotas import Quota, RateLimiter
from qlease.gateway.options import GatewayLimits
from qlease.gateway.submission.compile_queue import SMALL_BODY_BYTES, CompileQueue
from qlease.model.errors import OverloadedError
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import User
from qlease.runtime.processes.pool import ChildExitedError
from qlease.runtime.rpc.client import RequestClient
from qlease.verify.simulation.event_loop import SimulatedLoop
from qlease.verify.simulation.simulator import Simulator


def build_queue(slot_count, read_clock=lambda: 0.0, reserve_processes=lambda count: None, **limits):
    return CompileQueue(slot_count, GatewayLimits(**limits), reserve_processes, read_clock)


def hold_slot(queue, user, byte_count=0):
    return queue.hold_slot(User(user), byte_count)


async def acquire_slot(queue, user):
    async with hold_slot(queue, user):
        await asyncio.sleep(0)
        return user


def test_users_take_turns_weighted_by_their_measured_durations():
    async def compile_circuit(user):
        async with hold_slot(queue, user):
            await asyncio.sleep(0)
            clock[0] += 3.0 if user == "a" else 1.0
            order.append(user)

    async def run_scenario():
        await asyncio.gather(*map(compile_circuit, "aaaabbbbbbbc"))

    clock, order = [0.0], []
    queue = build_queue(1, lambda: clock[0])
    asyncio.run(run_scenario())
    assert "".join(order[:3]) == "abc"
    assert order[:9].count("a") == 2


def test_long_compilations_of_several_users_do_not_hold_the_only_slot():
    async def run_scenario():
        process_counts = []
        queue = build_queue(1, reserve_processes=process_counts.append, compile_slice_s=0.001)
        async with hold_slot(queue, "alice"), hold_slot(queue, "bob"):
            second = asyncio.create_task(acquire_slot(queue, "alice"))
            assert await acquire_slot(queue, "carol") == "carol"
            assert not second.done()
        assert await second == "alice"
        assert max(process_counts) >= 3

    asyncio.run(run_scenario())


def test_timed_out_and_cancelled_waiters_free_their_queue_entries():
    async def run_scenario():
        queue = build_queue(1, compile_queue_timeout_s=0.01, compile_slice_s=600)
        async with hold_slot(queue, "alice"):
            with pytest.raises(OverloadedError, match="no compiler process was free"):
                await acquire_slot(queue, "bob")
            waiter = asyncio.create_task(acquire_slot(queue, "bob"))
            await asyncio.sleep(0)
        waiter.cancel()
        await asyncio.wait([waiter])
        assert queue.pending.total == 0
        assert await acquire_slot(queue, "carol") == "carol"

    asyncio.run(run_scenario())


def test_crash_frees_the_slot_and_no_user_takes_the_last_one():
    async def run_scenario():
        queue = build_queue(2, compile_queue_timeout_s=0.01, compile_slice_s=600)
        with pytest.raises(ChildExitedError):
            async with hold_slot(queue, "alice"):
                raise ChildExitedError("exited")
        async with hold_slot(queue, "alice"):
            with pytest.raises(OverloadedError):
                await acquire_slot(queue, "alice")
            assert await acquire_slot(queue, "bob") == "bob"

    asyncio.run(run_scenario())


def test_exhausted_quota_still_serves_a_light_user():
    quota = Quota("streams", user_limit=1024, total_limit=2048)
    with quota.hold("alice", 1024), quota.hold("bob", 1024), quota.hold("carol", 2):
        with pytest.raises(OverloadedError, match="gateway's limit of 2,048"), quota.hold("carol"):
            pass
        assert quota.total == 2050
    assert quota.total == 0


def test_rate_limiter_refills_up_to_its_burst():
    times = iter([0, 0, 0, 0.5, 100, 100, 100])
    limiter = RateLimiter(2, 2, lambda: next(times))
    retry_delays = []
    for _ in range(7):
        try:
            limiter.count_request("alice")
            retry_delays.append(0)
        except OverloadedError as error:
            retry_delays.append(error.retry_after_s)
    assert retry_delays == [0, 0, 0.5, 0, 0, 0, 0.5]


def test_default_rate_admits_200_programs_polled_ten_times_a_second():
    request_count = 60 * 2000
    times = (index / 2000 for index in range(request_count))
    limiter = RateLimiter(GatewayLimits().requests_per_second, GatewayLimits().request_burst, lambda: next(times))
    for _ in range(request_count):
        limiter.count_request("alice")
    assert next(times, None) is None


def test_long_predicted_wait_refuses_only_the_user_with_the_backlog():
    async def run_scenario():
        now_s = 0
        queue = build_queue(1, lambda: now_s, max_predicted_compile_wait_s=20)
        async with hold_slot(queue, "alice"):
            now_s = 8
        async with hold_slot(queue, "alice"):
            waiters = [asyncio.create_task(acquire_slot(queue, user)) for user in ("alice",) * 4 + ("bob",)]
            await asyncio.sleep(0)
        return await asyncio.gather(*waiters, return_exceptions=True)

    *served, refusal, other = asyncio.run(run_scenario())
    assert (served, other) == (["alice"] * 3, "bob")
    assert isinstance(refusal, OverloadedError)
    assert refusal.retry_after_s == 4


def test_starved_compilers_give_bulk_users_one_slot_and_start_no_further_process():
    async def compile_large_body(user):
        async with hold_slot(queue, user, SMALL_BODY_BYTES + 1):
            return user

    async def run_scenario():
        for user in ("alice", "bob"):
            await compile_large_body(user)
        async with hold_slot(queue, "alice", SMALL_BODY_BYTES + 1):
            await has_checked.wait()
            second = asyncio.create_task(compile_large_body("bob"))
            assert await asyncio.create_task(compile_large_body("carol")) == "carol"
            assert (second.done(), max(process_counts)) == (False, 3)
            # A compilation that gets no CPU time at all still leaves its slot in the end.
            assert await second == "bob"

    def count_long_jobs(min_cpu_s):
        has_checked.set()
        return 0

    has_checked, process_counts = asyncio.Event(), []
    queue = CompileQueue(3, GatewayLimits(compile_slice_s=0.01), process_counts.append, lambda: 0.0, count_long_jobs)
    asyncio.run(run_scenario())


@pytest.mark.parametrize("load", [1.5, 4])
def test_compilers_stay_busy_under_the_overload_of_many_users_and_waits_recover(load):
    async def compile_circuit(user):
        arrived_at = loop.time()
        try:
            async with hold_slot(queue, user):
                outcomes.append((arrived_at, loop.time() - arrived_at))
                await asyncio.sleep(duration_s)
        except OverloadedError as error:
            assert error.resource == "compiler"
            refusal_times.append(arrived_at)

    async def offer_load():
        while (elapsed_s := loop.time() - start_s) < 30:
            loop.create_task(compile_circuit(str(random.choices(range(2000), cum_weights=weights)[0])))
            await asyncio.sleep(random.expovariate((load if elapsed_s < 20 else 0.3) * 2 / duration_s))

    simulator, random, duration_s, outcomes, refusal_times = Simulator(), Random(1), 0.06, [], []
    weights = list(accumulate(1 / rank for rank in range(1, 2001)))
    loop = SimulatedLoop(simulator.add_node("gateway-0-c0", RequestClient))
    queue, start_s = build_queue(2, loop.time), loop.time()
    loop.call_soon(lambda: loop.create_task(offer_load()))
    simulator.run_for(100 * SECOND)
    assert sum(10 < time_s + wait_s - start_s < 20 for time_s, wait_s in outcomes) > 0.95 * 10 * 2 / duration_s
    assert 0 < max(refusal_times) - start_s < 21
    assert max(wait_s for time_s, wait_s in outcomes if time_s - start_s > 25) < 0.5
