"""The first estimates of a gateway wait for the compilation of the kernel."""

import asyncio

from qlease.gateway.options import GatewayLimits
from qlease.gateway.submission.compile_queue import CompileQueue
from qlease.gateway.submission.estimates import Estimator
from qlease.protocol.catalog_api import User


def test_one_compilation_outlasts_its_requests_and_blocks_no_user():
    async def run_requests():
        payloads, finished = [], asyncio.Event()

        async def run_compiler(payload):
            payloads.append(payload)
            await finished.wait()

        queue = CompileQueue(1, GatewayLimits(), lambda _: None)
        estimator = Estimator(None, queue, None, run_compiler)
        abandoned, *waiting = [asyncio.create_task(estimator.wait_for_kernel()) for _ in range(8)]
        while not payloads:
            await asyncio.sleep(0)
        abandoned.cancel()
        async with queue.hold_slot(User("ada"), 0):
            assert not any(task.done() for task in waiting)
        finished.set()
        await asyncio.gather(*waiting, estimator.wait_for_kernel())
        return payloads

    assert len(asyncio.run(run_requests())) == 1
