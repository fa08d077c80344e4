"""Many gateways send the reads of dashboards to a few, on the virtual clock."""

import asyncio
from collections import Counter

import pytest

from qlease.gateway.aggregators import (
    SUSPENSION_S,
    AggregatedRead,
    AggregatorClient,
    Ping,
    ReadListing,
    ReadNodeHealth,
    ReadSummary,
)
from qlease.gateway.backend import Backend
from qlease.model.errors import UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import ListPrograms
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.verify.simulation.event_loop import SimulatedLoop
from qlease.verify.simulation.simulator import Simulator

READS = (ReadNodeHealth(), ReadSummary("alice", False), ReadListing(ListPrograms("alice", 10)))


class NamingGateway(AsyncRequestClient):
    """Answers every read with its own name, after `delay_s`."""

    def __init__(self, process, layout):
        super().__init__(process, wake=lambda: None)
        self.loop, self.delay_s, self.error, self.answer_count = SimulatedLoop(process), 0, None, 0
        self.ping_count = 0
        self.aggregators = AggregatorClient(self.name, Backend(layout, self, 10), self.answer_read)
        self.loop.call_soon(self.serve_requests, AggregatedRead, self.answer_read)

    async def answer_read(self, request):
        if isinstance(request, Ping):
            self.ping_count += 1
            return None
        self.answer_count += 1
        await asyncio.sleep(self.delay_s)
        if self.error:
            raise self.error
        return self.name


class Gateways:
    def __init__(self, gateway_count):
        spec = BUILT_IN_TESTBEDS["small"]
        layout = Layout(spec, (0,) * spec.processor_count, (0,) * len(spec.links), gateway_count=gateway_count)
        self.simulator = Simulator(1)
        for name in layout.list_gateways():
            self.simulator.add_node(name, lambda process: NamingGateway(process, layout))
        self.simulator.run_for(SECOND)
        self.nodes = {name: self.simulator.get_node(name) for name in layout.list_gateways()}

    def read(self, name, request):
        task = self.nodes[name].loop.create_task(self.nodes[name].aggregators.read(request, str))
        assert self.simulator.wait_until(task.done, 100 * SECOND)
        return task.result()


@pytest.mark.parametrize("gateway_count", [2, 13])
def test_each_kind_of_read_has_at_most_one_aggregator_per_coordinator(gateway_count):
    gateways = Gateways(gateway_count)
    health, summary, listing = (Counter(gateways.read(name, request) for name in gateways.nodes) for request in READS)
    assert list(health.values()) == list(summary.values()) == [gateway_count] * 5
    assert health.keys().isdisjoint(summary) and len(listing) == 1
    listings = (ReadListing(ListPrograms(f"user-{index}", 10)) for index in range(50))
    assert len({gateways.read("gateway-1-c0", request) for request in listings}) == 5


def test_only_the_page_has_a_header_that_grows_with_the_gateways(start_gateway):
    urls = tuple(f"https://gateway-{index}.example.org:7400" for index in range(100))
    gateway = start_gateway(urls=urls)
    page, health = (gateway.anonymous.get(path).headers["Content-Security-Policy"] for path in ("/", "/healthz"))
    assert urls[-1] in page and page.startswith(health) and "example.org" not in health


def test_only_gateway_of_a_coordinator_answers_itself():
    gateways = Gateways(1)
    assert all(gateways.read(name, request) == name for name in gateways.nodes for request in READS)


def test_slow_read_is_answered_once_and_its_error_is_passed_on():
    gateways = Gateways(3)
    aggregator = gateways.nodes["gateway-0-c1"]
    aggregator.delay_s = 9
    assert (gateways.read("gateway-2-c1", ReadNodeHealth()), aggregator.answer_count) == ("gateway-0-c1", 1)
    aggregator.error = UnavailableError("the catalog has no leader")
    with pytest.raises(UnavailableError, match="no leader"):
        gateways.read("gateway-2-c1", ReadNodeHealth())


def test_slow_reads_of_one_gateway_share_their_pings():
    gateways = Gateways(3)
    gateway, aggregator = gateways.nodes["gateway-2-c1"], gateways.nodes["gateway-0-c1"]
    aggregator.delay_s = 5
    for _ in range(50):
        gateway.loop.create_task(gateway.aggregators.read(ReadNodeHealth(), str))
    gateways.read(gateway.name, ReadNodeHealth())
    assert 0 < aggregator.ping_count <= 10


def test_dead_aggregator_is_skipped_until_its_suspension_ends():
    gateways = Gateways(3)
    simulator = gateways.simulator
    simulator.crash_node("gateway-0-c1")
    for max_duration_s in (2, 0.1):
        started_ns = simulator.time_ns
        assert gateways.read("gateway-2-c1", ReadNodeHealth()) == "gateway-0-c2"
        assert simulator.time_ns - started_ns < max_duration_s * SECOND
    simulator.start_node("gateway-0-c1")
    simulator.run_for(round(SUSPENSION_S * SECOND))
    assert gateways.read("gateway-2-c1", ReadNodeHealth()) == "gateway-0-c1"


def test_gateway_without_any_aggregator_answers_itself():
    gateways = Gateways(3)
    for coordinator in range(5):
        gateways.simulator.crash_node(f"gateway-0-c{coordinator}")
    assert gateways.read("gateway-2-c1", ReadNodeHealth()) == "gateway-2-c1"
