"""The node of a worker or a spare. It runs the workers that the table of owners assigns to it, and stops the others."""

import contextlib
import logging
from collections.abc import Callable, Mapping
from functools import partial
from typing import Final, NamedTuple, Protocol

from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import Layout, get_role
from qlease.protocol.node import Environment, Kind, Node, encode_generation
from qlease.protocol.ownership import Owner, get_owner
from qlease.runtime.router import Router

_IDLE_WAKE_NS: Final = 60 * SECOND

# A worker that a map replaces sends its last reports within this time after its lookahead and the declared delay.
_REPORT_MARGIN_NS: Final = 50 * MILLISECOND


class HostedWorker(Node, Protocol):
    def begin_shutdown(self) -> None:
        """Have every run rolled back, and start no other."""

    def is_drained(self) -> bool:
        """Return whether the shards have acknowledged everything that `begin_shutdown` left open."""


# Builds the worker that its environment names, and registers what must happen when that worker stops.
WorkerFactory = Callable[[Environment, Layout, contextlib.ExitStack], HostedWorker]

logger = logging.getLogger(__name__)


class _RunningWorker(NamedTuple):
    node: HostedWorker
    cleanup: contextlib.ExitStack


class _WorkerEnvironment:
    """Separates the workers of different generations, whose devices and run numbers do not match."""

    def __init__(self, host: Router, name: str, generation: int) -> None:
        self.name = name
        self.random = host.random
        self.read_clock = host.read_clock
        self.read_wall_clock = host.read_wall_clock
        self._transmit = host.send if name == host.name else partial(host.send_as, name, host.owners[name].epoch)
        self._prefix = encode_generation(generation)
        self._maps = host.maps

    def send(self, destination: str, payload: bytes) -> None:
        self._transmit(
            destination, self._prefix + payload if self._prefix and get_role(destination) == "worker" else payload
        )

    def deliver_payload(self, node: Node, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.GENERATION:
            # An abandoned history may have used the same generation for other devices.
            if self._prefix and payload.startswith(self._prefix) and self._maps.request_confirmation():
                node.handle_message(sender, payload[len(self._prefix) :])
        elif not (self._prefix and (payload[0] == Kind.GRANT or get_role(sender) == "worker")):
            node.handle_message(sender, payload)


class WorkerHost(Router):
    """A worker that moves here starts at once, with no state.

    As after a restart, a shard leases to it only by committing its incarnation, which revokes the last owner's runs.
    """

    def __init__(self, environment: Environment, layout: Layout, create_worker: WorkerFactory) -> None:
        super().__init__(environment, layout)
        self._create_worker = create_worker
        self._layout = layout
        self._workers: dict[str, _RunningWorker] = {}
        self._restart_ns: int | None = None
        if self.name in layout.list_workers():
            self._start_worker(self.name)
        self.maps.subscribe(self._apply_map)

    @property
    def node(self) -> Node | None:
        """The worker of this node's own name, while it runs here."""
        return self._workers[self.name].node if self.name in self._workers else None

    def list_workers(self) -> list[HostedWorker]:
        return [worker.node for worker in self._workers.values()]

    def advance(self) -> int:
        now_ns = self.read_clock()
        if self._restart_ns is not None and (
            now_ns >= self._restart_ns or all(worker.is_drained() for worker in self.list_workers())
        ):
            self._restart_workers()
        due_ns = now_ns + _IDLE_WAKE_NS if self._restart_ns is None else self._restart_ns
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
            if name in self._workers:
                logger.warning("%s stops %s, which runs on %s in epoch %d", self.name, name, owner.node, owner.epoch)
                self._stop_worker(name)
            if owner.node == self.name and name in self._layout.list_workers():
                logger.info("%s starts %s in epoch %d", self.name, name, owner.epoch)
                self._start_worker(name)

    def close(self) -> None:
        for name in list(self._workers):
            self._stop_worker(name)

    def _apply_map(self, cluster_map: ClusterMap) -> None:
        """A worker is built from its layout, so it starts again with another. The shards roll back its programs."""
        if _list_worker_inputs(self._layout) == _list_worker_inputs(cluster_map.layout):
            self._layout = cluster_map.layout
        elif self._restart_ns is None:
            delay_ns = max(processor.one_way_delay_ns for processor in Testbed(self._layout.testbed).processors)
            lookahead_ns = round(self._layout.settings.lookahead_ms * MILLISECOND)
            self._restart_ns = self.read_clock() + 2 * lookahead_ns + delay_ns + _REPORT_MARGIN_NS
            for worker in self.list_workers():
                worker.begin_shutdown()

    def _restart_workers(self) -> None:
        self._layout, self._restart_ns = self.maps.current.layout, None
        for name in list(self._workers):
            self._stop_worker(name)
        for name in self._layout.list_workers():
            if get_owner(self.owners, name).node == self.name:
                self._start_worker(name)

    def _start_worker(self, name: str) -> None:
        environment, cleanup = _WorkerEnvironment(self, name, self._layout.generation), contextlib.ExitStack()
        node = self._create_worker(environment, self._layout, cleanup)
        self._workers[name], self._receivers[name] = (
            _RunningWorker(node, cleanup),
            partial(environment.deliver_payload, node),
        )

    def _stop_worker(self, name: str) -> None:
        del self._receivers[name]
        self._workers.pop(name).cleanup.close()


def _list_worker_inputs(layout: Layout) -> list[object]:
    """Return the values of `layout` that can change, and that a worker reads."""
    settings, groups = layout.settings, [*map(layout.list_ledger_replicas, range(layout.shard_count))]
    timing = (settings.lookahead_ms, settings.worker_tick_us, settings.election_timeout_ms)
    policies = (settings.relay_copy_count, settings.claim_protocol, settings.calendar_slack)
    return [layout.generation, layout.protocol_version, layout.list_relays(), groups, policies, timing]
