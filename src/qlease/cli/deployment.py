"""The commands that plan and run a deployment on several hosts."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from qlease.cli.cluster_options import (
    CompilersOption,
    CoordinatorsOption,
    DataDirectoryOption,
    GatewaysOption,
    NoRestartOption,
    RelaysOption,
    SamplersOption,
    SchedulersOption,
    SettingsOption,
    ShardsOption,
    SparesOption,
    TestbedOption,
    WorkersOption,
    build_cluster_options,
)
from qlease.cli.options import JsonOption
from qlease.cli.output import print_json, print_table

_UNKNOWN_DISK_HINT = "; set disk_gib in the inventory to see how long the disks last"


def plan_cluster(
    inventory_path: Annotated[Path, typer.Option("--inventory", metavar="FILE", help="TOML file of hosts.")],
    output_directory: Annotated[Path, typer.Option("--output", metavar="DIR", help="New directory for the plan.")],
    testbed: TestbedOption = None,
    goodput: Annotated[
        int | None,
        typer.Option("--goodput", min=1, metavar="N", help="Remote operations/s to size for [the links' peak]."),
    ] = None,
    workload: Annotated[
        Literal["adjacent", "mixed", "pinned", "service"], typer.Option("--workload", help="The traffic to size for.")
    ] = "adjacent",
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
    base_port: Annotated[
        int, typer.Option("--base-port", metavar="PORT", help="First port of each host, from 1024 to 16383.")
    ] = 7400,
    use_tls: Annotated[bool, typer.Option("--tls/--no-tls", help="Encrypt node and client traffic.")] = True,
    as_json: JsonOption = False,
) -> None:
    """Write the cluster file, credentials, systemd unit and Ansible playbooks, and say whether the hosts suffice."""
    from qlease.cluster.deployment.capacity import assess_capacity, format_goodputs
    from qlease.cluster.deployment.cost_model import TRAFFIC_BY_WORKLOAD, compute_link_goodput
    from qlease.cluster.deployment.files import write_deployment
    from qlease.cluster.deployment.inventory import load_inventory
    from qlease.cluster.deployment.planner import plan_deployment

    options = build_cluster_options(
        "reference" if testbed is None else testbed,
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
    )
    assert options.testbed is not None
    hosts = load_inventory(inventory_path)
    traffic = TRAFFIC_BY_WORKLOAD[workload]
    target_goodput = goodput or compute_link_goodput(options.testbed, traffic)
    config = plan_deployment(hosts, options, target_goodput, base_port, traffic)
    report = assess_capacity(config, hosts, target_goodput, traffic)
    write_deployment(config, output_directory)
    if as_json:
        fields = {"urls": config.list_urls(), "hosts": config.group_nodes_by_host(), "capacity": report}
        print_json({"hosts_suffice": not report.problems, **fields})
        return
    layout = config.layout
    roles = f"shards: {layout.shard_count}, relays: {layout.relay_count}, gateways: {layout.gateway_count}"
    rows = [
        ("Plan", output_directory),
        ("Hosts", f"{len(hosts) - report.unused_host_count} used, {report.unused_host_count} unused"),
        ("Coordinators", f"{layout.coordinator_count}, each with {roles}, samplers: {layout.sampler_count}"),
        (
            "Schedulers",
            f"{layout.region_count}, one per region" if layout.has_regional_schedulers else "1, in the catalog",
        ),
        ("Workers", f"{layout.worker_count}, spares: {layout.spare_count}"),
        ("URLs", ",".join(config.list_urls()[: layout.coordinator_count])),
        ("Goodput", f"about {report.estimated_goodput:,}/s of {workload}, limited by {report.limit}"),
        ("Failover", f"about {report.failover_goodput:,}/s without one coordinator"),
        ("Workloads", format_goodputs(report.goodput_by_workload)),
        ("Target", f"{report.target_goodput:,}/s"),
        ("Disk", report.disk.describe() + ("" if report.disk.free_bytes is not None else _UNKNOWN_DISK_HINT)),
        ("Verdict", "the hosts do not suffice for the target" if report.problems else "the hosts suffice"),
    ]
    print_table([*rows, *(("Problem", problem) for problem in report.problems)])


def replace_cluster_host(
    old_host: Annotated[str, typer.Argument(metavar="OLD_HOST")],
    new_host: Annotated[str, typer.Argument(metavar="NEW_HOST")],
    plan_directory: Annotated[Path, typer.Option("--data-dir", metavar="DIR", help="The plan's directory.")],
) -> None:
    """Move a host's nodes to an unused host in the plan. Running nodes then refuse the old host."""
    from qlease.cluster.deployment.files import replace_host

    names, steps = replace_host(plan_directory, old_host, new_host)
    print(f"Moved {', '.join(names)} to {new_host}. Run deploy.yml; running nodes then reread the cluster file.")
    for step in steps:
        print(f"Before that: {step}.")


def run_host(
    config_directory: Annotated[
        Path, typer.Option("--config-dir", metavar="DIR", help="Directory with cluster.json and credentials/.")
    ],
    data_directory: DataDirectoryOption,
    host: Annotated[
        str | None, typer.Option("--host", metavar="NAME", help="This host's name in the inventory [its host name].")
    ] = None,
    no_restart: NoRestartOption = False,
) -> None:
    """Run and supervise this host's nodes in the foreground. Hosts may start in any order."""
    from qlease.cluster.deployment.files import exec_host_supervisor

    exec_host_supervisor(config_directory, data_directory, host, restart=not no_restart)
