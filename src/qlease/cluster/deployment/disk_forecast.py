"""How fast stored programs fill the hosts' disks, and when the cluster starts to refuse new ones."""

from collections import Counter
from collections.abc import Mapping
from typing import Final

import msgspec

from qlease.cluster.config import ClusterConfig
from qlease.protocol.layout import get_role
from qlease.protocol.low_disk import compute_usable_bytes

# One copy of the programs of the `adjacent` workload. A longer route stores more pairs.
BYTES_PER_REMOTE_OPERATION: Final = 45


class DiskForecast(msgspec.Struct, frozen=True):
    """The disk that reaches `min_free_disk_mib` first at `goodput`, after `duration_s`, if nothing is deleted.

    If no host's free space is known, it is the one that grows fastest, and `free_bytes` and `duration_s` are None.
    """

    host: str
    goodput: int
    bytes_per_hour: int
    free_bytes: int | None
    duration_s: int | None

    def describe(self) -> str:
        growth = f"{_format_size(self.bytes_per_hour)} per hour at {self.goodput:,} one-hop operations/s"
        if self.free_bytes is None or self.duration_s is None:
            return f"{self.host} stores {growth}"
        duration, size = _format_duration(self.duration_s), _format_size(self.free_bytes)
        return f"the {size} free on {self.host} last about {duration} without deletion ({growth})"


def forecast_disk(config: ClusterConfig, free_bytes_by_host: Mapping[str, int], goodput: float) -> DiskForecast:
    """The ledger replicas of one host share its disk. Each figure is computed from the rounded one before it."""
    goodput = max(round(goodput), 1)
    counts = Counter(address.host for name, address in config.addresses.items() if get_role(name) == "ledger")
    forecasts = []
    for host, replica_count in counts.most_common():
        bytes_per_hour = round(3600 * BYTES_PER_REMOTE_OPERATION * goodput * replica_count / config.layout.shard_count)
        duration_s = None
        if (free_bytes := free_bytes_by_host.get(host)) is not None:
            duration_s = round(3600 * max(compute_usable_bytes(free_bytes, config.layout.settings), 0) / bytes_per_hour)
        forecasts.append(DiskForecast(host, goodput, bytes_per_hour, free_bytes, duration_s))
    return min(forecasts, key=lambda forecast: (forecast.duration_s is None, forecast.duration_s or 0))


def _format_size(byte_count: int) -> str:
    return f"{byte_count / 2**30:,.1f} GiB" if byte_count >= 2**30 else f"{byte_count / 2**20:,.1f} MiB"


def _format_duration(duration_s: int) -> str:
    if duration_s < 2 * 3600:
        return f"{duration_s // 60} min"
    return f"{duration_s // 3600} hours" if duration_s < 2 * 86_400 else f"{duration_s // 86_400:,} days"
