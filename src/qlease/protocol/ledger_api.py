"""Requests that a ledger shard answers. Each docstring names the response.

In a request, `user` restricts access to that user's programs; None is an admin. Every request is idempotent, and every
read is linearizable. `wait_ms` lets the shard hold the response until there is something new.
"""

import msgspec

from qlease.model.execution_repeats import ExecutionRepeat
from qlease.model.program import Counts, Demand, Placement, ProgramStatus
from qlease.model.testbed import ProcessorSpec
from qlease.protocol.archive import ArchivePolicy
from qlease.protocol.blobs import Blob, PackedBlob
from qlease.protocol.layout_history import TestbedVersion
from qlease.protocol.sampling_filter import SamplingClass, SamplingFilter

REFUSAL_LIFETIME_S = 300.0
# Counts whose JSON is longer are stored as a blob.
MAX_INLINE_COUNTS_BYTES = 64 << 10
# The most programs in the response to one `ListPrograms`.
MAX_LISTED_PROGRAMS = 200


class LedgerRequest(msgspec.Struct, frozen=True, tag=True):
    pass


class Caller(msgspec.Struct, frozen=True):
    """The user who asks for a change, and the `Credentials.version` at which a gateway checked their token and role."""

    name: str
    credential_version: int


# As the `user` of a revocation. An added shard lacks the earlier ones, and rejects all credentials from before it.
ALL_USERS = ""


class RevokeCredentials(LedgerRequest, frozen=True):
    """From now on, reject the changes of `user` with a `Caller.credential_version` below `version` -> None.

    `shard_count` is as in `ListPrograms`.
    """

    user: str
    version: int
    shard_count: int | None = None


class GetMinCredentialVersions(LedgerRequest, frozen=True):
    """-> dict[str, int]: by user, the highest `RevokeCredentials.version`."""


class RefuseProgram(LedgerRequest, frozen=True):
    """Reject every `CreateProgram` of this ID that has not seen this refusal, for `REFUSAL_LIFETIME_S` -> None.

    If the program exists, the response is its ProgramStatus. `digest` is checked as in `GetProgram`.
    """

    program_id: str
    digest: bytes
    user: str = ""


class GetRefusal(LedgerRequest, frozen=True):
    """-> StoredRefusal | None, the last `RefuseProgram` of this ID. It needs no read barrier."""

    program_id: str


class StoredRefusal(msgspec.Struct, frozen=True):
    """`time_us` is the log time of the refusal, and `age_s` the log time since."""

    time_us: int
    age_s: float


class PlaceProgram(LedgerRequest, frozen=True):
    """Start or move a program, or suspend it if `placement` is None -> None.

    The shard ignores a `version` that is not above the last. `delay_allowance_ns` is added to the deadlines of the
    program's operations, so on a contended link they yield to those of a program with a smaller allowance.
    `shot_correlation` is that of `placement`, if the program's `Demand.default_executions` do not cover it.
    """

    program_id: str
    version: int
    placement: Placement | None
    delay_allowance_ns: int = 0
    shot_correlation: float | msgspec.UnsetType = msgspec.UNSET


class CreateProgram(LedgerRequest, frozen=True, omit_defaults=True):
    """Store an encoded `CompiledProgram` as queued -> ProgramStatus. Another `digest` for the same ID is a conflict.

    `program` is the last batch of its blob, after a `WriteBlob` for each other one. In logs of formats 1 and 2 it is
    the whole program as bytes.
    `first_placement` is the catalog's response to the admission. It applies only to an unplaced copy of `program`.
    `seen_refusal_us` is the `StoredRefusal.time_us` that the submission is known to follow. The ID of a deleted program
    is a conflict. `weight` is the user's. `testbed_version` is the one for which the program was compiled.
    """

    program_id: str
    user: str
    digest: bytes
    program: PackedBlob | bytes
    first_placement: PlaceProgram | None = None
    caller: Caller | None = None
    seen_refusal_us: int = 0
    weight: float = 1.0
    testbed_version: int = 1


class WriteBlob(LedgerRequest, frozen=True):
    """Store one batch of a program that is not yet created, or of an output -> int, the next piece to send."""

    program_id: str
    user: str
    batch: PackedBlob
    is_program: bool


class ReadBlob(LedgerRequest, frozen=True):
    """-> PackedBlob, one batch of a program's blob. That never changes, so it needs no barrier.

    Only a program that is not closed has more than the first section.
    """

    program_id: str
    user: str | None
    name: str
    first_index: int = 0


