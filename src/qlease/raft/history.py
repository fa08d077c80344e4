"""Tells apart the two histories that a restore or a forced recovery creates from one.

Both count on from the same term and index, so only log time distinguishes their entries. In one history, a committed
index has one time, times never decrease, and a term has one first entry, committed or not.
See journal/bugs/replica-of-abandoned-history.md.
"""

from bisect import bisect_right
from typing import Final

import msgspec

from qlease.raft.log_clock import add_gap
from qlease.raft.messages import History
from qlease.storage.encoding import Position, TimeGap
from qlease.storage.replica_storage import Storage

# The index and the log time of a committed entry.
_Point = tuple[int, int]


class _TermStart(msgspec.Struct, frozen=True, array_like=True):
    """The first entry of a term. `term` is 0 if the snapshot does not store it."""

    index: int
    time_ns: int
    term: int = 0


_starts_decoder: Final = msgspec.msgpack.Decoder(list[_TermStart])


class CommittedHistory:
    """A history forks at the start of a term, after a long gap. Snapshots keep the longest gaps."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        # Of the last committed entry and the last entry.
        self._terms = 0, 0
        self._term_starts: list[_TermStart] = []
        self._encoded_term_starts = b""

    def summarize(self) -> History:
        log = self._storage.log
        commit = log.get_position(log.commit_index)
        if (terms := (commit.term, log.get_term(log.last_index))) != self._terms:
            self._terms, self._term_starts = terms, self._list_term_starts()
            self._encoded_term_starts = msgspec.msgpack.encode(self._term_starts)
        return History(commit.index, commit.time_ns, self._encoded_term_starts, commit.term)

    def has_conflict(self, peer: History) -> bool:
        """Return whether this log and that of `peer` cannot be of one history."""
        log, own, peer_starts = self._storage.log, self.summarize(), _decode_term_starts(peer)
        own_starts = {start.term: start for start in self._term_starts if start.term}
        if any(own_starts.get(start.term, start) != start for start in peer_starts):
            return True
        own_commit, peer_commit = (own.commit_index, own.commit_time_ns), (peer.commit_index, peer.commit_time_ns)
        own_points = [own_commit, *_list_committed_points(self._term_starts, own.commit_index)]
        if log.base.index <= peer.commit_index <= log.commit_index:
            own_points.append((peer.commit_index, log.get_position(peer.commit_index).time_ns))
        return any(_is_misordered(point, peer_commit) for point in own_points) or any(
            _is_misordered(point, own_commit) for point in _list_committed_points(peer_starts, peer.commit_index)
        )

    def _list_term_starts(self) -> list[_TermStart]:
        """Return the committed starts after the longest gaps, and every uncommitted start."""
        log, snapshot = self._storage.log, self._storage.snapshot_position
        gaps, previous, uncommitted_starts = snapshot.time_gaps, snapshot, []
        indices = range(log.last_index + 1)
        while (index := bisect_right(indices, previous.term, previous.index + 1, key=log.get_term)) in indices:
            previous = log.get_position(index)
            if index > log.commit_index:
                uncommitted_starts.append(_TermStart(index, previous.time_ns, previous.term))
            else:
                duration_ns = previous.time_ns - log.get_position(index - 1).time_ns
                gaps = add_gap(gaps, TimeGap(previous.time_ns, duration_ns, index, previous.term))
        return [
            _TermStart(gap.end_index, gap.end_ns, gap.end_term) for gap in gaps if gap.end_index
        ] + uncommitted_starts


def has_other_uncommitted_entry(peer: History, position: Position) -> bool:
    """Return whether `peer`, whose log reaches `position.index`, has an uncommitted entry of another term there."""
    starts = _decode_term_starts(peer)
    term = max([peer.commit_term, *(start.term for start in starts if start.index <= position.index)])
    return any(start.term for start in starts) and peer.commit_index < position.index and term != position.term


def _decode_term_starts(history: History) -> list[_TermStart]:
    return _starts_decoder.decode(history.term_starts) if history.term_starts else []


def _list_committed_points(starts: list[_TermStart], commit_index: int) -> list[_Point]:
    return [(start.index, start.time_ns) for start in starts if start.index <= commit_index]


def _is_misordered(first: _Point, second: _Point) -> bool:
    (earlier_index, earlier_ns), (later_index, later_ns) = sorted((first, second))
    return earlier_ns > later_ns or (earlier_index == later_index and earlier_ns != later_ns)
