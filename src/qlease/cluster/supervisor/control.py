"""The supervisor's lock, its start options and its control socket. One JSON request and response per connection."""

import contextlib
import fcntl
import os
import socket
import sys
from collections.abc import Iterator
from typing import BinaryIO, Final, Literal

import msgspec

from qlease.cluster.directory import ClusterDirectory
from qlease.model.errors import ConflictError, ErrorDetail, QleaseError, build_error

SOCKET_NAME: Final = "supervisor.sock"
CONTROL_TIMEOUT_S: Final = 60.0


class NotRunningError(QleaseError):
    """No supervisor runs in the data directory."""


class SupervisorOptions(msgspec.Struct, frozen=True, omit_defaults=True):
    """With a `host`, only that host's nodes run, and they log to standard error and not to files.

    The supervisor stops when the process `owner_pid` exits; if the data `is_temporary`, it then deletes it.
    """

    data_directory: str
    restart: bool = True
    host: str | None = None
    owner_pid: int | None = None
    is_temporary: bool = False


class ControlCommand(msgspec.Struct, frozen=True):
    action: Literal["status", "start-node", "stop-node", "prepare-node", "kill-standby", "restart-node", "stop"]
    node_name: str = ""


class ProcessStatus(msgspec.Struct, frozen=True):
    """`pid` is None while the node is down. `crash_count` counts exits that the supervisor did not request.

    `standby` is the state of the process that `prepare-node` has started for the next `restart-node`.
    """

    pid: int | None
    crash_count: int
    is_restarting: bool
    standby: Literal["loading", "ready"] | None = None


class SupervisorStatus(msgspec.Struct, frozen=True):
    """`protocol_version` is the cluster's active one. A supervisor of version 1 omits it."""

    pid: int
    nodes: dict[str, ProcessStatus]
    error: ErrorDetail | None = None
    protocol_version: int = 1


def build_supervisor_command(options: SupervisorOptions) -> list[str]:
    return [sys.executable, "-P", "-m", "qlease.cluster.supervisor", msgspec.json.encode(options).decode()]


def lock_directory(directory: ClusterDirectory) -> BinaryIO:
    """Return the locked lock file. The lock lasts until every process that inherits the descriptor has closed it."""
    file = open(os.open(directory.lock_file, _get_lock_flags(directory), 0o644), "rb")  # noqa: SIM115
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        file.close()
        raise ConflictError(f"a cluster is already running in {directory.path}; `cluster down` stops it") from None
    return file


def _get_lock_flags(directory: ClusterDirectory) -> int:
    """NFS locks only files that are open for writing. Elsewhere, a read-only file can be locked too."""
    is_read_only = directory.lock_file.exists() and not os.access(directory.lock_file, os.W_OK)
    return os.O_RDONLY if is_read_only else os.O_RDWR | os.O_CREAT


@contextlib.contextmanager
def open_socket_path(directory: ClusterDirectory) -> Iterator[str]:
    """Yield a path of the control socket that fits the 108-byte limit, however deep the directory is."""
    descriptor = os.open(directory.path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/{SOCKET_NAME}"
    finally:
        os.close(descriptor)


def read_message(connection: socket.socket) -> bytes:
    with connection.makefile("rb") as stream:
        return stream.readline(1 << 22)


def write_message(connection: socket.socket, message: object) -> None:
    connection.sendall(msgspec.json.encode(message) + b"\n")


def send_command(directory: ClusterDirectory, command: ControlCommand) -> SupervisorStatus:
    """Return the supervisor's status after it has executed `command`."""
    try:
        with socket.socket(socket.AF_UNIX) as connection, open_socket_path(directory) as path:
            connection.settimeout(CONTROL_TIMEOUT_S)
            connection.connect(path)
            write_message(connection, command)
            status = msgspec.json.decode(read_message(connection), type=SupervisorStatus)
    except (FileNotFoundError, ConnectionError, msgspec.DecodeError):
        raise NotRunningError(f"no cluster is running in {directory.path}") from None
    except TimeoutError:
        raise QleaseError(f"the supervisor of {directory.path} did not answer in {CONTROL_TIMEOUT_S:g} s") from None
    if status.error is not None:
        raise build_error(status.error)
    return status
