"""Accepts a program only if it can finish. When the queue fills, the users with the most in it are refused first."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator

from msgspec.structs import replace

from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.program import Demand
from qlease.model.steps import Steps
from qlease.protocol.storage_usage import estimate_disk_bytes
from qlease.scheduler.admission.batch_planner import ProgramSequence, SequencePlans
from qlease.scheduler.admission.conditions import (
    MAX_RETRY_AFTER_S,
    MIN_RETRY_AFTER_S,
    Conditions,
    build_refusal,
    estimate_circuit_bytes,
)
from qlease.scheduler.admission.deadlines import DeadlineChecker
from qlease.scheduler.admission.memory import MemoryBudget
from qlease.scheduler.admission.route_latency import check_route_latency
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.planner import Plan, get_placement_key, is_costly_to_plan, plan_on_idle_network
from qlease.scheduler.reservations.dispatch import Dispatcher
from qlease.scheduler.reservations.program import Blocker, ScheduledProgram
from qlease.scheduler.reservations.shares import Account

# The share of the queue that a user may hold per unit of weight is (QUEUE_SHARE_FACTOR x its free share) to the power
# of QUEUE_SHARE_EXPONENT. One user alone fills about 7/8 of it, and a user with none waiting is refused only when it is
# full. With an exponent of 1, two floods in a row would leave no capacity for others.
QUEUE_SHARE_FACTOR = 8
QUEUE_SHARE_EXPONENT = 3
# The union of circuits is planned first if they have this many times its edges in all.
_MIN_UNION_SAVING = 8


class Admission:
    """Admission control for the programs of one `Dispatcher`."""

    def __init__(self, dispatcher: Dispatcher, shard_count: int = 1, memory: MemoryBudget | None = None) -> None:
        self.conditions = Conditions()
        self.memory = memory or MemoryBudget(dispatcher.table)
        self._dispatcher = dispatcher
        self._shard_count = shard_count
        self._table = dispatcher.table
        self._complete_network = Network(dispatcher.network.model)
        self._deadlines = DeadlineChecker(dispatcher, self._complete_network, self.conditions, shard_count)
        self._settings = dispatcher.network.model.settings
        self._max_backlog_s = self._settings.max_backlog_s * dispatcher.network.testbed.spec.time_scale

    def check_user(self, user: str, *, may_be_short: bool = False) -> None:
        """Raise `OverloadedError` if a program of `user` would not be admitted now, whatever it needs."""
        self.conditions.check_disk(self._settings)
        self._check_quota(user)
        capacity, shares = self._dispatcher.capacity, self._dispatcher.shares
        is_interactive = may_be_short and self._dispatcher.has_interactive_capacity(user)
        if capacity.check_running_count(ignores_soft_limits=is_interactive) is None:
            return
        account = shares.get_account(user, may_be_short)
        is_light = shares.is_light(shares.compute_usage_s(account))
        if blocker := capacity.check_running_count(ignores_soft_limits=is_interactive, is_light=is_light):
            self._check_queue(account, blocker, is_interactive)

    def exceeds_quota(self, user: str, new_count: int) -> bool:
        quota = self._table.get_user(user).max_active_programs
        return quota is not None and self._dispatcher.quota_gate.count_unfinished(user) + new_count > quota

    def plan_admission(self, program: ScheduledProgram) -> Steps[tuple[Plan, Blocker | None]]:
        """Return a plan for a new program and what it must wait for. Raise if it is infeasible or over a limit."""
        plan, blocker = yield from self._dispatcher.plan_start(program)
        if plan is None:
            assert blocker is not None
            if self._dispatcher.network.is_complete:
                raise ProgramRefusedError(blocker.message)
            yield from self._plan_on_idle_testbed(program.demand)
            raise build_refusal("devices", f"devices are down or drained: {blocker.message}", 10.0)
        return plan, blocker

    def admit_program(self, *members: ScheduledProgram) -> Steps[None]:
        """Add a program, or all programs of a batch, to the table, or raise and add none. Known IDs stay as they are.

        Each distinct circuit must be feasible. The first program starts if possible. The dispatcher starts the others,
        and unless they have a deadline, plans them again.
        """
        table, dispatcher = self._table, self._dispatcher
        if not (programs := [member for member in members if member.id not in table.programs]):
            return
        program, deadline_s, network = programs[0], programs[0].demand.deadline_s, dispatcher.network
        dispatcher.advance_time(program.admitted_at_s)
        self.memory.check_programs(programs)
        self.check_user(program.user, may_be_short=all(map(table.is_short, programs)))
        sequence_plans: list[SequencePlans] = []
        if deadline_s is not None and program.fixed_plan is None:
            sequence_plans = yield from self._plan_deadline(programs, deadline_s)
        # By program that stands for all with its placement key, a plan and what that must wait for.
        starts = {} if deadline_s is not None else (yield from self._plan_other_circuits(programs))
        plan, blocker = starts[program] = yield from self.plan_admission(program)
        is_outdated = bool(sequence_plans) and network is not dispatcher.network
        # Meanwhile another request may have added a member, and a known one may have ended. The caller commits all.
        if is_outdated or programs != [member for member in members if member.id not in table.programs]:
            yield from self.admit_program(*members)
            return
        # Other programs may have been admitted between the steps above.
        self.memory.check_programs(programs)
        self.conditions.check_pinned_processors(programs)
        self._check_quota(program.user, len(programs))
        disk_bytes = estimate_disk_bytes(member.demand for member in programs) + estimate_circuit_bytes(programs)
        self.conditions.check_disk_reservation(self._settings, disk_bytes, self._shard_count)
        program.plan, program.blocker = plan, blocker
        plans, sequences = [start[0] for start in starts.values()], list[ProgramSequence]()
        if deadline_s is not None:
            first_plans = next(iter(sequence_plans), {}) | {program.demand: plan}
            sequence_plans = dispatcher.batches.select_fitting_plans({program: first_plans}, sequence_plans[1:])
            sequences = dispatcher.batches.build_sequences(programs, sequence_plans, table.running_load)
            plans = list({item.footprint: item for row in sequences for item in row.list_plans()}.values())
            assert sum(len(sequence.programs) for sequence in sequences) == len(programs)
        self._check_conditions(programs, plans)
        if deadline_s is not None:
            self._check_other_regions(plans, blocker, len(programs))
            self._deadlines.check_present_load(sequences, deadline_s, blocker)
        else:
            for member in (member for member, start in starts.items() if start[1] is not None):
                self._deadlines.check_reserved_resources(member)
        self._check_waiting_programs(programs, plans)
        self.conditions.reserved_disk_bytes += disk_bytes
        for member in programs:
            dispatcher.add_program(member)
            self.memory.add_program(member)
        if len(programs) > 1:
            for sequence in sequences:
                table.set_sequence(sequence.programs, sequence.list_plans())
        if blocker is None:
            dispatcher.bind_program(program, plan, program.admitted_at_s)

    def estimate_queue_wait_s(self, program: ScheduledProgram) -> float:
        """Return the time until one running program has ended, plus that of the programs which start first."""
        shares, first_s = self._dispatcher.shares, min((p.remaining_s for p in self._table.list_running()), default=0.0)
        return first_s + shares.estimate_wait_s(shares.find_account(program))

    def _plan_other_circuits(
        self, programs: list[ScheduledProgram]
    ) -> Steps[dict[ScheduledProgram, tuple[Plan, Blocker | None]]]:
        """Apply `plan_admission` to one program for each placement key but that of the first.

        Programs that differ only in their edges are all feasible if their union is, which may be faster to plan.
        """
        starts, network = dict[ScheduledProgram, tuple[Plan, Blocker | None]](), self._complete_network
        groups = defaultdict[Hashable, list[ScheduledProgram]](list)
        for program in (yield from _select_distinct(programs, lambda demand: get_placement_key(network, demand)))[1:]:
            groups[get_placement_key(network, replace(program.demand, edges=()))].append(program)
        for members in groups.values():
            if union := (yield from _merge_edges(members)):
                with contextlib.suppress(ProgramRefusedError):
                    start = yield from self.plan_admission(union)
                    check_route_latency(network.model, start[0].placement)
                    starts[union] = start
                    continue
            for program in members:
                with _name_program(programs, program):
                    starts[program] = yield from self.plan_admission(program)
                yield
        return starts

    def _plan_deadline(self, programs: list[ScheduledProgram], deadline_s: float) -> Steps[list[SequencePlans]]:
        """Raise if an idle testbed would miss `deadline_s`. For a batch, return the plans of its sequences.

        The first sequence has a plan for every demand but, possibly, that of the first program.
        """
        dispatcher, batches, network = self._dispatcher, self._dispatcher.batches, self._complete_network
        idle_plans: SequencePlans = {}
        for program in (distinct_programs := (yield from _select_distinct(programs, lambda demand: demand))):
            if idle_plans:
                yield
            with _name_program(programs, program):
                plan = idle_plans[program.demand] = yield from self._plan_on_idle_testbed(program.demand)
        if len(programs) == 1:
            self._deadlines.check_idle_program(programs[0], plan.footprint, deadline_s)
            return []
        late_program, refusal = programs[0], None
        for program in distinct_programs:
            try:
                self._deadlines.check_idle_program(program, idle_plans[program.demand].footprint, deadline_s)
            except ProgramRefusedError as error:
                late_program, refusal = program, error
                break
            yield
        sequences = yield from batches.plan_sequences(network, programs, network.data_qubits, idle_plans=idle_plans)
        sequences[:1] = [idle_plans | next(iter(sequences), {})]
        idle_sequences = batches.build_sequences(programs, sequences, Load(network))
        try:
            with _name_program(programs, late_program):
                # Only the batch's refusal names a deadline that suffices for all programs.
                self._deadlines.check_idle_batch(idle_sequences, deadline_s)
                if refusal is not None:
                    raise refusal
        except ProgramRefusedError:
            # No deadline would help a batch that spans regions.
            if dispatcher.network.is_complete:
                plans = [plan for sequence in idle_sequences for plan in sequence.list_plans()]
                self._check_other_regions(plans, None, len(programs))
            raise
        if not self._table.programs and dispatcher.network.is_complete and not dispatcher.avoided_processors:
            return sequences
        sequences = (yield from dispatcher.plan_batch(programs)) or [{}]
        # The programs without a deadline will yield their data qubits.
        demands = [demand for demand in list(idle_plans)[1:] if demand not in sequences[0]]
        free, load = dispatcher.deadlines.compute_unreserved_qubits(programs[0]), self._table.running_load
        sequences[0] |= yield from batches.plan_demands(dispatcher.network, programs[0].id, demands, load, free)
        if not sequences[0].keys() >= set(demands):
            detail = "a program of the batch does not fit the devices in service beside the programs with deadlines"
            raise build_refusal("data qubits" if dispatcher.network.is_complete else "devices", detail, 10.0)
        return sequences

    def _plan_on_idle_testbed(self, demand: Demand) -> Steps[Plan]:
        """Plan with every device in service, so that a refusal is permanent."""
        return plan_on_idle_network(self._dispatcher.policy, self._complete_network, demand)

    def _check_other_regions(self, plans: list[Plan], blocker: Blocker | None, count: int) -> None:
        """A deadline that needs another region's scheduler must be a single program, and must start at once."""
        network = self._dispatcher.network
        regions = tuple(sorted({region for plan in plans for region in plan.footprint.regions}))
        if network.model.own_region is None or regions in ((), (network.model.own_region,)):
            return
        if count > 1:
            detail = (
                f"a batch with deadline_s must fit one region, but this one needs the regions {regions}; "
                "submit its programs one by one"
            )
            raise ProgramRefusedError(detail) if network.is_complete else build_refusal("devices", detail, 10.0)
        if blocker is not None:
            detail = f"{blocker.message}, and a deadline that spans regions cannot wait"
            raise build_refusal(blocker.resource, detail, MIN_RETRY_AFTER_S)

    def _check_conditions(self, programs: list[ScheduledProgram], plans: list[Plan]) -> None:
        for placement in dict.fromkeys(plan.placement for plan in plans):
            check_route_latency(self._complete_network.model, placement)
        if any(program.demand.sampling_cost_s > 0 for program in programs):
            self.conditions.check_sampler_backlog(
                self._table, programs[0].user, self._max_backlog_s, self._settings.max_running_programs
            )

    def _check_quota(self, user: str, new_count: int = 1) -> None:
        if self.exceeds_quota(user, new_count):
            count, quota = (
                self._dispatcher.quota_gate.count_unfinished(user),
                self._table.get_user(user).max_active_programs,
            )
            remaining_s = (program.remaining_s for program in self._table.list_running() if program.user == user)
            detail = f"user {user} has {count} unfinished programs, and max_active_programs is {quota}"
            detail += f", but the batch has {new_count} more" if new_count > 1 else ""
            default_s = (
                self.conditions.sampler_backlogs_s.get(user, 0.0)
                if self.conditions.sampling_counts[user]
                else MAX_RETRY_AFTER_S
            )
            raise build_refusal("quota", detail, min(remaining_s, default=default_s))

    def _check_waiting_programs(self, programs: list[ScheduledProgram], plans: list[Plan]) -> None:
        """Check the queue for those of `programs` that cannot start now, as if each were the most demanding.

        A batch is no backlog of its own, so an idle cluster takes all of it.
        """
        dispatcher, first, count = self._dispatcher, programs[0], len(programs)
        blocker, waiting_count = first.blocker, count
        if blocker is None:
            if count == 1 or not self._table.programs:
                return
            is_pinned = first.demand.pinned_processors is not None
            waiting_count -= min(
                dispatcher.capacity.count_startable_copies(item.footprint, is_pinned) for item in plans
            )
            if waiting_count <= 0:
                return
            shortage = Blocker("data qubits", f"the data qubits do not suffice for all {count} programs of the batch")
            blocker = dispatcher.capacity.check_running_count(count - 1) or shortage
        longest = max(programs, key=self._table.estimate_duration_s)
        account, pinned_wait_s = (
            dispatcher.shares.find_account(longest),
            dispatcher.shares.estimate_pinned_wait_s(first),
        )
        self._check_queue(account, blocker, dispatcher.is_interactive(longest), pinned_wait_s, waiting_count)

    def _check_queue(
        self, account: Account, blocker: Blocker, is_interactive: bool, pinned_wait_s: float = 0.0, new_count: int = 1
    ) -> None:
        """The queue also takes the programs that only a lowered running limit keeps from running.

        A few interactive programs of each user may exceed its limit, up to twice that in all.
        """
        shares, capacity = self._dispatcher.shares, self._dispatcher.capacity
        if limit := capacity.compute_share(self._settings.max_queued_programs):
            limit += capacity.max_running_count - capacity.running_limit
        user, count = account.user, self._table.waiting_count
        has_capacity = len(account.waiting) + new_count <= self._dispatcher.max_interactive_count
        if is_interactive and has_capacity and count + new_count <= 2 * limit:
            return
        own_count = self._table.active_counts[user] - self._table.running_counts[user]
        share = (QUEUE_SHARE_FACTOR * (limit - count - new_count + 1) / max(limit, 1)) ** QUEUE_SHARE_EXPONENT
        if own_count + new_count - 1 >= share * limit * self._table.get_user(user).weight:
            detail = f"{blocker.message}, and the queue holds {count} of {limit} programs, {own_count} of user {user}"
            detail += f", but {new_count} programs of the batch would wait" if new_count > 1 else ""
            raise build_refusal(blocker.resource, detail, shares.backlog_s / QUEUE_SHARE_FACTOR)
        is_long = bool(account.waiting) and shares.backlog_s > self._max_backlog_s
        if (wait_s := max(shares.estimate_wait_s(account) if is_long else 0.0, pinned_wait_s)) > self._max_backlog_s:
            detail = (
                f"{blocker.message}, and another program of user {user} would wait {wait_s:.0f} s "
                f"(max_backlog_s is {self._max_backlog_s:g} s)"
            )
            raise build_refusal(blocker.resource, detail, wait_s - 0.9 * self._max_backlog_s)


