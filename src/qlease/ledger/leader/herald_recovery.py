"""Fetches from the relays the heralds that a controller is late to report, so that they are listed in time for P5.

A controller whose reports have arrived and only wait for the leader is not late. Fetching their heralds again from
each relay would slow that leader further, so it takes them from those reports instead.

Once a majority of the relays has answered, the shard has every herald up to the query, and the controller's lag ends
only the runs with an overdue pair. The same answers close the runs of a finished program whose worker never reports.
They also prove which unknown copies were never on a majority. No processor saw those, so they are never listed late.
"""

from collections import Counter, defaultdict
from collections.abc import Container
from dataclasses import dataclass, field
from typing import Final

import numpy as np

from qlease.ledger.finality import compute_timeouts
from qlease.ledger.leader.report_queue import ReportQueue
from qlease.ledger.state.commands import CloseRuns, ConfirmHeralds, ListHeralds, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.tables import REPORT_ROW
from qlease.model.ranges import add_range, list_missing_ranges
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import (
    MAX_RESPONSE_BYTES,
    PUSH_INTERVAL_NS,
    HeraldConfirmation,
    HeraldCopy,
    HeraldQuery,
    HeraldResponse,
    HeraldStore,
    encode_detour,
    take_new_rows,
)
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.quorum import count_majority
from qlease.protocol.relay_choice import list_candidates
from qlease.protocol.report_codec import ROW, decode_report
from qlease.protocol.reports import LeaderTerm
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.replica import Replica

QUERY_INTERVAL_NS: Final = 50 * MILLISECOND
# A herald is fetched this long before the sweep that revokes its run, which allows for several queries and a batch.
QUERY_LEAD_NS: Final = 200 * MILLISECOND
# The queries for a revoked run end after this many timeouts of the sweep. The holders push any later herald.
_QUERY_DURATION_FACTOR: Final = 4
# A controller that has become late is queried this many times, at `QUERY_INTERVAL_NS`.
_FIRST_QUERY_COUNT: Final = 3
# One that stays late is queried at a longer interval, because every shard may be asking the same relays, whose delay
# makes it later still. A query covers all past heralds, so each herald is in two of them before its sweep.
MIN_REPEAT_INTERVAL_NS: Final = 150 * MILLISECOND
MAX_REPEAT_INTERVAL_NS: Final = 250 * MILLISECOND
_REPEAT_INTERVAL_PER_SHARD_NS: Final = 7 * MILLISECOND
# A controller that is late again within this time counts as having stayed late.
_SCHEDULE_LIFETIME_NS: Final = SECOND
# The interval between the queries for finished programs that are past their herald deadline.
_CLOSING_INTERVAL_NS: Final = SECOND
# With this many shards, a detour goes only to a relay that has not confirmed the last query.
_MIN_CONNECTED_SHARD_COUNT: Final = 16


@dataclass(slots=True)
class _QuerySchedule:
    """The log time of a late controller's next query, and the number of its earlier ones, the last at `queried_us`.

    `confirmed_us` has each holder's latest `HeraldConfirmation.before_us`, and `proposed_us` that of a majority.
    """

    due_us: int
    incarnation: int
    query_count: int = 0
    confirmed_us: Counter[str] = field(default_factory=Counter)
    proposed_us: int = 0
    queried_us: int = 0


