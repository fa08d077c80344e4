"""Connects the devices of one worker to each other and to those of neighboring workers.

A request, a credit, a query, a herald or a `Joined` only carries timestamps to a device that orders its inputs itself,
so it is handled at once. Any other message causes a decision, and waits in the event queue for its declared time.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from qlease.devices import messages
from qlease.devices.channel import Channel, Handlers
from qlease.devices.host import DeviceHost, Sender
from qlease.devices.messages import LinkMessage, RouteMessage
from qlease.devices.policy import ReservationPolicy
from qlease.devices.processor import Processor
from qlease.devices.slot_recall import SlotRecaller
from qlease.devices.slots import Port
from qlease.protocol.layout import get_worker_name
from qlease.protocol.node import Environment

_GENERATOR_INPUTS = (messages.Request, messages.Cancel, messages.Credit, messages.CreditRevocation)


class Wiring:
    """Builds the devices. `channels` is keyed by worker, `generators` by link, and the others by processor."""

    def __init__(
        self, environment: Environment, host: DeviceHost, policy: ReservationPolicy, worker: int, incarnation: int
    ) -> None:
        self._environment = environment
        self._host = host
        self._worker = worker
        self._incarnation = incarnation
        layout, testbed = host.layout, host.testbed
        self.channels: dict[int, Channel] = {}
        self.generators = {
            link: policy.generator_type(host, link) for link, owner in enumerate(layout.link_workers) if owner == worker
        }
        self.processors = {
            index: Processor(host, index, {link: self._build_port(index, link) for link in links}, policy.source_type)
            for index, links in enumerate(neighbors.values() for neighbors in testbed.neighbors)
            if layout.processor_workers[index] == worker
        }
        ports = [port for processor in self.processors.values() for port in processor.table.ports.values()]
        links = sorted({*self.generators, *(port.link for port in ports)})
        self._ends = [(link, side) for link in links for side in (0, 1)]
        self._handlers = {2 * link + side: self._list_handlers(link, side) for link, side in self._ends}
        self.recallers = {
            index: SlotRecaller(host, processor, self._handlers) for index, processor in self.processors.items()
        }
        for link, generator in self.generators.items():
            generator.senders = (self._connect_end(link, 0), self._connect_end(link, 1))
            generator.herald_senders = (self._connect_end(link, 0, True), self._connect_end(link, 1, True))
        for port in ports:
            owner = layout.link_workers[port.link]
            port.send_to_generator = self._connect(owner, port.link, port.side)
            port.send_request = self._connect(owner, port.link, port.side, messages.Request)
            port.send_to_neighbor = self._connect_end(port.link, 1 - port.side)
            port.neighbor_channel = self.channels.get(self._get_end_worker(port.link, 1 - port.side))
            port.generator_channel = self.channels.get(owner)
        self._reset_links(worker)

    def _get_end_worker(self, link: int, side: int) -> int:
        return self._host.layout.processor_workers[self._host.testbed.links[link].ends[side]]

    def _build_port(self, processor: int, link: int) -> Port:
        spec = self._host.testbed.links[link]
        side = spec.ends.index(processor)
        neighbor_worker = self._get_end_worker(link, 1 - side)
        owner = self._host.layout.link_workers[link]
        hosts_generator = owner == self._worker if owner in (self._worker, neighbor_worker) else None
        return Port(link, side, spec.delay_ns, hosts_generator)

    def _connect_end(self, link: int, side: int, is_for_heralds: bool = False) -> Sender:
        return self._connect(self._get_end_worker(link, side), link, side, messages.Herald if is_for_heralds else None)

    def _connect(self, worker: int, link: int, side: int, only_type: type[LinkMessage] | None = None) -> Sender:
        if worker == self._worker:
            handlers = self._handlers[2 * link + side]
            return handlers[only_type] if only_type else lambda message: handlers[type(message)](message)
        if worker not in self.channels:
            host, name, reset = self._host, get_worker_name(worker), partial(self._handle_peer_start, worker)
            self.channels[worker] = Channel(
                self._environment,
                host.timeline,
                host.events,
                host.pacing,
                self._incarnation,
                name,
                self._handlers,
                reset,
                host.layout.shard_count,
            )
        return self.channels[worker].outbox.append

    def _list_handlers(self, link: int, side: int) -> Handlers:
        immediate: Handlers = {}
        deferred: Handlers = {}
        if (generator := self.generators.get(link)) is not None:
            immediate |= {messages.Request: generator.handle_request, messages.Credit: generator.handle_credit}
            immediate[messages.CutoffQuery] = generator.handle_cutoff_query
            immediate[messages.SlotRecall] = generator.handle_recall
            deferred[messages.CreditRevocation] = generator.handle_revocation
            deferred |= generator.list_handlers()
        if (processor := self.processors.get(self._host.testbed.links[link].ends[side])) is not None:
            immediate[messages.Herald] = processor.source.handle_herald
            immediate[messages.Offer] = processor.slots.handle_offer
            immediate[messages.OfferReceipt] = lambda _: None
            immediate[messages.Joined] = processor.joiner.handle_joined
            deferred |= processor.source.list_handlers()
            deferred[messages.SlotDemand] = processor.slots.handle_demand
            deferred[messages.SlotReturn] = processor.slots.handle_return
            deferred[messages.CutoffNotice] = processor.joiner.handle_cutoff_notice
            deferred[messages.Abort] = processor.table.handle_abort
        return immediate | {kind: self._defer_handler(handler) for kind, handler in deferred.items()}

    def _defer_handler(self, handler: Callable[[Any], None]) -> Callable[[Any], None]:
        schedule = self._host.events.schedule
        return lambda message: schedule(message.time_ns, handler, message)

    def _get_source_worker(self, message: LinkMessage) -> int:
        if isinstance(message, RouteMessage | messages.Joined):
            return self._get_end_worker(message.link, 1 - message.side)
        if isinstance(message, _GENERATOR_INPUTS):
            return self._get_end_worker(message.link, message.side)
        return self._host.layout.link_workers[message.link]

    def _handle_peer_start(self, worker: int, lost_messages: list[LinkMessage]) -> None:
        """A shard can start a run with the new process before this worker hears from it."""
        self._reset_links(worker)
        for message in lost_messages:
            if run := self._host.runs.get(getattr(message, "run", -1)):
                self._host.fault_run(run)

    def _reset_links(self, worker: int) -> None:
        """Restart the credit accounts with a worker that has just started."""
        host = self._host
        # A queued herald has been counted, and still has to free its slot.
        host.events.cancel_where(
            lambda argument: (
                isinstance(argument, LinkMessage)
                and not isinstance(argument, messages.Herald)
                and self._get_source_worker(argument) == worker
            )
        )
        for link, side in self._ends:
            if link in self.generators and self._get_end_worker(link, side) == worker:
                self.generators[link].reset_side(side)
        for index, recaller in self.recallers.items():
            links = self.processors[index].table.ports
            recaller.reset_links([link for link in links if host.layout.link_workers[link] == worker])
