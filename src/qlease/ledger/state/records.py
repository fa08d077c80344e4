"""The replicated state of a shard, as it is stored in snapshots. Times are log time in microseconds."""

import msgspec

from qlease.ledger.stored.blob_store import BlobRecord, StoredBlob
from qlease.model.execution_repeats import ExecutionRepeat
from qlease.model.program import Counts, Placement, ProgramState
from qlease.protocol.archive import ArchivePolicy
from qlease.protocol.ledger_api import LostProgram
from qlease.protocol.ordering import ChangeOrder
from qlease.protocol.pooling import Reservation
from qlease.protocol.reports import HeraldReport, Outcome, ReadyReport

# Of pages and closed programs.
FORMAT_VERSION = 3
SNAPSHOT_VERSION = 6


class OpenPair(msgspec.Struct, array_like=True, gc=False, order=True):
    """A live pair. Pairs that end together are listed by the arrival of their attempt, and then by their own."""

    attempt_ordinal: int
    ordinal: int
    herald: HeraldReport


class JoinRecord(msgspec.Struct):
    """The rows of open attempts as of `joined_us`, and the parts of the reports that were applied since.

    `open_rows`, `waiting` and `frames` are current only in a snapshot. `Frontier` describes the last two.
    """

    open_rows: bytes = b""
    waiting: bytes = b""
    frames: bytes = b""
    new_frames: list[bytes] = []
    new_rows: list[bytes] = []
    local_groups: list[bytes] = []
    local_operations: list[bytes] = []
    faulted_runs: list[int] = []
    ordinal_count: int = 0
    joined_us: int = 0
    # Like `frames` and `new_frames`, for rows of `DECLARED_ROW`.
    declared_rows: bytes = b""
    new_declared_rows: list[bytes] = []
    end_time_rows: bytes = b""
    new_end_time_rows: list[bytes] = []
    swap_time_rows: bytes = b""
    new_swap_time_rows: list[bytes] = []


class RunRecord(msgspec.Struct, array_like=True):
    """One leased epoch. Revoking it discards its unreported entries. `open_workers` may still report heralds.

    Up to format 4, `witnesses` maps the ID of each pair that its generator has not reported to the worker that did.
    `finalized_us` is the commit of the revocation, once it is confirmed. `rank_limit` is that of the revoked leases.
    """

    epoch: int
    started_us: int
    open_workers: list[int]
    revoked_us: int | None = None
    witnesses: dict[str, int] = {}
    finalized_us: int | None = None
    rank_limit: int | None = None


class HistoryRecord(msgspec.Struct):
    """Rows that are not yet in a stored page. The `*_starts` lists give each stored page's first row, then the tail's.

    `tables` describes the rows. `physical_range_ns` has the first start and the last finish in stored pages.
    The last `unconfirmed_count` pairs have the time of their log entry until its commit is confirmed. The count is None
    in a log without a `StartTerm`, where they keep that time. Programs from before format 4 lack `has_bounded_pages`.
    """

    results: bytearray = bytearray()
    remotes: bytearray = bytearray()
    hops: bytearray = bytearray()
    pairs: bytearray = bytearray()
    result_starts: list[int] = msgspec.field(default_factory=lambda: [0])
    pair_starts: list[int] = msgspec.field(default_factory=lambda: [0])
    stored_log_fidelity: float = 0.0
    physical_range_ns: tuple[int, int] | None = None
    unconfirmed_count: int | None = None
    has_bounded_pages: bool = False
    # A `DECLARED_TIMES_ROW` for each of `results`, or none if the epoch's workers do not report them.
    declared_times: bytearray = bytearray()
    # Likewise, an `END_TIMES_ROW` and, from format 6 on, a `SWAP_TIMES_ROW` for each of `remotes`.
    end_times: bytearray = bytearray()
    swap_times: bytearray = bytearray()
    # A `PURIFICATION_ROW` for each of `hops`, or none if the program cannot purify.
    purifications: bytearray = bytearray()


class ProgressRecord(msgspec.Struct):
    """`states` has one int64 for each operation number, as `progress` describes it.

    `commits` has the rows of a `CommitTable`. Both are empty in a new program, and a snapshot keeps them apart.
    """

    states: memoryview = memoryview(b"")
    committed_count: int = 0
    commits: memoryview = memoryview(b"")


class PoolRecord(msgspec.Struct, omit_defaults=True):
    """The present run's state under `reserve-after-herald`. `pairs` has the unreserved pairs by sequence.

    `sequences` lists each link's pool pairs, oldest first. An attempt is in `first_ends` by key while one end is ready,
    in `waiting` by deadline once both are, and then in `reservations` by operation number until an end answers.
    """

    pairs: dict[int, OpenPair] = {}
    sequences: dict[int, list[int]] = {}
    first_ends: dict[int, ReadyReport] = {}
    waiting: list[ReadyReport] = []
    reservations: dict[int, Reservation] = {}


class ExecutionRecord(msgspec.Struct, omit_defaults=True):
    """The state of `Executions`. `seed` is that of the program's `RandomStreams`.

    `interrupted` has the first execution of each interrupted group that has no entry in `repeats`.
    `interruption_count` has the rollbacks of repeats, except those that follow another without a result between them.
    `shot_correlation` is the highest of any `PlaceProgram`. `has_barriers` adds those to a program that had none.
    The `placed_` fields have the program's `epoch` and `remote_count` at the last change of its placement.
    `suspended_placement_digest` identifies the placement that it had before its last suspension.
    """

    seed: int = 0
    added_count: int = 0
    interrupted: list[int] = []
    interruption_count: int = 0
    repeats: list[ExecutionRepeat] = []
    shot_correlation: float = 0.0
    has_barriers: bool = False
    was_suspended: bool = False
    placed_epoch: int = 0
    placed_remote_count: int = 0
    suspended_placement_digest: bytes = b""


