"""Estimates: the catalog places a compiled program, and a compiler process forecasts its run there."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from qlease.compiler.payload import FORECAST_PREFIX, CompileResponse, ForecastRequest, encode_forecast_request
from qlease.gateway.backend import Backend
from qlease.gateway.submission.compile_queue import CompileQueue
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Demand
from qlease.protocol.blobs import PackedBlob
from qlease.protocol.catalog_api import EstimateProgram, User
from qlease.protocol.estimates import AdmissionEstimate, Estimate, RunForecast
from qlease.protocol.program_codec import decode_summary

# No user can have this name.
_KERNEL_USER = User("")


class Estimator:
    """A forecast takes its turn in `queue` like a compilation. `run_compiler` runs `run_task` in another process."""

    def __init__(
        self,
        backend: Backend,
        queue: CompileQueue,
        compile_body: Callable[[bytes], Awaitable[CompileResponse]],
        run_compiler: Callable[[bytes], Awaitable[bytes]],
    ) -> None:
        self._backend = backend
        self._queue = queue
        self._compile_body = compile_body
        self._run_compiler = run_compiler
        self._kernel_compilation: asyncio.Task[None] | None = None

    async def estimate_program(self, user: User, body: bytes) -> dict[str, object]:
        """Return what the program would use under the present load, without admitting it."""
        async with self._queue.hold_slot(user, len(body)):
            compiled = await self._compile_body(body)
        await self.wait_for_kernel()
        estimate = await self._estimate_demand(user, compiled.demand, compiled.program, b"")
        program = decode_summary(compiled.program)
        as_written = None
        if program.source_demand is not None:
            with contextlib.suppress(ProgramRefusedError):
                as_written = await self._estimate_demand(user, program.source_demand, None, body)
        return estimate | {
            "executions": program.executions,
            "shots": program.shots,
            "sampling_note": program.sampling_note,
            "partition": program.parts[: sum((program.source_demand or program.demand).qubit_counts)],
            "as_written": as_written,
        }

    async def wait_for_kernel(self) -> None:
        """All estimates share one compilation of the kernel, which holds no user's slot and outlasts their requests."""
        task = self._kernel_compilation
        if task is None or (task.done() and (task.cancelled() or task.exception())):
            task = self._kernel_compilation = asyncio.create_task(self._compile_kernel())
        await asyncio.shield(task)

    async def _compile_kernel(self) -> None:
        async with self._queue.hold_slot(_KERNEL_USER, 0):
            await self._run_compiler(FORECAST_PREFIX)

    async def _estimate_demand(
        self, user: User, demand: Demand, program: PackedBlob | None, body: bytes
    ) -> dict[str, object]:
        placed = await self._backend.call_catalog(EstimateProgram(demand, user.name), AdmissionEstimate)
        layout = self._backend.layout
        region_count = len({layout.processor_regions[index] for index in placed.placement.collect_processors()})
        request = ForecastRequest(program, body, demand, placed, layout.testbed, layout.settings, region_count > 1)
        async with self._queue.hold_slot(user, len(body)):
            payload = await self._run_compiler(await asyncio.to_thread(encode_forecast_request, request))
        forecast = msgspec.msgpack.decode(payload, type=RunForecast)
        estimate = Estimate(
            placement=placed.placement,
            remote_operation_count=demand.remote_operation_count,
            mean_hop_count=placed.mean_hop_count,
            queue_wait_s=placed.queue_wait_s,
            **msgspec.structs.asdict(forecast),
        )
        return msgspec.structs.asdict(estimate) | {"operation_count": demand.operation_count}
