"""What a disk shows of a replicated log. `quorum.proves_complete` compares such copies. See journal/recovery.md."""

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
