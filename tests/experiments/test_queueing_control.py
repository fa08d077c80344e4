"""The control of `queueing-delay` causes its failure on real processes."""

import pytest

from qlease.cluster.launcher import ClusterOptions
from qlease.experiments.registry import run_experiment
from qlease.experiments.results import ExperimentOptions
from qlease.model.testbed import BUILT_IN_TESTBEDS

pytestmark = pytest.mark.cluster


def test_load_on_the_ledger_makes_its_forwarded_corrections_late():
    cluster = ClusterOptions(coordinator_count=3, worker_count=2, shard_count=1)
    options = ExperimentOptions(testbed=BUILT_IN_TESTBEDS["small"], cluster=cluster)
    (run,) = run_experiment("queueing-delay", options, ["control"]).runs
    figures = {figure.name: figure.value for figure in run.figures}
    assert figures["goodput"] > 0
    assert run.missed == ["on_time_share"]
