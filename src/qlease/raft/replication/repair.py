"""Replaces corrupt rows of the record store with a peer's copy."""

from qlease.raft.member import Member
from qlease.raft.messages import RowReply, RowRequest
from qlease.storage.job_queue import NEVER


class RowRepairer:
    """Rows hold only committed data, so any replica may supply one, in any term."""

    def __init__(self, member: Member) -> None:
        self._member = member
        self._records = member.storage.records
        self._request_ns = 0
        self._request_count = 0

    def advance(self, now_ns: int) -> int:
        member = self._member
        if not self._records.corrupt_versions or not member.peers:
            return NEVER
        if now_ns >= self._request_ns:
            self._request_ns = now_ns + member.election_timeout_ns
            self._request_count += 1
            peer = member.peers[self._request_count % len(member.peers)]
            for key, version in self._records.corrupt_versions.items():
                member.send(peer, RowRequest(member.term, key, version))
        return self._request_ns

    def handle_request(self, sender: str, request: RowRequest) -> None:
        row = self._records.reader.get_row(request.key)
        if row is not None and row.version >= request.min_version and self._records.verify_row(row):
            self._member.send(sender, RowReply(self._member.term, row))

    def handle_reply(self, reply: RowReply) -> None:
        row, corrupt_versions = reply.row, self._records.corrupt_versions
        if row.key in corrupt_versions and row.version >= corrupt_versions[row.key] and row.is_intact():
            del corrupt_versions[row.key]
            self._records.import_rows([row])
