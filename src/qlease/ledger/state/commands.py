"""The commands in a shard's log. A worker's report is logged as it arrived: `Kind.REPORT` and a `PackedReport`."""

import msgspec

from qlease.ledger.state.records import RowWrite
from qlease.ledger.stored.blob_store import StoredBlob
from qlease.protocol import ledger_api
from qlease.protocol.layout_history import AddTestbed, AdoptLayout, ShardMap
from qlease.protocol.node import Kind, encode_payload


class Create(msgspec.Struct, tag=True):
    """`closed_count` is the shard's when the leader found no such program in the record store.

    `time_stride` is the number of shards, whose submission times it keeps distinct. Up to format 4 it was 1.
    From format 6 on a program `is_metered`, so that it counts toward its user's quota.
    """

    request: ledger_api.CreateProgram
    closed_count: int = msgspec.field(name="archived_count")
    time_stride: int = 1
    is_metered: bool = False


class Abandon(msgspec.Struct, tag=True):
    """Give `program_id` a tombstone unless its program exists. `closed_count` is as in `Create`."""

    program_id: str
    closed_count: int = msgspec.field(name="archived_count")
    caller: ledger_api.Caller | None = None


class Delete(msgspec.Struct, tag=True):
    """Delete a closed program whose pages begin at these rows, and its `blobs`. `released_bytes` is by user."""

    program_id: str
    result_starts: list[int]
    pair_starts: list[int]
    blobs: dict[str, StoredBlob] = {}
    caller: ledger_api.Caller | None = None
    released_bytes: dict[str, int] = {}


class UpdateArchive(msgspec.Struct, tag=True):
    """Write rows that the leader has computed, and drop those of the `moved` programs without a tombstone.

    The writes make the archived programs `deleted_ids` deleted, which releases `released_bytes` by user.
    """

    writes: list[RowWrite]
    moved: list[Delete] = []
    deleted_ids: list[str] = []
    released_bytes: dict[str, int] = {}
    caller: ledger_api.Caller | None = None


class Evict(msgspec.Struct, tag=True):
    """Delete a finished program that is still in memory."""

    program_id: str
    caller: ledger_api.Caller | None = None


class SetIncarnation(msgspec.Struct, tag=True):
    """A worker has started or returned, or with an `incarnation` of 0 has fallen silent."""

    worker: int
    incarnation: int


class Sweep(msgspec.Struct, tag="Sweep5"):
    """At the end of this entry, finalize pairs older than `timeout_us` and revoke runs with reports that late.

    `run_limit` replaces the shard's. Each term begins with a sweep, whose tag earlier releases refuse.
    From protocol version 10 on, the sweep stores pages of at most `page_limit` programs, if that is set,
    and `window_bytes`, the congestion window, is kept for the next leader.
    """

    timeout_us: int
    run_limit: int | None = None
    page_limit: int | None = None
    window_bytes: int | None = None


class Format4Sweep(Sweep, tag="Sweep4"):
    """A sweep of format 4."""


class Format3Sweep(Sweep, tag="Sweep"):
    """A sweep of format 3 or earlier, which has no `run_limit`."""


class StartTerm(msgspec.Struct, tag=True):
    """A leader's first command. From the first one in a log on, final states wait for a `ConfirmCommit`.

    With `has_herald_numbers`, a herald is identified by its number, and a pair is dated by the entry that lists it.
    Up to format 4, a pair of a revoked run had the time of the revocation.
    """

    report_timeout_us: int
    has_herald_numbers: bool = False


class ConfirmCommit(msgspec.Struct, tag=True):
    """The entries up to log time `entry_us` had committed at log time `commit_us`."""

    entry_us: int
    commit_us: int


class ListHeralds(msgspec.Struct, tag=True):
    """Heralds that a relay has kept. The fields are those of a `PackedReport`."""

    worker: int
    incarnation: int
    herald_ranges: list[tuple[int, int]]
    rows: bytes


class ConfirmHeralds(msgspec.Struct, tag=True):
    """A majority of this controller's relays has no unlisted herald from before `before_us`. From version 10 on."""

    worker: int
    incarnation: int
    before_us: int


class CloseRuns(msgspec.Struct, tag=True):
    """The log has every herald of these `runs` of finished programs, so no worker is open. From version 10 on."""

    runs: list[int]


class PostponeStall(msgspec.Struct, tag=True):
    """Restart the stall timeout of these runs, which wait for slow physics."""

    runs: list[int]


class Format4SetRetention(msgspec.Struct, tag="SetRetention"):
    """Until format 4, gateways set each shard's period, ordered by that shard's change count."""

    retention_s: float | None
    seen_change_count: int | None = None
    caller: ledger_api.Caller | None = None


Command = (
    Create
    | Abandon
    | Delete
    | Evict
    | UpdateArchive
    | ledger_api.StoreArchivePolicy
    | SetIncarnation
    | Sweep
    | Format4Sweep
    | Format3Sweep
    | Format4SetRetention
    | StartTerm
    | ConfirmCommit
    | ListHeralds
    | ConfirmHeralds
    | CloseRuns
    | PostponeStall
    | AdoptLayout
    | AddTestbed
    | ShardMap
    | ledger_api.RevokeCredentials
    | ledger_api.RefuseProgram
    | ledger_api.CancelProgram
    | ledger_api.PlaceProgram
    | ledger_api.FailProgram
    | ledger_api.RecordLosses
    | ledger_api.CommitCounts
    | ledger_api.WriteBlob
    | ledger_api.SetRetention
)

_decoder: msgspec.msgpack.Decoder[Command] = msgspec.msgpack.Decoder(Command)


def encode_command(command: Command) -> bytes:
    return encode_payload(Kind.REQUEST, command)


def decode_command(data: bytes) -> Command:
    return _decoder.decode(memoryview(data)[1:])
