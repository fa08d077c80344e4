"""Fetches from the relays the heralds that a controller is late to report, so that they are listed in time for P5."""

from collections import defaultdict
from typing import Final

import numpy as np

from qlease.ledger.state.commands import ListHeralds, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.tables import REPORT_ROW
from qlease.model.ranges import add_range, list_missing_ranges
from qlease.model.time_units import MILLISECOND
from qlease.protocol.herald_copies import (
    HeraldCopy,
    HeraldQuery,
    HeraldResponse,
    HeraldStore,
    encode_detour,
    take_new_rows,
)
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.relay_choice import list_candidates
from qlease.protocol.reports import LeaderTerm
from qlease.raft.replica import Replica

QUERY_INTERVAL_NS: Final = 50 * MILLISECOND
# A herald is fetched this long before the sweep that revokes its run, which allows for several queries and a batch.
QUERY_LEAD_NS: Final = 200 * MILLISECOND
# The queries for a revoked run end after this many timeouts of the sweep. The holders push any later herald.
_QUERY_DURATION_FACTOR: Final = 4


class HeraldRecovery:
    """Lives for one term of leadership. While every controller reports in time, it sends nothing."""

    def __init__(
        self,
        environment: Environment,
        state: LedgerState,
        store: HeraldStore,
        replica: Replica,
        term: LeaderTerm,
    ) -> None:
        self._environment = environment
        self._state = state
        self._store = store
        self._replica = replica
        self._term = term
        self._query_due_us = self._sweep_us = 0
        # During a change of the cluster map, the copies may be where either layout sends them.
        self.layouts = [state.layout]
        self._query_count = 0
        # By holder, `_query_count` at its last answer that came through no follower.
        self._answered_counts: dict[str, int] = {}
        # By incarnation, the numbers of the heralds that are listed or that this term has queued.
        self._known_numbers: defaultdict[int, list[int]] = defaultdict(list)
        # By worker, its incarnation and the log time at which this leader first saw that.
        self._incarnations: dict[int, tuple[int, int]] = {}

    def send_queries(self, now_us: int, sweep_ns: int) -> None:
        """Ask for the overdue heralds, if a query is due at log time `now_us`."""
        if now_us >= self._query_due_us:
            self._query_due_us, self._sweep_us = now_us + QUERY_INTERVAL_NS // 1000, sweep_ns // 1000
            self.query_holders(now_us, (sweep_ns - QUERY_LEAD_NS) // 1000)

    def query_holders(self, now_us: int, min_age_us: int) -> bool:
        """Ask the relays of the late controllers, and return whether there are any.

        The followers take turns to forward a second query, unless the relay has just answered this leader itself.
        """
        state, name, before_us = self._state, self._environment.name, now_us - min_age_us
        queries: defaultdict[str, HeraldQuery] = defaultdict(lambda: HeraldQuery(state.shard, before_us, {}, {}))
        for worker in sorted(self._find_late_controllers(now_us, before_us)):
            for holder in set[str]().union(*(_list_holders(layout, worker) for layout in self.layouts)):
                for incarnation in state.record.workers[worker].sequences:
                    queries[holder].known_numbers[incarnation] = self._merge_numbers(worker, incarnation)
                queries[holder].settled_numbers |= state.record.workers[worker].listed_heralds
        self._query_count += 1
        followers = [item for item in state.layout.list_ledger_replicas(state.shard) if item != name]
        for holder, query in sorted(queries.items()):
            if holder == name:
                for response in self._store.answer_query(query):
                    self._propose_copies(response.copies)
                continue
            self._environment.send(holder, payload := encode_payload(Kind.HERALD_QUERY, query))
            is_reachable = self._answered_counts.get(holder) == self._query_count - 1
            if (
                followers
                and not is_reachable
                and (follower := followers[-self._query_count % len(followers)]) != holder
            ):
                self._environment.send(follower, encode_detour(holder, payload))
        return bool(queries)

    def handle_response(self, sender: str, response: HeraldResponse) -> None:
        """Answer a push with a query, which fetches the holder's other overdue copies and ends the listed ones."""
        self._propose_copies(response.copies)
        if response.is_pushed:
            first, record = response.copies[0], self._state.record
            worker, incarnation = record.workers.get(first.worker), first.incarnation
            settled = [] if worker is None else list(worker.listed_heralds.get(incarnation, ()))
            for copy in response.copies:
                if worker is None or incarnation not in worker.sequences or not copy.seen.is_continued_by(self._term):
                    add_range(settled, copy.first_number, copy.next_number)
            known_numbers, before_us = self._merge_numbers(first.worker, incarnation), record.time_us - self._sweep_us
            query = HeraldQuery(first.shard, before_us, {incarnation: known_numbers}, {incarnation: settled})
            self._environment.send(response.holder, encode_payload(Kind.HERALD_QUERY, query))
        elif sender == response.holder:
            self._answered_counts[sender] = self._query_count

    def _propose_copies(self, copies: list[HeraldCopy]) -> None:
        """Propose the unknown heralds of one incarnation's copies. They overtake a backlog of reports."""
        command = ListHeralds(copies[0].worker, copies[0].incarnation, [], b"")
        known_numbers, tables, metadata = self._merge_numbers(command.worker, command.incarnation), [], []
        # Log time can stand still in an outage. A copy that is then ahead of it is pushed or fetched again later.
        now_us = self._replica.read_log_time() // 1000
        for copy in (copy for copy in copies if copy.last_birth_us + copy.offset_us < now_us):
            ranges = list_missing_ranges(known_numbers, copy.first_number, copy.next_number)
            # After a loss of entries, the run numbers of an obsolete incarnation belong to other runs.
            if ranges and copy.seen.is_continued_by(self._term):
                command.herald_ranges += ranges
                tables.append(take_new_rows(known_numbers, copy.first_number, copy.rows))
                metadata.append((len(tables[-1]) // REPORT_ROW.itemsize, copy.offset_us, copy.max_lag_us))
        if tables:
            rows, (counts, offsets_us, lags_us) = (
                np.frombuffer(bytearray().join(tables), REPORT_ROW),
                np.array(metadata).T,
            )
            rows["time_us"] += offsets_us.repeat(counts)
            rows["age_us"] = lags_us.repeat(counts)
            command.rows = rows.tobytes()
            self._replica.propose(encode_command(command))

    def _find_late_controllers(self, now_us: int, before_us: int) -> set[int]:
        """Return those that may have old unreported heralds.

        A restarted one never closes its revoked runs, and its `complete_us` does not cover them.
        """
        workers, late_workers = self._state.record.workers, set[int]()
        lagging_workers = {index for index, worker in workers.items() if worker.complete_us < before_us}
        for index, worker in workers.items():
            if index not in self._incarnations or self._incarnations[index][0] != worker.incarnation:
                self._incarnations[index] = worker.incarnation, now_us
        for program in self._state.record.programs.values():
            for run in reversed(program.runs.values()):
                if (revoked_us := run.revoked_us or now_us) < now_us - _QUERY_DURATION_FACTOR * self._sweep_us:
                    break
                if not run.open_workers:
                    continue
                if revoked_us < now_us - QUERY_LEAD_NS // 1000:
                    late_workers.update(
                        index
                        for index in run.open_workers
                        if self._incarnations.get(index, (0, now_us))[1] >= run.started_us
                    )
                if lagging_workers and run.started_us < before_us:
                    late_workers.update(lagging_workers.intersection(run.open_workers))
        return late_workers & {
            item for layout in self.layouts for item in (layout.controller, *layout.regional_controllers)
        }

    def _merge_numbers(self, worker: int, incarnation: int) -> list[int]:
        """Add the listed heralds of `incarnation` to its known ones, and return those."""
        numbers, record = self._known_numbers[incarnation], self._state.record.workers.get(worker)
        listed = [] if record is None else record.listed_heralds.get(incarnation, [])
        for start, stop in zip(listed[::2], listed[1::2], strict=True):
            add_range(numbers, start, stop)
        return numbers


def _list_holders(layout: Layout, worker: int) -> list[str]:
    return list_candidates(layout, worker) if worker < layout.worker_count else []
