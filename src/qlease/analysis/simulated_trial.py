"""One run of a workload under one configuration, on the virtual clock."""

import msgspec

from qlease.analysis.trial import Trial, TrialResult, summarize_outcomes
from qlease.analysis.virtual import start_simulation
from qlease.compiler.context import build_compile_context
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.submission import validate_submission
from qlease.model.errors import ProgramRefusedError, QleaseError
from qlease.model.program import CompiledProgram, ProgramStatus, Submission
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster

# The programs of the last trial, by all inputs of their compilation but the seed. A point's trials follow one another.
_programs: dict[bytes, CompiledProgram] = {}


def simulate_trial(trial: Trial) -> TrialResult:
    has_deadlines = any(job.submission.deadline_s is not None for job in trial.jobs)
    cluster = start_simulation(trial.testbed, trial.settings, trial.seed, has_deadlines)
    start_ns = cluster.time_ns
    outcomes: list[ProgramStatus | QleaseError] = []
    last_programs = _programs.copy()
    _programs.clear()
    for job in trial.jobs:
        try:
            cluster.submit(
                _compile_job(job.submission, cluster, last_programs),
                job.user,
                at_ns=start_ns + round(job.at_s * SECOND),
            )
        except ProgramRefusedError as error:
            outcomes.append(error)
    cluster.run_until_done(round((trial.jobs[-1].at_s + trial.timeout_s) * SECOND))
    if any(job.status is None and job.refusal is None for job in cluster.jobs):
        return TrialResult("failed", f"a program was not yet admitted after timeout_s={trial.timeout_s:g}", {})
    outcomes += [job.refusal or cluster.get_status(job) for job in cluster.jobs]
    return summarize_outcomes(outcomes, trial.timeout_s)


def simulate_encoded_trial(payload: bytes) -> bytes:
    """The target of the sweep's process pool."""
    return msgspec.msgpack.encode(simulate_trial(msgspec.msgpack.decode(payload, type=Trial)))


def _compile_job(
    submission: Submission, cluster: SimulatedCluster, last: dict[bytes, CompiledProgram]
) -> CompiledProgram:
    validate_submission(submission)
    context = build_compile_context(cluster.layout)
    key = msgspec.msgpack.encode((msgspec.structs.replace(submission, seed=None), cluster.layout.testbed, context))
    _programs[key] = program = last.get(key) or compile_submission(submission, cluster.testbed, context)
    return msgspec.structs.replace(program, seed=submission.seed)
