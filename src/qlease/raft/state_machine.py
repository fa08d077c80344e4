"""The interface of a replicated state machine, and the code that feeds entries to one."""

from typing import Protocol

import msgspec

from qlease.raft.log_clock import add_gap
from qlease.storage.encoding import Entry, Position, Snapshot, TimeGap, build_newer_format_error
from qlease.storage.records.store import RecordStore


class StateMachine(Protocol):
    """Deterministic: equal entries give equal states and equal record writes on every replica."""

    def apply(self, command: bytes, time_ns: int) -> object:
        """Execute `command` at log time `time_ns`. The result goes to the proposer's callback."""

    def finish_entry(self, index: int, time_ns: int) -> None:
        """Run log-time timers. Called after the commands of every entry, including an empty one."""

    def create_snapshot(self) -> bytes | list[bytes | memoryview]:
        """Return the whole state, apart from the record store. A list has consecutive parts, which must not change."""

    def restore_snapshot(self, data: memoryview) -> None:
        """Replace the whole state."""


class Applier:
    """Applies consecutive entries and reassembles commands that span several of them."""

    def __init__(self, state_machine: StateMachine, records: RecordStore) -> None:
        self.state_machine = state_machine
        self.applied_index = 0
        self.time_gaps: tuple[TimeGap, ...] = ()
        # A service that does not read the state of a follower sets this. A storage thread then restores a transfer.
        self.restores_off_loop = False
        self._records = records
        self._fragments: list[bytes] = []
        self._term = self._time_ns = 0

    @property
    def fragment_count(self) -> int:
        """The number of applied entries that hold parts of an incomplete command."""
        return len(self._fragments)

    def create_snapshot(self, position: Position) -> Snapshot:
        """Return the state at `position`, which is that of the last applied entry."""
        partial_bytes = sum(map(len, self._fragments))
        position = msgspec.structs.replace(position, partial_bytes=partial_bytes, time_gaps=self.time_gaps)
        state = self.state_machine.create_snapshot()
        return Snapshot(position, [*self._fragments, *(state if isinstance(state, list) else [state])])

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        self.resume_after(snapshot.position, self.restore_state(snapshot))

    def restore_state(self, snapshot: Snapshot) -> bytes:
        """Restore only the state machine, and return the start of the snapshot's incomplete command."""
        state, partial_bytes = snapshot.join_state(), snapshot.position.partial_bytes
        try:
            self.state_machine.restore_snapshot(state[partial_bytes:])
        except msgspec.DecodeError as error:
            raise build_newer_format_error(f"the snapshot cannot be decoded: {error}") from error
        return bytes(state[:partial_bytes])

    def resume_after(self, position: Position, fragment: bytes) -> None:
        self.applied_index, self._term = position.index, position.term
        self._time_ns, self.time_gaps = position.time_ns, position.time_gaps
        self._fragments = [fragment] if fragment else []

    def apply_entry(self, entry: Entry) -> list[object]:
        """Apply the next entry and return the result of each command that it completes."""
        self._records.version = index = self.applied_index + 1
        try:
            results = [
                self.state_machine.apply(command, entry.time_ns) for command in self._complete_commands(index, entry)
            ]
        except msgspec.DecodeError as error:
            raise build_newer_format_error(f"log entry {index} cannot be decoded: {error}") from error
        self.state_machine.finish_entry(index, entry.time_ns)
        self.applied_index = index
        return results

    def skip_entry(self, entry: Entry) -> list[bytes]:
        """Count the next entry as applied, because a delta covers it. Return the commands that it completes."""
        self.applied_index += 1
        return self._complete_commands(self.applied_index, entry)

    def _complete_commands(self, index: int, entry: Entry) -> list[bytes]:
        if entry.term != self._term:
            self._term, self._fragments = entry.term, []
            gap = TimeGap(entry.time_ns, entry.time_ns - self._time_ns, index, entry.term)
            self.time_gaps = add_gap(self.time_gaps, gap)
        self._time_ns = entry.time_ns
        commands = entry.commands[:-1] if entry.is_partial else entry.commands
        if commands and self._fragments:
            commands = [b"".join([*self._fragments, commands[0]]), *commands[1:]]
            self._fragments = []
        if entry.is_partial:
            self._fragments.append(entry.commands[-1])
        return commands
