"""The one measure of what each user has had, which orders starts, preemptions and operations on links.

A program's *share* is its largest fraction of the running limit, the data qubits or the links. Its *cost* is that
times its duration. An account's *usage* is the cost of its running programs plus the decaying cost of the ended ones,
divided by the user's weight. All are in seconds of the whole cluster. See journal/one-share-measure.md.
"""

import heapq
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from qlease.model.program import Demand
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import Network
from qlease.scheduler.reservations.capacity import LIGHT_SHARE, Capacity
from qlease.scheduler.reservations.program import ScheduledProgram, State
from qlease.scheduler.reservations.table import ProgramTable

# One program adds at most this share of `max_backlog_s` to the backlog, because others run beside it or preempt it.
MAX_BACKLOG_SHARE = 0.05
# The rank of an account that starts nothing halves this many times within `max_backlog_s`.
_AGING_RATE = 8
# In `Account.running_duration_s`, each program counts as at least this share of the longest short one.
_MIN_DURATION_SHARE = 0.25
# An account without programs is deleted below this usage.
_MIN_USAGE_S = 1e-5
# The usage that counts as light is computed again after this share of the running programs has started or ended.
_MAX_CHANGED_SHARE = 0.05

_get_admission_time_s = attrgetter("admitted_at_s")


@dataclass(eq=False, slots=True)
class Account:
    """A user has one for their short programs and one for the others, so that neither kind waits behind the other.

    `running` and `waiting` have each program's cost. `used_s` has decayed up to `updated_at_s`, and grows by
    `long_share` per second.
    `served_at_s` is the time of its last start, or the later one since which it has had a waiting program.
    """

    user: str
    is_short: bool
    running: dict[ScheduledProgram, float] = field(default_factory=dict)
    waiting: dict[ScheduledProgram, float] = field(default_factory=dict)
    used_s: float = 0.0
    updated_at_s: float = 0.0
    long_share: float = 0.0
    running_cost_s: float = 0.0
    running_duration_s: float = 0.0
    backlog_s: float = 0.0
    served_at_s: float = 0.0


class _Charge(NamedTuple):
    account: Account
    duration_s: float
    share: float
    cost_s: float


