"""A node process whose network and wall clock obey a fault file.

`python -m qlease.verify.chaos.node_faults NAME DATA_DIRECTORY PARENT_PID` runs the production entry point with another
runner. The sender drops payloads, so partitions need no privileges.
"""

import asyncio
import contextlib
import os
import sys
import time
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.node import main as node
from qlease.model.time_units import SECOND
from qlease.runtime.network.peers import AddressResolver, NodeCredentials
from qlease.runtime.processes.controls import exit_with_parent
from qlease.runtime.runner import PROBE_PREFIX, SocketRunner
from qlease.verify.simulation.simulator import NetworkFaults

POLL_INTERVAL_S: Final = 0.02


class NodeFaults(msgspec.Struct, frozen=True):
    """The faults of one process. `blocked_destinations` and `network` apply to what it sends."""

    blocked_destinations: frozenset[str] = frozenset()
    network: NetworkFaults | None = None
    wall_clock_offset_ns: int = 0


def get_fault_file(directory: ClusterDirectory, name: str) -> Path:
    return directory.path / "faults" / f"{name}.json"


class FaultyRunner(SocketRunner):
    def __init__(self, name: str, credentials: NodeCredentials, resolve_address: AddressResolver, path: Path) -> None:
        super().__init__(name, credentials, resolve_address)
        self._path = path
        self._faults = NodeFaults()
        self.read_wall_clock = lambda: time.time_ns() + self._faults.wall_clock_offset_ns
        self._load_faults()

    def send(self, destination: str, payload: bytes) -> None:
        faults = self._faults
        if destination in faults.blocked_destinations:
            return
        if faults.network is None or destination.startswith(PROBE_PREFIX):
            super().send(destination, payload)
            return
        for delay_ns in faults.network.draw_delays(self.random):
            if delay_ns:
                asyncio.get_running_loop().call_later(delay_ns / SECOND, super().send, destination, payload)
            else:
                super().send(destination, payload)

    def _load_faults(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._faults = msgspec.json.decode(self._path.read_bytes(), type=NodeFaults)
        asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._load_faults)


def run_faulty_node(name: str, directory: ClusterDirectory) -> int:
    return node.run_node(name, directory, partial(FaultyRunner, path=get_fault_file(directory, name)))


if __name__ == "__main__":
    exit_with_parent(int(sys.argv[3]))
    os._exit(run_faulty_node(sys.argv[1], ClusterDirectory(sys.argv[2])))
