"""Reads the counters of shard leaders and workers directly. The public ones are cached for too long."""

import asyncio
import bisect
import contextlib
import itertools
import os
import threading
import time
from collections.abc import AsyncIterator, Collection, Iterator, Mapping, Sequence
from typing import Final, NamedTuple

import msgspec
import numpy as np
import uvloop

from qlease.benchmark.statistics import Percentiles, compute_latency_percentiles, compute_share
from qlease.cluster.config import AddressBook
from qlease.cluster.credentials import load_credentials
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.launcher import ClusterHandle
from qlease.cluster.queries import query_nodes
from qlease.model.errors import QleaseError
from qlease.protocol.ledger_api import GetShardStatus, GetWorkerStatus, WorkerStatus
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.runtime.runner import open_client

SAMPLE_INTERVAL_S: Final = 0.025
_STEAL_COLUMN: Final = 8
WORKER_TIMEOUT_S: Final = 10.0


class ShardSample(msgspec.Struct):
    """Fields of a `ShardStatus`, and the monotonic time of its receipt."""

    leader: str
    counters: dict[str, int]
    received_at: float = 0.0


class ShardSeries:
    """Each shard's samples in time order. A sample follows a read barrier, so it counts only acknowledged results."""

    def __init__(self, samples: Sequence[Sequence[ShardSample]]) -> None:
        self._samples = samples

    def count_events(self, name: str, start: float, end: float) -> float:
        """Return the growth of a counter over all shards. Growth counts when it is observed, never earlier."""
        return sum(
            _find_sample(shard, end).counters.get(name, 0) - _find_sample(shard, start).counters.get(name, 0)
            for shard in self._samples
        )

    def compute_rate(self, name: str, start: float, end: float) -> float:
        return self.count_events(name, start, end) / (end - start)

    def find_leader(self, shard: int, at: float) -> str:
        return _find_sample(self._samples[shard], at).leader

    def count_led_shards(self, nodes: Collection[str], at: float) -> int:
        return sum(_find_sample(shard, at).leader in nodes for shard in self._samples if shard)

    def count_leader_changes(self, start: float, end: float) -> int:
        leaders = ([s.leader for s in shard if start <= s.received_at <= end] for shard in self._samples)
        return sum(first != second for names in leaders for first, second in itertools.pairwise(names))

    def find_resumption(self, failed_nodes: Collection[str], start: float) -> float | None:
        """Return when every shard had acknowledged an operation after `start` under a leader that has not failed."""
        times = []
        for shard in self._samples:
            count = _find_sample(shard, start).counters.get("operations", 0)
            later = (sample for sample in shard if sample.received_at > start and sample.leader not in failed_nodes)
            times.append(next((s.received_at for s in later if s.counters.get("operations", 0) > count), np.inf))
        return None if np.inf in times else float(max(times))

    def find_longest_gap_s(self, start: float, end: float) -> float:
        """Return the longest time within the interval in which some shard answered no read."""
        shard_times = ([s.received_at for s in shard if start < s.received_at < end] for shard in self._samples)
        return max(b - a for times in shard_times for a, b in itertools.pairwise([start, *times, end]))


def _find_sample(samples: Sequence[ShardSample], at: float) -> ShardSample:
    return samples[max(bisect.bisect_right(samples, at, key=lambda sample: sample.received_at) - 1, 0)]


@contextlib.asynccontextmanager
async def open_node_client(directory: ClusterDirectory) -> AsyncIterator[AsyncRequestClient]:
    addresses = AddressBook(directory.cluster_file)
    async with open_client(load_credentials(directory, addresses.config.use_tls), addresses.resolve_address) as client:
        yield client


@contextlib.contextmanager
def sample_shards(cluster: ClusterHandle) -> Iterator[ShardSeries]:
    """Yield a series to which a thread appends until the block ends."""
    samples: list[list[ShardSample]] = [[] for _ in range(cluster.layout.shard_count)]
    stopped = threading.Event()

    async def sample_shard(client: AsyncRequestClient, shard: int) -> None:
        replicas = cluster.layout.list_ledger_replicas(shard)
        while not stopped.is_set():
            due = time.monotonic() + SAMPLE_INTERVAL_S
            with contextlib.suppress(QleaseError):
                sample = await client.call(replicas, GetShardStatus(), ShardSample, timeout_s=2.0)
                sample.received_at = time.monotonic()
                samples[shard].append(sample)
            await asyncio.sleep(due - time.monotonic())

    async def sample_all() -> None:
        async with open_node_client(cluster.directory) as client:
            await asyncio.gather(*(sample_shard(client, shard) for shard in range(len(samples))))

    thread = threading.Thread(target=lambda: uvloop.run(sample_all()), daemon=True)
    thread.start()
    try:
        yield ShardSeries(samples)
    finally:
        stopped.set()
        thread.join()


def read_steal_s() -> float:
    """Return the time for which this virtual machine's cores have waited for its host. No priority prevents that."""
    with open("/proc/stat", encoding="ascii") as file:
        return int(file.readline().split()[_STEAL_COLUMN]) / os.sysconf("SC_CLK_TCK")


class Timeliness(NamedTuple):
    """Corrections in an interval. Both ends of an attempt count."""

    on_time_count: int
    late_count: int
    added_latency_counts: list[int]

    @property
    def on_time_share(self) -> float | None:
        return compute_share(self.on_time_count, self.on_time_count + self.late_count)

    def get_added_latency_ms(self, percentile: str) -> float | None:
        """Return the upper limit of the bucket of `percentile`, a field of `Percentiles`, or None above 50 ms."""
        percentiles: Percentiles | None = compute_latency_percentiles(self.added_latency_counts)
        value = getattr(percentiles, percentile, np.inf)
        return None if value == np.inf else float(value)


def read_workers(cluster: ClusterHandle) -> dict[str, WorkerStatus]:
    requests = dict.fromkeys(cluster.layout.list_workers(), GetWorkerStatus())
    statuses = query_nodes(cluster.directory, requests, WorkerStatus, WORKER_TIMEOUT_S)
    if silent := sorted(requests.keys() - statuses.keys()):
        raise QleaseError(f"{', '.join(silent)} did not answer within {WORKER_TIMEOUT_S:g} s")
    return statuses


def sum_timeliness(intervals: Sequence[tuple[Mapping[str, WorkerStatus], Mapping[str, WorkerStatus]]]) -> Timeliness:
    """Return the total over `intervals`, each of which is the workers' statuses at its start and at its end."""

    def list_counts(statuses: Mapping[str, WorkerStatus]) -> list[list[int]]:
        return [[item.on_time_count, item.late_count, *item.added_latency_counts] for item in statuses.values()]

    totals = sum(np.sum(list_counts(last), axis=0) - np.sum(list_counts(first), axis=0) for first, last in intervals)
    on_time_count, late_count, *latency_counts = np.asarray(totals).tolist()
    return Timeliness(on_time_count, late_count, latency_counts)
