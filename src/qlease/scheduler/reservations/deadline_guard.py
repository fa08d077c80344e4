"""Keeps the admitted deadlines attainable: which programs may start beside them, and which must be suspended."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from qlease.model.program import Demand
from qlease.scheduler.admission.estimate import (
    add_network_time_s,
    estimate_reserve_s,
    estimate_run_time_s,
    estimate_start_and_finish_s,
)
from qlease.scheduler.admission.sampling_deadlines import SamplingDeadlines
from qlease.scheduler.performance.footprint import Footprint, estimate_nominal_times
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.reservations.capacity import check_data_qubits
from qlease.scheduler.reservations.deadline_schedule import TOLERANCE_S, Conflict, DeadlineSchedule
from qlease.scheduler.reservations.program import Blocker, ScheduledProgram
from qlease.scheduler.reservations.reservation import Reservation, merge_data_qubits, merge_loads
from qlease.scheduler.reservations.table import ProgramTable

# A program starts beside a deadline only if it can finish, or run for this long, before it has to be suspended.
_MIN_RUN_S = 1.5

BatchKey = tuple[str, float, float]


def get_batch_key(program: ScheduledProgram) -> BatchKey:
    """The programs of one submission have equal keys."""
    return program.user, program.admitted_at_s, program.due_at_s


class DeadlineGuard:
    """Only reads `table`. A deadline that has passed at `now_s`, which is log time, is no longer protected."""

    def __init__(self, network: Network, table: ProgramTable) -> None:
        self.now_s = 0.0
        self.sampling = SamplingDeadlines(table, network.model)
        self._network = network
        self._table = table
        self._time_scale = network.testbed.spec.time_scale
        self._idle_load = Load(network)
        self._run_times_s: dict[Footprint, float] = {}
        # The reservations of the last schedule, by all that they depend on.
        self._reservations: dict[tuple[object, ...], Reservation] = {}
        self._schedule = DeadlineSchedule(network, [])
        self._batch_indexes: dict[BatchKey, int] = {}
        self._revision = (table.deadline_revision, self.sampling.revision)
        self._expires_at_s = np.inf
        # No deadline is urgent before this log time, as of this `ProgramTable.tightening_revision`.
        self._urgent_at_s, self._tightening_revision = np.inf, table.tightening_revision

    def advance_time(self, now_s: float) -> None:
        self.now_s = max(self.now_s, now_s)
        self.sampling.advance_time(now_s)

    def get_schedule(self) -> DeadlineSchedule:
        revision = (self._table.deadline_revision, self.sampling.revision)
        if self._revision != revision or self.now_s > self._expires_at_s:
            reservations = list(self._iterate_reservations())
            self._run_times_s = {key: self._run_times_s[key] for item in reservations for key in item.program_counts}
            self._schedule = self._build_schedule(reservations)
            self._batch_indexes = {get_batch_key(item.program): index for index, item in enumerate(reservations)}
            self._revision, self._tightening_revision = revision, self._table.tightening_revision
            self._urgent_at_s = self._schedule.latest_starts_s.min(initial=np.inf) - self._schedule.reaction_s
            self._expires_at_s = min((item.program.due_at_s for item in reservations), default=np.inf)
        return self._schedule

    def is_reserved(self, program: ScheduledProgram) -> bool:
        """Return whether the other deadlines allow for the present plan of `program`, which stays until it starts."""
        return program.demand.deadline_s is not None and program in self.get_schedule().indexes

    def build_reservation(self, program: ScheduledProgram, counts: Mapping[Footprint, int]) -> Reservation:
        """`counts` has the number of programs by footprint. It begins with `program`, and includes its successors."""
        network, first = self._network, next(iter(counts))
        for footprint in counts.keys() - self._run_times_s.keys():
            self._run_times_s[footprint] = estimate_run_time_s(network, footprint, self._idle_load)
        times_s = {item: add_network_time_s(network, item, self._run_times_s[item]) for item in counts}
        done_s = (1 - program.remaining_fraction) * (times_s[first] - estimate_start_and_finish_s(network))
        alone_s = sum(count * times_s[footprint] for footprint, count in counts.items()) - done_s
        reserve_s = max(estimate_reserve_s(network, footprint, alone_s) for footprint in counts)
        loads = merge_loads(first, program.remaining_fraction, counts)
        return Reservation(program, first, counts, merge_data_qubits(counts), loads, alone_s, reserve_s)

    def extend_schedule(
        self, reservations: Sequence[Reservation], added: Sequence[ScheduledProgram] = ()
    ) -> tuple[DeadlineSchedule, ScheduledProgram | None]:
        """Return the schedule with `reservations` as its last, and a reserved program that would then be late.

        The first of `reservations` may replace an earlier one of its program. `added` are the programs that
        `reservations` stand for and that the table lacks.
        """
        old, program = self.get_schedule(), reservations[0].program
        order = [index for index, item in enumerate(old.reservations) if item.program is not program]
        new = self._build_schedule([*(old.reservations[index] for index in order), *reservations], added)
        # A program that another's reservation stands for must be no later than that.
        index = self._find_index(program.sequence[0] if program.sequence else program)
        if index is not None and not added:
            order.append(index)
        is_late = new.latest_starts_s[: len(order)] < np.minimum(old.latest_starts_s[order], self.now_s) - TOLERANCE_S
        return new, next((new.reservations[index].program for index in np.flatnonzero(is_late).tolist()), None)

    def check_start(self, program: ScheduledProgram, footprint: Footprint) -> Blocker | None:
        """Return the blocker if starting `program` with `footprint` would put a deadline at risk."""
        if program.demand.deadline_s is None and not self._may_be_urgent(_MIN_RUN_S * self._time_scale):
            return None
        if not self.get_schedule().reservations:
            return None
        if self._has_deadline(program) and (blocker := self._check_reservation(program, footprint)):
            return blocker
        conflict = self.find_start_conflict(program, footprint)
        return conflict and self.describe_conflict(conflict)

    def find_start_conflict(self, program: ScheduledProgram, footprint: Footprint) -> Conflict | None:
        """Return a deadline for which `program` would be suspended soon after a start with `footprint`."""
        schedule, has_deadline = self.get_schedule(), self._has_deadline(program)
        run_s = min(_MIN_RUN_S * self._time_scale, footprint.duration_s)
        indexes = schedule.list_urgent(self.now_s + run_s)
        if has_deadline:
            key = get_batch_key(program)
            is_other = [
                schedule.is_yielding(program, index) and get_batch_key(schedule.reservations[index].program) != key
                for index in indexes
            ]
            indexes = indexes[np.array(is_other, dtype=np.bool_)]
        return schedule.find_conflict(indexes, self._table.running_load, self.now_s, footprint, has_deadline)

    def describe_conflict(self, conflict: Conflict) -> Blocker:
        name, left_s = self._network.describe_resource(conflict.resource), conflict.program.due_at_s - self.now_s
        message = f"a program that has {left_s:.3g} s to its deadline needs {name}"
        return Blocker("link", message, conflict.resource, is_deadline=True)

    def can_suspend(self, program: ScheduledProgram, claimant: ScheduledProgram, duration_s: float) -> bool:
        """Return whether `program` can wait for `duration_s`, and then have `claimant` suspended if need be."""
        if not self.is_reserved(program):
            return True
        schedule = self.get_schedule()
        index, claimant_index = schedule.indexes[program], self._find_index(claimant)
        if schedule.is_fixed[index]:
            return False
        if claimant_index is not None:
            return schedule.is_yielding(program, claimant_index)
        latest_start_s = schedule.latest_starts_s[index] - schedule.repeats_s[index]
        return bool(latest_start_s > self.now_s + schedule.reaction_s + duration_s)

    def is_urgent(self, program: ScheduledProgram) -> bool:
        """Return whether `program`, or the sequence that it is in, can wait no longer."""
        if program.demand.deadline_s is None:
            return False
        schedule = self.get_schedule()
        index = schedule.indexes.get(program.sequence[0] if program.sequence else program)
        return index is not None and bool(schedule.latest_starts_s[index] < self.now_s + schedule.reaction_s)

    def list_yielding(self, program: ScheduledProgram) -> list[ScheduledProgram]:
        """Return the running programs that may be suspended for `program`: the newest first, deadlines last."""
        schedule, index = self.get_schedule(), self._find_index(program)
        running = [] if index is None else [p for p in self._table.list_running() if schedule.is_yielding(p, index)]
        return sorted(running, key=lambda other: (other.demand.deadline_s is not None, -other.admitted_at_s))

    def find_competitor(self) -> tuple[ScheduledProgram, Conflict] | None:
        """Return the next running program to suspend: the one with the most work where a deadline is in conflict."""
        schedule = self.get_schedule()
        indexes = schedule.list_urgent(self.now_s)
        # The progress of a program is unknown until its shard reports it.
        programs = [schedule.reservations[index].program for index in indexes]
        indexes = indexes[np.array([p.is_running and p.acknowledged_count is not None for p in programs], np.bool_)]
        if (conflict := schedule.find_conflict(indexes, self._table.running_load, self.now_s)) is None:
            return None
        works_s = {
            other: other.remaining_fraction * float(footprint.work_s[footprint.resources == conflict.resource].sum())
            for other in self.list_yielding(conflict.program)
            if other.plan is not None and conflict.resource in (footprint := other.plan.footprint).resources
        }
        return (max(works_s, key=works_s.__getitem__), conflict) if works_s else None

    def estimate_nominal_s(self, demand: Demand) -> float:
        """Return the run time of `demand` without a plan."""
        return estimate_nominal_times(self._network, demand)[1] + estimate_start_and_finish_s(self._network)

    def sum_data_qubits(self, reservations: Sequence[Reservation]) -> IntArray:
        empty = np.zeros(0, np.intp)
        processors = np.concatenate([empty, *(item.data_qubits.processors for item in reservations)])
        counts = np.concatenate([empty, *(item.data_qubits.qubit_counts for item in reservations)])
        return np.bincount(processors, counts, self._network.processor_count).astype(np.intp)

    def compute_unreserved_qubits(self, program: ScheduledProgram) -> IntArray:
        """Return the data qubits that the deadlines other than that of `program` leave, whether they run or wait."""
        others = [item for item in self.get_schedule().reservations if item.program is not program]
        return (self._network.data_qubits - self.sum_data_qubits(others)).clip(min=0)

    def _build_schedule(
        self, reservations: list[Reservation], added: Sequence[ScheduledProgram] = ()
    ) -> DeadlineSchedule:
        if waits_s := self.sampling.compute_waits_s(added):
            reservations = [item._replace(sampling_wait_s=waits_s.get(item.program.id, 0.0)) for item in reservations]
        return DeadlineSchedule(self._network, reservations)

    def _may_be_urgent(self, duration_s: float) -> bool:
        """Return False if no deadline is urgent within `duration_s`. Progress and ends need no new schedule."""
        if (self._tightening_revision, self._revision[1]) != (self._table.tightening_revision, self.sampling.revision):
            self.get_schedule()
        return bool(self._urgent_at_s < self.now_s + duration_s)

    def _has_deadline(self, program: ScheduledProgram) -> bool:
        return self.now_s < program.due_at_s < np.inf

    def _check_reservation(self, program: ScheduledProgram, footprint: Footprint) -> Blocker | None:
        """A deadline cannot be suspended at will, so it must leave the earlier ones their data qubits and links."""
        schedule = self.get_schedule()
        own = schedule.reservations[schedule.indexes[program]] if program in schedule.indexes else None
        if own is not None and own.footprint is footprint:
            return None
        if blocker := check_data_qubits(footprint, self.compute_unreserved_qubits(program)):
            return blocker._replace(message=f"beside the programs with deadlines, {blocker.message}")
        # Admission checks the placement of a new program.
        if own is None and not program.is_waiting:
            return None
        counts = {footprint: 1}
        if own is not None:
            counts = {footprint if key is own.footprint else key: count for key, count in own.program_counts.items()}
        late = self.extend_schedule([self.build_reservation(program, counts)])[1]
        if late is None:
            return None
        if not len(footprint.resources):
            return Blocker("data qubits", "the processors with free data qubits are too slow for deadline_s")
        return self.describe_conflict(Conflict(late, int(footprint.resources[0])))

    def _find_index(self, program: ScheduledProgram) -> int | None:
        """Return the reservation of `program`, or one of its batch."""
        return self.get_schedule().indexes.get(program, self._batch_indexes.get(get_batch_key(program)))

    def _iterate_reservations(self) -> Iterator[Reservation]:
        """The first program of a sequence stands for all of it. Programs without a sequence are divided evenly.

        Those have no plan yet, so each counts as at least one more of the first program, and by its nominal duration.
        """
        batches: defaultdict[BatchKey, list[ScheduledProgram]] = defaultdict(list)
        for program in self._table.list_with_deadline():
            if program.due_at_s >= self.now_s:
                batches[get_batch_key(program)].append(program)
        previous, self._reservations = self._reservations, {}
        for members in batches.values():
            plans = [(member, member.plan) for member in members if member.plan is not None]
            placed = [(p, plan) for p, plan in plans if p.has_started or p in p.sequence[:1]] or plans[:1]
            assigned = {other for member, _ in placed for other in (member, *member.sequence)}
            durations_s = [self.estimate_nominal_s(member.demand) for member in members if member not in assigned]
            for member, plan in placed:
                counts = {plan.footprint: 1}
                for successor_plan in member.list_successor_plans(plan):
                    counts[successor_plan.footprint] = counts.get(successor_plan.footprint, 0) + 1
                if durations_s:
                    copy_count = np.maximum(np.array(durations_s) / self.estimate_nominal_s(member.demand), 1).sum()
                    counts[plan.footprint] += math.ceil(copy_count / len(placed))
                key = (member, *counts.items(), member.remaining_fraction, self._network.model.round_trips.revision)
                self._reservations[key] = previous.get(key) or self.build_reservation(member, counts)
                yield self._reservations[key]
