"""Turns a program's committed rows into pages, and moves full pages out of memory."""

from collections.abc import Callable
from struct import Struct

import numpy as np

from qlease.ledger.state.progress import FINISH_TIME_SHIFT
from qlease.ledger.state.records import LiveProgramRecord
from qlease.ledger.stored.condition_bits import pack_condition_bits
from qlease.ledger.stored.pages import PAGE_ROW_COUNT, Links, PairPage, ResultPage, compute_fidelities
from qlease.ledger.stored.programs import ProgramStore
from qlease.ledger.stored.result_tables import (
    RESULT_FORMAT_VERSION,
    ResultTables,
    mark_remote_results,
    pack_declared_times,
    pack_remote_times,
    pack_result_tables,
)
from qlease.ledger.tables import (
    DECLARED_TIMES_ROW,
    END_TIMES_ROW,
    HOP_ROW,
    PAIR_ROW,
    PURIFICATION_ROW,
    REMOTE_ROW,
    RESULT_ROW,
    SWAP_TIMES_ROW,
    Rows,
    Table,
    pack_columns,
    pack_pair_rows,
    read_columns,
)
from qlease.model.circuit import Gate, view_int32
from qlease.model.portable_math import sum_logs
from qlease.model.program import CompiledProgram
from qlease.model.testbed import ProgramNoise, Testbed
from qlease.protocol.program_codec import view_condition_bits
from qlease.protocol.reports import HeraldReport, Outcome

