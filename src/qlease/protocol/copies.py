"""Decides whether the copies of a replicated log prove that one of them lacks no acknowledged entry.

Elections, backups, forced recovery and the diagnosis of an outage all use this rule. See journal/recovery.md.
"""

from collections.abc import Collection, Mapping
from typing import Final

import msgspec

# The term and the index of an entry. Raft orders logs by that of their last entry.
EntryId = tuple[int, int]

NO_ENTRY: Final[EntryId] = (0, 0)
# The end of a log that cannot be read.
UNKNOWN_END: Final[EntryId] = (1 << 52, 1 << 52)


class DiskCopy(msgspec.Struct, frozen=True, gc=False):
    """What the disk of one replica shows.

    `stored_end` is its most recent usable entry, in the log or detached from it. `committed` has lower bounds on the
    term and on the index of the last committed entry. `lost_end` is the most recent entry that only unusable files or
    a voter record show. If it `is_empty`, it may have acknowledged any entry.
    """

    stored_end: EntryId = NO_ENTRY
    committed: EntryId = NO_ENTRY
    lost_end: EntryId = NO_ENTRY
    is_empty: bool = False

    def contradicts(self, log_end: EntryId) -> bool:
        """Return whether a log that ends at `log_end` is older than this copy, or lacks a committed entry."""
        return log_end < self.stored_end or log_end[0] < self.committed[0] or log_end[1] < self.committed[1]

    def shows_more_than(self, log_end: EntryId) -> bool:
        return self.contradicts(log_end) or log_end < self.lost_end

    def vouches_for(self, log_end: EntryId) -> bool:
        """Return whether, as far as its disk shows, this replica has acknowledged nothing beyond `log_end`."""
        return not (self.is_empty or self.shows_more_than(log_end))


def merge_commits(*bounds: EntryId) -> EntryId:
    """Combine lower bounds on the last committed entry. Terms and indices of committed entries both increase."""
    return max(term for term, _ in bounds), max(index for _, index in bounds)


def is_majority(names: Collection[str], member_count: int) -> bool:
    return 2 * len(names) > member_count


def proves_complete(
    log_end: EntryId, copies: Mapping[str, DiskCopy], member_count: int, current_names: Collection[str] = ()
) -> bool:
    """Return whether `copies` prove that the log that ends at `log_end` has every acknowledged entry.

    A majority stored each such entry, so a majority must vouch for the log. A disk can be old without showing it.
    That majority must therefore be among `current_names`, whose disks are proven current, or else all members must
    have been compared: while at most a minority is old, one of them then shows each acknowledged entry.
    """
    vouching_names = {name for name, copy in copies.items() if copy.vouches_for(log_end)}
    if len(copies) < member_count or any(copy.contradicts(log_end) for copy in copies.values()):
        vouching_names.intersection_update(current_names)
    return is_majority(vouching_names, member_count)
