"""Runs a workload against a cluster, and checks and reports it."""

import asyncio
import math
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec

from qlease.benchmark.checks import check_streams
from qlease.benchmark.gateways import Endpoint, open_gateways
from qlease.benchmark.generators import GeneratorResult, GeneratorTask, start_generators
from qlease.benchmark.load import name_accounts, obtain_tokens
from qlease.benchmark.monitor import Monitor
from qlease.benchmark.records import RunRecord, Setup, Window, merge_loads
from qlease.benchmark.statistics import CounterSeries
from qlease.client.client import Client
from qlease.cluster.launcher import ClusterHandle, ClusterOptions, start_cluster
from qlease.cluster.options import count_usable_cores
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import Testbed
from qlease.workloads.bounds import DEFAULT_CONCURRENCY, TestbedCapacity
from qlease.workloads.streams import JobStream, ListedStream, partition_users

# Arrivals that span less have no steady state, so the whole run is measured as one batch.
_MIN_STEADY_SPAN_S = 4.0
_WARM_UP_SHARE = 0.25
# By default there is one generator process for each this many arrivals and dashboards per second.
_RATE_PER_PROCESS = 150
# The most circuits that a share of a generated stream keeps for the check of their result streams.
_MAX_STREAM_CHECK_COUNT = 1000


@dataclass(frozen=True, kw_only=True)
class BenchmarkOptions:
    """`warm_up_s` defaults to a quarter of the arrivals' span. `stream_share` of the programs are checked in full.

    Programs that still run `drain_timeout_s` after the last arrival fail. With None they are cancelled at once,
    unchecked. `share` is this host's number, from 1, and the number of hosts. `start_at` is time zero in Unix seconds.
    """

    warm_up_s: float | None = None
    concurrency: int = DEFAULT_CONCURRENCY
    stream_share: float = 0.05
    sample_interval_s: float = 0.25
    drain_timeout_s: float | None = 900.0
    process_count: int | None = None
    share: tuple[int, int] = (1, 1)
    start_at: float | None = None


