"""Builds a `ClusterStatus` from the leader's state."""

from collections import Counter
from typing import NamedTuple

import msgspec

from qlease.catalog.controllers.retention import compute_applied_period
from qlease.catalog.controllers.shards import ShardFollower
from qlease.catalog.leader import CatalogLeader
from qlease.catalog.planning.reports import DeviceLoads, DeviceState
from qlease.catalog.status import ClusterStatus, LinkSummary, ProcessorSummary, ShardSummary, UserSummary, WorkerSummary
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import MapProgress

# Summaries of devices are reused for this long per device, so that their share of the leader's CPU time is constant.
_MAX_AGE_PER_DEVICE_NS = MILLISECOND
_MIN_CACHED_DEVICE_COUNT = 100


class _DeviceSummaries(NamedTuple):
    state: DeviceState
    built_at_ns: int
    links: list[LinkSummary]
    processors: list[ProcessorSummary]
    workers: list[WorkerSummary]


class StatusBuilder:
    """Counts and counters are always current. A change of the devices in service renews their summaries at once."""

    def __init__(self) -> None:
        self._devices: _DeviceSummaries | None = None

    def build_status(
        self, leader: CatalogLeader, progress: MapProgress, known_devices_version: str | None
    ) -> ClusterStatus:
        now_ns, devices = leader.environment.read_clock(), self._devices
        device_count = len(leader.testbed.links) + len(leader.testbed.processors)
        if (
            devices is None
            or devices.state is not leader.devices
            or device_count < _MIN_CACHED_DEVICE_COUNT
            or now_ns - devices.built_at_ns > _MAX_AGE_PER_DEVICE_NS * device_count
        ):
            loads = leader.list_loads()
            links = _summarize_links(leader, loads)
            processors = [
                item
                for item in _summarize_processors(leader, links, loads)
                if item.index not in leader.workers.retired_processors
            ]
            devices = self._devices = _DeviceSummaries(
                leader.devices, now_ns, links, processors, _summarize_workers(leader)
            )
        status = _build_status(leader, devices, progress)
        is_known = status.devices_version == known_devices_version
        return msgspec.structs.replace(status, links=[], processors=[]) if is_known else status


def _build_status(leader: CatalogLeader, devices: _DeviceSummaries, progress: MapProgress) -> ClusterStatus:
    workers, counts = leader.workers, leader.list_counts()
    active_counts, running_counts, refusal_counts = Counter[str](), Counter[str](), Counter[str]()
    for item in counts:
        active_counts.update(item.active_counts)
        running_counts.update(item.running_counts)
        refusal_counts.update(item.refusal_counts)
    shards = [_summarize_shard(shard) for shard in leader.shards]
    counters: Counter[str] = Counter()
    for shard in shards:
        counters.update(shard.counters)
    rates = leader.sum_rates(list(counters))
    suspended_count = sum(item.suspended_count for item in counts)
    return ClusterStatus(
        leader=leader.environment.name,
        time=leader.read_time_s(),
        map=progress,
        shards=shards,
        counters=dict(counters),
        rates=rates,
        goodput=rates.get("remote_operations", 0.0),
        running_count=running_counts.total(),
        queued_count=active_counts.total() - running_counts.total() - suspended_count,
        suspended_count=suspended_count,
        sampling_count=sum(progress.is_sampling for shard in leader.shards for progress in shard.programs.values()),
        running_limit=leader.running_limit,
        sampler_backlog_s=sum(leader.measure_backlog().sampling_costs_s.values())
        / max(len(leader.layout.list_samplers()), 1),
        retention_s=compute_applied_period(leader.state.administration.retention, leader.shards),
        devices_version=f"{leader.environment.name}/{devices.built_at_ns}",
        links=devices.links,
        processors=devices.processors,
        workers=devices.workers,
        on_time_count=workers.on_time_count,
        late_count=workers.late_count,
        added_latency_counts=workers.sum_added_latency_counts(),
        added_latency_sum_ms=workers.sum_added_latency_ns() / 1e6,
        down_processors=sorted(workers.down_processors - workers.retired_processors),
        down_links=[link.ends for link in devices.links if link.is_down],
        drained_processors=sorted(leader.state.drained_processors),
        drained_links=sorted(leader.state.drained_links),
        users=[
            UserSummary(name=name, running_count=running_counts[name], queued_count=count - running_counts[name])
            for name, count in active_counts.most_common()
        ],
        refusal_counts=dict(refusal_counts),
        recent_refusals=leader.refusal_log.list_refusals(),
    )


