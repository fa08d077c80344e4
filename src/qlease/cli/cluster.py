"""The `cluster` commands for one machine."""

import contextlib
import sys
from typing import TYPE_CHECKING, Annotated

import typer

from qlease.cli import changes, deployment, maintenance
from qlease.cli.cluster_options import (
    CompilersOption,
    CoordinatorsOption,
    DataDirectoryOption,
    GatewaysOption,
    RelaysOption,
    SamplersOption,
    SchedulersOption,
    SettingsOption,
    ShardsOption,
    SparesOption,
    TestbedOption,
    WorkersOption,
    build_cluster_options,
    open_handle,
    open_host_handle,
)
from qlease.cli.options import JsonOption
from qlease.cli.output import print_json, print_table, report_slow_start
from qlease.model.errors import QleaseError
from qlease.protocol.low_disk import describe_low_disks
from qlease.protocol.outage import describe_unwritable_disks, is_unwritable

if TYPE_CHECKING:
    from qlease.cluster.handle import NodeStatus


def start_local_cluster(
    data_directory: DataDirectoryOption,
    testbed: TestbedOption = None,
    coordinator_count: CoordinatorsOption = None,
    workers: WorkersOption = None,
    spare_count: SparesOption = None,
    shard_count: ShardsOption = None,
    relay_count: RelaysOption = None,
    gateway_count: GatewaysOption = None,
    has_regional_schedulers: SchedulersOption = None,
    compiler_process_count: CompilersOption = None,
    sampler_process_count: SamplersOption = None,
    settings: SettingsOption = None,
    use_tls: Annotated[bool | None, typer.Option("--tls/--no-tls", help="Encrypt loopback traffic too.")] = None,
    restart: Annotated[bool | None, typer.Option("--restart/--no-restart", help="Restart crashed nodes [yes].")] = None,
) -> None:
    """Start a cluster on loopback, or reopen the one in DIR, and return when it serves requests.

    Sizes default to those of the existing cluster, and otherwise follow from the number of cores.
    """
    import shlex

    from qlease.cluster.launcher import start_cluster

    options = build_cluster_options(
        testbed,
        workers,
        settings,
        coordinator_count=coordinator_count,
        spare_count=spare_count,
        shard_count=shard_count,
        relay_count=relay_count,
        gateway_count=gateway_count,
        has_regional_schedulers=has_regional_schedulers,
        compiler_process_count=compiler_process_count,
        sampler_process_count=sampler_process_count,
        use_tls=use_tls,
        restart=restart,
    )
    with report_slow_start():
        cluster = start_cluster(data_directory, options)
    layout = cluster.layout
    nodes = cluster.list_nodes()
    for reason in cluster.exit_reasons.values():
        print(f"warning: the cluster serves, but {reason}", file=sys.stderr)
    if unwritable := [node.name for node in nodes if is_unwritable(node.storage)]:
        print(f"warning: {describe_unwritable_disks(unwritable)}", file=sys.stderr)
    if low_disk := describe_low_disks(nodes, layout.settings):
        print(f"warning: {low_disk}", file=sys.stderr)
    sizes = f"coordinators: {layout.coordinator_count}, shards: {layout.shard_count}, workers: {layout.worker_count}"
    print(f"# The cluster is up ({sizes}). Dashboard: {cluster.urls[0]}/")
    print(f"export QLEASE_URL={','.join(cluster.urls)}")
    print(f'export QLEASE_TOKEN="$(cat {shlex.quote(str(cluster.directory.admin_token_file))})"')
    if cluster.ca_file is not None:
        print(f"export QLEASE_CA_FILE={shlex.quote(str(cluster.ca_file))}")


