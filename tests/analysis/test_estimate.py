from statistics import mean

import pytest

from qlease.analysis.virtual import start_simulation
from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride
from qlease.protocol.catalog_api import Estimate, EstimateProgram
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.analysis.circuits import HEADER, TESTBED
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed
from tests.verify.test_lone_programs import build_chains


def estimate_local_program_s(lease_window):
    cluster = SimulatedCluster(build_layout(TESTBED, coordinator_count=3, settings=Settings(lease_window=lease_window)))
    demand = compile_submission(Submission(f"{HEADER}qreg q[40];\n" + "x q;\n" * 500), cluster.testbed).demand
    return cluster.call(cluster.groups[0], EstimateProgram(demand), Estimate).duration_s


def test_lease_window_bounds_the_estimate_of_a_local_program():
    duration_s = estimate_local_program_s(25)
    assert duration_s > 99 * TESTBED.coordinator_round_trip_ms[1] / 1e3
    assert duration_s == pytest.approx(2 * estimate_local_program_s(50), rel=0.02)


def measure_fidelities(settings=None, **fields):
    """Return the estimated and the actual mean fidelity of a chain over three hops."""
    cluster = start_simulation(build_line_testbed(4, coordinator_round_trip_ms=(1, 1), **fields), settings, 1)
    program = compile_submission(build_chains((0, 3), 200, shots=0, optimize=False), cluster.testbed)
    estimate = cluster.call(cluster.groups[0], EstimateProgram(program.demand), Estimate)
    job = cluster.submit(program)
    assert cluster.run_until_done()
    fidelity = mean(result.fidelity for result in cluster.read_results(job) if result.pairs)
    return estimate.mean_remote_fidelity, fidelity


@pytest.mark.parametrize("probability", [0.05, 0.5, 1])
def test_estimate_has_the_fidelity_of_a_multi_hop_route(probability):
    fields = {"success_probability": probability, "attempt_period_us": 4000 * probability, "memory_coherence_ms": 100}
    estimated, actual = measure_fidelities(**fields)
    assert estimated == pytest.approx(actual, abs=0.015)


@pytest.mark.parametrize("periods_ms", [(1, 15, 1), (15, 1, 1), (15, 1, 15), (2, 5, 10)])
def test_estimate_has_the_fidelity_of_unequal_reliable_links(periods_ms):
    links = tuple(LinkOverride((hop, hop + 1), attempt_period_us=1000 * periods_ms[hop]) for hop in range(3))
    estimated, actual = measure_fidelities(success_probability=1, memory_coherence_ms=100, link_overrides=links)
    assert estimated == pytest.approx(actual, abs=0.03)


def test_estimate_has_storage_times_for_pools_of_reliable_links():
    fields = {"success_probability": 1, "attempt_period_us": 10_000, "memory_coherence_ms": 100}
    estimated, actual = measure_fidelities(Settings(policy="reserve-after-herald"), **fields)
    # The simulated network has no latency, so pairs wait less in its pools than in real ones.
    assert estimated <= actual


@expect_failure("the route model has no term for a pair's wait in its pool", "estimated == pytest.approx")
def test_estimate_has_the_fidelity_of_pools():
    fields = {"success_probability": 1, "attempt_period_us": 10_000, "memory_coherence_ms": 100}
    estimated, actual = measure_fidelities(Settings(policy="reserve-after-herald"), **fields)
    assert estimated == pytest.approx(actual, abs=0.03)
