"""The audit of a cluster's data directory, running or stopped. It only reads.

Replicas and trace files are first split by program into a temporary directory, and then each program is checked.
The sources are read in the order clients, ledger, traces, so that each holds whatever the one before depends on.
"""

import contextlib
import functools
import itertools
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import Executor
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.handle import ClusterHandle
from qlease.cluster.launcher import open_cluster
from qlease.cluster.layout_seal import check_seal
from qlease.cluster.node.trace_file import (
    ABANDONED_SUFFIX,
    is_trace_closed,
    is_trace_open,
    list_trace_files,
    read_exit_time,
)
from qlease.cluster.options import count_usable_cores
from qlease.cluster.stored_map import find_later_map
from qlease.cluster.supervisor.control import NotRunningError
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import Testbed
from qlease.model.testbed_updates import build_bounding_testbed
from qlease.model.time_units import SECOND
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import get_node_index
from qlease.protocol.layout_history import check_layout
from qlease.runtime.network.framing import ProtocolError
from qlease.storage.object_store import open_object_store
from qlease.verify.audit.archive_checks import check_bundle
from qlease.verify.audit.audit_records import (
    has_node_stopped,
    read_client_records,
    read_consensus_events,
    read_first_start_time,
    read_outages,
)
from qlease.verify.audit.directory_tasks import (
    ATTEMPTS_DIRECTORY,
    ProgramTask,
    TraceSource,
    audit_task,
    extend_range,
    read_commit_times,
    read_final_times,
    split_trace_file,
)
from qlease.verify.audit.evidence import AuditReport, Outage, ShardContext, Violation
from qlease.verify.audit.late_intervals import build_late_intervals
from qlease.verify.audit.link_checks import check_stored_window
from qlease.verify.audit.replica_checks import check_program_presence, read_replica
from qlease.verify.audit.replica_reader import ReplicaExport
from qlease.verify.audit.trace_gaps import TraceExtent, list_trace_gaps, list_untraced_periods
from qlease.verify.history import ClientRecord
from qlease.verify.parallel import open_executor

# How long a running worker's report may take to reach the replica's disk.
REPORT_DELAY_NS: Final = 2 * SECOND
BYTES_PER_PROCESS: Final = 4 << 20
_MAX_REPEAT_COUNT: Final = 2


def audit_cluster(
    data_directory: str | os.PathLike[str],
    *,
    outages: Sequence[Outage] = (),
    process_count: int | None = None,
    running_nodes: Collection[str] | None = None,
    has_complete_traces: bool = False,
    shards: Sequence[int] = (),
) -> AuditReport:
    """Check every stored program. `outages` adds to the recorded ones; `running_nodes` overrides the supervisor.

    `has_complete_traces` declares that no worker lost power, so that no missing trace record is exempted. With
    `shards`, only their programs are checked, and only their replicas are needed.
    """
    audit = partial(_run_audit, data_directory, outages, process_count, running_nodes, has_complete_traces, shards)
    cluster = open_cluster(data_directory)
    for _ in range(_MAX_REPEAT_COUNT if running_nodes or _list_running_nodes(cluster) else 0):
        # Evidence from both sides of a change of the cluster map can contradict itself, and name unknown devices.
        first_map = _read_map(cluster)
        try:
            if (report := audit()).is_clean or (first_map.change is None and _read_map(cluster) == first_map):
                return report
        except LookupError:
            if first_map.change is None and _read_map(cluster) == first_map:
                raise
    return audit()


def _read_map(cluster: ClusterHandle) -> ClusterMap:
    cluster.reload_config()
    return cluster.config.cluster_map


