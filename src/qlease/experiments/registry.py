"""The experiments by name."""

import os
from collections.abc import Callable, Collection
from functools import partial
from typing import Final

from qlease.experiments import duplicate_consumption, failover, hold_and_wait, overload, queueing_delay
from qlease.experiments.results import ExperimentOptions, ExperimentResult, Measurement, RunResult, decide_verdict
from qlease.model.errors import InvalidInputError

# A run whose name ends in this must miss a target.
CONTROL_SUFFIX: Final = "control"

EXPERIMENTS: Final[dict[str, dict[str, Callable[[ExperimentOptions], Measurement]]]] = {
    "hold-and-wait": {
        "control": partial(hold_and_wait.simulate_crossing_routes, policy="greedy"),
        "default": partial(hold_and_wait.simulate_crossing_routes, policy="reserve-ahead"),
    },
    "duplicate-consumption": {
        "simulated-control": partial(duplicate_consumption.simulate_leader_faults, deduplicates=False),
        "simulated": partial(duplicate_consumption.simulate_leader_faults, deduplicates=True),
        "kill": partial(duplicate_consumption.audit_leader_faults, fault="kill"),
        "pause": partial(duplicate_consumption.audit_leader_faults, fault="pause"),
    },
    "queueing-delay": {
        "simulated-control": partial(queueing_delay.simulate_busy_ledger, feed_forward="ledger"),
        "simulated": partial(queueing_delay.simulate_busy_ledger, feed_forward="relay"),
        "control": partial(queueing_delay.saturate_coordinators, feed_forward="ledger", has_bursts=True),
        "bursts": partial(queueing_delay.saturate_coordinators, feed_forward="relay", has_bursts=True),
        "default": partial(queueing_delay.saturate_coordinators, feed_forward="relay"),
    },
    "failover": {
        "control": failover.measure_slow_elections,
        "kill": partial(failover.measure_failovers, fault="kill"),
        "pause": partial(failover.measure_failovers, fault="pause"),
        "empty-disk": partial(failover.measure_failovers, fault="empty-disk"),
    },
    "overload": {
        "control": partial(overload.measure_burst, has_admission_limits=False),
        "default": partial(overload.measure_burst, has_admission_limits=True),
        "deadlines": overload.measure_deadlines,
    },
}


def run_experiment(
    name: str, options: ExperimentOptions | None = None, run_names: Collection[str] = ()
) -> ExperimentResult:
    """Perform the runs in `run_names`, by default all. Call it in the main thread, whose exit ends the clusters."""
    options = options or ExperimentOptions()
    if name not in EXPERIMENTS:
        raise InvalidInputError(f"experiment {name!r} is not one of {', '.join(EXPERIMENTS)}")
    runs = EXPERIMENTS[name]
    for run_name in run_names:
        if run_name not in runs:
            raise InvalidInputError(f"run {run_name!r} of {name} is not one of {', '.join(runs)}")
    results = []
    for run_name in run_names or runs:
        options.report_progress(f"Running {name}: {run_name}")
        first_load = os.getloadavg()[0]
        figures, trials, messages = runs[run_name](options)
        missed = [figure.name for figure in figures if figure.is_missed]
        is_control, load_average = run_name.endswith(CONTROL_SUFFIX), (first_load, os.getloadavg()[0])
        results.append(RunResult(run_name, is_control, [*figures], missed, [*trials], [*messages], load_average))
    return ExperimentResult(experiment=name, verdict=decide_verdict(results), runs=results)
