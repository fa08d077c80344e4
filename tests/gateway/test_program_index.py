"""The gateway's index of programs by user gives the listings that the shards give, on the virtual clock."""

import asyncio
from collections import Counter
from random import Random

import msgspec
import pytest

from qlease.gateway import listing, program_index
from qlease.gateway.backend import Backend
from qlease.gateway.listing import ProgramLister
from qlease.gateway.monitoring.health import HealthMonitor
from qlease.ledger.leader import listing_feed
from qlease.model.program import FINAL_STATES, ProgramStatus, Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import SECOND
from qlease.protocol.ledger_api import DeleteProgram, ListChanges, ListPrograms
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.event_loop import SimulatedLoop

USERS = ("alice", "bob", "carol")
LIMIT = 6


class IndexingGateway(AsyncRequestClient):
    def __init__(self, process, layout):
        super().__init__(process, wake=lambda: None)
        self.request_client, self.loop, self.request_counts = self._client, SimulatedLoop(process), Counter()
        self.backend, self.expected_missing_shards = Backend(layout, self, 10), []
        self.lister = ProgramLister(self.backend, HealthMonitor(self.backend))
        self.index = program_index.ProgramIndex(self.backend, self.lister)

    async def call(self, replicas, request, response_type, timeout_s):
        self.request_counts[type(request)] += 1
        return await super().call(replicas, request, response_type, timeout_s=timeout_s)

    async def find_programs(self, request, is_background=False):
        if (listed := await self.index.find_programs(request, is_background)) is None:
            return None
        assert listed.missing_shards == self.expected_missing_shards
        return [msgspec.json.decode(row, type=ProgramStatus) for row in listed.programs]

    async def list_programs(self, user):
        return {item.id: item for item in (await self.lister.list_programs(ListPrograms(user, 1000), False)).programs}


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(program_index, "MAX_INDEXED_LIMIT", LIMIT)
    monkeypatch.setattr(program_index, "USER_CAPACITY", LIMIT + 2)
    layout = build_layout(BUILT_IN_TESTBEDS["small"], coordinator_count=3, shard_count=2)
    cluster = SimulatedCluster(layout, seed=1, jitter_ns=3_000_000, create_gateway=IndexingGateway)
    # Programs go to the shards directly.
    cluster._has_gateways = False
    assert cluster.wait_until_ready()
    return cluster


def get_gateway(cluster):
    return cluster.simulator.hosts[cluster.layout.list_gateways()[0]].process.node


def run_tasks(cluster, coroutines):
    tasks = list(map(get_gateway(cluster).loop.create_task, coroutines))
    assert cluster.simulator.wait_until(lambda: all(task.done() for task in tasks), 100 * SECOND)
    return [task.result() for task in tasks]


