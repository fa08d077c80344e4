"""An operator's changes of a running cluster. The catalog carries them out, so they continue if the command ends."""

import contextlib
import secrets
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from types import NoneType
from typing import Final

from msgspec.structs import replace

from qlease.cluster.deployment.placement import place_new_nodes
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.membership import check_remaining_replicas, describe_tolerance_change
from qlease.cluster.options import ClusterOptions, apply_setting_overrides, assign_workers
from qlease.cluster.queries import query_leader
from qlease.model.errors import ConflictError, InvalidInputError, QleaseError, UnavailableError
from qlease.protocol.catalog_api import ChangeMap, GetMap, GetMapProgress, MapProgress
from qlease.protocol.cluster_map import ClusterMap, decode_map, encode_map, merge_addresses
from qlease.protocol.layout import Layout, get_role
from qlease.protocol.layout_changes import derive_next_layout
from qlease.protocol.map_edits import REPAIR_DESCRIPTION, attach_change
from qlease.protocol.versions import MAX_PROTOCOL_VERSION

REQUEST_TIMEOUT_S: Final = 10.0
NODE_TIMEOUT_S: Final = 5.0
POLL_INTERVAL_S: Final = 0.1


@dataclass(frozen=True)
class ChangeWait:
    """How long a command waits for its change, and where it reports each step."""

    timeout_s: float = 600.0
    report_progress: Callable[[MapProgress], None] = lambda progress: None
    report_warning: Callable[[str], None] = lambda message: None


DEFAULT_WAIT: Final = ChangeWait()


def query_map(cluster: ClusterHandle, timeout_s: float) -> ClusterMap:
    """Return the map as the catalog has committed it. The cached map only says whom to ask."""
    # A restore brings back the replicas that were removed after its backup.
    removed_names = [name for name in cluster.layout.removed_replicas if get_role(name) == "catalog"]
    catalog = cluster.layout.list_catalog_replicas() + removed_names
    return decode_map(query_leader(cluster.directory, catalog, GetMap(), bytes, timeout_s))


def fetch_map(cluster: ClusterHandle, timeout_s: float = REQUEST_TIMEOUT_S) -> ClusterMap:
    """Return the catalog's map with the addresses of the cluster file, and make it that of `cluster`."""
    cluster.cache_map(committed := query_map(cluster, timeout_s))
    cluster_map = cluster.config.cluster_map
    return replace(cluster_map, addresses=merge_addresses(cluster_map.addresses, committed.addresses))


def fetch_progress(cluster: ClusterHandle, timeout_s: float = REQUEST_TIMEOUT_S) -> MapProgress:
    catalog = cluster.layout.list_catalog_replicas()
    return query_leader(cluster.directory, catalog, GetMapProgress(), MapProgress, timeout_s)


def request_change(
    cluster: ClusterHandle,
    description: str,
    edit_map: Callable[[ClusterMap], ClusterMap],
    wait: ChangeWait = DEFAULT_WAIT,
) -> ClusterMap:
    """Return the map once `edit_map` no longer changes it. A repeated call waits for the same change.

    Raise `ConflictError` if that change is aborted.
    """
    cluster.check_connection()
    current, monitor = fetch_map(cluster), _ProgressMonitor(cluster, description, wait)
    awaited_ids = {change_id := secrets.token_hex(8)}
    while current.change is not None or (desired := edit_map(current)) != current:
        if not awaited_ids.isdisjoint(current.aborted_change_ids):
            raise ConflictError(f"the change `{description}` was aborted")
        if current.change and current.change.description == description and current.change.change_id:
            awaited_ids.add(current.change.change_id)
        elif current.change and current.change.phase == "starting" and current.change.description != description:
            raise ConflictError(
                f"the change `{current.change.description}` is in progress; wait until `cluster status` no longer "
                "shows it, or run `cluster resize --abort`"
            )
        if current.change is None:
            derive_next_layout(current.layout, desired.layout)
            # A request that is superseded fails again until the map is read anew.
            with contextlib.suppress(UnavailableError):
                placed = _assign_addresses(cluster, current, desired)
                _send_change(cluster, description, attach_change(current, placed, description, change_id))
        with contextlib.suppress(UnavailableError):
            monitor.poll_progress()
            current = fetch_map(cluster)
        monitor.check_deadline(is_queued=current.change is not None and current.change.description != description)
    return current


