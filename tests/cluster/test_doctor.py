"""The doctor's verdict on given measurements."""

from random import Random

import msgspec
import pytest

from qlease.cluster.config import Address
from qlease.cluster.deployment.cost_model import REFERENCE_ITERATION_NS
from qlease.cluster.deployment.inventory import Host
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.diagnostics.doctor import assess_measurements, collect_measurements
from qlease.cluster.diagnostics.probe import HostMeasurement, Latency
from qlease.cluster.options import ClusterOptions, build_local_config
from tests.cluster.test_planner import build_hosts, build_plan


@pytest.fixture(scope="module")
def config():
    return build_plan(build_hosts(30))


def build_measurement(*p99s_ms, p50_ms=0.1, **fields):
    fast = Latency(0.1, 0.1)
    round_trips = {f"relay-0-c{index}": Latency(p50_ms, p99_ms) for index, p99_ms in enumerate(p99s_ms)}
    return msgspec.structs.replace(HostMeasurement(1, REFERENCE_ITERATION_NS, fast, fast, round_trips, True), **fields)


def assess_equal_workers(config, measurement):
    return assess_measurements(config, dict.fromkeys(config.layout.list_workers(), measurement), [])


@pytest.mark.parametrize(
    ("p50_ms", "p99_ms", "is_met", "has_all_routes"),
    [
        (0.1, 0.5, True, True),
        (4, 12, True, True),
        (20, 25, True, True),
        (200, 210, False, False),
        (1, 60, False, False),
    ],
)
def test_routes_follow_from_the_measured_round_trips(config, p50_ms, p99_ms, is_met, has_all_routes):
    report = assess_equal_workers(config, build_measurement(p99_ms, p50_ms=p50_ms))
    assert report.can_meet_lifetime == is_met == (not report.problems)
    assert (report.routes.usable_route_count == report.routes.route_count) == has_all_routes
    assert bool(report.warnings) == (is_met and not has_all_routes)
    assert not has_all_routes or report.routes.max_hop_count == 13


def test_figures_never_contradict_the_verdict(config):
    random, verdicts = Random(1), set()
    for _ in range(12):
        limit_ms = random.choice((5, 30, 60))
        measurements = {
            name: build_measurement(3 + random.uniform(0, limit_ms), p50_ms=random.uniform(0, 3))
            for name in config.layout.list_workers()
        }
        report = assess_measurements(config, measurements, [])
        verdicts.add(report.can_meet_lifetime)
        assert report.can_meet_lifetime == (report.added_latency_ms <= report.latency_budget_ms)
        assert report.can_meet_lifetime == (report.routes.usable_link_count == 180) == (not report.problems)
    assert verdicts == {False, True}


def test_goodput_follows_the_speed_of_the_cores(config):
    slow, slower = (
        assess_equal_workers(config, build_measurement(1, cpu_iteration_ns=factor * REFERENCE_ITERATION_NS))
        for factor in (2, 4)
    )
    assert slow.estimated_goodput == pytest.approx(2 * slower.estimated_goodput, abs=2) and "CPU" in slow.goodput_limit
    assert slower.estimated_goodput == slower.goodput_by_workload["adjacent"] > slower.goodput_by_workload["service"]


def test_estimate_for_one_machine_omits_the_network_of_a_deployment():
    local = build_local_config(ClusterOptions(), 3)
    addresses = dict.fromkeys(local.layout.list_node_names(), Address("127.0.0.1", 7400))
    measurement = build_measurement(1, core_count=3, cpu_iteration_ns=65)
    report = assess_equal_workers(msgspec.structs.replace(local, addresses=addresses), measurement)
    # Three such cores made 30,690 a second.
    assert report.estimated_goodput == pytest.approx(30_690, rel=0.15)


def test_one_slow_host_is_the_limit():
    plan = plan_deployment([Host(f"host{index}") for index in range(24)], ClusterOptions(), 70_000)
    measurements = dict.fromkeys(
        plan.layout.list_workers(), build_measurement(1, cpu_iteration_ns=REFERENCE_ITERATION_NS)
    )
    measurements["worker-3"] = build_measurement(1, cpu_iteration_ns=8 * REFERENCE_ITERATION_NS)
    assert "(worker-3)" in assess_measurements(plan, measurements, []).goodput_limit


def test_worker_that_was_denied_real_time_priority_is_named(config):
    measurements = {"worker-0": build_measurement(0.5, has_real_time_priority=False, core_count=1)}
    assert assess_measurements(config, measurements, []).warnings == []
    measurements = {"worker-0": build_measurement(0.5, has_real_time_priority=False, core_count=2)}
    (warning,) = assess_measurements(config, measurements, []).warnings
    assert "real-time priority" in warning and "worker-0" in warning


def test_stalled_measurement_is_repeated_and_only_a_persistently_slow_host_is_named(config):
    layout = config.layout
    pending = {
        "worker-0": [build_measurement(0.5, 90)],
        "worker-1": [build_measurement(90, 90), build_measurement(0.5, 0.5)],
        "worker-2": [build_measurement(90, 90)] * 3,
    }
    measurements = collect_measurements(layout, list(pending), lambda names: {n: pending[n].pop(0) for n in names})
    assert not any(pending.values())
    late_problem, link_problem = assess_measurements(
        config, measurements | {"worker-3": measurements["worker-0"]}, []
    ).problems
    link_count = sum(2 in (layout.processor_workers[end] for end in ends) for ends in layout.testbed.links)
    assert late_problem.endswith("on worker-2") and link_problem.endswith(f"{link_count} of 180 links")
