"""How long before its deadline a program must leave the testbed, given the sampling of the other deadlines.

Any sampler may claim any job, so the bounds hold even if all jobs share one core, earliest deadline first.
See `qlease.protocol.sampling_urgency` and journal/bugs/deadline-lost-its-sampler.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from qlease.model.program import Demand
from qlease.model.time_units import SECOND
from qlease.protocol.sampling_urgency import URGENT_LATENCY_S, URGENT_SHARE, compute_horizon_s, compute_urgency_s
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.table import ProgramTable

_ROUNDING_ERROR_S = 1e-6


def _compute_share(model: RouteModel) -> float:
    """Return the share of a core that one scheduler's jobs may count on. If each part suffices, so does the whole."""
    return URGENT_SHARE / (1 if model.own_region is None else model.region_count)


def _compute_sampling_s(cost_s: float, model: RouteModel) -> float:
    """Return the time of one job. Jobs preempt each other, so one sampler's failure can repeat nearly all of each."""
    return cost_s * (2 if model.failover_ns else 1) / _compute_share(model)


def compute_sampling_reserve_s(cost_s: float, model: RouteModel) -> float:
    """Return the time for one job and one failover."""
    sampling_s = URGENT_LATENCY_S + _compute_sampling_s(cost_s, model) if cost_s else 0.0
    return sampling_s + model.failover_ns / SECOND


@dataclass
class DeadlineJob:
    """`due_at_s` is log time. `served_s` is a lower bound on the CPU time that the job has had."""

    program_id: str
    demand: Demand
    due_at_s: float
    served_s: float = 0.0

    def is_urgent(self, now_s: float) -> bool:
        demand = self.demand
        return compute_urgency_s(demand.sampling_cost_s, demand.deadline_s or 0.0, self.due_at_s - now_s) < np.inf


class SamplingDeadlines:
    """Covers the deadlines in `table`, and the *ready* ones that have left it. `revision` counts changes of those."""

    def __init__(self, table: ProgramTable, model: RouteModel) -> None:
        self.revision = 0
        self._table = table
        self._model = model
        self._share = _compute_share(model)
        self._ready_jobs: dict[str, DeadlineJob] = {}
        self._now_s = 0.0

    def add_ready_job(self, job: DeadlineJob, now_s: float) -> None:
        self.advance_time(now_s)
        self._ready_jobs[job.program_id] = job
        self.revision += 1

    def remove_ready_job(self, program_id: str) -> None:
        self.revision += self._ready_jobs.pop(program_id, None) is not None

    def advance_time(self, now_s: float) -> None:
        """Credit the elapsed time to the earliest urgent job, the only one that has certainly run."""
        urgent = (job for job in self._ready_jobs.values() if job.is_urgent(self._now_s))
        if now_s > self._now_s and (first := min(urgent, key=lambda job: job.due_at_s, default=None)):
            first.served_s = min(first.served_s + self._share * (now_s - self._now_s), first.demand.sampling_cost_s)
        self._now_s = max(self._now_s, now_s)

    def compute_waits_s(self, added: Sequence[ScheduledProgram] = ()) -> dict[str, float]:
        """Return, by program ID, what the other deadlines and those of `added` add to a job's reserve."""
        return self._compute_waits_s(self._list_jobs(added))

    def compute_batch_wait_s(self, programs: Sequence[ScheduledProgram], demand: Demand | None = None) -> float:
        """Return the wait of the one of `programs` with `demand` on an idle cluster, or else the time for all."""
        cost_s = sum(program.demand.sampling_cost_s for program in programs)
        if demand is not None:
            cost_s = cost_s - demand.sampling_cost_s if demand.sampling_cost_s else 0.0
        return _compute_sampling_s(cost_s, self._model)

    def compute_max_wait_s(self, demand: Demand) -> float:
        """Return the longest wait throughout which a job is urgent."""
        horizon_s = compute_horizon_s(demand.sampling_cost_s, demand.deadline_s or 0.0)
        return max(horizon_s - compute_sampling_reserve_s(demand.sampling_cost_s, self._model), 0.0)

    def find_late_job(self, added: Sequence[ScheduledProgram], slacks_s: dict[str, float]) -> DeadlineJob | None:
        """Return an admitted job that `added` could make late. `slacks_s` has the slack of programs in `table`."""
        old_waits_s, waits_s = self.compute_waits_s(), self.compute_waits_s(added)
        for job in self._list_jobs(()):
            old_wait_s, wait_s = old_waits_s[job.program_id], waits_s[job.program_id]
            if wait_s - old_wait_s > _ROUNDING_ERROR_S and wait_s > min(
                job.due_at_s - self._now_s - self._compute_reserve_s(job),
                old_wait_s + slacks_s.get(job.program_id, np.inf),
                self.compute_max_wait_s(job.demand),
            ):
                return job
        return None

    def _list_jobs(self, added: Sequence[ScheduledProgram]) -> list[DeadlineJob]:
        jobs = [
            DeadlineJob(item.id, item.demand, item.due_at_s) for item in (*self._table.list_with_deadline(), *added)
        ]
        jobs += self._ready_jobs.values()
        return [job for job in jobs if job.demand.sampling_cost_s and job.due_at_s >= self._now_s]

    def _compute_reserve_s(self, job: DeadlineJob) -> float:
        return compute_sampling_reserve_s(job.demand.sampling_cost_s, self._model) - job.served_s / self._share

    def _compute_waits_s(self, jobs: list[DeadlineJob]) -> dict[str, float]:
        """A job waits for all that are due within its reserve and its wait, so the wait is a least fixed point."""
        if not jobs:
            return {}
        jobs.sort(key=lambda job: job.due_at_s)
        due_s, reserves_s = np.array([(job.due_at_s, self._compute_reserve_s(job)) for job in jobs]).T
        sampling_s = reserves_s - URGENT_LATENCY_S - self._model.failover_ns / SECOND
        sums_s = np.concatenate([[0], sampling_s.cumsum()])
        ends, waits_s = due_s.searchsorted(due_s, side="right"), np.zeros(len(jobs))
        while True:
            others_s = sums_s[ends] - sums_s[due_s.searchsorted(due_s - reserves_s - waits_s)] - sampling_s
            if (others_s <= waits_s).all():
                return dict(zip((job.program_id for job in jobs), waits_s.tolist(), strict=True))
            waits_s = np.maximum(waits_s, others_s)
