"""The files in a cluster's data directory, or in the output directory of a deployment plan."""

import contextlib
import errno
import logging
import os
import shlex
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from qlease.model.errors import InvalidInputError
from qlease.storage.file_system import sync_path

# The root of a new ext file system contains this directory, which only root can read.
LOST_AND_FOUND: Final = "lost+found"
UNWRITABLE_ERROR_NUMBERS: Final = frozenset({errno.ENOSPC, errno.EDQUOT, errno.EROFS})

logger = logging.getLogger(__name__)


class ClusterDirectory:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self.cluster_file = self.path / "cluster.json"
        self.map_file = self.path / "cluster-map"
        self.admin_token_file = self.path / "admin.token"
        self.credentials = self.path / "credentials"
        self.archive_credentials_file = self.credentials / "archive.env"
        self.secret_file = self.credentials / "cluster.secret"
        self.ca_certificate_file = self.credentials / "ca.crt"
        self.node_key_file = self.credentials / "node.pem"
        self.gateway_key_file = self.credentials / "gateway.pem"
        self.ca_key_file = self.path / "ca.key"
        self.founders_file = self.path / "founders.json"
        self.marker_support_file = self.path / "records-starts"
        self.cluster_id_file = self.path / "cluster.id"
        self.start_history_file = self.path / "start-history"
        self.layout_seal_file = self.path / "layout-seal"
        self.location_file = self.path / "location.json"
        self.no_restart_file = self.path / "no-restart"
        self.manifest_file = self.path / "manifest.json"
        self.staging_directory = self.path / "incomplete-qlease"
        self.lock_file = self.path / "supervisor.lock"
        self.nodes = self.path / "nodes"
        self.heralds = self.path / "heralds"
        self.logs = self.path / "logs"

    def get_node_directory(self, node_name: str) -> Path:
        return self.nodes / node_name

    def read_creation_time_us(self) -> int:
        """Return a Unix time since which the directory has certainly existed. No copy preserves a change time.

        That of `nodes` also advances when a node is added, and that of the token file when the token is reset.
        """
        return min(path.stat().st_ctime_ns for path in (self.nodes, self.admin_token_file) if path.exists()) // 1000

    def get_log_file(self, node_name: str) -> Path:
        """Return a node's log. It is outside the node's directory, so it outlives the loss of the node's data."""
        return self.logs / f"{node_name}.log"


def write_file_atomically(path: Path, data: bytes, mode: int = 0o644) -> None:
    """Replace `path` durably. The file never has permissions other than `mode`. A symbolic link stays one."""
    with stage_file(path, data, mode):
        pass


@contextlib.contextmanager
def stage_file(path: Path, data: bytes, mode: int) -> Iterator[Path]:
    """Store `data` in the yielded file beside `path`, and replace `path` with it if the block succeeds."""
    path = path.resolve()
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.unlink(missing_ok=True)
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        _copy_owner(path if path.exists() else path.parent, file.fileno())
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    yield temporary_path
    temporary_path.replace(path)
    sync_path(path.parent)


def _copy_owner(source: Path, descriptor: int) -> None:
    """A command that runs as root must leave its files readable for the user that runs the nodes."""
    if os.geteuid() == 0:
        status = source.stat()
        # Root of a user namespace, or on some network file systems, cannot change owners.
        with contextlib.suppress(OSError):
            os.fchown(descriptor, status.st_uid, status.st_gid)


@contextlib.contextmanager
def tolerate_full_disk(path: Path) -> Iterator[None]:
    """Skip a write of `path` to a full or read-only disk. A cluster must start there, so that users can free space."""
    try:
        yield
    except OSError as error:
        if error.errno not in UNWRITABLE_ERROR_NUMBERS:
            raise
        logger.warning("cannot write %s: %s", path, error.strerror)


def check_file_access(directory: ClusterDirectory) -> None:
    """Refuse a data directory in which the nodes of another user, such as root, have left their private files."""
    patterns = ("nodes", "logs", "nodes/*-*", "logs/*.log", "nodes/catalog-*/*", "nodes/ledger-*/*")
    for path in (path for pattern in patterns for path in directory.path.glob(pattern)):
        if path.name == LOST_AND_FOUND or os.access(path, os.R_OK) or not path.exists():
            continue
        if (owner_id := path.stat().st_uid) != os.geteuid():
            raise InvalidInputError(
                f"user {os.geteuid()} cannot read {path}, which belongs to user {owner_id}. If that user has "
                f"started this cluster, run `chown -R {os.geteuid()} {shlex.quote(str(directory.path))}` as root"
            )


def create_directory(path: Path) -> None:
    """Create `path` and its parents durably. Existing ones are synced too: their creator may have crashed first."""
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"cannot create the directory {path}: {error.strerror}") from None
    for parent in {*path.absolute().parents, *path.resolve().parents}:
        try:
            sync_path(parent)
        except OSError:
            # An ancestor may be unreadable or on a read-only file system, and then has no entry of this user.
            if os.access(parent, os.R_OK | os.W_OK):
                raise


def prepare_output_directory(path: Path, ignored_name: str = LOST_AND_FOUND) -> None:
    """Create the private directory `path`, or accept an empty one, which may be a mount point."""
    if path.exists() and (not path.is_dir() or set(os.listdir(path)) - {LOST_AND_FOUND, ignored_name}):
        raise InvalidInputError(f"{path} exists and is not an empty directory")
    create_directory(path)
    with contextlib.suppress(PermissionError):
        path.chmod(0o700)
