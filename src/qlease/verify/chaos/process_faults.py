"""Faults for real node processes on one machine. Signals go only to the processes that this module started."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from random import Random
from typing import Any

import msgspec

from qlease.cluster.config import list_node_names
from qlease.cluster.directory import write_file_atomically
from qlease.cluster.handle import ClusterHandle
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.inspection import copy_replica
from qlease.runtime.processes.controls import build_child_environment
from qlease.verify.chaos.node_faults import NodeFaults, get_fault_file
from qlease.verify.simulation.simulator import NetworkFaults

Fault = Callable[[Collection[str]], contextlib.AbstractContextManager[None]]


class FaultyProcesses:
    """Replaces the supervisor's node processes with its own, which obey fault files.

    Each value of `faults` applies a fault to the named nodes for the duration of a `with` block.
    """

    def __init__(self, cluster: ClusterHandle, random: Random) -> None:
        self.names = list_node_names(cluster.layout)
        self._cluster = cluster
        self._directory = cluster.directory
        self._random = random
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._node_faults = dict.fromkeys(self.names, NodeFaults())
        self.faults: dict[str, Fault] = {
            "kill": self._kill_nodes,
            "pause": self._pause_nodes,
            "partition": lambda names: self._partition_nodes(names, is_one_way=False),
            "one-way-partition": lambda names: self._partition_nodes(names, is_one_way=True),
            "lossy-network": self._degrade_network,
            "clock-jump": self._jump_wall_clocks,
            "empty-disk": lambda names: self._damage_disks(names, shutil.rmtree),
            "old-disk": lambda names: self._damage_disks(names, self._restore_old_disk),
            "corrupt-disk": lambda names: self._damage_disks(names, self._corrupt_log),
            "torn-write": lambda names: self._damage_disks(names, self._tear_log),
            "full-disk": self._fill_disks,
        }

    def start(self) -> None:
        get_fault_file(self._directory, self.names[0]).parent.mkdir(exist_ok=True)
        for name in self.names:
            self._cluster.stop_node(name)
            self._update_faults(name)
        for name in self.names:
            self._start_node(name)

    def stop(self) -> None:
        for name in list(self._processes):
            self._kill_node(name)
        shutil.rmtree(get_fault_file(self._directory, self.names[0]).parent, ignore_errors=True)

    def restart_exited_nodes(self) -> list[str]:
        """Start the nodes that exited by themselves, and return their names."""
        names = [name for name, process in self._processes.items() if _has_exited(process)]
        for name in names:
            self._kill_node(name)
            self._start_node(name)
        return names

    def copy_disks(self, replicas: Collection[str]) -> None:
        """Keep the present data of `replicas` for later `old-disk` faults."""
        for name in replicas:
            directory = self._directory.get_node_directory(name)
            copy_replica(directory, self._get_old_disk(directory))

    def _get_old_disk(self, directory: Path) -> Path:
        return get_fault_file(self._directory, directory.name).with_suffix(".disk")

    def _start_node(self, name: str) -> None:
        arguments = ["-P", "-m", "qlease.verify.chaos.node_faults", name, str(self._directory.path), str(os.getpid())]
        with self._directory.get_log_file(name).open("ab") as log:
            self._processes[name] = subprocess.Popen(
                [sys.executable, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=build_child_environment(),
                process_group=0,
            )

    def _kill_node(self, name: str) -> None:
        process = self._processes.pop(name)
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def _update_faults(self, name: str, **fields: Any) -> None:
        faults = self._node_faults[name] = msgspec.structs.replace(self._node_faults[name], **fields)
        write_file_atomically(get_fault_file(self._directory, name), msgspec.json.encode(faults))

    @contextlib.contextmanager
    def _kill_nodes(self, names: Collection[str]) -> Iterator[None]:
        # Stopping them all first makes the failure simultaneous.
        self._send_signal(names, signal.SIGSTOP)
        for name in names:
            self._kill_node(name)
        yield
        for name in names:
            self._start_node(name)

    @contextlib.contextmanager
    def _pause_nodes(self, names: Collection[str]) -> Iterator[None]:
        self._send_signal(names, signal.SIGSTOP)
        yield
        self._send_signal(names, signal.SIGCONT)

    def _send_signal(self, names: Collection[str], signal_number: int) -> None:
        for name in names:
            os.killpg(self._processes[name].pid, signal_number)

    @contextlib.contextmanager
    def _partition_nodes(self, names: Collection[str], is_one_way: bool) -> Iterator[None]:
        inside = frozenset(names)
        outside = frozenset(self.names) - inside
        directions = self._random.sample([(inside, outside), (outside, inside)], 1 if is_one_way else 2)
        for sources, destinations in directions:
            for name in sources:
                self._update_faults(name, blocked_destinations=destinations)
        yield
        for name in self.names:
            self._update_faults(name, blocked_destinations=frozenset())

    @contextlib.contextmanager
    def _degrade_network(self, names: Collection[str]) -> Iterator[None]:
        for name in names:
            self._update_faults(name, network=NetworkFaults(0.02, 0.05, 0.05, 20 * MILLISECOND))
        yield
        for name in names:
            self._update_faults(name, network=None)

    @contextlib.contextmanager
    def _jump_wall_clocks(self, names: Collection[str]) -> Iterator[None]:
        """Set wall clocks 10 s wrong. They stay so."""
        for name in names:
            self._update_faults(name, wall_clock_offset_ns=self._random.choice((-10, 10)) * SECOND)
        yield

    @contextlib.contextmanager
    def _fill_disks(self, names: Collection[str]) -> Iterator[None]:
        """Make every write fail, by limiting the size of files to 0."""
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        for name in names:
            resource.prlimit(self._processes[name].pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        yield
        for name in names:
            resource.prlimit(self._processes[name].pid, resource.RLIMIT_FSIZE, limits)

    @contextlib.contextmanager
    def _damage_disks(self, names: Collection[str], damage_directory: Callable[[Path], None]) -> Iterator[None]:
        with self._kill_nodes(names):
            for name in names:
                damage_directory(self._directory.get_node_directory(name))
            yield

    def _restore_old_disk(self, directory: Path) -> None:
        shutil.rmtree(directory)
        shutil.copytree(self._get_old_disk(directory), directory)

    def _corrupt_log(self, directory: Path) -> None:
        if segments := _list_log_segments(directory):
            path = self._random.choice(segments)
            content = bytearray(path.read_bytes())
            content[self._random.randrange(len(content))] ^= 1 << self._random.randrange(8)
            path.write_bytes(content)

    def _tear_log(self, directory: Path) -> None:
        for path in _list_log_segments(directory)[-1:]:
            os.truncate(path, max(0, path.stat().st_size - self._random.randint(1, 4096)))


def _list_log_segments(directory: Path) -> list[Path]:
    return sorted(path for path in directory.glob("log*") if path.stat().st_size)


def _has_exited(process: subprocess.Popen[bytes]) -> bool:
    """Return whether `process` has exited, without reaping it: until then, its process group ID cannot be reused."""
    return os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None
