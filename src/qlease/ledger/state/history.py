"""Turns a program's committed rows into pages, and moves full pages out of memory."""

from struct import Struct

import numpy as np

from qlease.ledger.state.progress import FINISH_TIME_SHIFT
from qlease.ledger.state.records import FORMAT_VERSION, LiveProgramRecord
from qlease.ledger.stored.condition_bits import pack_condition_bits
from qlease.ledger.stored.pages import PAGE_ROW_COUNT, PairPage, ResultPage, compute_fidelities
from qlease.ledger.stored.programs import ProgramStore
from qlease.ledger.tables import (
    DECLARED_TIMES_ROW,
    END_TIMES_ROW,
    HOP_ROW,
    PAIR_ROW,
    REMOTE_ROW,
    RESULT_ROW,
    SWAP_TIMES_ROW,
    Rows,
    Table,
    pack_columns,
    pack_rows,
    read_columns,
)
from qlease.model.circuit import Gate, view_int32
from qlease.model.program import CompiledProgram
from qlease.model.testbed import ProgramNoise, Testbed
from qlease.protocol.program_codec import view_condition_bits
from qlease.protocol.reports import HeraldReport, Outcome

_CONSUMED = int(Outcome.CONSUMED)


class History:
    """A view of `record.history`. Its result tail always belongs to the present epoch."""

    def __init__(
        self, record: LiveProgramRecord, program: CompiledProgram, testbed: Testbed, program_store: ProgramStore
    ) -> None:
        self._record = record
        self._program = program
        self._tail = record.history
        self._testbed = testbed
        self._program_store = program_store
        self._noise = program.demand.options.noise or ProgramNoise()
        self._coherence_ns = testbed.scale_coherence(
            self._noise.memory_coherence_ms or testbed.spec.memory_coherence_ms
        )

    def compute_log_fidelity(self) -> float:
        """Return the logarithm of the product of all remote operations' fidelities."""
        if not self._tail.remotes:
            return self._tail.stored_log_fidelity
        remotes, hops = read_columns(self._tail.remotes, REMOTE_ROW), read_columns(self._tail.hops, HOP_ROW)
        fidelities = compute_fidelities(remotes, hops, self._describe_links(hops[0]), self._coherence_ns)
        # Rounding keeps replicas equal whose mathematical libraries differ in the last digit.
        return round(self._tail.stored_log_fidelity + float(np.log(fidelities).sum()), 9)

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

    def add_final_pair(self, pair: HeraldReport, epoch: int, outcome: int, time_us: int) -> None:
        self._tail.pairs += _pack_pair(pair, epoch, outcome, time_us)
        self._count_final_pairs(outcome, 1)

    def add_revoked_pair(self, pair: HeraldReport, epoch: int, finalized_us: int) -> None:
        """List a pair whose entry a client may already have read as discarded. So it is never shown as live."""
        self._insert_revoked_rows(_pack_pair(pair, epoch, Outcome.LEASE_REVOKED, max(finalized_us, pair.birth_us)))

    def add_revoked_pairs(self, heralds: Rows, epoch: int, time_us: int, is_confirmed: bool) -> None:
        """Like `add_revoked_pair` for many report rows or, unless `is_confirmed`, like `add_final_pair`."""
        times_us = np.maximum(heralds["time_us"], time_us) if is_confirmed else time_us
        identities = (heralds["key"], epoch, heralds["position"] >> 1, heralds["sequence"], heralds["link"])
        rows = pack_rows((*identities, heralds["time_us"], times_us, int(Outcome.LEASE_REVOKED)))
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
            rows = np.frombuffer(tail.pairs, "<i8", offset=self.count_confirmed_bytes()).reshape(-1, PAIR_ROW.size // 8)
            rows = rows[: rows[:, 6].searchsorted(entry_us, "right")]
            rows[:, 6] = commit_us
            tail.unconfirmed_count -= len(rows)
            if is_backdating and self._record.epoch:
                epochs = set(rows[:, 1].tolist())
                for run in self._record.runs.values():
                    if run.epoch in epochs and run.finalized_us is not None and run.finalized_us < commit_us:
                        is_revoked = rows[:, 1] == run.epoch
                        rows[is_revoked, 6] = rows[is_revoked, 5].clip(run.finalized_us, commit_us)

    def store_full_pages(self, is_final: bool = False) -> None:
        """With `is_final`, a shorter page of pairs is stored too. Most of a snapshot would otherwise be such rows."""
        pair_count = PAGE_ROW_COUNT // 4 if is_final and not self._tail.unconfirmed_count else PAGE_ROW_COUNT
        if len(self._tail.results) >= RESULT_ROW.itemsize * PAGE_ROW_COUNT:
            self.store_results()
        if self.count_confirmed_bytes() >= PAIR_ROW.size * pair_count:
            self.store_pairs()

    def store_results(self) -> None:
        tail = self._tail
        results, remotes, hops = memoryview(tail.results), memoryview(tail.remotes), memoryview(tail.hops)
        while results:
            tail.results = bytearray(results[: self._limit_page_bytes(len(results), RESULT_ROW.itemsize)])
            remote_bytes, hop_bytes = len(remotes), len(hops)
            if len(tail.results) < len(results):
                remote_bytes = REMOTE_ROW.size * self._count_remotes(np.frombuffer(tail.results, RESULT_ROW)["number"])
                hop_bytes = HOP_ROW.size * int(read_columns(bytes(remotes[:remote_bytes]), REMOTE_ROW)[0].sum())
            tail.remotes, tail.hops = bytearray(remotes[:remote_bytes]), bytearray(hops[:hop_bytes])
            results, remotes, hops = results[len(tail.results) :], remotes[remote_bytes:], hops[hop_bytes:]
            page = self.build_result_page(tail.result_starts[-1])
            self._program_store.put_page("results", page)
            tail.result_starts.append(page.next_start)
            tail.declared_times = tail.declared_times[DECLARED_TIMES_ROW.size * (page.next_start - page.first) :]
            tail.end_times = tail.end_times[END_TIMES_ROW.size * remote_bytes // REMOTE_ROW.size :]
            tail.swap_times = tail.swap_times[SWAP_TIMES_ROW.size * remote_bytes // REMOTE_ROW.size :]
            tail.stored_log_fidelity = self.compute_log_fidelity()
            self._extend_physical_range()
            tail.results, tail.remotes, tail.hops = bytearray(), bytearray(), bytearray()

    def store_pairs(self) -> None:
        tail = self._tail
        while size := self._limit_page_bytes(self.count_confirmed_bytes(), PAIR_ROW.size):
            page = self._build_pair_page(tail.pair_starts[-1], tail.pairs[:size], b"")
            self._program_store.put_page("pairs", page)
            tail.pair_starts.append(page.next_start)
            tail.pairs = tail.pairs[size:]

    def build_result_page(self, start: int) -> ResultPage:
        """Return the results from `start`, which must not be in a stored page."""
        record, tail = self._record, self._tail
        circuit, parts = self._program.circuit, np.array(self._program.parts)
        rows = np.frombuffer(tail.results[RESULT_ROW.itemsize * (start - tail.result_starts[-1]) :], RESULT_ROW)
        numbers = rows["number"]
        operations = numbers % circuit.operation_count
        columns = (circuit.first_qubits, circuit.second_qubits, circuit.clbits, circuit.condition_indices)
        first, second, clbits, conditions = (view_int32(column)[operations] for column in columns)
        gates = np.frombuffer(circuit.gates, dtype=np.uint8)[operations]
        finish_times_us = self._get_finish_times(numbers)
        lags_ns = 1000 * finish_times_us - rows["executed_ns"]
        results = np.stack((numbers, finish_times_us, gates, first, second, clbits, conditions, lags_ns, rows["frame"]))
        if (source_operations := self._program.source_operations) is not None:
            results = np.vstack((results, view_int32(source_operations)[operations]))
        remote_count = self._count_remotes(numbers)
        remotes = read_columns(tail.remotes[len(tail.remotes) - remote_count * REMOTE_ROW.size :], REMOTE_ROW)
        hops = read_columns(tail.hops[len(tail.hops) - int(remotes[0].sum()) * HOP_ROW.size :], HOP_ROW)
        first_remote = len(tail.remotes) // REMOTE_ROW.size - remote_count
        return ResultPage(
            program_id=record.program_id,
            operation_count=circuit.operation_count,
            links=self._describe_links(hops[0]),
            first=start,
            start=start,
            next_start=start + len(numbers),
            format_version=FORMAT_VERSION,
            epoch=record.epoch,
            coherence_ns=self._coherence_ns,
            qubit_processors=np.array(record.processors)[parts].tolist() if record.processors else [],
            # The first call of `np.unique` would import `numpy.ma`, which stalls a new leader for 60 ms.
            condition_clbits={
                index: pack_condition_bits(view_condition_bits(circuit, index))
                for index in sorted(set(conditions[conditions >= 0].tolist()))
            },
            results=pack_columns(results),
            remotes=pack_columns(remotes),
            hops=pack_columns(hops),
            declared_times=_pack_times(
                tail.declared_times, DECLARED_TIMES_ROW, start - tail.result_starts[-1], len(numbers)
            ),
            end_times=_pack_times(tail.end_times, END_TIMES_ROW, first_remote, remote_count),
            swap_times=_pack_times(tail.swap_times, SWAP_TIMES_ROW, first_remote, remote_count),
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
            lifetime_us=self._testbed.lifetime_ns // 1000,
            pairs=pack_columns(pairs),
        )

    def _limit_page_bytes(self, byte_count: int, row_size: int) -> int:
        """Return how much of `byte_count` the next page takes. A reader unpacks a page in one step."""
        page_bytes = PAGE_ROW_COUNT * row_size
        return page_bytes if self._tail.has_bounded_pages and byte_count >= 2 * page_bytes else byte_count

    def _count_remotes(self, numbers: Table) -> int:
        circuit, parts = self._program.circuit, np.array(self._program.parts)
        operations = numbers % circuit.operation_count
        first, second = view_int32(circuit.first_qubits)[operations], view_int32(circuit.second_qubits)[operations]
        return int(np.count_nonzero((second >= 0) & (parts[first] != parts[second])))

    def _get_finish_times(self, numbers: Table) -> Table:
        return np.frombuffer(self._record.progress.states, np.int64)[numbers] >> FINISH_TIME_SHIFT

    def count_confirmed_bytes(self) -> int:
        return len(self._tail.pairs) - PAIR_ROW.size * (self._tail.unconfirmed_count or 0)

    def _insert_revoked_rows(self, rows: bytes) -> None:
        size = self.count_confirmed_bytes()
        self._tail.pairs[size:size] = rows
        self._record.outcome_counts[Outcome.LEASE_REVOKED] += len(rows) // PAIR_ROW.size

    def _count_final_pairs(self, outcome: int, count: int) -> None:
        self._record.outcome_counts[outcome] += count
        if self._tail.unconfirmed_count is not None:
            self._tail.unconfirmed_count += count

    def _extend_physical_range(self) -> None:
        """A remote operation starts when both ends are ready, and a local one its duration before its executed time."""
        tail, circuit, processors = self._tail, self._program.circuit, self._record.processors
        assert processors is not None
        rows = np.frombuffer(tail.results, RESULT_ROW)
        number, _, start_ns = rows[rows["executed_ns"].argmin()].item()
        operation = number % circuit.operation_count
        spec = self._testbed.processors[processors[self._program.parts[view_int32(circuit.first_qubits)[operation]]]]
        is_measurement = circuit.gates[operation] in (Gate.MEASURE, Gate.RESET)
        duration_ns = spec.measurement_duration_ns if is_measurement else spec.gate_duration_ns
        delays = np.frombuffer(self._program.graph.leading_delays, np.int64).reshape(-1, 2)
        start_ns -= int(next(iter(delays[delays[:, 0] == operation, 1]), duration_ns))
        if tail.remotes:
            start_ns = min(start_ns, 1000 * int(np.frombuffer(tail.remotes, "<i8")[5 :: REMOTE_ROW.size // 8].min()))
        end_ns = max(1000 * int(self._get_finish_times(rows["number"]).max()), int(rows["executed_ns"].max()))
        earlier_start_ns, earlier_end_ns = tail.physical_range_ns or (start_ns, end_ns)
        tail.physical_range_ns = min(start_ns, earlier_start_ns), max(end_ns, earlier_end_ns)

    def _describe_links(self, links: Table) -> dict[int, tuple[int, int, float]]:
        specs = self._testbed.links
        return {
            link: (*specs[link].ends, self._noise.initial_fidelity or specs[link].initial_fidelity)
            for link in np.flatnonzero(np.bincount(links)).tolist()
        }


def _pack_times(table: bytearray, row_format: Struct, first: int, count: int) -> bytes:
    """Return `count` rows from `first` as a packed table, or no bytes if the workers reported none."""
    rows = table[row_format.size * first : row_format.size * (first + count)]
    return pack_columns(read_columns(rows, row_format)) if rows else b""


def _pack_pair(pair: HeraldReport, epoch: int, outcome: int, time_us: int) -> bytes:
    return PAIR_ROW.pack(pair.key, epoch, pair.hop, pair.sequence, pair.link, pair.birth_us, time_us, outcome)
