"""Collects the nodes' measurements of their hosts, and says which routes and what goodput those hosts allow."""

import statistics
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Final

import msgspec

from qlease.cluster.config import ClusterConfig, list_node_names, list_replica_groups
from qlease.cluster.deployment.capacity import estimate_goodput
from qlease.cluster.deployment.cost_model import REFERENCE_ITERATION_NS, TRAFFIC_BY_WORKLOAD
from qlease.cluster.deployment.inventory import Host
from qlease.cluster.diagnostics.connectivity import Connectivity, check_connectivity
from qlease.cluster.diagnostics.disks import list_archive_warnings
from qlease.cluster.diagnostics.probe import HostMeasurement, MeasureHost
from qlease.cluster.diagnostics.route_survey import RouteSurvey, WorkerTiming, derive_worker_timings, survey_routes
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.queries import query_nodes
from qlease.protocol.layout import Layout, get_node_index, get_role
from qlease.protocol.low_disk import describe_low_disks
from qlease.runtime.runner import PROBE_PREFIX

PING_TIMEOUT_S: Final = 5.0
MEASUREMENT_TIMEOUT_S: Final = 60.0
MAX_MEASUREMENT_COUNT: Final = 3
PEER_COUNT: Final = 2
# More concurrent probes would queue at a relay and inflate the round trips.
PROBES_PER_RELAY: Final = 4


class DoctorReport(msgspec.Struct, frozen=True):
    """`added_latency_ms` and `latency_budget_ms` are those of the `WorkerTiming` with the least slack.

    `can_meet_lifetime` holds if no worker exceeds its budget and the hosts allow every link that the testbed does.
    `estimated_goodput` is the peak for one-hop programs, and `goodput_limit` its cause.
    `goodput_by_workload` has the peak of each built-in workload. `problems` make the cluster unfit.
    """

    can_meet_lifetime: bool
    added_latency_ms: float | None
    latency_budget_ms: float | None
    routes: RouteSurvey | None
    estimated_goodput: int | None
    goodput_limit: str | None
    problems: list[str]
    warnings: list[str]
    measurements: dict[str, HostMeasurement]
    goodput_by_workload: dict[str, int] = {}


def examine_cluster(cluster: ClusterHandle) -> DoctorReport:
    names = list_node_names(cluster.layout)
    reachable = cluster.find_reachable_nodes(names, PING_TIMEOUT_S)
    chosen_names = _choose_nodes(cluster.config, reachable)
    measurements = collect_measurements(cluster.layout, chosen_names, partial(_measure_hosts, cluster))
    silent_names = [name for name in names if name not in reachable]
    silent_names += [name for name in chosen_names if name not in measurements]
    connectivity = check_connectivity(cluster, reachable)
    silent_names += [name for name in connectivity.silent_names if name not in silent_names]
    report = assess_measurements(cluster.config, measurements, silent_names, connectivity)
    # A replica that waits, or whose group has no leader, still answers every probe.
    nodes = cluster.list_nodes()
    waits = [f"{node.name} waits: {node.wait_reason}" for node in nodes if node.wait_reason]
    problems = report.problems + (cluster.list_outages(nodes) or waits)[:3]
    if low_disk := describe_low_disks(nodes, cluster.layout.settings):
        problems.append(low_disk)
    warnings = report.warnings + list_archive_warnings(cluster, nodes)
    return msgspec.structs.replace(report, problems=problems, warnings=warnings)


def collect_measurements(
    layout: Layout, names: list[str], measure_hosts: Callable[[list[str]], dict[str, HostMeasurement]]
) -> dict[str, HostMeasurement]:
    """Measure the hosts of `names`, and repeat each that would fail, since among hundreds some host always stalls."""
    measurements: dict[str, HostMeasurement] = {}
    for _ in range(MAX_MEASUREMENT_COUNT):
        measurements |= measure_hosts(names)
        late_names = _list_late_workers(derive_worker_timings(layout, measurements))
        names = [
            name
            for name in names
            if name in late_names or (name in measurements and None in measurements[name].round_trips.values())
        ]
        if not names:
            break
    return measurements


def assess_measurements(
    config: ClusterConfig,
    measurements: dict[str, HostMeasurement],
    silent_names: list[str],
    connectivity: Connectivity | None = None,
) -> DoctorReport:
    connectivity = connectivity or Connectivity()
    layout = config.layout
    problems = [f"no answer from {_format_names(silent_names)}"] if silent_names else []
    if disk_errors := [f"{name} ({item.disk_error})" for name, item in measurements.items() if item.disk_error]:
        problems.append(f"the disk rejects writes on {_format_names(disk_errors)}")
    broken_paths = [
        f"{name} to {peer}"
        for name, measurement in measurements.items()
        for peer, latency in measurement.round_trips.items()
        if latency is None and peer not in silent_names
    ]
    broken_paths += [f"{name} to {peer}" for name, peer in connectivity.broken_paths]
    if connectivity.catalog_error is not None:
        problems.append(f"the catalog does not report the links' state: {connectivity.catalog_error}")
    if broken_paths:
        problems.append(f"no connection from {_format_names(broken_paths)}")
    warnings = _check_replicas(layout, measurements) + _check_priorities(layout, measurements)
    timings = derive_worker_timings(layout, measurements)
    if not timings:
        problems.append(
            "no worker measured a round trip to a relay. "
            "After an installation, the workers first compile the devices, which can take a few minutes"
        )
        return DoctorReport(False, None, None, None, None, None, problems, warnings, measurements)
    worst = min(timings.values(), key=lambda timing: timing.budget_ms - timing.latency_ms)
    routes, late_names = survey_routes(layout, timings, connectivity.down_links), _list_late_workers(timings)
    if late_names:
        problems.append(f"corrections arrive after their pairs expire on {_format_names(late_names)}")
    if routes.usable_link_count < routes.link_count:
        problems.append(
            f"these hosts cannot use {routes.link_count - routes.usable_link_count} of {routes.link_count} links"
        )
    is_met = not late_names and routes.usable_link_count == routes.link_count
    estimates = _estimate_goodputs(config, measurements, routes)
    goodputs = {name: goodput for name, (goodput, _) in estimates.items()}
    latencies_ms = worst.latency_ms, worst.budget_ms
    return DoctorReport(
        is_met, *latencies_ms, routes, *estimates["adjacent"], problems, warnings, measurements, goodputs
    )


