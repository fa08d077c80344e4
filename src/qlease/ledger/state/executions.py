"""The executions that a shard adds to a program after its last result. They need `RELEASE_0_8_VERSION`.

A rollback loses the waits and the queues of the remote operations that it interrupts. So a program whose data qubits
relax runs the interrupted *group* again: one execution, or all of them if they overlap. The repeat draws the random
numbers of the original, because faults hit long executions more often than short ones.

Default executions are chosen for the routes of an idle testbed. A program that got worse ones runs as many more as
its shots need. See journal/repeated-executions.md.
"""

import hashlib
import math
from typing import Final

from msgspec import UNSET, msgpack

from qlease.ledger.state.records import ExecutionRecord, LiveProgramRecord
from qlease.model.default_executions import compute_max_shots, count_executions
from qlease.model.execution_repeats import ExecutionRepeat
from qlease.model.program import MAX_TOTAL_OPERATIONS, CompiledProgram, Placement
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.ledger_api import ExecutionChanges
from qlease.protocol.pacing import DEADLINE_SAFETY_FACTOR
from qlease.protocol.reports import RandomStreams

# A program stops repeating once its repeats have had more interruptions than this plus its number of groups.
EXTRA_INTERRUPTION_COUNT: Final = 7
# Long programs that share data qubits take turns of about this length, so a longer repeat would be suspended again.
MAX_SUSPENDED_GROUP_NS: Final = 60 * SECOND


def _hash_placement(placement: Placement | None) -> bytes:
    return hashlib.blake2b(msgpack.encode(placement), digest_size=8).digest()


