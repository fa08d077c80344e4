"""The response to `GetClusterStatus`: the catalog leader's view of the whole cluster."""

import msgspec

from qlease.protocol.catalog_api import MapProgress


class ShardSummary(msgspec.Struct, frozen=True, kw_only=True):
    """One ledger shard. While `is_reachable` is false the other fields hold its last known values.

    `counters` are those of `ShardStatus.counters`.
    """

    index: int
    leader: str | None
    is_reachable: bool
    program_count: int
    counters: dict[str, int]
    commit_latency_ms: float
    free_disk_bytes: int


class LinkSummary(msgspec.Struct, frozen=True, kw_only=True):
    """One link. Rates are pairs per wall-clock second.

    `herald_rate` is measured. `planned_load` is the share of `capacity` that the running programs would use if
    nothing slowed them; above 1 they contend. `backlog_s` is the generation time that they still need from the link.
    """

    ends: tuple[int, int]
    capacity: float
    herald_rate: float
    planned_load: float
    backlog_s: float
    is_down: bool
    is_drained: bool


class ProcessorSummary(msgspec.Struct, frozen=True, kw_only=True):
    """One processor. A slot is a communication qubit. `program_count` counts the programs with a part here."""

    index: int
    slot_count: int
    occupied_slot_count: float
    data_qubit_count: int
    used_data_qubit_count: int
    program_count: int
    round_trip_ms: float
    is_down: bool
    is_drained: bool


class WorkerSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The last status of one worker. A worker appears once it has been heard from or is down.

    `fault_counts` and `paused_s` start at 0 with each process; see `WorkerStatus`. `move_counts` has the worker's
    moves by cause, and starts at 0 with each catalog leader.
    """

    index: int
    is_down: bool
    lag_ms: float
    busy_fraction: float
    relay_round_trip_ms: float
    sent_frame_count: int
    fault_counts: dict[str, int] = {}
    paused_s: float = 0.0
    move_counts: dict[str, int] = {}


class Refusal(msgspec.Struct, frozen=True, kw_only=True):
    """A user's recent refusals for one `resource`, with the last one's Unix time and message."""

    user: str
    resource: str
    count: int
    refused_at: float
    message: str


class UserSummary(msgspec.Struct, frozen=True, kw_only=True):
    """A user with at least one unfinished program."""

    name: str
    running_count: int
    queued_count: int


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    """`time` is in Unix seconds. Rates are per wall-clock second, averaged over about the last second.

    `counters` sums the shards' counters and `rates` holds their derivatives; `goodput` is
    `rates["remote_operations"]`. `suspended_count` counts programs that wait for a device that is down or drained.
    `devices_version` changes whenever `links` and `processors` do.
    `running_limit` is below `settings.max_running_programs` until the hosts have shown that they sustain more.

    These are cumulative, but restart with each catalog leader: `refusal_counts` (by resource), `on_time_count`,
    `late_count`, `added_latency_sum_ms` and `added_latency_counts`, whose buckets are `ledger_api.LATENCY_BUCKETS_MS`
    (not cumulative across buckets).
    `recent_refusals` is ordered newest first; it and `users` name users, so only admins may see
    other users' entries.
    """

    leader: str
    time: float
    shards: list[ShardSummary]
    counters: dict[str, int]
    rates: dict[str, float]
    goodput: float
    running_count: int
    queued_count: int
    suspended_count: int
    sampling_count: int
    running_limit: int
    sampler_backlog_s: float
    retention_s: float | None
    devices_version: str
    links: list[LinkSummary]
    processors: list[ProcessorSummary]
    workers: list[WorkerSummary]
    on_time_count: int
    late_count: int
    added_latency_counts: list[int]
    added_latency_sum_ms: float
    down_processors: list[int]
    down_links: list[tuple[int, int]]
    drained_processors: list[int]
    drained_links: list[tuple[int, int]]
    users: list[UserSummary]
    refusal_counts: dict[str, int]
    recent_refusals: list[Refusal]
    map: MapProgress = MapProgress()
