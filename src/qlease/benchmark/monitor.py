"""Samples a cluster's counters, and the CPU time and memory of a local cluster's processes."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Sequence

import msgspec

from qlease.benchmark.gateways import GatewayGroup, cancel_tasks
from qlease.benchmark.processes import ProcessMeter, ProcessSample
from qlease.cluster.launcher import ClusterHandle
from qlease.model.errors import QleaseError
from qlease.runtime.step_meter import MAX_WINDOW_S, LongestStep

_COUNTER_TIMEOUT_S = 2.0
_PROCESS_INTERVAL_S = 1.0
_COUNTER_SETTLING_S = 5.0
_PROGRESS_INTERVAL_S = 5.0


class CounterSample(msgspec.Struct):
    """Fields of `GET /v1/cluster`, received `elapsed_s` after the workload's time zero."""

    counters: dict[str, int]
    running_count: int
    queued_count: int
    on_time_count: int
    late_count: int
    added_latency_counts: list[int]
    elapsed_s: float = 0.0

    @property
    def remote_operation_count(self) -> int:
        return self.counters.get("remote_operations", 0)


class Monitor:
    """`started_at` is the workload's time zero on the monotonic clock."""

    def __init__(self, gateways: GatewayGroup, token: str, cluster: ClusterHandle | None) -> None:
        self.started_at = time.monotonic()
        self.counter_samples: list[CounterSample] = []
        self.process_samples: list[ProcessSample] = []
        self._gateways = gateways
        self._token = token
        self._cluster = cluster

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self.started_at

    async def read_first_counters(self) -> None:
        """Read the sample that precedes every job, and counts as that of time zero."""
        self.counter_samples.append(await self.read_counters())
        self.counter_samples[0].elapsed_s = 0.0

    async def read_counters(self) -> CounterSample:
        sample = await self._gateways.call("GET", "/v1/cluster?replicas=false", self._token, CounterSample)
        sample.elapsed_s = self.get_elapsed_s()
        return sample

    async def read_longest_steps(self) -> dict[str, LongestStep]:
        """Return the longest event loop steps since time zero by role, or none without an admin's token."""
        path = f"/v1/cluster/steps?window_s={min(self.get_elapsed_s(), MAX_WINDOW_S):.3f}"
        with contextlib.suppress(QleaseError):
            return await self._gateways.call("GET", path, self._token, dict[str, LongestStep])
        return {}

    async def sample_counters(self, interval_s: float) -> None:
        """Append to `counter_samples` until cancelled. Requests overlap, so a paused gateway delays only its own."""
        async with asyncio.TaskGroup() as requests:
            while True:
                await asyncio.sleep(interval_s - self.get_elapsed_s() % interval_s)
                requests.create_task(self._append_counters())

    async def _append_counters(self) -> None:
        """Skip a sample that goes backwards: it was delayed, or a new catalog leader lacks some shard's counters."""
        with contextlib.suppress(TimeoutError, QleaseError):
            sample = await asyncio.wait_for(self.read_counters(), _COUNTER_TIMEOUT_S)
            if sample.remote_operation_count >= self.counter_samples[-1].remote_operation_count:
                self.counter_samples.append(sample)

    async def sample_processes(self, generator_pids: Sequence[int]) -> None:
        """Append to `process_samples` until cancelled, if the cluster is local."""
        meter = ProcessMeter(self._cluster, generator_pids) if self._cluster else None
        while meter is not None:
            with contextlib.suppress(QleaseError):
                self.process_samples.append(await asyncio.to_thread(meter.read_sample, self.get_elapsed_s))
            await asyncio.sleep(_PROCESS_INTERVAL_S - self.get_elapsed_s() % _PROCESS_INTERVAL_S)

    async def wait_for_counters(self, remote_operation_count: int) -> None:
        """Append a last sample. The catalog's counters trail the shards, so wait until they cover the given count."""
        expected = self.counter_samples[0].remote_operation_count + remote_operation_count
        deadline_s = self.get_elapsed_s() + _COUNTER_SETTLING_S
        while True:
            sample = await self.read_counters()
            if sample.remote_operation_count >= expected or sample.elapsed_s > deadline_s:
                self.counter_samples.append(sample)
                return
            await asyncio.sleep(0.1)

    async def report_progress(self, print_line: Callable[[str], None]) -> None:
        previous = self.counter_samples[-1]
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_S)
            sample = self.counter_samples[-1]
            count = sample.remote_operation_count - previous.remote_operation_count
            goodput = count / max(sample.elapsed_s - previous.elapsed_s, 1e-9)
            print_line(
                f"{self.get_elapsed_s():4.0f} s: {goodput:7,.0f} remote operations/s, {sample.running_count} running, "
                f"{sample.queued_count} queued"
            )
            previous = sample

    @contextlib.asynccontextmanager
    async def observe_cluster(
        self, interval_s: float, print_line: Callable[[str], None], generator_pids: Sequence[int] = ()
    ) -> AsyncIterator[None]:
        """Sample and print progress during the block."""
        samplers = (self.sample_counters(interval_s), self.sample_processes(generator_pids))
        tasks = list(map(asyncio.create_task, (*samplers, self.report_progress(print_line))))
        try:
            yield
        finally:
            await cancel_tasks(tasks)
