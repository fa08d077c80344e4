"""The measurements that every node makes of its own host for `qlease doctor`."""

import asyncio
import os
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, Final

import msgspec

from qlease.cluster.node.process_events import GetProcessEvents, read_group_events
from qlease.migrations.cluster.log_comparison import GetLogSummary, LogSummary
from qlease.migrations.cluster.row_comparison import read_stored_row
from qlease.migrations.cluster.row_exchange import GetRowListing, GetStoredRow, read_listing_chunk
from qlease.model.errors import QleaseError
from qlease.model.time_units import MILLISECOND
from qlease.protocol.cluster_map import encode_map
from qlease.protocol.ownership import Owner
from qlease.protocol.versions import MAX_PROTOCOL_VERSION
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.network.peers import AddressResolver, NodeCredentials
from qlease.runtime.router import Router
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.runtime.rpc.requests import Reply, decode_request
from qlease.runtime.runner import PROBE_PREFIX, SocketRunner, open_client
from qlease.runtime.step_meter import GetLongestStep
from qlease.runtime.timer import PreciseTimer

SAMPLE_COUNT: Final = 200
FSYNC_SAMPLE_COUNT: Final = 30
PING_TIMEOUT_S: Final = 2.0
CONNECTION_CHECK_TIMEOUT_S: Final = 5.0
CONCURRENT_PING_COUNT: Final = 4
# The time for the response to leave.
RESTART_DELAY_S: Final = 0.02
CPU_SLICE_ITERATIONS: Final = 1000
CPU_SLICE_CALL_COUNT: Final = 5


class GetNodeStatistics(msgspec.Struct, frozen=True, tag=True):
    """-> NodeStatistics. It is also the ping."""


class GetLaterMap(msgspec.Struct, frozen=True, tag=True):
    """-> bytes: the node's cluster map if it is later than `version`, and otherwise none."""

    version: int


class MeasureHost(msgspec.Struct, frozen=True, tag=True):
    """Measure the host, and the round trips to `peers` -> HostMeasurement."""

    peers: Annotated[tuple[str, ...], msgspec.Meta(max_length=16)]


class FindUnreachable(msgspec.Struct, frozen=True, tag=True):
    """-> list[str]: those of `peers` to which the node's host cannot connect."""

    peers: tuple[str, ...]


class RestartProcess(msgspec.Struct, frozen=True, tag=True):
    """Exit, and have the supervisor start the node again -> None."""


class RestartRequestedError(Exception):
    """Ends a node that has received `RestartProcess`."""


class NodeStatistics(msgspec.Struct, frozen=True):
    """Counters start at 0 with each process. `owners` are the moves of workers that the node knows."""

    pid: int
    cpu_s: float
    connection_count: int
    sent_frame_count: int
    dropped_write_count: int
    wake_count: int
    owners: dict[str, Owner] = {}
    max_protocol_version: int = MAX_PROTOCOL_VERSION


class Latency(msgspec.Struct, frozen=True):
    p50_ms: float
    p99_ms: float


class HostMeasurement(msgspec.Struct, frozen=True):
    """`round_trips` has None for a peer that did not answer. `cpu_iteration_ns` times a fixed interpreter loop.

    `fsync` is None if the test write failed with `disk_error`.
    """

    core_count: int
    cpu_iteration_ns: float
    timer_error: Latency
    fsync: Latency | None
    round_trips: dict[str, Latency | None]
    has_real_time_priority: bool
    disk_error: str | None = None


_Probe = (
    GetNodeStatistics
    | GetLaterMap
    | GetLongestStep
    | GetProcessEvents
    | GetStoredRow
    | GetLogSummary
    | GetRowListing
    | RestartProcess
    | FindUnreachable
    | MeasureHost
)
_decoder: msgspec.msgpack.Decoder[_Probe] = msgspec.msgpack.Decoder(_Probe)


