"""Drops the messages of peers that have another history, so that neither side changes the other."""

import logging
from typing import Final

from qlease.model.time_units import SECOND
from qlease.raft.history import has_other_uncommitted_entry
from qlease.raft.member import Member
from qlease.raft.messages import Append, HistoryConflict, Message, VoteRequest
from qlease.storage.encoding import ForeignHistoryError

_LOG_INTERVAL_NS: Final = 30 * SECOND
# In election timeouts. A peer campaigns more often than this until it is emptied, and then only answers.
_CONFLICT_EXPIRY_FACTOR: Final = 10

_logger = logging.getLogger(__name__)


class HistoryFilter:
    def __init__(self, member: Member) -> None:
        self._member = member
        # By peer: the time of its last conflict.
        self._foreign_peers: dict[str, int] = {}
        # The leader and term of the last append that had no conflict.
        self._checked_leader: tuple[str, int] | None = None
        self._log_ns = 0

    def accept_message(self, sender: str, message: Message) -> bool:
        """Return whether `sender` has this history, as far as is known. Raise if a majority has another."""
        member, is_append = self._member, isinstance(message, Append)
        if self._foreign_peers:
            self._foreign_peers = {peer: self._foreign_peers[peer] for peer in self.list_conflicting_peers()}
        if is_append and (sender, message.term) == self._checked_leader and sender not in self._foreign_peers:
            return True
        if isinstance(message, Append | VoteRequest | HistoryConflict):
            if not (member.history.has_conflict(message.history) or self._lacks_committed_entry(message)):
                self._foreign_peers.pop(sender, None)
                self._checked_leader = (sender, message.term) if is_append else self._checked_leader
                return not isinstance(message, HistoryConflict)
            self._record_conflict(sender)
            if isinstance(message, VoteRequest):
                member.send(sender, HistoryConflict(member.term, member.history.summarize()))
        return sender not in self._foreign_peers

    def list_conflicting_peers(self) -> list[str]:
        oldest_ns = self._member.environment.read_clock() - _CONFLICT_EXPIRY_FACTOR * self._member.election_timeout_ns
        return [peer for peer, time_ns in self._foreign_peers.items() if time_ns > oldest_ns]

    def _lacks_committed_entry(self, message: Message) -> bool:
        """Return whether a candidate would win by its term alone, although it lacks an entry that is committed here.

        In one history, that holds only for a minority with overwritten entries, which must not lead either.
        """
        if not isinstance(message, VoteRequest):
            return False
        commit = self._member.log.get_position(self._member.log.commit_index)
        return message.last_term > commit.term and (
            message.last_index <= commit.index or has_other_uncommitted_entry(message.history, commit)
        )

    def _record_conflict(self, sender: str) -> None:
        member, now_ns = self._member, self._member.environment.read_clock()
        self._foreign_peers[sender] = now_ns
        if member.has_quorum(self._foreign_peers):
            raise ForeignHistoryError(
                f"{member.name} has committed other entries than {', '.join(sorted(self._foreign_peers))}. After a "
                "forced recovery or a restore, start each replica that was not part of it with an empty directory"
            )
        if now_ns >= self._log_ns:
            self._log_ns = now_ns + _LOG_INTERVAL_NS
            _logger.error("%s ignores %s, which has committed other entries", member.name, sender)
