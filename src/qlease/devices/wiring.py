"""Connects the devices of one worker to each other and to those of neighboring workers."""

from collections.abc import Callable
from functools import partial
from typing import Any

from qlease.devices import messages
from qlease.devices.channel import Channel
from qlease.devices.generator import LinkGenerator
from qlease.devices.hop_claims import HopClaimAgent
from qlease.devices.host import DeviceHost, Sender
from qlease.devices.messages import LinkMessage, RouteMessage
from qlease.devices.pooling.generator import PoolGenerator
from qlease.devices.pooling.processor import PoolProcessor
from qlease.devices.processor import Processor
from qlease.devices.slots import Port
from qlease.model.layout import get_worker_name
from qlease.model.node import MICROSECOND, Environment

_GENERATOR_INPUTS = (messages.Request, messages.Ready, messages.Cancel, messages.Credit)

_Handlers = dict[type[LinkMessage], Callable[[Any], None]]


class Wiring:
    """Builds the devices. A message takes its declared delay whether or not it crosses a socket."""

    def __init__(self, environment: Environment, host: DeviceHost, worker: int, incarnation: int) -> None:
        self._environment = environment
        self._host = host
        self._timeline = host.timeline
        self._worker = worker
        self._incarnation = incarnation
        layout, testbed = host.layout, host.testbed
        self.channels: dict[int, Channel] = {}
        links = [
            link
            for link, link_worker in enumerate(layout.link_workers)
            if worker in (link_worker, self._get_end_worker(link, 0), self._get_end_worker(link, 1))
        ]
        self._ends = [(link, side) for link in links for side in (0, 1)]
        # The devices need their senders first, so the handlers are filled in afterwards.
        handlers: dict[int, _Handlers] = {2 * link + side: {} for link, side in self._ends}
        self._dispatchers = {end: self._timeline.build_dispatcher(handlers[end]) for end in handlers}
        generator_type = PoolGenerator if layout.settings.is_pooling else LinkGenerator
        processor_type = PoolProcessor if layout.settings.is_pooling else Processor
        self.generators = {
            link: generator_type(host, link, (self._connect_end(link, 0), self._connect_end(link, 1)))
            for link in links
            if layout.link_workers[link] == worker
        }
        self.processors = {
            index: processor_type(host, index, {link: self._build_port(index, link) for link in neighbors.values()})
            for index, neighbors in enumerate(testbed.neighbors)
            if layout.processor_workers[index] == worker
        }
        for link, side in self._ends:
            handlers[2 * link + side].update(self._list_handlers(link, side))
        self._reset_links(worker)

    def _get_end_worker(self, link: int, side: int) -> int:
        return self._host.layout.processor_workers[self._host.testbed.links[link].ends[side]]

    def _build_port(self, processor: int, link: int) -> Port:
        spec = self._host.testbed.links[link]
        side = spec.ends.index(processor)
        to_generator = self._connect(self._host.layout.link_workers[link], link, side)
        to_neighbor = self._connect_end(link, 1 - side)
        if (channel := self.channels.get(self._get_end_worker(link, 1 - side))) is not None:
            self._host.link_latencies[link] = channel.latency
        return Port(link, side, spec.delay_ns, to_generator, to_neighbor)

    def _connect_end(self, link: int, side: int) -> Sender:
        return self._connect(self._get_end_worker(link, side), link, side)

    def _connect(self, worker: int, link: int, side: int) -> Sender:
        if worker == self._worker:
            return self._dispatchers[2 * link + side]
        if worker not in self.channels:
            name, reset = get_worker_name(worker), partial(self._reset_links, worker)
            testbed, settings = self._host.testbed, self._host.layout.settings
            durations_us = (settings.request_hold_us, settings.link_transit_us, settings.credit_hold_us)
            durations_ns = [testbed.scale(duration_us * MICROSECOND) for duration_us in durations_us]
            self.channels[worker] = Channel(
                self._environment, self._timeline, self._incarnation, name, self._dispatchers, reset, *durations_ns
            )
        outbox, timeline = self.channels[worker].outbox, self._timeline
        return lambda delay_ns, message: outbox.append((delay_ns, message, timeline.now_ns))

    def _list_handlers(self, link: int, side: int) -> _Handlers:
        handlers: _Handlers = {}
        if (generator := self.generators.get(link)) is not None:
            handlers |= {
                messages.Request: generator.handle_request,
                messages.Ready: generator.handle_ready,
                messages.Cancel: generator.handle_cancel,
                messages.Credit: generator.handle_credit,
            }
        if (processor := self.processors.get(self._host.testbed.links[link].ends[side])) is not None:
            handlers |= {
                messages.Herald: processor.handle_herald,
                messages.SlotDemand: processor.table.slots.handle_demand,
                messages.SlotReturn: processor.table.slots.handle_return,
                messages.Probe: processor.booking.handle_probe,
                messages.Booking: processor.booking.handle_booking,
                messages.Joined: processor.handle_joined,
                messages.Abort: processor.table.handle_abort,
            }
            if isinstance(processor.booking, HopClaimAgent):
                handlers[messages.Claim] = processor.booking.handle_claim
        if isinstance(generator, PoolGenerator):
            handlers[messages.Withdrawal] = generator.handle_withdrawal
        if isinstance(processor, PoolProcessor):
            handlers |= {messages.PairDemand: processor.handle_demand, messages.Assignment: processor.handle_assignment}
        return handlers

    def _get_source_worker(self, message: LinkMessage) -> int:
        if isinstance(message, RouteMessage):
            return self._get_end_worker(message.link, 1 - message.side)
        if isinstance(message, _GENERATOR_INPUTS):
            return self._get_end_worker(message.link, message.side)
        return self._host.layout.link_workers[message.link]

    def _reset_links(self, worker: int) -> None:
        """Restart the credit accounts with a worker that has just started."""
        self._timeline.cancel_where(
            lambda argument: isinstance(argument, LinkMessage) and self._get_source_worker(argument) == worker
        )
        for link, side in self._ends:
            if link in self.generators and self._get_end_worker(link, side) == worker:
                self.generators[link].reset_side(side)
            processor = self.processors.get(self._host.testbed.links[link].ends[side])
            if processor is not None and self._host.layout.link_workers[link] == worker:
                processor.table.slots.reset_link(link)
