"""The one request with which a dashboard refreshes, and its interval."""

import asyncio

import msgspec
import pytest

from qlease.catalog.status import UserSummary
from qlease.gateway.monitoring import poll_interval
from qlease.gateway.monitoring.poll_interval import POLL_INTERVAL_HEADER, TAG_HEADER, PollInterval
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import SECOND
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.verify.simulation.event_loop import SimulatedLoop
from qlease.verify.simulation.simulator import Simulator
from tests.gateway.harness import PROGRAM_ID, assert_error, wait_until


@pytest.mark.parametrize("testbed", ["small", "reference"])
def test_parts_equal_the_separate_responses_and_have_nothing_of_another_user(start_gateway, testbed):
    gateway = start_gateway(testbed=BUILT_IN_TESTBEDS[testbed])
    users = [UserSummary(name=name, running_count=1, queued_count=0) for name in ("alice", "bob")]
    gateway.cluster.status = msgspec.structs.replace(gateway.cluster.status, users=users)
    for index in range(20):
        gateway.cluster.add_program(f"{index:024x}", "alice" if index else "bob")
    response = gateway.alice.get("/v1/dashboard?unfinished=true")
    parts = response.json()
    devices = {name: parts[name] for name in ("links", "processors")}
    assert parts["cluster"] | devices == gateway.alice.get("/v1/cluster?replicas=false").json()
    assert parts["health"] == gateway.alice.get("/statusz").json()
    queries = ("limit=128", "limit=2000&unfinished=true")
    assert parts["listings"] == [gateway.alice.get(f"/v1/programs?{query}").json() for query in queries]
    assert len(parts["listings"][0]["programs"]) == 19 and "bob" not in response.text
    assert_error(gateway.anonymous.get("/v1/dashboard"), 401, "unauthenticated")


def test_only_the_parts_that_changed_since_the_tag_are_sent_again(gateway):
    def list_parts():
        return set(gateway.alice.get("/v1/dashboard", params={"tag": first.headers[TAG_HEADER]}).json())

    first = gateway.alice.get("/v1/dashboard")
    assert float(first.headers[POLL_INTERVAL_HEADER]) == 1
    assert list_parts() == {"cluster"}
    gateway.cluster.add_program(PROGRAM_ID)
    assert list_parts() == {"cluster", "listings"}
    links = [msgspec.structs.replace(link, herald_rate=1.0) for link in gateway.cluster.status.links]
    gateway.cluster.status = msgspec.structs.replace(gateway.cluster.status, links=links)
    gateway.cluster.unreachable_replicas.add("ledger-0-c2")
    wait_until(lambda: list_parts() == set(first.json()))


def test_unchanged_program_is_sent_as_its_index_in_the_last_listings(gateway):
    def fetch_programs(client, tag):
        response = client.get("/v1/dashboard", params={"tag": tag, "unfinished": True})
        return [item for part in response.json()["listings"] for item in part["programs"]], response.headers[TAG_HEADER]

    for index in range(3):
        gateway.cluster.add_program(f"{index:024x}")
    known, tag = fetch_programs(gateway.alice, "")
    gateway.cluster.add_program(PROGRAM_ID)
    changed, expected = (fetch_programs(gateway.alice, item)[0] for item in (tag, ""))
    assert [known[item] if isinstance(item, int) else item for item in changed] == expected
    assert {item["id"] for item in changed if not isinstance(item, int)} == {PROGRAM_ID}
    assert fetch_programs(gateway.bob, tag)[0] == []


@pytest.mark.parametrize(
    ("dashboard_count", "expected_s"),
    [(1, 1), (20, 1), (3 * poll_interval.MAX_POLLS_PER_SECOND, 3), (2000, poll_interval.MAX_POLL_INTERVAL_S)],
)
def test_interval_grows_with_the_open_dashboards(dashboard_count, expected_s):
    simulator, interval, intervals_s = Simulator(), PollInterval(), []
    loop = SimulatedLoop(simulator.add_node("gateway", lambda process: AsyncRequestClient(process, lambda: None)))

    async def poll_dashboard(index):
        await asyncio.sleep(index / dashboard_count)
        for _ in range(8):
            intervals_s.append(interval.count_poll())
            await asyncio.sleep(intervals_s[-1])

    tasks = [loop.create_task(poll_dashboard(index)) for index in range(dashboard_count)]
    assert simulator.wait_until(lambda: all(task.done() for task in tasks), 60 * SECOND, SECOND)
    assert intervals_s[len(intervals_s) // 2] == pytest.approx(expected_s, rel=0.1)
