"""Messages between workers and ledger shards.

A *run* is one epoch of one program, numbered `count * shard_count + shard`. Within a run, an attempt's *key* is
`operation number << ATTEMPT_BITS | attempt`. The lease of a remote operation reserves the pair entries
(attempt, hop, sequence) for every attempt below `ATTEMPT_COUNT` and every sequence below `SEQUENCE_COUNT`.
"""

from enum import IntEnum
from typing import Final

import msgspec

from qlease.model.program import Placement, RunOptions
from qlease.model.purification import PairNoise
from qlease.protocol.ledger_api import WorkerStatus
from qlease.protocol.pacing import MAX_REPORT_INTERVAL_NS

NUMBER_BITS: Final = 24
ATTEMPT_BITS: Final = 16
ATTEMPT_COUNT: Final = 1 << ATTEMPT_BITS
SEQUENCE_COUNT: Final = 1 << 16
POOL_SEQUENCE_COUNT: Final = 1 << 40
# The key of a pool pair that no attempt has reserved.
SPARE_KEY: Final = (1 << NUMBER_BITS + ATTEMPT_BITS) - 1


class Outcome(IntEnum):
    """How a pair ended. The values are stored, so they are never reassigned."""

    LIVE = 0
    CONSUMED = 1
    TIMEOUT = 2
    TOO_OLD = 3
    MEMORY_LOSS = 4
    SWAP_FAILURE = 5
    ROUTE_TIMEOUT = 6
    BOOKING_CONFLICT = 7
    LEASE_REVOKED = 8
    LOW_FIDELITY = 9
    PURIFICATION_FAILURE = 10


def compute_pool_sequence(link: int, herald_count: int) -> int:
    """Return the sequence of a pool pair. It is unique within a run, and above those that an operation's lease owns."""
    return (link + 1) * POOL_SEQUENCE_COUNT + herald_count


def format_pair_id(program_id: str, epoch: int, operation_count: int, key: int, hop: int, sequence: int) -> str:
    if sequence >= POOL_SEQUENCE_COUNT:
        return f"{program_id}-{epoch}-pool-{sequence // POOL_SEQUENCE_COUNT - 1}-{sequence % POOL_SEQUENCE_COUNT}"
    execution, operation = divmod(key >> ATTEMPT_BITS, operation_count)
    return f"{program_id}-{epoch}-{execution}-{operation}-{key % ATTEMPT_COUNT}-{hop}-{sequence}"


class HeraldReport(msgspec.Struct, array_like=True, gc=False):
    """From a link generator. A pair whose `is_lost` is set was never offered to the processors."""

    run: int
    key: int
    hop: int
    sequence: int
    link: int
    birth_us: int
    is_lost: bool


class EndReport(msgspec.Struct, array_like=True, gc=False):
    """From an end of a remote operation, after it applied its correction. `age_us` bounds the oldest pair's age."""

    run: int
    key: int
    side: int
    hop_count: int
    measured_bit: int
    correction: int
    storage_ns: int
    age_us: int
    ready_us: int
    measured_ns: int
    finished_us: int


class SwapReport(msgspec.Struct, array_like=True, gc=False):
    """From the processor at `position` of a route. `storage_ns` covers both of its halves."""

    run: int
    key: int
    position: int
    x_basis_bit: int
    z_basis_bit: int
    storage_ns: int


class LocalReport(msgspec.Struct, array_like=True, gc=False):
    """From a processor. `operations` alternates the number of a local operation and its finish time in nanoseconds."""

    run: int
    operations: list[int]


class FrameReport(msgspec.Struct, array_like=True, gc=False):
    """The Paulis that a processor applied from its frame at operation `number`, as a `value` from 1 to 255.

    It must not be in a later report than that processor's own row for the operation. The values of one are ORed.
    """

    run: int
    number: int
    value: int


class AbortReport(msgspec.Struct, array_like=True, gc=False):
    """From a processor that aborted an attempt. `outcome` is the `Outcome` of the attempt's pairs."""

    run: int
    key: int
    outcome: int


class ReadyReport(msgspec.Struct, array_like=True, gc=False):
    """From the controller: attempt `key` has the pool `pair` (hop, sequence). `SPARE_KEY` releases it permanently.

    Up to 0.6.0, an end sent its `route` and its deadline in network time, or an empty route to withdraw the attempt.
    """

    run: int
    key: int
    route: tuple[int, ...] = ()
    deadline_ns: int = 0
    pair: tuple[int, int] | None = None


class WitnessReport(msgspec.Struct, array_like=True, gc=False):
    """From an end, after its run was revoked: the herald that the generator's worker numbered `sequence`.

    Its birth is already in log time. Up to ledger format 4, `sequence` was that of the generator's report.
    """

    worker: int
    incarnation: int
    sequence: int
    herald: HeraldReport


class Report(msgspec.Struct, array_like=True):
    """A batch of what a worker's devices did, resent until acknowledged. Its times plus `offset_us` are log time.

    `faulted_runs` need a rollback. No later report has a herald of `stopped_runs`, or one from before `complete_us`.
    `herald_ranges` has the (start, stop) of the heralds' numbers, in their order; see `herald_copies`.
    `unused_herald_numbers` were cancelled, or up to 0.6.0 reserved for offers that made no pair.
    """

    worker: int
    incarnation: int
    sequence: int = 0
    acknowledged_sequence: int = 0
    offset_us: int = 0
    heralds: list[HeraldReport] = []
    ends: list[EndReport] = []
    swaps: list[SwapReport] = []
    local_operations: list[LocalReport] = []
    aborts: list[AbortReport] = []
    faulted_runs: list[int] = []
    stopped_runs: list[int] = []
    complete_us: int | None = None
    ready_ends: list[ReadyReport] = []
    witnessed: list[WitnessReport] = []
    frames: list[FrameReport] = []
    herald_ranges: list[tuple[int, int]] = []
    unused_herald_numbers: list[int] = []


