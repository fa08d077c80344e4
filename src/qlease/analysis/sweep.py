"""Runs a circuit or a workload at every combination of some parameters' values, with several seeds each."""

import asyncio
import hashlib
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from typing import TYPE_CHECKING, Any, Literal, Unpack

import msgspec

from qlease.analysis.parameters import (
    PointConfiguration,
    build_configuration,
    list_private_keys,
    normalize_value,
    warn_of_overrides,
)
from qlease.analysis.trial import (
    EXECUTION_INDEPENDENT_METRICS,
    Trial,
    TrialResult,
    run_cluster_trial,
    run_shared_trial,
)
from qlease.client.client import Client
from qlease.client.platforms import is_linux
from qlease.client.sources import CircuitInput
from qlease.client.submissions import SubmissionOptions, build_submission
from qlease.client.testbed_choice import TestbedChoice, TestbedInput, choose_testbed, fetch_cluster_testbed
from qlease.cluster.options import count_usable_cores
from qlease.compiler.limits import MAX_SEED
from qlease.compiler.source import parse_source
from qlease.model.circuit import view_int32
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.workloads.workload import Workload, WorkloadJob

if TYPE_CHECKING:
    from qlease.analysis.sweep_result import SweepResult

MAX_TRIAL_COUNT = 100_000

CountsFunction = Callable[[dict[str, int]], float]

_MAX_DEFAULT_PROCESS_COUNT = 16
_TRIAL_MEMORY_BYTES = 16 << 30
_TRIAL_WALL_TIMEOUT_S = 86_400.0


def run_sweep(
    subject: "CircuitInput | Workload",
    parameters: Mapping[str, Iterable[Any]],
    *,
    testbed: TestbedInput | TestbedChoice | None = None,
    settings: Settings | None = None,
    client: Client | None = None,
    fixed_values: Mapping[str, Any] | None = None,
    seeds: int | Iterable[int] = 5,
    engine: Literal["simulator", "cluster"] = "simulator",
    process_count: int | None = None,
    timeout_s: float = 600.0,
    on_progress: Callable[[int, int], None] | None = None,
    functions: Mapping[str, CountsFunction] | None = None,
    **options: Unpack[SubmissionOptions],
) -> "SweepResult":
    """Run `subject` at each combination of `parameters`, once per seed. A count of `seeds` means 1 to that count.

    Without `testbed`, a workload has its own, and a circuit the testbed and the settings of the cluster at
    `QLEASE_URL`, or else `reference`.
    With `client`, a circuit's trials run one at a time on that cluster, and only submission fields and the keys of
    `noise` can vary.
    `fixed_values` has parameters with one value at every point, and no column in the result.
    `functions` adds metrics by name: each maps a program's counts to a number, such as an energy. `options` apply to
    every submission; without `functions`, `shots` defaults to 0 unless a two-qubit gate has a condition.
    Without `executions`, the times and the pairs are those of one execution, however many the counts need.
    A submission's `seed` is mixed with each trial's.
    The simulator runs trials in `process_count` processes, and the `cluster` engine one at a time. A trial fails if a
    program is unfinished `timeout_s` after the last arrival. `on_progress` receives the finished and the total trial
    count.
    """
    if engine not in ("simulator", "cluster"):
        raise InvalidInputError(f"engine must be simulator or cluster, not {engine!r}")
    if not 0 < timeout_s < math.inf:
        raise InvalidInputError(f"timeout_s must be positive and finite, not {timeout_s}")
    seed_list = range(1, seeds + 1) if isinstance(seeds, int) else [int(seed) for seed in seeds]
    points = _list_points(parameters, len(seed_list))
    if duplicates := [seed for seed, count in Counter(seed_list).items() if count > 1]:
        raise InvalidInputError(f"seeds has {duplicates[0]} more than once; the intervals need independent trials")
    functions = dict(functions or {})
    _check_function_names(functions, points[0])
    if client is None:
        base = choose_testbed(subject.testbed if testbed is None and isinstance(subject, Workload) else testbed)
    elif isinstance(subject, Workload) or testbed is not None or settings is not None or engine != "simulator":
        raise InvalidInputError("a sweep with `client` takes a circuit, and no `testbed`, `settings` or `engine`")
    elif private_keys := list_private_keys([*parameters, *(fixed_values or ())]):
        raise InvalidInputError(
            f"sweep: a private cluster is needed to change {', '.join(private_keys)}; omit `client`"
        )
    else:
        base = fetch_cluster_testbed(client)
    jobs = _list_jobs(subject, options)
    fixed = {key: normalize_value(value) for key, value in (fixed_values or {}).items()}
    warn_of_overrides(base.spec, fixed | points[0])
    # Keys depend on each other, as `link_rate` does on `success_probability`, so all are applied together.
    configurations = [build_configuration(base.spec, settings or base.settings, fixed | point) for point in points]
    if not functions and "shots" not in options:
        bounds = (configuration.submission_fields.get("max_iterations") or 0 for configuration in configurations)
        jobs = _apply_default_shots(jobs, base.spec, max(bounds))
    if not functions:
        jobs = _replace_default_executions(jobs, executions=1)
    trials = [
        Trial(
            configuration.testbed,
            configuration.settings,
            [_mix_trial_seed(job, seed) for job in point_jobs],
            seed,
            timeout_s,
        )
        for configuration in configurations
        for point_jobs in [_apply_submission_fields(jobs, configuration, is_shared=client is not None)]
        for seed in seed_list
    ]
    results: dict[int, TrialResult] = {}
    sampled_results: dict[int, TrialResult] = {}

    def store_result(index: int, result: TrialResult) -> None:
        if index in sampled_results:
            result = _replace_timing(sampled_results[index], result)
        else:
            result = _apply_functions(result, functions)
            has_defaults = any(job.submission.executions is None for job in trials[index].jobs)
            if result.has_repeats or (result.max_executions > 1 and has_defaults):
                sampled_results[index] = result
                return
        results[index] = result
        if on_progress is not None:
            on_progress(len(results), len(trials))

    def run_selected_trials(selected: Mapping[int, Trial]) -> None:
        if client is None:
            _run_trials(selected, engine, process_count, store_result)
            return
        # One seed of every point runs before the next, so that a change of the cluster's load biases no point.
        for index in sorted(selected, key=lambda index: index % len(seed_list)):
            store_result(index, run_shared_trial(client, selected[index]))

    run_selected_trials(dict(enumerate(trials)))
    run_selected_trials({index: _build_timing_trial(trials[index]) for index in sorted(sampled_results)})
    from qlease.analysis.sweep_result import build_sweep_result

    return build_sweep_result(
        points, seed_list, [results[index] for index in range(len(trials))], list(functions), base.source
    )


