"""The scheduling cycle, through which every program starts: sort, filter, preempt, bind.

`shares` gives the order, `capacity` and the `deadline_guard` the filters, and `preemption` the programs to suspend.
A program that cannot start never holds back those behind it, except through a reservation in `backfill`.
"""

import functools
import itertools
import math
from collections.abc import Callable, Iterator

import numpy as np

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Placement
from qlease.model.steps import Steps
from qlease.scheduler.admission.batch_planner import BatchPlanner, SequencePlans
from qlease.scheduler.admission.quota_gate import QuotaGate
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.placement.approximation import approximate_placement
from qlease.scheduler.placement.confinement import describe_qubit_shortage
from qlease.scheduler.placement.planner import (
    Plan,
    has_usable_routes,
    is_costly_to_plan,
    measure_placement,
    plan_program,
)
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.backfill import ReservationTable
from qlease.scheduler.reservations.capacity import Capacity, check_data_qubits
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard, get_batch_key
from qlease.scheduler.reservations.preemption import (
    TIME_SLICE_S,
    Preemptor,
    add_data_qubits,
    record_preemption,
    select_qubit_holders,
)
from qlease.scheduler.reservations.priority_offset import PriorityOffsetReview
from qlease.scheduler.reservations.program import Blocker, ScheduledProgram, State
from qlease.scheduler.reservations.shares import FairShare
from qlease.scheduler.reservations.table import ProgramTable

# Soft limits do not apply to a user's short programs until they last as long together as this many of the longest. On
# a large testbed the number is this share of `max_running_programs`.
_MIN_INTERACTIVE_COUNT = 8
_INTERACTIVE_SHARE = 0.02
_REPLAN_INTERVAL_S = 1.0
# While no further program can start, the waiting ones are examined only this often, or after a short one has arrived.
_REVIEW_INTERVAL_S = 0.2
# A cycle starts no further costly plan after this time, until it has reviewed the other programs.
_MAX_COSTLY_RUN_S = 0.2
_BATCH_BLOCKER = Blocker("queue", "another program of the batch is running, and would change this one's noise")


