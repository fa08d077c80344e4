"""Fetches from the relays the heralds that a worker is late to report, so that they are listed within P5's limit."""

from collections import defaultdict
from collections.abc import Callable, Set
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
    HeraldStore,
    compute_retention_ns,
    decode_copies,
    encode_detour,
    take_new_rows,
)
from qlease.protocol.layout import Layout, get_worker_name
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.relay_choice import list_candidates, list_neighbors
from qlease.protocol.report_codec import decode_report
from qlease.protocol.reports import LeaderTerm, SeenHistory

QUERY_INTERVAL_NS: Final = 50 * MILLISECOND
# A herald is fetched this long before the sweep that revokes its run, which allows for several queries and a batch.
QUERY_LEAD_NS: Final = 200 * MILLISECOND


class HeraldRecovery:
    """Lives for one term of leadership. While every worker reports in time, it sends nothing."""

    def __init__(
        self,
        environment: Environment,
        state: LedgerState,
        store: HeraldStore,
        propose: Callable[[bytes], None],
        term: LeaderTerm,
    ) -> None:
        self._environment = environment
        self._state = state
        self._store = store
        self._propose = propose
        self._term = term
        self._retention_us = compute_retention_ns(state.layout.testbed) // 1000
        self._query_due_us = 0
        # The log time since which this leader has queried without interruption.
        self._active_since_us = term.time_ns // 1000
        self._shard = state.shard
        # During a change of the cluster map, the copies may be where either layout sends them.
        self.layouts = [state.layout]
        self._query_count = 0
        # By incarnation, the numbers of the heralds that are listed or that this term has queued.
        self._known_numbers: defaultdict[int, list[int]] = defaultdict(list)

    def send_queries(self, now_us: int, sweep_ns: int, silent_workers: Set[int]) -> None:
        """Ask for the overdue heralds, if a query is due at log time `now_us`."""
        if now_us >= self._query_due_us:
            if now_us - self._query_due_us > QUERY_LEAD_NS // 1000:
                self._active_since_us = now_us
            self._query_due_us = now_us + QUERY_INTERVAL_NS // 1000
            self.query_holders(now_us, (sweep_ns - QUERY_LEAD_NS) // 1000, silent_workers)

    def query_holders(self, now_us: int, min_age_us: int, silent_workers: Set[int]) -> bool:
        """Ask the late workers' relays and the shard's replicas. Return whether any worker is late.

        This leader reads its own store directly, so that no fault of the network delays those copies.
        The followers take turns to forward a second query, in case this leader does not reach a relay.
        Those of `silent_workers` that have generated or received the heralds are asked too. While there are any,
        the relays take turns to forward a third query, in case no replica reaches a holder.
        """
        state, name, before_us = self._state, self._environment.name, now_us - min_age_us
        replicas = state.layout.list_ledger_replicas(self._shard)
        numbers_by_holder: defaultdict[str, dict[int, list[int]]] = defaultdict(dict)
        for worker in sorted(self._find_late_workers(now_us, before_us)):
            numbers = {item: self._merge_numbers(worker, item) for item in state.record.workers[worker].sequences}
            for holder in set(replicas).union(*(_list_holders(item, worker, silent_workers) for item in self.layouts)):
                numbers_by_holder[holder] |= numbers
        self._query_count += 1
        groups = [[item for item in replicas if item != name], state.layout.list_relays() if silent_workers else []]
        forwarders = [group[-self._query_count % len(group)] for group in groups if group]
        for holder, numbers in sorted(numbers_by_holder.items()):
            query = HeraldQuery(self._shard, before_us, numbers, name)
            if holder == name:
                for copies in self._store.answer_query(query):
                    self._propose_copies(copies)
                continue
            self._environment.send(holder, payload := encode_payload(Kind.HERALD_QUERY, query))
            for forwarder in forwarders:
                if holder != forwarder:
                    self._environment.send(forwarder, encode_detour(holder, payload))
        return bool(numbers_by_holder)

    def store_early_report(self, payload: bytes) -> None:
        """Keep the heralds of a report that cannot be logged, because an earlier one is missing."""
        report, start = decode_report(payload), 0
        rows = np.frombuffer(report.rows, REPORT_ROW)
        header = (report.worker, report.incarnation, self._shard, SeenHistory(self._term), 0)
        for first_number, stop_number in report.herald_ranges:
            heralds, start = rows[start : start + stop_number - first_number], start + stop_number - first_number
            times_us = int(heralds["age_us"].max()), int(heralds["time_us"].max())
            self._store.add_copies([HeraldCopy(*header, *times_us, first_number, heralds.tobytes())])

    def handle_response(self, payload: bytes) -> None:
        self._propose_copies(decode_copies(payload))

    def _propose_copies(self, copies: list[HeraldCopy]) -> None:
        """Propose the unknown heralds of one incarnation's copies. They overtake a backlog of reports."""
        command = ListHeralds(copies[0].worker, copies[0].incarnation, [], b"")
        known_numbers, tables, metadata = self._merge_numbers(command.worker, command.incarnation), [], []
        for copy in copies:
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
            self._propose(encode_command(command))

    def _find_late_workers(self, now_us: int, before_us: int) -> set[int]:
        """Return the workers that may have old unreported heralds. A restarted one never closes its revoked runs."""
        workers, late_workers = self._state.record.workers, set[int]()
        lagging_workers = {index for index, worker in workers.items() if worker.complete_us < before_us}
        # An outage may have left no time to ask for the heralds of a revoked run.
        has_resumed = self._active_since_us >= now_us - self._retention_us
        for program in self._state.record.programs.values():
            for run in reversed(program.runs.values()):
                if (revoked_us := run.revoked_us or now_us) < now_us - self._retention_us and not has_resumed:
                    break
                if revoked_us < now_us - QUERY_LEAD_NS // 1000:
                    late_workers.update(run.open_workers)
                elif run.started_us < before_us:
                    late_workers.update(lagging_workers.intersection(run.open_workers))
        return late_workers

    def _merge_numbers(self, worker: int, incarnation: int) -> list[int]:
        """Add the listed heralds of `incarnation` to its known ones, and return those."""
        numbers, record = self._known_numbers[incarnation], self._state.record.workers.get(worker)
        listed = [] if record is None else record.listed_heralds.get(incarnation, [])
        for start, stop in zip(listed[::2], listed[1::2], strict=True):
            add_range(numbers, start, stop)
        return numbers


def _list_holders(layout: Layout, worker: int, silent_workers: Set[int]) -> set[str]:
    """Return the relays that have copies of the heralds of `worker`, and the silent workers that have."""
    if worker >= layout.worker_count:
        return set(layout.list_relays())
    # The remote end of an offer sends the copy of its pair.
    senders = {worker, *list_neighbors(layout, worker)}
    links = zip(layout.testbed.links, layout.generator_workers, strict=True) if silent_workers else ()
    end_workers = {layout.processor_workers[end] for ends, host in links if host == worker for end in ends}
    holders = set(map(get_worker_name, silent_workers & (senders | end_workers)))
    return holders.union(*(list_candidates(layout, sender) for sender in senders))
