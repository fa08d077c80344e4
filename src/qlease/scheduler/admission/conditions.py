"""What the catalog measures about the cluster, and the refusals that follow from it alone."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from qlease.ledger.memory import estimate_state_bytes
from qlease.model.errors import OverloadedError, ProgramRefusedError, Resource
from qlease.model.settings import Settings
from qlease.protocol.low_disk import LOW_DISK_REMEDY, compute_usable_bytes
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.table import ProgramTable

MIN_RETRY_AFTER_S = 1.0
MAX_RETRY_AFTER_S = 60.0
_MIB = 1 << 20
# New data is also in a replica's log and in its database's write-ahead log, which together hold about this much.
_MAX_TRANSIENT_BYTES = 192 * _MIB


def estimate_circuit_bytes(programs: Iterable[ScheduledProgram]) -> int:
    """Return what the circuits and bindings of `programs` add. Those of an earlier catalog leader are on disk."""
    return sum(max(item.memory_bytes - estimate_state_bytes(item.demand.operation_count), 0) for item in programs)


def build_refusal(resource: Resource, detail: str, retry_after_s: float) -> OverloadedError:
    retry_after_s = round(min(max(float(retry_after_s), MIN_RETRY_AFTER_S), MAX_RETRY_AFTER_S), 1)
    return OverloadedError(f"{resource}: {detail}", retry_after_s, resource)


@dataclass
class Conditions:
    """`capacity` is the goodput while the cluster is saturated, and None otherwise.

    The sampling figures are keyed by user, and cover the programs that have finished on the testbed.
    The testbed has `target_processor_count` processors after the change in progress.
    """

    free_disk_bytes: int | None = None
    # What the unfinished programs may still add to each copy, and the most copies that share a disk.
    reserved_disk_bytes: int = 0
    disk_copy_count: int = 1
    sampler_backlogs_s: dict[str, float] = field(default_factory=dict)
    sampling_counts: Counter[str] = field(default_factory=Counter)
    capacity: float | None = None
    commit_latency_ns: int = 0
    target_processor_count: int | None = None

    def check_pinned_processors(self, programs: Iterable[ScheduledProgram]) -> None:
        """An update waits for the programs that are pinned to a processor which it removes, so no more may arrive."""
        processor = max(max(program.demand.pinned_processors or [0]) for program in programs)
        if self.target_processor_count is not None and processor >= self.target_processor_count:
            raise ProgramRefusedError(f"an update of the testbed removes the pinned processor {processor}")

    def check_disk(self, settings: Settings) -> None:
        free_bytes, minimum_mib = self.free_disk_bytes, settings.min_free_disk_mib
        if free_bytes is not None and compute_usable_bytes(free_bytes, settings) < 0:
            detail = f"a coordinator has {free_bytes // _MIB} MiB free, below min_free_disk_mib = {minimum_mib}"
            raise build_refusal("disk", f"{detail}. {LOW_DISK_REMEDY}", MAX_RETRY_AFTER_S)

    def check_disk_reservation(self, settings: Settings, new_bytes: int, shard_count: int) -> None:
        """Raise unless `min_free_disk_mib` stay free once the unfinished programs and `new_bytes` are stored."""
        stored_bytes = self.reserved_disk_bytes + new_bytes
        needed_bytes = self.disk_copy_count * (stored_bytes + min(2 * stored_bytes, shard_count * _MAX_TRANSIENT_BYTES))
        free_bytes, minimum_mib = self.free_disk_bytes, settings.min_free_disk_mib
        if free_bytes is not None and compute_usable_bytes(free_bytes, settings) < needed_bytes:
            detail = (
                f"the submission and the unfinished programs need up to {needed_bytes / _MIB:,.1f} MiB on a disk that "
                f"has {free_bytes // _MIB:,} MiB free, of which min_free_disk_mib = {minimum_mib} must stay free"
            )
            raise build_refusal("disk", detail, MIN_RETRY_AFTER_S if self.reserved_disk_bytes else MAX_RETRY_AFTER_S)

    def estimate_sampling_wait_s(self, table: ProgramTable, user: str, cost_s: float) -> float:
        """Return the samplers' work that a fair queue does before a new program of `user` with `cost_s` is done."""
        return _sum_fair_shares(table, self.sampler_backlogs_s, user, cost_s)

    def check_sampler_backlog(self, table: ProgramTable, user: str, max_backlog_s: float, max_count: int) -> None:
        """The count is limited too, because each such program stays in the memory of its shard."""
        if sum(self.sampler_backlogs_s.values()) <= max_backlog_s and self.sampling_counts.total() <= max_count:
            return
        if (wait_s := _sum_fair_shares(table, self.sampler_backlogs_s, user, 0.0)) > max_backlog_s:
            detail = f"the programs of user {user} wait for {wait_s:.0f} s of sampling (limit {max_backlog_s:g} s)"
            raise build_refusal("sampler backlog", detail, wait_s - max_backlog_s)
        if (count := _sum_fair_shares(table, self.sampling_counts, user, 0.0)) > max_count:
            detail = f"{count:.0f} finished programs wait for sampling ahead of user {user} (limit {max_count})"
            raise build_refusal("sampler backlog", detail, MIN_RETRY_AFTER_S)


def _sum_fair_shares(table: ProgramTable, backlogs: Mapping[str, float], user: str, cost: float) -> float:
    """Return how much of `backlogs` a fair queue serves until it has served the backlog of `user` and `cost` more."""
    level = (backlogs.get(user, 0.0) + cost) / table.get_user(user).weight
    return sum(min(backlog, level * table.get_user(name).weight) for name, backlog in backlogs.items())
