"""Binds each replica's directory to its cluster, layout and group. See journal/bugs/data-of-another-cluster.md.

A log's terms and indices cannot show that, because every group counts from 1.
"""

import hashlib
import logging
import secrets
from collections.abc import Collection
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.checked_records import load_replica_superblock, read_record, update_replica_superblock, write_record
from qlease.cluster.config import ClusterConfig, list_replica_groups, list_replicas
from qlease.cluster.directory import ClusterDirectory, create_directory, tolerate_full_disk, write_file_atomically
from qlease.migrations.cluster.log_comparison import StoredPositions, Verdict, assess_stopped_group
from qlease.migrations.cluster.replica_content import read_replica_content
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import Testbed
from qlease.protocol.copies import NO_ENTRY
from qlease.protocol.layout import get_group_name, get_role
from qlease.raft.inspection import survey_directory
from qlease.storage.file_system import DiskFileSystem, UnreadableFileError, sync_path
from qlease.storage.log_reader import SEGMENT_PREFIX, SNAPSHOT_FILE
from qlease.storage.superblock import LEGACY_HISTORY, NO_HISTORY, Owner, Status, Superblock, read_superblock

UNVERIFIED_PREFIX: Final = "unverified-"

logger = logging.getLogger(__name__)


class _StartHistory(msgspec.Struct, frozen=True):
    """A random ID for each `cluster up`. A copy of the data directory lacks those that follow the copying."""

    start_ids: list[str]


def get_cluster_id(config: ClusterConfig) -> str:
    """Return the ID that every release's cluster file implies: the first admin token is random and is never reused."""
    return config.admin_token_hash[:8].hex()


def compute_layout_digest(config: ClusterConfig) -> str:
    """Return a digest of the numbering of coordinators, shards, devices and workers. Its input is a stored format."""
    layout = config.layout.origin or config.layout
    links = [link.ends for link in Testbed(layout.testbed).links]
    fields = (layout.coordinator_count, layout.shard_count, layout.processor_workers, layout.link_workers, links)
    return hashlib.sha256(msgspec.json.encode(fields)).hexdigest()[:16]


