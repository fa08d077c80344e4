"""What replicas send each other. An `incarnation` is a random number that identifies one process lifetime."""

from typing import NamedTuple

import msgspec

from qlease.protocol.copies import DiskCopy, EntryId
from qlease.storage.encoding import Entry, EntryRun, Position
from qlease.storage.records.rows import Row
from qlease.storage.superblock import NO_HISTORY, StartAction, Status


class _Envelope(msgspec.Struct, frozen=True, array_like=True, gc=False, kw_only=True):
    history_id: int = NO_HISTORY


class Message(_Envelope, frozen=True):
    """`term` is the sender's current term. `history_id` is its history, or `NO_HISTORY` if it can join any."""

    term: int


class _CandidateMessage(Message, frozen=True, kw_only=True):
    """A keyword-only field is encoded behind `history_id`, where release 0.7.0 ignores it."""

    # The log time of a committed entry whose configuration has the sender as a member, if that is not the first one.
    member_commit_ns: int | None = None


class VoteRequest(_CandidateMessage, frozen=True, tag=0):
    """A pre-vote asks about `term + 1` and changes no state.

    `overrides_priority` asks the preferred leader to grant it at a cold start, because only that grant is missing.
    `founding_end` is set if the candidate's history has no entry yet, and is the end of the log with which it begins.
    """

    election_id: int
    is_pre_vote: bool
    is_voter: bool
    last_term: int
    last_index: int
    overrides_priority: bool = False
    commit_index: int = 0
    founding_end: EntryId | None = None


class VoteReply(Message, frozen=True, tag=1):
    election_id: int
    is_granted: bool
    is_voter: bool
    incarnation: int
    log_time_ns: int | None
    wall_time_ns: int
    # False if the replica cannot store this vote.
    is_disk_usable: bool = True
    copy: DiskCopy = DiskCopy()
    # `LogClock.origin_term` of `log_time_ns`.
    origin_term: int = 0


class Append(_CandidateMessage, frozen=True, tag=2):
    """Entries or a heartbeat.

    The follower with `incarnation` becomes a voter when a nonzero `recovery_index` is committed and on its disk.
    `generation` counts the leader's retransmissions. `grace_ns` extends the election timeout, ahead of a stall.
    """

    previous_index: int
    previous_term: int
    entries: list[Entry]
    commit_index: int
    log_time_ns: int
    generation: int
    incarnation: int
    recovery_index: int
    grace_ns: int
    founding_members: tuple[str, ...] = ()
    origin_term: int = 0


class AppendReply(Message, frozen=True, tag=3):
    """`match_index` is durable. After a rejection, `retry_index` is the index after which the leader should resend.

    Transfers to this incarnation, from any leader, have stored the rows up to `transferred_index`.
    """

    incarnation: int
    is_voter: bool
    generation: int
    match_index: int
    applied_index: int
    retry_index: int | None
    transferred_index: int = 0
    # None if the disk rejects writes, which makes the replica a failed one.
    free_disk_bytes: int | None = None
    disk_id: int | None = None


class TimeoutNow(Message, frozen=True, tag=4):
    """Tells a follower with the whole log to start an election without a pre-vote."""


class TransferChunk(Message, frozen=True, tag=5):
    """A piece of an encoded list of rows or, if `position` is set, of the snapshot's state.

    `received_count` repeats the highest value in the follower's replies.
    """

    incarnation: int
    transfer_id: int
    sequence: int
    received_count: int
    content: bytes
    is_last: bool
    position: Position | None


class TransferReply(Message, frozen=True, tag=6):
    """Counts consecutive chunks. A `received_count` of None tells the leader to start another transfer."""

    transfer_id: int
    received_count: int | None
    stored_count: int


class RowRequest(Message, frozen=True, tag=7):
    """Asks for a copy of a corrupt row."""

    key: str
    min_version: int


class RowReply(Message, frozen=True, tag=8):
    row: Row


class Delta(Message, frozen=True, tag=9):
    """What applying the committed entries after `base_index` up to `index` changed, and how long that took."""

    base_index: int
    index: int
    apply_time_ns: int
    rows: list[Row]
    data: bytes


class DetachedAppend(Message, frozen=True, tag=10):
    """Entries, or a heartbeat, that the follower's log need not reach. The run follows an earlier one or a commit."""

    run: EntryRun
    generation: int


class DetachedReply(Message, frozen=True, tag=11):
    """Each entry up to `stored_index` is on the follower's disk, or was committed without it."""

    incarnation: int
    generation: int
    stored_index: int
    is_rejected: bool