_CONSUMED = int(Outcome.CONSUMED)
_PAIR_VALUES = np.dtype(("<i8", PAIR_ROW.size // 8))

_TimePacker = Callable[[Table, ResultTables], bytes]


class History:
    """A view of `record.history`. Its result tail belongs to the latest run."""

    def __init__(
        self, record: LiveProgramRecord, program: CompiledProgram, testbed: Testbed, program_store: ProgramStore
    ) -> None:
        self._record = record
        self._program = program
        self._tail = record.history
        self.testbed = testbed
        self._program_store = program_store
        self._noise = program.demand.options.noise or ProgramNoise()
        self._coherence_ns = testbed.scale_coherence(
            self._noise.memory_coherence_ms or testbed.spec.memory_coherence_ms
        )

    def compute_log_fidelity(self) -> float:
        """Return the logarithm of the product of all remote operations' fidelities."""
        if not self._tail.remotes:
            return self._tail.stored_log_fidelity
        hops = self._read_hops(len(self._tail.hops) // HOP_ROW.size, False)
        return self._add_log_fidelities(read_columns(self._tail.remotes, REMOTE_ROW), hops)

    def list_qubit_processors(self) -> list[int]:
        """Release 0.7.0 could commit a placement with too few processors. Each other part gets a negative number."""
        if not (processors := self._record.processors):
            return []
        missing_count = len(self._program.demand.qubit_counts) - len(processors)
        return list(map((*processors, *range(-missing_count, 0)).__getitem__, self._program.parts))

    def add_results(self, results: bytes, remotes: bytes, hops: bytes, pairs: bytes) -> None:
        """Append results, and the pairs that they consume."""
        record, tail = self._record, self._tail
        tail.results += results
        record.progress.committed_count += len(results) // RESULT_ROW.itemsize
        if remotes:
            tail.remotes += remotes
            tail.hops += hops
            tail.pairs += pairs
            record.remote_count += len(remotes) // REMOTE_ROW.size
            self._count_final_pairs(_CONSUMED, len(pairs) // PAIR_ROW.size)

    def add_purifications(self, purifications: bytes, sacrificed_pairs: bytes) -> None:
        """Append the rounds of the hops of the last `add_results`, and the other pairs that those consume."""
        self._tail.purifications += purifications
        self._tail.pairs += sacrificed_pairs
        self._count_final_pairs(_CONSUMED, len(sacrificed_pairs) // PAIR_ROW.size)

    def add_final_pair(self, pair: HeraldReport, epoch: int, outcome: int, time_us: int) -> None:
        self._tail.pairs += _pack_pair(pair, epoch, outcome, time_us)
        self._count_final_pairs(outcome, 1)

    def add_final_pairs(self, rows: bytes, outcomes: list[int]) -> None:
        """Append a `PAIR_ROW` for each of `outcomes`."""
        self._tail.pairs += rows
        for outcome in set(outcomes):
            self._count_final_pairs(outcome, outcomes.count(outcome))

    def add_revoked_pair(self, pair: HeraldReport, epoch: int, finalized_us: int) -> None:
        """List a pair whose entry a client may already have read as discarded. So it is never shown as live."""
        self._insert_revoked_rows(_pack_pair(pair, epoch, Outcome.LEASE_REVOKED, max(finalized_us, pair.birth_us)))

    def add_revoked_pairs(self, heralds: Rows, epoch: int, time_us: int, is_confirmed: bool) -> None:
        """Like `add_revoked_pair` for many report rows or, unless `is_confirmed`, like `add_final_pair`."""
        times_us = np.maximum(heralds["time_us"], time_us) if is_confirmed else time_us
        rows = pack_pair_rows(heralds, epoch, times_us, Outcome.LEASE_REVOKED)
        if is_confirmed:
            self._insert_revoked_rows(rows)
        else:
            self._tail.pairs += rows
            self._count_final_pairs(Outcome.LEASE_REVOKED, len(heralds))

    def confirm_pairs(self, entry_us: int, commit_us: int, is_backdating: bool) -> None:
        """Give the pairs that became final in the entries up to `entry_us` the time of their commit.

        With `is_backdating`, for logs up to format 4, the pairs of a revoked run get the time of its revocation.
        """
        tail = self._tail
        if tail.unconfirmed_count:
            rows = np.ndarray(tail.unconfirmed_count, _PAIR_VALUES, tail.pairs, self.count_confirmed_bytes())
            times_us = rows[:, 6]
            count = len(rows) if times_us[-1] <= entry_us else int(times_us.searchsorted(entry_us, "right"))
            times_us[:count] = commit_us
            tail.unconfirmed_count -= count
            if is_backdating and self._record.epoch:
                rows = rows[:count]
                epochs = set(rows[:, 1].tolist())
                for run in self._record.runs.values():
                    if run.epoch in epochs and run.finalized_us is not None and run.finalized_us < commit_us:
                        is_revoked = rows[:, 1] == run.epoch
                        rows[is_revoked, 6] = rows[is_revoked, 5].clip(run.finalized_us, commit_us)

    def has_unconfirmed_pair(self, birth_us: int) -> bool:
        """Return whether a pair from `birth_us` or earlier waits for `confirm_pairs`."""
        return bool((read_columns(self._tail.pairs[self.count_confirmed_bytes() :], PAIR_ROW)[5] <= birth_us).any())

    def store_full_pages(self, is_final: bool = False) -> bool:
        """Return whether a page was due. The last results of an ended run always are.

        With `is_final`, a shorter page of pairs is stored too. Most of a snapshot would otherwise be such rows.
        """
        tail, row_count = self._tail, 1 if self._record.run is None else PAGE_ROW_COUNT
        if has_results := len(tail.results) >= RESULT_ROW.itemsize * row_count:
            self.store_results()
        size = PAIR_ROW.size * (PAGE_ROW_COUNT // 4 if is_final and not tail.unconfirmed_count else PAGE_ROW_COUNT)
        if has_pairs := len(tail.pairs) >= size and self.count_confirmed_bytes() >= size:
            self.store_pairs()
        return has_results or has_pairs

    def store_results(self) -> None:
        tail = self._tail
        while tail.results:
            count = self._limit_page_bytes(len(tail.results), RESULT_ROW.itemsize) // RESULT_ROW.itemsize
            tables = self._read_tables(0, count)
            page = self._build_result_page(tail.result_starts[-1], tables, 0)
            self._program_store.put_page("results", page)
            tail.result_starts.append(page.next_start)
            tail.stored_log_fidelity = self._add_log_fidelities(tables.remotes, tables.hops, page.links)
            self._extend_physical_range(tables)
            remote_count = tables.remotes.shape[1]
            del tail.results[: RESULT_ROW.itemsize * count], tail.declared_times[: DECLARED_TIMES_ROW.size * count]
            del tail.remotes[: REMOTE_ROW.size * remote_count], tail.hops[: HOP_ROW.size * tables.hops.shape[1]]
            del tail.purifications[: PURIFICATION_ROW.size * tables.hops.shape[1]]
            del tail.end_times[: END_TIMES_ROW.size * remote_count]
            del tail.swap_times[: SWAP_TIMES_ROW.size * remote_count]

    def store_pairs(self) -> None:
        tail = self._tail
        while size := self._limit_page_bytes(self.count_confirmed_bytes(), PAIR_ROW.size):
            page = self._build_pair_page(tail.pair_starts[-1], tail.pairs[:size], b"")
            self._program_store.put_page("pairs", page)
            tail.pair_starts.append(page.next_start)
            tail.pairs = tail.pairs[size:]

    def build_result_page(self, start: int) -> ResultPage:
        """Return the results from `start`, which must not be in a stored page."""
        tail = self._tail
        first, stop = start - tail.result_starts[-1], len(tail.results) // RESULT_ROW.itemsize
        tables = self._read_tables(first, stop)
        return self._build_result_page(start, tables, len(tail.remotes) // REMOTE_ROW.size - tables.remotes.shape[1])

    def _read_tables(self, first: int, stop: int) -> ResultTables:
        """Return the results of the tail from `first` to `stop`, which must begin or end it."""
        tail, circuit = self._tail, self._program.circuit
        rows = np.frombuffer(tail.results[RESULT_ROW.itemsize * first : RESULT_ROW.itemsize * stop], RESULT_ROW)
        source_operations = self._program.source_operations
        results = np.empty((9 + (source_operations is not None), len(rows)), np.int64)
        results[0], results[8] = rows["number"], rows["frame"]
        results[1] = np.frombuffer(self._record.progress.states, np.int64)[results[0]] >> FINISH_TIME_SHIFT
        results[7] = 1000 * results[1] - rows["executed_ns"]
        has_repetitions = len(self._record.progress.states) > 8 * circuit.operation_count
        operations = results[0] % circuit.operation_count if has_repetitions else results[0]
        results[2] = np.frombuffer(circuit.gates, dtype=np.uint8)[operations]
        columns = (circuit.first_qubits, circuit.second_qubits, circuit.clbits, circuit.condition_indices)
        for index, column in enumerate(columns, start=3):
            results[index] = view_int32(column)[operations]
        if source_operations is not None:
            results[9] = view_int32(source_operations)[operations]
        is_remote = mark_remote_results(results, self._program.parts)
        remotes = _read_outer_rows(tail.remotes, REMOTE_ROW, int(np.count_nonzero(is_remote)), first > 0)
        return ResultTables(results, remotes, self._read_hops(int(remotes[0].sum()), first > 0), is_remote)

    def _read_hops(self, count: int, is_suffix: bool) -> Table:
        hops = _read_outer_rows(self._tail.hops, HOP_ROW, count, is_suffix)
        if self._tail.purifications:
            return np.vstack((hops, _read_outer_rows(self._tail.purifications, PURIFICATION_ROW, count, is_suffix)))
        return hops

    def _build_result_page(self, start: int, tables: ResultTables, first_remote: int) -> ResultPage:
        """`first_remote` is the index of the first of `tables.remotes` in the tail."""
        record, tail, circuit = self._record, self._tail, self._program.circuit
        count, remote_count, conditions = len(tables.is_remote), tables.remotes.shape[1], tables.results[6]
        results, remotes, hops = pack_result_tables(tables)

        def pack_times(pack: _TimePacker, table: bytearray, row_format: Struct, first: int, count: int) -> bytes:
            rows = table[row_format.size * first : row_format.size * (first + count)]
            return pack(read_columns(rows, row_format), tables) if rows else b""

        first = start - tail.result_starts[-1]
        return ResultPage(
            program_id=record.program_id,
            operation_count=circuit.operation_count,
            links=self._describe_links(tables.hops[0]),
            first=start,
            start=start,
            next_start=start + count,
            format_version=RESULT_FORMAT_VERSION,
            epoch=record.epoch - (record.run is None and count > 0),
            coherence_ns=self._coherence_ns,
            qubit_processors=self.list_qubit_processors(),
            # The first call of `np.unique` would import `numpy.ma`, which stalls a new leader for 60 ms.
            condition_clbits={
                index: pack_condition_bits(view_condition_bits(circuit, index))
                for index in sorted(set(conditions[conditions >= 0].tolist()))
            },
            results=results,
            remotes=remotes,
            hops=hops,
            declared_times=pack_times(pack_declared_times, tail.declared_times, DECLARED_TIMES_ROW, first, count),
            end_times=pack_times(pack_remote_times, tail.end_times, END_TIMES_ROW, first_remote, remote_count),
            swap_times=pack_times(pack_remote_times, tail.swap_times, SWAP_TIMES_ROW, first_remote, remote_count),
        )

    def build_pair_page(self, start: int, live_pairs: list[HeraldReport]) -> PairPage:
        """Return the pairs from `start`, which must not be in a stored page. An unconfirmed one is still live."""
        tail, size = self._tail, self.count_confirmed_bytes()
        unconfirmed = read_columns(tail.pairs[size:], PAIR_ROW)
        unconfirmed[6:] = Outcome.LIVE
        live_rows = [_pack_pair(pair, self._record.epoch, Outcome.LIVE, 0) for pair in live_pairs]
        final_rows = tail.pairs[(start - tail.pair_starts[-1]) * PAIR_ROW.size : size]
        return self._build_pair_page(start, final_rows, b"".join([unconfirmed.T.tobytes(), *live_rows]))

    def _build_pair_page(self, start: int, final_rows: bytearray, live_rows: bytes) -> PairPage:
        record, next_start = self._record, start + len(final_rows) // PAIR_ROW.size
        pairs = read_columns(final_rows + live_rows, PAIR_ROW)
        return PairPage(
            program_id=record.program_id,
            operation_count=self._program.circuit.operation_count,
            links=self._describe_links(pairs[4]),
            first=start,
            start=start,
            next_start=next_start,
            lifetime_us=self.testbed.lifetime_ns // 1000,
            pairs=pack_columns(pairs, (2, 4, 7), time_indices=(5, 6)),
        )

    def _limit_page_bytes(self, byte_count: int, row_size: int) -> int:
        """Return how much of `byte_count` the next page takes. A reader unpacks a page in one step."""
        page_bytes = PAGE_ROW_COUNT * row_size
        return page_bytes if self._tail.has_bounded_pages and byte_count >= 2 * page_bytes else byte_count

    def _add_log_fidelities(self, remotes: Table, hops: Table, links: Links | None = None) -> float:
        """Return the logarithm of the product of these fidelities and those in the stored pages."""
        if not remotes.size:
            return self._tail.stored_log_fidelity
        fidelities = compute_fidelities(remotes, hops, links or self._describe_links(hops[0]), self._coherence_ns)
        # Releases up to 0.7.0 stored the sum with this rounding, and their replicas may be in the same group.
        return round(self._tail.stored_log_fidelity + sum_logs(fidelities), 9)

    def count_confirmed_bytes(self) -> int:
        return len(self._tail.pairs) - PAIR_ROW.size * (self._tail.unconfirmed_count or 0)

    def _insert_revoked_rows(self, rows: bytes) -> None:
        size = self.count_confirmed_bytes()
        self._tail.pairs[size:size] = rows
        self._record.outcome_counts[Outcome.LEASE_REVOKED] += len(rows) // PAIR_ROW.size

    def _count_final_pairs(self, outcome: int, count: int) -> None:
        counts = self._record.outcome_counts
        if outcome >= len(counts):
            counts += [0] * (outcome + 1 - len(counts))
        counts[outcome] += count
        if self._tail.unconfirmed_count is not None:
            self._tail.unconfirmed_count += count

    def _extend_physical_range(self, tables: ResultTables) -> None:
        """A remote operation starts when both ends are ready, and a local one its duration before its executed time."""
        tail, circuit, processors = self._tail, self._program.circuit, self._record.processors
        assert processors is not None
        executed_times_ns = tables.executed_times_ns
        first = executed_times_ns.argmin()
        operation, start_ns = int(tables.results[0, first]) % circuit.operation_count, int(executed_times_ns[first])
        part = self._program.parts[view_int32(circuit.first_qubits)[operation]]
        spec = self.testbed.processors[processors[min(part, len(processors) - 1)]]
        is_measurement = circuit.gates[operation] in (Gate.MEASURE, Gate.RESET)
        duration_ns = spec.measurement_duration_ns if is_measurement else spec.gate_duration_ns
        delays = np.frombuffer(self._program.graph.leading_delays, np.int64).reshape(-1, 2)
        start_ns -= int(next(iter(delays[delays[:, 0] == operation, 1]), duration_ns))
        if tables.remotes.size:
            start_ns = min(start_ns, 1000 * int(tables.remotes[5].min()))
        end_ns = max(1000 * int(tables.results[1].max()), int(executed_times_ns.max()))
        earlier_start_ns, earlier_end_ns = tail.physical_range_ns or (start_ns, end_ns)
        tail.physical_range_ns = min(start_ns, earlier_start_ns), max(end_ns, earlier_end_ns)

    def _describe_links(self, links: Table) -> Links:
        """A pair on a link that does not exist is never consumed, but its row is stored."""
        specs = self.testbed.links
        counts = np.bincount(links.clip(-1, len(specs)) + 1)[1 : len(specs) + 1]
        return {
            link: (*specs[link].ends, self._noise.initial_fidelity or specs[link].initial_fidelity)
            for link in np.flatnonzero(counts).tolist()
        }


def _read_outer_rows(table: bytearray, row_format: Struct, count: int, is_suffix: bool) -> Table:
    """Return the columns of the first `count` rows of `table`, or with `is_suffix` of its last."""
    start = (len(table) - count * row_format.size) * is_suffix
    return read_columns(memoryview(table)[start : start + count * row_format.size], row_format)


def _pack_pair(pair: HeraldReport, epoch: int, outcome: int, time_us: int) -> bytes:
    return PAIR_ROW.pack(pair.key, epoch, pair.hop, pair.sequence, pair.link, pair.birth_us, time_us, outcome)
