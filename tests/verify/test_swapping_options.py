"""A program's own `swapping` and `cutoff_ms`, against their closed forms and beside other users."""

from statistics import fmean
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.time_units import SECOND
from qlease.verify.audit.result_checks import check_cutoff
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.analysis.estimate_grid import estimate_program
from tests.verify.harness import build_line_testbed

# Generation is nearly exponential with a mean of 10 ms, and nothing else takes time.
IDEAL_LINE = build_line_testbed(
    5,
    attempt_period_us=10,
    success_probability=0.001,
    memory_loss_probability=0,
    pair_lifetime_ms=1000,
    link_delay_us=0,
    gate_duration_us=0,
    measurement_duration_us=0,
)
LINE = build_line_testbed(5)


def start_cluster(testbed, **settings):
    cluster = SimulatedCluster(build_layout(testbed, coordinator_count=1, settings=Settings(**settings)))
    cluster.run_until(SECOND)
    return cluster


def build_submission(hop_count, width, depth, **options):
    source = f"qreg a[{width}]; qreg b[{width}];" + "cx a,b;" * depth
    return Submission(source, (0,) * width + (hop_count,) * width, pinned=True, shots=0, **options)


@pytest.mark.parametrize(
    ("hop_count", "setting", "options", "expected_ms"),
    [
        (4, "parallel", {"swapping": "sequential"}, 40),
        (4, "sequential", {"swapping": "parallel"}, 20.83),
        (2, "parallel", {"cutoff_ms": 5}, 22.71),
    ],
)
def test_run_and_estimate_have_the_closed_form_latency(hop_count, setting, options, expected_ms):
    cluster = start_cluster(IDEAL_LINE, swapping=setting)
    job = cluster.submit(build_submission(hop_count, 1, 1000, **options), at_ns=2 * SECOND)
    assert estimate_program(cluster, job.program).duration_s == pytest.approx(expected_ms, rel=0.07)
    assert cluster.run_until_done()
    latency_s = fmean(result.measured_at - result.ready_at for result in cluster.read_results(job))
    assert 1000 * latency_s == pytest.approx(expected_ms, rel=0.07)


@pytest.mark.parametrize(
    ("settings", "options", "message"),
    [
        ({}, {"cutoff_ms": 0.01}, "within cutoff_ms = 0.01 of the first, all hops of the 4-hop route"),
        ({}, {"cutoff_ms": 1, "swapping": "sequential"}, "within cutoff_ms = 1 of the first"),
        ({"policy": "reserve-after-herald"}, {"cutoff_ms": 5}, "cutoff_ms is not available"),
        ({"policy": "reserve-after-herald"}, {"swapping": "sequential"}, "swapping = sequential is not available"),
    ],
)
def test_option_that_cannot_be_met_is_refused(settings, options, message):
    cluster = start_cluster(LINE, **settings)
    job = cluster.submit(build_submission(4, 1, 1, **options))
    assert cluster.run_until_done(SECOND)
    assert type(job.refusal) is ProgramRefusedError and message in job.refusal.message


@pytest.mark.parametrize("hop_count", [1, 4])
@pytest.mark.parametrize("options", [{"swapping": "sequential"}, {"cutoff_ms": 1}], ids=["sequential", "cutoff"])
def test_no_option_takes_more_from_another_user_than_the_default(options, hop_count):
    def measure_duration_s(**options):
        cluster = start_cluster(LINE)
        cluster.submit(build_submission(4, 16, 500, **options), "other")
        job = cluster.submit(build_submission(hop_count, 16, 40), at_ns=2 * SECOND)
        assert cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
        return job.status.finished_at - job.status.submitted_at

    assert measure_duration_s(**options) < 1.25 * measure_duration_s()


@pytest.mark.parametrize("swapping", ["parallel", "sequential"])
@pytest.mark.parametrize("hop_count", [2, 3])
def test_audit_finds_a_result_beyond_its_cutoff(hop_count, swapping):
    cluster = start_cluster(LINE)
    job = cluster.submit(build_submission(hop_count, 4, 50, cutoff_ms=6, swapping=swapping))
    assert cluster.run_until_done()
    results = cluster.read_results(job)

    def list_violations(status):
        program = SimpleNamespace(status=status, iterate_remote_results=lambda: results, name_operation=max)
        return list(check_cutoff(program, cluster.testbed))

    assert not list_violations(job.status) and list_violations(replace(job.status, cutoff_ms=2))
