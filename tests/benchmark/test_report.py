"""The load generator against stub gateways, and the report's arithmetic on a known recording."""

import asyncio
import json
import math

import msgspec
import pytest
from msgspec.structs import replace

from qlease.benchmark.checks import CheckSummary, check_outcome
from qlease.benchmark.gateways import Endpoint
from qlease.benchmark.load import JobOutcome, LoadOptions, drive_load
from qlease.benchmark.monitor import CounterSample
from qlease.benchmark.processes import ProcessSample
from qlease.benchmark.records import (
    GeneratorUsage,
    LoadRecord,
    RunRecord,
    Setup,
    Window,
    build_job_record,
    encode_run,
    merge_runs,
    read_run,
)
from qlease.benchmark.report import build_report
from qlease.benchmark.statistics import compute_percentiles
from qlease.cli.bench_report import print_report
from qlease.model.errors import InvalidInputError, OverloadedError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.workloads.bounds import TestbedCapacity, compute_bound
from qlease.workloads.workload import ProgramProfile, WorkloadJob
from tests.client.stub_gateway import build_error, build_status

CAPACITY = TestbedCapacity(Testbed(TestbedSpec()))
RIGHT_STATUS = build_status(state="completed", shots=1, counts={"0": 1})
PROFILE = ProgramProfile(5000, 200, ((0, 1, 1000),), False, 200 * 0.017)
IDLE_CLUSTER = {"counters": {}, "added_latency_counts": []} | dict.fromkeys(
    ("running_count", "queued_count", "on_time_count", "late_count"), 0
)


def build_job(at_s, user="a", source="accept"):
    return WorkloadJob(at_s, user, Submission(source), profile=PROFILE)


def build_outcome(name, at_s=3.0, wait_s=1.0, **fields):
    job = WorkloadJob(at_s, "a", Submission("", ideal=True, name=name), expected="0")
    return JobOutcome(job, 0.0, **{"status": RIGHT_STATUS, "ended_s": at_s + wait_s} | fields)


def build_run(outcomes, **fields):
    load = LoadRecord()
    load.jobs += (build_job_record(item, check_outcome(load.checks, item, False), CAPACITY) for item in outcomes)
    defaults = {
        "workload": "x",
        "steady_window": Window(2, 10),
        "bound": compute_bound([PROFILE] * 20, CAPACITY, arrival_span_s=10),
        "setup": Setup(processor_count=96, link_count=180, time_scale=1, coordinator_count=5, shard_count=1),
        "counter_samples": [CounterSample({}, 0, 0, 0, 0, [], second) for second in (0, 10)],
    }
    return RunRecord(**defaults | fields, load=load)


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

    assert len({item.body["name"] for item in healthy.requests + paused.requests if item.path == "/v1/users"}) == 5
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
    cores = {"worker": 0.5, "ledger": 0.3, "ledger_leader": 0.1, "load_generator": 0.2}
    processes = [
        ProcessSample(second, {role: share * second for role, share in cores.items()}, {"worker": 2**20 * second}, 4)
        for second in range(11)
    ]

    report = build_report(build_run(outcomes, counter_samples=samples, process_samples=processes))

    assert (report.goodput, report.bound_share, report.mean_running_programs) == (1000, 0.5, 3)
    assert (report.on_time_share, report.consumed_share) == (0.99, 0.9)
    assert (report.added_latency_ms.p50, report.added_latency_ms.p99) == (0.25, 0.75)
    assert report.turnaround_s.max == pytest.approx(6.8)
    assert report.turnaround_ratio.max == pytest.approx(6.8 / (200 * 0.017))
    assert report.sampling_s.p50 == pytest.approx(0.3)
    assert report.programs_per_hour == 0
    longer = build_report(build_run(outcomes, counter_samples=samples, steady_window=Window(2, 12)))
    assert longer.programs_per_hour == 360
    assert report.refusal_counts == {"queue": 1}
    assert (report.roles["worker"].cpu_us_per_remote_operation, report.roles["worker"].peak_rss_mib) == (500, 10)
    assert report.roles["ledger"].leader_share == pytest.approx(0.25)
    assert report.cpu_us_per_remote_operation == pytest.approx(900)
    print_report(report)
    assert "1,000 remote operations/s" in capsys.readouterr().out


