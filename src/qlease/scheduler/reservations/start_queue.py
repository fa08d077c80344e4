"""The order in which waiting programs start: weighted fair queueing by each program's dominant resource.

A program's cost is the time for which it would need the whole cluster. That is its duration times its largest share of
the running limit, the data qubits or the links.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from qlease.model.fair_share import FairQueue
from qlease.scheduler.performance.footprint import estimate_nominal_times
from qlease.scheduler.performance.network import Network
from qlease.scheduler.reservations.capacity import Capacity
from qlease.scheduler.reservations.table import ProgramTable, ScheduledProgram

# For the order, only this much of a program's duration counts, so that a long program is not passed by every shorter
# one. Its user is charged the rest when it starts.
QUANTUM_S = 1.0
# One program costs at most this share of `max_backlog_s`, because others run beside it or preempt it.
MAX_BACKLOG_SHARE = 0.05


class _Cost(NamedTuple):
    """`order_s` is the part of `total_s` that decides a program's position in the queue."""

    total_s: float
    order_s: float


class StartQueue:
    """Holds the waiting programs that have never run. A suspended program has had its turn, and precedes these."""

    def __init__(self, network: Network, table: ProgramTable, capacity: Capacity) -> None:
        self._network = network
        self._table = table
        self._capacity = capacity
        time_scale = network.testbed.spec.time_scale
        self._quantum_s = QUANTUM_S * time_scale
        self._max_cost_s = MAX_BACKLOG_SHARE * network.model.settings.max_backlog_s * time_scale
        self._qubit_count = max(int(network.data_qubits.sum()), 1)
        self._queue: FairQueue[ScheduledProgram] = FairQueue()
        self._costs: dict[ScheduledProgram, _Cost] = {}
        self.total_cost_s = self._total_order_cost_s = 0.0

    def __len__(self) -> int:
        return len(self._queue)

    def __iter__(self) -> Iterator[ScheduledProgram]:
        return iter(self._queue)

    def count_programs(self, user: str) -> int:
        return self._queue.count_items(user)

    def is_next_in_turn(self, user: str) -> bool:
        """Return whether `user` has nothing waiting and has received no more than the others who wait."""
        return not self._queue or not (self._queue.count_items(user) or self._queue.get_lead(user))

    def add_program(self, program: ScheduledProgram) -> None:
        cost = self._costs[program] = self._compute_cost(program)
        self.total_cost_s += cost.total_s
        self._total_order_cost_s += cost.order_s
        weight = self._table.get_user(program.user).weight
        self._queue.push_item(program.user, program, cost.order_s, weight)

    def remove_program(self, program: ScheduledProgram, *, is_starting: bool) -> None:
        if (cost := self._costs.pop(program, None)) is None:
            return
        self.total_cost_s = self.total_cost_s - cost.total_s if self._costs else 0.0
        self._total_order_cost_s = self._total_order_cost_s - cost.order_s if self._costs else 0.0
        self._queue.remove_item(program.user, program, is_served=is_starting)
        if is_starting:
            self._queue.charge_user(program.user, cost.total_s - cost.order_s)

    def estimate_wait_s(self, user: str) -> float:
        """Return the time that the programs need which would start before a new one of `user`."""
        if not self._queue:
            return 0.0
        mean_s = self._total_order_cost_s / len(self._queue)
        ahead_s = self._queue.estimate_cost_ahead(user, mean_s, self._table.get_user(user).weight)
        return ahead_s / self._total_order_cost_s * self.total_cost_s

    def estimate_pinned_wait_s(self, program: ScheduledProgram) -> float:
        """Return the longest time for which its user's waiting programs need a device that `program` is pinned to."""
        if program.plan is None or program.demand.pinned_processors is None:
            return 0.0
        network = self._network
        work_s, qubit_s = np.zeros(len(network.service_s)), np.zeros(network.processor_count)
        for other in self._costs:
            if other.user == program.user and other.plan and other.demand.pinned_processors is not None:
                footprint = other.plan.footprint
                work_s[footprint.resources] += footprint.work_s
                qubit_s[footprint.processors] += footprint.qubit_counts * footprint.duration_s
        footprint = program.plan.footprint
        holding_s = (qubit_s / network.data_qubits.clip(min=1))[footprint.processors]
        return float(max(work_s[footprint.resources].max(initial=0), holding_s.max(initial=0)))

    def compute_qubit_share(self, program: ScheduledProgram) -> float:
        return sum(program.demand.qubit_counts) / self._qubit_count

    def compute_cost_s(self, program: ScheduledProgram) -> float:
        return self._compute_cost(program).total_s

    def _compute_cost(self, program: ScheduledProgram) -> _Cost:
        network, demand = self._network, program.demand
        if program.plan is None:
            duration_s = estimate_nominal_times(network, demand)[1]
            link_work_s = demand.remote_operation_count * network.typical_generation_s
        else:
            duration_s, link_work_s = program.plan.footprint.duration_s, program.plan.footprint.link_work_s
        share = max(1 / max(self._capacity.running_limit, 1), self.compute_qubit_share(program))
        share = max(share, link_work_s / duration_s / max(network.link_count, 1))
        total_s = min(share * duration_s, self._max_cost_s)
        return _Cost(total_s, min(share * self._quantum_s, total_s))
