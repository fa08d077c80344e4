"""What the catalog measures about the cluster, and the refusals that follow from it alone."""

from collections import Counter, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from qlease.ledger.memory import estimate_state_bytes
from qlease.model.errors import OverloadedError, ProgramRefusedError, Resource
from qlease.model.program import Demand
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.low_disk import LOW_DISK_REMEDY, compute_usable_bytes
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.reservations.table import ProgramTable, ScheduledProgram

# Under pooling, a pair of a longer route also waits for the other hops, and one late pair wastes them all.
MULTI_HOP_COMMIT_FACTOR = 2
LATENCY_HISTORY_NS = 20 * SECOND
MIN_RETRY_AFTER_S = 1.0
MAX_RETRY_AFTER_S = 60.0
_MIB = 1 << 20
# Stored bytes of a program, its results and its pairs. A remote operation of one hop takes about 45.
_DISK_BYTES_PER_OPERATION = 8
_DISK_BYTES_PER_REMOTE_OPERATION = 64
# New data is also in a replica's log and in its database's write-ahead log, which together hold about this much.
_MAX_TRANSIENT_BYTES = 192 * _MIB


def estimate_disk_bytes(demands: Iterable[Demand]) -> int:
    """Return what the results of programs add to one copy of the ledger."""
    return sum(
        demand.output_bytes
        + _DISK_BYTES_PER_OPERATION * demand.operation_count
        + _DISK_BYTES_PER_REMOTE_OPERATION * demand.remote_operation_count
        for demand in demands
    )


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
    """

    free_disk_bytes: int | None = None
    # What the unfinished programs may still add to each copy, and the most copies that share a disk.
    reserved_disk_bytes: int = 0
    disk_copy_count: int = 1
    sampler_backlogs_s: dict[str, float] = field(default_factory=dict)
    sampling_counts: Counter[str] = field(default_factory=Counter)
    capacity: float | None = None
    commit_latency_ns: int = 0
    # Between a worker and a coordinator.
    round_trip_ns: int = 0
    # Consecutive samples of the time and those two. The first is the newest that is at least `LATENCY_HISTORY_NS` old.
    latency_samples_ns: deque[tuple[int, int, int]] = field(default_factory=deque)

    def record_latencies(self, now_ns: int, *, is_valid: bool) -> None:
        """Add a sample if it `is_valid` for an idle cluster without faults. Any other restarts the history."""
        samples = self.latency_samples_ns
        if not is_valid:
            samples.clear()
            return
        samples.append((now_ns, self.commit_latency_ns, self.round_trip_ns))
        while len(samples) > 1 and samples[1][0] <= now_ns - LATENCY_HISTORY_NS:
            samples.popleft()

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
        if (wait_s := _sum_fair_shares(table, self.sampler_backlogs_s, user, 0.0)) > max_backlog_s:
            detail = f"the programs of user {user} wait for {wait_s:.0f} s of sampling (limit {max_backlog_s:g} s)"
            raise build_refusal("sampler backlog", detail, wait_s - max_backlog_s)
        if (count := _sum_fair_shares(table, self.sampling_counts, user, 0.0)) > max_count:
            detail = f"{count:.0f} finished programs wait for sampling ahead of user {user} (limit {max_count})"
            raise build_refusal("sampler backlog", detail, MIN_RETRY_AFTER_S)

    def check_commit_latency(self, footprint: Footprint, spare_ns: int, *, is_idle: bool) -> None:
        """Under `reserve-after-herald`, a commit must fit in the `spare_ns` that the routes leave of the lifetime."""
        # The report and the reservation take one round trip, the uncertainty of the clocks another, and each hop half.
        trip_count = 2 + footprint.mean_hop_count / 2
        factor = MULTI_HOP_COMMIT_FACTOR if footprint.mean_hop_count > 1 else 1
        commit_ns = self.commit_latency_ns + round(self.round_trip_ns * trip_count)
        needed_ns = commit_ns * factor
        if needed_ns <= spare_ns:
            return
        detail = (
            f"a reservation takes {commit_ns / MILLISECOND:.1f} ms to commit and arrive, so the program's routes must "
            f"leave {needed_ns / MILLISECOND:.1f} ms of the pair lifetime, but they leave "
            f"{spare_ns / MILLISECOND:.1f} ms (reserve-ahead needs no commit within it)"
        )
        # A commit that alone outlasts the pair points to a fault of the coordinators, which may pass. So may
        # latencies that have recently been low enough, or whose averages still include an election or a load.
        samples = self.latency_samples_ns
        is_history_complete = bool(samples) and samples[-1][0] - samples[0][0] >= LATENCY_HISTORY_NS
        is_permanent = is_history_complete and all(
            factor * (latency_ns + round_trip_ns * trip_count) > spare_ns for _, latency_ns, round_trip_ns in samples
        )
        if self.commit_latency_ns <= spare_ns and is_idle and is_permanent:
            raise ProgramRefusedError(f"commit latency: on an idle testbed {detail}")
        raise build_refusal("commit latency", detail, 10.0)


def _sum_fair_shares(table: ProgramTable, backlogs: Mapping[str, float], user: str, cost: float) -> float:
    """Return how much of `backlogs` a fair queue serves until it has served the backlog of `user` and `cost` more."""
    level = (backlogs.get(user, 0.0) + cost) / table.get_user(user).weight
    return sum(min(backlog, level * table.get_user(name).weight) for name, backlog in backlogs.items())