class Benchmark:
    """A workload with its bound. The constructor validates, so that it can precede a cluster's start."""

    def __init__(self, stream: JobStream, options: BenchmarkOptions) -> None:
        self._options = options
        self._stream = stream
        self.testbed, span_s = stream.testbed, stream.span_s
        is_batch = span_s < _MIN_STEADY_SPAN_S and options.warm_up_s is None
        warm_up_s = _WARM_UP_SHARE * span_s if options.warm_up_s is None else options.warm_up_s
        if not is_batch and warm_up_s >= span_s:
            raise InvalidInputError(
                f"the warm-up of {warm_up_s:g} s does not end before the last arrival at {span_s:g} s"
            )
        self._steady_window = None if is_batch else Window(warm_up_s, span_s)
        job_counts, (share_number, share_count) = stream.count_user_jobs(), options.share
        if share_count > len(job_counts):
            raise InvalidInputError(f"{share_count} shares need as many users, but the workload has {len(job_counts)}")
        users = partition_users(job_counts, share_count)[share_number - 1]
        self._accounts = {user: account for user, account in name_accounts(job_counts).items() if user in users}
        self._own_stream = stream.select_users(users)
        self.job_count = round(sum(job_counts[user] for user in users))
        self.bound = stream.compute_bound(TestbedCapacity(Testbed(stream.testbed)), options.concurrency, is_batch)

    def run(
        self,
        client: Client,
        cluster: ClusterHandle | None = None,
        report_progress: Callable[[str], None] = lambda line: None,
    ) -> RunRecord:
        """Run on the cluster of `client`. With `cluster`, no one else uses it, and its processes are measured too."""
        cluster_status, spec = client.get_cluster_status(), self._stream.testbed
        setup = Setup(
            processor_count=spec.processor_count,
            link_count=len(spec.links),
            time_scale=spec.time_scale,
            coordinator_count=len({replica["coordinator"] for replica in cluster_status["replicas"]}),
            shard_count=len(cluster_status["shards"]),
        )
        endpoint = Endpoint(client.urls, client.token, None if client.ca_file is None else str(client.ca_file))
        run = RunRecord(
            workload=self._stream.name,
            share=self._options.share,
            steady_window=self._steady_window,
            is_drained=self._options.drain_timeout_s is not None,
            bound=self.bound,
            setup=setup,
        )
        results = asyncio.run(self._record_run(run, endpoint, cluster, report_progress))
        report_progress("Checking result streams")
        self._check_run(run, results, endpoint, is_exclusive=cluster is not None)
        if cluster is not None:
            run.setup = msgspec.structs.replace(
                setup,
                core_count=count_usable_cores(),
                worker_count=cluster.layout.worker_count,
                process_count=max((sample.process_count for sample in run.process_samples), default=None),
                settings=cluster.layout.settings,
            )
        return run

    async def _record_run(
        self, run: RunRecord, endpoint: Endpoint, cluster: ClusterHandle | None, report_progress: Callable[[str], None]
    ) -> list[GeneratorResult]:
        """Monitor the cluster while child processes generate the load, and store what both observed in `run`."""
        async with open_gateways(endpoint) as gateways:
            tokens = await obtain_tokens(gateways, endpoint.token, self._accounts)
            monitor = Monitor(gateways, endpoint.token, cluster)
            async with start_generators(self._build_tasks(endpoint, tokens)) as generators:
                await monitor.read_first_counters()
                run.started_at = self._choose_start_time()
                monitor.started_at = time.monotonic() + run.started_at - time.time()
                await asyncio.sleep(-monitor.get_elapsed_s())
                pids = [generator.pid for generator in generators]
                async with monitor.observe_cluster(self._options.sample_interval_s, report_progress, pids):
                    results = await asyncio.gather(*(generator.run(monitor.started_at) for generator in generators))
            run.load = merge_loads(result.load for result in results)
            await monitor.wait_for_counters(run.load.remote_operation_count)
            run.counter_samples, run.process_samples = monitor.counter_samples, monitor.process_samples
            run.longest_steps = await monitor.read_longest_steps()
            run.user_count = len(set(tokens.values()))
            return results

    def _choose_start_time(self) -> float:
        start_at, now = self._options.start_at, time.time()
        if start_at is not None and start_at < now:
            raise InvalidInputError(f"the load generator was ready {now - start_at:.1f} s after --start-at")
        return start_at or now

    def _build_tasks(self, endpoint: Endpoint, tokens: dict[str, str]) -> list[GeneratorTask]:
        stream, options = self._own_stream, self._options
        rate = self.job_count / max(stream.span_s, _MIN_STEADY_SPAN_S) + len(stream.list_dashboard_users())
        process_count = options.process_count or min(math.ceil(rate / _RATE_PER_PROCESS), count_usable_cores())
        check_count = max(options.stream_share * self.job_count, options.stream_share > 0)
        if not isinstance(stream, ListedStream):
            check_count = min(check_count, _MAX_STREAM_CHECK_COUNT)
        job_counts = stream.count_user_jobs()
        return [
            GeneratorTask(
                stream.select_users(users),
                endpoint,
                {user: tokens[user] for user in users},
                options.drain_timeout_s,
                self._steady_window.start_s if self._steady_window else 0.0,
                math.ceil(check_count * sum(job_counts[user] for user in users) / max(self.job_count, 1)),
            )
            for users in filter(None, partition_users(job_counts, process_count))
        ]

    def _check_run(
        self, run: RunRecord, results: list[GeneratorResult], endpoint: Endpoint, is_exclusive: bool
    ) -> None:
        checks, jobs = run.load.checks, run.load.jobs
        samples = [sample for result in results for sample in result.stream_samples]
        wrong_ids = check_streams(checks, [outcome for outcome, _ in samples], 1, endpoint, self._stream.testbed)
        for outcome, record in samples:
            if outcome.status and outcome.status.id in wrong_ids:
                record.wait_s = math.inf
        counted = CounterSeries(run.counter_samples).list_values("remote_operations")[-1]
        reported = run.load.remote_operation_count
        if counted < reported or (is_exclusive and counted > reported):
            checks.add_message(f"the cluster counted {counted:,} remote operations, but its programs {reported:,}")
        if jobs and all(job.state == "refused" for job in jobs):
            first_message = next(filter(None, (result.refusal_message for result in results)))
            checks.add_message(f"every job was refused; the first: {first_message}")


@contextmanager
def open_local_cluster(options: ClusterOptions, data_directory: Path | None) -> Iterator[ClusterHandle]:
    """Yield a running cluster. Its data stays in `data_directory`, or is temporary if that is None."""
    with ExitStack() as stack:
        directory = data_directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="qlease-bench-")))
        yield stack.enter_context(start_cluster(directory, options))
