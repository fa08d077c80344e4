"""What a scheduler and the catalog's leader tell each other. None of it is replicated."""

from collections.abc import Mapping
from typing import TypeVar

import msgspec

from qlease.catalog.status import Refusal
from qlease.protocol.ledger_api import MemoryStatus

Devices = tuple[frozenset[int], frozenset[int]]
Number = TypeVar("Number", int, float)

_ROUNDING_ERROR = 1e-9


class DeviceState(msgspec.Struct, frozen=True):
    """The processors and the links that are `excluded` from new placements.

    While some shards cannot reach a worker, `shard_exclusions` has those that each shard's programs must leave.
    """

    excluded: Devices = (frozenset(), frozenset())
    shard_exclusions: list[Devices] = []


class ClusterConditions(msgspec.Struct, frozen=True, kw_only=True):
    """The leader's measurements of one tick, for the whole cluster.

    `goodput` is None unless every shard reports. `round_trips_ns` has the compressed bytes of `RoundTrips.values_ns`.
    While `is_isolated`, no worker is known to be up, or no controller reaches its relays.
    """

    running_count: int
    running_limit: int
    should_shed: bool
    goodput: float | None
    free_disk_bytes: int
    disk_copy_count: int
    commit_latency_ns: int
    avoided_processors: list[int]
    is_isolated: bool
    # None without a backbone, or without a recent status of it.
    is_backbone_overloaded: bool | None = None
    # Unless it is empty, that of `LayoutHistory.find_first_link_fidelities`. It needs `RELEASE_0_8_VERSION`.
    first_link_fidelities: dict[int, float] | msgspec.UnsetType = msgspec.UNSET
    # Only for the schedulers of regions.
    round_trips_ns: bytes | None = None
    memory: dict[int, MemoryStatus] = {}


class Backlog(msgspec.Struct):
    """What the unfinished programs of some regions may add to a disk, and by user what they leave to the samplers."""

    disk_bytes: int = 0
    sampling_costs_s: dict[str, float] = {}
    sampling_counts: dict[str, int] = {}

    def copy(self) -> "Backlog":
        return Backlog(self.disk_bytes, dict(self.sampling_costs_s), dict(self.sampling_counts))

    def add_backlog(self, other: "Backlog", sign: int = 1) -> None:
        self.disk_bytes += sign * other.disk_bytes
        add_values(self.sampling_costs_s, other.sampling_costs_s, sign)
        add_values(self.sampling_counts, other.sampling_counts, sign)


class DeviceLoads(msgspec.Struct, frozen=True):
    """The planned load of `links`, and the data qubits and programs on `processors`."""

    links: list[int]
    utilization: list[float]
    backlogs_s: list[float]
    processors: list[int]
    data_qubit_counts: list[int]
    program_counts: list[int]


class ProgramCounts(msgspec.Struct, frozen=True):
    """A scheduler's own programs by user, of which `suspended_count` wait for a device, and its refusals."""

    active_counts: dict[str, int]
    running_counts: dict[str, int]
    suspended_count: int
    refusal_counts: dict[str, int]
    recent_refusals: list[Refusal] = []


def add_values(totals: dict[str, Number], values: Mapping[str, Number], sign: int = 1) -> None:
    """Add `values` to `totals`, and drop the keys that fall to 0."""
    for key, value in values.items():
        if (total := totals.get(key, 0) + sign * value) > _ROUNDING_ERROR:
            totals[key] = total
        else:
            totals.pop(key, None)
