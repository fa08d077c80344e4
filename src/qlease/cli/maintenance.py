"""The commands that initialize, restart, back up, recover and examine a cluster."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from qlease.cli.cluster_options import DataDirectoryOption, open_handle, open_host_handle
from qlease.cli.options import JsonOption
from qlease.cli.output import print_json, print_table
from qlease.model.errors import ConflictError, InvalidInputError, QleaseError

if TYPE_CHECKING:
    from qlease.cluster.diagnostics.doctor import DoctorReport
    from qlease.cluster.diagnostics.probe import Latency

MAX_PRINTED_NODE_COUNT = 20

BackupArgument = Annotated[Path, typer.Argument(metavar="BACKUP_DIR")]


def initialize_new_cluster(
    plan_directory: Annotated[Path, typer.Option("--data-dir", metavar="DIR", help="The plan's directory.")],
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Time for every group to elect a leader.")
    ] = 120,
    is_declared_new: Annotated[
        bool, typer.Option("--assume-new", help="Declare that the hosts that do not answer hold no data.")
    ] = False,
) -> None:
    """Elect the first leaders of a new deployment although some hosts are missing. Not for a restore."""
    from qlease.cluster.deployment.initialization import initialize_cluster

    initialize_cluster(open_handle(plan_directory), timeout_s, is_declared_new)
    print("The catalog and every shard have a leader.")


def restart_cluster_nodes(
    data_directory: DataDirectoryOption,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Time for each batch to serve again.")
    ] = 300,
) -> None:
    """Restart this machine's nodes, one coordinator at a time, while the cluster keeps serving."""
    from qlease.cluster.maintenance import restart_cluster

    cluster = open_host_handle(data_directory)
    restart_cluster(cluster, timeout_s, lambda names: print(f"Restarting {', '.join(names)}", flush=True))


def back_up_cluster(backup_directory: BackupArgument, data_directory: DataDirectoryOption) -> None:
    """Copy everything acknowledged so far to a new directory, apart from the archive. The cluster may keep running."""
    from qlease.cluster.backup.backups import create_backup

    names = create_backup(open_handle(data_directory), backup_directory)
    print(f"Copied {', '.join(names)} to {backup_directory}")


def restore_cluster(
    backup_directory: BackupArgument,
    data_directory: DataDirectoryOption,
    host: Annotated[
        str | None, typer.Option("--host", metavar="NAME", help="This machine's name in the backup's plan [inferred].")
    ] = None,
) -> None:
    """Verify a backup and create the data directory DIR from it."""
    from qlease.cluster.backup.backups import restore_backup

    names = restore_backup(backup_directory, data_directory, host)
    print(f"Restored {backup_directory} to {data_directory}")
    if names:
        print(f"It must be the data directory of the host on which the plan runs {', '.join(names)}.")
    print("If it has an archive, it erases no inherited program there until you run `qlease archive take-over`.")


def force_cluster_recovery(
    data_directory: DataDirectoryOption,
    accepts_data_loss: Annotated[bool, typer.Option("--accept-data-loss", help="Required.")] = False,
) -> None:
    """Continue each group without a leader from its best running replica. MAY LOSE ACKNOWLEDGED DATA."""
    from qlease.cluster.backup.forced_recovery import force_recovery, restart_workers

    if not accepts_data_loss:
        raise InvalidInputError(
            "forced recovery may lose acknowledged data. Starting the missing replicas, even with empty disks, "
            "needs no override; if that is impossible, pass --accept-data-loss"
        )
    problems: list[str] = []
    if names := force_recovery(cluster := open_handle(data_directory), problems):
        print(f"Forced {', '.join(names)} to vote. Acknowledged data may be lost.")
        print("Empty the directories of the missing replicas before they start again.")
        if silent_names := restart_workers(cluster):
            print(f"Restart {', '.join(silent_names)}: the other workers were restarted, but these did not answer.")
    elif not problems:
        print("Nothing changed: every group has a leader.")
    if problems:
        raise ConflictError(". ".join(problems))


def reset_cluster_admin_token(data_directory: DataDirectoryOption) -> None:
    """Give the user `admin` a new token and the admin role, and write DIR/admin.token. The cluster must run."""
    from qlease.cluster.admin_recovery import reset_admin_token

    cluster = open_handle(data_directory)
    cluster.check_connection()
    reset_admin_token(cluster)
    print(f"The new token of admin is in {cluster.directory.admin_token_file}")


def run_doctor(data_directory: DataDirectoryOption, as_json: JsonOption = False) -> None:
    """Measure round trips, timer error, fsync and CPU on every host, and say which routes and goodput they allow."""
    from qlease.cluster.diagnostics.doctor import examine_cluster

    cluster = open_handle(data_directory)
    cluster.check_connection()
    report = examine_cluster(cluster)
    if as_json:
        print_json(report)
    else:
        _print_measurements(report, {name: address.host for name, address in cluster.config.addresses.items()})
        _print_verdict(report)
    if report.problems:
        raise QleaseError("; ".join(report.problems))


def _print_measurements(report: "DoctorReport", hosts: dict[str, str]) -> None:
    rows = []
    for name, measured in report.measurements.items():
        round_trip = max(filter(None, measured.round_trips.values()), key=lambda item: item.p99_ms, default=None)
        latencies = map(_format_latency, (round_trip, measured.timer_error, measured.fsync))
        row = (name, hosts[name], *latencies, measured.core_count, f"{measured.cpu_iteration_ns:.0f}")
        rows.append((measured.timer_error.p99_ms + (round_trip.p99_ms if round_trip else 0), row))
    rows.sort(reverse=True)
    print(f"The slowest of {len(rows)} measured nodes. Times are p50/p99 in ms.")
    header = ("NODE", "HOST", "ROUND TRIP", "TIMER ERROR", "FSYNC", "CORES", "NS/ITERATION")
    print_table([header, *(row for _, row in rows[:MAX_PRINTED_NODE_COUNT])])


def _print_verdict(report: "DoctorReport") -> None:
    from qlease.cluster.deployment.capacity import format_goodputs

    print()
    if report.added_latency_ms is not None and report.latency_budget_ms is not None:
        latency = f"{report.added_latency_ms:.1f} ms at p99, of {report.latency_budget_ms:.1f} ms allowed"
        print(f"Real path of a correction, on the worker with the least slack: {latency}.")
    if routes := report.routes:
        links = f"{routes.usable_link_count} of {routes.link_count} links"
        longer = f"{routes.usable_route_count:,} of {routes.route_count:,} sampled routes"
        print(f"Routes: the hosts allow {links}, and {longer}, of up to {routes.max_hop_count} hops.")
    if report.estimated_goodput is not None:
        print(f"Goodput: about {report.estimated_goodput:,} one-hop operations/s, limited by {report.goodput_limit}.")
        print(f"Workloads: {format_goodputs(report.goodput_by_workload)}.")
    for warning in report.warnings:
        print(f"Warning: {warning}")
    if report.routes is not None:
        print(f"The declared pair lifetime {'can' if report.can_meet_lifetime else 'cannot'} be met.")


def _format_latency(latency: "Latency | None") -> str:
    return "-" if latency is None else f"{latency.p50_ms:.2f}/{latency.p99_ms:.2f}"
