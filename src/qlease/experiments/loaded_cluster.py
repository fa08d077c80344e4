"""A temporary cluster of real processes with the benchmark's load generator running in the background."""

import contextlib
import gc
import os
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import replace
from pathlib import Path
from typing import Any, Final, Literal

import uvloop

from qlease.benchmark.checks import CheckSummary, check_outcomes
from qlease.benchmark.gateways import Endpoint
from qlease.benchmark.generators import raise_open_file_limit
from qlease.benchmark.load import LoadOptions, Recording, drive_load
from qlease.benchmark.runner import open_local_cluster
from qlease.cluster.config import list_node_names, list_replica_groups, list_replicas
from qlease.cluster.launcher import ClusterHandle
from qlease.experiments.results import ExperimentOptions, Figure
from qlease.model.errors import QleaseError
from qlease.model.time_units import SECOND
from qlease.protocol.layout import get_coordinator
from qlease.raft.service import ReplicaStatus
from qlease.verify.audit.directory_audit import REPORT_DELAY_NS, audit_cluster
from qlease.verify.audit.evidence import AuditReport
from qlease.workloads.generation import WorkloadOptions, generate_workload
from qlease.workloads.workload import Workload

Fault = Literal["kill", "pause", "empty-disk"]
Statuses = Sequence[ReplicaStatus]

READY_TIMEOUT_S: Final = 180.0
DRAIN_TIMEOUT_S: Final = 180.0
WARM_UP_S: Final = 8.0
POLL_INTERVAL_S: Final = 0.1
MAX_ENTRY_LAG: Final = 16


def generate_load(name: str, options: ExperimentOptions, duration_s: float, **fields: Any) -> Workload:
    """Return a built-in workload. `fields` are further fields of `WorkloadOptions`."""
    fields = {"load": options.load, **fields}
    return generate_workload(
        name, WorkloadOptions(seed=options.seed, testbed=options.testbed, duration_s=duration_s, **fields)
    )


class LoadedCluster:
    """`started_at` is the workload's time zero on the monotonic clock."""

    def __init__(self, handle: ClusterHandle, options: ExperimentOptions) -> None:
        self.handle = handle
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
                load = drive_load(workload.jobs, self.endpoint, load_options, self._options.report_progress)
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

    def audit_programs(self) -> AuditReport:
        """Audit every stored program. Call it after `finish_load`."""
        time.sleep(REPORT_DELAY_NS / SECOND * self._options.testbed.time_scale)
        self._options.report_progress("Auditing")
        return audit_cluster(self.handle.data_directory)

    def sleep(self, duration_s: float) -> None:
        """Sleep for `duration_s` times the `duration_scale`."""
        time.sleep(duration_s * self._options.duration_scale)

    def list_coordinator_nodes(self, coordinator: int) -> list[str]:
        return [name for name in list_node_names(self.handle.layout) if get_coordinator(name) == coordinator]

    @contextlib.contextmanager
    def inject_fault(self, fault: Fault, names: Collection[str]) -> Iterator[None]:
        """Apply `fault` to the nodes in `names`, and to their children, for the duration of the block.

        The supervisor starts them, as in production. The replacement nodes of a chaos run would distort the timing.
        """
        processes = self.handle.get_processes()
        group_ids = [pid for name in names if (pid := processes[name].pid)]
        if len(group_ids) < len(names):
            raise QleaseError(f"one of the nodes {', '.join(names)} has exited without a fault")
        for group_id in group_ids:
            os.killpg(group_id, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        if fault == "empty-disk":
            for name in set(names).intersection(list_replicas(self.handle.layout)):
                self.handle.stop_node(name)
                shutil.rmtree(self.handle.directory.get_node_directory(name))
        yield
        for name, group_id in zip(names, group_ids, strict=True):
            if fault == "pause":
                os.killpg(group_id, signal.SIGCONT)
            else:
                self.handle.start_node(name)

    def wait_for_replicas(self, names: Collection[str], condition: Callable[[Statuses], bool]) -> None:
        """Return when each group with a member in `names` has answered in full and met `condition`."""
        groups = [group for group in list_replica_groups(self.handle.layout) if not set(group).isdisjoint(names)]
        deadline = time.monotonic() + READY_TIMEOUT_S
        while True:
            statuses = self.handle.query_replicas([name for group in groups for name in group])
            answered = ((group, [statuses[name] for name in group if name in statuses]) for group in groups)
            groups = [group for group, items in answered if len(items) < len(group) or not condition(items)]
            if not groups:
                return
            if exited := [name for name, process in self.handle.get_processes().items() if process.pid is None]:
                # This raises an error that quotes the node's log.
                self.handle.wait_until_ready(exited, READY_TIMEOUT_S)
            if time.monotonic() > deadline:
                raise QleaseError(f"the replicas {', '.join(groups[0])} still differ after {READY_TIMEOUT_S:g} s")
            time.sleep(POLL_INTERVAL_S)

    def wait_until_serving(self, names: Collection[str]) -> None:
        """Return when the nodes in `names` serve, and the replicas among them have applied the log."""
        self.wait_for_replicas(names, is_caught_up)
        self.handle.wait_until_ready(names, READY_TIMEOUT_S)


def are_all_voters(statuses: Statuses) -> bool:
    return all(status.is_voter for status in statuses)


def is_caught_up(statuses: Statuses) -> bool:
    indices = [status.applied_index for status in statuses]
    return are_all_voters(statuses) and max(indices) - min(indices) <= MAX_ENTRY_LAG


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
        # A full collection would traverse the workload and delay arrivals.
        gc.freeze()
        cleanup.callback(gc.unfreeze)
        yield LoadedCluster(handle, options)


def list_program_figures(checks: CheckSummary) -> list[Figure]:
    return [
        Figure("checked_answers", checks.answer_count),
        Figure("wrong_answers", checks.wrong_count, maximum=0),
        Figure("failed_programs", checks.failed_count, maximum=0),
    ]


def list_audit_figures(audit: AuditReport) -> list[Figure]:
    """A pair that is used twice violates P1, and one that has two final states violates P5."""
    counts = audit.violation_counts
    pair_count = counts.get("P1", 0) + counts.get("P5", 0)
    return [
        Figure("audited_pairs", audit.counts.get("pairs", 0), minimum=1),
        Figure("pair_violations", pair_count, maximum=0),
        Figure("other_violations", sum(counts.values()) - pair_count, maximum=0),
    ]
