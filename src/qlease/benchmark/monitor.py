"""Samples a cluster's counters, and the CPU time and memory of a local cluster's processes."""

import asyncio
import contextlib
import time
from collections import Counter

import msgspec
import psutil

from qlease.benchmark.gateways import GatewayGroup
from qlease.cluster.launcher import ClusterHandle
from qlease.model.errors import QleaseError
from qlease.protocol.layout import get_role
from qlease.runtime.step_meter import MAX_WINDOW_S, LongestStep

_COUNTER_TIMEOUT_S = 2.0
_PROCESS_INTERVAL_S = 1.0
_POOL_ROLES = {"gateway": "compiler", "sampler": "sampler"}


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


class ProcessSample(msgspec.Struct):
    """By role: cumulative CPU seconds, including those of exited processes, and the largest process's memory."""

    elapsed_s: float
    cpu_s: dict[str, float]
    rss_bytes: dict[str, int]
    process_count: int


class Monitor:
    """`started_at` is the workload's time zero on the monotonic clock."""

    def __init__(self, gateways: GatewayGroup, token: str, cluster: ClusterHandle | None) -> None:
        self.started_at = time.monotonic()
        self.counter_samples: list[CounterSample] = []
        self.process_samples: list[ProcessSample] = []
        self._gateways = gateways
        self._token = token
        self._cluster = cluster
        self._cpu_s_by_process: dict[tuple[str, int], float] = {}

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self.started_at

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

    async def sample_processes(self) -> None:
        """Append to `process_samples` until cancelled, if the cluster is local."""
        while self._cluster is not None:
            with contextlib.suppress(QleaseError):
                self.process_samples.append(await asyncio.to_thread(self._read_processes, self._cluster))
            await asyncio.sleep(_PROCESS_INTERVAL_S - self.get_elapsed_s() % _PROCESS_INTERVAL_S)

    def _read_processes(self, cluster: ClusterHandle) -> ProcessSample:
        roles = {process.pid: get_role(name) for name, process in cluster.get_processes().items() if process.pid}
        parents = {process.pid: process.info["ppid"] for process in psutil.process_iter(["ppid"])}
        # A pool's processes are the children of its fork server.
        servers = {pid: _POOL_ROLES[roles[node]] for pid, node in parents.items() if roles.get(node) in _POOL_ROLES}
        roles |= servers | {pid: servers[parent] for pid, parent in parents.items() if parent in servers}
        rss_bytes: dict[str, int] = {}
        for pid, role in [*roles.items(), (psutil.Process().pid, "load_generator")]:
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                self._cpu_s_by_process[role, pid] = sum(process.cpu_times()[:2])
                rss_bytes[role] = max(rss_bytes.get(role, 0), process.memory_info().rss)
        cpu_s: Counter[str] = Counter()
        for (role, _), process_cpu_s in self._cpu_s_by_process.items():
            cpu_s.update({role: process_cpu_s})
        return ProcessSample(self.get_elapsed_s(), dict(cpu_s), rss_bytes, len(roles))
