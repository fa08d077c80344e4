"""Coroutines on the virtual clock that call the cluster through simulated gateways."""

import contextlib
from collections.abc import Callable, Coroutine, Generator, Sequence
from random import Random
from typing import Any, Final, TypeVar

from qlease.model.errors import QleaseError, UnavailableError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.runtime.rpc.client import LEADER_PROBE_INTERVAL_NS, RequestClient
from qlease.verify.simulation.simulator import NodeFactory, Simulator

CALL_TIMEOUT_NS: Final = SECOND
RETRY_DELAY_NS: Final = 20 * MILLISECOND

Value = TypeVar("Value")
Resume = Callable[[Any], None]


class _Suspension:
    """Suspends a task. `start` receives the function that resumes it with a value, or with a `QleaseError`."""

    def __init__(self, start: Callable[[Resume], None]) -> None:
        self.start = start

    def __await__(self) -> Generator["_Suspension", Any, Any]:
        result = yield self
        if isinstance(result, QleaseError):
            raise result
        return result


class SimulatedClient:
    """Runs tasks that outlive every node. Their requests leave from a gateway node, which faults can affect.

    That node only forwards requests, unless `create_gateway` makes it a `SimulatedGateway`.
    """

    def __init__(
        self,
        simulator: Simulator,
        gateways: Sequence[str],
        probe_interval_ns: int = LEADER_PROBE_INTERVAL_NS,
        timeout_ns: int = CALL_TIMEOUT_NS,
        create_gateway: NodeFactory | None = None,
    ) -> None:
        self._timeout_ns = timeout_ns
        self._simulator = simulator
        self.gateways = gateways
        self._random = Random(f"{simulator.seed}/client")
        for name in gateways:
            simulator.add_node(name, create_gateway or (lambda process: RequestClient(process, probe_interval_ns)))

    @property
    def time_ns(self) -> int:
        return self._simulator.time_ns

    def start_task(self, task: Coroutine[Any, Any, Any]) -> None:
        """Run `task` until it first waits. An exception of the task propagates from the simulator's event loop."""
        self._resume_task(task, None)

    def run_task(self, task: Coroutine[Any, Any, Value], timeout_ns: int) -> Value:
        """Run the simulator until `task` returns, and return its value. Raise `UnavailableError` at the timeout."""
        values: list[Value] = []

        async def store_value() -> None:
            values.append(await task)

        self.start_task(store_value())
        if not self._simulator.wait_until(lambda: values, timeout_ns):
            raise UnavailableError(f"the simulated cluster did not respond within {timeout_ns / SECOND:g} s")
        return values[0]

    async def sleep(self, duration_ns: int) -> None:
        time_ns = self._simulator.time_ns + max(duration_ns, 0)
        await _Suspension(lambda resume: self._simulator.schedule(time_ns, resume, None))

    async def call(self, replicas: Sequence[str], request: object, response_type: Any) -> Any:
        """Return the response, or raise its `QleaseError`. While the outcome is unknown, try random gateways."""
        while True:
            try:
                return await self.call_once(replicas, request, response_type)
            except UnavailableError:
                await self.sleep(RETRY_DELAY_NS)

    async def call_once(self, replicas: Sequence[str], request: object, response_type: Any) -> Any:
        """Return the response through one random gateway. Raise `UnavailableError` if there is none in time."""
        timeout_ns = self._timeout_ns + getattr(request, "wait_ms", 0) * MILLISECOND

        def send_request(node: Any, respond: Resume) -> None:
            getattr(node, "request_client", node).call(replicas, request, response_type, respond, timeout_ns)

        return await self._call_gateway(send_request, timeout_ns)

    async def submit_once(self, token: str, body: bytes, key: str, is_first: bool) -> Any:
        """Like `call_once`, for a submission to a `SimulatedGateway`. That continues with it after a timeout."""
        return await self._call_gateway(
            lambda node, respond: node.submit_program(token, body, key, is_first, respond), self._timeout_ns
        )

    async def _call_gateway(self, send_request: Callable[[Any, Resume], None], timeout_ns: int) -> Any:
        process = self._simulator.hosts[self._random.choice(self.gateways)].process
        if process is None:
            raise UnavailableError("the gateway is down")

        def start_call(resume: Resume) -> None:
            waiters = [resume]

            def resume_once(result: Any) -> None:
                if waiters:
                    waiters.pop()(result)

            process.call_later(0, lambda: send_request(process.node, resume_once))
            error = UnavailableError(f"{process.name} did not respond")
            self._simulator.schedule(self._simulator.time_ns + timeout_ns, resume_once, error)

        return await _Suspension(start_call)

    def _resume_task(self, task: Coroutine[Any, Any, Any], value: Any) -> None:
        with contextlib.suppress(StopIteration):
            task.send(value).start(lambda result: self._resume_task(task, result))
