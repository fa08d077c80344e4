"""Accepts a program with a deadline only if it will meet it, and leaves the earlier deadlines attainable."""

import copy
import decimal
import heapq
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import cache, partial
from itertools import product

import numpy as np
from msgspec.structs import replace

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Demand
from qlease.model.time_units import SECOND
from qlease.protocol.pacing import (
    DEADLINE_SAFETY_FACTOR,
    MIN_WINDOW_DIVISOR,
    USER_WINDOW_FACTOR,
    compute_deadline_window,
)
from qlease.scheduler.admission.batch_planner import ProgramSequence
from qlease.scheduler.admission.conditions import MIN_RETRY_AFTER_S, Conditions, build_refusal
from qlease.scheduler.admission.estimate import (
    add_network_time_s,
    estimate_host_time_s,
    estimate_lease_time_s,
    estimate_load_delay_s,
    estimate_network_time_s,
    estimate_reserve_s,
    estimate_run_time_s,
)
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.confinement import describe_qubit_shortage
from qlease.scheduler.reservations.capacity import check_data_qubits
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard
from qlease.scheduler.reservations.deadline_schedule import TOLERANCE_S, DeadlineSchedule
from qlease.scheduler.reservations.dispatch import Dispatcher
from qlease.scheduler.reservations.preemption import get_time_slice_s
from qlease.scheduler.reservations.program import Blocker, ScheduledProgram
from qlease.scheduler.reservations.reservation import Reservation

# With this many parallel operations on a link, a program keeps a backlog of requests there.
_MIN_BACKLOG = 6
# A refusal names the real network if that takes more than this share of the needed time.
_MIN_REPORTED_NETWORK_SHARE = 0.25
# Deadlines that reserve resources for more than this multiple of `max_backlog_s` must stay within their user's share.
LONG_RESERVATION_FACTOR = 10