class LogExtension(Message, frozen=True, tag=12):
    """Detached or salvaged entries for a candidate whose log is less recent."""

    run: EntryRun


class Health(msgspec.Struct, frozen=True, array_like=True):
    """What one replica measures. A duration of `NEVER` stands for a failure."""

    # Whether it follows the leader closely enough to serve at once.
    is_candidate: bool = True
    # The time that it takes to store an entry as a voter.
    write_ns: int = 0
    # For how long its disk has been behind the commits.
    storage_lag_ns: int = 0
    # The length of the stalls that its process keeps having.
    stall_ns: int = 0
    # By voter, the round trip of a query.
    delays_ns: dict[str, int] = {}
    # By dependency of the service that is under suspicion, whether it has answered this replica.
    probed_nodes: dict[str, bool] = {}
    # The leaders that it has recently replaced because of slow commits.
    slow_leaders: list[str] = []
    # The rate at which the leader's appends arrive while they are late, and otherwise 0.
    late_bytes_per_second: int = 0


class HealthQuery(Message, frozen=True, tag=13):
    """With `is_requesting`, the receiver joins the survey. `padding` tests the sender's bandwidth."""

    sent_ns: int
    is_requesting: bool
    padding: bytes


class HealthReply(Message, frozen=True, tag=14):
    """`sent_ns` is that of the query."""

    sent_ns: int
    health: Health


class TransferRequest(Message, frozen=True, tag=20):
    """From the follower that should lead."""


class Recipient(NamedTuple):
    """A follower, and the fields in which its `Append` differs from another's."""

    name: str
    generation: int = 0
    incarnation: int = 0
    recovery_index: int = 0


class SharedMessage(Message, frozen=True, tag=21):
    """A `message` of `leader`, which the receiver also passes on to `recipient`. From protocol version 10 on."""

    leader: str
    message: Append | Delta
    recipient: Recipient | None


class RecoveryStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A replica's disk, for the decisions that no election can make. `committed_at` is in Unix seconds.

    `layout_versions` is as in `Recovery`. Release 0.7.0 omits it.
    """

    incarnation: int
    member_id: int
    status: Status
    history_id: int
    parent_history_id: int
    restored_member_ids: tuple[int, ...]
    copy: DiskCopy
    log_end: EntryId
    committed_at: float
    is_blank: bool
    is_erased: bool
    is_exact: bool
    is_restarting: bool
    has_leader: bool
    can_write: bool
    layout_versions: tuple[int, ...] = ()


class RecoveryQuery(Message, frozen=True, tag=15):
    """From a replica of any group and history."""


class RecoveryReport(Message, frozen=True, tag=16):
    status: RecoveryStatus


class MemberRemoved(Message, frozen=True, tag=17):
    """Answers a replica whose removal is among the entries up to `committed`."""

    committed: EntryId


class MergeRequest(Message, frozen=True, tag=18):
    """From the survivor of a forced recovery, for the next batch of rows by version."""

    after_version: int
    max_version: int


class MergeReply(Message, frozen=True, tag=19):
    """Without `rows`, the sender has no more."""

    after_version: int
    rows: list[Row]


class BeginHistory(msgspec.Struct, frozen=True):
    """Makes a replica a voter of a new history, in which no leader may lack the log that ends at `first_log_end`."""

    history_id: int
    parent_history_id: int
    first_log_end: EntryId
    members: tuple[str, ...]


class RecoveryOrder(msgspec.Struct, frozen=True, tag=True):
    """An operator's request -> None. Only the process `incarnation` obeys it, and only while it has `history_id`.

    A replica merges the rows of `source_names` before a salvage.
    """

    incarnation: int
    history_id: int
    action: StartAction | BeginHistory
    source_names: tuple[str, ...] = ()


_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    VoteRequest
    | VoteReply
    | Append
    | AppendReply
    | TimeoutNow
    | TransferChunk
    | TransferReply
    | RowRequest
    | RowReply
    | Delta
    | DetachedAppend
    | DetachedReply
    | LogExtension
    | HealthQuery
    | HealthReply
    | TransferRequest
    | RecoveryQuery
    | RecoveryReport
    | MergeRequest
    | MergeReply
    | MemberRemoved
    | SharedMessage
)


def decode_message(payload: bytes) -> Message:
    """Return the message in a `Kind.CONSENSUS` payload."""
    return _decoder.decode(memoryview(payload)[1:])