def _select_distinct(
    programs: list[ScheduledProgram], get_key: Callable[[Demand], Hashable]
) -> Steps[list[ScheduledProgram]]:
    """Return the first of `programs` for each key."""
    if len(programs) == 1:
        return programs
    selected: dict[Hashable, ScheduledProgram] = {}
    for program in programs:
        selected.setdefault(get_key(program.demand), program)
        if is_costly_to_plan(program.demand):
            yield
    return list(selected.values())


def _merge_edges(programs: list[ScheduledProgram]) -> Steps[ScheduledProgram | None]:
    """Return a program like the first of `programs` with the edges of all, unless that would save little planning."""
    counts: dict[tuple[int, int], int] = {}
    for program in programs:
        counts.update(((first, second), count) for first, second, count in program.demand.edges)
        if is_costly_to_plan(program.demand):
            yield
    if not 0 < _MIN_UNION_SAVING * len(counts) <= sum(len(program.demand.edges) for program in programs):
        return None
    program, edges = programs[0], tuple((*parts, count) for parts, count in sorted(counts.items()))
    return ScheduledProgram(program.id, program.user, replace(program.demand, edges=edges), program.admitted_at_s)


@contextlib.contextmanager
def _name_program(programs: list[ScheduledProgram], program: ScheduledProgram) -> Iterator[None]:
    """Add the index of `program` to a permanent refusal, unless it is the first."""
    try:
        yield
    except ProgramRefusedError as error:
        if program is programs[0] or isinstance(error, OverloadedError):
            raise
        raise ProgramRefusedError(f"sources[{programs.index(program)}]: {error.message}") from None