def _estimate_goodputs(
    config: ClusterConfig, measurements: Mapping[str, HostMeasurement], routes: RouteSurvey
) -> dict[str, tuple[int, str]]:
    """Return each workload's peak and its cause, by the planner's costs on the measured cores and usable links."""
    speeds = {name: REFERENCE_ITERATION_NS / item.cpu_iteration_ns for name, item in measurements.items()}
    hosts = {host: Host(host, speed=statistics.median(speeds.values())) for host in config.group_nodes_by_host()}
    # A host with two measurements keeps the slower.
    for name in sorted(speeds, key=speeds.__getitem__, reverse=True):
        host = config.addresses[name].host
        hosts[host] = Host(host, measurements[name].core_count, speed=speeds[name])
    usable_share, estimates = routes.usable_link_count / routes.link_count if routes.link_count else 1, {}
    for name, traffic in TRAFFIC_BY_WORKLOAD.items():
        goodput, limit, _ = estimate_goodput(config, traffic, hosts)
        estimates[name] = round(goodput * usable_share), limit if usable_share == 1 else "the unusable links"
    return estimates


def _list_late_workers(timings: Mapping[str, WorkerTiming]) -> list[str]:
    return [name for name, timing in timings.items() if timing.is_late]


def _measure_hosts(cluster: ClusterHandle, names: list[str]) -> dict[str, HostMeasurement]:
    workers = [name for name in names if get_role(name) == "worker"]
    other_names = [name for name in names if get_role(name) != "worker"]
    measurements = _query_hosts(cluster, other_names, len(other_names))
    return measurements | _query_hosts(cluster, workers, PROBES_PER_RELAY * len(cluster.layout.list_relays()))


def _query_hosts(cluster: ClusterHandle, names: list[str], concurrency: int) -> dict[str, HostMeasurement]:
    requests = {name: MeasureHost(_choose_peers(cluster.layout, name)) for name in names}
    return query_nodes(cluster.directory, requests, HostMeasurement, MEASUREMENT_TIMEOUT_S, PROBE_PREFIX, concurrency)


def _choose_nodes(config: ClusterConfig, reachable: Iterable[str]) -> list[str]:
    """Return one worker and one ledger replica of each host, or another node if the host has neither."""
    candidates, chosen = set(reachable), []
    for names in config.group_nodes_by_host().values():
        by_role = {get_role(name): name for name in reversed(names) if name in candidates}
        chosen += [by_role[role] for role in ("worker", "ledger") if role in by_role] or list(by_role.values())[:1]
    return chosen


def _choose_peers(layout: Layout, name: str) -> tuple[str, ...]:
    if get_role(name) == "worker":
        peers, first = layout.list_relays(), get_node_index(name)
    elif group := next((group for group in list_replica_groups(layout) if name in group), None):
        peers, first = group, group.index(name) + 1
    else:
        return ()
    return tuple(peers[(first + offset) % len(peers)] for offset in range(PEER_COUNT))


def _list_round_trips_ms(measurement: HostMeasurement) -> list[float]:
    return [latency.p99_ms for latency in measurement.round_trips.values() if latency is not None]


def _check_replicas(layout: Layout, measurements: Mapping[str, HostMeasurement]) -> list[str]:
    limit_ms = layout.settings.election_timeout_ms * max(layout.testbed.time_scale, 1) / 2
    slow_names = [
        name
        for name, measurement in measurements.items()
        if get_role(name) in ("ledger", "catalog")
        and measurement.fsync is not None
        and measurement.fsync.p99_ms + max(_list_round_trips_ms(measurement), default=0) > limit_ms
    ]
    if not slow_names:
        return []
    return [f"an fsync and a round trip take more than half of election_timeout_ms on {_format_names(slow_names)}"]


def _check_priorities(layout: Layout, measurements: Mapping[str, HostMeasurement]) -> list[str]:
    names = [
        name
        for name, measurement in measurements.items()
        if get_role(name) == "worker" and measurement.core_count > 1 and not measurement.has_real_time_priority
    ]
    if not names or not layout.settings.real_time_priority:
        return []
    return [f"no real-time priority on {_format_names(names)}; it needs root, or an rtprio limit of 2"]


def _format_names(names: list[str]) -> str:
    return ", ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")