class IdentityChecker:
    """A missing superblock is replaced: earlier releases wrote none, and a disk fault must not stop a replica."""

    def __init__(self, directory: ClusterDirectory, config: ClusterConfig) -> None:
        self._directory = directory
        self._config = config
        self._layout_digest = compute_layout_digest(config)
        history = read_record(directory.start_history_file, _StartHistory) if config.is_local else None
        self._start_ids = history.start_ids if history else []

    def check_replica(self, name: str) -> None:
        """Raise `InvalidInputError` if the directory of replica `name` holds other data. Nothing is changed."""
        stored, expected = self._read_identity(name), self._build_identity(name)
        if stored is None:
            owner = self._infer_other_owner(name)
        elif stored.cluster_id != expected.cluster_id:
            owner = f"another cluster or plan (ID {stored.cluster_id}, not {expected.cluster_id})"
        elif stored.layout_digest != expected.layout_digest:
            owner = (
                f"other numbers of coordinators or shards, or other devices, than {self._directory.cluster_file} has"
            )
        elif stored.group != expected.group:
            owner = f"group {stored.group}, not {expected.group}"
        elif self._start_ids and stored.start_id not in (None, *self._start_ids):
            owner = f"a copy of this cluster that ran separately ({self._directory.start_history_file} lacks its start)"
        else:
            owner = None
        if owner is not None:
            raise InvalidInputError(
                f"{self._directory.get_node_directory(name)} holds the data of {owner}; "
                "put the replica's own directory there, or an empty one"
            )

    def has_identity(self, name: str) -> bool:
        """Return whether a superblock names the owner and the history of the directory of replica `name`."""
        superblock = read_superblock(DiskFileSystem(self._directory.get_node_directory(name)))
        return superblock is not None and superblock.owner is not None

    def needs_verdict(self, name: str) -> bool:
        """Return whether replica `name` has data whose history only a comparison with its peers can show."""
        return not self.has_identity(name) and self._load_superblock(name).history_id != NO_HISTORY

    def has_owner(self, name: str) -> bool:
        return self._read_identity(name) is not None

    def compare_logs(self, names: Collection[str]) -> dict[str, Verdict]:
        """Return the verdict on each of the stopped peers `names` that has data and no identity. Nothing is changed.

        Raise `InvalidInputError` if one of them may hold the newest log, and may also be of another cluster.
        """
        verified_names = {name for name in names if not self.needs_verdict(name)}
        if verified_names.issuperset(names):
            return {}
        logs = {name: StoredPositions(self._directory.get_node_directory(name)) for name in names}
        superblocks = {name: load_replica_superblock(self._directory.get_node_directory(name)) for name in names}
        history_ids = {name: superblocks[name].history_id for name in verified_names}
        verdicts = assess_stopped_group(logs, history_ids, list(filter(self.has_owner, names)))
        if reasons := [verdict.reason for verdict in verdicts.values() if verdict.state == "refused"]:
            raise InvalidInputError(f"in {self._directory.nodes}, {'. '.join(reasons)}")
        return {name: verdict for name, verdict in verdicts.items() if name not in verified_names}

    def apply_verdict(self, name: str, verdict: Verdict) -> None:
        """Claim the directory of the stopped replica `name`, after moving obsolete files into a subdirectory."""
        if verdict.state == "obsolete":
            destination = _set_files_aside(self._directory.get_node_directory(name))
            logger.warning("%s and is older, so it starts empty; its files are in %s", verdict.reason, destination)
        self.claim_replica(name, verdict.history_id)

    def claim_replica(self, name: str, history_id: int | None = None) -> None:
        """Check the directory of replica `name`, create it if it is missing, and store its owner.

        Data without a superblock belongs to `history_id`.
        """
        self.check_replica(name)
        create_directory(path := self._directory.get_node_directory(name))
        stored = self._load_superblock(name)
        if history_id is None or not self.needs_verdict(name):
            history_id = stored.history_id
        with tolerate_full_disk(path):
            update_replica_superblock(
                path, owner=self._build_identity(name), history_id=history_id, status=stored.status
            )

    def record_start(self) -> None:
        """Check every replica of a single-machine cluster, and then add a start to its history."""
        names = list_replicas(self._config.layout)
        for name in names:
            self.check_replica(name)
        verdicts: dict[str, Verdict] = {}
        for group in list_replica_groups(self._config.layout):
            verdicts |= self.compare_logs(group)
        if self._start_ids:
            self._check_groups_exist()
        for name in names:
            if name in verdicts or not self._start_ids:
                self.apply_verdict(name, verdicts.get(name, Verdict("verified")))
        self._start_ids.append(secrets.token_hex(8))
        with tolerate_full_disk(self._directory.start_history_file):
            write_record(self._directory.start_history_file, _StartHistory(self._start_ids))

    def _check_groups_exist(self) -> None:
        """Replicas that are all empty would elect a leader, and report the group's programs or users as unknown."""
        for group in list_replica_groups(self._config.layout):
            if not any(any(self._directory.get_node_directory(name).glob("*")) for name in group):
                raise InvalidInputError(
                    f"every replica of {get_group_name(group[0])} is missing from {self._directory.nodes}; restore a "
                    f"backup, or delete {self._directory.start_history_file} to start without that group's data"
                )

    def _infer_other_owner(self, name: str) -> str | None:
        """Describe the owner of the data in the directory of replica `name`, if its content shows another one."""
        try:
            content, layout = read_replica_content(self._directory.get_node_directory(name)), self._config.layout
        except UnreadableFileError:
            # The replica sets such a log aside.
            return None
        if content.first_admin_token_hash not in (None, self._config.admin_token_hash):
            return f"another cluster or plan (its first admin token is not that of {self._directory.cluster_file})"
        for program_id in sorted(content.program_ids):
            if get_group_name(name) not in (groups := [f"ledger-{shard}" for shard in layout.list_owners(program_id)]):
                return f"group {groups[-1]}, not {get_group_name(name)} (it has program {program_id})"
        return None if content.role in (None, get_role(name)) else f"a {content.role} group, not {get_group_name(name)}"

    def _build_identity(self, name: str) -> Owner:
        start_id = self._start_ids[-1] if self._start_ids else None
        return Owner(get_cluster_id(self._config), self._layout_digest, get_group_name(name), start_id)

    def _load_superblock(self, name: str) -> Superblock:
        """Records without a superblock, a log and a snapshot are data too. Their file's name does not show that."""
        superblock = load_replica_superblock(path := self._directory.get_node_directory(name))
        is_unknown = superblock.history_id == NO_HISTORY and not self.has_identity(name) and path.is_dir()
        if is_unknown and survey_directory(path).copy.committed != NO_ENTRY:
            return msgspec.structs.replace(superblock, history_id=LEGACY_HISTORY, status=Status.MEMBER)
        return superblock

    def _read_identity(self, name: str) -> Owner | None:
        return load_replica_superblock(self._directory.get_node_directory(name)).owner


def check_data_directory(directory: ClusterDirectory) -> None:
    """Refuse a backup, and what an interrupted restore or backup left. Either would start without some of its data."""
    if directory.manifest_file.exists() and directory.nodes.exists() and not directory.secret_file.exists():
        raise InvalidInputError(f"{directory.path} is a backup; fill a data directory with `qlease cluster restore`")
    # Releases up to 0.5.0 gave the staging directory a random suffix.
    is_complete = directory.cluster_file.exists() or directory.cluster_id_file.exists()
    if not is_complete and (staging := next(directory.path.glob("incomplete-*"), None)):
        raise InvalidInputError(f"{staging} shows that a restore has not finished; repeat it into an empty directory")


def claim_host_directory(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Refuse a host's data if another plan wrote it, because its shards and devices may be numbered differently."""
    path, cluster_id = directory.cluster_id_file, get_cluster_id(config)
    if not path.exists():
        write_file_atomically(path, f"{cluster_id}\n".encode())
    elif path.read_bytes().strip() != cluster_id.encode():
        raise InvalidInputError(f"{directory.path} holds the data of another plan; use a new data directory")


def _set_files_aside(directory: Path) -> Path:
    """Move the files to a new subdirectory. The log moves last, from its end, so an interruption leaves it obsolete."""
    paths = sorted((path for path in directory.iterdir() if not path.name.startswith(UNVERIFIED_PREFIX)), reverse=True)
    (destination := directory / f"{UNVERIFIED_PREFIX}{secrets.token_hex(4)}").mkdir(mode=0o700)
    for path in sorted(paths, key=lambda path: (path.name == SNAPSHOT_FILE, path.name.startswith(SEGMENT_PREFIX))):
        path.rename(destination / path.name)
        for synced_path in (destination, directory):
            sync_path(synced_path)
    return destination
