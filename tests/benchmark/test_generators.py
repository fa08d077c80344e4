"""Optimizer loops against a stub gateway, and `qlease bench` with several processes and shares on a real cluster."""

import asyncio
import json
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

import qlease
from qlease.benchmark.gateways import Endpoint, open_gateways
from qlease.benchmark.load import JobOutcome, LoadDriver, LoadOptions
from qlease.benchmark.records import encode_run
from qlease.benchmark.runner import Benchmark, BenchmarkOptions
from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.workloads.service import ServiceStream
from qlease.workloads.workload import WorkloadJob
from tests.client.stub_gateway import Stream, build_status, encode_results


def run_chain(gateway, jobs, options):
    async def drive_chain():
        async with open_gateways(Endpoint([gateway.url], "token", None)) as gateways:
            started_at = time.monotonic()
            driver = LoadDriver(gateways, {"a": "token"}, lambda: time.monotonic() - started_at, options, ended.append)
            await driver.run_chains([list(map(JobOutcome, jobs))])

    ended = []
    asyncio.run(drive_chain())
    return ended


def test_loop_submits_each_step_after_the_last_result_and_downloads(start_gateway):
    def respond(request):
        if request.path.endswith("/results"):
            return Stream(encode_results(range(7)))
        return (201, build_status()) if request.method == "POST" else (200, build_status(state="completed"))

    gateway = start_gateway(respond)
    jobs = [WorkloadJob(0.0, "a", Submission(str(step)), is_downloaded=step == 2) for step in range(3)]
    outcomes = run_chain(gateway, jobs, LoadOptions())
    assert [request.method for request in gateway.requests] == ["POST", "GET"] * 3 + ["GET"]
    assert outcomes[0].ended_s <= outcomes[1].job.at_s <= outcomes[1].ended_s <= outcomes[2].job.at_s
    assert [outcome.downloaded_line_count for outcome in outcomes] == [None, None, 7]


def test_drain_timeout_cancels_the_running_step_and_drops_the_rest(start_gateway):
    gateway = start_gateway(
        lambda request: (200, build_status(state="cancelled" if request.path.endswith("/cancel") else "running"))
    )
    (outcome,) = run_chain(gateway, [WorkloadJob(0.0, "a", Submission(""))] * 3, LoadOptions(drain_timeout_s=0))
    assert (outcome.status.state, outcome.ended_s) == ("cancelled", None)


def start_command(*arguments):
    command = [sys.executable, "-m", "qlease", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("bench service --rate 5", "already fixes rate"),
        ("bench service --write unused", "cannot store"),
        ("bench adjacent --scale 0.5", "service only"),
        ("bench adjacent --share 3/2", "I/N"),
        ("bench adjacent --share 1/2", "needs --url, --start-at and --save"),
        ("bench adjacent --save /dev/null/record", "cannot write"),
        ("bench-merge README.md", "no readable record"),
    ],
)
def test_invalid_option_is_refused(arguments, message):
    process = start_command(*arguments.split())
    assert message in process.communicate()[1]
    assert process.returncode == 2


@pytest.mark.cluster
def test_two_shares_of_service_merge_into_the_whole_stream(tmp_path):
    testbed, paths = BUILT_IN_TESTBEDS["small"], [tmp_path / "first", tmp_path / "second"]
    stream = ServiceStream(testbed=testbed, scale=0.005, duration_s=5, min_operations=200, max_operations=300, seed=9)
    jobs = [job for chain in stream.iterate_chains() for job in chain]
    with qlease.LocalCluster(testbed) as cluster:
        for number, path in enumerate(paths, 1):
            options = BenchmarkOptions(warm_up_s=0, process_count=2, share=(number, 2))
            run = Benchmark(stream, options).run(cluster)
            # The shares run one after another, so that no timeout has to cover their start.
            path.write_bytes(encode_run(replace(run, started_at=0.0)))
        with pytest.raises(InvalidInputError, match="after --start-at"):
            Benchmark(stream, BenchmarkOptions(start_at=1.0)).run(cluster)
    report = json.loads(start_command("bench-merge", *paths, "--json").communicate()[0])
    assert report["state_counts"] == {"completed": len(jobs)}
    assert report["checks"]["answer_count"] == report["waits"]["all"]["wait_s"]["count"] == len(jobs)
    assert report["waits"]["small/loop"]["unserved_count"] == 0
    assert report["download_s"]["count"] == sum(job.is_downloaded for job in jobs)
    assert report["download_s"]["max"] is not None and report["dashboard_refresh_s"]["p50"] is not None
    assert (report["user_count"], len(report["generator"]["processes"])) == (10, 4)
