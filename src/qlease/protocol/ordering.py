"""Keeps a delayed copy of an administrative request from undoing a later one.

The sender first reads the group's change count, and puts it in the request's `seen_change_count`. If the request's
subject has changed since, the catalog answers with `SupersededError`, and a sender that still waits starts again.
"""

import msgspec


class GetChangeCount(msgspec.Struct, frozen=True, tag=True):
    """Answered by the catalog -> int."""


class ChangeOrder(msgspec.Struct):
    """Replicated state: the number of changes, and for each subject the number of its last change."""

    count: int = 0
    last_changes: dict[str, int] = {}

    def is_superseded(self, subject: str, seen_change_count: int | None) -> bool:
        """Return whether `subject` changed after the sender read the count."""
        return seen_change_count is not None and self.last_changes.get(subject, 0) > seen_change_count

    def record_change(self, subject: str) -> None:
        self.last_changes[subject] = self.count = self.count + 1
