"""Runs a workload on a real cluster on this machine, injects one fault after another, and audits the outcome."""

import contextlib
import itertools
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Final

import msgspec

from qlease.client.client import Client
from qlease.cluster.config import list_replicas
from qlease.cluster.launcher import ClusterHandle, ClusterOptions, start_cluster
from qlease.cluster.options import count_usable_cores
from qlease.cluster.queries import query_nodes
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.model.time_units import SECOND
from qlease.protocol.layout import get_coordinator, get_node_index, get_role
from qlease.protocol.ledger_api import GetShardStatus, ShardStatus
from qlease.verify.audit.audit_records import (
    CLIENT_SUFFIX,
    OUTAGE_FILE,
    ShardOutage,
    append_records,
    get_audit_directory,
    read_start_time,
)
from qlease.verify.audit.directory_audit import REPORT_DELAY_NS, audit_cluster
from qlease.verify.audit.evidence import AuditReport, Violation
from qlease.verify.chaos.clients import LoadProcess, LoadShare
from qlease.verify.chaos.process_faults import FaultyProcesses
from qlease.workloads.workload import Workload

CLIENT_STARTUP_S: Final = 2.0
RESTART_FAULT: Final = "cluster-restart"
NODE_FAULTS: Final = ("kill", "pause", "partition", "one-way-partition", "lossy-network", "clock-jump")
DISK_FAULTS: Final = ("empty-disk", "old-disk", "corrupt-disk", "torn-write", "full-disk")
FAULT_KINDS: Final = (*NODE_FAULTS, *DISK_FAULTS, RESTART_FAULT)
# `leader` is a shard's leader, and `coordinator` every node beside one. Any other target is one node of that role.
DISK_TARGETS: Final = ("leader", "coordinator", "ledger", "catalog")
TARGETS: Final = (*DISK_TARGETS, "worker", "relay", "gateway", "sampler")


@dataclass(frozen=True, kw_only=True)
class ChaosOptions:
    """Faults start until the last arrival. `recovery_timeout_s` limits each recovery, and the wait for the programs."""

    seed: int = 1
    fault_kinds: Sequence[str] = FAULT_KINDS
    max_fault_duration_s: float = 2.0
    recovery_timeout_s: float = 180.0

    def __post_init__(self) -> None:
        for kind in self.fault_kinds:
            if kind not in FAULT_KINDS:
                raise InvalidInputError(f"fault {kind!r} is not one of {', '.join(FAULT_KINDS)}")


class FaultRecord(msgspec.Struct, frozen=True):
    """`recovery_s` runs from the end of the fault until every node serves again."""

    at_s: float
    kind: str
    target: str
    nodes: list[str]
    duration_s: float
    recovery_s: float


class ChaosReport(msgspec.Struct, frozen=True):
    faults: list[FaultRecord]
    audit: AuditReport


def run_chaos(
    data_directory: Path,
    workload: Workload,
    cluster_options: ClusterOptions,
    options: ChaosOptions,
    report_fault: Callable[[FaultRecord], None] = lambda _: None,
) -> ChaosReport:
    """Create a traced cluster in `data_directory`, which must be new or empty, and leave its data there."""
    if data_directory.exists() and any(data_directory.iterdir()):
        raise InvalidInputError(f"{data_directory} is not empty; chaos destroys data, so it needs a new directory")
    overrides = {**cluster_options.setting_overrides, "trace": True}
    cluster_options = replace(
        cluster_options, testbed=workload.testbed, setting_overrides=overrides, restart=False, is_owned=True
    )
    with start_cluster(data_directory, cluster_options) as cluster:
        return _ChaosRun(cluster, workload, options).run(report_fault)


