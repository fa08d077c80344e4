"""Finds the periods in which injected faults kept every record of one simulated herald from its shard.

A record is in the worker that computed the herald, and in each process to which the network delivered a copy.
Once a processor has seen the herald, every majority of its relays has a record too, even after their restarts.
Only the faults and those deliveries count, and never what the shard did to fetch a record.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from typing import Final, NamedTuple

import msgspec

from qlease.protocol.herald_copies import decode_batch
from qlease.protocol.layout import get_node_index
from qlease.protocol.node import Kind, encode_generation
from qlease.protocol.quorum import is_majority
from qlease.protocol.relay_choice import list_candidates
from qlease.protocol.report_codec import ROW, read_herald
from qlease.protocol.reports import Grant, HeraldReport, RunPlan, format_pair_id
from qlease.runtime.router import decode_envelope
from qlease.verify.audit.evidence import Outage
from qlease.verify.audit.lines import decode_trace
from qlease.verify.audit.trace_checks import is_herald_record
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.simulator import NEVER, Process

_RECORDED_KINDS: Final = frozenset((Kind.HERALD_COPIES, Kind.GRANT))


class FaultSample(NamedTuple):
    """The faults at simulator time `time_ns`, which is log time `time`, and in the interval before it."""

    time_ns: int
    time: float
    running_processes: set[Process]
    faulty_paths: set[tuple[str, str]]
    leader: str | None


class _Holder(NamedTuple):
    """`process` has a record from `start_ns` to `end_ns`. It can pass that on to `relays`."""

    process: Process
    start_ns: int
    end_ns: int = NEVER
    relays: tuple[str, ...] = ()


class IsolationMonitor:
    """Keeps the delivered messages, and decodes them only if a pair is late."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._deliveries: list[tuple[Process, int, bytes]] = []
        self._holders: defaultdict[str, list[_Holder]] = defaultdict(list)
        self._plans: dict[int, RunPlan] = {}
        self._trace_count = 0
        if cluster.layout.settings.trace:
            cluster.simulator.delivery_observers.append(self._record_delivery)

    def list_isolations(self, samples: list[FaultSample], replicas: list[str], pair_id: str) -> list[Outage]:
        """Return the periods in which no running process with a record of `pair_id` had a path to `replicas`."""
        self._index_holders()
        if not (holders := self._holders[pair_id]):
            return []
        first_ns = min(holder.start_ns for holder in holders)
        return [
            Outage(previous.time, sample.time)
            for previous, sample in itertools.pairwise(samples)
            if sample.time_ns > first_ns
            and not any(_has_path(holder, sample, replicas) for holder in holders)
            and not any(_has_relay_majority(holder.relays, sample, replicas) for holder in holders)
        ]

    def _record_delivery(self, process: Process, payload: bytes) -> None:
        if payload[0] == Kind.ENVELOPE:
            payload = decode_envelope(payload).payload
        if payload[0] == Kind.GENERATION:
            payload = payload[len(encode_generation(1)) :]
        if payload[0] in _RECORDED_KINDS:
            self._deliveries.append((process, self._cluster.time_ns, payload))

    def _index_holders(self) -> None:
        deliveries, self._deliveries, cluster = self._deliveries, [], self._cluster
        for process, time_ns, payload in deliveries:
            if payload[0] == Kind.GRANT:
                self._plans |= {plan.run: plan for plan in msgspec.msgpack.decode(payload[1:], type=Grant).plans}
            for herald in _decode_heralds(payload):
                plan = self._plans[herald.run]
                fields = (plan.program_id, plan.epoch, plan.operation_count, herald.key, herald.hop, herald.sequence)
                self._holders[format_pair_id(*fields)].append(_Holder(process, time_ns))
        for encoded, worker, time_ns in cluster.traces[self._trace_count :]:
            if is_herald_record(record := decode_trace(encoded)):
                relays = tuple(list_candidates(worker.layout, get_node_index(worker.name)))
                self._holders[record.pair_id].append(_Holder(worker.host, time_ns, worker.closed_ns, relays))
        self._trace_count = len(cluster.traces)


def _decode_heralds(payload: bytes) -> Iterator[HeraldReport]:
    if payload[0] == Kind.HERALD_COPIES:
        yield from (read_herald(row) for copy in decode_batch(payload).copies for row in ROW.iter_unpack(copy.rows))


def _has_relay_majority(relays: tuple[str, ...], sample: FaultSample, replicas: list[str]) -> bool:
    processes = (process for process in sample.running_processes if process.name in relays)
    return is_majority([item.name for item in processes if _has_path(_Holder(item, 0), sample, replicas)], relays)


def _has_path(holder: _Holder, sample: FaultSample, replicas: list[str]) -> bool:
    """Return whether a message of `holder` could reach the leader, directly or through a relay and a follower."""
    if holder.process not in sample.running_processes or not holder.start_ns <= sample.time_ns < holder.end_ns:
        return False
    names, reached = {process.name for process in sample.running_processes}, {holder.process.name}
    for peers in (holder.relays, replicas, replicas):
        paths = itertools.product(reached, names.intersection(peers))
        reached |= {path[1] for path in paths if path not in sample.faulty_paths}
    return sample.leader in reached if sample.leader in names else not reached.isdisjoint(replicas)
