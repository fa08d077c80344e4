"""The node of a worker or a spare. It runs the workers that the table of owners assigns to it, and stops the others."""

import contextlib
import logging
from collections.abc import Callable, Mapping
from functools import partial
from typing import Final, NamedTuple

from qlease.model.testbed import Testbed
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, SECOND
from qlease.protocol.layout import Layout, get_role
from qlease.protocol.node import Environment, Node
from qlease.protocol.ownership import Owner, compute_lease_duration_ns
from qlease.runtime.router import Router

_IDLE_WAKE_NS: Final = 60 * SECOND

# Builds the worker that its environment names, and registers what must happen when that worker stops.
WorkerFactory = Callable[[Environment, contextlib.ExitStack], Node]

logger = logging.getLogger(__name__)


class _RunningWorker(NamedTuple):
    node: Node
    cleanup: contextlib.ExitStack


class _GuestEnvironment:
    def __init__(self, host: Router, name: str, epoch: int) -> None:
        self.name = name
        self.random = host.random
        self.read_clock = host.read_clock
        self.read_wall_clock = host.read_wall_clock
        self.send = partial(host.send_as, name, epoch)


class WorkerHost(Router):
    """A worker that moves here starts, with no state, once the leases and pairs of its last owner have expired."""

    def __init__(self, environment: Environment, layout: Layout, create_worker: WorkerFactory) -> None:
        super().__init__(environment, layout)
        self._create_worker = create_worker
        testbed = Testbed(layout.testbed)
        wait_ns = compute_lease_duration_ns(testbed, layout.settings) + testbed.lifetime_ns
        self._start_delay_ns = wait_ns + wait_ns // CLOCK_DRIFT_DIVISOR
        self._workers: dict[str, _RunningWorker] = {}
        self._start_times_ns: dict[str, int] = {}
        if get_role(self.name) == "worker":
            self._start_worker(self.name)

    @property
    def node(self) -> Node | None:
        """The worker of this node's own name, while it runs here."""
        return self._workers[self.name].node if self.name in self._workers else None

    def list_workers(self) -> list[Node]:
        return [worker.node for worker in self._workers.values()]

    def advance(self) -> int:
        now_ns = self.read_clock()
        due_ns = now_ns + _IDLE_WAKE_NS
        if self._start_times_ns:
            for name in [name for name, start_ns in self._start_times_ns.items() if start_ns <= now_ns]:
                del self._start_times_ns[name]
                logger.info("%s starts %s in epoch %d", self.name, name, self.owners[name].epoch)
                self._start_worker(name)
            due_ns = min(self._start_times_ns.values(), default=due_ns)
        for worker in self._workers.values():
            due_ns = min(due_ns, worker.node.advance())
        return self.look_up_silent_workers(due_ns)

    def handle_moves(self, previous_owners: Mapping[str, Owner]) -> None:
        for name, owner in self.owners.items():
            # The catalog returns a worker only to a process that has stopped it. So a home that still runs its worker
            # has started after that move.
            if owner == previous_owners.get(name) or (
                name == owner.node and name in self._workers and name == self.name
            ):
                continue
            self._start_times_ns.pop(name, None)
            if name in self._workers:
                logger.warning("%s stops %s, which runs on %s in epoch %d", self.name, name, owner.node, owner.epoch)
                # The end of its turn sends the copies of the turn's heralds.
                self._workers[name].node.advance()
                self._stop_worker(name)
            if owner.node == self.name:
                self._start_times_ns[name] = self.read_clock() + self._start_delay_ns

    def close(self) -> None:
        for name in list(self._workers):
            self._stop_worker(name)

    def _start_worker(self, name: str) -> None:
        environment = self if name == self.name else _GuestEnvironment(self, name, self.owners[name].epoch)
        cleanup = contextlib.ExitStack()
        node = self._create_worker(environment, cleanup)
        self._workers[name], self._receivers[name] = _RunningWorker(node, cleanup), node.handle_message

    def _stop_worker(self, name: str) -> None:
        del self._receivers[name]
        self._workers.pop(name).cleanup.close()
