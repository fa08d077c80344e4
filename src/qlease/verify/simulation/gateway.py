"""A gateway without HTTP: the production authentication, compile queue and submission path in a simulated process."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, Final

from qlease.compiler.pipeline import compile_payload
from qlease.gateway.backend import Backend
from qlease.gateway.map_refresh import MapRefresher
from qlease.gateway.middleware.authentication import Authenticator
from qlease.gateway.middleware.stalls import StallMonitor
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.gateway.options import GatewayLimits
from qlease.gateway.submission.compile_queue import CompileQueue
from qlease.gateway.submission.programs import SubmissionRequest, Submitter
from qlease.model.errors import QleaseError
from qlease.model.program import ProgramStatus
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import GetProgram
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.verify.simulation.event_loop import SimulatedLoop
from qlease.verify.simulation.simulator import Process

# A compilation takes one of these times. The last outlasts a client's timeout, so its retry overtakes it.
COMPILE_DURATIONS_S: Final = (0.002,) * 6 + (0.05, 1.2)


class SimulatedGateway(AsyncRequestClient):
    def __init__(self, process: Process, layout: Layout) -> None:
        # Every callback of the loop runs in a turn of the process, which ends with `advance`.
        super().__init__(process, wake=lambda: None)
        self.request_client = self._client
        self._random = process.random
        self._loop = loop = SimulatedLoop(process)  # type: ignore[abstract]
        limits = GatewayLimits()
        self._backend = backend = Backend(layout, self, limits.backend_timeout_s, loop.time)
        self.apply_map = backend.apply_map
        self._authenticator = Authenticator(backend, limits, loop.time)
        queue = CompileQueue(2, limits, lambda _: None, loop.time)
        health = HealthMonitor(backend)
        self._authenticator.on_refresh = health.prefetch_lists
        self._submitter = Submitter(backend, self._authenticator, health, queue, self._run_compiler, loop.time)
        self._stalls = StallMonitor(loop.time)
        loop.call_soon(lambda: loop.create_task(self._stalls.run()))

    def follow_maps(self, maps: MapFollower) -> None:
        self._authenticator.refresh_map = MapRefresher(self._backend, maps).refresh_map

    def submit_program(self, token: str, body: bytes, key: str, is_first: bool, respond: Callable[[Any], None]) -> None:
        """Pass the `ProgramStatus` or the `QleaseError` to `respond`. Any other exception ends the simulation."""

        async def handle_request() -> ProgramStatus:
            arrived_at = self._stalls.get_earliest_arrival()
            identity = await self._authenticator.authenticate(f"Bearer {token}")
            return await self._submitter.submit_program(SubmissionRequest(identity, body, key, is_first, arrived_at))

        self._start_request(handle_request(), respond)

    def fetch_status(self, program_id: str, user: str, respond: Callable[[Any], None]) -> None:
        """Like `submit_program`, for a read."""
        self._start_request(self._backend.call_shard(program_id, GetProgram(program_id, user), ProgramStatus), respond)

    def _start_request(self, request: Coroutine[Any, Any, ProgramStatus], respond: Callable[[Any], None]) -> None:
        def finish_request(task: asyncio.Task[ProgramStatus]) -> None:
            respond(error if isinstance(error := task.exception(), QleaseError) else task.result())

        self._loop.create_task(request).add_done_callback(finish_request)

    async def _run_compiler(self, payload: bytes) -> bytes:
        await asyncio.sleep(self._random.choice(COMPILE_DURATIONS_S))
        return compile_payload(payload)
