"""Starts and suspends the admitted programs.

`start_queue` gives the order, `capacity` the limits, and `preemption` the programs that make room. A program that
cannot start never holds back those behind it, except through a `qubit_hold`. The `deadline_guard` overrides them all.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np

from qlease.model.errors import ProgramRefusedError
from qlease.scheduler.admission.batch_planner import BatchPlanner
from qlease.scheduler.admission.quota_gate import QuotaGate
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.placement.planner import Plan, Steps, describe_qubit_shortage, is_costly_to_plan, plan_program
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.capacity import Capacity, check_data_qubits
from qlease.scheduler.reservations.deadline_guard import BatchKey, DeadlineGuard, get_batch_key
from qlease.scheduler.reservations.link_reservation import LinkHold
from qlease.scheduler.reservations.preemption import (
    PreemptionClaim,
    Preemptor,
    add_data_qubits,
    record_preemption,
    select_qubit_holders,
)
from qlease.scheduler.reservations.priority_offset import AllowanceReview
from qlease.scheduler.reservations.qubit_reservation import QubitHold
from qlease.scheduler.reservations.start_queue import StartQueue
from qlease.scheduler.reservations.table import Blocker, ProgramTable, ProposedPlan, ScheduledProgram
from qlease.scheduler.reservations.usage import UsageRanking

MAX_INTERACTIVE_COUNT = 8
_REPLAN_INTERVAL_S = 1.0
# While no further program can start, all waiting ones are examined only this often, or after a short one has arrived.
_REVIEW_INTERVAL_S = 0.2
_SHORT_CLAIM_INTERVAL_S = 0.05
# An older proposal no longer reflects the load. Proposals are requested for at most this many queued programs at once.
PROPOSAL_LIFETIME_S = 0.5
_MAX_AWAITING_COUNT = 12


class Dispatcher:
    """Adds, starts, suspends and removes the programs of `table`. It calls `on_change` after a change of placement."""

    def __init__(
        self,
        network: Network,
        policy: PlacementPolicy,
        table: ProgramTable,
        on_change: Callable[[ScheduledProgram], None],
        get_home_hop_counts: Callable[[str], IntArray | None] = lambda program_id: None,
    ) -> None:
        self.network = network
        self.policy = policy
        self.table = table
        self.capacity = Capacity(network, table)
        self.deadlines = DeadlineGuard(network, table)
        self.batches = BatchPlanner(network, policy, table, self.capacity, self.deadlines, get_home_hop_counts)
        self.link_hold = LinkHold(network, table, self.deadlines)
        self.queue = StartQueue(network, table, self.capacity)
        self.quota_gate = QuotaGate(table)
        self._usages = UsageRanking(network, table, self.queue.compute_cost_s)
        self.allowances = AllowanceReview(network, table, self.capacity, self._usages, on_change)
        # A program that is not pinned gets these only if it fits nowhere else.
        self.avoided_processors: list[int] = []
        # Returns whether another process will plan a queued program, and then call `accept_proposal`.
        self.request_proposal: Callable[[ScheduledProgram], bool] = lambda program: False
        self._awaiting_proposal: set[ScheduledProgram] = set()
        self._next_review_at_s = 0.0
        self._on_change = on_change
        self._get_home_hop_counts = get_home_hop_counts
        self._time_scale = network.testbed.spec.time_scale
        self._preemptor = Preemptor(network, table, self.deadlines)
        self._qubit_hold = QubitHold(network, table, self.queue.compute_qubit_share)

    def add_program(self, program: ScheduledProgram) -> None:
        """Add a program that waits, or that an earlier leader has started."""
        program.waiting_since_s = program.admitted_at_s
        self.table.add_program(program)
        self._usages.add_program(program)
        self.link_hold.record_blocker(program)
        if not program.has_started:
            self.queue.add_program(program)
        if program.blocker is not None and self.is_interactive(program):
            self._next_review_at_s = 0.0

    def remove_program(self, program: ScheduledProgram) -> None:
        self.queue.remove_program(program, is_starting=False)
        self._qubit_hold.release_hold(program)
        self.quota_gate.remove_program(program)
        self.table.remove_program(program)
        self._usages.remove_program(program)
        if program.demand.deadline_s is not None:
            # An outdated tentative plan must not become the reservation of the remaining batch.
            for other in self._list_unassigned():
                if other.plan is not None and get_batch_key(other) == get_batch_key(program):
                    self.table.set_plan(other, None, is_running=False)
                    other.next_attempt_at_s = 0.0

    def start_program(self, program: ScheduledProgram, plan: Plan, now_s: float) -> None:
        self.queue.remove_program(program, is_starting=True)
        self._qubit_hold.release_hold(program)
        self.link_hold.record_start(program)
        program.start_acknowledged_count = program.acknowledged_count or 0
        program.delay_allowance_ns = self.allowances.compute_allowance_ns(program, plan.footprint)
        program.is_light = self._goes_first(program)
        program.blocker, program.has_started, program.started_at_s = None, True, now_s
        if program.waiting_since_s > -math.inf:
            program.slice_started_at_s = now_s
        self.table.set_plan(program, plan, is_running=True)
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
            if program.plan is None or not self._is_in_service(program.plan.footprint):
                self.table.set_plan(program, None, is_running=False)
                program.blocker = None
        for program in self.table.list_running():
            plan = program.plan
            if plan is not None and not (
                self._is_in_service(plan.footprint) or can_continue(program.id, plan.footprint)
            ):
                self._suspend_program(program, None, now_s)

    def shed_programs(self, now_s: float) -> None:
        """Suspend the newest programs of the users with the most load, down to the running limit. Short ones stay."""
        loads: defaultdict[str, float] = defaultdict(float)
        ranks = {}
        for program in sorted(self.table.list_running(), key=lambda program: program.admitted_at_s):
            if program.plan is not None and not self.table.is_short(program):
                footprint = program.plan.footprint
                # A program without remote operations loads the hosts too, and counts as one busy link.
                load = max(footprint.link_work_s / footprint.duration_s, 1.0)
                loads[program.user] += load / self.table.get_user(program.user).weight
                ranks[program] = (program.demand.deadline_s is None, loads[program.user])
        for program in sorted(ranks, key=ranks.__getitem__)[self.capacity.running_limit :]:
            self._suspend_program(program, program.plan, now_s)

    def dispatch_programs(self, now_s: float) -> Steps[None]:
        """Start every waiting program that can run, or that may preempt others, and make room for the deadlines."""
        self.deadlines.advance_time(now_s)
        if is_review := now_s >= self._next_review_at_s:
            self._next_review_at_s = now_s + _REVIEW_INTERVAL_S * self._time_scale
            self._qubit_hold.update(now_s)
            self._usages.decay_usages(now_s)
        yield from self._restore_sequences()
        yield from self._start_urgent_programs(now_s)
        yield from self._start_waiting_programs(now_s, is_review)
        if is_review:
            yield from self._start_urgent_successors(now_s)
            while competitor := self.deadlines.find_competitor():
                self._preempt_program(competitor[0], self.deadlines.describe_conflict(competitor[1]), now_s, now_s)
                yield

    def _start_waiting_programs(self, now_s: float, is_review: bool) -> Steps[None]:
        count_blocker, may_preempt = self.capacity.check_running_count(), True
        if count_blocker is not None and not is_review:
            return
        for program in self._iterate_waiting():
            if count_blocker is not None and not is_review:
                return
            if not self.table.is_waiting(program):
                continue
            if quota_blocker := self.quota_gate.check_program(program):
                program.blocker = quota_blocker
                continue
            # One without a plan is planned in any case, because that tells whether it lacks a device.
            if (
                count_blocker is None
                or program.plan is None
                or self.is_interactive(program)
                or self._can_bypass_with(count_blocker, program, program.plan.footprint)
            ):
                if not (yield from self._try_start(program, now_s)):
                    return
                count_blocker = self.capacity.check_running_count()
            else:
                program.blocker = count_blocker
            claim = PreemptionClaim(program, self.table.is_short(program), now_s) if is_review and may_preempt else None
            if claim is None or not self.table.is_waiting(program) or not self._preemptor.is_due(claim):
                continue
            interval_s = _SHORT_CLAIM_INTERVAL_S if claim.is_short else _REPLAN_INTERVAL_S
            program.next_claim_at_s = now_s + interval_s * self._time_scale
            if not (yield from self._preempt_programs(claim)):
                # Later programs have no better claim on the running limit.
                may_preempt = count_blocker is None or claim.is_short
            elif count_blocker is None:
                # The programs that were passed over may now fit too.
                yield from self._start_waiting_programs(now_s, False)
                return

    def accept_proposal(self, program: ScheduledProgram, proposal: ProposedPlan) -> None:
        """Make `proposal` the next plan of `program`, provided that it then fits."""
        self._awaiting_proposal.discard(program)
        program.proposal = proposal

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

    def plan_batch(self, programs: list[ScheduledProgram]) -> Steps[list[Plan]]:
        """Return plans for a new batch with a deadline that can run together."""
        return self.batches.plan_copies(self.network, programs, self._get_preferred_qubits(programs[0]))

    def is_interactive(self, program: ScheduledProgram) -> bool:
        """Return whether `program` is short and one of few such that its user runs. Soft limits do not apply to it."""
        return self.table.short_running_counts[program.user] < MAX_INTERACTIVE_COUNT and self.table.is_short(program)

    def can_bypass(self, count_blocker: Blocker | None, user: str, program: ScheduledProgram | None = None) -> bool:
        """Return whether `count_blocker` is the saturation of the links, and `user` is light even with `program`."""
        return count_blocker is not None and count_blocker.resource == "link" and self._is_user_light(user, program)

    def _can_bypass_with(self, count_blocker: Blocker | None, program: ScheduledProgram, footprint: Footprint) -> bool:
        """Bookings precede every one-hop request, so more of them would stall the other programs on saturated links."""
        return footprint.mean_hop_count <= 1 and self.can_bypass(count_blocker, program.user, program)

    def _goes_first(self, program: ScheduledProgram) -> bool:
        """Return whether `program` would now start as a light one."""
        if self.table.is_overloaded(program):
            return self._is_user_light(program.user, program)
        return self.can_bypass(self.capacity.check_running_count(), program.user, program)

    def _is_user_light(self, user: str, program: ScheduledProgram | None) -> bool:
        return self._usages.count_lighter_programs(user, program) < self.capacity.max_light_count

    def _get_reserved_plan(self, program: ScheduledProgram) -> Plan | None:
        return program.plan if self.deadlines.is_reserved(program) else None

    def _iterate_waiting(self) -> Iterator[ScheduledProgram]:
        """Return the programs with a qubit hold, those with deadlines, the suspended ones, and the queue."""
        holds = self._qubit_hold.indexes
        first = [p for p in self.table.list_waiting() if p.has_started or p.demand.deadline_s is not None or p in holds]
        first.sort(key=lambda p: (holds.get(p, math.inf), p.is_successor, p.due_at_s, not p.has_started))
        excluded = set(first)
        return itertools.chain(first, (program for program in self.queue if program not in excluded))

    def _try_start(self, program: ScheduledProgram, now_s: float) -> Steps[bool]:
        """Start `program` if it can run. Return False if no further program can be planned for now."""
        if now_s < program.next_attempt_at_s or self._lacks_data_qubits(program):
            return True
        reserved = self._get_reserved_plan(program)
        needs_plan = reserved is None or self._find_blocker(program, reserved.footprint) is not None
        if needs_plan and self._await_proposal(program, now_s):
            return len(self._awaiting_proposal) < _MAX_AWAITING_COUNT
        plan, blocker = yield from self.plan_start(program)
        if self.table.is_waiting(program):
            if plan is not None and blocker is None:
                self.start_program(program, plan, now_s)
            else:
                self.table.set_plan(program, plan, is_running=False)
                program.blocker = blocker
                self.link_hold.record_blocker(program)
                if plan is None or not (self.capacity.check_running_count() or self.is_interactive(program)):
                    program.next_attempt_at_s = now_s + _REPLAN_INTERVAL_S * self._time_scale
                elif blocker is not None and blocker.device is not None:
                    program.next_attempt_at_s = now_s + _REVIEW_INTERVAL_S * self._time_scale
            yield
        return True

    def _preempt_programs(self, claim: PreemptionClaim) -> Steps[bool]:
        """Start the claim's program in place of programs of a user who holds much of what it lacks."""
        program, network = claim.program, self.network
        if program.plan is None or program.blocker is None:
            return False
        if not (candidates := self._preemptor.list_candidates(claim, program.blocker)):
            return False
        free = self._get_free_qubits(program)
        if program.blocker.resource != "data qubits" and not describe_qubit_shortage(program.demand, free):
            victims, available = candidates[:1], free
        else:
            victims, available = [], add_data_qubits(free, candidates)
        try:
            plan = self._get_reserved_plan(program)
            if plan is None or check_data_qubits(plan.footprint, available):
                plan = yield from self._plan_with_qubits(program, available)
        except ProgramRefusedError:
            return False
        candidates = [candidate for candidate in candidates if self.table.is_running(candidate)]
        free = self._get_free_qubits(program)
        victims = victims or select_qubit_holders(candidates, plan.footprint, free)
        is_current = network is self.network and self.table.is_waiting(program) and set(victims) <= set(candidates)
        if not is_current or not victims or check_data_qubits(plan.footprint, add_data_qubits(free, victims)):
            return False
        if self.deadlines.check_start(program, plan.footprint):
            return False
        for victim in victims:
            # After a short program the victim continues its time slice, and its data qubits stay held.
            self._preempt_program(victim, program.blocker, claim.now_s, -math.inf if claim.is_short else claim.now_s)
        self.start_program(program, plan, claim.now_s)
        self._qubit_hold.update(claim.now_s)
        return True

    def _list_unassigned(self) -> list[ScheduledProgram]:
        """Return the programs with deadlines that have neither started nor a sequence."""
        return [program for program in self.table.list_with_deadline() if not (program.has_started or program.sequence)]

    def _restore_sequences(self) -> Steps[None]:
        unassigned = {get_batch_key(p): p for p in self._list_unassigned() if not self.deadlines.is_reserved(p)}
        for program in unassigned.values():
            allowed_qubits = self._get_preferred_qubits(program)
            yield from self.batches.restore_sequences(program, allowed_qubits, lambda: self.network)

    def _start_urgent_programs(self, now_s: float) -> Steps[None]:
        """Start the reserved plans that would otherwise miss their deadlines, in place of programs that yield."""
        if all(program.is_running for program in self.table.list_with_deadline()):
            return
        for program, plan in [(p, self._get_reserved_plan(p)) for p in self.deadlines.list_urgent()]:
            if plan is not None and plan is program.plan and self.table.is_waiting(program):
                self._force_start(program, plan, now_s)
                yield

    def _start_urgent_successors(self, now_s: float) -> Steps[None]:
        """Start the successors in sequences that can wait no longer, while that makes no deadline late."""
        blocked_batches: set[BatchKey] = set()
        # Each start gives the rest of its sequence more slack.
        while program := next(
            (p for p in self.deadlines.list_urgent() if p.is_successor and get_batch_key(p) not in blocked_batches),
            None,
        ):
            plan = yield from self._plan_urgent_successor(program)
            if plan is None or not self._force_start(program, plan, now_s):
                blocked_batches.add(get_batch_key(program))
            yield

    def _plan_urgent_successor(self, program: ScheduledProgram) -> Steps[Plan | None]:
        """Plan again, because a tentative plan does not allow for the programs that have started since."""
        network, available = self.network, self._get_preferred_qubits(program)
        if describe_qubit_shortage(program.demand, available):
            available = add_data_qubits(available, self.deadlines.list_yielding(program))
        try:
            plan = yield from self._plan_with_qubits(program, available)
        except ProgramRefusedError:
            return None
        is_current = network is self.network and self.table.is_waiting(program) and program.is_successor
        has_capacity = len(self.deadlines.get_schedule().reservations) < self.capacity.running_limit
        return plan if is_current and has_capacity and not self.deadlines.check_start(program, plan.footprint) else None

    def _force_start(self, program: ScheduledProgram, plan: Plan, now_s: float) -> bool:
        free = self.network.data_qubits - self.table.running_load.data_qubits
        if blocker := check_data_qubits(plan.footprint, free) or self.capacity.check_running_count():
            # The saturation of the links only protects goodput, so it does not hold back a reserved plan.
            needs_victim = blocker.resource != "link" or program.is_successor
            candidates = self.deadlines.list_yielding(program) if needs_victim else []
            victims = select_qubit_holders(candidates, plan.footprint, free) or candidates[:1]
            if check_data_qubits(plan.footprint, add_data_qubits(free, victims)) or (needs_victim and not victims):
                return False
            for victim in victims:
                self._preempt_program(victim, blocker, now_s, now_s)
        self.start_program(program, plan, now_s)
        return True

    def _preempt_program(
        self, program: ScheduledProgram, blocker: Blocker | None, now_s: float, waiting_since_s: float
    ) -> None:
        record_preemption(program, now_s)
        self._suspend_program(program, program.plan, waiting_since_s)
        program.blocker = blocker
        self.link_hold.record_blocker(program)

    def _await_proposal(self, program: ScheduledProgram, now_s: float) -> bool:
        """Request a proposal unless `program` has a recent one. Return whether one is on its way."""
        if program.proposal and now_s - program.proposal.received_at_s < PROPOSAL_LIFETIME_S * self._time_scale:
            return False
        program.proposal = None
        if program not in self._awaiting_proposal and self.request_proposal(program):
            self._awaiting_proposal.add(program)
        return program in self._awaiting_proposal

    def _plan_program(self, program: ScheduledProgram) -> Steps[Plan]:
        """Take the proposal or a costly earlier plan, or plan with the free data qubits, or tentatively with all."""
        proposal, program.proposal = program.proposal, None
        free = self._get_preferred_qubits(program)
        plan = proposal.plan if proposal else program.plan if is_costly_to_plan(program.demand) else None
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
        load = self.table.light_load if self._goes_first(program) else self.table.running_load
        home = self._get_home_hop_counts(program.id)
        return plan_program(self.policy, self.network, program.demand, load, free_data_qubits, home)

    def _lacks_data_qubits(self, program: ScheduledProgram) -> bool:
        """Check what needs no new plan."""
        shortage = program.plan and describe_qubit_shortage(program.demand, self._get_free_qubits(program))
        if shortage:
            program.blocker = Blocker("data qubits", shortage)
        return bool(shortage)

    def _find_blocker(self, program: ScheduledProgram, footprint: Footprint) -> Blocker | None:
        # A new program must not take the turn of the queued ones that only wait for their proposals.
        starting_count = 0 if self.table.is_waiting(program) else len(self._awaiting_proposal)
        if program.demand.deadline_s is not None and not self.deadlines.is_reserved(program):
            # It may not yield to the reserved programs, so it must leave them their share of the running limit.
            starting_count += len(self.batches.list_waiting_footprints())
        is_interactive = self.is_interactive(program)
        count_blocker = self.capacity.check_running_count(starting_count, ignores_soft_limits=is_interactive)
        if self._can_bypass_with(count_blocker, program, footprint):
            count_blocker = None
        # A deadline may be admitted to wait for the running count alone, so that must not hide another blocker.
        if count_blocker is not None and program.demand.deadline_s is None:
            return count_blocker
        return (
            check_data_qubits(footprint, self._get_free_qubits(program))
            or (None if is_interactive else self.capacity.check_hot_resources(footprint))
            or self.deadlines.check_start(program, footprint)
            or count_blocker
        )

    def _get_free_qubits(self, program: ScheduledProgram) -> IntArray:
        """Return the data qubits of each processor that `program` may take, or -1 if it is out of service."""
        free = self.network.data_qubits - self.table.running_load.data_qubits
        if self._qubit_hold.indexes:
            self._qubit_hold.subtract_qubits(free, program, is_interactive=self.is_interactive(program))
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

    def _is_in_service(self, footprint: Footprint) -> bool:
        network = self.network
        if network.is_complete:
            return True
        links = footprint.resources[footprint.resources < network.link_count]
        return bool(
            network.is_processor_available[footprint.processors].all() and network.is_link_available[links].all()
        )

    def _suspend_program(self, program: ScheduledProgram, plan: Plan | None, waiting_since_s: float) -> None:
        self.table.set_plan(program, plan, is_running=False)
        program.next_attempt_at_s, program.waiting_since_s = 0.0, waiting_since_s
        self._on_change(program)
