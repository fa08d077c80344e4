"""Keeps data qubits free for wide programs, which a stream of narrow ones would otherwise pass for ever."""

from collections.abc import Callable

import numpy as np

from qlease.scheduler.performance.footprint import estimate_nominal_times
from qlease.scheduler.performance.network import FloatArray, IntArray, Network
from qlease.scheduler.placement.planner import describe_qubit_shortage
from qlease.scheduler.reservations.table import ProgramTable, ScheduledProgram

# The least wait before a hold, and the wait for each multiple of its user's fair share that a program needs.
MIN_WAIT_S = 5.0
WAIT_PER_FAIR_SHARE_S = 1.5
# A program may use held data qubits if it is this many times shorter than the wait for the hold.
BACKFILL_FACTOR = 4.0


class QubitHold:
    """`indexes` numbers the programs that have a hold, in order of precedence. Arrays have a row for each.

    A program keeps its hold until it starts, whatever else it waits for meanwhile.
    """

    def __init__(
        self, network: Network, table: ProgramTable, compute_qubit_share: Callable[[ScheduledProgram], float]
    ) -> None:
        self.indexes: dict[ScheduledProgram, int] = {}
        self._network = network
        self._table = table
        self._compute_qubit_share = compute_qubit_share
        self._clear_holds()

    def update(self, now_s: float) -> None:
        """Give a hold to each overdue program that fits beside the earlier holds, and that those do not serve.

        A hold on a processor serves a later program too, unless it lets in programs that would outlast that one's wait.
        """
        network, table = self._network, self._table
        free = network.data_qubits - table.running_load.data_qubits
        programs = [p for p in table.list_waiting() if p in self.indexes or self._is_overdue(p, free, now_s)]
        self._clear_holds()
        if not programs:
            return
        busy_s, has_long_program = np.zeros(network.processor_count), np.zeros(network.processor_count, np.bool_)
        for other in table.list_running():
            if other.plan is not None:
                processors = other.plan.footprint.processors
                busy_s[processors] = np.maximum(busy_s[processors], other.remaining_s)
                has_long_program[processors] |= not table.is_short(other)
        served_waits_s = np.full(network.processor_count, np.inf)
        for program in sorted(programs, key=lambda program: program.waiting_since_s):
            if program.plan is None:
                continue
            processors, counts = program.plan.footprint.processors, program.plan.footprint.qubit_counts
            unheld = network.data_qubits.copy()
            self.subtract_qubits(unheld, program, is_interactive=False)
            lacking = processors[free[processors] < counts]
            wait_s = float(busy_s[lacking].max(initial=0))
            is_served = (served_waits_s[processors] <= BACKFILL_FACTOR * wait_s).all()
            if not is_served and (counts <= unheld[processors]).all():
                served_waits_s[processors] = np.minimum(served_waits_s[processors], wait_s)
                self._add_hold(program, wait_s, not has_long_program[lacking].any())

    def release_hold(self, program: ScheduledProgram) -> None:
        if (index := self.indexes.pop(program, None)) is not None:
            self._qubit_counts[index] = 0

    def subtract_qubits(self, free_data_qubits: IntArray, program: ScheduledProgram, *, is_interactive: bool) -> None:
        """Take from `free_data_qubits` what `program` must leave to the holds that precede its own.

        The short programs that waited when a holder was suspended pass. So does a later interactive one, unless its
        user's short programs could otherwise overlap for ever.
        """
        if not self.indexes:
            return
        applies = self._waits_s <= BACKFILL_FACTOR * estimate_nominal_times(self._network, program.demand)[1]
        applies[self.indexes.get(program, len(applies)) :] = False
        if self._table.is_short(program):
            applies &= self._suspension_times_s < program.admitted_at_s
        if is_interactive:
            applies &= self._awaits_only_short & (program.user in self._table.short_running_counts)
        free_data_qubits -= self._qubit_counts[applies].sum(axis=0)

    def _clear_holds(self) -> None:
        self.indexes = {}
        self._qubit_counts: IntArray = np.zeros((0, self._network.processor_count), np.intp)
        self._waits_s: FloatArray = np.zeros(0)
        self._suspension_times_s: FloatArray = np.zeros(0)
        self._awaits_only_short = np.zeros(0, np.bool_)

    def _add_hold(self, program: ScheduledProgram, wait_s: float, awaits_only_short: bool) -> None:
        assert program.plan is not None
        counts = np.zeros(self._network.processor_count, np.intp)
        counts[program.plan.footprint.processors] = program.plan.footprint.qubit_counts
        self.indexes[program] = len(self._waits_s)
        self._qubit_counts = np.vstack([self._qubit_counts, counts])
        self._waits_s = np.append(self._waits_s, wait_s)
        self._suspension_times_s = np.append(self._suspension_times_s, program.suspended_at_s)
        self._awaits_only_short = np.append(self._awaits_only_short, awaits_only_short)

    def _is_overdue(self, program: ScheduledProgram, free_data_qubits: IntArray, now_s: float) -> bool:
        """Return whether `program` has waited long and lacks data qubits. Its blocker names only one of its needs."""
        fair_share = self._table.get_user(program.user).weight / len(self._table.active_counts)
        wait_s = max(WAIT_PER_FAIR_SHARE_S * self._compute_qubit_share(program) / fair_share, MIN_WAIT_S)
        if now_s - program.waiting_since_s <= wait_s * self._network.testbed.spec.time_scale:
            return False
        is_blocked = program.blocker is not None and program.blocker.resource == "data qubits"
        return is_blocked or describe_qubit_shortage(program.demand, free_data_qubits) is not None