def _check_function_names(functions: Mapping[str, CountsFunction], parameter_names: Iterable[str]) -> None:
    if not functions:
        return
    from qlease.analysis.sweep_result import METRIC_LABELS

    taken_names = {
        *METRIC_LABELS,
        *parameter_names,
        "outcome",
        "reason",
        "sampling_note",
        "seed_count",
        "testbed",
        "trial_seed",
    }
    for name, function in functions.items():
        if name in taken_names or name.endswith("_ci") or not callable(function):
            raise InvalidInputError(f"functions: {name!r} must be callable, and not be named like another column")


def _apply_functions(result: TrialResult, functions: Mapping[str, CountsFunction]) -> TrialResult:
    """Replace the counts by each function's mean over the programs. It runs here, so it need not be picklable."""
    # Whether a circuit is too large can depend on the point, which then has no values.
    is_too_large = "too large to sample" in (result.sampling_note or "")
    if functions and result.outcome == "completed" and not (result.counts or is_too_large):
        raise InvalidInputError(
            "functions need counts, but the circuit measures nothing, or has shots=0 or several bindings"
        )
    values = {
        name: statistics.fmean(float(function(counts)) for counts in result.counts)
        for name, function in functions.items()
        if result.counts
    }
    return msgspec.structs.replace(result, metrics=result.metrics | values, counts=[])


def _replace_default_executions(jobs: list[WorkloadJob], **fields: int) -> list[WorkloadJob]:
    """Return `jobs`, with `fields` in each submission that omits `executions`."""
    replace = msgspec.structs.replace
    return [
        replace(job, submission=replace(job.submission, **fields)) if job.submission.executions is None else job
        for job in jobs
    ]


def _build_timing_trial(trial: Trial) -> Trial:
    """Return `trial` without shots, so that neither default executions nor repeats add to its times and its pairs."""
    replace = msgspec.structs.replace
    jobs = [replace(job, submission=replace(job.submission, shots=0)) for job in trial.jobs]
    return replace(trial, jobs=_replace_default_executions(jobs, executions=1))


def _replace_timing(sampled: TrialResult, timed: TrialResult) -> TrialResult:
    """Return `sampled` with the times and the pairs of `timed`, unless that has not completed."""
    if timed.outcome != "completed":
        return timed
    kept = {name: sampled.metrics[name] for name in EXECUTION_INDEPENDENT_METRICS}
    return msgspec.structs.replace(sampled, metrics=sampled.metrics | timed.metrics | kept)


def _list_points(parameters: Mapping[str, Iterable[Any]], seed_count: int) -> list[dict[str, Any]]:
    if not parameters or not seed_count:
        raise InvalidInputError("a sweep needs at least one parameter and one seed")
    axes = {}
    for key, values in parameters.items():
        if isinstance(values, str) or not isinstance(values, Iterable):
            raise InvalidInputError(f"sweep: {key} must have a list of values, not {values!r}")
        axes[key] = list(map(normalize_value, values))
        if not axes[key]:
            raise InvalidInputError(f"sweep: {key} has no values")
    trial_count = seed_count * math.prod(map(len, axes.values()))
    if trial_count > MAX_TRIAL_COUNT:
        raise LimitExceededError(f"the sweep has {trial_count:,} trials; the limit is {MAX_TRIAL_COUNT:,}")
    return [dict(zip(axes, values, strict=True)) for values in itertools.product(*axes.values())]


