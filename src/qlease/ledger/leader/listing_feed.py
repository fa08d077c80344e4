"""The changes of a shard's finished programs, from which gateways keep their index by user up to date."""

from collections import OrderedDict, defaultdict
from itertools import takewhile
from typing import NamedTuple

from qlease.ledger.leader.queries import extrapolate_fidelity
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.program import Program
from qlease.model.program import ProgramStatus
from qlease.protocol.ledger_api import MAX_LISTED_PROGRAMS, ListChanges, ListingChanges, ListingCursor

# A gateway that is further behind than this many programs lists its users' programs again.
MAX_CHANGE_COUNT = 1024


class _Change(NamedTuple):
    """`program` is None once it is deleted."""

    sequence: int
    program: Program | ProgramStatus | None
    user: str | None


class ListingFeed:
    """Volatile state of the leader of `term`. It is created and read only after a read barrier."""

    def __init__(self, state: LedgerState, term: int) -> None:
        self._state = state
        self._term = term
        self._sequence = self._min_sequence = 0
        self._changes: OrderedDict[str, _Change] = OrderedDict()
        # For each finished program in memory, the heralded pairs at its last change. Nothing else of it can change.
        self._heralded_counts: dict[str, int] = {}
        state.program_store.handle_change = self._add_stored_change

    def list_changes(self, request: ListChanges) -> ListingChanges:
        unfinished: defaultdict[str | None, list[Program]] = defaultdict(list)
        for program_id, program in self._state.programs.items():
            if program.record.finished_us is None:
                unfinished[program.record.user].append(program)
                unfinished[None].append(program)
            elif self._heralded_counts.get(program_id) != (count := program.count_heralded_pairs()):
                self._heralded_counts[program_id] = count
                self._add_change(program_id, program, program.record.user)
        cursor, start = ListingCursor(self._term, self._sequence), request.cursor
        is_continued = start.term == self._term and start.sequence >= self._min_sequence
        response = ListingChanges(cursor, is_continued)
        if is_continued:
            users = set(request.indexed_users)
            for program_id, change in takewhile(lambda item: item[1].sequence > start.sequence, self._changes.items()):
                if change.program is None:
                    response.deleted_ids.append(program_id)
                elif None in users or change.user in users:
                    response.finished.append(_build_status(change.program))
        budget = MAX_LISTED_PROGRAMS
        for user in sorted(request.listing_users, key=lambda user: len(unfinished[user])):
            if (budget := budget - len(unfinished[user])) >= 0:
                response.unfinished.append((user, list(map(_build_status, unfinished[user]))))
        return response

    def _add_stored_change(self, program_id: str, status: ProgramStatus | None) -> None:
        reported_count = self._heralded_counts.pop(program_id, None)
        if status is None or status.heralded_pair_count != reported_count:
            self._add_change(program_id, status, status.user if status else None)
        elif change := self._changes.get(program_id):
            self._changes[program_id] = change._replace(program=status)

    def _add_change(self, program_id: str, program: Program | ProgramStatus | None, user: str | None) -> None:
        """Keep the newest change first."""
        self._sequence += 1
        self._changes[program_id] = _Change(self._sequence, program, user)
        self._changes.move_to_end(program_id, last=False)
        if len(self._changes) > MAX_CHANGE_COUNT:
            self._min_sequence = self._changes.popitem()[1].sequence


def _build_status(program: Program | ProgramStatus) -> ProgramStatus:
    return extrapolate_fidelity(program.build_status(include_counts=False) if isinstance(program, Program) else program)
