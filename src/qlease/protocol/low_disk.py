"""Tells an operator that a lack of disk space makes the cluster refuse programs, and what ends that."""

from collections.abc import Iterable
from typing import Final, Protocol

from qlease.model.settings import Settings
from qlease.protocol.outage import StorageStatus, is_unwritable

LOW_DISK_REMEDY: Final = (
    "Add disk space, use `qlease archive`, or delete programs with `qlease delete` or `qlease retention`"
)
_MAX_NAMED_COUNT: Final = 6


class ReplicaDisk(Protocol):
    """`free_disk_bytes` is None for a node that is no replica or does not answer."""

    @property
    def name(self) -> str: ...

    @property
    def free_disk_bytes(self) -> int | None: ...

    @property
    def storage(self) -> StorageStatus | None: ...


def compute_usable_bytes(free_bytes: int, settings: Settings) -> int:
    """Return the free space above `min_free_disk_mib`. If it is negative, every submission is refused."""
    return free_bytes - (settings.min_free_disk_mib << 20)


def collect_free_bytes(replicas: Iterable[ReplicaDisk]) -> dict[str, int]:
    """Return the free space that admission counts, by replica. One that rejects writes counts as failed instead."""
    return {
        replica.name: replica.free_disk_bytes
        for replica in replicas
        if replica.free_disk_bytes is not None and not is_unwritable(replica.storage)
    }


def describe_low_disks(replicas: Iterable[ReplicaDisk], settings: Settings) -> str | None:
    """Return the cause and the remedy if the disk of one of `replicas` makes the catalog refuse every submission."""
    sizes = collect_free_bytes(replicas).items()
    low = sorted((free_bytes, name) for name, free_bytes in sizes if compute_usable_bytes(free_bytes, settings) < 0)
    if not low:
        return None
    names = ", ".join(f"{name} ({free_bytes >> 20:,} MiB)" for free_bytes, name in low[:_MAX_NAMED_COUNT])
    if len(low) > _MAX_NAMED_COUNT:
        names += f" and {len(low) - _MAX_NAMED_COUNT} more"
    return (
        f"every submission is refused, because the free disk space is below min_free_disk_mib = "
        f"{settings.min_free_disk_mib} on {names}. {LOW_DISK_REMEDY}"
    )