class LiveProgramRecord(msgspec.Struct):
    """A program in memory. `run` is its present run. `initial_commits` has a bit for each operation that was committed
    before that run, and is empty if none was.
    """

    program_id: str
    user: str
    digest: bytes
    # Only in snapshots of formats 1 and 2.
    encoded_program: bytes
    submitted_us: int
    progress: ProgressRecord
    history: HistoryRecord
    state: ProgramState = "queued"
    error: str | None = None
    counts: Counts | None = None
    blobs: dict[str, StoredBlob] = {}
    started_us: int | None = None
    operations_finished_us: int | None = None
    finished_us: int | None = None
    placement: Placement | None = None
    placement_version: int = 0
    delay_allowance_ns: int = 0
    processors: tuple[int, ...] | None = None
    epoch: int = 0
    run: int | None = None
    runs: dict[int, RunRecord] = {}
    initial_commits: bytes = b""
    rank_limit: int = 0
    pool: PoolRecord = msgspec.field(default_factory=PoolRecord)
    progress_us: int = 0
    stall_count: int = 0
    rollback_count: int = 0
    remote_count: int = 0
    reservation_count: int = 0
    # Final pairs by `Outcome`.
    # A later outcome is appended when it occurs, so that a replayed log gives the state of an old snapshot.
    outcome_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (Outcome.LEASE_REVOKED + 1))
    weight: float = 1.0
    # As in `CommitCounts`.
    reduction: tuple[int, str] | None = None
    fidelity: float | None = None
    exhausted_shot_count: int | None = None
    testbed_version: int = 1
    resumed_testbed_version: int | None = None
    # Whether its `finished/` row exists. It needs `RELEASE_0_8_VERSION`.
    has_finished_row: bool | msgspec.UnsetType = msgspec.UNSET
    # The runs that a fault or a timeout has ended since the last result. It needs `RELEASE_0_8_VERSION`.
    failed_run_count: int | msgspec.UnsetType = msgspec.UNSET
    # It needs `RELEASE_0_8_VERSION`, and only a program that may get further executions has it.
    executions: ExecutionRecord | msgspec.UnsetType = msgspec.UNSET


class WorkerRecord(msgspec.Struct, array_like=True):
    """`incarnation` is 0 while the worker is lost. `sequences` has the last applied report of recent incarnations.

    Every herald of the worker before `complete_us` is applied. `listed_heralds` has, by incarnation, the numbers of
    all applied heralds; see `herald_copies`.
    """

    incarnation: int = 0
    sequences: dict[int, int] = {}
    complete_us: int = 0
    listed_heralds: dict[int, list[int]] = {}


class RowWrite(msgspec.Struct, array_like=True):
    """A write to the record store. A `value` of None deletes the row."""

    key: str
    value: bytes | None
    owner: str = ""
    order: int = 0


class ShardRecord(msgspec.Struct):
    """`counters` covers the programs that have left memory, and `recently_closed` lists the last of them.

    `report_timeout_us` is that of the last `StartTerm`. `finalized_us` is the time of the last entry that left a
    final state unconfirmed. `refusals` has the time of each recently refused program ID, oldest first.
    While `run_limit` runs are live, a placed program waits for its run. `changes` is for `Format4SetRetention`.
    `has_herald_numbers` is that of the last `StartTerm`. `resumed_us` is the time of the first sweep after an outage.
    Only a state that `salvage` has rebuilt `is_awaiting_losses`. Its first entry applies `pending_writes`, and has the
    time `recovered_us`. `lost_programs` are those that its own files name.
    """

    format_version: int = SNAPSHOT_VERSION
    programs: dict[str, LiveProgramRecord] = {}
    workers: dict[int, WorkerRecord] = {}
    joining: JoinRecord = msgspec.field(default_factory=JoinRecord)
    blobs: BlobRecord = msgspec.field(default_factory=BlobRecord)
    counters: dict[str, int] = {}
    run_count: int = 0
    revision: int = 0
    closed_count: int = msgspec.field(default=0, name="archived_count")
    recently_closed: list[str] = msgspec.field(default_factory=list, name="recently_archived")
    retention_s: float | None = None
    changes: ChangeOrder = msgspec.field(default_factory=ChangeOrder)
    time_us: int = 0
    swept_us: int = 0
    last_submitted_us: int = 0
    report_timeout_us: int | None = None
    finalized_us: int = 0
    min_credential_versions: dict[str, int] = {}
    refusals: dict[str, int] = {}
    run_limit: int | None = None
    retention_version: int = 0
    has_herald_numbers: bool = False
    resumed_us: int = 0
    pending_writes: list[RowWrite] = []
    is_awaiting_losses: bool = False
    recovered_us: int = 0
    # The bytes on disk of each program in memory, by ID, and of the closed programs, by user. They leave out the
    # programs of releases up to 0.6.0.
    program_bytes: dict[str, int] = {}
    user_bytes: dict[str, int] = {}
    archive_policy: ArchivePolicy = ArchivePolicy()
    # It changes with the archive's rows, and is 0 while there are none.
    archive_revision: int = 0
    lost_programs: list[LostProgram] = []
    # That of the last `Sweep`. It needs `RELEASE_0_8_VERSION`.
    window_bytes: int | msgspec.UnsetType = msgspec.UNSET
    # By controller, the `before_us` of its last `ConfirmHeralds`. It needs `RELEASE_0_8_VERSION`.
    confirmed_herald_us: dict[int, int] | msgspec.UnsetType = msgspec.UNSET
