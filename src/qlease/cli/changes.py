"""The commands that change a running cluster."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from qlease.cli.cluster_options import (
    DataDirectoryOption,
    GatewaysOption,
    RelaysOption,
    SchedulersOption,
    ShardsOption,
    SparesOption,
    WorkersOption,
    build_cluster_options,
    open_handle,
)
from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    from qlease.cluster.changes import ChangeWait
    from qlease.protocol.catalog_api import MapProgress

PlanOption = Annotated[Path, typer.Option("--data-dir", metavar="PLAN", help="The plan's directory.")]
TimeoutOption = Annotated[
    float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Time to wait. The change continues after it.")
]


def register_commands(group: typer.Typer) -> None:
    group.command("set")(set_cluster_settings)
    group.command("resize")(resize_running_cluster)
    group.command("add-host")(add_cluster_hosts)
    group.command("remove-host")(remove_cluster_host)
    group.command("upgrade")(activate_installed_release)


def describe_progress(progress: "MapProgress") -> str:
    return "; ".join([f"Change `{progress.change}`: {progress.phase}", *progress.blockers])


def set_cluster_settings(
    assignments: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...")],
    data_directory: DataDirectoryOption,
    timeout_s: TimeoutOption = 600,
) -> None:
    """Change settings on every node, while the cluster serves."""
    from qlease.cluster.changes import set_settings
    from qlease.cluster.options import parse_setting_overrides

    set_settings(
        cluster := open_handle(data_directory),
        overrides := parse_setting_overrides(assignments),
        _build_wait(timeout_s),
    )
    for key in overrides:
        print(f"{key} = {getattr(cluster.layout.settings, key)}")


def resize_running_cluster(
    data_directory: DataDirectoryOption,
    coordinator_count: Annotated[
        int | None, typer.Option("--coordinators", metavar="N", help="Coordinators: 3, 5 or 7.")
    ] = None,
    shard_count: ShardsOption = None,
    workers: WorkersOption = None,
    spare_count: SparesOption = None,
    relay_count: RelaysOption = None,
    gateway_count: GatewaysOption = None,
    has_regional_schedulers: SchedulersOption = None,
    should_abort: Annotated[
        bool, typer.Option("--abort", help="Undo a change that still waits for its new nodes.")
    ] = False,
    timeout_s: TimeoutOption = 600,
) -> None:
    """Change the numbers of nodes while the cluster serves, and return when that is done."""
    from qlease.cluster.changes import abort_change, resize_cluster

    counts = {
        "shard_count": shard_count,
        "spare_count": spare_count,
        "relay_count": relay_count,
        "gateway_count": gateway_count,
        "has_regional_schedulers": has_regional_schedulers,
    }
    options = build_cluster_options(None, workers, None, coordinator_count=coordinator_count, **counts)
    cluster = open_handle(data_directory)
    if not should_abort:
        resize_cluster(cluster, options, _build_wait(timeout_s))
    elif options == type(options)():
        print(f"Aborted `{abort_change(cluster)}`.")
    else:
        raise InvalidInputError("--abort takes no sizes")
    layout = cluster.layout
    print(
        f"Coordinators: {layout.coordinator_count}, shards: {layout.shard_count}, workers: {layout.worker_count}, "
        f"spares: {layout.spare_count}, relays: {layout.relay_count}, gateways: {layout.gateway_count}"
    )
    print(f"URLs: {','.join(cluster.urls)}")


def add_cluster_hosts(
    names: Annotated[list[str], typer.Argument(metavar="NAME...")],
    plan_directory: PlanOption,
    coordinator: Annotated[
        int | None, typer.Option("--coordinator", metavar="K", help="Their failure domain [none: they run workers].")
    ] = None,
    timeout_s: TimeoutOption = 600,
) -> None:
    """Add hosts to a deployment as spares, on which later changes place nodes."""
    from qlease.cluster.deployment.hosts import add_hosts

    steps = add_hosts(open_handle(plan_directory), names, coordinator, _build_wait(timeout_s))
    print(
        f"Added {', '.join(names)}. Run deploy.yml to start them.",
        *(f"Before that: {step}." for step in steps),
        sep="\n",
    )


def remove_cluster_host(
    name: Annotated[str, typer.Argument(metavar="NAME")],
    plan_directory: PlanOption,
    is_lost: Annotated[
        bool, typer.Option("--lost", help="Declare its disks permanently lost, so that no election waits for them.")
    ] = False,
    timeout_s: TimeoutOption = 600,
) -> None:
    """Move a host's nodes to the other hosts of a deployment."""
    from qlease.cluster.deployment.hosts import remove_host, remove_lost_host

    steps = (remove_lost_host if is_lost else remove_host)(open_handle(plan_directory), name, _build_wait(timeout_s))
    if steps is None:
        print(f"The cluster serves without {name}. Its replicas move to the next spare host: run `cluster add-host`.")
        return
    print(
        f"Removed {name}. Disable the service qlease-node@{name} there.",
        *(f"Also: {step}." for step in steps),
        sep="\n",
    )


def activate_installed_release(data_directory: DataDirectoryOption, timeout_s: TimeoutOption = 600) -> None:
    """Finish a rolling upgrade, once every node runs this release. THERE IS NO WAY BACK afterwards."""
    from qlease.cluster.changes import activate_release

    activate_release(cluster := open_handle(data_directory), _build_wait(timeout_s))
    print(f"Protocol version {cluster.layout.protocol_version} is active.")


def _build_wait(timeout_s: float) -> "ChangeWait":
    from qlease.cluster.changes import ChangeWait

    return ChangeWait(
        timeout_s,
        lambda progress: print(describe_progress(progress), flush=True),
        lambda message: print(message, flush=True),
    )