class GetProgram(LedgerRequest, frozen=True):
    """-> ProgramStatus. Waits for a final state. A `digest` that differs from the stored one is a conflict."""

    program_id: str
    user: str | None
    wait_ms: int = 0
    digest: bytes | None = None


class ListPrograms(LedgerRequest, frozen=True):
    """-> list[ProgramStatus] without counts, newest first, submitted before `before` (Unix seconds).

    `limit` counts up to `MAX_LISTED_PROGRAMS`. With `is_unfinished`, no final program is listed.
    The request fails if the cluster has more shards than the `shard_count` that the caller asks.
    """

    user: str | None
    limit: int
    before: float | None = None
    is_unfinished: bool = False
    shard_count: int | None = None


class ListingCursor(msgspec.Struct, frozen=True, array_like=True):
    """A position in the changes that the leader of `term` has seen."""

    term: int = -1
    sequence: int = 0


class ListChanges(LedgerRequest, frozen=True):
    """-> ListingChanges. The user None stands for all users. `shard_count` is as in `ListPrograms`."""

    cursor: ListingCursor
    indexed_users: list[str | None]
    listing_users: list[str | None]
    shard_count: int | None = None


class ListingChanges(msgspec.Struct):
    """Unless `is_continued`, the leader does not have the changes since the request's cursor.

    `finished` has the finished programs of `indexed_users` that are new or changed. `unfinished` has all unfinished
    programs of each of `listing_users`, but omits the users with the most if they exceed `MAX_LISTED_PROGRAMS`.
    """

    cursor: ListingCursor
    is_continued: bool
    finished: list[ProgramStatus] = []
    deleted_ids: list[str] = []
    unfinished: list[tuple[str | None, list[ProgramStatus]]] = []


class ReadResults(LedgerRequest, frozen=True):
    """-> `ledger.pages.ResultPage`. Waits for sequence `start`, or for the last result.

    `is_continuation` follows an earlier read of the same stream, so a stored page is returned without a barrier.
    """

    program_id: str
    user: str | None
    start: int
    wait_ms: int = 0
    is_continuation: bool = False


class ReadPairs(LedgerRequest, frozen=True):
    """-> `ledger.pages.PairPage`. Final pairs are paged in commit order; live pairs follow on the last page."""

    program_id: str
    user: str | None
    start: int


class CancelProgram(LedgerRequest, frozen=True):
    """-> ProgramStatus. Send it only for a program that is known to exist, so that all copies have one outcome."""

    program_id: str
    user: str | None
    caller: Caller | None = None


class DeleteProgram(LedgerRequest, frozen=True):
    """Delete a finished program -> None. Send it only once that is known, or a later copy can follow a refusal."""

    program_id: str
    user: str | None
    caller: Caller | None = None


class AbandonProgram(LedgerRequest, frozen=True):
    """Give an ID without a program a tombstone, as if it was deleted -> None. A program that exists is unchanged."""

    program_id: str
    caller: Caller | None = None


class HasTombstone(LedgerRequest, frozen=True):
    """-> bool, whether the ID was deleted or abandoned. `user` only selects whose share of the reads this takes."""

    program_id: str
    user: str | None = None


class FailProgram(LedgerRequest, frozen=True):
    """-> None. A sampler passes its claim's `submitted_us`."""

    program_id: str
    reason: str
    submitted_us: int | None = None


class LostProgram(msgspec.Struct, frozen=True, array_like=True):
    """What the catalog knows of an unfinished program. `admitted_us` is in its log time."""

    program_id: str
    user: str
    admitted_us: int = 0
    operation_count: int = 0
    remote_operation_count: int = 0


class RecordLosses(LedgerRequest, frozen=True):
    """-> None. If the shard has a `recovery_age_ns`, store those of `programs` that it lacks as failed."""

    programs: list[LostProgram]


class SetRetention(LedgerRequest, frozen=True, tag="SetRetention5"):
    """Delete programs `retention_s` after their submission, once finished; None keeps them -> None.

    The catalog sends it. The shard ignores a `version` that is below the last.
    """

    retention_s: float | None
    version: int = 0


class GetStorageUsage(LedgerRequest, frozen=True):
    """-> dict[str, StorageUsage], of `user` or, for None, of every user who has stored something."""

    user: str | None


class StoreArchivePolicy(LedgerRequest, frozen=True):
    """-> None. The catalog sends it. The shard ignores a version that is below its own."""

    policy: ArchivePolicy