def wait_for_members(cluster: ClusterHandle, description: str, wait: ChangeWait) -> None:
    """Return once every group has the voters of the map. A repair, or a host that is declared lost, delays that."""
    monitor, is_repairing = _ProgressMonitor(cluster, description, wait), False
    while True:
        with contextlib.suppress(UnavailableError):
            change = monitor.poll_progress().change
            # Another change, such as the `add-host` that the repair needs, hides the repair until it has finished.
            is_repairing = change == REPAIR_DESCRIPTION or (is_repairing and change is not None)
            fetch_map(cluster)
            if not is_repairing:
                return
        monitor.check_deadline()


class _ProgressMonitor:
    def __init__(self, cluster: ClusterHandle, description: str, wait: ChangeWait) -> None:
        self._cluster = cluster
        self._description = description
        self._wait = wait
        self._deadline = time.monotonic() + wait.timeout_s
        self._progress = MapProgress()

    def poll_progress(self) -> MapProgress:
        """Report the progress if it has changed, and sleep for `POLL_INTERVAL_S`."""
        previous, self._progress = self._progress, fetch_progress(self._cluster)
        if self._progress.change is not None and self._progress != previous:
            self._wait.report_progress(self._progress)
        time.sleep(POLL_INTERVAL_S)
        return self._progress

    def check_deadline(self, is_queued: bool = False) -> None:
        """The change `is_queued` if the command waits for another one to end."""
        if time.monotonic() > self._deadline and is_queued:
            raise ConflictError(
                f"the change `{self._description}` has not begun after {self._wait.timeout_s:g} s; repeat it once "
                f"`{self._progress.change}` has finished, which waits for: {'; '.join(self._progress.blockers)}"
            )
        if time.monotonic() > self._deadline:
            raise QleaseError(
                f"the change `{self._description}` has not finished after {self._wait.timeout_s:g} s, and continues: "
                f"{'; '.join(self._progress.blockers) or 'the catalog has not answered'}"
            )


def abort_change(cluster: ClusterHandle) -> str:
    """Stop the nodes of the change that is still starting them, and return its description."""
    cluster.check_connection()
    if (current := fetch_map(cluster)).change is None:
        raise ConflictError("no change is in progress")
    _send_change(cluster, current.change.description, current)
    fetch_map(cluster)
    return current.change.description


def set_settings(cluster: ClusterHandle, overrides: Mapping[str, object], wait: ChangeWait = DEFAULT_WAIT) -> None:
    def edit_map(current: ClusterMap) -> ClusterMap:
        settings = apply_setting_overrides(current.layout.settings, overrides)
        return replace(current, layout=replace(current.layout, settings=settings))

    request_change(cluster, "set " + " ".join(f"{key}={value}" for key, value in overrides.items()), edit_map, wait)


def resize_cluster(cluster: ClusterHandle, options: ClusterOptions, wait: ChangeWait = DEFAULT_WAIT) -> None:
    """Change the numbers of nodes that `options` has, and return when the new gateways serve."""
    counts = {
        "coordinators": options.coordinator_count,
        "shards": options.shard_count,
        "workers": options.worker_count,
        "spares": options.spare_count,
        "relays": options.relay_count,
        "gateways": options.gateway_count,
    }
    arguments = [f"--{name} {count}" for name, count in counts.items() if count is not None]
    if options.has_regional_schedulers is not None:
        arguments.append("--regional-schedulers" if options.has_regional_schedulers else "--no-regional-schedulers")
    if not arguments:
        raise InvalidInputError(
            f"give at least one of {', '.join(f'--{name}' for name in counts)}, --regional-schedulers"
        )
    cluster.check_connection()
    layout = fetch_map(cluster).target_layout
    if (count := options.coordinator_count or layout.coordinator_count) < layout.coordinator_count:
        check_remaining_replicas(cluster, layout.resize_coordinators(count))
        wait.report_warning(describe_tolerance_change(layout.coordinator_count, count))
    old_gateways = cluster.layout.list_gateways()
    description = f"resize {' '.join(arguments)}"
    request_change(
        cluster, description, lambda current: replace(current, layout=resize_layout(current.layout, options)), wait
    )
    if options.coordinator_count or options.shard_count:
        wait_for_members(cluster, description, wait)
    cluster.wait_until_ready(
        [name for name in cluster.layout.list_gateways() if name not in old_gateways], wait.timeout_s
    )


