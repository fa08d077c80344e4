"""Starts, restarts and stops the node processes of one machine. It is single-threaded and idle between events.

Nodes are its children, each in its own process group, and the kernel kills them if the supervisor dies.
"""

import contextlib
import gc
import logging
import os
import resource
import select
import shutil
import signal
import socket
import sys
import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Final, Literal, NoReturn

import msgspec

from qlease.cluster.config import AddressBook, read_config, write_config
from qlease.cluster.directory import UNWRITABLE_ERROR_NUMBERS, ClusterDirectory
from qlease.cluster.node.main import REBUILD_EXIT_STATUS, RESTART_EXIT_STATUS, run_node
from qlease.cluster.node.priorities import request_cluster_share
from qlease.cluster.node.process_events import record_process_exit
from qlease.cluster.node.standby import STANDBY_OPTION
from qlease.cluster.supervisor.control import (
    SOCKET_NAME,
    ControlCommand,
    ProcessStatus,
    SupervisorOptions,
    SupervisorStatus,
    open_socket_path,
    read_message,
    write_message,
)
from qlease.cluster.supervisor.ports import PortBindings
from qlease.cluster.supervisor.preloading import Preloader
from qlease.cluster.supervisor.shard_drain import drain_shards
from qlease.cluster.voter_records import scope_local_records
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.protocol.layout import DEVICE_ROLES, get_role
from qlease.protocol.quorum import count_majority
from qlease.runtime.logs import configure_logging
from qlease.runtime.processes.controls import adopt_orphans, exit_with_parent, read_process_state

STOP_TIMEOUT_S: Final = 3.0
POLL_INTERVAL_S: Final = 0.25
MIN_RESTART_DELAY_S: Final = 0.05
MAX_RESTART_DELAY_S: Final = 5.0
# A node that ran for this long restarts after the minimum delay.
STABLE_UPTIME_S: Final = 3.0
STOP_SIGNALS: Final = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)

logger = logging.getLogger("qlease.cluster.supervisor")


@dataclass
class NodeProcess:
    name: str
    epoch: int
    pid: int | None = None
    crash_count: int = 0
    is_stopping: bool = False
    started_at: float = 0.0
    restart_at: float | None = 0.0
    restart_delay_s: float = 0.0
    standby_pid: int | None = None

    def get_standby_state(self) -> Literal["loading", "ready"] | None:
        if self.standby_pid is None:
            return None
        return "ready" if read_process_state(self.standby_pid) == "T" else "loading"

    def kill_standby(self) -> None:
        if self.standby_pid is not None:
            os.kill(self.standby_pid, signal.SIGKILL)
            self.standby_pid = None