class FairShare:
    """Usage halves every `max_backlog_s`, and no more of a duration than that counts as cost.

    A longer program also adds its share for as long as it runs. A program's *rank* is its account's usage with that
    program. The cost of a waiting program decays too, so it finally preempts any that keeps running. A new catalog
    leader starts from the unfinished programs alone.
    """

    def __init__(self, network: Network, table: ProgramTable, capacity: Capacity) -> None:
        self.now_s = 0.0
        # The sum of the waiting programs' costs, each up to `MAX_BACKLOG_SHARE`.
        self.backlog_s = 0.0
        # By `is_short` and by user, the other regions' `measure_usage_s`.
        self.other_usage_s: tuple[dict[str, float], dict[str, float]] = ({}, {})
        self._network = network
        self._table = table
        self._capacity = capacity
        self._half_life_s = network.model.settings.max_backlog_s * network.testbed.spec.time_scale
        self._qubit_count = max(int(network.data_qubits[network.own_processors].sum()), 1)
        self._accounts: dict[tuple[str, bool], Account] = {}
        self._waiting_accounts: dict[Account, None] = {}
        self._running_accounts: dict[Account, None] = {}
        self._charges: dict[ScheduledProgram, _Charge] = {}
        self._light_usage_s = self._total_usage_s = self._pruned_at_s = 0.0
        self._change_count = math.inf

    def get_account(self, user: str, is_short: bool) -> Account:
        return self._accounts.get((user, is_short)) or Account(user, is_short)

    def find_account(self, program: ScheduledProgram) -> Account:
        """Return the account of `program`, or the one that it would get."""
        charge = self._charges.get(program)
        return charge.account if charge else self.get_account(program.user, self._table.is_short(program))

    def list_waiting_accounts(self) -> list[Account]:
        return list(self._waiting_accounts)

    def update_program(self, program: ScheduledProgram) -> None:
        """Follow a change of the state or plan of `program`."""
        if previous := self._charges.pop(program, None):
            self._remove_charge(program, previous)
        if previous and program.state is State.FINISHED:
            previous.account.used_s = self._decay_usage(previous.account) + previous.cost_s
        if not (program.is_running or program.is_waiting):
            return
        key = (program.user, self._table.is_short(program))
        account = self._accounts[key] = self.get_account(*key)
        duration_s = max(self._table.estimate_duration_s(program), _MIN_DURATION_SHARE * self._table.short_duration_s)
        charge = self._charges[program] = _Charge(account, duration_s, *self._compute_share_and_cost_s(program))
        if program.is_running or not (account.waiting or previous):
            account.served_at_s = self.now_s
        if program.is_running:
            account.running[program] = charge.cost_s
            self._count_running(charge, 1)
        else:
            account.waiting[program] = charge.cost_s
            self._count_waiting(charge, 1)

    def refresh_accounts(self) -> None:
        """Let the decay since the last call take effect on `is_light`, and delete the unused accounts."""
        self._change_count = math.inf
        if self.now_s - self._pruned_at_s > self._half_life_s:
            self._pruned_at_s = self.now_s
            self._accounts = {
                key: account
                for key, account in self._accounts.items()
                if account.running or account.waiting or self._decay_usage(account) > _MIN_USAGE_S
            }

    def compute_share(self, program: ScheduledProgram) -> float:
        return self._compute_share_and_cost_s(program)[0]

    def compute_footprint_share(self, footprint: Footprint) -> float:
        return self._measure_demand(footprint.demand, footprint, footprint.duration_s)[0]

    def compute_usage_s(self, account: Account, added_cost_s: float = 0.0) -> float:
        cost_s = self._decay_usage(account) + account.running_cost_s + added_cost_s
        cost_s += self.other_usage_s[account.is_short].get(account.user, 0.0)
        return cost_s / self._table.get_user(account.user).weight

    def measure_usage_s(self) -> tuple[dict[str, float], dict[str, float]]:
        """Return the costs in this region's accounts, as in `other_usage_s`."""
        self.refresh_accounts()
        usage_s: tuple[dict[str, float], dict[str, float]] = ({}, {})
        for (user, is_short), account in self._accounts.items():
            usage_s[is_short][user] = self._decay_usage(account) + account.running_cost_s
        return usage_s

    def compute_rank_s(self, program: ScheduledProgram) -> float:
        if (charge := self._charges.get(program)) is None:
            return self.compute_usage_s(self.find_account(program), self._compute_share_and_cost_s(program)[1])
        if program.is_running:
            return self.compute_usage_s(charge.account)
        waited_s = self.now_s - max(program.admitted_at_s, program.suspended_at_s)
        return self.compute_usage_s(charge.account, charge.cost_s * 0.5 ** (waited_s / self._half_life_s))

    def compute_start_rank_s(self, program: ScheduledProgram) -> float:
        """Return the rank that orders starts. It falls while the account starts nothing, so every queue moves."""
        return self.compute_rank_s(program) * self._compute_aging_factor(self.find_account(program))

    def is_light(self, rank_s: float) -> bool:
        """Return whether `rank_s` is among the lowest `LIGHT_SHARE` of the running programs' ranks."""
        self._update_totals()
        return rank_s < self._light_usage_s

    def compute_usage_fraction(self, account: Account) -> float:
        """Return the usage of `account` as a fraction of that of all accounts with a running program."""
        self._update_totals()
        return self.compute_usage_s(account) / self._total_usage_s if self._total_usage_s else 0.0

    def iterate_waiting(self) -> Iterator[ScheduledProgram]:
        """Yield the waiting programs by rank, each account's oldest first. A start between two counts at once."""
        heap: list[tuple[float, int, Account, list[ScheduledProgram] | None]] = [
            (self.compute_usage_s(account) * self._compute_aging_factor(account), index, account, None)
            for index, account in enumerate(self._waiting_accounts)
        ]
        heapq.heapify(heap)
        while heap:
            _, index, account, programs = heapq.heappop(heap)
            if programs is None:
                programs = sorted(account.waiting, key=_get_admission_time_s)[::-1]
            else:
                yield programs.pop()
            if programs:
                heapq.heappush(heap, (self.compute_start_rank_s(programs[-1]), index, account, programs))

    def rank_running(self, min_rank_s: float = 0.0) -> dict[ScheduledProgram, float]:
        """Return, where it exceeds `min_rank_s`, each running program's usage without its account's newer ones."""
        ranks_s = {}
        for account in self._running_accounts:
            if (rank_s := self.compute_usage_s(account)) <= min_rank_s:
                continue
            weight = self._table.get_user(account.user).weight
            for program in sorted(account.running, key=_get_admission_time_s)[::-1]:
                if rank_s > min_rank_s:
                    ranks_s[program] = rank_s
                rank_s -= account.running[program] / weight
        return ranks_s

    def is_next_in_turn(self, program: ScheduledProgram) -> bool:
        """Return whether the account of a new `program` has none waiting, and is not the last of those that do."""
        account = self.find_account(program)
        max_usage_s = max(map(self.compute_usage_s, self._waiting_accounts), default=math.inf)
        return not account.waiting and self.compute_usage_s(account) <= max_usage_s

    def estimate_wait_s(self, account: Account) -> float:
        """Return the backlog that would start before a new program of `account`."""
        rank_s, get_user = self.compute_usage_s(account, account.backlog_s), self._table.get_user
        return sum(
            min(other.backlog_s, max(rank_s - self.compute_usage_s(other), 0) * get_user(other.user).weight)
            for other in self._waiting_accounts
        )

    def estimate_pinned_wait_s(self, program: ScheduledProgram) -> float:
        """Return the longest time for which its account's queue needs a device that `program` is pinned to."""
        waiting = self.find_account(program).waiting
        if program.plan is None or program.demand.pinned_processors is None or not waiting:
            return 0.0
        network = self._network
        work_s, qubit_s = np.zeros(len(network.service_s)), np.zeros(network.processor_count)
        for other in waiting:
            if other.plan and other.demand.pinned_processors is not None and not other.has_started:
                footprint = other.plan.footprint
                work_s[footprint.resources] += footprint.work_s
                qubit_s[footprint.processors] += footprint.qubit_counts * footprint.duration_s
        footprint = program.plan.footprint
        holding_s = (qubit_s / network.data_qubits.clip(min=1))[footprint.processors]
        return float(max(work_s[footprint.resources].max(initial=0), holding_s.max(initial=0)))

    def validate_state(self) -> None:
        """Assert that each program of the table is charged once, as what it is."""
        accounts, table = self._accounts.values(), self._table
        assert self._charges.keys() == set(table.programs.values())
        assert sorted(p.id for item in accounts for p in item.running) == sorted(p.id for p in table.list_running())
        assert sorted(p.id for item in accounts for p in item.waiting) == sorted(p.id for p in table.list_waiting())
        assert self._waiting_accounts.keys() == {account for account in accounts if account.waiting}
        assert self._running_accounts.keys() == {account for account in accounts if account.running}
        assert all(math.isclose(item.running_cost_s, sum(item.running.values())) for item in accounts)
        assert math.isclose(self.backlog_s, sum(account.backlog_s for account in accounts), abs_tol=1e-9)

    def _compute_share_and_cost_s(self, program: ScheduledProgram) -> tuple[float, float]:
        footprint = program.plan.footprint if program.plan else None
        return self._measure_demand(program.demand, footprint, self._table.estimate_duration_s(program))

    def _measure_demand(self, demand: Demand, footprint: Footprint | None, duration_s: float) -> tuple[float, float]:
        """Return the share and the cost. A program holds its resources at least until the catalog learns of its end."""
        network = self._network
        link_work_s = demand.remote_operation_count * network.typical_generation_s
        if footprint is not None:
            link_work_s = footprint.link_work_s
        duration_s = max(duration_s, self._table.short_duration_s)
        share = max(
            1 / max(self._capacity.running_limit, 1),
            sum(demand.qubit_counts) / self._qubit_count,
            link_work_s / duration_s / max(len(network.own_links), 1),
        )
        if network.model.own_region is not None and footprint is not None:
            # Each of its regions charges it.
            share /= max(len(footprint.regions), 1)
        return share, share * min(duration_s, self._half_life_s)

    def _compute_aging_factor(self, account: Account) -> float:
        waited_s = self.now_s - account.served_at_s if account.waiting else 0.0
        return math.exp2(-_AGING_RATE * waited_s / self._half_life_s)

    def _decay_usage(self, account: Account) -> float:
        """Advance `account.used_s` to `now_s`, and return it."""
        if (elapsed_s := self.now_s - account.updated_at_s) > 0:
            steady_s = account.long_share * self._half_life_s / math.log(2)
            account.used_s = steady_s + (account.used_s - steady_s) * 0.5 ** (elapsed_s / self._half_life_s)
            account.updated_at_s = self.now_s
        return account.used_s

    def _remove_charge(self, program: ScheduledProgram, charge: _Charge) -> None:
        if charge.account.running.pop(program, None) is not None:
            self._count_running(charge, -1)
        else:
            del charge.account.waiting[program]
            self._count_waiting(charge, -1)

    def _count_running(self, charge: _Charge, sign: int) -> None:
        account = charge.account
        self._decay_usage(account)
        self._change_count += 1
        account.long_share += sign * charge.share * (charge.duration_s > self._half_life_s)
        account.running_cost_s += sign * charge.cost_s
        account.running_duration_s += sign * charge.duration_s
        self._running_accounts[account] = None
        if not account.running:
            del self._running_accounts[account]
            account.long_share = account.running_cost_s = account.running_duration_s = 0.0

    def _count_waiting(self, charge: _Charge, sign: int) -> None:
        account, change_s = charge.account, sign * min(charge.cost_s, MAX_BACKLOG_SHARE * self._half_life_s)
        account.backlog_s = account.backlog_s + change_s if account.waiting else 0.0
        self._waiting_accounts[account] = None
        if not account.waiting:
            del self._waiting_accounts[account]
        self.backlog_s = self.backlog_s + change_s if self._waiting_accounts else 0.0

    def _update_totals(self) -> None:
        """Short programs have priority in any case, so they do not count."""
        if self._change_count <= _MAX_CHANGED_SHARE * self._table.running_count:
            return
        accounts = [account for account in self._running_accounts if not account.is_short]
        usages_s = np.array([self.compute_usage_s(account) for account in accounts])
        ranks_s = np.sort(usages_s.repeat([len(account.running) for account in accounts])) if accounts else [math.inf]
        self._light_usage_s = float(ranks_s[int(LIGHT_SHARE * len(ranks_s))])
        self._total_usage_s, self._change_count = float(usages_s.sum()), 0
