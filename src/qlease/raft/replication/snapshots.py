"""Decides when to snapshot, and installs snapshots that the leader sends."""

from collections.abc import Callable
from typing import Final

from qlease.raft.member import Member
from qlease.storage.encoding import Snapshot

# While a follower receives a snapshot, the leader keeps this many snapshot intervals of entries for it.
_TRANSFER_RETENTION_FACTOR: Final = 8
# Apply time makes a snapshot due only once it exceeds this multiple of the last snapshot's duration.
_MIN_APPLY_TIME_FACTOR: Final = 10
_RECENT_STATE_DIVISOR: Final = 4


class Snapshotter:
    """Keeps the snapshot file's index increasing, with at most one local snapshot in progress."""

    def __init__(self, member: Member) -> None:
        self.is_transfer_active = False
        self.is_requested = False
        self.last_duration_ns = 0
        # The time spent applying entries since the last snapshot.
        self.apply_time_ns = 0
        self._member = member
        self._index = member.storage.snapshot_position.index
        self._save_count = 0
        # The first interval depends on the member's rank, so that replicas snapshot at different times.
        members = member.membership.list_target()
        rank = members.index(member.name) if member.name in members else 0
        self._interval_bytes = member.limits.snapshot_interval_bytes * (rank + 1) // len(members)
        self._interval_ns = member.limits.snapshot_interval_ns * (rank + 1) // len(members)

    @property
    def is_installing(self) -> bool:
        return self._index > self._member.applied_index

    def is_replay_too_slow(self, applied_index: int) -> bool:
        """Return whether a follower at `applied_index` would catch up sooner from a new snapshot."""
        return self._member.estimate_lag_ns(applied_index) > self._compute_replay_limit()

    def is_recent(self, index: int) -> bool:
        """Return whether the state at `index` leaves so little to replay that a later one is not worth sending."""
        return self._member.estimate_lag_ns(index) <= self._compute_replay_limit() // _RECENT_STATE_DIVISOR

    def request_snapshot(self) -> None:
        """Replace the snapshot file soon, because it is corrupt or stale."""
        self.is_requested = True

    def is_due(self) -> bool:
        member = self._member
        if self._save_count:
            return False
        # A routine snapshot waits for the end of a long command. A requested one cannot, since the quorum may need it.
        has_grown = member.log.count_bytes(self._index, member.applied_index) > self._interval_bytes
        is_replay_slow = self.apply_time_ns > self._interval_ns
        return self.is_requested or ((has_grown or is_replay_slow) and not member.applier.fragment_count)

    def create_snapshot(self) -> None:
        member = self._member
        start_ns = member.environment.read_clock()
        snapshot = member.applier.create_snapshot(member.log.get_position(member.applied_index))
        self.last_duration_ns = member.environment.read_clock() - start_ns
        self.is_requested = False
        self._save_snapshot(snapshot, None)

    def install_snapshot(self, snapshot: Snapshot, on_installed: Callable[[], None]) -> None:
        """Adopt the leader's snapshot. The records that it covers must already be stored."""
        if snapshot.position.index > max(self._index, self._member.applied_index):
            self._save_snapshot(snapshot, on_installed)
        else:
            self._member.storage.bulk_jobs.submit(lambda: None, lambda _: on_installed())

    def _compute_replay_limit(self) -> int:
        return max(self._member.limits.max_replay_ns, _MIN_APPLY_TIME_FACTOR * self.last_duration_ns)

    def _save_snapshot(self, snapshot: Snapshot, on_saved: Callable[[], None] | None) -> None:
        member = self._member

        def restore_state() -> None:
            if snapshot.position.index <= member.applied_index:
                finish_saving()
            elif member.applier.restores_off_loop:
                member.storage.bulk_jobs.submit(lambda: member.applier.restore_state(snapshot), finish_restoring)
            else:
                finish_restoring(member.applier.restore_state(snapshot))

        def finish_restoring(fragment: bytes) -> None:
            member.applier.resume_after(snapshot.position, fragment)
            finish_saving()

        def finish_saving() -> None:
            self._save_count -= 1
            factor = _TRANSFER_RETENTION_FACTOR if self.is_transfer_active else 1
            if snapshot.position.index >= member.log.base.index:
                member.log.release_entries(snapshot.position.index, factor * member.limits.snapshot_interval_bytes)
            if on_saved is not None:
                on_saved()

        self._save_count += 1
        self._index = snapshot.position.index
        # A large state is written less often, which bounds write amplification.
        self._interval_bytes = max(member.limits.snapshot_interval_bytes, snapshot.size // 2)
        self._interval_ns = max(member.limits.snapshot_interval_ns, _MIN_APPLY_TIME_FACTOR * self.last_duration_ns)
        self.apply_time_ns = 0
        member.storage.save_snapshot(snapshot, restore_state)
