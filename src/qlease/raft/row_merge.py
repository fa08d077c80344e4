"""Copies the intact rows of the other running replicas to the survivor of a forced recovery.

Every row was committed and has its index as its version, so the rows of one history can be merged in any order.
"""

from collections.abc import Sequence
from typing import Final

from qlease.model.time_units import MILLISECOND
from qlease.raft.member import Member
from qlease.raft.messages import MergeReply, MergeRequest
from qlease.storage.job_queue import NEVER
from qlease.storage.records.rows import Row
from qlease.storage.superblock import StartAction

# It doubles with each resend of one request.
_FIRST_TIMEOUT_NS: Final = 200 * MILLISECOND


class RowMerge:
    """Reads the table of each of `source_names` in turn, and then restarts the replica for its last salvage."""

    def __init__(self, member: Member, source_names: Sequence[str]) -> None:
        self.source_names = source_names
        self._member = member
        self._pending_names = list(source_names)
        # Replaying the log writes the later rows. Its entries may differ from those of a peer.
        self._max_version = member.storage.describe_copy().committed[1]
        self._cursor = -1
        self._request_ns, self._timeout_ns = 0, _FIRST_TIMEOUT_NS

    def advance(self, now_ns: int) -> int:
        member = self._member
        if not member.storage.bulk_jobs.is_idle:
            return NEVER
        if not self._pending_names:
            member.storage.update_superblock(start_action=StartAction.SALVAGE)
            return NEVER
        if now_ns >= self._request_ns:
            member.send(self._pending_names[0], MergeRequest(member.term, self._cursor, self._max_version))
            self._request_ns, self._timeout_ns = now_ns + self._timeout_ns, 2 * self._timeout_ns
        return self._request_ns

    def handle_reply(self, sender: str, reply: MergeReply) -> None:
        if self._pending_names[:1] != [sender] or reply.after_version != self._cursor:
            return
        self._request_ns, self._timeout_ns = 0, _FIRST_TIMEOUT_NS
        if reply.rows:
            self._member.storage.records.import_rows([row for row in reply.rows if row.is_intact()])
            self._cursor = reply.rows[-1].version
        else:
            self._pending_names, self._cursor = self._pending_names[1:], -1


def answer_merge_request(member: Member, sender: str, request: MergeRequest) -> None:
    """Send the next batch of rows. A replica of another history has none for `sender`."""

    def send_rows(rows: list[Row]) -> None:
        member.send(sender, MergeReply(member.term, request.after_version, rows))

    storage, batch_bytes = member.storage, member.limits.message_bytes
    if request.history_id not in (storage.superblock.history_id, storage.superblock.parent_history_id):
        send_rows([])
    elif storage.bulk_jobs.is_idle:
        storage.bulk_jobs.submit(
            lambda: storage.records.writer.list_changes(request.after_version, request.max_version, batch_bytes),
            send_rows,
        )
