"""Restarts stalled runs, and fails the programs that cannot continue, so that no accepted program waits for ever."""

from collections.abc import Callable
from typing import NamedTuple

from qlease.catalog.controllers.shards import ShardFollower
from qlease.protocol.layout import Layout
from qlease.scheduler.admission.route_latency import describe_route_latency
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.table import ProgramTable

# A step of a program outlasts this multiple of its expected duration with a negligible probability.
STEP_TIMEOUT_FACTOR = 30
PROGRESS_CHECK_INTERVAL_S = 1.0


class _Stall(NamedTuple):
    acknowledged_count: int
    preemption_count: int
    duration_s: float
    rollback_count: int
    # The part of `duration_s` since the last rollback.
    run_duration_s: float


class TimeoutMonitor:
    """Times are counted only while a program's shard is reachable, and start again with each catalog leader."""

    def __init__(
        self,
        layout: Layout,
        model: RouteModel,
        table: ProgramTable,
        get_shard: Callable[[str], ShardFollower],
        restart_program: Callable[[ScheduledProgram], None],
    ) -> None:
        self._timeout_s = layout.settings.unavailable_timeout_s * max(layout.testbed.time_scale, 1.0)
        self._model = model
        self._table = table
        self._unchecked_s = 0.0
        self._get_shard = get_shard
        self._restart_program = restart_program
        self._unavailable_s: dict[str, float] = {}
        self._stalls: dict[ScheduledProgram, _Stall] = {}

    def fail_overdue_programs(self, elapsed_s: float) -> None:
        """Add `elapsed_s` to the wait of each program that lacks a device, or that runs and commits nothing."""
        previous_s, self._unavailable_s = self._unavailable_s, {}
        for program in self._table.list_waiting():
            blocker = program.blocker
            if blocker and blocker.resource == "devices" and (shard := self._get_shard(program.id)).is_reachable:
                self._unavailable_s[program.id] = waited_s = previous_s.get(program.id, 0.0) + elapsed_s
                if waited_s >= self._timeout_s:
                    shard.fail_program(program.id, f"could not continue for {self._timeout_s:g} s: {blocker.message}")
        self._unchecked_s += elapsed_s
        if self._unchecked_s < PROGRESS_CHECK_INTERVAL_S:
            return
        elapsed_s, self._unchecked_s = self._unchecked_s, 0.0
        self._stalls = {program: stall for program, stall in self._stalls.items() if program.id in self._table.programs}
        for program in self._table.list_running():
            if not program.is_foreign:
                self._check_progress(program, elapsed_s)

    def _check_progress(self, program: ScheduledProgram, elapsed_s: float) -> None:
        """A wait for the hosts or the network stops the clock: a deferral, a busy run, a rollback, or high latency.

        A preemption resets it, because the work that it discards says nothing about the program or its devices.
        """
        shard = self._get_shard(program.id)
        progress, stall = shard.programs.get(program.id), self._stalls.get(program)
        if progress is None or progress.deferred_ns or progress.is_busy:
            return
        count = progress.acknowledged_operation_count
        is_stalled = stall is not None and stall[:2] == (count, program.preemption_count) and shard.is_reachable
        is_same_run = stall is not None and is_stalled and stall.rollback_count == progress.rollback_count
        if stall and is_same_run and stall.duration_s > self._timeout_s / 2 and self._is_network_slow(program):
            return
        duration_s = stall.duration_s + elapsed_s * is_same_run if stall and is_stalled else 0.0
        run_s = stall.run_duration_s + elapsed_s if stall and is_same_run else 0.0
        self._stalls[program] = _Stall(count, program.preemption_count, duration_s, progress.rollback_count, run_s)
        if duration_s <= self._timeout_s / 2:
            return
        step_s = self._estimate_step_s(program)
        limit_s = self._timeout_s + STEP_TIMEOUT_FACTOR * step_s
        if duration_s > limit_s:
            shard.fail_program(
                program.id,
                f"no operation committed for {duration_s:.0f} s, although the slowest step should take {step_s:.3g} s; "
                f"{count} of {program.demand.operation_count} operations are acknowledged, "
                f"after {progress.rollback_count} rollbacks",
            )
        elif run_s > limit_s / 2:
            # The timeouts by which workers and shards detect a lost message grow with the pair lifetime.
            self._restart_program(program)

    def _is_network_slow(self, program: ScheduledProgram) -> bool:
        assert program.plan is not None
        return describe_route_latency(self._model, program.plan.placement) is not None

    def _estimate_step_s(self, program: ScheduledProgram) -> float:
        """Return the expected time to the next result, if every program on its busiest resource goes first."""
        assert program.plan is not None
        footprint = program.plan.footprint
        sharing_count = int(self._table.running_load.program_counts[footprint.resources].max(initial=1))
        return sharing_count * footprint.max_step_s