def print_cluster_status(data_directory: DataDirectoryOption, as_json: JsonOption = False) -> None:
    """Print the gateway URLs, every node, and how long the disks last."""
    from qlease.cluster.changes import fetch_map, fetch_progress
    from qlease.cluster.diagnostics.disks import forecast_cluster_disks, list_archive_errors
    from qlease.cluster.handle import QUERY_TIMEOUT_S

    cluster = open_handle(data_directory)
    cluster.check_connection()
    progress = None
    with contextlib.suppress(QleaseError):
        fetch_map(cluster, QUERY_TIMEOUT_S)
        progress = fetch_progress(cluster, QUERY_TIMEOUT_S)
    nodes = cluster.list_nodes()
    outages = cluster.list_outages(nodes)
    low_disk, forecasts = describe_low_disks(nodes, cluster.layout.settings), forecast_cluster_disks(cluster, nodes)
    archive_errors = list_archive_errors(cluster, nodes)
    if as_json:
        ca_file = cluster.ca_file and str(cluster.ca_file)
        disks = {"low_disk": low_disk, "disk_forecasts": forecasts, "archive_errors": archive_errors}
        print_json(
            {"urls": cluster.urls, "ca_file": ca_file, "nodes": nodes, "outages": outages, "map": progress, **disks}
        )
        return
    print(f"URLs: {','.join(cluster.urls)}\n")
    is_local = cluster.config.is_local
    unqueried_names = [node.name for node in nodes if not is_local and node.pid is None and node.is_reachable is None]
    reachable = cluster.find_reachable_nodes(unqueried_names)
    rows = [
        (node.name, node.host, node.pid or "-", _describe_node(node, is_local, reachable), node.crash_count)
        for node in nodes
    ]
    print_table([("NODE", "HOST", "PID", "STATE", "CRASHES"), *rows])
    if low_disk:
        print(f"\nLow disk: {low_disk}.")
    else:
        print(*(f"\nDisk at the {load} load: {forecast.describe()}." for load, forecast in forecasts.items()), sep="")
    for error in archive_errors:
        print(f"Archive error in {error}.")
    print(f"Map version {cluster.config.cluster_map.version}, protocol version {cluster.layout.protocol_version}.")
    if progress is not None and progress.change is not None:
        print(f"{changes.describe_progress(progress)}.")
    for outage in outages:
        print(f"\n{outage}.")
    for node in nodes:
        if node.wait_reason and not any(node.wait_reason in outage for outage in outages):
            print(f"\n{node.name} waits: {node.wait_reason}.")


def _describe_node(node: "NodeStatus", is_local: bool, reachable_names: set[str]) -> str:
    if node.moved_to is not None:
        return f"moved to {node.moved_to}"
    if node.wait_reason is not None:
        return "waiting"
    if is_unwritable(node.storage):
        return "cannot write"
    if node.is_leader or node.is_voter:
        return "leader" if node.is_leader else "follower"
    if node.pid is None and not node.is_reachable and node.name not in reachable_names:
        return "down" if is_local else "no answer"
    return "running" if node.is_voter is None else "not voting"


def start_cluster_node(
    name: Annotated[str, typer.Argument(metavar="NAME")], data_directory: DataDirectoryOption
) -> None:
    """Start a node that is down, with whatever is in its data directory."""
    open_host_handle(data_directory).start_node(name)


def stop_cluster_node(
    name: Annotated[str, typer.Argument(metavar="NAME")], data_directory: DataDirectoryOption
) -> None:
    """Stop a node until `start-node`."""
    open_host_handle(data_directory).stop_node(name)


def stop_local_cluster(data_directory: DataDirectoryOption) -> None:
    """Stop every process of the cluster on this machine. The data stays."""
    open_host_handle(data_directory).stop()


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(help="Start, inspect, back up and deploy clusters.", no_args_is_help=True)
    group.command("up")(start_local_cluster)
    group.command("status")(print_cluster_status)
    group.command("start-node")(start_cluster_node)
    group.command("stop-node")(stop_cluster_node)
    group.command("down")(stop_local_cluster)
    changes.register_commands(group)
    group.command("restart")(maintenance.restart_cluster_nodes)
    group.command("backup")(maintenance.back_up_cluster)
    group.command("restore")(maintenance.restore_cluster)
    group.command("force-recovery")(maintenance.force_cluster_recovery)
    group.command("reset-admin-token")(maintenance.reset_cluster_admin_token)
    group.command("plan")(deployment.plan_cluster)
    group.command("init")(maintenance.initialize_new_cluster)
    group.command("replace-host")(deployment.replace_cluster_host)
    app.command("node")(deployment.run_host)
    app.command("doctor")(maintenance.run_doctor)
    app.add_typer(group, name="cluster")
