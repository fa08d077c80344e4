"""Keeps a deployment's restored replica out of its group until the whole deployment has been restored.

The replicas of a group that was left out are all empty, and only an erased one can tell that from a new deployment.
Peers that were not emptied, or that have founded the group again, have another log with the same terms and indices.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Final, Literal

import msgspec

from qlease.cluster.config import get_group_name, list_replica_groups, list_replicas
from qlease.cluster.directory import write_file_atomically
from qlease.model.errors import QleaseError
from qlease.protocol.layout import Layout
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.storage.file_system import DiskFileSystem, sync_path
from qlease.storage.recovery import SNAPSHOT_FILE, list_segments, read_replaceable_content

# It holds the random restore ID of this copy of the replica.
PENDING_FILE: Final = "restore-pending"
# It holds that ID, and then those of the replicas that were restored with it.
CONFIRMED_FILE: Final = "restored"
QUERY_TIMEOUT_S: Final = 1.0
POLL_INTERVAL_S: Final = 0.2

# An "erased" directory is empty, but its replica is known to have had data.
DataOrigin = Literal["backup", "empty", "erased", "other"]


class GetDataOrigin(msgspec.Struct, frozen=True, tag=True):
    """A probe of a replica -> OriginReport."""


class OriginReport(msgspec.Struct, frozen=True):
    """`confirmed_ids` are the restore IDs with which a restored replica ended its wait. It is None until then."""

    origin: DataOrigin
    restore_id: str = ""
    confirmed_ids: tuple[str, ...] | None = None


def read_data_origin(node_directory: Path, has_voted: bool) -> DataOrigin:
    if (node_directory / PENDING_FILE).exists() or (node_directory / CONFIRMED_FILE).exists():
        return "backup"
    has_log = list_segments(DiskFileSystem(node_directory)) or (node_directory / SNAPSHOT_FILE).exists()
    if has_log:
        return "other"
    return "erased" if has_voted else "empty"


def mark_restore_pending(node_directory: Path) -> None:
    write_file_atomically(node_directory / PENDING_FILE, secrets.token_hex(16).encode(), 0o600)


def read_origin_report(node_directory: Path, has_voted: bool) -> OriginReport:
    if (origin := read_data_origin(node_directory, has_voted)) != "backup":
        return OriginReport(origin)
    is_pending = (node_directory / PENDING_FILE).exists()
    content = read_replaceable_content(DiskFileSystem(node_directory), PENDING_FILE if is_pending else CONFIRMED_FILE)
    restore_id, *confirmed_ids = content.decode(errors="replace").split("\n")
    return OriginReport(origin, restore_id, None if is_pending else tuple(confirmed_ids))


async def query_origins(client: AsyncRequestClient, names: Collection[str]) -> dict[str, OriginReport]:
    """Return the reports of those of the replicas `names` that answer."""
    reports: dict[str, OriginReport] = {}

    async def query_replica(name: str) -> None:
        with contextlib.suppress(QleaseError):
            reports[name] = await client.call([name], GetDataOrigin(), OriginReport, QUERY_TIMEOUT_S)

    await asyncio.gather(*map(query_replica, names))
    return reports


def _select_current_restore(restore_id: str, reports: Mapping[str, OriginReport]) -> dict[str, str]:
    """Return the restore ID of each replica that still waits, or that some replica has confirmed with `restore_id`.

    Any other restored replica is left from an earlier restore, and has its own history.
    """
    current_ids: set[str] = set()
    for report in reports.values():
        if report.confirmed_ids and restore_id in report.confirmed_ids:
            current_ids.update(report.confirmed_ids)
    return {
        name: report.restore_id
        for name, report in reports.items()
        if report.origin == "backup" and (report.confirmed_ids is None or report.restore_id in current_ids)
    }


def find_restore_problem(layout: Layout, name: str, restore_id: str, reports: Mapping[str, OriginReport]) -> str | None:
    """Return why the restored replica `name` must not join its group, given the `reports` of those that answer."""
    restored_names = _select_current_restore(restore_id, reports).keys()
    names_with_data = {peer for peer, report in reports.items() if report.origin in ("backup", "other")}
    for group in list_replica_groups(layout):
        if name in group:
            if other_names := [peer for peer in group if peer in names_with_data and peer not in restored_names]:
                return (
                    f"{', '.join(other_names)} hold data that was not restored with this replica. They may have "
                    "acknowledged requests that the backup lacks, so back them up before you empty them"
                )
            if silent_names := [peer for peer in group if peer != name and peer not in reports]:
                return f"{', '.join(silent_names)} do not answer"
        elif restored_names.isdisjoint(group):
            return f"no running replica of {get_group_name(group[0])} was restored with this replica"
    return None


async def confirm_restore(
    client: AsyncRequestClient, layout: Layout, name: str, node_directory: Path, report_wait: Callable[[str], None]
) -> None:
    """Return when `find_restore_problem` finds none, or the operator has deleted `PENDING_FILE`."""
    reports: dict[str, OriginReport] = {}
    restore_id = read_origin_report(node_directory, has_voted=False).restore_id
    pending_file = node_directory / PENDING_FILE
    while pending_file.exists():
        reports = await query_origins(client, list_replicas(layout))
        if (problem := find_restore_problem(layout, name, restore_id, reports)) is None:
            break
        report_wait(
            f"it was restored, but {problem}. Start the missing hosts, or else stop every host, empty every data "
            f"directory and repeat the restore. Deleting its file {PENDING_FILE} ends the wait, and may lose data"
        )
        await asyncio.sleep(POLL_INTERVAL_S)
    confirmed_ids = sorted({restore_id, *_select_current_restore(restore_id, reports).values()})
    write_file_atomically(node_directory / CONFIRMED_FILE, "\n".join([restore_id, *confirmed_ids]).encode(), 0o600)
    pending_file.unlink(missing_ok=True)
    sync_path(node_directory)


async def wait_for_group_data(
    client: AsyncRequestClient, peers: Sequence[str], is_forced: Callable[[], bool], report_wait: Callable[[str], None]
) -> None:
    """Return when one of an erased replica's `peers` has data. Until then, the group could elect an empty leader."""
    silent_names = set(peers)

    async def poll_peer(peer: str) -> None:
        while not is_forced():
            if (report := (await query_origins(client, [peer])).get(peer)) is None:
                silent_names.add(peer)
            elif report.origin in ("backup", "other"):
                return
            else:
                silent_names.discard(peer)
            report_wait(_describe_missing_data(get_group_name(peer), sorted(silent_names)))
            await asyncio.sleep(POLL_INTERVAL_S)

    tasks = [asyncio.create_task(poll_peer(peer)) for peer in peers]
    try:
        await next(asyncio.as_completed(tasks))
    finally:
        for task in tasks:
            task.cancel()


def _describe_missing_data(group_name: str, silent_names: Sequence[str]) -> str:
    cause = f"its directory is empty although {group_name} has had data, and"
    if silent_names:
        return f"{cause} it needs that of {' or '.join(silent_names)}, which must be started"
    return (
        f"{cause} so are those of its peers. Restore a backup on the hosts that it was taken from, or start the group "
        "without its data: `qlease cluster force-recovery --accept-data-loss` on the hosts of a majority"
    )
