"""Runs a workload against a cluster, and checks and reports it."""

import asyncio
import gc
import resource
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import uvloop

from qlease.benchmark.checks import CheckSummary, check_outcomes, check_streams
from qlease.benchmark.gateways import Endpoint
from qlease.benchmark.load import LoadOptions, Recording, drive_load
from qlease.benchmark.report import BenchmarkReport, Setup, Window, build_report
from qlease.benchmark.statistics import CounterSeries
from qlease.client.client import Client
from qlease.cluster.launcher import ClusterHandle, ClusterOptions, start_cluster
from qlease.cluster.options import count_usable_cores
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import Testbed
from qlease.workloads.bounds import DEFAULT_CONCURRENCY, TestbedCapacity, compute_bound
from qlease.workloads.profiles import attach_profiles, list_profiles
from qlease.workloads.workload import Workload

# Arrivals that span less have no steady state, so the whole run is measured as one batch.
_MIN_STEADY_SPAN_S = 4.0
_WARM_UP_SHARE = 0.25


@dataclass(frozen=True, kw_only=True)
class BenchmarkOptions:
    """`warm_up_s` defaults to a quarter of the arrivals' span. `stream_share` of the programs are checked in full."""

    warm_up_s: float | None = None
    concurrency: int = DEFAULT_CONCURRENCY
    stream_share: float = 0.05
    load: LoadOptions = field(default_factory=LoadOptions)


class Benchmark:
    """A workload with its bound. The constructor parses and validates, so that it can precede a cluster's start."""

    def __init__(self, workload: Workload, options: BenchmarkOptions) -> None:
        self._options = options
        self._workload = workload._replace(jobs=attach_profiles(workload.jobs, workload.testbed))
        self._capacity = TestbedCapacity(Testbed(workload.testbed))
        span_s = workload.jobs[-1].at_s
        is_batch = span_s < _MIN_STEADY_SPAN_S and options.warm_up_s is None
        warm_up_s = _WARM_UP_SHARE * span_s if options.warm_up_s is None else options.warm_up_s
        if not is_batch and warm_up_s >= span_s:
            raise InvalidInputError(
                f"the warm-up of {warm_up_s:g} s does not end before the last arrival at {span_s:g} s"
            )
        self._steady_window = None if is_batch else Window(warm_up_s, span_s)
        profiles = list_profiles(self._workload.jobs, workload.testbed)
        self.bound = compute_bound(profiles, self._capacity, options.concurrency, span_s, is_batch)

    def run(
        self,
        client: Client,
        cluster: ClusterHandle | None = None,
        report_progress: Callable[[str], None] = lambda line: None,
    ) -> BenchmarkReport:
        """Run on the cluster of `client`. With `cluster`, no one else uses it, and its processes are measured too."""
        cluster_status = client.get_cluster_status()
        endpoint = Endpoint(client.urls, client.token, None if client.ca_file is None else str(client.ca_file))
        raise_open_file_limit()
        # A full collection would traverse the workload and delay arrivals.
        gc.freeze()
        try:
            with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
                jobs = self._workload.jobs
                recording = runner.run(drive_load(jobs, endpoint, self._options.load, cluster, report_progress))
        finally:
            gc.unfreeze()
        report_progress("Checking answers and result streams")
        checks = self._check_recording(recording, endpoint, is_exclusive=cluster is not None)
        spec = self._workload.testbed
        setup = Setup(
            processor_count=spec.processor_count,
            link_count=len(spec.links),
            time_scale=spec.time_scale,
            coordinator_count=len({replica["coordinator"] for replica in cluster_status["replicas"]}),
            shard_count=len(cluster_status["shards"]),
        )
        if cluster is not None:
            setup = msgspec.structs.replace(
                setup,
                core_count=count_usable_cores(),
                worker_count=cluster.layout.worker_count,
                process_count=max((sample.process_count for sample in recording.process_samples), default=None),
                settings=cluster.layout.settings,
            )
        window = self._steady_window or _find_batch_window(recording)
        return build_report(self._workload.name, recording, window, self.bound, self._capacity, checks, setup)

    def _check_recording(self, recording: Recording, endpoint: Endpoint, is_exclusive: bool) -> CheckSummary:
        checks = check_outcomes(recording.outcomes, self._options.load.allows_unfinished)
        check_streams(checks, recording.outcomes, self._options.stream_share, endpoint, self._workload.testbed)
        counted = CounterSeries(recording.counter_samples).list_values("remote_operations")[-1]
        reported = recording.sum_remote_operations()
        if counted < reported or (is_exclusive and counted > reported):
            checks.add_message(f"the cluster counted {counted:,} remote operations, but its programs {reported:,}")
        if refusal := all(outcome.refusal for outcome in recording.outcomes) and recording.outcomes[0].refusal:
            checks.add_message(f"every job was refused; the first: {refusal.message}")
        return checks


def _find_batch_window(recording: Recording) -> Window:
    """Return the time until the last result, or until the end of the run if a program did not finish."""
    accepted = [outcome for outcome in recording.outcomes if outcome.status]
    ends_s = [outcome.job.at_s + outcome.turnaround_s for outcome in accepted if outcome.turnaround_s is not None]
    is_finished = ends_s and len(ends_s) == len(accepted)
    return Window(0.0, max(ends_s) if is_finished else recording.counter_samples[-1].elapsed_s, is_batch=True)


def raise_open_file_limit() -> None:
    """Each unfinished program holds one connection."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


@contextmanager
def open_local_cluster(options: ClusterOptions, data_directory: Path | None) -> Iterator[ClusterHandle]:
    """Yield a running cluster. Its data stays in `data_directory`, or is temporary if that is None."""
    with ExitStack() as stack:
        directory = data_directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="qlease-bench-")))
        yield stack.enter_context(start_cluster(directory, options))
