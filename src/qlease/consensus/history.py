"""Tells apart the two histories that a restore or a forced recovery creates from one.

Both count on from the same term and index, so only log time distinguishes their entries. In one history, a committed
index has one time, and times never decrease. See journal/bug-replica-of-abandoned-history.md.
"""

from bisect import bisect_right
from typing import Final

import msgspec

from qlease.consensus.encoding import TimeGap
from qlease.consensus.log_clock import add_gap
from qlease.consensus.messages import History
from qlease.consensus.storage import Storage

# The index and the log time of a committed entry.
_Point = tuple[int, int]
_points_decoder: Final = msgspec.msgpack.Decoder(list[_Point])


class CommittedHistory:
    """A history forks at the start of a term, after a long gap. Snapshots keep the longest gaps."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._term = 0
        self._term_starts: list[_Point] = []
        self._encoded_term_starts = b""

    def summarize(self) -> History:
        log = self._storage.log
        commit = log.get_position(log.commit_index)
        if commit.term != self._term:
            self._term, self._term_starts = commit.term, self._list_term_starts()
            self._encoded_term_starts = msgspec.msgpack.encode(self._term_starts)
        return History(commit.index, commit.time_ns, self._encoded_term_starts)

    def has_conflict(self, peer: History) -> bool:
        """Return whether the entries that are committed here and in `peer` cannot be of one history."""
        log, own = self._storage.log, self.summarize()
        own_commit, peer_commit = (own.commit_index, own.commit_time_ns), (peer.commit_index, peer.commit_time_ns)
        own_points = [own_commit, *self._term_starts]
        if log.base.index <= peer.commit_index <= log.commit_index:
            own_points.append((peer.commit_index, log.get_position(peer.commit_index).time_ns))
        peer_points = _points_decoder.decode(peer.term_starts) if peer.term_starts else []
        return any(_is_misordered(point, peer_commit) for point in own_points) or any(
            _is_misordered(point, own_commit) for point in peer_points
        )

    def _list_term_starts(self) -> list[_Point]:
        log, snapshot = self._storage.log, self._storage.snapshot_position
        gaps, previous = snapshot.time_gaps, snapshot
        indices = range(log.commit_index + 1)
        while (index := bisect_right(indices, previous.term, previous.index + 1, key=log.get_term)) in indices:
            previous = log.get_position(index)
            duration_ns = previous.time_ns - log.get_position(index - 1).time_ns
            gaps = add_gap(gaps, TimeGap(previous.time_ns, duration_ns, index))
        return [(gap.end_index, gap.end_ns) for gap in gaps if gap.end_index]


def _is_misordered(first: _Point, second: _Point) -> bool:
    (earlier_index, earlier_ns), (later_index, later_ns) = sorted((first, second))
    return earlier_ns > later_ns or (earlier_index == later_index and earlier_ns != later_ns)
