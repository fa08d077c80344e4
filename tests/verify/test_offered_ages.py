"""Ages of pairs across workers that share no clock, when an end computes a birth before the generator does."""

from types import SimpleNamespace

import pytest

from qlease.devices.trace import HeraldTrace, MeasurementTrace
from qlease.model.time_units import MILLISECOND
from qlease.verify.audit.trace_checks import TraceChecker

CLOCK_OFFSET_MS = 5000


def build_event(process, record_type, time_ms, computed_ms, *fields, **options):
    time_ns, computed_ns = ((value + process * CLOCK_OFFSET_MS) * MILLISECOND for value in (time_ms, computed_ms))
    record = record_type(time_ns, 0, *fields, computed_ns=computed_ns, **options)
    return SimpleNamespace(record=record, process=process, time_ns=time_ns)


@pytest.mark.parametrize("age_ms", [16, 45])
def test_late_computation_of_an_offered_herald_changes_no_age(age_ms):
    ordinary = (
        build_event(0, HeraldTrace, 100, 0, "a", 0, False),
        build_event(1, MeasurementTrace, 100 + age_ms, 1, "a", 1, 0),
    )
    offered = (
        build_event(0, HeraldTrace, 150, 83, "b", 0, False),
        build_event(1, MeasurementTrace, 150 + age_ms, 50, "b", 1, 0, is_offered=True),
    )
    context = SimpleNamespace(testbed=SimpleNamespace(links=[]), later_testbeds=())
    checker = TraceChecker(SimpleNamespace(pairs=[], iterate_remote_results=list), context)
    assert not list(checker._index_events([*ordinary, *offered]))
    bounds = checker._build_clock_bounds()
    for events in (ordinary, offered):
        assert age_ms - 2 < bounds.compute_min_elapsed_ns(*events) / MILLISECOND <= age_ms