class _ChaosRun:
    def __init__(self, cluster: ClusterHandle, workload: Workload, options: ChaosOptions) -> None:
        self._cluster = cluster
        self._layout = cluster.layout
        self._workload = workload
        self._options = options
        self._random = Random(options.seed)
        self._processes = FaultyProcesses(cluster, self._random)
        self._audit_directory = get_audit_directory(cluster.directory)
        self._report = AuditReport()
        self._start_time = 0.0

    def run(self, report_fault: Callable[[FaultRecord], None]) -> ChaosReport:
        faults = []
        process_count = max(1, min(count_usable_cores() // 4, len(self._workload.jobs) // 16))
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self._processes.stop)
            self._processes.start()
            self._wait_for_recovery()
            append_records(self._audit_directory / OUTAGE_FILE, [])
            shares = self._split_load(process_count)
            clients = [cleanup.enter_context(contextlib.closing(LoadProcess(share))) for share in shares]
            self._processes.copy_disks(list_replicas(self._layout))
            time.sleep(max(0.0, self._start_time - time.monotonic()))
            for kind, target in self._plan_faults():
                faults.append(self._inject_fault(kind, target))
                report_fault(faults[-1])
            deadline = time.monotonic() + self._options.recovery_timeout_s
            for violation in itertools.chain(*(client.wait(deadline) for client in clients)):
                self._report.add_violation(violation)
            self._wait_for_recovery()
            time.sleep(REPORT_DELAY_NS / SECOND * self._layout.testbed.time_scale)
            # No fault here drops unsynced writes.
            self._report.merge(
                audit_cluster(
                    self._cluster.data_directory, running_nodes=self._processes.names, has_complete_traces=True
                )
            )
        return ChaosReport(faults, self._report)

    def _split_load(self, share_count: int) -> list[LoadShare]:
        cluster, jobs = self._cluster, self._workload.jobs
        with Client(cluster.urls, cluster.admin_token) as client:
            tokens = {user: client.create_user(user) for user in sorted({job.user for job in jobs})}
        self._start_time = time.monotonic() + CLIENT_STARTUP_S
        return [
            LoadShare(
                {f"chaos-{index}": jobs[index] for index in range(share, len(jobs), share_count)},
                cluster.urls,
                tokens,
                self._audit_directory / f"{share}{CLIENT_SUFFIX}",
                self._start_time,
                self._options.recovery_timeout_s,
            )
            for share in range(share_count)
        ]

    def _plan_faults(self) -> Iterator[tuple[str, str]]:
        """Yield (kind, target) until the last arrival, and every kind at least once. Targets take turns."""
        kinds, random = self._options.fault_kinds, self._random
        node_targets, disk_targets = (itertools.cycle(random.sample(t, len(t))) for t in (TARGETS, DISK_TARGETS))
        end_time = self._start_time + self._workload.jobs[-1].at_s
        for round_index in itertools.count():
            for kind in random.sample(kinds, len(kinds)):
                time.sleep(random.uniform(0.1, 0.5) * self._options.max_fault_duration_s)
                if round_index and time.monotonic() > end_time:
                    return
                yield (
                    kind,
                    "all" if kind == RESTART_FAULT else next(disk_targets if kind in DISK_FAULTS else node_targets),
                )

    def _inject_fault(self, kind: str, target: str) -> FaultRecord:
        names = self._choose_nodes(target)
        if kind in DISK_FAULTS:
            names = [name for name in names if name in list_replicas(self._layout)]
        duration_s = self._random.uniform(0.05, 1) * self._options.max_fault_duration_s
        old_offsets = self._read_log_offsets() if kind == RESTART_FAULT else {}
        injected_ns, injected_at = time.monotonic_ns(), time.time()
        with self._processes.faults["kill" if kind == RESTART_FAULT else kind](names):
            time.sleep(duration_s)
        ended_ns = time.monotonic_ns()
        self._wait_for_recovery()
        if kind == RESTART_FAULT:
            self._record_restart(injected_at, old_offsets)
        at_s, recovery_s = injected_ns / SECOND - self._start_time, time.monotonic() - ended_ns / SECOND
        return FaultRecord(at_s, kind, target, names, duration_s, recovery_s)

    def _record_restart(self, killed_at: float, old_offsets: dict[int, float]) -> None:
        """Record an outage of each shard until a majority of its replicas listened again. Log time may have jumped."""
        for shard, offset in self._read_log_offsets().items():
            replicas = self._layout.list_ledger_replicas(shard)
            started_at = sorted(read_start_time(self._cluster.directory, name) for name in replicas)[len(replicas) // 2]
            start = killed_at + old_offsets[shard]
            outage = ShardOutage(shard, start, max(start, started_at + offset))
            append_records(self._audit_directory / OUTAGE_FILE, [outage])

    def _choose_nodes(self, target: str) -> list[str]:
        names = self._processes.names
        if target == "all":
            return names
        if target not in ("leader", "coordinator"):
            return [self._random.choice([name for name in names if get_role(name) == target])]
        leader = self._query_shards()[self._random.randrange(self._layout.shard_count)].leader
        if target == "leader":
            return [leader]
        return [name for name in names if get_coordinator(name) == get_coordinator(leader)]

    def _read_log_offsets(self) -> dict[int, float]:
        """Return, by shard, log time less this process's Unix time."""
        return {shard: status.time_ns / SECOND - time.time() for shard, status in self._query_shards().items()}

    def _query_shards(self) -> dict[int, ShardStatus]:
        ledgers = [name for name in self._processes.names if get_role(name) == "ledger"]
        statuses: dict[int, ShardStatus] = {}

        def list_silent_shards() -> list[str]:
            leaders = [name for name, status in self._cluster.query_replicas(ledgers).items() if status.is_leader]
            responses = query_nodes(self._cluster.directory, dict.fromkeys(leaders, GetShardStatus()), ShardStatus, 1.0)
            statuses.update({get_node_index(name): status for name, status in responses.items()})
            return [f"shard {shard}" for shard in range(self._layout.shard_count) if shard not in statuses]

        self._wait_until_empty(list_silent_shards)
        return statuses

    def _wait_for_recovery(self) -> None:
        self._wait_until_empty(lambda: self._cluster.find_unready_nodes(self._processes.names))

    def _wait_until_empty(self, list_unready: Callable[[], list[str]]) -> None:
        deadline = time.monotonic() + self._options.recovery_timeout_s
        while True:
            for name in self._processes.restart_exited_nodes():
                message = f"it exited by itself; see {self._cluster.directory.get_log_file(name)}"
                self._report.add_violation(Violation("liveness", f"node {name}", message))
            if not (unready := list_unready()):
                return
            if time.monotonic() > deadline:
                raise QleaseError(f"not recovered after {self._options.recovery_timeout_s:g} s: {', '.join(unready)}")
            time.sleep(0.05)
