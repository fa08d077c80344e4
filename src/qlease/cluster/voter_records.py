"""Keeps each replica's `VoterRecord` in a file in shared memory, which systemd's `PrivateTmp` does not hide."""

import contextlib
import fcntl
import hmac
import logging
import mmap
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from qlease.cluster.checked_records import load_replica_superblock, update_replica_superblock
from qlease.cluster.config import ClusterConfig
from qlease.cluster.directory import ClusterDirectory
from qlease.protocol.copies import NO_ENTRY, EntryId
from qlease.storage.encoding import StorageError
from qlease.storage.superblock import Superblock
from qlease.storage.voter_record import RECORD_BYTES, VoterRecord

SHARED_MEMORY_DIRECTORY: Final = Path("/dev/shm")
# A symbolic link beside the records of a stopped local cluster, to a file in its directory.
_OWNER_SUFFIX: Final = ".owner"

logger = logging.getLogger(__name__)


def get_record_path(directory: ClusterDirectory, config: ClusterConfig, name: str) -> Path:
    """Return a path that depends on the cluster and the replica, and changes when `replace-host` moves the replica.

    A copy of a local cluster's directory is another cluster, although it has the same secret until it starts.
    """
    scope = os.fsencode(directory.path.resolve()) if config.is_local else b"%d" % config.addresses[name].epoch
    digest = hmac.digest(directory.secret_file.read_bytes().strip(), b"voter record/" + scope, "sha256")
    return SHARED_MEMORY_DIRECTORY / f"qlease-{digest[:12].hex()}-{name}"


def open_voter_record(directory: ClusterDirectory, config: ClusterConfig, name: str) -> VoterRecord | None:
    """Map the replica's record and lock it for the life of this process. Return None if this host can keep none."""
    path = get_record_path(directory, config, name)
    try:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    except OSError as error:
        if is_trusted(path, directory):
            # Voting without updating an existing record would let it vouch for an old disk later.
            raise
        _warn_of_missing_record(path, error.strerror)
        return None
    if not is_trusted(path, directory):
        os.close(descriptor)
        _warn_of_missing_record(path, "it belongs to another user")
        return None
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        os.posix_fallocate(descriptor, 0, RECORD_BYTES)
        if any(os.pread(descriptor, RECORD_BYTES, 0)):
            # The record is cleared if the disk is older. The file's length then still shows that there was one.
            os.pwrite(descriptor, b"\1", RECORD_BYTES)
    except BlockingIOError:
        raise StorageError(f"another process runs replica {name} on this host: it has locked {path}") from None
    except OSError as error:
        path.unlink()
        _warn_of_missing_record(path, error.strerror)
        return None
    return VoterRecord(mmap.mmap(descriptor, RECORD_BYTES))


def has_voted_before(directory: ClusterDirectory, config: ClusterConfig, name: str) -> bool:
    """Return whether the replica has been a voter since the host booted."""
    path = get_record_path(directory, config, name)
    return is_trusted(path, directory) and any(path.read_bytes())


def read_stored_end(path: Path, directory: ClusterDirectory, superblock: Superblock) -> EntryId:
    """Return the last entry in the record at `path`. Raise `BlockingIOError` if its replica runs."""
    if not is_trusted(path, directory):
        return NO_ENTRY
    with path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return VoterRecord(bytearray(file.read(RECORD_BYTES))).get_stored_end(superblock)


@contextlib.contextmanager
def carry_local_records(directory: ClusterDirectory, config: ClusterConfig) -> Iterator[None]:
    """Keep the records of a stopped local cluster while the block replaces its secret, on which their paths depend."""
    old_prefix = get_record_path(directory, config, "")
    yield
    for name, path in _list_records(old_prefix, directory).items():
        with contextlib.suppress(OSError, StorageError):
            _copy_stored_end(path, directory, directory.get_node_directory(name))
            # An admin who has emptied a directory gets what a reboot gives.
            if any(directory.get_node_directory(name).glob("*")):
                path.replace(get_record_path(directory, config, name))
    if old_prefix != get_record_path(directory, config, ""):
        _remove_records(old_prefix)


@contextlib.contextmanager
def scope_local_records(directory: ClusterDirectory, config: ClusterConfig, outlives_stop: bool) -> Iterator[None]:
    """Remove a local cluster's records after it has run, even if its directory has been deleted by then.

    With `outlives_stop` they stay for its next start. Any local cluster removes them once that directory is gone.
    """
    prefix = get_record_path(directory, config, "") if config.is_local else None
    try:
        yield
    finally:
        if prefix is not None:
            _end_local_records(prefix, directory, outlives_stop)


def _end_local_records(prefix: Path, directory: ClusterDirectory, outlives_stop: bool) -> None:
    for name, path in _list_records(prefix, directory).items():
        with contextlib.suppress(OSError, StorageError):
            _copy_stored_end(path, directory, directory.get_node_directory(name))
    with contextlib.suppress(OSError):
        if outlives_stop:
            prefix.with_name(prefix.name + _OWNER_SUFFIX).symlink_to(directory.secret_file.resolve())
        else:
            _remove_records(prefix)
    for link in SHARED_MEMORY_DIRECTORY.glob(f"qlease-*-{_OWNER_SUFFIX}"):
        with contextlib.suppress(OSError):
            if is_trusted(link, directory) and not link.exists():
                _remove_records(link.with_name(link.name.removesuffix(_OWNER_SUFFIX)))


def _list_records(prefix: Path, directory: ClusterDirectory) -> dict[str, Path]:
    paths = (path for path in prefix.parent.glob(f"{prefix.name}*") if not path.suffix and is_trusted(path, directory))
    return {path.name.removeprefix(prefix.name): path for path in paths}


def _remove_records(prefix: Path) -> None:
    for path in prefix.parent.glob(f"{prefix.name}*"):
        with contextlib.suppress(OSError):
            path.unlink()


def _copy_stored_end(path: Path, directory: ClusterDirectory, node_directory: Path) -> None:
    """Keep the end of a killed replica's log in its superblock, so that a lost tail cannot pass for a torn write."""
    superblock = load_replica_superblock(node_directory)
    if (stored_end := read_stored_end(path, directory, superblock)) > max(superblock.committed, superblock.lost_end):
        update_replica_superblock(node_directory, lost_end=stored_end)


def is_trusted(path: Path, directory: ClusterDirectory) -> bool:
    """Return whether `path` exists, and belongs to this user or to the owner of `directory`."""
    try:
        return path.lstat().st_uid in (os.geteuid(), directory.path.stat().st_uid)
    except (FileNotFoundError, NotADirectoryError):
        return False


def _warn_of_missing_record(path: Path, reason: str | None) -> None:
    logger.warning("cannot use %s (%s); after a restart this replica votes only once it has caught up", path, reason)
