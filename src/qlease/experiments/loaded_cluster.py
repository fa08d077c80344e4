"""A temporary cluster of real processes with the benchmark's load generator running in the background."""

import contextlib
import gc
import tempfile
import threading
import time
from collections.abc import Collection, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import replace
from pathlib import Path
from random import Random
from typing import Any, Final

import uvloop

from qlease.benchmark.checks import CheckSummary, check_outcomes
from qlease.benchmark.gateways import Endpoint
from qlease.benchmark.generation import WorkloadOptions, generate_workload
from qlease.benchmark.load import LoadOptions, Recording, drive_load
from qlease.benchmark.runner import open_local_cluster, raise_open_file_limit
from qlease.benchmark.workload import Workload
from qlease.cluster.launcher import ClusterHandle
from qlease.experiments.results import ExperimentOptions, Figure
from qlease.model.errors import QleaseError
from qlease.model.layout import get_coordinator
from qlease.verify.process_faults import FaultyProcesses

READY_TIMEOUT_S: Final = 180.0
DRAIN_TIMEOUT_S: Final = 180.0
WARM_UP_S: Final = 8.0


def generate_load(name: str, options: ExperimentOptions, duration_s: float, **fields: Any) -> Workload:
    """Return a built-in workload. `fields` are further fields of `WorkloadOptions`."""
    fields = {"load": options.load, **fields}
    return generate_workload(
        name, WorkloadOptions(seed=options.seed, testbed=options.testbed, duration_s=duration_s, **fields)
    )


class LoadedCluster:
    """`started_at` is the workload's time zero on the monotonic clock."""

    def __init__(self, handle: ClusterHandle, processes: FaultyProcesses, options: ExperimentOptions) -> None:
        self.handle = handle
        self.processes = processes
        self.endpoint = Endpoint(handle.urls, handle.admin_token, str(handle.ca_file) if handle.ca_file else None)
        self.started_at = 0.0
        self._options = options
        self._stop_arrivals = threading.Event()
        self._recording: Future[Recording] = Future()
        self._allows_unfinished = False

    def start_load(self, workload: Workload, drains: bool = True) -> None:
        """Return at time zero. Unless `drains` is set, programs that outlast the arrivals are cancelled unchecked."""
        started = threading.Event()
        self._allows_unfinished = not drains
        load_options = LoadOptions(
            drain_timeout_s=DRAIN_TIMEOUT_S if drains else 0.0, started=started, stop_arrivals=self._stop_arrivals
        )

        def run_load() -> None:
            try:
                load = drive_load(workload.jobs, self.endpoint, load_options, None, self._options.report_progress)
                self._recording.set_result(uvloop.run(load))
            except BaseException as error:
                self._recording.set_exception(error)
            finally:
                started.set()

        raise_open_file_limit()
        # A daemon thread does not delay Ctrl-C.
        threading.Thread(target=run_load, daemon=True).start()
        started.wait()
        self.started_at = time.monotonic()
        if self._recording.done():
            self._recording.result()

    def finish_load(self, stops_arrivals: bool = True) -> tuple[Recording, CheckSummary]:
        """Wait for the programs, and check their answers."""
        if stops_arrivals:
            self._stop_arrivals.set()
        recording = self._recording.result()
        return recording, check_outcomes(recording.outcomes, self._allows_unfinished)

    def sleep(self, duration_s: float) -> None:
        """Sleep for `duration_s` times the `duration_scale`."""
        time.sleep(duration_s * self._options.duration_scale)

    def list_coordinator_nodes(self, coordinator: int) -> list[str]:
        return [name for name in self.processes.names if get_coordinator(name) == coordinator]

    def wait_until_serving(self, names: Collection[str]) -> None:
        """Return when the nodes in `names` serve and the replicas among them are voters."""
        deadline = time.monotonic() + READY_TIMEOUT_S
        while unready_names := self.handle.find_unready_nodes(names):
            if exited_names := self.processes.restart_exited_nodes():
                raise QleaseError(f"nodes exited without a fault: {', '.join(exited_names)}")
            if time.monotonic() > deadline:
                raise QleaseError(f"not ready after {READY_TIMEOUT_S:g} s: {', '.join(unready_names)}")
            time.sleep(0.1)


@contextlib.contextmanager
def open_loaded_cluster(options: ExperimentOptions, settings: Mapping[str, object]) -> Iterator[LoadedCluster]:
    """Yield a serving cluster with `settings`, on top of which the user's own apply."""
    overrides = {**settings, **options.cluster.setting_overrides}
    cluster_options = replace(
        options.cluster, testbed=options.testbed, setting_overrides=overrides, restart=False, is_owned=True
    )
    directory = None
    if options.data_directory is not None:
        options.data_directory.mkdir(parents=True, exist_ok=True)
        directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=options.data_directory))
        options.report_progress(f"The cluster's data is in {directory}")
    with open_local_cluster(cluster_options, directory) as handle, contextlib.ExitStack() as cleanup:
        processes = FaultyProcesses(handle, Random(options.seed))
        cleanup.callback(processes.stop)
        processes.start()
        cluster = LoadedCluster(handle, processes, options)
        cluster.wait_until_serving(processes.names)
        # A full collection would traverse the workload and delay arrivals.
        gc.freeze()
        cleanup.callback(gc.unfreeze)
        yield cluster


def list_program_figures(checks: CheckSummary) -> list[Figure]:
    return [
        Figure("checked_answers", checks.answer_count),
        Figure("wrong_answers", checks.wrong_count, maximum=0),
        Figure("failed_programs", checks.failed_count, maximum=0),
    ]