class PieceRequest(msgspec.Struct, array_like=True):
    """Asks for sections of a program's blob, from piece `first_index` of the first one on."""

    program_id: str
    sections: list[int]
    first_index: int


class SectionPieces(msgspec.Struct, array_like=True):
    """Pieces of a section of the blob with `digest`. `first_index` counts within the section."""

    digest: bytes
    section: int
    first_index: int
    pieces: list[memoryview]


class LeaderTerm(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One term of leadership, which began at log time `time_ns` with the entries up to `index` applied.

    A forced recovery or a restore can repeat Raft's term numbers and indices, but not together with this time.
    """

    index: int = 0
    time_ns: int = 0


class SeenHistory(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a worker has seen committed: a grant as of entry `index` in `term`, and its report `sequence`."""

    term: LeaderTerm = LeaderTerm()
    index: int = 0
    sequence: int = 0

    def is_continued_by(self, term: LeaderTerm) -> bool:
        """Return False if the leader of `term` lacked entry `index`: it is deposed, or the shard has lost entries."""
        return term == self.term or term.index > self.index


class Heartbeat(msgspec.Struct, array_like=True):
    """`missing_runs` were leased to the worker, but their `RunPlan` has not arrived.

    `network_lag_ns` is the worker's lower bound on log time less network time. Its next report may be `pause_ns` later
    than usual; see `Grant.may_pause`.
    """

    sent_ns: int
    missing_runs: list[int]
    status: WorkerStatus
    piece_request: PieceRequest | None = None
    network_lag_ns: int | None = None
    seen: SeenHistory = SeenHistory()
    pause_ns: int = 0


class PartPlan(msgspec.Struct, array_like=True):
    """An encoded `PartGraph`. `arrivals` has an operation's number once for each predecessor that is committed."""

    part: int
    graph: bytes
    arrivals: list[int]


class RandomStreams(msgspec.Struct, array_like=True):
    """Each group of `group_size` executions starts a sequence of random numbers for its run.

    That depends on `seed` and on the group's first execution, or on the value of that in `originals`. None selects the
    controller's own numbers.
    """

    seed: int
    group_size: int
    originals: dict[int, int | None]


class RunPlan(msgspec.Struct, array_like=True):
    """What one worker needs for a run. `edges` lists the two parts of each of `placement.routes`.

    `frame` and the graphs of `parts` are sent empty. The worker's `PlanFetcher` fills them from the sections of the
    program's blob that `section_sizes` lists. `digest` identifies that blob.

    `first_execution` is the lowest one that is not wholly committed. `committed` has a byte for each number from that
    execution's first to the highest committed one: 0 if it is not committed, and otherwise 4 plus the Pauli by-product
    of a remote operation's measured bits (1 is Z on the first qubit; 2 is X for CX, or Z for CZ, on the second).
    Only the worker of part `run % part count` gets `frame` and `committed`, and only if the program `has_frame`.
    A controller gets those too, `streams`, and every part. Its executors get no part.
    `is_urgent` is that of its `ProgramGraph`, and `has_relaxation` that of its `CompiledProgram`.
    """

    run: int
    program_id: str
    epoch: int
    operation_count: int
    executions: int
    execution_path_ns: int
    edges: list[tuple[int, int]]
    placement: Placement
    parts: list[PartPlan]
    digest: bytes = b""
    section_sizes: dict[int, int] = {}
    frame: bytes = b""
    first_execution: int = 0
    committed: bytes = b""
    has_frame: bool = False
    is_urgent: bool = True
    has_relaxation: bool = False
    options: RunOptions = RunOptions()
    pair_noise: PairNoise | None = None
    # The pair lifetime of the program's version of the testbed, which an update may have changed.
    lifetime_ns: int | None = None
    # Only a backbone of release 0.7.0 reads this.
    has_deadline: bool = False
    # Whether the shard leases one execution at a time. Both fields need `RELEASE_0_8_VERSION`.
    has_barriers: bool = False
    streams: RandomStreams | None = None


class Lease(msgspec.Struct, array_like=True, gc=False):
    """Permits the operations of `run` with ranks below `rank_limit`. `delay_allowance_ns` adds to their deadlines."""

    run: int
    rank_limit: int
    delay_allowance_ns: int


class Grant(msgspec.Struct, array_like=True):
    """Every committed lease of one shard that involves one worker, as of log entry `index`.

    A run below `next_run` that is absent is over. The leases hold only for `incarnation`, until `expires_ns` on that
    worker's clock. `time_ns` is the log time of sending. Log time is at most `max_offset_ns` ahead of that clock.
    `listed_herald_count` is the number up to which the heralds of `incarnation` are listed.
    `network_lag_ns` is the one value of log time less network time with which all workers date their reports.
    The worker with `obsolete_incarnation` has seen entries that the shard has lost, and must start again.
    A worker that `may_pause` reports no heralds to this shard, so without rows it sends only one report per renewal.
    """

    index: int
    incarnation: int
    time_ns: int
    expires_ns: int
    acknowledged_sequence: int
    next_run: int
    leases: list[Lease]
    plans: list[RunPlan]
    max_offset_ns: int | None = None
    listed_herald_count: int = 0
    pieces: list[SectionPieces] = []
    report_interval_ns: int = MAX_REPORT_INTERVAL_NS
    network_lag_ns: int | None = None
    term: LeaderTerm = LeaderTerm()
    obsolete_incarnation: int = 0
    may_pause: bool = False
