"""A user's reads wait in the gateway for one of their slots at a shard."""

import asyncio
from types import SimpleNamespace

from qlease.gateway.backend import MAX_USER_READ_COUNT, Backend
from qlease.model.errors import UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.protocol.ledger_api import GetProgram
from qlease.verify.simulated_cluster import build_layout

TIMEOUT_S = 10


def test_backlog_of_reads_ends_after_the_timeout():
    clock = SimpleNamespace(time_s=0)

    async def answer_slowly(replicas, request, response_type, timeout_s):
        await asyncio.sleep(0)
        clock.time_s += 1 / MAX_USER_READ_COUNT
        return "status"

    async def read_programs(count):
        reads = (backend.call(["ledger-0-c0"], GetProgram("a" * 24, "alice"), str) for _ in range(count))
        return await asyncio.gather(*reads, return_exceptions=True)

    layout = build_layout(BUILT_IN_TESTBEDS["small"])
    backend = Backend(layout, SimpleNamespace(call=answer_slowly), TIMEOUT_S, lambda: clock.time_s)
    outcomes = asyncio.run(read_programs(100 * MAX_USER_READ_COUNT))
    assert TIMEOUT_S <= clock.time_s <= TIMEOUT_S + 2
    assert outcomes[0] == "status" and isinstance(outcomes[-1], UnavailableError)
    assert asyncio.run(read_programs(1)) == ["status"]