class DeadlineChecker:
    """`network` has every device in service. `sequences` hold all programs of one submission."""

    def __init__(self, dispatcher: Dispatcher, network: Network, conditions: Conditions, shard_count: int) -> None:
        self._shares = dispatcher.shares
        self._table = dispatcher.table
        self._capacity = dispatcher.capacity
        self._guard: DeadlineGuard = dispatcher.deadlines
        self._reservations = dispatcher.reservations
        self._network = network
        self._max_backlog_s = network.model.settings.max_backlog_s * network.testbed.spec.time_scale
        self._conditions = conditions
        self._max_user_window = network.model.settings.lease_window * USER_WINDOW_FACTOR * shard_count

    def check_idle_program(self, program: ScheduledProgram, footprint: Footprint, deadline_s: float) -> None:
        network = self._network
        estimate_time_s = partial(estimate_run_time_s, network, load=Load(network))
        reservations = [self._guard.build_reservation(program, {footprint: 1})]
        if self._exceeds_idle_time(reservations, estimate_time_s, deadline_s):
            needed_s = _round_up(self._compute_min_deadline_s(reservations, estimate_time_s))
            raise ProgramRefusedError(
                f"deadline_s = {deadline_s:g} cannot be met: on an idle testbed the program needs {needed_s:g} s "
                f"with a safety margin (dependency chain {footprint.chain_s:.3g} s, busiest link "
                f"{(footprint.work_s * footprint.delay_factors).max(initial=0):.3g} s, "
                f"lease window {estimate_lease_time_s(network, footprint):.3g} s, "
                f"workers {estimate_host_time_s(network, footprint):.3g} s, "
                f"sampling {program.demand.sampling_cost_s:.3g} s, "
                f"failover {network.model.failover_ns / SECOND:.3g} s, "
                f"delays under load {estimate_load_delay_s(network, footprint):.3g} s)"
                f"{self._describe_sampling_remedy([program], needed_s - deadline_s)}"
            )

    def check_idle_batch(self, sequences: Sequence[ProgramSequence], deadline_s: float) -> None:
        network, sampling, programs = self._network, self._guard.sampling, _list_programs(sequences)
        estimate_time_s = cache(partial(estimate_run_time_s, network, load=Load(network)))
        reservations = [
            item._replace(alone_s=_sum_times_s(item, estimate_time_s)) for item in self._build_reservations(sequences)
        ]
        demands = dict.fromkeys(program.demand for program in programs)
        waits_s = {demand: sampling.compute_batch_wait_s(programs, demand) for demand in demands}
        wait_s, describe_limit = max(waits_s.values()), partial(self._describe_batch_limit, programs, waits_s)
        limit = describe_limit(deadline_s)
        if self._exceeds_idle_time(reservations, estimate_time_s, deadline_s - wait_s) or limit:
            min_s = max(self._compute_min_deadline_s(reservations, estimate_time_s, wait_s), deadline_s)
            candidates_s = (_round_up(min_s * 1.25**exponent) for exponent in range(64))
            needed_s = next((time_s for time_s in candidates_s if not describe_limit(time_s)), _round_up(min_s))
            raise ProgramRefusedError(
                f"deadline_s = {deadline_s:g} cannot be met: on an idle testbed the {len(programs)} programs of the "
                f"batch need {needed_s:g} s with a safety margin{limit}"
                f"{self._describe_sampling_remedy(programs, needed_s - deadline_s)}"
            )

    def check_present_load(
        self, sequences: Sequence[ProgramSequence], deadline_s: float, blocker: Blocker | None
    ) -> None:
        programs, reservations = _list_programs(sequences), self._build_reservations(sequences)
        self._check_user_share(reservations)
        self._check_successor_qubits(reservations[0])
        needed_s = self._estimate_needed_s(reservations, cache(self._estimate_run_time_s))
        if needed_s > deadline_s:
            detail = f"under the present load the program needs {needed_s:.3g} s, but deadline_s = {deadline_s:g}"
            if (network_s := self._estimate_network_s(reservations)) > _MIN_REPORTED_NETWORK_SHARE * needed_s:
                detail += f"; the measured round trips between its workers and relays take {network_s:.3g} s"
            raise build_refusal("link", detail, needed_s - deadline_s)
        if sampled := [program for program in programs if program.demand.sampling_cost_s > 0]:
            needed_s += self._check_sampling(sampled, deadline_s - needed_s)
        self._check_lease_windows(programs)
        if blocker is not None:
            self._check_wait(programs[0], blocker, deadline_s - needed_s)
        self._check_schedule(reservations, programs)

    def check_reserved_resources(self, program: ScheduledProgram) -> None:
        """Refuse a program that would wait beyond `max_backlog_s` for deadlines that cannot be suspended for it."""
        slice_s = get_time_slice_s(self._table.is_short(program)) * self._network.testbed.spec.time_scale
        fixed = [
            item
            for item in self._guard.get_schedule().reservations
            if item.alone_s > self._max_backlog_s and not self._guard.can_suspend(item.program, program, slice_s)
        ]
        if not fixed:
            return
        wait_s = min(item.alone_s for item in fixed)
        detail = (
            f"programs with deadlines run for at least {wait_s:.0f} s more (max_backlog_s is {self._max_backlog_s:g} s)"
        )
        free = (self._network.data_qubits - self._guard.sum_data_qubits(fixed)).clip(min=0)
        if shortage := describe_qubit_shortage(program.demand, free):
            raise build_refusal("data qubits", f"{detail}, and beside them {shortage}", wait_s)
        if len(fixed) >= self._capacity.max_running_count:
            raise build_refusal("queue", f"{len(fixed)} {detail}", wait_s)

    def _check_user_share(self, reservations: list[Reservation]) -> None:
        """Deadlines override fair sharing, so a user's long ones get at most the share beside one other user."""
        user = reservations[0].program.user
        weight = self._table.get_user(user).weight
        limit, share = self._compute_max_share(user), self._compute_reserved_share(reservations)
        if not share:
            return
        suffix = f"(limit {limit:.1%} at weight {weight:g}); a later deadline_s reserves less"
        if share > limit:
            raise ProgramRefusedError(
                f"until its deadline the submission would reserve {share:.1%} of the testbed {suffix}, "
                f"and it needs {_round_up(self._compute_reserved_s(reservations) / limit):g} s"
            )
        own = [item for item in self._guard.get_schedule().reservations if item.program.user == user]
        share += sum(self._compute_reserved_share([item]) for item in own)
        if share > limit:
            detail = f"the long deadlines of user {user} would reserve {share:.1%} of the testbed {suffix}"
            raise build_refusal("quota", detail, min(item.program.remaining_s for item in own))

    def _compute_max_share(self, user: str) -> float:
        weight = self._table.get_user(user).weight
        return weight / (weight + 1)

    def _compute_reserved_share(self, reservations: list[Reservation]) -> float:
        """Return the mean share of its dominant resource that a long submission needs until its deadline, or 0."""
        deadline_s = reservations[0].program.demand.deadline_s
        return 0.0 if deadline_s is None else self._compute_reserved_s(reservations) / deadline_s

    def _compute_reserved_s(self, reservations: list[Reservation]) -> float:
        """Return for how long a long submission would use all of its dominant resource, or 0 for a short one."""
        times_s = [
            (footprint, count * DEADLINE_SAFETY_FACTOR * footprint.duration_s)
            for item in reservations
            for footprint, count in item.program_counts.items()
        ]
        if sum(time_s for _, time_s in times_s) <= LONG_RESERVATION_FACTOR * self._max_backlog_s:
            return 0.0
        return sum(self._shares.compute_footprint_share(item) * time_s for item, time_s in times_s)

    def _check_successor_qubits(self, reservation: Reservation) -> None:
        """The first sequence of a batch may wait, so nothing else has compared its later plans with other deadlines."""
        if len(reservation.program_counts) > 1:
            unreserved = self._guard.compute_unreserved_qubits(reservation.program)
            if blocker := check_data_qubits(reservation.data_qubits, unreserved):
                detail = f"beside the programs with deadlines, {blocker.message}"
                raise build_refusal(blocker.resource, detail, MIN_RETRY_AFTER_S)

    def _check_sampling(self, added: list[ScheduledProgram], slack_s: float) -> float:
        """Return the longest wait for a sampler. It must fit `slack_s`, and the sampling make no deadline late."""
        guard, waits_s = self._guard, self._guard.sampling.compute_waits_s(added)
        for program in added:
            demand, wait_s = program.demand, waits_s.get(program.id, 0.0)
            max_wait_s = min(slack_s, guard.sampling.compute_max_wait_s(demand))
            # A deadline is no way to pass the user's own backlog.
            fair_wait_s = self._conditions.estimate_sampling_wait_s(self._table, program.user, demand.sampling_cost_s)
            for time_s, limit_s in ((wait_s, max_wait_s), (fair_wait_s, slack_s)):
                if time_s > limit_s + TOLERANCE_S:
                    detail = (
                        f"the program could wait {time_s:.3g} s for a sampler, but deadline_s = {demand.deadline_s:g} "
                        f"allows {limit_s:.3g} s"
                    )
                    raise build_refusal("sampler backlog", detail, time_s - limit_s)
        schedule = guard.get_schedule()
        slacks_s = {
            other.id: schedule.latest_starts_s[index] - guard.now_s for other, index in schedule.indexes.items()
        }
        if late := guard.sampling.find_late_job(added, slacks_s):
            left_s = late.due_at_s - guard.now_s
            detail = f"a program that needs a sampler has {left_s:.3g} s to its deadline, which would not suffice"
            raise build_refusal("sampler backlog", detail, late.due_at_s - added[0].due_at_s)
        return max(waits_s.get(program.id, 0.0) for program in added)

    def _check_schedule(self, reservations: list[Reservation], programs: list[ScheduledProgram]) -> None:
        """Every deadline must be attainable even if the programs that do not yield to it go first."""
        guard = self._guard
        schedule, late = guard.extend_schedule(reservations, programs)
        if late is not None:
            left_s = late.due_at_s - guard.now_s
            detail = f"a program on the same links has {left_s:.3g} s to its deadline, which would not suffice"
            raise build_refusal("link", detail, late.remaining_s)
        for reservation in reservations:
            index = schedule.indexes[reservation.program]
            needed_s, lateness_s = schedule.needed_s[index], guard.now_s - schedule.latest_starts_s[index]
            if needed_s > reservation.alone_s + TOLERANCE_S and lateness_s > 0:
                total_s = reservation.program.due_at_s - schedule.latest_starts_s[index]
                detail = f"beside the earlier deadlines the program needs {total_s:.3g} s"
                raise build_refusal("link", detail, lateness_s)
            self._reservations.check_deadline(schedule, index)

    def _build_reservations(self, sequences: Sequence[ProgramSequence]) -> list[Reservation]:
        return [
            self._guard.build_reservation(item.programs[0], Counter(plan.footprint for plan in item.list_plans()))
            for item in sequences
        ]

    def _estimate_needed_s(
        self, reservations: list[Reservation], estimate_time_s: Callable[[Footprint], float]
    ) -> float:
        """Return the time of the longest of one submission's `reservations` beside the others, with its margins."""
        network, needed_s = self._network, 0.0
        cpu_s = sum(_sum_times_s(item, partial(estimate_host_time_s, network)) for item in reservations)
        for item, shared_s in zip(reservations, DeadlineSchedule(network, reservations).needed_s.tolist(), strict=True):
            own_s = _sum_times_s(item, estimate_time_s)
            time_s = max(own_s + (shared_s - item.alone_s), cpu_s)
            # The schedule keeps the reserve for `own_s`, which may be the larger one.
            reserve_s = max(estimate_reserve_s(network, *row) for row in product(item.program_counts, {own_s, time_s}))
            needed_s = max(needed_s, DEADLINE_SAFETY_FACTOR * time_s + reserve_s)
        return needed_s

    def _exceeds_idle_time(
        self, reservations: list[Reservation], estimate_time_s: Callable[[Footprint], float], allowed_s: float
    ) -> bool:
        """Return whether a refusal is permanent. Load or a fault may have raised the measured round trips.

        They therefore count only while no program is admitted, and only if they are a small part of the time.
        """
        if self._estimate_needed_s(reservations, estimate_time_s) > allowed_s:
            return True
        if self._table.programs:
            return False
        needed_s = self._estimate_measured_s(reservations, estimate_time_s)
        is_network_slow = self._estimate_network_s(reservations) > _MIN_REPORTED_NETWORK_SHARE * needed_s
        return needed_s > allowed_s and not is_network_slow

    def _estimate_network_s(self, reservations: list[Reservation]) -> float:
        return max(_sum_times_s(item, partial(estimate_network_time_s, self._network)) for item in reservations)

    def _estimate_measured_s(
        self, reservations: list[Reservation], estimate_time_s: Callable[[Footprint], float]
    ) -> float:
        """Like `_estimate_needed_s`, with the measured round trips."""
        return self._estimate_needed_s(
            reservations, lambda footprint: add_network_time_s(self._network, footprint, estimate_time_s(footprint))
        )

    def _compute_min_deadline_s(
        self, reservations: list[Reservation], estimate_time_s: Callable[[Footprint], float], wait_s: float = 0.0
    ) -> float:
        """Return the least deadline that fits the measured round trips and the user's share on an idle cluster."""
        share_s = self._compute_reserved_s(reservations) / self._compute_max_share(reservations[0].program.user)
        return max(wait_s + self._estimate_measured_s(reservations, estimate_time_s), share_s)

    def _describe_batch_limit(
        self, programs: list[ScheduledProgram], waits_s: dict[Demand, float], deadline_s: float
    ) -> str:
        """Return the suffix of a refusal, which is empty unless samplers or leases exclude `deadline_s`."""
        for demand, wait_s in waits_s.items():
            if wait_s > (max_wait_s := self._guard.sampling.compute_max_wait_s(replace(demand, deadline_s=deadline_s))):
                return f"; they would wait up to {wait_s:.3g} s for a sampler (limit {max_wait_s:.3g} s)"
        window = self._sum_reserved_windows(replace(program.demand, deadline_s=deadline_s) for program in programs)
        if window > self._max_user_window:
            return f"; they would need leases for {window:,} operations at a time (limit {self._max_user_window:,})"
        return ""

    def _sum_reserved_windows(self, demands: Iterable[Demand]) -> int:
        """Return the lease windows that the deadlines need, without those that every program gets."""
        settings = self._network.model.settings
        windows = (compute_deadline_window(settings, self._network.testbed, demand) for demand in demands)
        return sum(window for window in windows if window > settings.lease_window // MIN_WINDOW_DIVISOR)

    def _check_lease_windows(self, programs: list[ScheduledProgram]) -> None:
        """A shard never narrows the window that a deadline needs, so admission bounds their sum for each user."""
        settings, testbed, table = self._network.model.settings, self._network.testbed, self._table
        if not (window := self._sum_reserved_windows(program.demand for program in programs)):
            return
        program = programs[0]
        others = [other for other in table.programs.values() if other.user == program.user]
        window += sum(compute_deadline_window(settings, testbed, other.demand) for other in others)
        if window > self._max_user_window:
            detail = (
                f"the deadlines of user {program.user} would need leases for {window:,} operations at a time "
                f"(limit {self._max_user_window:,}); a later deadline_s needs fewer"
            )
            retry_after_s = min(other.remaining_s for other in others if other.demand.deadline_s is not None)
            raise build_refusal("lease window", detail, retry_after_s)

    def _check_wait(self, program: ScheduledProgram, blocker: Blocker, slack_s: float) -> None:
        """The program may wait only for the next programs to end, and only in its user's turn."""
        table = self._table
        rank = 1 + sum(other.demand.deadline_s is not None for other in table.list_waiting())
        ends_s = heapq.nsmallest(rank, map(self._estimate_remaining_s, table.list_running()))
        wait_s = DEADLINE_SAFETY_FACTOR * max(ends_s, default=0.0)
        can_wait = blocker.resource != "data qubits" and blocker.device is None and len(ends_s) == rank
        if not can_wait or wait_s > slack_s or not self._shares.is_next_in_turn(program):
            detail = f"{blocker.message}, and the program would not start in time for its deadline"
            raise build_refusal(blocker.resource, detail, wait_s)

    def _describe_sampling_remedy(self, programs: list[ScheduledProgram], excess_s: float) -> str:
        """Return the suffix of a refusal, which is empty unless the time reserved for sampling covers `excess_s`."""
        reserved_s = self._guard.sampling.compute_batch_wait_s(programs)
        if reserved_s < excess_s:
            return ""
        remedy = f"; {reserved_s:.3g} s of that is reserved for sampling, so raise deadline_s or request fewer shots"
        if any(spec.noise.relaxation_rate for spec in self._network.testbed.processors):
            remedy += " (exact relaxation can dominate the sampling cost, and is planned regardless of deadline_s)"
        return remedy

    def _estimate_remaining_s(self, program: ScheduledProgram) -> float:
        assert program.plan is not None
        utilization = self._table.running_load.utilization[program.plan.footprint.resources]
        return program.remaining_s * float(utilization.max(initial=1))

    def _compute_competing_load(self, footprint: Footprint) -> Load:
        """A deadline's bookings, and a backlog of its one-hop requests, get at least every other pair of a link."""
        load = self._table.running_load
        max_utilization = np.full_like(load.utilization, np.inf)
        is_served = (footprint.work_s >= _MIN_BACKLOG * footprint.chain_s) | footprint.makes_bookings
        max_utilization[footprint.resources[is_served]] = 1
        max_utilization += self._guard.get_schedule().utilization
        load = copy.copy(load)
        load.utilization = np.minimum(load.utilization, max_utilization)
        return load

    def _estimate_run_time_s(self, footprint: Footprint) -> float:
        duration_s = estimate_run_time_s(self._network, footprint, self._compute_competing_load(footprint))
        duration_s = add_network_time_s(self._network, footprint, duration_s)
        if capacity := self._conditions.capacity:
            # A saturated cluster gives each running program about an equal share of its goodput.
            running = self._table.list_running()
            backlog = sum(other.remaining_fraction * other.demand.remote_operation_count for other in running)
            count = footprint.demand.remote_operation_count
            duration_s = max(duration_s, min(count * (len(running) + 1), backlog + count) / capacity)
        return duration_s


def _round_up(time_s: float) -> float:
    """Keep three significant digits."""
    return float(decimal.Context(3, decimal.ROUND_CEILING).create_decimal(time_s))


def _list_programs(sequences: Sequence[ProgramSequence]) -> list[ScheduledProgram]:
    return [program for sequence in sequences for program in sequence.programs]


def _sum_times_s(reservation: Reservation, estimate_time_s: Callable[[Footprint], float]) -> float:
    return sum(count * estimate_time_s(footprint) for footprint, count in reservation.program_counts.items())