def resize_layout(layout: Layout, options: ClusterOptions) -> Layout:
    layout = layout.resize_coordinators(options.coordinator_count or layout.coordinator_count)
    if options.worker_count not in (None, layout.worker_count):
        processor_workers, link_workers = assign_workers(layout.testbed, options.worker_count)
        layout = replace(layout, processor_workers=processor_workers, link_workers=link_workers)
    return replace(
        layout,
        shard_count=options.shard_count or layout.shard_count,
        gateway_count=options.gateway_count or layout.gateway_count,
        relay_count=options.relay_count or layout.relay_count,
        spare_count=options.resolve_spare_count(layout.spare_count),
        has_regional_schedulers=options.resolve_regional_schedulers(layout.has_regional_schedulers),
    )


def activate_release(cluster: ClusterHandle, wait: ChangeWait = DEFAULT_WAIT) -> None:
    """Make this release's protocol version the active one. No earlier release can run a node afterwards."""

    def edit_map(current: ClusterMap) -> ClusterMap:
        if current.layout.protocol_version < MAX_PROTOCOL_VERSION:
            statistics = cluster.query_statistics(names := current.list_node_names(), NODE_TIMEOUT_S)
            versions = {name: item.max_protocol_version for name, item in statistics.items()}
            if old_names := [name for name in names if versions.get(name, 0) < MAX_PROTOCOL_VERSION]:
                raise ConflictError(
                    f"{len(old_names)} nodes are down or lack protocol version {MAX_PROTOCOL_VERSION}, among them "
                    f"{', '.join(old_names[:10])}; install this release on every host, and run `cluster restart`"
                )
        return replace(current, layout=replace(current.layout, protocol_version=MAX_PROTOCOL_VERSION))

    request_change(cluster, f"upgrade to protocol version {MAX_PROTOCOL_VERSION}", edit_map, wait)


def _assign_addresses(cluster: ClusterHandle, current: ClusterMap, desired: ClusterMap) -> ClusterMap:
    """Place the new nodes of a deployment. Refuse a change that would wait for a host that does not answer."""
    if cluster.config.is_local:
        return desired
    desired, nodes_by_host = place_new_nodes(current, desired), cluster.config.group_nodes_by_host()
    # The last spares take the numbers of removed ones, and stay on their hosts.
    renumbered_names = desired.layout.list_spares() if desired.layout.spare_count < current.layout.spare_count else ()
    moved_names = [
        name
        for name in desired.layout.list_node_names()
        if name not in nodes_by_host.get(desired.addresses[name].host, ()) and name not in renumbered_names
    ]
    hosts = sorted({desired.addresses[name].host for name in moved_names} & nodes_by_host.keys())
    answers = cluster.query_statistics([name for host in hosts for name in nodes_by_host[host]], NODE_TIMEOUT_S)
    if silent_hosts := [host for host in hosts if answers.keys().isdisjoint(nodes_by_host[host])]:
        raise ConflictError(
            f"the change needs {', '.join(silent_hosts)}, where no node answers; start or remove those hosts"
        )
    return desired


def _send_change(cluster: ClusterHandle, description: str, desired: ClusterMap) -> None:
    request = ChangeMap(description, encode_map(desired))
    query_leader(cluster.directory, cluster.layout.list_catalog_replicas(), request, NoneType, REQUEST_TIMEOUT_S)