class Supervisor:
    def __init__(self, options: SupervisorOptions) -> None:
        self._options = options
        self._directory = ClusterDirectory(options.data_directory)
        self._addresses = AddressBook(self._directory.cluster_file)
        self._config = config = self._addresses.config
        self._has_node_sessions = request_cluster_share(config)
        self._nodes = {name: NodeProcess(name, epoch) for name, epoch in self._list_epochs().items()}
        self._port_bindings = PortBindings()
        self._preloader = Preloader()
        self._is_stop_requested = False
        self._signal_reader, self._signal_writer = socket.socketpair()
        self._listener = socket.socket(socket.AF_UNIX)
        self._is_listening = False

    def run(self) -> None:
        """Supervise until a stop request, the owner's exit or the data's deletion. No descendant outlives the call."""
        adopt_orphans()
        self._install_signal_handlers()
        self._bind_control_socket()
        if not self._is_listening:
            logger.error(
                "%s rejects writes; until that ends, commands cannot reach this supervisor", self._directory.path
            )
        try:
            self._start_due_nodes()
            while not self._should_stop():
                self._handle_events()
                if not self._is_listening:
                    self._bind_control_socket()
                self._follow_map()
        finally:
            self._preloader.close()
            # Workers need the shards to list their last pairs.
            self._stop_nodes(node for node in self._nodes.values() if get_role(node.name) in DEVICE_ROLES)
            drain_shards(self._directory, self._list_running_shards())
            self._stop_nodes(self._nodes.values())
            self._listener.close()
            with contextlib.suppress(OSError):
                (self._directory.path / SOCKET_NAME).unlink()
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()
        if self._options.is_temporary and self._has_owner_exited():
            shutil.rmtree(self._directory.path, ignore_errors=True)

    def _list_running_shards(self) -> list[list[str]]:
        """Return the running replicas of each shard of which this machine runs a majority."""
        layout, names = self._config.layout, {name for name, node in self._nodes.items() if node.pid is not None}
        groups = ([*names.intersection(layout.list_ledger_replicas(shard))] for shard in range(layout.shard_count))
        return [sorted(group) for group in groups if len(group) >= count_majority(layout.coordinator_count)]

    def _list_epochs(self) -> dict[str, int]:
        """Return the nodes that this machine must run, with the epoch of each."""
        if (host := self._options.host) is None:
            return dict.fromkeys(self._config.cluster_map.list_node_names(), 0)
        return {name: self._config.addresses[name].epoch for name in self._config.group_nodes_by_host().get(host, [])}

    def _follow_map(self) -> None:
        """Start and stop nodes when the cached map or the cluster file changes."""
        self._addresses.reload_addresses()
        if self._addresses.config is self._config:
            return
        previous, self._config = self._config, self._addresses.config
        epochs = self._list_epochs()
        try:
            self._assign_ports([name for name in epochs if name not in self._nodes and self._config.is_local])
        except OSError:
            logger.exception("cannot store the ports of new nodes")
            self._config = previous
            return
        outdated = [node for name, node in self._nodes.items() if epochs.get(name) != node.epoch]
        self._stop_nodes(outdated)
        self._nodes = {
            name: node if (node := self._nodes.get(name)) and node not in outdated else NodeProcess(name, epoch)
            for name, epoch in epochs.items()
        }

    def _assign_ports(self, names: list[str]) -> None:
        if names:
            addresses = self._config.addresses | self._port_bindings.reserve_addresses(names, {})
            write_config(msgspec.structs.replace(self._config, addresses=addresses), self._directory.cluster_file)

    def _should_stop(self) -> bool:
        # Without its data directory, no command could reach the supervisor to stop it.
        return self._is_stop_requested or self._has_owner_exited() or not self._directory.lock_file.exists()

    def _has_owner_exited(self) -> bool:
        return self._options.owner_pid not in (None, os.getppid())

    def _install_signal_handlers(self) -> None:
        def handle_signal(signal_number: int, _frame: object) -> None:
            self._is_stop_requested |= signal_number in STOP_SIGNALS

        self._signal_writer.setblocking(False)
        signal.set_wakeup_fd(self._signal_writer.fileno(), warn_on_full_buffer=False)
        for signal_number in (*STOP_SIGNALS, signal.SIGCHLD):
            if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:
                signal.signal(signal_number, handle_signal)

    def _bind_control_socket(self) -> None:
        """A deployment's host runs without the socket if its disk rejects writes, because elections need its logs."""
        try:
            (self._directory.path / SOCKET_NAME).unlink(missing_ok=True)
            with open_socket_path(self._directory) as path:
                self._listener.bind(path)
        except OSError as error:
            if self._options.host is None or error.errno not in UNWRITABLE_ERROR_NUMBERS:
                raise
            return
        (self._directory.path / SOCKET_NAME).chmod(0o600)
        self._listener.listen(128)
        self._is_listening = True

    def _handle_events(self) -> None:
        now = time.monotonic()
        delays_s = [node.restart_at - now for node in self._nodes.values() if node.restart_at is not None]
        poller = select.poll()
        poller.register(self._signal_reader, select.POLLIN)
        if self._is_listening:
            poller.register(self._listener, select.POLLIN)
        readable = dict(poller.poll(1000 * max(0, min([POLL_INTERVAL_S, *delays_s]))))
        if self._signal_reader.fileno() in readable:
            self._signal_reader.recv(4096)
        self._reap_children()
        if self._listener.fileno() in readable:
            with contextlib.suppress(OSError, msgspec.DecodeError):
                self._serve_command()
        self._start_due_nodes()

    def _start_due_nodes(self) -> None:
        for node in self._nodes.values():
            if node.restart_at is not None and node.restart_at <= time.monotonic():
                # A later process of any other role has a new interpreter, without the memory of the kernel.
                is_forked = get_role(node.name) in DEVICE_ROLES or not node.started_at
                try:
                    if is_forked and not self._preloader.try_load(get_role(node.name)):
                        node.restart_at = time.monotonic() + POLL_INTERVAL_S
                        continue
                    # A collection never writes to frozen objects, so their pages stay shared.
                    gc.freeze()
                    self._start_node(node, is_forked and self._preloader.is_current())
                except OSError:
                    logger.exception("cannot start a node", extra={"node_name": node.name})
                    node.restart_at = time.monotonic() + MAX_RESTART_DELAY_S

    def _serve_command(self) -> None:
        with self._listener.accept()[0] as connection:
            connection.settimeout(2.0)
            command = msgspec.json.decode(read_message(connection), type=ControlCommand)
            error = None
            try:
                self._execute_command(command)
            except QleaseError as exception:
                error = exception.to_detail()
            nodes = {
                name: ProcessStatus(node.pid, node.crash_count, node.restart_at is not None, node.get_standby_state())
                for name, node in self._nodes.items()
            }
            write_message(connection, SupervisorStatus(os.getpid(), nodes, error, self._config.layout.protocol_version))

    def _execute_command(self, command: ControlCommand) -> None:
        if command.action == "stop":
            self._is_stop_requested = True
        elif command.action != "status":
            node = self._nodes.get(command.node_name)
            if node is None:
                raise InvalidInputError(f"no node named {command.node_name!r} runs on this machine")
            if command.action == "stop-node":
                self._stop_nodes([node])
                return
            if command.action == "kill-standby":
                node.kill_standby()
                return
            if command.action == "prepare-node":
                node.kill_standby()
                node.standby_pid = self._fork_node(node.name, is_standby=True)
                return
            standby_pid = None
            if command.action == "restart-node" and node.get_standby_state() == "ready":
                standby_pid, node.standby_pid = node.standby_pid, None
            if node.pid is not None and (command.action == "restart-node" or _is_being_killed(node.pid)):
                self._stop_nodes([node])
            if node.pid is None:
                self._start_node(node, standby_pid=standby_pid)

    def _start_node(self, node: NodeProcess, reuses_imports: bool = False, standby_pid: int | None = None) -> None:
        if standby_pid is not None and read_process_state(standby_pid) == "T":
            os.kill(pid := standby_pid, signal.SIGCONT)
        else:
            pid = self._fork_node(node.name, reuses_imports)
        node.pid, node.started_at, node.restart_at, node.is_stopping = pid, time.monotonic(), None, False

    def _fork_node(self, name: str, reuses_imports: bool = False, is_standby: bool = False) -> int:
        supervisor_pid = os.getpid()
        # The child must not run the supervisor's handlers for a signal that arrives before it has reset them.
        signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
        try:
            pid = os.fork()
            if pid == 0:
                self._run_child(name, supervisor_pid, reuses_imports, is_standby)
        finally:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
        if not self._has_node_sessions:
            with contextlib.suppress(OSError):
                os.setpgid(pid, pid)
        return pid

    def _run_child(self, name: str, supervisor_pid: int, reuses_imports: bool, is_standby: bool) -> NoReturn:
        """Unless it `reuses_imports`, the child runs a new interpreter, which loads an upgrade."""
        exit_status = 1
        try:
            if self._has_node_sessions:
                os.setsid()
            else:
                os.setpgid(0, 0)
            exit_with_parent(supervisor_pid)
            signal.set_wakeup_fd(-1)
            for signal_number in (*STOP_SIGNALS, signal.SIGCHLD):
                signal.signal(signal_number, signal.SIG_DFL)
            signal.signal(signal.SIGTTOU, signal.SIG_IGN)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            if self._options.host is None:
                log = os.open(self._directory.get_log_file(name), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
                os.dup2(log, 1)
                os.dup2(log, 2)
            os.closerange(3, 1 + max(map(int, os.listdir("/proc/self/fd"))))
            if not reuses_imports:
                arguments = [STANDBY_OPTION] * is_standby + [
                    name,
                    str(self._directory.path),
                    *filter(None, [self._options.host]),
                ]
                os.execl(sys.executable, sys.executable, "-P", "-m", "qlease.cluster.node", *arguments)
            exit_status = run_node(name, self._directory, host=self._options.host)
        except BaseException:
            logger.exception("cannot start a node", extra={"node_name": name})
        finally:
            os._exit(exit_status)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                node = next((node for node in self._nodes.values() if node.pid == child.si_pid), None)
                if node is not None:
                    # The unreaped node still holds its process group ID, so this reaches only its own children.
                    _signal_group(child.si_pid, signal.SIGKILL)
                exit_status = os.waitstatus_to_exitcode(os.waitpid(child.si_pid, 0)[1])
                if node is not None:
                    self._handle_exit(node, exit_status)
                for other in self._nodes.values():
                    other.standby_pid = None if other.standby_pid == child.si_pid else other.standby_pid

    def _handle_exit(self, node: NodeProcess, exit_status: int) -> None:
        node.pid = None
        if self._options.host:
            record_process_exit(self._directory.get_node_directory(node.name))
        if node.is_stopping:
            return
        if exit_status == RESTART_EXIT_STATUS:
            node.restart_at = time.monotonic()
            return
        node.crash_count += 1
        logger.warning("node exited", extra={"node_name": node.name, "exit_status": exit_status})
        if self._options.restart or exit_status == REBUILD_EXIT_STATUS:
            now = time.monotonic()
            delay_s = 0.0 if now - node.started_at > STABLE_UPTIME_S else 2 * node.restart_delay_s
            node.restart_delay_s = min(max(delay_s, MIN_RESTART_DELAY_S), MAX_RESTART_DELAY_S)
            node.restart_at = now + node.restart_delay_s

    def _stop_nodes(self, nodes: Iterable[NodeProcess]) -> None:
        running = list(nodes)
        for node in running:
            node.kill_standby()
            node.is_stopping, node.restart_at = True, None
            if node.pid is not None:
                os.kill(node.pid, signal.SIGTERM)
                _signal_group(node.pid, signal.SIGCONT)
        kill_at = time.monotonic() + STOP_TIMEOUT_S
        while pids := [node.pid for node in running if node.pid is not None]:
            if time.monotonic() > kill_at:
                for pid in pids:
                    _signal_group(pid, signal.SIGKILL)
            time.sleep(0.005)
            self._reap_children()


def _signal_group(group_id: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group_id, signal_number)


def _is_being_killed(pid: int) -> bool:
    """Return whether an unreaped child has received SIGKILL. Its exit can take longer than the next command."""
    with open(f"/proc/{pid}/status", encoding="utf-8") as file:
        masks = [int(line.split()[1], 16) for line in file if line.startswith(("SigPnd:", "ShdPnd:"))]
    return any(mask >> (signal.SIGKILL - 1) & 1 for mask in masks)


def run_supervisor(options: SupervisorOptions) -> None:
    configure_logging("supervisor")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 1 << 16), hard_limit))
    directory = ClusterDirectory(options.data_directory)
    with scope_local_records(directory, read_config(directory.cluster_file), outlives_stop=options.owner_pid is None):
        Supervisor(options).run()