class ProbeArchive(LedgerRequest, frozen=True):
    """-> None, or an `InvalidInputError` with the reason why the shard cannot use `url` as its archive."""

    url: str


class TakeOverArchive(LedgerRequest, frozen=True):
    """-> None, once the shard owns every archived object that it points to. It needs `RELEASE_0_8_VERSION`."""

    caller: Caller | None = None


class GetArchiveStatus(LedgerRequest, frozen=True):
    """-> ArchiveStatus. It needs no read barrier."""


class ClaimSamplingJob(LedgerRequest, frozen=True):
    """-> SamplingClaim | None. A claim lapses unless `RenewSamplingClaim` arrives every second.

    Of the requests that wait with one filter, that with the least `expected_wait_s` gets the next program.
    """

    wait_ms: int = 0
    accepted: SamplingFilter = SamplingFilter()
    expected_wait_s: float = 0.0


class ExecutionChanges(msgspec.Struct, frozen=True):
    """What a shard has changed in a `CompiledProgram`. `reduction` is as in `CommitCounts`."""

    count: int
    has_barriers: bool
    repeats: tuple[ExecutionRepeat, ...]
    reduction: tuple[int, str] | None


class SamplingClaim(msgspec.Struct, frozen=True):
    """`source` and `first_page` answer the first `ReadBlob` of the program and its first `ReadResults`.

    `remaining_s` is the time until the program's deadline, which was `deadline_s` at its submission.
    `submitted_us` distinguishes it from a program that reuses its ID after a forced recovery has lost it.
    `added_processors` continues the program's `processor_specs` with those that a later testbed has.
    """

    program_id: str
    user: str
    cost_s: float
    weight: float
    sampling_class: SamplingClass
    waited_s: float
    result_count: int
    source: PackedBlob
    first_page: msgspec.Raw
    remaining_s: float | None = None
    deadline_s: float = 0.0
    submitted_us: int | None = None
    added_processors: tuple[ProcessorSpec, ...] = ()
    executions: ExecutionChanges | None = None


class RenewSamplingClaim(LedgerRequest, frozen=True):
    """-> bool, False once the counts are no longer needed. `is_released` ends the claim at once."""

    program_id: str
    is_released: bool = False


class CommitCounts(LedgerRequest, frozen=True):
    """-> None. The first counts to commit are final. `WriteBlob` must have stored each of `outputs`.

    `reduction` is the number of shots and the note, if the sampler drew fewer than were planned.
    `submitted_us` is that of the claim. `fidelity` is the `estimated_fidelity`, if shots can skip remote gates.
    """

    program_id: str
    counts: Counts | None
    outputs: dict[str, Blob] = {}
    reduction: tuple[int, str] | None = None
    submitted_us: int | None = None
    fidelity: float | None = None
    exhausted_shot_count: int | None = None


class GetShardStatus(LedgerRequest, frozen=True):
    """-> ShardStatus. Waits until `ShardStatus.revision` differs from `revision`.

    `ShardStatus.workers` leaves out `omitted_workers`, whose statuses the caller gets from other shards.
    `ShardStatus.requested_testbed` has `requested_testbed_version`, unless the shard lacks it or is of release 0.7.0.
    """

    revision: int = -1
    wait_ms: int = 0
    omitted_workers: frozenset[int] = frozenset()
    requested_testbed_version: int | msgspec.UnsetType = msgspec.UNSET


class GetDemand(LedgerRequest, frozen=True):
    """-> ProgramDemand, for a catalog that finds a program which it does not know."""

    program_id: str


class FetchHeralds(LedgerRequest, frozen=True):
    """Fetch the unreported heralds of any age -> bool: whether a worker may have some."""


class ProgramDemand(msgspec.Struct, frozen=True):
    """`age_s` is the time since the submission."""

    user: str
    demand: Demand
    age_s: float = 0.0


class ProgramProgress(msgspec.Struct, frozen=True, array_like=True):
    """An unfinished program. One whose `is_sampling` is set no longer uses the testbed.

    `deferred_ns` is for how long its shard has deferred its run. `remaining_path_fraction` is the share of its
    critical path that is not committed, and `path_ns` that path's nominal duration. Both are 0 without a deadline.
    `is_busy` is set while its run is among a worker's `WorkerStatus.busy_runs`. `added_operation_count` has the
    operations that the shard adds to those of the program's `Demand`.
    """

    program_id: str
    placement_version: int
    acknowledged_operation_count: int
    acknowledged_remote_operation_count: int
    rollback_count: int
    is_sampling: bool
    heralded_pair_count: int = 0
    deferred_ns: int = 0
    remaining_path_fraction: float = 0.0
    path_ns: int = 0
    is_busy: bool = False
    added_operation_count: int = 0


