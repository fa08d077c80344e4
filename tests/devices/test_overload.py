"""A role that is offered more than its capacity keeps its goodput, rolls nothing back after the onset, and recovers.

The model suspends a busy host for about a fifth of the time, so a node's peak is 0.8 of its core.
"""

import itertools

import pytest

from qlease.model.time_units import SECOND
from tests.devices.overload import OverloadedCluster
from tests.expected_failures import expect_failure

PEAK_CORE_SHARE = 0.8
ONSET_LOAD_LIMITS = {"executor": 2, "relay": 1, "controller": 4}
CASES = itertools.product(["executor", "relay", "controller"], ["single", "regional"], [0.5, 2, 4])


@pytest.mark.parametrize(("role", "topology", "load"), list(CASES))
def test_role_keeps_its_goodput_without_rollbacks_and_recovers(monkeypatch, role, topology, load):
    overloaded = OverloadedCluster(monkeypatch, role, topology, attempt_period_us=400, is_clifford=False)
    overloaded.submit_programs()
    overloaded.measure(0.4)
    unloaded = overloaded.measure(0.4)
    overloaded.unit_cost_ns = load * SECOND / unloaded.unit_rate
    # The steps and bits that are under way can outlast the lookahead before anything can react.
    has_late_onset = load > ONSET_LOAD_LIMITS[role]
    assert overloaded.measure(0.8).rollback_count <= 2 * len(overloaded.cluster.jobs) * has_late_onset
    sample = overloaded.measure(1.2)
    assert sample.rollback_count == 0
    # One relay serves all programs, in fewer frames per operation under load. Another role serves only some.
    share = sample.goodput / unloaded.goodput if role == "relay" else sample.unit_rate / unloaded.unit_rate
    assert share > 0.8 * min(PEAK_CORE_SHARE / load, 1)
    overloaded.unit_cost_ns = 0
    assert any(overloaded.measure(0.5).goodput > 0.9 * unloaded.goodput for _ in range(10))


@expect_failure("the steps that are under way are late before anything can react", "rollback_count == 0")
def test_sudden_overload_of_an_executor_causes_no_rollback(monkeypatch):
    overloaded = OverloadedCluster(monkeypatch, "executor", "single", attempt_period_us=100, is_clifford=False)
    overloaded.submit_programs()
    overloaded.unit_cost_ns = 4 * SECOND / overloaded.measure(0.5).unit_rate
    assert overloaded.measure(0.5).rollback_count == 0
