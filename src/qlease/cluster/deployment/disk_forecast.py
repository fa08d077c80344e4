"""How fast stored programs fill the hosts' disks, and when the cluster starts to refuse new ones."""

from collections import Counter
from collections.abc import Mapping
from typing import Final

import msgspec

from qlease.cluster.config import ClusterConfig
from qlease.protocol.archive import ArchivePolicy, compute_slack_s
from qlease.protocol.layout import get_role
from qlease.protocol.low_disk import compute_usable_bytes

# What a replica keeps of an archived program; see journal/archive.md.
BYTES_PER_ARCHIVED_PROGRAM: Final = 10
# Until the closed programs have this many remote operations, a forecast assumes the `adjacent` workload.
MIN_MEASURED_OPERATION_COUNT: Final = 1000


class StorageCost(msgspec.Struct, frozen=True):
    """What one copy of the programs takes. The defaults are those of `adjacent`; a longer route stores more pairs."""

    bytes_per_remote_operation: float = 38.0
    remote_operations_per_program: float = 1400.0
    is_measured: bool = False


class DiskForecast(msgspec.Struct, frozen=True):
    """The disk that reaches `min_free_disk_mib` first at `goodput`, if nothing is deleted.

    That takes `duration_s` without an archive, and `archived_duration_s` with one that takes programs after
    `archive_after_s`. If no host's free space is known, it is the disk that grows fastest, and those are None.
    """

    host: str
    goodput: int
    cost: StorageCost
    bytes_per_hour: int
    free_bytes: int | None
    duration_s: int | None
    has_archive: bool
    archive_after_s: float
    archived_duration_s: int | None

    def describe(self) -> str:
        unit = "remote operations/s like those so far" if self.cost.is_measured else "one-hop operations/s"
        growth = f"{_format_size(self.bytes_per_hour)} per hour at {self.goodput:,} {unit}"
        if self.free_bytes is None or self.duration_s is None or self.archived_duration_s is None:
            return f"{self.host} stores {growth}"
        archive = "the archive" if self.has_archive else "an archive"
        return (
            f"the {_format_size(self.free_bytes)} free on {self.host} last about {_format_duration(self.duration_s)} "
            f"without an archive or deletion ({growth}), and {_format_duration(self.archived_duration_s)} with "
            f"{archive} after {_format_duration(round(self.archive_after_s))}"
        )


def measure_storage_cost(counters: Mapping[str, int]) -> StorageCost:
    """`counters` are those of the `ClusterStatus`."""
    if (count := counters.get("stored_remote_operations", 0)) < MIN_MEASURED_OPERATION_COUNT:
        return StorageCost()
    return StorageCost(counters["stored_bytes"] / count, count / counters["stored_programs"], True)


def forecast_disk(
    config: ClusterConfig,
    free_bytes_by_host: Mapping[str, int],
    goodput: float,
    cost: StorageCost = StorageCost(),  # noqa: B008
    policy: ArchivePolicy = ArchivePolicy(),  # noqa: B008
) -> DiskForecast:
    """The ledger replicas of one host share its disk. Each figure is computed from the rounded one before it."""
    goodput = max(round(goodput), 1)
    counts = Counter(address.host for name, address in config.addresses.items() if get_role(name) == "ledger")
    kept_s = policy.after_s + compute_slack_s(policy.after_s)
    shrink_factor = cost.bytes_per_remote_operation * cost.remote_operations_per_program / BYTES_PER_ARCHIVED_PROGRAM
    forecasts = []
    for host, replica_count in counts.most_common():
        bytes_per_hour = round(
            3600 * cost.bytes_per_remote_operation * goodput * replica_count / config.layout.shard_count
        )
        duration_s = archived_duration_s = None
        if (free_bytes := free_bytes_by_host.get(host)) is not None:
            duration_s = round(3600 * max(compute_usable_bytes(free_bytes, config.layout.settings), 0) / bytes_per_hour)
            archived_duration_s = round(min(duration_s, kept_s) + max(duration_s - kept_s, 0) * shrink_factor)
        archive_fields = policy.url is not None, policy.after_s, archived_duration_s
        forecasts.append(DiskForecast(host, goodput, cost, bytes_per_hour, free_bytes, duration_s, *archive_fields))
    return min(forecasts, key=lambda forecast: (forecast.duration_s is None, forecast.duration_s or 0))


def _format_size(byte_count: int) -> str:
    return f"{byte_count / 2**30:,.1f} GiB" if byte_count >= 2**30 else f"{byte_count / 2**20:,.1f} MiB"


def _format_duration(duration_s: int) -> str:
    if duration_s < 2 * 3600:
        return f"{duration_s // 60} min"
    if duration_s < 2 * 86_400:
        return f"{duration_s // 3600} hours"
    days = duration_s // 86_400
    return f"{days:,} days" if days < 2 * 365 else f"{days // 365:,} years"