def test_waits_are_reported_by_class_after_the_warm_up():
    outcomes = [build_outcome(f"small/loop-{index}", wait_s=index) for index in range(1, 101)]
    outcomes += [build_outcome("small/single-7", wait_s=0.5), build_outcome("deep-1", at_s=1.0), build_outcome(None)]
    waits = build_report(build_run(outcomes)).waits
    counts = {name: item.wait_s.count for name, item in waits.items()}
    assert counts == {"all": 102, "small": 101, "small/loop": 100, "small/single": 1}
    assert (waits["small/loop"].wait_s.p50, waits["small/loop"].wait_s.p99) == (50, 99)


@pytest.mark.parametrize(
    "fields",
    [
        {"status": None, "refusal": OverloadedError("queue")},
        {"status": None, "error": "no gateway answered"},
        {"status": replace(RIGHT_STATUS, state="failed")},
        {"status": replace(RIGHT_STATUS, state="cancelled"), "ended_s": None},
        {"status": replace(RIGHT_STATUS, counts={"1": 1})},
        {"downloaded_line_count": 3},
    ],
    ids=["refused", "unsent", "failed", "unfinished", "wrong", "wrong download"],
)
def test_unserved_job_has_an_infinite_wait(fields, capsys):
    report = build_report(build_run([build_outcome("a-1"), build_outcome("a-2"), build_outcome("a-3", **fields)]))
    assert (report.waits["a"].wait_s.p50, report.waits["a"].wait_s.p99) == (1, math.inf)
    assert report.waits["a"].unserved_count == 1
    assert json.loads(msgspec.json.encode(report))["waits"]["all"]["wait_s"]["p99"] is None
    print_report(report)
    assert "never" in capsys.readouterr().out


def test_run_without_a_drain_has_no_waits():
    assert build_report(build_run([build_outcome("a-1")], is_drained=False)).waits == {}


@pytest.mark.parametrize(
    ("cpu_share", "loop_delay_s", "send_delay_s", "expected"),
    [(0.5, 0.01, 0.01, False), (0.9, 0.01, 0.01, True), (0.5, 0.2, 0.01, True), (0.5, 0.01, 0.2, True)],
)
def test_busy_or_late_generator_is_reported_as_the_limit(cpu_share, loop_delay_s, send_delay_s, expected):
    run = build_run([build_outcome("a-1")])
    run.load.jobs[0].send_delay_s = send_delay_s
    run.load.usages += [GeneratorUsage(0.1, None, 1), GeneratorUsage(cpu_share, compute_percentiles([loop_delay_s]), 1)]
    assert build_report(run).generator.is_limit is expected


def test_saved_shares_merge_into_the_report_of_the_whole_run(tmp_path):
    outcomes = [build_outcome(f"a-{index}", at_s=index, wait_s=index) for index in range(9)]
    outcomes.append(build_outcome("b-1", at_s=9, status=replace(RIGHT_STATUS, counts={"1": 1})))
    paths = [tmp_path / "first", tmp_path / "second"]
    for index, path in enumerate(paths):
        path.write_bytes(encode_run(build_run(outcomes[index::2], share=(index + 1, 2))))
    report = build_report(merge_runs(list(map(read_run, paths))))
    assert report == build_report(build_run(outcomes))
    assert (report.is_correct, report.waits["b"].unserved_count) == (False, 1)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"share": (1, 2)}, "shares 1/2, 1/2"),
        ({"share": (2, 3)}, "shares 1/2, 2/3"),
        ({"share": (2, 2), "started_at": 5.0}, "--start-at"),
        ({"share": (2, 2), "workload": "y"}, "workload"),
    ],
)
def test_records_of_different_runs_do_not_merge(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        merge_runs([build_run([], share=(1, 2)), build_run([], **fields)])


def test_merged_checks_list_wrong_answers_first():
    failures, wrong = CheckSummary(failed_count=30, messages=["failed"] * 20), CheckSummary(wrong_count=1)
    wrong.add_message("wrong", is_wrong=True)
    failures.add_summary(wrong)
    assert (failures.failed_count, failures.wrong_count, failures.messages[:2]) == (30, 1, ["wrong", "failed"])
