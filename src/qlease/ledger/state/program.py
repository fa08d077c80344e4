"""The life cycle of one program in a shard: its runs, leases and final state."""

from collections import Counter
from collections.abc import Collection
from itertools import chain, zip_longest

import msgspec

from qlease.ledger.memory import estimate_program_bytes
from qlease.ledger.state.attempts import AttemptTable, RemovedPairs
from qlease.ledger.state.executions import Executions
from qlease.ledger.state.history import History
from qlease.ledger.state.pooling import PoolLedger
from qlease.ledger.state.progress import Progress
from qlease.ledger.state.records import LiveProgramRecord, OpenPair, RunRecord
from qlease.ledger.stored.blob_store import PROGRAM_BLOB, BlobStore, is_migrated
from qlease.ledger.stored.programs import ProgramStore
from qlease.ledger.tables import pack_pair_rows
from qlease.model.graph import compute_lease_divisor
from qlease.model.placement_check import collect_hops
from qlease.model.portable_math import compute_exp
from qlease.model.program import Placement, PointRange, ProgramState, ProgramStatus
from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout
from qlease.protocol.reports import HeraldReport, Outcome, format_pair_id

# A lease is extended in steps of this fraction of the window.
LEASE_STEP_DIVISOR = 4


class Program:
    """A `LiveProgramRecord` with the views that are derived from it. `workers` hosts the devices of its placement.

    `controller` is the one among them that reports its heralds.
    """

    def __init__(
        self,
        record: LiveProgramRecord,
        blobs: BlobStore,
        layout: Layout,
        testbed: Testbed,
        program_store: ProgramStore,
        attempts: AttemptTable,
        has_controller: bool,
    ) -> None:
        self._has_controller = has_controller
        self.record = record
        self.packed = blobs.get_pieces(record.program_id, record.blobs[PROGRAM_BLOB].blob)
        self.compiled = compiled = blobs.load_tables(record.program_id, self.packed.blob)
        self._layout = layout
        self._testbed = testbed
        self._attempts = attempts
        self.controller = layout.controller
        self.executions = Executions(record, compiled, testbed)
        self.progress = Progress(record.progress, compiled, self.executions.count)
        self.memory_bytes = estimate_program_bytes(self.packed, self.progress.total_count)
        self.pool = PoolLedger(record.pool, attempts, testbed, layout) if layout.settings.is_pooling else None
        self.history = History(record, compiled, testbed, program_store)
        self.workers: list[int] = []
        self._assign_workers()

    @property
    def is_executing(self) -> bool:
        """Whether more results may follow."""
        return self.record.finished_us is None and self.record.operations_finished_us is None

    @property
    def is_sampling(self) -> bool:
        return self.record.finished_us is None and self.record.operations_finished_us is not None

    @property
    def is_fully_leased(self) -> bool:
        return self.record.rank_limit == self.progress.total_count

    @property
    def is_resuming(self) -> bool:
        """Whether the present run follows a rollback and has no result yet.

        A worker's peers usually report its failure before the shard learns of it. Those two count as one rollback.
        """
        record = self.record
        return record.run is not None and record.epoch > 0 and record.progress_us == record.runs[record.run].started_us

    @property
    def last_run(self) -> RunRecord | None:
        return next(reversed(self.record.runs.values()), None)

    @property
    def waiting_since_us(self) -> int:
        """Since when a placed program has had no run."""
        return (self.record.started_us if self.last_run is None else self.last_run.revoked_us) or 0

    def set_placement(self, placement: Placement | None, now_us: int) -> None:
        """Move the program. It must have no run."""
        self.history.store_results()
        record = self.record
        record.placement = placement
        self._assign_workers()
        if placement is not None:
            record.processors, record.state = placement.processors, "running"
            record.started_us = record.started_us or now_us

    def has_devices(self, placement: Placement | None) -> bool:
        """The catalog may place a program on added devices before the shard has committed their map."""
        neighbors = self._testbed.neighbors
        return placement is None or (
            max(placement.processors, default=0) < len(neighbors)
            and all(first < len(neighbors) and second in neighbors[first] for first, second in collect_hops(placement))
        )

    def set_devices(self, layout: Layout, testbed: Testbed) -> None:
        """Use other devices, or other workers for them. The program must have no run."""
        self.history.store_results()
        self._layout = layout
        self._testbed = self.history.testbed = testbed
        self.pool = self.pool and PoolLedger(self.record.pool, self._attempts, self._testbed, layout)
        self._assign_workers()

    def adopt_controller(self) -> None:
        self._has_controller = True
        self._assign_workers()

    def start_run(self, run: int, now_us: int, window: int) -> None:
        self.history.store_results()
        record = self.record
        record.run, record.progress_us = run, now_us
        record.runs[run] = RunRecord(record.epoch, now_us, list(self.workers))
        record.initial_commits = self.progress.pack_commits()
        record.rank_limit = 0
        self.extend_lease(window)
        record.reservation_count -= record.remote_count

    def extend_lease(self, window: int) -> bool:
        """Lease the most urgent operations, `window` ahead of the committed count. Return whether any were added."""
        record, progress = self.record, self.progress
        window = max(window // compute_lease_divisor(len(progress.successor_steps), progress.operation_count), 1)
        committed_count, max_limit = record.progress.committed_count, progress.total_count
        if self.executions.has_barriers:
            # No later execution was leased, so the commits complete one execution after another.
            max_limit = min((committed_count // progress.operation_count + 1) * progress.operation_count, max_limit)
        limit = min(committed_count + window, max_limit)
        step = min(window // LEASE_STEP_DIVISOR, max_limit - record.rank_limit)
        if limit - record.rank_limit < max(step, 1):
            return False
        record.reservation_count += progress.count_remote_ranks(limit) - progress.count_remote_ranks(record.rank_limit)
        record.rank_limit = limit
        return True

    def add_executions(self, now_us: int) -> bool:
        """Return whether the program needs another run, although every operation so far has committed."""
        if has_grown := self.executions.add_executions(now_us):
            self.progress.grow(self.executions.count)
            self.memory_bytes = estimate_program_bytes(self.packed, self.progress.total_count)
        return has_grown

    def end_run(self, now_us: int, keeps_results: bool = False) -> None:
        """Revoke the leases. Whatever is not committed is void.

        With `keeps_results`, the epoch's last page is stored only by a later sweep, or before the next run.
        """
        record = self.record
        assert record.run is not None
        run = record.runs[record.run]
        self.executions.record_interruption(has_results=record.progress_us > run.started_us)
        run.revoked_us, run.rank_limit = now_us, record.rank_limit
        if record.history.unconfirmed_count is None:
            run.finalized_us = now_us
        removed = self._attempts.remove_run(record.run)
        if self.pool is not None:
            self._finalize_pairs(removed.list_pairs() + self.pool.remove_all_pairs(), Outcome.LEASE_REVOKED, now_us)
        elif len(removed.heralds):
            self.history.add_revoked_pairs(removed.heralds, record.epoch, now_us, is_confirmed=False)
        record.run, record.initial_commits = None, b""
        record.epoch += 1
        if not keeps_results:
            self.history.store_results()

    def expire_pairs(self, overdue: RemovedPairs | None, now_us: int, timeout_us: int) -> None:
        """Finalize the pairs of overdue attempts, and the unreserved pairs that have expired."""
        if self.pool is not None:
            expired_pairs = self.pool.remove_expired_pairs(now_us, timeout_us)
            self._finalize_pairs(expired_pairs + (overdue.list_pairs() if overdue else []), Outcome.TIMEOUT, now_us)
        elif overdue is not None:
            rows = pack_pair_rows(overdue.heralds, self.record.epoch, now_us, Outcome.TIMEOUT)
            self.history.add_final_pairs(rows, [Outcome.TIMEOUT] * len(overdue.heralds))

    def list_live_pairs(self) -> list[HeraldReport]:
        run, unreserved = self.record.run, self.record.pool.pairs.values()
        return [] if run is None else self._attempts.list_live_pairs(run) + [pair.herald for pair in unreserved]

    def has_live_pair(self, expiry_us: int) -> bool:
        """Return whether a read could show a pair as live whose lifetime ended at `expiry_us` or earlier."""
        birth_us = expiry_us - self.history.testbed.lifetime_ns // 1000
        return (
            ((run := self._find_unconfirmed_run()) is not None and run.started_us <= birth_us)
            or self.history.has_unconfirmed_pair(birth_us)
            or any(pair.birth_us <= birth_us for pair in self.list_live_pairs())
        )

    def add_revoked_herald(self, herald: HeraldReport, now_us: int, witness: int | None = None) -> None:
        """Up to format 4, list a pair of a revoked run once, whether its generator or `witness` reports it first.

        The pair's entry closed with the run. Logs without a `StartTerm` show that only if the report is overdue.
        """
        record = self.record
        run, operation_count = record.runs[herald.run], self.compiled.circuit.operation_count
        pair_id = format_pair_id(record.program_id, run.epoch, operation_count, herald.key, herald.hop, herald.sequence)
        is_listed = run.witnesses.pop(pair_id, None) is not None
        if not is_listed and record.history.unconfirmed_count is not None:
            if run.finalized_us is None:
                self.history.add_final_pair(herald, run.epoch, Outcome.LEASE_REVOKED, now_us)
            else:
                self.history.add_revoked_pair(herald, run.epoch, run.finalized_us)
        elif not is_listed:
            is_overdue = now_us > herald.birth_us + self._attempts.timeout_us
            outcome = Outcome.MEMORY_LOSS if herald.is_lost else Outcome.LEASE_REVOKED
            self.history.add_final_pair(herald, run.epoch, outcome, (is_overdue and run.revoked_us) or now_us)
        if witness is not None:
            run.witnesses[pair_id] = witness

    @property
    def has_unconfirmed_states(self) -> bool:
        return bool(self.record.history.unconfirmed_count) or self._find_unconfirmed_run() is not None

    def _find_unconfirmed_run(self) -> RunRecord | None:
        """Return the last revoked run, unless the commit of its revocation is confirmed."""
        for run in reversed(self.record.runs.values()):
            if run.revoked_us is not None:
                return None if run.finalized_us else run
        return None

    def confirm_commit(self, entry_us: int, commit_us: int, is_backdating: bool) -> None:
        for run in reversed(self.record.runs.values()):
            if run.finalized_us is not None:
                break
            if run.revoked_us is not None and run.revoked_us <= entry_us:
                run.finalized_us = commit_us
        self.history.confirm_pairs(entry_us, commit_us, is_backdating)

    def finish(self, state: ProgramState, now_us: int) -> None:
        self.history.store_results()
        self.record.state, self.record.finished_us = state, now_us

    def list_final_events(self) -> list[str]:
        """Return the `ShardStatus.counters` to which this program's final state adds 1."""
        record, deadline_s = self.record, self.compiled.demand.deadline_s
        if record.finished_us is None:
            return []
        if deadline_s is None or record.state == "cancelled":
            return [f"programs_{record.state}"]
        finished_us = record.operations_finished_us
        is_met = finished_us is not None and finished_us - record.submitted_us <= deadline_s * 1e6
        return [f"programs_{record.state}", "deadlines_met" if is_met else "deadlines_missed"]

    def build_status(self, include_counts: bool = True) -> ProgramStatus:
        record, program, points = self.record, self.compiled, self.compiled.circuit.points
        outputs = {name: item.blob.section_sizes[0] for name, item in record.blobs.items() if name != PROGRAM_BLOB}
        executions, demand = self.executions, program.demand
        source_count, source_remote_count = demand.source_operation_count, demand.source_remote_operation_count
        shots, sampling_note = record.reduction or (program.shots, program.sampling_note)
        status = ProgramStatus(
            id=record.program_id,
            user=record.user,
            name=program.name,
            state=record.state,
            is_suspended=record.state == "running" and self.is_executing and record.placement is None,
            error=record.error,
            submitted_at=record.submitted_us / 1e6,
            started_at=_convert_to_seconds(record.started_us),
            operations_finished_at=_convert_to_seconds(record.operations_finished_us),
            finished_at=_convert_to_seconds(record.finished_us),
            deadline_s=program.demand.deadline_s,
            executions=executions.count,
            added_executions=executions.added_count or msgspec.UNSET,
            repeated_executions=executions.repeats or msgspec.UNSET,
            operation_count=executions.scale_total(demand.operation_count),
            remote_operation_count=executions.scale_total(demand.remote_operation_count),
            acknowledged_operation_count=record.progress.committed_count,
            acknowledged_remote_operation_count=record.remote_count,
            rollback_count=record.rollback_count,
            heralded_pair_count=self.count_heralded_pairs(),
            consumed_pair_count=record.outcome_counts[Outcome.CONSUMED],
            processors=record.processors,
            estimated_fidelity=float(f"{self._compute_fidelity():.9g}"),
            shots=shots,
            sampling_note=sampling_note,
            exhausted_shot_count=record.exhausted_shot_count,
            source_operation_count=source_count and executions.scale_total(source_count),
            source_remote_operation_count=source_remote_count and executions.scale_total(source_remote_count),
            physical_time_s=self._compute_physical_time_s(),
            counts=None,
            outputs=outputs or None,
            testbed_version=record.testbed_version,
            resumed_testbed_version=record.resumed_testbed_version,
            changed_settings=program.changed_settings,
            points=None if points is None else PointRange(points.first, points.count, points.total or points.count),
            **msgspec.structs.asdict(program.demand.options),
        )
        return status.with_counts(record.counts) if include_counts and record.counts is not None else status

    def _compute_fidelity(self) -> float:
        """Every remote operation counts, unless the sampler has committed the value of those that the shots ran."""
        if self.record.fidelity is not None:
            return self.record.fidelity
        return float(compute_exp(self.history.compute_log_fidelity() / self.executions.count))

    def _compute_physical_time_s(self) -> float | None:
        """A replica that had a migrated program in a snapshot lacks its first times, so no replica reports them."""
        times_ns = None if is_migrated(self.record.blobs) else self.record.history.physical_range_ns
        return (
            None
            if times_ns is None or self.record.operations_finished_us is None
            else (times_ns[1] - times_ns[0]) / 1e9
        )

    def _finalize_pairs(self, pairs: list[OpenPair], outcome: int, now_us: int) -> None:
        for pair in sorted(pairs):
            self.history.add_final_pair(pair.herald, self.record.epoch, outcome, now_us)

    def count_heralded_pairs(self) -> int:
        record = self.record
        live_count = 0 if record.run is None else self._attempts.count_live_pairs(record.run)
        return sum(record.outcome_counts) + live_count + len(record.pool.pairs)

    def _assign_workers(self) -> None:
        placement, layout = self.record.placement, self._layout
        if placement is None:
            self.workers = []
            return
        processors = placement.collect_processors()
        self.controller = layout.get_run_controller(processors)
        if self._has_controller:
            self.workers = sorted(layout.list_run_workers(processors))
            return
        workers, hops = {layout.processor_workers[processor] for processor in processors}, collect_hops(placement)
        workers.update(layout.link_workers[self._testbed.list_route_links(hop)[0]] for hop in hops)
        self.workers = sorted(workers)


def add_events(counters: dict[str, int], programs: Collection[Program]) -> dict[str, int]:
    """Return `counters` plus the share of `programs` in `ShardStatus.counters`."""
    totals, records = counters.copy(), [program.record for program in programs]
    if not records:
        return totals
    outcomes = list(map(sum, zip_longest(*(record.outcome_counts for record in records), fillvalue=0)))
    expired_count = outcomes[Outcome.TIMEOUT] + outcomes[Outcome.TOO_OLD]
    counts = {
        "operations": sum(record.progress.committed_count for record in records),
        "remote_operations": sum(record.remote_count for record in records),
        "reservations": sum(record.reservation_count for record in records),
        "rollbacks": sum(record.rollback_count for record in records),
        "pairs_heralded": sum(map(Program.count_heralded_pairs, programs)),
        "pairs_consumed": outcomes[Outcome.CONSUMED],
        "pairs_expired": expired_count,
        "pairs_discarded": sum(outcomes) - outcomes[Outcome.CONSUMED] - expired_count,
        **Counter(chain.from_iterable(map(Program.list_final_events, programs))),
    }
    return totals | {name: totals.get(name, 0) + count for name, count in counts.items()}


def _convert_to_seconds(time_us: int | None) -> float | None:
    return None if time_us is None else time_us / 1e6