def submit_programs(cluster, count, span_s):
    random = Random(1)
    for _ in range(count):
        submission = Submission("CX 0 1\n" * random.choice((1, 5, 100)), partition=(0, 1), shots=0)
        at_ns = cluster.time_ns + round(random.uniform(0, span_s) * SECOND)
        job = cluster.submit(submission, random.choices(USERS, (6, 3, 1))[0], at_ns=at_ns)
        if random.random() < 0.2:
            cluster.cancel(job, at_ns + SECOND // 10)


def measure_progress(status):
    return status.state in FINAL_STATES, status.acknowledged_operation_count


def check_listing(request, before, listed, after):
    """`listed` must be between the shards' own listings `before` and `after` it."""
    times = [status.submitted_at for status in listed]
    assert times == sorted(set(times), reverse=True) and len(listed) <= request.limit
    statuses, oldest_at = {status.id: status for status in listed}, times[-1] if len(listed) == request.limit else 0
    for program_id in before.keys() & after.keys():
        first, last, status = before[program_id], after[program_id], statuses.get(program_id)
        if status is not None:
            assert measure_progress(first) <= measure_progress(status) <= measure_progress(last)
            assert first != last or status == first
        else:
            assert first.submitted_at < oldest_at or (request.is_unfinished and last.state in FINAL_STATES)
    assert statuses.keys() <= before.keys() | after.keys()


@pytest.mark.parametrize("max_change_count", [1024, 3])
def test_index_agrees_with_the_shards_during_deletions_and_an_election(cluster, monkeypatch, max_change_count):
    monkeypatch.setattr(listing_feed, "MAX_CHANGE_COUNT", max_change_count)
    gateway, outcomes = get_gateway(cluster), Counter()
    end_s = gateway.loop.time() + 14

    async def poll_listing(request):
        while gateway.loop.time() < end_s:
            before = await gateway.list_programs(request.user)
            listed = await gateway.find_programs(request)
            outcomes[listed is not None] += 1
            if listed is not None:
                check_listing(request, before, listed, await gateway.list_programs(request.user))
            await asyncio.sleep(0.2)

    async def delete_newest_programs():
        while gateway.loop.time() < end_s:
            programs = (await gateway.list_programs(None)).values()
            await asyncio.sleep(0.6)
            for status in [item for item in programs if item.state in FINAL_STATES][:3]:
                await gateway.backend.delete_program(DeleteProgram(status.id, None))

    submit_programs(cluster, 100, 8)
    cluster.simulator.schedule(
        cluster.time_ns + 5 * SECOND, lambda _: cluster.crash_node(cluster.find_leader(cluster.groups[1])), None
    )
    requests = [ListPrograms(user, LIMIT, None, flag) for user in (*USERS, None) for flag in (False, True)]
    run_tasks(cluster, [*map(poll_listing, requests), delete_newest_programs()])
    assert outcomes[True] > 4 * outcomes[False] and outcomes[True] > 200


def test_requests_to_shards_do_not_grow_with_the_dashboards(cluster):
    submit_programs(cluster, 30, 1)
    assert cluster.run_until_done()
    gateway = get_gateway(cluster)

    async def poll_listing(index):
        await asyncio.sleep(index / 300)
        for _ in range(3):
            listed, _ = await asyncio.gather(
                gateway.find_programs(ListPrograms(USERS[index % 3], LIMIT)), asyncio.sleep(1)
            )
        return listed

    listings = run_tasks(cluster, map(poll_listing, range(300)))
    assert all(listed and {item.user for item in listed} == {USERS[index % 3]} for index, listed in enumerate(listings))
    assert gateway.request_counts[ListPrograms] == 2 * len(USERS)
    assert gateway.request_counts[ListChanges] < 2 * 20


def test_background_listings_share_fewer_rounds_and_delay_no_other_listing(cluster):
    gateway, request = get_gateway(cluster), ListPrograms("alice", LIMIT)

    async def measure_listing_s(delay_s, is_background):
        await asyncio.sleep(delay_s)
        start_s = gateway.loop.time()
        await gateway.find_programs(request, is_background)
        return gateway.loop.time() - start_s

    listings = [measure_listing_s(index / 50, True) for index in range(250)]
    *background_s, foreground_s = run_tasks(cluster, [*listings, measure_listing_s(3.4, False)])
    assert foreground_s < 0.3 and max(background_s) < 1.3
    assert gateway.request_counts[ListChanges] < 2 * 8


def test_election_makes_the_index_list_only_that_shard_again(cluster):
    submit_programs(cluster, 30, 1)
    assert cluster.run_until_done()
    gateway, request = get_gateway(cluster), ListPrograms("alice", LIMIT)

    def find_listing():
        return run_tasks(cluster, [gateway.find_programs(request) for _ in range(20)])[-1]

    deleted, *kept = sorted(find_listing(), key=lambda status: -cluster.layout.get_shard(status.id))
    run_tasks(cluster, [gateway.backend.delete_program(DeleteProgram(deleted.id, None))])
    cluster.crash_node(cluster.find_leader(cluster.groups[1 + cluster.layout.get_shard(deleted.id)]))
    assert cluster.wait_until_ready()
    gateway.request_counts.clear()
    listed = find_listing()
    assert len(listed) == LIMIT and deleted not in listed and all(status in listed for status in kept)
    assert gateway.request_counts[ListPrograms] == 1


def test_slow_shard_delays_the_listings_and_gets_no_more_requests(cluster):
    gateway, call = get_gateway(cluster), get_gateway(cluster).backend.call

    async def call_slowly(replicas, request, response_type):
        await asyncio.sleep(2.5 * (replicas[0] in cluster.groups[1]))
        return await call(replicas, request, response_type)

    gateway.backend.call = call_slowly
    listings = run_tasks(cluster, [gateway.find_programs(ListPrograms("alice", LIMIT)) for _ in range(20)])
    assert listings[program_index.MIN_LISTING_RATE :] == [[]] * (20 - program_index.MIN_LISTING_RATE)


def test_listing_is_complete_although_each_shard_sends_a_part_of_a_page(monkeypatch):
    monkeypatch.setattr(listing, "PAGE_MARGIN", 1)
    layout = build_layout(BUILT_IN_TESTBEDS["small"], coordinator_count=3, shard_count=8)
    cluster = SimulatedCluster(layout, seed=1, create_gateway=IndexingGateway)
    cluster._has_gateways = False
    assert cluster.wait_until_ready()
    submit_programs(cluster, 40, 1)
    assert cluster.run_until_done()
    gateway = get_gateway(cluster)
    (expected,) = run_tasks(cluster, [gateway.list_programs(None)])
    listings = run_tasks(cluster, [gateway.lister.list_programs(ListPrograms(None, size), False) for size in range(30)])
    assert [[item.id for item in programs] for programs, _ in listings] == [list(expected)[:size] for size in range(30)]
    assert len(expected) > 30 and gateway.request_counts[ListPrograms] > 8 * 30


def test_index_lists_the_other_shards_during_an_outage_and_all_after_it(cluster, monkeypatch):
    monkeypatch.setattr(program_index, "USER_CAPACITY", 30)
    submit_programs(cluster, 30, 1)
    assert cluster.run_until_done()
    gateway = get_gateway(cluster)

    def find_listing(user):
        return run_tasks(cluster, [gateway.find_programs(ListPrograms(user, LIMIT)) for _ in range(20)])[-1]

    programs = {user: list(run_tasks(cluster, [gateway.list_programs(user)])[0].values()) for user in USERS}
    assert find_listing("alice") == programs["alice"][:LIMIT]
    for name in cluster.groups[1][:2]:
        cluster.crash_node(name)
    gateway.expected_missing_shards = [0]
    gateway.request_counts.clear()
    for user in ("alice", "bob"):
        assert find_listing(user) == [item for item in programs[user] if cluster.layout.get_shard(item.id)][:LIMIT]
    # Only the index of bob is new.
    assert gateway.request_counts[ListPrograms] == 1
    for name in cluster.groups[1][:2]:
        cluster.simulator.start_node(name)
    assert cluster.wait_until_ready()
    gateway.expected_missing_shards = []
    assert [find_listing(user) for user in USERS] == [programs[user][:LIMIT] for user in USERS]


def test_dashboards_that_open_together_fill_few_indexes_at_a_time(cluster):
    gateway, call, open_counts = get_gateway(cluster), get_gateway(cluster).backend.call, [0]

    async def count_open_listings(replicas, request, response_type):
        open_counts.append(open_counts[-1] + isinstance(request, ListPrograms))
        response = await call(replicas, request, response_type)
        open_counts.append(open_counts[-1] - isinstance(request, ListPrograms))
        return response

    gateway.backend.call = count_open_listings
    listings = run_tasks(cluster, [gateway.find_programs(ListPrograms(f"user-{rank}", LIMIT)) for rank in range(60)])
    assert listings[-1] == [] and max(open_counts) == 2 * program_index.MAX_CONCURRENT_FILL_COUNT


def test_refill_without_a_stale_shard_asks_none(cluster):
    gateway = get_gateway(cluster)
    assert run_tasks(cluster, [gateway.lister.ask_shards({}, list[ProgramStatus], allows_partial=True)]) == [{}]