class Executions:
    """A view of `record.executions`."""

    def __init__(self, record: LiveProgramRecord, program: CompiledProgram, testbed: Testbed) -> None:
        self._record = record
        self._max_suspended_us = testbed.scale_host_duration(MAX_SUSPENDED_GROUP_NS) // 1000
        self._program = program
        self._has_relaxing_waits = program.has_relaxing_waits

    @property
    def added_count(self) -> int:
        return self._record.executions.added_count if self._record.executions else 0

    @property
    def count(self) -> int:
        return self._program.executions + self.added_count

    @property
    def unadmitted_count(self) -> int:
        """The added executions and, with a deadline, the pending repeats. Later deadlines must allow for both."""
        state, has_deadline = self._record.executions, self._program.demand.deadline_s is not None
        return self.added_count + (len(state.interrupted) * self._group_size if state and has_deadline else 0)

    @property
    def repeats(self) -> tuple[ExecutionRepeat, ...]:
        return tuple(self._record.executions.repeats) if self._record.executions else ()

    @property
    def has_barriers(self) -> bool:
        state = self._record.executions
        return self._program.demand.barrier_ns > 0 or (state is not UNSET and state.has_barriers)

    @property
    def _group_size(self) -> int:
        return 1 if self.has_barriers else self._program.executions

    @property
    def _point_count(self) -> int:
        points = self._program.circuit.points
        return points.count if points else 1

    def scale_total(self, total: int) -> int:
        """Return a count of the program's `Demand` with the added executions."""
        return total // self._program.executions * self.count

    def choose_seed(self, run: int, incarnation: int) -> None:
        """Call this before each run. `incarnation` is the random number of one of its workers."""
        if self._has_relaxing_waits and not (state := self._create_record()).seed:
            digest = hashlib.blake2b(f"{run} {incarnation}".encode(), digest_size=8).digest()
            state.seed = int.from_bytes(digest)

    def raise_correlation(self, shot_correlation: float) -> None:
        """Take that of a new placement. A deadline has no time for barriers between the executions that it admitted."""
        state, program = self._create_record(), self._program
        state.shot_correlation = max(state.shot_correlation, shot_correlation)
        state.has_barriers |= program.executions > 1 and program.demand.deadline_s is None

    def build_streams(self) -> RandomStreams | None:
        """An interrupted group finishes with other numbers, so that a long wait cannot recur after each rollback."""
        if not (self._has_relaxing_waits and (state := self._record.executions)):
            return None
        originals: dict[int, int | None] = {}
        for repeat in state.repeats:
            originals[repeat.replacement] = originals.get(repeat.interrupted, repeat.interrupted)
        originals |= dict.fromkeys(state.interrupted)
        first = self._find_current_group()
        originals = {execution: original for execution, original in originals.items() if execution >= first}
        return RandomStreams(state.seed, self._group_size, originals)

    def build_changes(self) -> ExecutionChanges | None:
        if not self._record.executions:
            return None
        return ExecutionChanges(self.count, self.has_barriers, self.repeats, self._record.reduction)

    def record_interruption(self, has_results: bool) -> None:
        """Take the end of the present run, which `has_results` if it has committed any."""
        record, program = self._record, self._program
        if not (self._has_relaxing_waits and (state := record.executions)):
            return
        first = self._find_current_group()
        remote_count = program.demand.remote_operation_count // program.executions * (first + self._group_size)
        if record.rank_limit <= first * program.circuit.operation_count or record.remote_count >= remote_count:
            return
        if is_new := first not in state.interrupted[-1:]:
            state.interrupted.append(first)
        if (is_new or has_results) and any(repeat.replacement == first for repeat in reversed(state.repeats)):
            state.interruption_count += 1

    def record_placement(self, placement: Placement | None) -> None:
        """Call this before `placement` replaces the program's. Resuming on the same one keeps the measured pace."""
        record = self._record
        if not (state := record.executions):
            return
        if placement is None:
            state.suspended_placement_digest = _hash_placement(record.placement)
        elif record.placement is not None or _hash_placement(placement) != state.suspended_placement_digest:
            state.placed_epoch, state.placed_remote_count = record.epoch, record.remote_count

    def record_suspension(self) -> None:
        if self._record.run is not None and (state := self._record.executions):
            state.was_suspended = True

    def add_executions(self, now_us: int) -> bool:
        """Call this once every operation has committed and the run has ended. Return whether more must run.

        If a limit prevents that, the program's `sampling_note` says so.
        """
        if not (state := self._record.executions):
            return False
        old_count = state.added_count
        repeat_limit = self._repeat_groups(state, *self._find_limit(now_us))
        growth_limit = self._add_default_executions(state, *self._find_limit(now_us, state.added_count - old_count))
        if state.added_count > old_count:
            return True
        if repeat_limit:
            self._add_note(
                f"approximate counts: a rollback changed the waits of {len(state.interrupted) * self._group_size:,} "
                f"of the executions, and repeating them exceeds {repeat_limit}"
            )
        if growth_limit:
            self._reduce_shots(state, growth_limit)
        return False

    def _create_record(self) -> ExecutionRecord:
        self._record.executions = state = self._record.executions or ExecutionRecord()
        return state

    def _count_sampled_executions(self, state: ExecutionRecord) -> int:
        return self.count - sum(repeat.count for repeat in state.repeats)

    def _repeat_groups(self, state: ExecutionRecord, max_count: int, limit: str) -> str | None:
        """Add up to `max_count` executions. Return the limit that leaves a group without a repeat, if any does."""
        size = self._group_size
        max_interruption_count = self._count_sampled_executions(state) // size
        # Whatever has suspended a program is likely to do so again, so it gets no extra tries.
        max_interruption_count += -1 if state.was_suspended else EXTRA_INTERRUPTION_COUNT
        if state.interruption_count > max_interruption_count:
            max_count, limit = 0, f"the limit of {max_interruption_count + 1:,} interrupted repeats"
        elif state.was_suspended and self._measure_busy_us() * size > self._max_suspended_us * self.count:
            max_count, limit = 0, f"the limit of {self._max_suspended_us / 1e6:g} s for a suspended program"
        for first in state.interrupted[: max_count // size]:
            state.repeats.append(ExecutionRepeat(first, self.count, size))
            state.added_count += size
        del state.interrupted[: max_count // size]
        return limit if state.interrupted else None

    def _add_default_executions(self, state: ExecutionRecord, max_count: int, limit: str) -> str | None:
        """Add up to `max_count` executions. Return the limit that leaves the shots too few, if any does."""
        program = self._program
        if not (defaults := program.demand.default_executions):
            return None
        point_count = self._point_count
        count = self._count_sampled_executions(state) // point_count
        max_count, limit = min(
            (count + max_count // point_count, limit),
            (defaults.max_count, f"the limit of {defaults.max_count:,} executions for this circuit"),
        )
        needed_count = count_executions(program.shots, state.shot_correlation)
        if (added_count := min(needed_count, max_count) - count) > 0:
            state.added_count += added_count * point_count
            state.has_barriers = True
        return limit if needed_count > max(max_count, count) else None

    def _reduce_shots(self, state: ExecutionRecord, limit: str) -> None:
        """Explicit shots are kept, so their note states the error."""
        shots, defaults, correlation = (
            self._program.shots,
            self._program.demand.default_executions,
            state.shot_correlation,
        )
        count = self._count_sampled_executions(state) // self._point_count
        reason = (
            f"the program got other routes than expected, on which {shots:,} shots need "
            f"{count_executions(shots, correlation):,} executions to have their binomial error, which exceeds {limit}"
        )
        if defaults and defaults.has_default_shots:
            shots = compute_max_shots(count, correlation)
            self._add_note(f"shots reduced to {shots:,}: {reason}", shots)
        else:
            ratio = math.sqrt(1 + (math.ceil(shots / count) - 1) * correlation)
            self._add_note(f"counts may have {ratio:.2g} times their binomial error: {reason}")

    def _find_current_group(self) -> int:
        """Return the first execution of the group that is leased next, or still runs."""
        execution = self._record.progress.committed_count // self._program.circuit.operation_count
        return execution - execution % self._group_size

    def _measure_busy_us(self, first_epoch: int = 0) -> int:
        """Return the duration of the ended runs from `first_epoch` on."""
        runs = self._record.runs.values()
        return sum(run.revoked_us - run.started_us for run in runs if run.revoked_us and run.epoch >= first_epoch)

    def _measure_placed_execution_s(self) -> float:
        """Return the time of an execution at the pace of the remote operations on the present placement."""
        state, program = self._create_record(), self._program
        if not (remote_count := self._record.remote_count - state.placed_remote_count):
            return math.inf
        execution_share = remote_count / (program.demand.remote_operation_count // program.executions)
        return self._measure_busy_us(state.placed_epoch) / 1e6 / execution_share

    def _find_limit(self, now_us: int, pending_count: int = 0) -> tuple[int, str]:
        """Return how many more executions may follow the `pending_count` that have not run, and what limits them."""
        record, program, count = self._record, self._program, self.count - pending_count
        max_count = MAX_TOTAL_OPERATIONS // program.circuit.operation_count - count
        limits = [(max_count, f"the limit of {MAX_TOTAL_OPERATIONS:,} operations")]
        if (deadline_s := program.demand.deadline_s) is not None:
            remaining_s = (deadline_s - (now_us - record.submitted_us) / 1e6) / DEADLINE_SAFETY_FACTOR
            barrier_ns = defaults.barrier_ns if (defaults := program.demand.default_executions) else 0
            execution_s = max(
                self._measure_busy_us() / count / 1e6, self._measure_placed_execution_s(), barrier_ns / 1e9, 1e-6
            )
            # The time of a few executions predicts little, so each run at most doubles their number.
            max_count = min(int((remaining_s - program.demand.sampling_cost_s) / execution_s), count)
            limits.append((max_count, f"deadline_s = {deadline_s:g}"))
        max_count, limit = min(limits)
        return max(max_count - pending_count, 0), limit

    def _add_note(self, note: str, shots: int | None = None) -> None:
        earlier_shots, earlier_note = self._record.reduction or (self._program.shots, self._program.sampling_note)
        self._record.reduction = shots or earlier_shots, f"{earlier_note}; {note}" if earlier_note else note
