"""One run of a workload under one configuration, on real processes, and the metrics of any run."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Literal

import msgspec
import numpy as np

from qlease.client.client import Client
from qlease.client.handles import ProgramHandle, join_sampling_notes
from qlease.client.local_cluster import LocalCluster
from qlease.client.submission_group import SubmissionGroup
from qlease.model.errors import ProgramRefusedError, QleaseError
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.workloads.workload import WorkloadJob

_MAX_CONCURRENT_PROGRAMS = 1024
_CLUSTER_WARM_UP_S = 1.0
# The metrics that do not grow with the executions.
EXECUTION_INDEPENDENT_METRICS = ("fidelity", "refused_share")


class Trial(msgspec.Struct, frozen=True):
    """`timeout_s` counts from the last arrival, on the trial's own clock."""

    testbed: TestbedSpec
    settings: Settings
    jobs: list[WorkloadJob]
    seed: int
    timeout_s: float


class TrialResult(msgspec.Struct, frozen=True):
    """`outcome` is `refused` if every program was, and `failed` if an accepted program did not complete.

    `counts` has those of each program that was sampled at one point, and `sampling_note` the programs' notes.
    `max_executions` is the most that a point of a program had. With `has_repeats`, the times and the pairs include
    executions that a rollback has interrupted.
    """

    outcome: Literal["completed", "refused", "failed"]
    reason: str | None
    metrics: dict[str, float]
    counts: list[dict[str, int]] = []
    sampling_note: str | None = None
    max_executions: int = 1
    has_repeats: bool = False


def run_cluster_trial(trial: Trial) -> TrialResult:
    """Run `trial` in real time on a new embedded cluster. `trial.seed` does not determine such a run."""
    with ExitStack() as stack:
        # The cluster stops first, which ends the threads that still wait for it after an interrupt.
        executor = ThreadPoolExecutor(_MAX_CONCURRENT_PROGRAMS)
        stack.callback(executor.shutdown, wait=False, cancel_futures=True)
        cluster = stack.enter_context(LocalCluster(trial.testbed, settings=trial.settings))
        clients = {
            user: stack.enter_context(Client(cluster.urls, cluster.create_user(f"user-{index}")))
            for index, user in enumerate(dict.fromkeys(job.user for job in trial.jobs))
        }
        started_at = time.monotonic() + _CLUSTER_WARM_UP_S
        deadline = started_at + trial.jobs[-1].at_s + trial.timeout_s
        futures = []
        for job in trial.jobs:
            time.sleep(max(0.0, started_at + job.at_s - time.monotonic()))
            futures.append(executor.submit(_run_job, clients[job.user], job, deadline))
        return summarize_outcomes([future.result() for future in futures], trial.timeout_s)


def run_shared_trial(client: Client, trial: Trial) -> TrialResult:
    """Run the one job of `trial` on the cluster of `client`. A timeout or an interrupt cancels it."""
    (job,), group, deadline = trial.jobs, SubmissionGroup(allows_batch=False), time.monotonic() + trial.timeout_s
    outcome: ProgramStatus | QleaseError
    try:
        (program,) = group.submit_all(client, [job.submission], trial.timeout_s)
        assert isinstance(program, ProgramHandle)
        outcome = _wait_for_program(program, deadline)
    except ProgramRefusedError as error:
        outcome = error
    finally:
        if not (group.handles and group.handles[0].last_status.state in FINAL_STATES):
            group.abort()
    return summarize_outcomes([outcome], trial.timeout_s)


def _run_job(client: Client, job: WorkloadJob, deadline: float) -> ProgramStatus | QleaseError:
    try:
        program = client.submit(job.submission)
    except ProgramRefusedError as error:
        return error
    return _wait_for_program(program, deadline)


def _wait_for_program(program: ProgramHandle, deadline: float) -> ProgramStatus:
    try:
        return program.wait(deadline - time.monotonic())
    except TimeoutError:
        return program.last_status


def summarize_outcomes(outcomes: list[ProgramStatus | QleaseError], timeout_s: float) -> TrialResult:
    refusals = [outcome.message for outcome in outcomes if isinstance(outcome, QleaseError)]
    statuses = [outcome for outcome in outcomes if isinstance(outcome, ProgramStatus)]
    if not statuses:
        return TrialResult("refused", refusals[0], {})
    for status in statuses:
        if status.state != "completed":
            progress = f"{status.acknowledged_operation_count:,} of {status.operation_count:,} operations"
            reason = status.error or f"still {status.state} after timeout_s={timeout_s:g}, at {progress}"
            return TrialResult("failed", reason, {})
    metrics = _compute_metrics(statuses) | {"refused_share": len(refusals) / len(outcomes)}
    counts = [
        tables[0] for item in statuses if len(tables := item.point_counts or [item.counts or {}]) == 1 and tables[0]
    ]
    note, max_executions = join_sampling_notes(statuses), max(status.point_executions for status in statuses)
    refusal, has_repeats = refusals[0] if refusals else None, any(status.repeated_executions for status in statuses)
    return TrialResult("completed", refusal, metrics, counts, note, max_executions, has_repeats)


def _compute_metrics(statuses: list[ProgramStatus]) -> dict[str, float]:
    submitted = np.array([status.submitted_at for status in statuses])
    finished = np.array([status.operations_finished_at for status in statuses], dtype=np.float64)
    remote_count = sum(status.remote_operation_count for status in statuses)
    heralded_count = sum(status.heralded_pair_count for status in statuses)
    consumed_count = sum(status.consumed_pair_count for status in statuses)
    return {
        "physical_time_s": float(np.array([status.physical_time_s for status in statuses], dtype=np.float64).mean()),
        "turnaround_s": float(np.mean(finished - submitted)),
        "turnaround_p95_s": float(np.percentile(finished - submitted, 95)),
        "goodput": remote_count / float(finished.max() - submitted.min()),
        "fidelity": float(np.mean([status.estimated_fidelity for status in statuses])),
        "pair_count": heralded_count,
        "consumed_share": consumed_count / heralded_count if heralded_count else 1.0,
        "rollback_count": sum(status.rollback_count for status in statuses),
    }