def _list_jobs(subject: "CircuitInput | Workload", options: SubmissionOptions) -> list[WorkloadJob]:
    if not isinstance(subject, Workload):
        return [WorkloadJob(0.0, "researcher", build_submission(subject, **options))]
    replace = msgspec.structs.replace
    return [replace(job, submission=build_submission(job.submission, **options)) for job in subject.jobs]


def _apply_default_shots(jobs: list[WorkloadJob], spec: TestbedSpec, max_iterations: int) -> list[WorkloadJob]:
    """Return `jobs` as timing-only jobs, except those whose fidelity depends on the gates that their shots skip.

    Unless `max_iterations` is 0, it replaces that field of the jobs.
    """
    replace, shots_by_source = msgspec.structs.replace, dict[str, int | None]()
    for job in jobs:
        if (source := job.submission.source) not in shots_by_source:
            circuit = parse_source(
                source, job.submission.bindings, spec, max_iterations or job.submission.max_iterations
            )
            can_skip = (view_int32(circuit.condition_indices) >= 0) & (view_int32(circuit.second_qubits) >= 0)
            shots_by_source[source] = None if can_skip.any() else 0
    return [
        replace(job, submission=replace(job.submission, shots=shots_by_source[job.submission.source])) for job in jobs
    ]


def _apply_submission_fields(
    jobs: list[WorkloadJob], configuration: PointConfiguration, is_shared: bool
) -> list[WorkloadJob]:
    """A private cluster has the point's noise in its testbed, so there it only replaces keys that a job sets too."""

    def build_point_submission(submission: Submission) -> Submission:
        noise = msgspec.to_builtins(submission.noise) or {}
        noise |= {key: value for key, value in configuration.noise.items() if is_shared or key in noise}
        return build_submission(submission, noise=noise or None, **configuration.submission_fields)

    return [msgspec.structs.replace(job, submission=build_point_submission(job.submission)) for job in jobs]


def _mix_trial_seed(job: WorkloadJob, trial_seed: int) -> WorkloadJob:
    """Derive the sampling seed of one trial. Trials with equal sampling seeds would have identical shot noise."""
    seed = job.submission.seed
    # An out-of-range seed is left for the compiler to refuse.
    if seed is None or not 0 <= seed <= MAX_SEED:
        return job
    mixed_seed = int.from_bytes(hashlib.sha256(f"{seed}/{trial_seed}".encode()).digest()) % (MAX_SEED + 1)
    return msgspec.structs.replace(job, submission=msgspec.structs.replace(job.submission, seed=mixed_seed))


def _run_trials(
    trials: Mapping[int, Trial],
    engine: str,
    process_count: int | None,
    store_result: Callable[[int, TrialResult], None],
) -> None:
    # The process pool relies on Linux to limit its processes and to end them with this one.
    process_count = (process_count or min(count_usable_cores(), _MAX_DEFAULT_PROCESS_COUNT)) if is_linux() else 1
    process_count = min(process_count, len(trials))
    if any(trial.settings.placement.startswith("__main__:") for trial in trials.values()):
        if engine == "cluster":
            raise InvalidInputError("a cluster cannot import a placement policy from __main__; move it to a module")
        process_count = 1
    if engine == "simulator" and process_count > 1:
        _run_coroutine(_simulate_in_pool(trials, process_count, store_result))
        return
    from qlease.analysis.simulated_trial import simulate_trial

    for index, trial in trials.items():
        store_result(index, (simulate_trial if engine == "simulator" else run_cluster_trial)(trial))


def _run_coroutine(coroutine: Coroutine[Any, Any, None]) -> None:
    if not _is_event_loop_running():
        asyncio.run(coroutine)
        return
    # A notebook's own event loop occupies this thread.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(asyncio.run, coroutine).result()


def _is_event_loop_running() -> bool:
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return False
    return True


async def _simulate_in_pool(
    trials: Mapping[int, Trial], process_count: int, store_result: Callable[[int, TrialResult], None]
) -> None:
    from qlease.runtime.processes.pool import ProcessPool

    pool = ProcessPool("qlease.analysis.simulated_trial:simulate_encoded_trial", process_count, _TRIAL_MEMORY_BYTES)
    pending = iter(trials.items())

    async def run_pending_trials() -> None:
        for index, trial in pending:
            encoded = await pool.run(msgspec.msgpack.encode(trial), _TRIAL_WALL_TIMEOUT_S)
            store_result(index, msgspec.msgpack.decode(encoded, type=TrialResult))

    try:
        # The pool's imports and those of the result's tables take over a second each.
        await asyncio.gather(pool.start(), asyncio.to_thread(import_module, "qlease.analysis.sweep_result"))
        await asyncio.gather(*(run_pending_trials() for _ in range(process_count)))
    finally:
        await pool.close()