class HeraldRecovery:
    """Lives for one term of leadership. While every controller reports in time, it fetches nothing."""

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
        self._check_due_us = self._closing_due_us = self._sweep_us = 0
        # During a change of the cluster map, the copies may be where either layout sends them.
        self.layouts = [state.layout]
        self._holder_groups: dict[int, tuple[list[Layout], list[list[str]]]] = {}
        self._schedules: dict[int, _QuerySchedule] = {}
        # By holder and incarnation, the time before which no push is answered.
        self._answer_due_ns: dict[tuple[str, int], int] = {}
        # By holder, the latest `HeraldConfirmation.before_us`, for any controller.
        self._answered_us = Counter[str]()
        self._detour_counts: Counter[str] = Counter()
        # By incarnation, the numbers of the heralds that are listed or that this term has queued.
        self._known_numbers: defaultdict[int, list[int]] = defaultdict(list)
        # By worker, its incarnation and the log time at which this leader first saw that.
        self._incarnations: dict[int, tuple[int, int]] = {}
        # By controller: the incarnation and `WorkerRecord.complete_us` of its last queued report, and the latter up to
        # which `list_queued_heralds` has proposed its heralds.
        self._received: dict[int, tuple[int, int]] = {}
        self._extracted_us = Counter[int]()
        # By incarnation that a finished program waits for, each holder's latest `HeraldConfirmation.before_us`.
        self._closing_confirmations: dict[int, Counter[str]] = {}
        # By incarnation and holder, the latest confirmation that has a coverage.
        self._covering_confirmations: dict[int, dict[str, HeraldConfirmation]] = {}

    def record_report(self, worker: int, payload: bytes, now_us: int) -> None:
        """Note how far the heralds of `worker` are complete with this report, which the leader has queued."""
        if worker in self._list_controllers() and (report := decode_report(payload)).complete_us is not None:
            self._received[worker] = report.incarnation, min(report.complete_us + report.offset_us, now_us)

    def list_queued_heralds(self, now_us: int, sweep_ns: int, queue: ReportQueue) -> None:
        """Let the heralds of the controllers that lag only by the backlog in `queue` overtake it."""
        state, before_us = self._state, now_us - (sweep_ns - QUERY_LEAD_NS) // 1000
        for worker, (incarnation, received_us) in sorted(self._received.items()):
            if max(state.record.workers[worker].complete_us, self._extracted_us[worker]) >= min(before_us, received_us):
                continue
            self._extracted_us[worker], tables = received_us, []
            command, known_numbers = ListHeralds(worker, incarnation, [], b""), self._merge_numbers(worker, incarnation)
            for report in map(decode_report, queue.list_payloads(worker)):
                offset = 0
                for start, stop in report.herald_ranges if report.incarnation == incarnation else ():
                    command.herald_ranges += list_missing_ranges(known_numbers, start, stop)
                    rows = report.rows[offset : offset + ROW.size * (stop - start)]
                    tables.append(take_new_rows(known_numbers, start, rows))
                    offset += len(rows)
            if command.herald_ranges:
                command.rows = b"".join(tables)
                self._replica.propose(encode_command(command))
            if state.layout.protocol_version >= RELEASE_0_8_VERSION:
                self._replica.propose(encode_command(ConfirmHeralds(worker, incarnation, received_us)))

    def send_queries(self, now_us: int, sweep_ns: int) -> None:
        """Ask for the heralds of the late controllers whose query is due at log time `now_us`."""
        if now_us < self._check_due_us:
            return
        self._check_due_us, self._sweep_us = now_us + QUERY_INTERVAL_NS // 1000, sweep_ns // 1000
        for worker in sorted(self._find_late_controllers(now_us, now_us - (sweep_ns - QUERY_LEAD_NS) // 1000)):
            schedule, incarnation = self._schedules.get(worker), self._state.get_incarnation(worker)
            if schedule is None or now_us - schedule.due_us > _SCHEDULE_LIFETIME_NS // 1000:
                schedule = self._schedules[worker] = _QuerySchedule(now_us, incarnation)
            if schedule.incarnation != incarnation:
                schedule.incarnation, schedule.confirmed_us = incarnation, Counter()
            if now_us >= schedule.due_us:
                schedule.query_count += 1
                is_repeated_soon = schedule.query_count < _FIRST_QUERY_COUNT
                schedule.due_us = now_us + (0 if is_repeated_soon else self._compute_repeat_interval_ns() // 1000)
                self._query_holders(worker, now_us, schedule.query_count)
        if now_us >= self._closing_due_us and self._state.layout.protocol_version >= RELEASE_0_8_VERSION:
            self._closing_due_us = now_us + _CLOSING_INTERVAL_NS // 1000
            self._close_finished_runs(now_us)

    def query_late_controllers(self, now_us: int) -> bool:
        """Ask for every herald that a controller has not reported by `now_us`, and return whether there may be any."""
        workers = sorted(self._find_late_controllers(now_us, now_us))
        for worker in workers:
            self._query_holders(worker, now_us, 1)
        return bool(workers)

    def _close_finished_runs(self, now_us: int) -> None:
        """Propose `CloseRuns` for the open runs past their herald deadline, or query for the missing confirmations.

        A run may belong to any remembered incarnation of a controller, so each needs a majority of the relays.
        """
        state, controllers = self._state, self._list_controllers() & self._state.record.workers.keys()
        closed_runs, unconfirmed = [], set[tuple[int, int]]()
        for program in state.record.programs.values():
            if program.finished_us is None:
                continue
            if now_us <= (deadline_us := state.compute_herald_deadline_us(program.finished_us)):
                continue
            for number, run in program.runs.items():
                missing = {
                    (worker, incarnation)
                    for worker in controllers.intersection(run.open_workers)
                    for incarnation in state.record.workers[worker].sequences
                    if self._compute_majority_us(worker, self._closing_confirmations.get(incarnation, Counter()))
                    < deadline_us
                }
                unconfirmed |= missing
                if run.open_workers and not missing:
                    closed_runs.append(number)
        if closed_runs:
            self._replica.propose(encode_command(CloseRuns(closed_runs)))
        workers = {worker for worker, _ in unconfirmed}
        self._closing_confirmations = {
            incarnation: self._closing_confirmations.get(incarnation, Counter())
            for worker in workers
            for incarnation in state.record.workers[worker].sequences
        }
        for worker, incarnation in sorted(unconfirmed):
            known_numbers = {incarnation: self._merge_numbers(worker, incarnation)}
            query = HeraldQuery(state.shard, now_us, known_numbers, state.record.workers[worker].listed_heralds)
            query.confirmed_incarnation, query.term = incarnation, self._term
            self._send_query(worker, query, 1)

    def _compute_repeat_interval_ns(self) -> int:
        """A repeat is sent at the first check after its time, so this leaves out half of the time between checks."""
        interval_ns = _REPEAT_INTERVAL_PER_SHARD_NS * self._state.layout.shard_count
        return min(max(interval_ns, MIN_REPEAT_INTERVAL_NS), MAX_REPEAT_INTERVAL_NS) - QUERY_INTERVAL_NS // 2

    def _query_holders(self, worker: int, now_us: int, query_count: int) -> None:
        """Ask each relay of `worker` for all heralds up to `now_us`."""
        state, record = self._state, self._state.record.workers[worker]
        known_numbers = {incarnation: self._merge_numbers(worker, incarnation) for incarnation in record.sequences}
        push_delay_ns = PUSH_INTERVAL_NS + self._compute_repeat_interval_ns() * (query_count >= _FIRST_QUERY_COUNT)
        query = HeraldQuery(state.shard, now_us, known_numbers, record.listed_heralds, push_delay_ns)
        if state.layout.protocol_version >= RELEASE_0_8_VERSION:
            # A silent worker's incarnation is 0, and the relays confirm only one that the query lists.
            query.confirmed_incarnation, query.term = (
                record.incarnation or next(reversed(record.sequences), 0),
                self._term,
            )
            # A controller's deadline for storing a copy is at most this timeout after the birth.
            query.sealed_us = max(now_us - compute_timeouts(state.testbed, state.layout.settings).sweep_ns // 1000, 0)
        schedule, direct_holders = self._schedules.get(worker), set[str]()
        if query.term is not None and schedule is not None and state.layout.shard_count >= _MIN_CONNECTED_SHARD_COUNT:
            # All shards may be querying the same relays, and a detour costs those a second query and response.
            holders = set[str]().union(*self._list_holder_groups(worker))
            direct_holders = {name for name in holders if self._answered_us[name] >= schedule.queried_us}
            schedule.queried_us = now_us
        self._send_query(worker, query, query_count, direct_holders)

    def _send_query(
        self, worker: int, query: HeraldQuery, query_count: int, direct_holders: Container[str] = ()
    ) -> None:
        """Send `query` to each relay of `worker`, directly and through the followers in turn.

        After the first `_FIRST_QUERY_COUNT`, the queries to a relay alternate between those two ways. Those to
        `direct_holders` take no detour.
        """
        state, name = self._state, self._environment.name
        payload, is_first = encode_payload(Kind.HERALD_QUERY, query), query_count <= _FIRST_QUERY_COUNT
        followers = [item for item in state.layout.list_ledger_replicas(state.shard) if item != name]
        holders = sorted(set[str]().union(*self._list_holder_groups(worker)))
        for index, holder in enumerate(holders):
            if holder == name:
                for response in self._store.answer_query(query):
                    self._accept_response(response)
                continue
            follower = followers[-(self._detour_counts[holder] + 1) % len(followers)] if followers else holder
            has_detour = (is_first or (query_count + index) % 2 == 1) and holder not in direct_holders
            if has_detour and follower != holder:
                self._environment.send(follower, encode_detour(holder, payload))
            if is_first or not has_detour or follower == holder:
                self._environment.send(holder, payload)
            self._detour_counts[holder] += has_detour

    def handle_response(self, response: HeraldResponse) -> None:
        """Answer a push with a query, which fetches the holder's other overdue copies and ends the listed ones.

        Each push arrives through every replica, and many wait for a stalled leader. One query answers them all.
        """
        self._accept_response(response)
        if response.is_pushed:
            first, record, now_ns = response.copies[0], self._state.record, self._environment.read_clock()
            if now_ns < self._answer_due_ns.get(key := (response.holder, first.incarnation), now_ns):
                return
            self._answer_due_ns[key] = now_ns + PUSH_INTERVAL_NS // 2
            worker, incarnation = record.workers.get(first.worker), first.incarnation
            settled = [] if worker is None else list(worker.listed_heralds.get(incarnation, ()))
            for copy in response.copies:
                is_obsolete = worker is None or incarnation not in worker.sequences
                if is_obsolete or not copy.seen.is_continued_by(self._term) or self._is_unreleased(copy):
                    add_range(settled, copy.first_number, copy.next_number)
            known_numbers, before_us = self._merge_numbers(first.worker, incarnation), record.time_us - self._sweep_us
            query = HeraldQuery(first.shard, before_us, {incarnation: known_numbers}, {incarnation: settled})
            self._environment.send(response.holder, encode_payload(Kind.HERALD_QUERY, query))
        elif sum(len(copy.rows) for copy in response.copies) >= MAX_RESPONSE_BYTES and (
            schedule := self._schedules.get(response.copies[0].worker)
        ):
            # The holder may have more.
            schedule.due_us = min(schedule.due_us, self._check_due_us)

    def _accept_response(self, response: HeraldResponse) -> None:
        if response.copies:
            self._propose_copies(response.copies)
        if response.confirmation is not None:
            self._record_confirmation(response.holder, response.confirmation)

    def _record_confirmation(self, holder: str, confirmation: HeraldConfirmation) -> None:
        """The command follows those with the confirmed heralds in the log."""
        # The query of an earlier leader may have omitted heralds that it failed to commit.
        if confirmation.term != self._term:
            return
        self._answered_us[holder] = max(self._answered_us[holder], confirmation.before_us)
        if confirmation.coverage is not None:
            latest = self._covering_confirmations.setdefault(confirmation.incarnation, {})
            if confirmation.before_us >= latest.get(holder, confirmation).before_us:
                latest[holder] = confirmation
        if (confirmed_us := self._closing_confirmations.get(confirmation.incarnation)) is not None:
            confirmed_us[holder] = max(confirmed_us[holder], confirmation.before_us)
        for worker, schedule in self._schedules.items():
            if schedule.incarnation == confirmation.incarnation:
                schedule.confirmed_us[holder] = max(schedule.confirmed_us[holder], confirmation.before_us)
                before_us = self._compute_majority_us(worker, schedule.confirmed_us)
                if before_us > schedule.proposed_us:
                    schedule.proposed_us = before_us
                    self._replica.propose(encode_command(ConfirmHeralds(worker, schedule.incarnation, before_us)))

    def _is_unreleased(self, copy: HeraldCopy) -> bool:
        """Return whether a majority of the relays has proved that it never stores `copy`."""
        confirmations = self._covering_confirmations.get(copy.incarnation, {}).values()
        relay_counts = [
            item.coverage.relay_count for item in confirmations if item.coverage and item.excludes_copy(copy)
        ]
        if not relay_counts or len(relay_counts) < count_majority(max(relay_counts)):
            return False
        ranges = list_missing_ranges(
            self._merge_numbers(copy.worker, copy.incarnation), copy.first_number, copy.next_number
        )
        return list(ranges) == [(copy.first_number, copy.next_number)]

    def _compute_majority_us(self, worker: int, confirmed_us: Counter[str]) -> int:
        """Return the latest time that a majority of each group of `worker`'s relays has reached in `confirmed_us`."""
        times_us = (sorted(confirmed_us[name] for name in group) for group in self._list_holder_groups(worker))
        return min((items[-count_majority(len(items))] for items in times_us), default=0)

    def _propose_copies(self, copies: list[HeraldCopy]) -> None:
        """Propose the unknown heralds of one incarnation's copies. They overtake a backlog of reports."""
        command = ListHeralds(copies[0].worker, copies[0].incarnation, [], b"")
        known_numbers, tables, metadata = self._merge_numbers(command.worker, command.incarnation), [], []
        # Log time can stand still in an outage. A copy that is then ahead of it is pushed or fetched again later.
        now_us = self._replica.read_log_time() // 1000
        for copy in (copy for copy in copies if copy.last_birth_us + copy.offset_us < now_us):
            ranges = list_missing_ranges(known_numbers, copy.first_number, copy.next_number)
            # After a loss of entries, the run numbers of an obsolete incarnation belong to other runs.
            if ranges and copy.seen.is_continued_by(self._term) and not self._is_unreleased(copy):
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
        lagging_workers -= {index for index, (_, time_us) in self._received.items() if time_us >= before_us}
        for index, worker in workers.items():
            if index not in self._incarnations or self._incarnations[index][0] != worker.incarnation:
                self._incarnations[index] = worker.incarnation, now_us
        for program in self._state.record.programs.values():
            for age, run in enumerate(reversed(program.runs.values())):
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
                    workers_of_run = lagging_workers.intersection(run.open_workers)
                    if run.revoked_us is None or (program.operations_finished_us and not age):
                        # The run has the program's present controller, and the other workers may pause their reports.
                        workers_of_run &= {self._state.programs[program.program_id].controller}
                    late_workers.update(workers_of_run)
        return late_workers & self._list_controllers()

    def _list_controllers(self) -> set[int]:
        workers = (item for layout in self.layouts for item in (layout.controller, *layout.regional_controllers))
        return {worker for worker in workers if worker is not None}

    def _list_holder_groups(self, worker: int) -> list[list[str]]:
        """Return the relays of `worker` in each of `layouts`. Finding them takes longer than handling a response."""
        if (cached := self._holder_groups.get(worker)) is None or cached[0] is not self.layouts:
            groups = [list_candidates(layout, worker) for layout in self.layouts if worker < layout.worker_count]
            cached = self._holder_groups[worker] = self.layouts, groups
        return cached[1]

    def _merge_numbers(self, worker: int, incarnation: int) -> list[int]:
        """Add the listed heralds of `incarnation` to its known ones, and return those."""
        numbers, record = self._known_numbers[incarnation], self._state.record.workers.get(worker)
        listed = [] if record is None else record.listed_heralds.get(incarnation, [])
        for start, stop in zip(listed[::2], listed[1::2], strict=True):
            add_range(numbers, start, stop)
        return numbers
