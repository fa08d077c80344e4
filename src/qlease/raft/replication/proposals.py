"""A leader's proposals, from submission through batching to their callbacks."""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple


class Proposal(NamedTuple):
    """A command or, if `command` is None, a read barrier. `cost` is its share of an entry's time for applying."""

    command: bytes | None
    on_applied: Callable[[object], None] | None
    on_abort: Callable[[], None] | None
    cost: float = 0


class ProposalQueue:
    """Proposals are applied in the order of submission."""

    def __init__(self) -> None:
        self.backlog_bytes = 0
        self.waiting: deque[Proposal] = deque()
        # The bytes of the first waiting command that earlier entries already hold.
        self.split_offset = 0
        self._appended: dict[int, list[Proposal]] = {}

    def add(self, proposal: Proposal) -> None:
        self.waiting.append(proposal)
        self.backlog_bytes += len(proposal.command or b"")

    def take_batch(self, index: int, max_bytes: int) -> list[bytes]:
        """Return the commands of the entry at `index`. `split_offset` is then nonzero if the last is incomplete."""
        commands: list[bytes] = []
        completed = self._appended[index] = []
        cost = 0.0
        while self.waiting:
            if (command := self.waiting[0].command) is not None:
                previous_cost, cost = cost, cost + self.waiting[0].cost
                if (commands and len(command) > max_bytes) or 0 < previous_cost < cost > 1:
                    break
                start, end = self.split_offset, self.split_offset + max_bytes
                commands.append(command[start:end])
                self.split_offset = end if end < len(command) else 0
                if self.split_offset:
                    break
                max_bytes -= len(commands[-1])
            completed.append(self.waiting.popleft())
        return commands

    def complete(self, index: int, results: list[object]) -> None:
        """Run the callbacks of the entry at `index`, whose commands gave `results`."""
        remaining_results = iter(results)
        for command, on_applied, _, _ in self._appended.pop(index, ()):
            self.backlog_bytes -= len(command or b"")
            result = None if command is None else next(remaining_results)
            if on_applied is not None:
                on_applied(result)

    def abort(self) -> None:
        """Tell every proposer that the outcome is unknown."""
        for proposals in (*self._appended.values(), self.waiting):
            for proposal in proposals:
                if proposal.on_abort is not None:
                    proposal.on_abort()
