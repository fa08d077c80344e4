"""Each experiment on real processes, at a size that checks its procedure and not its speed."""

from dataclasses import replace

import pytest

from qlease.cluster.launcher import ClusterOptions
from qlease.experiments import loaded_cluster
from qlease.experiments.registry import run_experiment
from qlease.experiments.results import ExperimentOptions
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.workloads import generation

pytestmark = pytest.mark.cluster

OPTIONS = ExperimentOptions(
    testbed=TestbedSpec(processor_count=4, links=build_grid_links(2, 2), time_scale=8),
    cluster=ClusterOptions(is_embedded=True, worker_count=1),
    trial_count=1,
    program_count=4,
    load=0.3,
    duration_scale=0.3,
)


@pytest.fixture(autouse=True)
def use_small_programs(monkeypatch):
    def generate_workload(name, options):
        duration_s = options.duration_s * (1 if options.burst is None else 4)
        return generation.generate_workload(
            name, replace(options, min_operations=200, max_operations=240, user_count=5, duration_s=duration_s)
        )

    monkeypatch.setattr(loaded_cluster, "generate_workload", generate_workload)


def perform_run(experiment, run_name, options=OPTIONS):
    (run,) = run_experiment(experiment, options, [run_name]).runs
    assert run.messages == []
    return {figure.name: figure.value for figure in run.figures}, run.trials


def test_coordinator_returns_with_an_empty_disk():
    figures, (trial,) = perform_run("failover", "empty-disk", replace(OPTIONS, duration_scale=1))
    assert figures["checked_answers"] >= OPTIONS.program_count
    assert trial["catch_up_s"] > 0


def test_paused_leaders_leave_a_clean_audit():
    figures, trials = perform_run("duplicate-consumption", "pause", replace(OPTIONS, trial_count=3))
    assert figures["audited_pairs"] > figures["pair_violations"] == 0
    assert len(trials) == 3


@pytest.mark.parametrize("run_name", ["default", "bursts"])
def test_saturating_requests_reach_every_role(run_name):
    figures, _ = perform_run("queueing-delay", run_name)
    assert min(figures[f"{role}_cpu_share"] for role in ("leader", "gateway", "compiler")) > 0


def test_accepted_programs_survive_a_burst_and_a_coordinator_failure():
    figures, _ = perform_run("overload", "default", replace(OPTIONS, duration_scale=0.15))
    assert figures["checked_answers"] > figures["failed_programs"] == 0