class ProbeService:
    """Answers probes in the node's own event loop, in slices short enough for a node that is serving programs."""

    def __init__(
        self, runner: SocketRunner, credentials: NodeCredentials, resolve_address: AddressResolver, data_directory: Path
    ) -> None:
        self.router: Router | None = None
        self.maps: MapFollower | None = None
        self.summarize_log: Callable[[Sequence[int]], LogSummary] | None = None
        self._runner = runner
        self._credentials = credentials
        self._resolve_address = resolve_address
        self._data_directory = data_directory
        self._measurement: asyncio.Task[None] | None = None
        self._connection_check: asyncio.Task[None] | None = None

    def handle_message(self, sender: str, payload: bytes) -> None:
        request, reply = decode_request(self._runner, sender, payload, _decoder)
        if isinstance(request, GetNodeStatistics):
            reply.send(self._collect_statistics())
        elif isinstance(request, GetLaterMap):
            cluster_map = self.maps.current if self.maps else None
            reply.send(encode_map(cluster_map) if cluster_map and cluster_map.version > request.version else b"")
        elif isinstance(request, GetLongestStep):
            reply.send(self._runner.step_meter.find_longest_step(request.window_s))
        elif isinstance(request, GetProcessEvents):
            reply.send(read_group_events(self._data_directory))
        elif isinstance(request, GetStoredRow):
            row = read_stored_row(self._data_directory, request.key_digest, request.version)
            reply.send([row] if row else [])
        elif isinstance(request, GetLogSummary):
            if self.summarize_log is not None:
                reply.send(self.summarize_log(request.indices))
        elif isinstance(request, GetRowListing):
            if (chunk := read_listing_chunk(self._data_directory, request.offset)) is not None:
                reply.send(chunk)
        elif isinstance(request, RestartProcess):
            reply.send(None)
            asyncio.get_running_loop().call_later(RESTART_DELAY_S, self._runner.fail, RestartRequestedError())
        elif isinstance(request, FindUnreachable):
            if self._connection_check is None or self._connection_check.done():
                self._connection_check = asyncio.create_task(self._find_unreachable(request.peers, reply))
        elif self._measurement is None or self._measurement.done():
            # A request that arrives during a measurement is a retry, or will be retried.
            self._measurement = asyncio.create_task(self._measure_host(request.peers, reply))

    def _collect_statistics(self) -> NodeStatistics:
        runner, network = self._runner, self._runner.network
        return NodeStatistics(
            os.getpid(),
            time.process_time(),
            len(network.connections),
            runner.sent_frame_count,
            network.dropped_write_count,
            runner.wake_count,
            self.router.owners if self.router else {},
        )

    async def _find_unreachable(self, peers: Sequence[str], reply: Reply) -> None:
        pending_peers, unreachable = iter(peers), []

        async def ping_pending_peers() -> None:
            for peer in pending_peers:
                async with open_client(self._credentials, self._resolve_address, PROBE_PREFIX) as client:
                    try:
                        await client.call([peer], GetNodeStatistics(), NodeStatistics, CONNECTION_CHECK_TIMEOUT_S)
                    except QleaseError:
                        unreachable.append(peer)

        await asyncio.gather(*(ping_pending_peers() for _ in range(CONCURRENT_PING_COUNT)))
        reply.send(sorted(unreachable))

    async def _measure_host(self, peers: Sequence[str], reply: Reply) -> None:
        try:
            timer_error = summarize_latencies(await _measure_timer_errors())
            async with open_client(self._credentials, self._resolve_address, PROBE_PREFIX) as client:
                round_trips = {peer: await _measure_round_trip(client, peer) for peer in peers}
            fsync = disk_error = None
            try:
                fsync = summarize_latencies(await asyncio.to_thread(_measure_fsyncs, self._data_directory))
            except OSError as error:
                disk_error = error.strerror or str(error)
            core_count = len(os.sched_getaffinity(0))
            is_real_time = os.sched_getparam(0).sched_priority > 0
            cpu_ns = await _measure_cpu()
            reply.send(HostMeasurement(core_count, cpu_ns, timer_error, fsync, round_trips, is_real_time, disk_error))
        except OSError as error:
            reply.fail(QleaseError(f"{self._runner.name} cannot measure its host: {error}"))


def summarize_latencies(samples_ns: Sequence[int]) -> Latency:
    ordered = sorted(samples_ns)
    return Latency(*(ordered[(len(ordered) - 1) * percent // 100] / MILLISECOND for percent in (50, 99)))


async def _measure_timer_errors() -> list[int]:
    errors_ns: list[int] = []
    finished = asyncio.Event()
    deadline_ns = time.monotonic_ns() + MILLISECOND

    def record_expiry() -> None:
        nonlocal deadline_ns
        now_ns = time.monotonic_ns()
        errors_ns.append(now_ns - deadline_ns)
        deadline_ns = now_ns + MILLISECOND
        timer.set_deadline(deadline_ns)
        if len(errors_ns) >= SAMPLE_COUNT:
            finished.set()

    timer = PreciseTimer(record_expiry)
    try:
        timer.set_deadline(deadline_ns)
        await finished.wait()
    finally:
        timer.close()
    return errors_ns


async def _measure_round_trip(client: AsyncRequestClient, peer: str) -> Latency | None:
    samples_ns = []
    stop_at = time.monotonic() + PING_TIMEOUT_S
    try:
        # The first call also connects, so it is not a sample.
        await client.call([peer], GetNodeStatistics(), NodeStatistics, PING_TIMEOUT_S)
        for _ in range(SAMPLE_COUNT):
            await asyncio.sleep(0.002)
            started_ns = time.monotonic_ns()
            await client.call([peer], GetNodeStatistics(), NodeStatistics, PING_TIMEOUT_S)
            samples_ns.append(time.monotonic_ns() - started_ns)
            if time.monotonic() > stop_at:
                break
    except QleaseError:
        return None
    return summarize_latencies(samples_ns)


def _time_call(function: Callable[[], object]) -> int:
    started_ns = time.monotonic_ns()
    function()
    return time.monotonic_ns() - started_ns


def _measure_fsyncs(directory: Path) -> list[int]:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:

        def append_block() -> None:
            file.write(bytes(4096))
            os.fdatasync(file.fileno())

        return [_time_call(append_block) for _ in range(FSYNC_SAMPLE_COUNT)]


async def _measure_cpu() -> float:
    durations_ns = []
    for _ in range(21):
        await asyncio.sleep(0.002)
        # The first calls after a sleep run with cold caches, and took up to eight times as long.
        for _ in range(CPU_SLICE_CALL_COUNT):
            durations_ns.append(_time_call(lambda: {key: (key, key * 3) for key in range(CPU_SLICE_ITERATIONS)}))
    return min(durations_ns) / CPU_SLICE_ITERATIONS
