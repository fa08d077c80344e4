"""Decides which admitted programs run: fair queue order, backfilling, and reservations for wide programs."""

import functools
import math
from collections import Counter, deque
from collections.abc import Callable

import numpy as np

from qlease.model.errors import ProgramRefusedError
from qlease.scheduler.allowance import compute_allowance_ns, find_changed_allowance_ns
from qlease.scheduler.footprint import Footprint, estimate_nominal_times
from qlease.scheduler.network import IntArray, Network
from qlease.scheduler.planner import NetworkLatencyError, Plan, Steps, describe_qubit_shortage, plan_program
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.queueing import compute_usable_link_share
from qlease.scheduler.table import Blocker, ProgramTable, Proposal, ScheduledProgram

# A user with this many running programs per unit of weight is heavy, and may not take the last 1 / RESERVE_DIVISOR
# of the running limit, or of the data qubits of a processor of which they hold over 1 / HEAVY_QUBIT_DIVISOR.
HEAVY_PROGRAM_COUNT = 4
HEAVY_QUBIT_DIVISOR = 4
RESERVE_DIVISOR = 8
# While this many programs end within the window, the next free slot serves a light user as well as a reserve would,
# so heavy users may fill the running limit. A program with a deadline cannot wait, so for DEADLINE_RESERVE_S after one
# has arrived, the last 1 / DEADLINE_RESERVE_DIVISOR of the limit is kept for light users' programs with deadlines.
LENDING_FINISH_COUNT = 8
LENDING_WINDOW_S = 2.0
DEADLINE_RESERVE_S = 10.0
DEADLINE_RESERVE_DIVISOR = 100
# Fewer programs than this could not keep every link busy, so link load never limits the testbed to fewer.
PROGRAMS_PER_LINK = 1.25
MIN_PROGRAM_COUNT = 32
# Beyond this mean link load more programs add no goodput, and fragment the data qubits, which costs hops.
SATURATED_UTILIZATION = 1.25
# Behind hubs, the same load on the links' usable capacity needs fewer programs. They fill the data qubits of the best
# connected processors, so it is a limit too once this share of all processors has reached the occupancy.
FULL_PROCESSOR_SHARE = 0.03
FULL_OCCUPANCY = 0.95
# The limits above are this many times higher for a user who is not heavy.
LIGHT_LIMIT_FACTOR = 1.2
# A resource is hot when its load exceeds this floor plus HOT_FACTOR times the mean over the links.
HOT_UTILIZATION = 3.0
HOT_FACTOR = 4.0
# After this wait, the oldest program that lacks data qubits gets a reservation.
RESERVATION_WAIT_S = 5.0
# A program may use reserved data qubits if it is this many times shorter than the wait for the reservation.
_BACKFILL_FACTOR = 4.0
_REPLAN_INTERVAL_S = 1.0
# An older proposal no longer reflects the load. Proposals are requested for at most this many queued programs at once.
PROPOSAL_LIFETIME_S = 0.5
_MAX_AWAITING_COUNT = 12
# One call of `update_allowances` reviews, and changes, the allowances of at most this many programs.
_MAX_ALLOWANCE_REVIEW_COUNT = 100
_MAX_ALLOWANCE_UPDATE_COUNT = 16