class WorkerStatus(msgspec.Struct, frozen=True, array_like=True):
    """What a worker measures about itself. Counters start at 0 with each process.

    `lag_ns` is the recent mean lateness of its events, and `busy_fraction` the recent share of time spent on them.
    `unreachable_workers` are neighbors that it has not heard from, and itself if no relay answers it.
    `link_herald_counts` and `occupied_slots` are keyed by device index. Bucket i of `added_latency_counts` counts
    corrections whose latency exceeded the declared path delay by at most `LATENCY_BUCKETS_MS[i]`.
    `peer_round_trips_ns` is keyed by neighboring worker. `busy_runs` wait for a local operation or for their plan
    to load. `relay_loss_count` is how often a ping has recently been lost on its best path to a
    relay. `fault_counts` counts the rollbacks that it has requested, by cause. `paused_ns` is for how long its
    controller has paused the links, and `load_wait_ns` how long runs have waited for it to load their plans.
    """

    incarnation: int
    lag_ns: int
    busy_fraction: float
    relay_round_trip_ns: int
    unreachable_workers: list[int]
    on_time_count: int
    late_count: int
    added_latency_counts: list[int]
    link_herald_counts: dict[int, int]
    occupied_slots: dict[int, int]
    sent_frame_count: int
    peer_round_trips_ns: dict[int, int] = {}
    added_latency_sum_ns: int = 0
    busy_runs: list[int] = []
    relay_loss_count: int = 0
    fault_counts: dict[str, int] = {}
    paused_ns: int = 0
    load_wait_ns: int = 0


LATENCY_BUCKETS_MS = (0.25, 0.5, 0.75, 1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10, 15, 25, 50, float("inf"))


class GetWorkerStatus(msgspec.Struct, frozen=True, tag=True):
    """Sent to a worker -> WorkerStatus."""


class MemoryStatus(msgspec.Struct, frozen=True):
    """The memory that programs take in each replica of a shard, and how much they may take. None is unlimited.

    `user_bytes` covers the programs that exist, by user, and `upload_bytes` those being uploaded, by program ID.
    While the leader is overloaded, `backlogs_s` has by user the time that it needs for the uncommitted operations.
    """

    budget_bytes: int | None = None
    user_bytes: dict[str, int] = {}
    upload_bytes: dict[str, int] = {}
    backlogs_s: dict[str, float] = {}


class ShardStatus(msgspec.Struct, frozen=True):
    """A shard leader's view. `revision` changes when a program is created or stops, or a worker falls silent.

    `counters` are replicated and cumulative: `operations`, `remote_operations`, `reservations`, `rollbacks`,
    `pairs_heralded`, `pairs_consumed`, `pairs_expired`, `pairs_discarded`, `programs_completed`, `programs_failed`,
    `programs_cancelled`, `deadlines_met`, `deadlines_missed`. `stored_bytes`, `stored_programs` and
    `stored_remote_operations` cover the closed programs. From protocol version 10, `rollbacks_CAUSE` divides
    `rollbacks` by cause. `workers` covers the workers that its programs use.
    `commit_latency_ns` is a moving average of `last_commit_latency_ns`, the duration of the last read barrier.
    `finished_ids` are the programs that have finished and are not closed yet, which takes at least 2 s.
    """

    leader: str
    revision: int
    time_ns: int
    programs: list[ProgramProgress]
    workers: dict[int, WorkerStatus]
    silent_workers: list[int]
    counters: dict[str, int]
    commit_latency_ns: int
    last_commit_latency_ns: int
    free_disk_bytes: int
    retention_s: float | None
    finished_ids: list[str] = []
    memory: MemoryStatus = MemoryStatus()
    generation: int = 0
    next_run: int = 0
    retention_version: int = 0
    # The highest `RevokeCredentials.version` that the shard has applied.
    credential_version: int = 0
    # If the shard was rebuilt from its records and needs a `RecordLosses`, the time since its first entry.
    recovery_age_ns: int | None = None
    last_testbed_version: int = 1
    requested_testbed: TestbedVersion | msgspec.UnsetType = msgspec.UNSET
    archive_policy: ArchivePolicy = ArchivePolicy()
