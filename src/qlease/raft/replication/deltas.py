"""Lets followers adopt the leader's results of applying entries, instead of computing them again.

A *delta* is the difference between the states at two committed indices, with the record store's rows. It is neither
stored nor acknowledged. The entries remain the only source of truth: a follower applies them itself if a delta is lost
or late, and that gives the same state.
"""

from collections import deque
from typing import Final, Protocol

from qlease.model.time_units import MILLISECOND
from qlease.raft.member import Member
from qlease.raft.messages import Delta
from qlease.raft.replication.fan_out import FanOut
from qlease.storage.job_queue import NEVER

DELTA_INTERVAL_NS: Final = 250 * MILLISECOND
# A delta is sent early once its entries took this long to apply, which bounds what a new leader must apply first.
MAX_DELTA_APPLY_TIME_NS: Final = 20 * MILLISECOND
# It is also sent once they have this size, which bounds the time to build or adopt it.
MAX_DELTA_ENTRY_BYTES: Final = 1 << 20
_WAIT_NS: Final = 3 * DELTA_INTERVAL_NS


class DeltaStateMachine(Protocol):
    def track_changes(self, is_enabled: bool) -> None:
        """Start or stop noting what `create_delta` needs."""

    def create_delta(self) -> bytes:
        """Return the changes since the last call, or since `track_changes`."""

    def skip_command(self, command: bytes) -> None:
        """Take from `command` what the next `adopt_delta` needs and does not contain."""

    def adopt_delta(self, data: bytes) -> None:
        """Change the state at the start of a delta into that at its end."""


class DeltaSender:
    """Sends consecutive deltas from the leader's present state on. `base_index` is where the last one began.

    A likely successor creates one before it applies an entry itself, so that its first delta fits the others' state.
    """

    def __init__(self, member: Member, state_machine: DeltaStateMachine) -> None:
        self._member = member
        self._state_machine = state_machine
        self.base_index = self._index = member.applied_index
        self._due_ns = NEVER
        self._apply_time_ns = self._byte_count = 0
        state_machine.track_changes(True)
        member.storage.records.captured_rows = []

    def close(self) -> None:
        self._state_machine.track_changes(False)
        self._member.storage.records.captured_rows = None

    def add_entry(self, now_ns: int, byte_count: int, duration_ns: int, grace_ns: int) -> None:
        """Note that the next entry took `duration_ns` to apply. A leader that needs `grace_ns` sends fewer deltas."""
        self._due_ns = min(self._due_ns, now_ns + DELTA_INTERVAL_NS)
        self._apply_time_ns += duration_ns
        self._byte_count += byte_count
        if self._byte_count >= MAX_DELTA_ENTRY_BYTES or self._apply_time_ns >= MAX_DELTA_APPLY_TIME_NS + grace_ns // 4:
            self._due_ns = min(self._due_ns, now_ns + 1)

    def is_due(self, now_ns: int) -> bool:
        return now_ns >= self._due_ns and not self._member.applier.fragment_count

    def advance(self, now_ns: int, fan_out: FanOut) -> int:
        """Send a delta if one is due, and return the time of the next."""
        member, records = self._member, self._member.storage.records
        if self.is_due(now_ns):
            rows, records.captured_rows = records.captured_rows or [], []
            data = self._state_machine.create_delta()
            delta = Delta(member.term, self._index, member.applied_index, self._apply_time_ns, rows, data)
            fan_out.send_delta(delta)
            self.base_index, self._index = self._index, member.applied_index
            self._due_ns, self._apply_time_ns, self._byte_count = NEVER, 0, 0
        return NEVER if member.applier.fragment_count else self._due_ns


class DeltaReceiver:
    """Holds the deltas of one leader until their entries are durable here."""

    def __init__(self, member: Member, state_machine: DeltaStateMachine) -> None:
        self._member = member
        self._state_machine = state_machine
        self._deltas: deque[Delta] = deque(maxlen=32)
        self._received_ns: int | None = None

    def handle_delta(self, delta: Delta) -> None:
        self._deltas.append(delta)
        self._received_ns = self._member.environment.read_clock()

    def extend_deadline(self) -> None:
        """Give a new leader the time for its first delta."""
        if self._received_ns is not None:
            self._received_ns = self._member.environment.read_clock()

    def get_deadline_ns(self) -> int:
        """Return the time at which this follower stops waiting for a delta."""
        return NEVER if self._received_ns is None else self._received_ns + _WAIT_NS

    def adopt_delta(self) -> Delta | None:
        """Adopt and return the next delta if it begins at the present state."""
        member, deltas = self._member, self._deltas
        while deltas and deltas[0].index <= member.applied_index:
            deltas.popleft()
        if not deltas or deltas[0].base_index != member.applied_index or deltas[0].index > member.log.applicable_index:
            return None
        delta = deltas.popleft()
        for index in range(delta.base_index + 1, delta.index + 1):
            for command in member.applier.skip_entry(member.log.get_entry(index)):
                self._state_machine.skip_command(command)
        self._state_machine.adopt_delta(delta.data)
        member.storage.records.put_rows(delta.rows)
        return delta

    def is_waiting(self, now_ns: int) -> bool:
        """Return whether a delta will cover the next entry. It must follow an `adopt_delta` that returned None."""
        if now_ns >= self.get_deadline_ns():
            self._received_ns = None
        if self._received_ns is None:
            return False
        return not self._deltas or self._deltas[0].base_index == self._member.applied_index