class Dispatcher:
    """Adds, starts, suspends and removes the programs of `table`. It calls `on_change` after a change of placement."""

    def __init__(
        self,
        network: Network,
        policy: PlacementPolicy,
        table: ProgramTable,
        on_change: Callable[[ScheduledProgram], None],
        get_affinity_hop_counts: Callable[[str], IntArray | None] = lambda program_id: None,
    ) -> None:
        self.network = network
        self.policy = policy
        self.table = table
        self.capacity = Capacity(network, table)
        self.deadlines = DeadlineGuard(network, table)
        self.batches = BatchPlanner(network, policy, table, self.capacity, self.deadlines, get_affinity_hop_counts)
        self.shares = FairShare(network, table, self.capacity)
        self.reservations = ReservationTable(network, table, self.shares, self.deadlines)
        self.quota_gate = QuotaGate(table)
        self.priority_offsets = PriorityOffsetReview(network, table, self.shares, on_change)
        self.max_interactive_count = max(_MIN_INTERACTIVE_COUNT, _INTERACTIVE_SHARE * self.capacity.max_running_count)
        # A program that is not pinned gets these only if it fits nowhere else.
        self.avoided_processors: list[int] = []
        # The results of `restore_plan` that await `refine_plan`.
        self.approximate_plans: list[tuple[ScheduledProgram, Plan]] = []
        self._has_updated_testbed = False
        self._next_review_at_s = 0.0
        self._on_change = on_change
        self._get_affinity_hop_counts = get_affinity_hop_counts
        self._time_scale = network.testbed.spec.time_scale
        self._preemptor = Preemptor(network, table, self.shares, self.deadlines)

    def advance_time(self, now_s: float) -> None:
        self.deadlines.advance_time(now_s)
        self.shares.now_s = self.deadlines.now_s

    def add_program(self, program: ScheduledProgram, state: State = State.QUEUED) -> None:
        """Add a new program, or one that an earlier leader has left in `state`."""
        program.waiting_since_s = program.admitted_at_s
        self.advance_time(program.admitted_at_s)
        self._set_state(program, state, program.plan)
        if program.blocker is not None and self.is_interactive(program):
            self._next_review_at_s = 0.0

    def restore_plan(self, program: ScheduledProgram, placement: Placement) -> Steps[Plan]:
        """Return the plan of an earlier `placement`. Measuring a wide one takes too long to delay other decisions."""
        if not is_costly_to_plan(program.demand):
            return (yield from measure_placement(self.network, program.demand, placement))
        yield
        self.approximate_plans.append((program, plan := approximate_placement(self.network, program.demand, placement)))
        return plan

    def refine_plan(self, program: ScheduledProgram, approximate: Plan) -> Steps[None]:
        """Replace `approximate` by its measured plan, wherever `program` still has it."""
        if self.table.programs.get(program.id) is not program:
            return
        plan = yield from measure_placement(self.network, program.demand, approximate.placement)
        if program.fixed_plan is approximate:
            program.fixed_plan = plan
        if program.plan is approximate and self.table.programs.get(program.id) is program:
            self.table.refine_plan(program, plan)
            self.shares.update_program(program)
            if self._has_updated_testbed and not has_usable_routes(self.network, program.demand, plan.placement):
                if program.is_running:
                    self._suspend_program(program, None, self.deadlines.now_s)
                else:
                    self.table.set_plan(program, None)

    def remove_program(self, program: ScheduledProgram, *, is_charged: bool = True) -> None:
        if program.is_running:
            self._preemptor.released_at_s = self.deadlines.now_s
        self.quota_gate.remove_program(program)
        self._set_state(
            program, State.FINISHED if program.has_started and is_charged else State.WITHDRAWN, program.plan
        )
        if program.demand.deadline_s is not None:
            # An outdated tentative plan must not become the reservation of the remaining batch.
            for other in self._list_unassigned():
                if other.plan is not None and get_batch_key(other) == get_batch_key(program):
                    self.table.set_plan(other, None)
                    other.next_attempt_at_s = 0.0

    def bind_program(self, program: ScheduledProgram, plan: Plan, now_s: float) -> None:
        program.start_acknowledged_count = program.acknowledged_count or 0
        program.is_light = self._goes_first(program)
        program.blocker, program.started_at_s = None, now_s
        if program.waiting_since_s > -math.inf:
            program.slice_started_at_s = now_s
        self._set_state(program, State.RUNNING, plan)
        program.delay_allowance_ns = self.priority_offsets.compute_offset_ns(program, plan.footprint)
        self._on_change(program)

    def restart_program(self, program: ScheduledProgram, now_s: float) -> None:
        """Suspend a running program for long enough that its shard learns of it, and ends the run."""
        self._suspend_program(program, program.plan, now_s)
        program.next_attempt_at_s = now_s + _REPLAN_INTERVAL_S * max(self._time_scale, 1.0)

    def set_network(
        self, network: Network, now_s: float, can_continue: Callable[[str, Footprint], bool] = lambda *_: False
    ) -> None:
        """Switch to `network`, and suspend the programs that use a device which it excludes, unless `can_continue`."""
        self.network = network
        for program in self.table.list_waiting():
            program.next_attempt_at_s = 0.0
            if program.is_successor and not self._has_sequence_plan_in_service(program):
                self.table.end_sequence(program)
            if program.plan is None or not self._is_in_service(program.plan.footprint):
                self.table.set_plan(program, None)
                program.blocker = None
        for program in self.table.list_running():
            plan = program.plan
            if plan is not None and not (
                self._is_in_service(plan.footprint) or can_continue(program.id, plan.footprint)
            ):
                self._suspend_program(program, None, now_s)

    def suspend_unfit_programs(self, now_s: float) -> None:
        """Suspend the restored programs whose routes or data qubits an update of the testbed has taken away."""
        network, self._has_updated_testbed = self.network, True
        for program in reversed(self.table.list_running()):
            assert program.plan is not None
            processors = program.plan.footprint.processors
            has_qubits = (self.table.running_load.data_qubits[processors] <= network.data_qubits[processors]).all()
            is_deferred = program.plan.footprint.is_approximate
            if not (has_qubits and (is_deferred or has_usable_routes(network, program.demand, program.plan.placement))):
                self._suspend_program(program, None, now_s)

    def shed_programs(self, now_s: float) -> None:
        """Suspend the programs with the highest ranks, down to the running limit. Short ones stay."""
        self.advance_time(now_s)
        ranks_s = self.shares.rank_running()
        programs = [program for program in ranks_s if not self.table.is_short(program)]
        programs.sort(key=lambda program: (program.demand.deadline_s is None, ranks_s[program]))
        for program in programs[self.capacity.running_limit :]:
            self._suspend_program(program, program.plan, now_s)

    def dispatch_programs(self, now_s: float, read_time_s: Callable[[], float] | None = None) -> Steps[None]:
        """Start every waiting program that can run, or that may preempt others, and free capacity for the deadlines.

        A cycle can plan wide programs for minutes. With `read_time_s`, it reviews the others between two of them.
        """
        self.advance_time(now_s)
        if is_review := now_s >= self._next_review_at_s:
            self._next_review_at_s = now_s + _REVIEW_INTERVAL_S * self._time_scale
            self._refresh_order()
        yield from self._restore_sequences()
        yield from self._run_cycles(now_s, is_review, self._sort_waiting, read_time_s)

    def plan_start(self, program: ScheduledProgram) -> Steps[tuple[Plan | None, Blocker | None]]:
        """Return a plan and what keeps it from starting now. The plan is None if the devices in service cannot do.

        A deadline keeps its reserved plan, unless that is blocked and another can start now.
        """
        if (reserved := self._get_reserved_plan(program)) and not self._find_blocker(program, reserved.footprint):
            return reserved, None
        while True:
            network = self.network
            try:
                plan = yield from self._plan_program(program)
            except ProgramRefusedError as error:
                if network is self.network:
                    return None, Blocker("devices", error.message)
            else:
                if network is self.network:
                    blocker = self._find_blocker(program, plan.footprint)
                    if blocker and (reserved := self._get_reserved_plan(program)):
                        return reserved, self._find_blocker(program, reserved.footprint)
                    return plan, blocker

    def plan_batch(self, programs: list[ScheduledProgram]) -> Steps[list[SequencePlans]]:
        """Return the plans of sequences that can run together, for a new batch with a deadline."""
        return self.batches.plan_sequences(self.network, programs, self._get_preferred_qubits(programs[0]))

    def is_interactive(self, program: ScheduledProgram) -> bool:
        """Return whether `program` is short and one of few such that its user runs. Soft limits do not apply to it."""
        return self.table.is_short(program) and self.has_interactive_capacity(program.user)

    def has_interactive_capacity(self, user: str) -> bool:
        duration_s = self.shares.get_account(user, True).running_duration_s
        return duration_s <= (self.max_interactive_count - 1) * self.table.short_duration_s

    def validate_state(self) -> None:
        """Assert the invariants of the scheduler's state. That takes time in proportion to the programs."""
        self.table.validate_state()
        self.shares.validate_state()
        self.reservations.validate_state()

    def _refresh_order(self) -> None:
        self.shares.refresh_accounts()
        self.reservations.update_reservations()

    def _run_cycles(
        self,
        now_s: float,
        is_review: bool,
        sort_programs: Callable[[], Iterator[ScheduledProgram]],
        read_time_s: Callable[[], float] | None = None,
    ) -> Steps[None]:
        has_preempted, now_s = yield from self._run_cycle(now_s, is_review, sort_programs(), read_time_s)
        if has_preempted:
            # The programs that were passed over may fit beside one that has preempted others.
            _, now_s = yield from self._run_cycle(now_s, False, sort_programs(), read_time_s)
        while is_review and (competitor := self.deadlines.find_competitor()):
            self._preempt_program(competitor[0], self.deadlines.describe_conflict(competitor[1]), now_s, False)
            yield

    def _run_cycle(
        self,
        now_s: float,
        is_review: bool,
        programs: Iterator[ScheduledProgram],
        read_time_s: Callable[[], float] | None,
    ) -> Steps[tuple[bool, float]]:
        """Return whether a program has preempted others, and the updated `now_s`.

        Outside a review, only an urgent deadline preempts.
        """
        has_preempted, may_preempt, reviewed_at_s = False, is_review, now_s
        for program in programs:
            if read_time_s and is_costly_to_plan(program.demand) and read_time_s() >= reviewed_at_s + _MAX_COSTLY_RUN_S:
                self.advance_time(now_s := read_time_s())
                self._refresh_order()
                sort_others = functools.partial(self._sort_for_review, program.user, read_time_s, now_s)
                yield from self._run_cycles(now_s, True, sort_others)
                reviewed_at_s = read_time_s()
            if not program.is_waiting:
                continue
            if self._is_batch_running(program):
                program.blocker, program.waiting_since_s = _BATCH_BLOCKER, now_s
                continue
            is_urgent = self.deadlines.is_urgent(program)
            if not (is_review or is_urgent) and self.capacity.check_running_count():
                break
            if is_urgent and (plan := self._get_reserved_plan(program)):
                self._start_with_victims(program, plan, self.deadlines.list_yielding(program), now_s)
                yield
                continue
            if plan := (yield from self._filter_program(program, now_s)):
                self.bind_program(program, plan, now_s)
                yield
            elif may_preempt and (candidates := self._list_candidates(program, now_s)) is not None:
                is_started = bool(candidates) and (yield from self._preempt_programs(program, candidates, now_s))
                has_preempted |= is_started
                if not (is_started or is_urgent or self.table.is_short(program)):
                    # Later programs have no better claim on the running limit.
                    may_preempt = self.capacity.check_running_count() is None
        return has_preempted, now_s

    def _sort_for_review(
        self, cycle_user: str, read_time_s: Callable[[], float], start_s: float
    ) -> Iterator[ScheduledProgram]:
        """Return the programs to review before a cycle plans the next costly one of `cycle_user`.

        Other users' costly programs get as long as that cycle does. A reserved plan that can or must start is cheap.
        """

        def is_included(program: ScheduledProgram) -> bool:
            if not is_costly_to_plan(program.demand):
                return True
            if program.user != cycle_user and read_time_s() < start_s + _MAX_COSTLY_RUN_S:
                return True
            plan = self._get_reserved_plan(program)
            return plan is not None and (
                self.deadlines.is_urgent(program) or not self._find_blocker(program, plan.footprint)
            )

        return (program for program in self._sort_waiting() if program.is_waiting and is_included(program))

    def _sort_waiting(self) -> Iterator[ScheduledProgram]:
        """Return the urgent deadlines, the reservations, the other deadlines, the suspended programs, and the rest."""
        indexes, is_urgent = self.reservations.indexes, self.deadlines.is_urgent
        first = [
            program
            for program in self.table.list_waiting()
            if program.state is State.SUSPENDED or program.demand.deadline_s is not None or program in indexes
        ]
        first.sort(
            key=lambda p: (not is_urgent(p), p.is_successor, indexes.get(p, math.inf), p.due_at_s, not p.has_started)
        )
        excluded = set(first)
        return itertools.chain(first, (program for program in self.shares.iterate_waiting() if program not in excluded))

    def _filter_program(self, program: ScheduledProgram, now_s: float) -> Steps[Plan | None]:
        """Return the plan with which `program` can start now. Otherwise record what it waits for."""
        if self._is_hot_resource_free(program):
            program.next_attempt_at_s = 0.0
        blocker = self.quota_gate.check_program(program)
        # One without a plan is planned in any case, because that tells whether it lacks a device.
        if blocker is None and program.plan is not None:
            blocker = self._check_running_count(program, program.plan.footprint)
            if blocker is None and now_s >= program.next_attempt_at_s:
                shortage = describe_qubit_shortage(program.demand, self._get_free_qubits(program))
                blocker = Blocker("data qubits", shortage) if shortage else None
        if blocker is not None or now_s < program.next_attempt_at_s:
            program.blocker = blocker or program.blocker
            return None
        plan, blocker = yield from self.plan_start(program)
        if not program.is_waiting:
            return None
        if blocker is None:
            return plan
        self.table.set_plan(program, plan)
        self.shares.update_program(program)
        program.blocker = blocker
        is_counted = blocker.is_backbone or self.capacity.check_running_count()
        if plan is None or not (is_counted or self.is_interactive(program)):
            program.next_attempt_at_s = now_s + _REPLAN_INTERVAL_S * self._time_scale
        elif blocker.device is not None:
            program.next_attempt_at_s = now_s + _REVIEW_INTERVAL_S * self._time_scale
        yield
        return None

    def _is_hot_resource_free(self, program: ScheduledProgram) -> bool:
        """Return whether `program` waits for a hot resource, and its tentative plan no longer has any."""
        blocker, plan = program.blocker, program.plan
        if blocker is None or blocker.device is None or blocker.is_deadline or plan is None:
            return False
        return self.capacity.check_hot_resources(plan.footprint) is None

    def _list_candidates(self, program: ScheduledProgram, now_s: float) -> list[ScheduledProgram] | None:
        """Return the programs that `program` may preempt, or None if it is not its time to try."""
        if not program.is_waiting or program.plan is None or program.blocker is None:
            return None
        if self.deadlines.is_urgent(program):
            has_capacity = len(self.deadlines.get_schedule().reservations) < self.capacity.running_limit
            return self.deadlines.list_yielding(program) if has_capacity else None
        if not self._preemptor.is_due(program, program.blocker):
            return None
        if not self.table.is_short(program):
            program.next_preemption_at_s = now_s + _REPLAN_INTERVAL_S * self._time_scale
        return self._preemptor.list_candidates(program, program.blocker)

    def _preempt_programs(
        self, program: ScheduledProgram, candidates: list[ScheduledProgram], now_s: float
    ) -> Steps[bool]:
        """Start `program` in place of some `candidates`. Its tentative plan does not allow for later starts."""
        network, available, blocker = self.network, self._get_preferred_qubits(program), program.blocker
        if (blocker and blocker.resource == "data qubits") or describe_qubit_shortage(program.demand, available):
            available = add_data_qubits(available, candidates)
        plan = self._get_reserved_plan(program)
        try:
            if plan is None or check_data_qubits(plan.footprint, available):
                plan = yield from self._plan_with_qubits(program, available)
        except ProgramRefusedError:
            return False
        if network is not self.network or not program.is_waiting or self.deadlines.check_start(program, plan.footprint):
            return False
        return self._start_with_victims(program, plan, [other for other in candidates if other.is_running], now_s)

    def _start_with_victims(
        self, program: ScheduledProgram, plan: Plan, candidates: list[ScheduledProgram], now_s: float
    ) -> bool:
        """Suspend as few of `candidates` as `plan` needs, and bind it. An urgent deadline overrides reservations."""
        if self._is_batch_running(program):
            return False
        is_urgent, blocker = self.deadlines.is_urgent(program), program.blocker
        free = self._get_free_qubits(program, ignores_reservations=is_urgent)
        if is_urgent:
            blocker = self.capacity.check_running_count()
            # The saturation of the links only protects goodput, so it does not hold back a reserved plan.
            blocker = None if blocker and blocker.resource == "link" and not program.is_successor else blocker
        victims = select_qubit_holders(candidates, plan.footprint, free)
        if (
            not victims
            and blocker is not None
            and blocker.resource != "data qubits"
            and not (victims := candidates[:1])
        ):
            return False
        if not victims and not is_urgent and self._check_running_count(program, plan.footprint):
            return False
        if check_data_qubits(plan.footprint, add_data_qubits(free, victims)):
            return False
        blocker = check_data_qubits(plan.footprint, free) or blocker
        for victim in victims:
            self._preempt_program(victim, blocker, now_s, not is_urgent and self.table.is_short(program))
        self.bind_program(program, plan, now_s)
        if victims:
            self.reservations.update_reservations()
        return True

    def _preempt_program(
        self, program: ScheduledProgram, blocker: Blocker | None, now_s: float, keeps_time_slice: bool
    ) -> None:
        """A run that ends within its time slice does not reset the wait for a reservation."""
        record_preemption(program, now_s)
        is_within_slice = now_s < program.slice_started_at_s + TIME_SLICE_S * self._time_scale
        since_s = program.waiting_since_s if is_within_slice else now_s
        self._suspend_program(program, program.plan, -math.inf if keeps_time_slice else since_s)
        program.blocker = blocker

    def _suspend_program(self, program: ScheduledProgram, plan: Plan | None, waiting_since_s: float) -> None:
        self._set_state(program, State.SUSPENDED, plan)
        program.next_attempt_at_s, program.waiting_since_s = 0.0, waiting_since_s
        self._on_change(program)

    def _set_state(self, program: ScheduledProgram, state: State, plan: Plan | None) -> None:
        self.table.set_state(program, state, plan)
        self.shares.update_program(program)
        self.reservations.update_program(program)

    def _check_running_count(
        self, program: ScheduledProgram, footprint: Footprint, starting_count: int = 0
    ) -> Blocker | None:
        """Bookings precede every one-hop request, so a light program with any waits for saturated links too."""
        check = self.capacity.check_running_count
        blocker = check(starting_count, ignores_soft_limits=self.is_interactive(program))
        if blocker is not None and blocker.resource != "queue" and self._is_light(program):
            blocker = check(starting_count, is_light=True, makes_bookings=footprint.makes_bookings)
        if blocker is None and footprint.spans_regions and program.demand.deadline_s is None:
            return self.capacity.crossing.check_start(footprint.duration_s <= self.table.short_duration_s)
        return blocker

    def _is_batch_running(self, program: ScheduledProgram) -> bool:
        """Return whether a waiting program must follow another of its batch. Only its home region decides that."""
        return not program.is_foreign and program.demand.sequential_batch_id in self.table.running_batch_counts

    def _is_light(self, program: ScheduledProgram) -> bool:
        return self.shares.is_light(self.shares.compute_start_rank_s(program))

    def _goes_first(self, program: ScheduledProgram) -> bool:
        """Return whether the programs that are not light would yield to `program` on the links."""
        return self.table.is_overloaded(program) and self._is_light(program)

    def _get_reserved_plan(self, program: ScheduledProgram) -> Plan | None:
        return program.plan if self.deadlines.is_reserved(program) else None

    def _list_unassigned(self) -> list[ScheduledProgram]:
        """Return the programs with deadlines that have neither started nor a sequence."""
        return [program for program in self.table.list_with_deadline() if not (program.has_started or program.sequence)]

    def _restore_sequences(self) -> Steps[None]:
        unassigned = {get_batch_key(p): p for p in self._list_unassigned() if not self.deadlines.is_reserved(p)}
        for program in unassigned.values():
            allowed_qubits = self._get_preferred_qubits(program)
            yield from self.batches.restore_sequences(program, allowed_qubits, lambda: self.network)

    def _plan_program(self, program: ScheduledProgram) -> Steps[Plan]:
        """Take a costly earlier plan, or plan with the free data qubits, or tentatively with all."""
        free = self._get_preferred_qubits(program)
        plan = program.plan if is_costly_to_plan(program.demand) and program.fixed_plan is None else None
        if plan is not None and not check_data_qubits(plan.footprint, free) and self._is_in_service(plan.footprint):
            return plan
        try:
            return (yield from self._plan_with_qubits(program, free))
        except ProgramRefusedError:
            if program.plan is not None and self._is_in_service(program.plan.footprint):
                return program.plan
        return (yield from self._plan_with_qubits(program, self.network.data_qubits))

    def _plan_with_qubits(self, program: ScheduledProgram, free_data_qubits: IntArray) -> Steps[Plan]:
        """Light programs go first on the links, so they are placed to avoid only each other."""
        if program.fixed_plan is not None and self._is_in_service(program.fixed_plan.footprint):
            return program.fixed_plan
        load = self.table.light_load if self._goes_first(program) else self.table.running_load
        affinity = self._get_affinity_hop_counts(program.affinity_id)
        return (yield from plan_program(self.policy, self.network, program.demand, load, free_data_qubits, affinity))

    def _find_blocker(self, program: ScheduledProgram, footprint: Footprint) -> Blocker | None:
        if self._is_batch_running(program):
            return _BATCH_BLOCKER
        starting_count = 0
        if program.demand.deadline_s is not None and not self.deadlines.is_reserved(program):
            # It may not yield to the reserved programs, so it must leave them their share of the running limit.
            starting_count = len(self.batches.list_waiting_reservations())
        count_blocker = self._check_running_count(program, footprint, starting_count)
        # A deadline may be admitted to wait for the running count alone, so that must not hide another blocker.
        if count_blocker is not None and program.demand.deadline_s is None:
            return count_blocker
        return (
            check_data_qubits(footprint, self._get_free_qubits(program))
            or (None if self.is_interactive(program) else self.capacity.check_hot_resources(footprint))
            or self.deadlines.check_start(program, footprint)
            or count_blocker
        )

    def _get_free_qubits(self, program: ScheduledProgram, *, ignores_reservations: bool = False) -> IntArray:
        """Return the data qubits of each processor that `program` may take, or -1 if it is out of service."""
        free = self.network.data_qubits - self.table.running_load.data_qubits
        if not ignores_reservations:
            self.reservations.subtract_qubits(free, program)
        return np.where(self.network.is_processor_available, np.maximum(free, 0), -1)

    def _get_preferred_qubits(self, program: ScheduledProgram) -> IntArray:
        """Return the free data qubits, without those that `program` should avoid if it fits elsewhere.

        Those are on `avoided_processors` or, if it has a deadline, reserved for a waiting one.
        """
        free = self._get_free_qubits(program)
        if program.demand.deadline_s is not None:
            unreserved = np.minimum(free, self.deadlines.compute_unreserved_qubits(program))
            free = free if describe_qubit_shortage(program.demand, unreserved) else unreserved
        if not self.avoided_processors:
            return free
        preferred = free.copy()
        preferred[self.avoided_processors] = -1
        return free if describe_qubit_shortage(program.demand, preferred) else preferred

    def _has_sequence_plan_in_service(self, program: ScheduledProgram) -> bool:
        """A successor with the demand of its sequence's first program takes over that one's plan instead."""
        assert program.sequence_plan is not None
        return program.demand == program.sequence[0].demand or self._is_in_service(program.sequence_plan.footprint)

    def _is_in_service(self, footprint: Footprint) -> bool:
        network = self.network
        if network.is_complete:
            return True
        links = footprint.resources[footprint.resources < network.link_count]
        return bool(
            network.is_processor_available[footprint.processors].all() and network.is_link_available[links].all()
        )
