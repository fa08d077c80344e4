from functools import partial

import pytest
from msgspec.structs import astuple, replace

from qlease.analysis.virtual import start_simulation
from qlease.compiler.pipeline import compile_submission
from qlease.forecast import runs, trials
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS, LinkOverride, Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import EstimateProgram
from qlease.protocol.estimates import AdmissionEstimate
from qlease.scheduler.admission.estimate import build_estimate
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.placement.load_aware import LoadAwarePolicy
from qlease.scheduler.placement.planner import plan_on_idle_network
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.analysis.circuits import HEADER, TESTBED, build_chain
from tests.analysis.estimate_grid import Case, build_case, compare_with_runs, estimate_program, measure_deadline_share
from tests.scheduler.steps import run_steps
from tests.verify.harness import build_line_testbed

BELL = Submission(f"{HEADER}qreg q[2]; creg c[2]; h q[0]; cx q[0], q[1]; measure q -> c;")


def estimate_local_program_s(lease_window):
    cluster = SimulatedCluster(build_layout(TESTBED, coordinator_count=3, settings=Settings(lease_window=lease_window)))
    demand = compile_submission(Submission(f"{HEADER}qreg q[40];\n" + "x q;\n" * 500), cluster.testbed).demand
    return cluster.call(cluster.groups[0], EstimateProgram(demand), AdmissionEstimate).duration_s


def test_lease_window_bounds_the_estimate_of_a_local_program():
    duration_s = estimate_local_program_s(25)
    assert duration_s > 99 * TESTBED.coordinator_round_trip_ms[1] / 1e3
    assert duration_s == pytest.approx(2 * estimate_local_program_s(50), rel=0.02)


@pytest.mark.parametrize(
    "arguments",
    [
        ("reference", "default", "wide", 1),
        ("reference", "default", "brickwork", 2),
        ("reference", "default", "random", 2, 3),
        ("reference", "default", "unpinned", 1, 3),
        ("reference", "wait", "conditions", 3),
        ("reference", "local", "repeated", 2),
        ("slow", "default", "chain", 4),
        ("slow", "default", "wide", 3),
        ("slow", "sequential", "chain", 2),
        ("slow", "greedy", "wide", 4),
        ("unequal", "default", "parallel", 6),
        ("unequal", "sequential", "phases", 2),
        ("unequal", "reserve-after-herald", "chain", 3),
        ("trapped-ion", "default", "t-chain", 3),
        ("trapped-ion", "calendar", "wide", 4),
        ("trapped-ion", "reserve-after-herald", "wide", 2),
        ("superconducting", "default", "wide", 3),
        ("superconducting", "sequential", "brickwork", 2),
        ("superconducting", "reserve-after-herald", "chain", 1),
        ("superconducting", "wait", "wide", 6, 3),
        ("superconducting", "sequential", "parallel", 2),
        ("few-slots", "reserve-after-herald", "wide", 6),
        ("lossy", "try-release", "random", 2),
        ("few-slots", "wound-wait", "parallel", 3),
        ("four-slots", "default", "phases", 2, 3),
        ("distant", "shortest-path", "chain", 6),
        ("slow-gates", "default", "wide", 1, 3),
    ],
    ids=lambda arguments: "-".join(map(str, arguments)),
)
def test_estimate_agrees_with_the_run(arguments):
    assert compare_with_runs(build_case(*arguments)).is_accurate


@pytest.mark.parametrize(
    "arguments",
    [
        ("slow", "try-release", "brickwork", 4, 3),
        ("four-slots", "sequential", "wide", 2),
        ("superconducting", "reserve-after-herald", "t-chain", 4),
    ],
    ids=["backoff", "sequential bookings", "pools"],
)
def test_tightest_admitted_deadline_is_met(arguments):
    assert 1 / 3 < measure_deadline_share(build_case(*arguments), 1.0) <= 1


@pytest.mark.parametrize("policy", ["reserve-ahead", "reserve-after-herald"])
@pytest.mark.parametrize("periods_ms", [(10, 10, 10), (1, 15, 1), (15, 1, 15)])
def test_estimate_agrees_with_the_run_on_reliable_links(periods_ms, policy):
    links = tuple(LinkOverride((hop, hop + 1), attempt_period_us=1000 * periods_ms[hop]) for hop in range(3))
    fields = {"success_probability": 1, "memory_coherence_ms": 100, "coordinator_round_trip_ms": (1, 1)}
    testbed = build_line_testbed(4, link_overrides=links, memory_loss_probability=0, **fields)
    submission = Submission(build_chain(100), (0, 3), pinned=True, shots=0)
    assert compare_with_runs(Case("", testbed, Settings(policy=policy), submission)).is_accurate


@pytest.mark.parametrize("policy", ["reserve-ahead", "reserve-after-herald"])
@pytest.mark.parametrize("testbed", ["small", "trapped-ion"])
def test_estimate_has_the_commits_of_a_small_program_and_between_its_executions(testbed, policy):
    assert compare_with_runs(Case("", BUILT_IN_TESTBEDS[testbed], Settings(policy=policy), BELL), 3).is_accurate


def test_estimate_has_the_waits_for_lease_windows():
    submission = Submission(f"{HEADER}qreg q[40];" + "x q;" * 100, shots=0, optimize=False)
    assert compare_with_runs(Case("", TESTBED, Settings(lease_window=25), submission)).is_accurate


def test_estimate_has_the_time_of_real_hosts_for_local_operations():
    testbed = Testbed(TESTBED)
    demand = compile_submission(Submission(f"{HEADER}qreg q[200];" + "x q;" * 500, optimize=False), testbed).demand
    network = Network(RouteModel(testbed, Settings(), has_real_hosts=True))
    plan = run_steps(plan_on_idle_network(LoadAwarePolicy(), network, demand))
    # On a cluster, these 100,000 operations take 0.34 to 0.47 s.
    assert build_estimate(network, plan, Load(network), 0, 0).costs.min_duration_s == pytest.approx(0.4, rel=0.25)


def test_running_programs_lengthen_the_estimate():
    case = build_case("reference", "default", "wide", 1)
    cluster = start_simulation(case.testbed, case.settings, 1)
    program = compile_submission(case.submission, cluster.testbed)
    idle_s = estimate_program(cluster, program).duration_s
    cluster.submit(replace(case.submission, executions=10), "other")
    cluster.run_until(cluster.time_ns + SECOND // 5)
    assert estimate_program(cluster, program).duration_s == pytest.approx(2 * idle_s, rel=0.25)


@pytest.mark.parametrize("executions", [1, 100])
def test_forecast_beyond_its_event_limit_is_extrapolated(monkeypatch, executions):
    cluster = start_simulation(TESTBED, Settings(), 1)
    submission = Submission(build_chain(3000), (0, 2), pinned=True, shots=0, executions=executions)
    program = compile_submission(submission, cluster.testbed)
    whole = estimate_program(cluster, program)
    monkeypatch.setattr(runs, "forecast_run", partial(trials.forecast_run, max_event_count=8000))
    assert astuple(estimate_program(cluster, program)) == pytest.approx(astuple(whole), rel=0.1)