def _summarize_shard(shard: ShardFollower) -> ShardSummary:
    status = shard.status
    return ShardSummary(
        index=shard.index,
        leader=status.leader if status else None,
        is_reachable=shard.is_reachable,
        program_count=len(shard.programs),
        counters=status.counters if status else {},
        commit_latency_ms=status.commit_latency_ns / MILLISECOND if status else 0.0,
        free_disk_bytes=status.free_disk_bytes if status else 0,
    )


def _summarize_links(leader: CatalogLeader, loads: list[DeviceLoads]) -> list[LinkSummary]:
    utilization = {link: value for item in loads for link, value in zip(item.links, item.utilization, strict=True)}
    backlogs_s = {link: value for item in loads for link, value in zip(item.links, item.backlogs_s, strict=True)}
    herald_rates = leader.workers.compute_herald_rates()
    return [
        LinkSummary(
            ends=link.ends,
            capacity=SECOND * link.success_probability / link.attempt_period_ns,
            herald_rate=herald_rates[index],
            planned_load=utilization.get(index, 0.0),
            backlog_s=backlogs_s.get(index, 0.0),
            is_down=index in leader.workers.down_links,
            is_drained=link.ends in leader.state.drained_links,
        )
        for index, link in enumerate(leader.testbed.links)
        if link.ends not in leader.workers.retired_links
    ]


def _count_occupied_slots(leader: CatalogLeader, links: list[LinkSummary]) -> dict[int, float]:
    """Return each processor's stored halves, plus one slot for the share of time that each link generates."""
    statuses = leader.workers.list_statuses(only_fresh=True).values()
    counts: dict[int, float] = {}
    for status in statuses:
        counts |= {index: counts.get(index, 0.0) + count for index, count in status.occupied_slots.items()}
    for link in links:
        for end in link.ends:
            counts[end] = counts.get(end, 0.0) + min(link.herald_rate / link.capacity, 1.0)
    return counts


def _summarize_processors(
    leader: CatalogLeader, links: list[LinkSummary], loads: list[DeviceLoads]
) -> list[ProcessorSummary]:
    qubit_counts, program_counts = Counter[int](), Counter[int]()
    for item in loads:
        qubit_counts.update(dict(zip(item.processors, item.data_qubit_counts, strict=True)))
        program_counts.update(dict(zip(item.processors, item.program_counts, strict=True)))
    occupied_counts = _count_occupied_slots(leader, links)
    return [
        ProcessorSummary(
            index=index,
            slot_count=spec.communication_qubits,
            occupied_slot_count=min(occupied_counts.get(index, 0.0), spec.communication_qubits),
            data_qubit_count=spec.data_qubits,
            used_data_qubit_count=qubit_counts[index],
            program_count=program_counts[index],
            round_trip_ms=2 * spec.one_way_delay_ns / MILLISECOND,
            is_down=index in leader.workers.down_processors,
            is_drained=index in leader.state.drained_processors,
        )
        for index, spec in enumerate(leader.testbed.processors)
    ]


def _summarize_workers(leader: CatalogLeader) -> list[WorkerSummary]:
    statuses, down_workers = leader.workers.list_statuses(only_fresh=False), leader.workers.down_workers
    summaries = []
    for index in sorted(statuses.keys() | down_workers | leader.workers.move_counts.keys()):
        status = statuses.get(index)
        summaries.append(
            WorkerSummary(
                index=index,
                is_down=index in down_workers,
                lag_ms=status.lag_ns / MILLISECOND if status else 0.0,
                busy_fraction=status.busy_fraction if status else 0.0,
                relay_round_trip_ms=status.relay_round_trip_ns / MILLISECOND if status else 0.0,
                sent_frame_count=status.sent_frame_count if status else 0,
                fault_counts=status.fault_counts if status else {},
                move_counts=dict(leader.workers.move_counts.get(index, {})),
                paused_s=status.paused_ns / SECOND if status else 0.0,
            )
        )
    return summaries
