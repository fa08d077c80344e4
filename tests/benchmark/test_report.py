"""The load generator against stub gateways, and the report's arithmetic on a known recording."""

import asyncio

import pytest

from qlease.benchmark.checks import CheckSummary
from qlease.benchmark.gateways import Endpoint
from qlease.benchmark.load import JobOutcome, LoadOptions, Recording, drive_load
from qlease.benchmark.monitor import CounterSample, ProcessSample
from qlease.benchmark.report import Setup, Window, build_report
from qlease.cli.bench_report import print_report
from qlease.model.errors import OverloadedError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.workloads.bounds import TestbedCapacity, compute_bound
from qlease.workloads.workload import ProgramProfile, WorkloadJob
from tests.client.stub_gateway import build_error, build_status

PROFILE = ProgramProfile(5000, 200, ((0, 1, 1000),), False, 200 * 0.017)
IDLE_CLUSTER = {"counters": {}, "added_latency_counts": []} | dict.fromkeys(
    ("running_count", "queued_count", "on_time_count", "late_count"), 0
)


def build_job(at_s, user="a", source="accept"):
    return WorkloadJob(at_s, user, Submission(source), profile=PROFILE)


def test_load_survives_a_paused_gateway_and_records_refusals(start_gateway):
    def respond(request):
        if request.path == "/v1/users":
            return 201, {"token": request.body["name"]}
        if request.path == "/v1/cluster/steps":
            return 200, {}
        if request.method == "GET":
            return 200, build_status(state="completed")
        if request.body["source"] == "refuse":
            return build_error(429, "overloaded")
        return 201, build_status()

    def pause(request):
        paused.is_paused = request.path == "/v1/programs" and request.body["source"] == "accept"
        return paused.get_response(request) if paused.is_paused else respond(request)

    healthy, paused = start_gateway(respond), start_gateway(pause)
    healthy.cluster_status = paused.cluster_status = IDLE_CLUSTER
    jobs = [build_job(0.0, source="refuse"), *(build_job(0.01 * index, f"user-{index}") for index in range(4))]
    recording = asyncio.run(drive_load(jobs, Endpoint([healthy.url, paused.url], "admin", None), LoadOptions()))

    assert recording.user_count == 5
    assert recording.outcomes[0].refusal is not None
    assert [outcome.status.state for outcome in recording.outcomes[1:]] == ["completed"] * 4
    healthy_keys, paused_keys = (
        {item.headers["Idempotency-Key"] for item in gateway.requests if item.body == {"source": "accept"}}
        for gateway in (healthy, paused)
    )
    assert len(healthy_keys) == 4
    assert paused_keys and paused_keys <= healthy_keys


def test_report_measures_the_window_only(capsys):
    samples = []
    for second in range(11):
        remote_count = 7000 + (100 * second if second < 2 else 200 + 1000 * (second - 2))
        counters = {"remote_operations": remote_count, "pairs_consumed": 9 * second, "pairs_heralded": 10 * second}
        # A new catalog leader resets these counts after 5 s.
        attempts = second if second <= 5 else second - 6
        samples.append(CounterSample(counters, 3, 1, 99 * attempts, attempts, [98 * attempts, 0, 2 * attempts], second))
    status = build_status(state="completed", operations_finished_at=106.7, finished_at=107.0, counts={"0": 1})
    outcomes = [
        JobOutcome(build_job(1.0), 0.0, 50.0, status),
        JobOutcome(build_job(3.0), 0.0, 0.1, status),
        JobOutcome(build_job(4.0), refusal=OverloadedError("queue: 200 programs wait")),
    ]
    processes = [ProcessSample(second, {"worker": 0.5 * second}, {"worker": 2**20 * second}, 4) for second in range(11)]
    capacity = TestbedCapacity(Testbed(TestbedSpec()))
    bound = compute_bound([PROFILE] * 20, capacity, arrival_span_s=10)
    setup = Setup(processor_count=96, link_count=180, time_scale=1, coordinator_count=5, shard_count=1)

    report = build_report(
        "x", Recording(outcomes, samples, processes), Window(2, 10), bound, capacity, CheckSummary(), setup
    )

    assert (report.goodput, report.bound_share, report.mean_running_programs) == (1000, 0.5, 3)
    assert (report.on_time_share, report.consumed_share) == (0.99, 0.9)
    assert (report.added_latency_ms.p50, report.added_latency_ms.p99) == (0.25, 0.75)
    assert report.turnaround_s.max == pytest.approx(6.8)
    assert report.turnaround_ratio.max == pytest.approx(6.8 / (200 * 0.017))
    assert report.sampling_s.p50 == pytest.approx(0.3)
    assert report.programs_per_hour == 0
    longer = build_report("x", Recording(outcomes, samples), Window(2, 12), bound, capacity, CheckSummary(), setup)
    assert longer.programs_per_hour == 360
    assert report.refusal_counts == {"queue": 1}
    assert (report.roles["worker"].cpu_us_per_remote_operation, report.roles["worker"].peak_rss_mib) == (500, 10)
    print_report(report)
    assert "1,000 remote operations/s" in capsys.readouterr().out