class Dispatcher:
    """Starts and suspends the programs of `table`. It calls `on_change` after each change to one's placement."""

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
        self.running_limit = network.model.settings.max_running_programs
        self.saturating_count = max(MIN_PROGRAM_COUNT, PROGRAMS_PER_LINK * network.link_count)
        # A program that is not pinned gets these only if it fits nowhere else.
        self.avoided_processors: list[int] = []
        # Returns whether another process will plan a queued program, and then call `accept_proposal`.
        self.request_proposal: Callable[[ScheduledProgram], bool] = lambda program: False
        self._awaiting_proposal: set[ScheduledProgram] = set()
        self._usable_link_share = compute_usable_link_share(network)
        self._on_change = on_change
        self._get_home_hop_counts = get_home_hop_counts
        self._time_scale = network.testbed.spec.time_scale
        self._reserving: ScheduledProgram | None = None
        self._reservation_wait_s = 0.0
        self._unreviewed: list[ScheduledProgram] = []
        self._finish_times_s = deque([-math.inf] * LENDING_FINISH_COUNT, LENDING_FINISH_COUNT)
        self._reserve_kept_until_s = -math.inf
        self._is_reserve_lent = self._expects_deadlines = False

    @property
    def is_full(self) -> bool:
        """Whether the running limit or saturated links hold back even a user who has no running program."""
        return self.check_running_limit("") is not None

    def set_network(self, network: Network) -> None:
        """Switch to `network`, and suspend the programs that use a device which it excludes."""
        self.network = network
        for program in self.table.list_waiting():
            program.next_attempt_at_s = 0.0
            if program.plan is None or not self._is_in_service(program.plan.footprint):
                self.table.set_plan(program, None, is_running=False)
                program.blocker = None
        for program in self.table.list_running():
            if program.plan is not None and not self._is_in_service(program.plan.footprint):
                self._suspend_program(program)

    def review_routes(self) -> Steps[None]:
        """Plan again the programs with a route that the measured latency has made unusable."""
        for program in list(self.table.programs.values()):
            if program.plan is not None and not self._has_usable_routes(program.plan):
                if self.table.is_running(program):
                    self._suspend_program(program)
                elif self.table.is_waiting(program):
                    self.table.set_plan(program, None, is_running=False)
            yield

    def record_finish(self, now_s: float) -> None:
        self._finish_times_s.append(now_s)

    def keep_reserve(self, now_s: float) -> None:
        """Keep a part of the running limit for programs with deadlines, because they are arriving."""
        self._reserve_kept_until_s = now_s + DEADLINE_RESERVE_S * self._time_scale
        self._expects_deadlines = True

    def update_reserve(self, now_s: float) -> None:
        self._is_reserve_lent = now_s - self._finish_times_s[0] <= LENDING_WINDOW_S * self._time_scale
        self._expects_deadlines = now_s < self._reserve_kept_until_s

    def shed_programs(self) -> None:
        """Suspend the heaviest users' newest programs, down to `running_limit`."""
        table = self.table
        ranks = self._rank_programs(table.list_running(), Counter())
        ordered = sorted(ranks, key=lambda program: (program.demand.deadline_s is None, ranks[program]))
        for program in ordered[self.running_limit :]:
            self._suspend_program(program)

    def update_allowances(self) -> None:
        """Follow the users' load, since a flood's first programs start while their user still looks light."""
        self._unreviewed = self._unreviewed or self.table.list_running()
        update_count = 0
        for _ in range(min(len(self._unreviewed), _MAX_ALLOWANCE_REVIEW_COUNT)):
            if update_count == _MAX_ALLOWANCE_UPDATE_COUNT:
                return
            if not self.table.is_running(program := self._unreviewed.pop()):
                continue
            if (allowance_ns := find_changed_allowance_ns(self.table, self.network, program)) is not None:
                program.delay_allowance_ns = allowance_ns
                self._on_change(program)
                update_count += 1

    def dispatch_programs(self, now_s: float) -> Steps[None]:
        """Start every waiting program that can run. One that cannot never holds back those behind it."""
        table = self.table
        self.update_reserve(now_s)
        self._update_reservation(now_s)
        is_held_back = self._build_limit_filter()
        ranks = self._rank_programs([p for p in table.list_waiting() if not is_held_back(p)], table.running_counts)
        for program in sorted(ranks, key=lambda p: (p is not self._reserving, not p.has_started, ranks[p])):
            if is_held_back(program) or not table.is_waiting(program):
                continue
            if now_s < program.next_attempt_at_s or self._is_still_blocked(program):
                continue
            if self._await_proposal(program, now_s):
                if len(self._awaiting_proposal) >= _MAX_AWAITING_COUNT:
                    return
                continue
            plan, blocker = yield from self.plan_start(program)
            if not table.is_waiting(program):
                continue
            if plan is not None and blocker is None:
                self.start_program(program, plan)
                is_held_back = self._build_limit_filter()
            else:
                table.set_plan(program, plan, is_running=False)
                program.blocker = blocker
                if self.check_running_limit(program.user) is None or plan is None:
                    program.next_attempt_at_s = now_s + _REPLAN_INTERVAL_S * self._time_scale
            yield

    def accept_proposal(self, program: ScheduledProgram, proposal: Proposal) -> None:
        """Make `proposal` the next plan of `program`, provided that it then fits."""
        self._awaiting_proposal.discard(program)
        program.proposal = proposal

    def plan_start(self, program: ScheduledProgram) -> Steps[tuple[Plan | None, Blocker | None]]:
        """Return a plan and what keeps it from starting now. The plan is None if the devices in service cannot do."""
        while True:
            network = self.network
            try:
                plan = yield from self._plan_program(program)
            except ProgramRefusedError as error:
                if network is self.network:
                    is_latency = isinstance(error, NetworkLatencyError)
                    return None, Blocker("worker latency" if is_latency else "devices", error.message)
            else:
                if network is self.network:
                    return plan, self._find_blocker(program, plan.footprint)

    def start_program(self, program: ScheduledProgram, plan: Plan) -> None:
        program.delay_allowance_ns = compute_allowance_ns(self.table, self.network, program, plan.footprint)
        program.blocker, program.has_started = None, True
        self.table.set_plan(program, plan, is_running=True)
        self._on_change(program)

    def check_running_limit(self, user: str, starting_count: int = 0, *, has_deadline: bool = False) -> Blocker | None:
        """Return what keeps another program of `user` from running, once `starting_count` more have started."""
        limit = self.running_limit - self._count_reserved(user, has_deadline)
        if (count := self.table.running_count + starting_count) < limit:
            return self._check_saturation(user, count)
        if self.running_limit < self.network.model.settings.max_running_programs:
            return Blocker(
                "worker CPU", f"the hosts' CPU time limits the cluster to {self.running_limit} running programs"
            )
        return Blocker("queue", f"{self.table.running_count} programs are running")

    def _count_reserved(self, user: str, has_deadline: bool) -> int:
        """Return the part of the running limit that a program of `user` may not take."""
        reserve, is_heavy = self.running_limit // RESERVE_DIVISOR, self._is_heavy(user)
        if not self._is_reserve_lent:
            return reserve if is_heavy else 0
        if self._expects_deadlines and (is_heavy or not has_deadline):
            return min(reserve, math.ceil(self.running_limit / DEADLINE_RESERVE_DIVISOR))
        return 0

    def _await_proposal(self, program: ScheduledProgram, now_s: float) -> bool:
        """Request a proposal unless `program` has a recent one. Return whether one is on its way."""
        if program.proposal and now_s - program.proposal.received_at_s < PROPOSAL_LIFETIME_S * self._time_scale:
            return False
        program.proposal = None
        if program not in self._awaiting_proposal and self.request_proposal(program):
            self._awaiting_proposal.add(program)
        return program in self._awaiting_proposal

    def _build_limit_filter(self) -> Callable[[ScheduledProgram], bool]:
        """Return a test of whether the present running count holds back a program.

        One without a plan is never held back, because planning tells whether it lacks a device.
        """
        if self.is_full:
            return lambda program: program.plan is not None
        check_user = functools.cache(self.check_running_limit)
        return lambda program: program.plan is not None and check_user(program.user) is not None

    def _check_saturation(self, user: str, count: int) -> Blocker | None:
        factor = 1.0 if self._is_heavy(user) else LIGHT_LIMIT_FACTOR
        load = self.table.get_mean_utilization() / (factor * SATURATED_UTILIZATION)
        is_saturated = count >= factor * self.saturating_count and load >= 1
        if is_saturated or (
            count >= MIN_PROGRAM_COUNT and load >= self._usable_link_share and self._has_full_processors()
        ):
            return Blocker("link", f"{count} running programs saturate the links")
        return None

    def _has_full_processors(self) -> bool:
        is_full = self.table.running_load.data_qubits > FULL_OCCUPANCY * self.network.data_qubits
        return bool(np.count_nonzero(is_full) > FULL_PROCESSOR_SHARE * self.network.processor_count)

    def _plan_program(self, program: ScheduledProgram) -> Steps[Plan]:
        """Take the proposal, or plan with the free data qubits or, failing that, tentatively with all of them."""
        if (plan := self._take_proposal(program)) is not None:
            return plan
        network, demand = self.network, program.demand
        load, home = self.table.running_load, self._get_home_hop_counts(program.id)
        try:
            free = self._get_preferred_qubits(program)
            return (yield from plan_program(self.policy, network, demand, load, free, home))
        except ProgramRefusedError:
            if program.plan is not None and self._is_in_service(program.plan.footprint):
                return program.plan
        return (yield from plan_program(self.policy, network, demand, load, network.data_qubits, home))

    def _take_proposal(self, program: ScheduledProgram) -> Plan | None:
        """Return the proposed plan if its data qubits are free, its devices in service and its routes usable."""
        proposal, program.proposal = program.proposal, None
        if proposal is None or proposal.plan is None:
            return None
        footprint = proposal.plan.footprint
        fits = (self._get_free_qubits(program)[footprint.processors] >= footprint.qubit_counts).all()
        return (
            proposal.plan
            if fits and self._is_in_service(footprint) and self._has_usable_routes(proposal.plan)
            else None
        )

    def _is_still_blocked(self, program: ScheduledProgram) -> bool:
        """Check what needs no new plan."""
        if program.plan is None:
            return False
        if program.demand.pinned_processors is not None:
            blocker = self._find_blocker(program, program.plan.footprint)
            if blocker is not None and blocker.resource == "link" and blocker.device is not None:
                # A new plan may route around the link, so this is decided there, at most once per interval.
                return False
        else:
            blocker = self.check_running_limit(program.user)
            if blocker is None and (
                shortage := describe_qubit_shortage(program.demand, self._get_free_qubits(program))
            ):
                blocker = Blocker("data qubits", shortage)
        program.blocker = blocker or program.blocker
        return blocker is not None

    def _find_blocker(self, program: ScheduledProgram, footprint: Footprint) -> Blocker | None:
        # A new program must not take the turn of the queued ones that only wait for their proposals.
        starting_count = 0 if self.table.is_waiting(program) else len(self._awaiting_proposal)
        has_deadline = program.demand.deadline_s is not None
        if blocker := self.check_running_limit(program.user, starting_count, has_deadline=has_deadline):
            return blocker
        free = self._get_free_qubits(program)[footprint.processors]
        if (free < footprint.qubit_counts).any():
            part = int((free - footprint.qubit_counts).argmin())
            processor = int(footprint.processors[part])
            message = (
                f"processor {processor} has {free[part]} free data qubits, {footprint.qubit_counts[part]} are needed"
            )
            return Blocker("data qubits", message, None if program.demand.pinned_processors is None else processor)
        return self._check_hot_resources(program, footprint)

    def _check_hot_resources(self, program: ScheduledProgram, footprint: Footprint) -> Blocker | None:
        """More programs on a hot link gain no throughput, and would use up the running limit of the whole testbed."""
        if not len(footprint.resources):
            return None
        utilization = self.table.running_load.utilization
        limit = HOT_UTILIZATION + HOT_FACTOR * self.table.get_mean_utilization()
        if not self._is_heavy(program.user):
            limit *= 2
        resource = int(footprint.resources[utilization[footprint.resources].argmax()])
        if utilization[resource] <= limit:
            return None
        message = (
            f"the load on {self.network.describe_resource(resource)} is {utilization[resource]:.1f} times capacity"
        )
        return Blocker("link", message, resource)

    def _get_free_qubits(self, program: ScheduledProgram) -> IntArray:
        """Return the data qubits of each processor that `program` may take, or -1 if it is out of service."""
        network, used = self.network, self.table.running_load.data_qubits
        free = network.data_qubits - used
        reserving = self._reserving
        if program is not reserving:
            if self._is_heavy(program.user):
                is_holder = self.table.user_loads[program.user].data_qubits * HEAVY_QUBIT_DIVISOR > network.data_qubits
                free -= is_holder * (network.data_qubits // RESERVE_DIVISOR)
            if reserving and reserving.plan and self.table.is_waiting(reserving) and not self._can_backfill(program):
                free[reserving.plan.footprint.processors] -= reserving.plan.footprint.qubit_counts
        return np.where(network.is_processor_available, np.maximum(free, 0), -1)

    def _get_preferred_qubits(self, program: ScheduledProgram) -> IntArray:
        """Return the free data qubits, without those of `avoided_processors` if `program` fits elsewhere."""
        free = self._get_free_qubits(program)
        if not self.avoided_processors:
            return free
        preferred = free.copy()
        preferred[self.avoided_processors] = -1
        return free if describe_qubit_shortage(program.demand, preferred) else preferred

    def _update_reservation(self, now_s: float) -> None:
        overdue = [
            program
            for program in self.table.list_waiting()
            if program.blocker is not None
            and program.blocker.resource == "data qubits"
            and now_s - program.admitted_at_s > RESERVATION_WAIT_S * self._time_scale
        ]
        self._reserving = min(overdue, key=lambda program: program.admitted_at_s, default=None)
        self._reservation_wait_s = 0.0
        if self._reserving is not None and self._reserving.plan is not None:
            footprint = self._reserving.plan.footprint
            free = self.network.data_qubits - self.table.running_load.data_qubits
            lacking = set(footprint.processors[free[footprint.processors] < footprint.qubit_counts].tolist())
            holders = [p for p in self.table.list_running() if p.plan and lacking & set(p.plan.placement.processors)]
            self._reservation_wait_s = max((program.remaining_s for program in holders), default=0.0)

    def _can_backfill(self, program: ScheduledProgram) -> bool:
        return _BACKFILL_FACTOR * estimate_nominal_times(self.network, program.demand)[1] < self._reservation_wait_s

    def _rank_programs(
        self, programs: list[ScheduledProgram], initial_counts: Counter[str]
    ) -> dict[ScheduledProgram, tuple[float, float]]:
        """Rank each program by its user's weighted count once it and that user's older `programs` run."""
        counts = initial_counts.copy()
        ranks = {}
        for program in sorted(programs, key=lambda program: program.admitted_at_s):
            counts[program.user] += 1
            ranks[program] = (counts[program.user] / self.table.get_user(program.user).weight, program.admitted_at_s)
        return ranks

    def _is_heavy(self, user: str) -> bool:
        return self.table.running_counts[user] >= HEAVY_PROGRAM_COUNT * self.table.get_user(user).weight

    def _has_usable_routes(self, plan: Plan) -> bool:
        return all(self.network.model.is_usable_at(route, 1) for routes in plan.placement.routes for route in routes)

    def _is_in_service(self, footprint: Footprint) -> bool:
        network = self.network
        if network.is_complete:
            return True
        links = footprint.resources[footprint.resources < network.link_count]
        return bool(
            network.is_processor_available[footprint.processors].all() and network.is_link_available[links].all()
        )

    def _suspend_program(self, program: ScheduledProgram) -> None:
        self.table.set_plan(program, None, is_running=False)
        program.next_attempt_at_s = 0.0
        self._on_change(program)
