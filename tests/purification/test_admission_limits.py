"""The devices reach the tightest cutoff and the highest minimum fidelity that admission accepts."""

import pytest

from qlease.model.program import RunOptions
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.scheduler.performance.route_model import RouteModel
from tests.expected_failures import expect_failure
from tests.purification.admission_limits import MAX_ATTEMPT_RATIO, draw_route, measure_attempt_ratio, tighten_option
from tests.purification.harness import build_line

DETERMINISTIC = {"success_probability": 1, "attempt_period_us": 2000, "initial_fidelity": 0.9}


@pytest.mark.parametrize(
    "limit", [("min_pair_fidelity", 0.3, 1.0), ("cutoff_ms", 40.0, 0.0)], ids=["minimum", "cutoff"]
)
@pytest.mark.parametrize("fields", [{}, DETERMINISTIC], ids=["default", "deterministic"])
@pytest.mark.parametrize(("round_count", "slot_count"), [(1, 3), (2, 4), (2, 5)])
def test_limit_is_reached_by_hops_that_take_turns_for_slots(round_count, slot_count, fields, limit):
    model = RouteModel(Testbed(build_line(2, communication_qubits=slot_count, **fields)), Settings())
    options = tighten_option(model, RunOptions(purification_rounds=round_count), *limit)
    assert measure_attempt_ratio(model, options) <= MAX_ATTEMPT_RATIO


@expect_failure("the model delays a hop for only one neighbor at a time", "<= MAX_ATTEMPT_RATIO")
def test_cutoff_is_reached_as_often_as_expected_after_consecutive_turns():
    assert measure_attempt_ratio(*draw_route(74)) <= MAX_ATTEMPT_RATIO