def _run_audit(
    data_directory: str | os.PathLike[str],
    outages: Sequence[Outage],
    process_count: int | None,
    running_nodes: Collection[str] | None,
    has_complete_traces: bool,
    shards: Sequence[int],
) -> AuditReport:
    cluster = open_cluster(data_directory)
    check_seal(cluster.config, cluster.directory.cluster_file, cluster.directory)
    if not cluster.config.is_local and not cluster.directory.nodes.exists():
        raise InvalidInputError(f"{cluster.data_directory} has no node's data; run the plan's collect.yml first")
    if (cluster_map := find_later_map(cluster.directory, cluster.config)) is not None:
        cluster.use_map(cluster_map)
    all_shards = range(cluster.layout.shard_count)
    if unknown_shards := [shard for shard in shards if shard not in all_shards]:
        raise InvalidInputError(f"shard {unknown_shards[0]} does not exist; the shards are 0 to {all_shards[-1]}")
    if running_nodes is None:
        running_nodes = _list_running_nodes(cluster)
    if process_count is None:
        size = sum(path.stat().st_size for path in cluster.directory.nodes.glob("*/*") if path.exists())
        process_count = min(count_usable_cores(), 1 + size // BYTES_PER_PROCESS)
    with tempfile.TemporaryDirectory(prefix="qlease-audit-") as path, open_executor(process_count) as executor:
        auditor = _Auditor(cluster, Path(path), executor, running_nodes, outages)
        return auditor.run(shards or all_shards, has_complete_traces)


def _list_running_nodes(cluster: ClusterHandle) -> list[str]:
    with contextlib.suppress(NotRunningError):
        return [name for name, process in cluster.get_processes().items() if process.pid]
    return []


class _Auditor:
    def __init__(
        self,
        cluster: ClusterHandle,
        work_directory: Path,
        executor: Executor,
        running_nodes: Collection[str],
        outages: Sequence[Outage],
    ) -> None:
        self._cluster = cluster
        self._layout = cluster.layout
        self._testbed = Testbed(cluster.layout.testbed)
        self._first_testbed = Testbed((cluster.layout.origin or cluster.layout).testbed)
        self._work_directory = work_directory
        self._executor = executor
        self._running_nodes = running_nodes
        self._outages = outages
        self._open_store = partial(open_object_store, cluster.directory.archive_credentials_file, False)
        self._report = AuditReport()
        self._client_records: defaultdict[str, list[ClientRecord]] = defaultdict(list)
        self._trace_sources: defaultdict[str, list[TraceSource]] = defaultdict(list)
        self._trace_extents: list[TraceExtent] = []
        self._intact_catalog_count = 0
        # By program or tombstone, the audited shard that has it.
        self._stored_shards: dict[str, int] = {}
        self._audited_shards: set[int] = set()
        self._has_stopped = not running_nodes and all(
            has_node_stopped(cluster.directory, name) for name in self._layout.list_workers()
        )
        # By program and pair.

    def run(self, shards: Sequence[int], has_complete_traces: bool) -> AuditReport:
        for record in read_client_records(self._cluster.directory):
            self._client_records[record.program_id].append(record)
        started_ns = time.monotonic_ns()
        groups = {shard: self._layout.list_ledger_replicas(shard) for shard in shards}
        names = [name for group in groups.values() for name in group]
        if has_catalog := len(groups) == self._layout.shard_count:
            names += self._layout.list_catalog_replicas()
        exports = self._export_replicas(names, committed_only=False)
        if has_catalog:
            self._check_majority("catalog", self._layout.list_catalog_replicas(), self._intact_catalog_count)
        self._locate_programs(groups, exports)
        later_testbeds = max((export.build_later_testbeds() for export in exports.values()), key=len, default=[])
        self._split_traces(
            started_ns, has_complete_traces, build_bounding_testbed([self._first_testbed, *later_testbeds])
        )
        tasks = [
            task
            for shard, group in groups.items()
            for task in self._list_tasks(shard, {name: exports[name] for name in group if name in exports})
        ]
        late_shards = set()
        for task, report in zip(tasks, self._executor.map(audit_task, tasks), strict=True):
            self._report.merge(report)
            if "P5" in report.violation_counts:
                late_shards.add(self._get_shard(task.program_id))
        windows = sorted(self._work_directory.glob(f"{ATTEMPTS_DIRECTORY}/*"))
        for violation in itertools.chain.from_iterable(self._executor.map(check_stored_window, windows)):
            self._report.add_violation(violation)
        for shard in sorted(late_shards):
            self._add_late_intervals(shard, tasks)
        self._report.add_count("replicas", len(exports))
        self._report.add_count("unreadable_replicas", sum(map(len, groups.values())) - len(exports))
        return self._report

    def _locate_programs(self, groups: Mapping[int, list[str]], exports: Mapping[str, ReplicaExport]) -> None:
        """Once shards were added, any owner of an ID may have it. One that is not audited counts as having the rest."""
        for shard, group in groups.items() if self._layout.former_shard_counts else ():
            stored = [exports[name] for name in group if name in exports]
            for program_id in sorted({key for export in stored for key in (*export.programs, *export.deleted_ids)}):
                if (other := self._stored_shards.setdefault(program_id, shard)) != shard:
                    hint = f"the HTTP header `Qlease-Shard: {shard}` selects the later one"
                    self._report.add_violation(
                        Violation("P3", f"program {program_id}", f"shards {other} and {shard} both have it; {hint}")
                    )
        self._audited_shards = set(groups)

    def _get_shard(self, program_id: str) -> int:
        owners = self._layout.list_owners(program_id)
        return self._stored_shards.get(program_id, min(set(owners) - self._audited_shards, default=owners[-1]))

    def _add_late_intervals(self, shard: int, tasks: list[ProgramTask]) -> None:
        shard_tasks = [task for task in tasks if self._get_shard(task.program_id) == shard]
        programs = list(self._executor.map(read_final_times, shard_tasks))
        directory, replicas = self._cluster.directory, self._layout.list_ledger_replicas(shard)
        events = read_consensus_events(directory, replicas)
        first_start_times = {name: read_first_start_time(directory, name) for name in replicas}
        self._report.late_intervals += build_late_intervals(shard, programs, events, first_start_times)

    def _export_replicas(self, names: list[str], committed_only: bool) -> dict[str, ReplicaExport]:
        """Return the exports of the readable ledger replicas among `names`, and report the damaged replicas."""
        futures = {
            name: self._executor.submit(
                read_replica,
                self._cluster.directory.get_node_directory(name),
                self._layout,
                name in self._running_nodes,
                committed_only,
                self._work_directory,
                self._open_store,
            )
            for name in names
        }
        exports = {}
        for name, future in futures.items():
            export, damage, is_intact_catalog = future.result()
            self._intact_catalog_count += is_intact_catalog
            if damage is not None:
                self._report.add_violation(Violation("P3", f"replica {name}", f"it is damaged: {damage}"))
            elif export is not None:
                if export.layouts is not None and export.layouts.fixed is not None:
                    check_layout(self._layout, export.layouts.fixed, str(self._cluster.directory.cluster_file))
                exports[name] = export
        return exports

    def _split_traces(self, started_ns: int, has_complete_traces: bool, bounds: Testbed) -> None:
        sources: list[TraceSource] = []
        # A worker that `cluster resize` has removed leaves its traces.
        for worker in sorted(
            (path.name for path in self._cluster.directory.nodes.glob("worker-*")), key=get_node_index
        ):
            paths = list_trace_files(self._cluster.directory.get_node_directory(worker))
            for path in paths:
                is_running = path == paths[-1] and worker in self._running_nodes and self._cluster.config.is_local
                unreported_from_ns = started_ns - self._testbed.scale(REPORT_DELAY_NS) if is_running else 0
                is_complete = has_complete_traces or is_trace_open(path) or is_trace_closed(path)
                is_complete &= not path.name.endswith(ABANDONED_SUFFIX)
                sources.append(TraceSource(path, len(sources), get_node_index(worker), is_complete, unreported_from_ns))
        futures = [self._executor.submit(split_trace_file, source, self._work_directory, bounds) for source in sources]
        for source, future in zip(sources, futures, strict=True):
            created_at = int(source.path.name.partition(".")[0]) / SECOND
            extent = TraceExtent(source.worker, created_at, source.is_complete, {}, read_exit_time(source.path))
            self._trace_extents.append(extent)
            try:
                ranges_ns, violations = future.result()
            except (ProtocolError, msgspec.DecodeError, UnicodeDecodeError) as error:
                raise InvalidInputError(
                    f"{source.path} is corrupt ({error}); truncate it to 0 bytes to audit without its records"
                ) from None
            for violation in violations:
                self._report.add_violation(violation)
            for program_id, times_ns in ranges_ns.items():
                self._trace_sources[program_id].append(source)
                if times_ns is not None:
                    extend_range(extent.times_ns, self._get_shard(program_id), times_ns)

    def _check_majority(self, subject: str, replicas: Sequence[str], readable_count: int) -> int:
        """Report a group without a readable majority, and return its expected number of replicas."""
        # A backup has one replica of each group.
        replica_count = 1 if self._cluster.directory.manifest_file.exists() else len(replicas)
        if 2 * readable_count <= replica_count:
            message = f"only {readable_count} of its {replica_count} replicas are readable"
            self._report.add_violation(Violation("P3", subject, message))
        return replica_count

    def _list_tasks(self, shard: int, exports: dict[str, ReplicaExport]) -> list[ProgramTask]:
        replicas = self._layout.list_ledger_replicas(shard)
        replica_count = self._check_majority(f"shard {shard}", replicas, len(exports))
        if not exports:
            return []
        newest = exports[newest_name := max(exports, key=lambda name: exports[name].position)]
        # A log that ends in the newest one's term is a prefix of it. Any other may end in overwritten entries.
        stale_names = [name for name, export in exports.items() if export.position[0] != newest.position[0]]
        committed = self._export_replicas(stale_names, committed_only=True)
        if not self._running_nodes:
            self._check_commit_indices(shard, exports, replica_count)
        self._check_archive(shard, newest)
        omitted_ids = frozenset(key for item in (*exports.values(), *committed.values()) for key in item.unreadable_ids)
        for group in (exports, committed):
            group.update({name: export.omit_programs(omitted_ids) for name, export in group.items()})
        newest = exports[newest_name]
        prefixes = {name: export for name, export in exports.items() if name not in stale_names} | committed
        for violation in check_program_presence(prefixes):
            self._report.add_violation(violation)
        context = ShardContext(
            self._first_testbed,
            replica_count,
            newest_name,
            newest.now,
            (),
            self._cluster.config.is_local,
            list(list_trace_gaps(self._trace_extents, shard, self._layout, self._testbed)),
            self._layout.settings.correction_mode != "wait",
            [name for name, export in exports.items() if export.position == newest.position],
            list(list_untraced_periods(self._trace_extents, shard, self._layout, self._testbed)),
            self._has_stopped,
            later_testbeds=newest.build_later_testbeds(),
            swapping=self._layout.settings.swapping,
        )
        tasks = [
            ProgramTask(
                program_id,
                self._work_directory,
                {name: export.programs.get(program_id) for name, export in exports.items()},
                {name: committed[name].programs.get(program_id) if name in committed else None for name in stale_names},
                self._client_records.get(program_id, []),
                self._trace_sources.get(program_id),
                context,
            )
            for program_id in sorted({*newest.programs, *self._client_records, *self._trace_sources})
            if self._get_shard(program_id) == shard
            and (program_id in newest.programs or program_id not in newest.deleted_ids)
        ]

        @functools.cache
        def list_commit_times() -> list[float]:
            return sorted({time for times in self._executor.map(read_commit_times, tasks) for time in times})

        outages = [*self._outages, *read_outages(self._cluster.directory, shard, replicas, list_commit_times)]
        return [task._replace(context=context._replace(outages=outages)) for task in tasks]

    def _check_archive(self, shard: int, newest: ReplicaExport) -> None:
        """The replicas share the archive, so its damage is reported once, and as none of theirs."""
        damage = self._executor.map(partial(check_bundle, open_store=self._open_store), newest.bundles)
        for message in sorted(newest.archive_damage.union(*damage)):
            self._report.add_violation(Violation("P3", f"shard {shard}", message))

    def _check_commit_indices(self, shard: int, exports: dict[str, ReplicaExport], replica_count: int) -> None:
        commit_index = max(export.commit_index for export in exports.values())
        holders = [name for name, export in exports.items() if export.has_entry(commit_index)]
        if 2 * len(holders) <= replica_count:
            message = f"log entry {commit_index} is committed, but it is stored only on {', '.join(holders)}"
            self._report.add_violation(Violation("P3", f"shard {shard}", message))
