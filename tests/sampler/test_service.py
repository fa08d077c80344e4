"""The sampler node against in-memory shards."""

import asyncio
import contextlib
import functools
import math
import signal
from collections import defaultdict, deque

import msgspec
import pytest

from qlease.ledger.leader.queries import LedgerQueries
from qlease.ledger.leader.sampling_claims import SamplingClaims, SamplingEntry
from qlease.model.errors import QleaseError, UnavailableError
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.testbed import TestbedSpec as Spec
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout, get_coordinator, get_node_index
from qlease.protocol.ledger_api import ClaimSamplingJob, CommitCounts, FailProgram, RenewSamplingClaim
from qlease.protocol.sampling_filter import classify_sampling
from qlease.runtime.processes.pool import ChildExitedError
from qlease.sampler.service import node as service
from qlease.sampler.service import time_sharing
from qlease.sampler.service.claim_limits import ClaimLimits, HeldClaim
from qlease.sampler.service.job_source import encode_outputs
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

COUNTS = {"1": 4}


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(service, "RENEW_INTERVAL_S", 0.005)
    monkeypatch.setattr(service, "CLAIM_RETRY_DELAY_S", 0.001)


def create_layout(**sizes):
    return Layout(Spec(), (0,), (0,), **sizes)


@functools.cache
def build_claim():
    """Return a real shard's claim of a program whose counts are `COUNTS`."""
    cluster = SimulatedCluster(build_layout(BUILT_IN_TESTBEDS["small"], coordinator_count=1))
    job = cluster.submit(Submission("qreg q[1]; creg c[1]; x q[0]; measure q -> c;", shots=4))
    assert cluster.run_until_done()
    state = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state
    return LedgerQueries(state).build_sampling_claim(state.programs[job.id])


class FakeShards:
    """Implements `AsyncRequestClient` on the shards' own `SamplingClaims`.

    `errors[request type]` lists the errors of its next calls.
    """

    name = "sampler-0-c0"

    def __init__(self, *job_shards):
        self.claims, self.errors = defaultdict(SamplingClaims), defaultdict(deque)
        self.outcomes, self.cancelled_ids, self.held_ids = {}, set(), set()
        self.job_count = self.renewal_count = 0
        for shard in job_shards:
            self.add_job(shard)

    def add_job(self, shard, user="light", cost_s=0.001, has_deadline=False):
        program_id, self.job_count = str(self.job_count), self.job_count + 1
        self.claims[shard].add_entry(
            SamplingEntry(program_id, user, 1, cost_s, classify_sampling(cost_s, has_deadline), 0)
        )
        return program_id

    async def call(self, replicas, request, response_type, timeout_s=10):
        await asyncio.sleep(0.001)
        if self.errors[type(request)]:
            raise self.errors[type(request)].popleft()
        response, claims = None, self.claims[get_node_index(replicas[0])]
        if isinstance(request, RenewSamplingClaim):
            self.renewal_count += 1
            response = request.program_id not in self.cancelled_ids
            if request.is_released:
                claims.release_claim(request.program_id)
                self.held_ids.remove(request.program_id)
        elif not isinstance(request, ClaimSamplingJob):
            self.outcomes[request.program_id] = request
        elif entry := claims.find_entry(request.accepted, SECOND):
            claims.renew_claim(entry.program_id, SECOND)
            self.held_ids.add(entry.program_id)
            fields = {name: getattr(entry, name) for name in ("program_id", "user", "cost_s", "sampling_class")}
            response = msgspec.structs.replace(build_claim(), waited_s=1, **fields)
        return msgspec.msgpack.decode(msgspec.msgpack.encode(response), type=response_type)


class FakeProcesses:
    """Creates stand-ins for `PoolProcess`. A job raises the next of `errors`, and one of `endless_ids` never ends."""

    def __init__(self, *errors):
        self.errors, self.endless_ids = deque(errors), set()
        self.processes = set()
        self.run_count = self.start_count = self.max_running_count = 0

    def list_running_ids(self):
        return [process.program_id for process in self.processes if process.program_id and not process.is_stopped]


class FakeProcess:
    is_ready = True

    def __init__(self, group):
        self.group, self.program_id, self.is_stopped = group, None, False

    async def start(self):
        self.group.processes.add(self)
        self.group.start_count += 1

    async def close(self):
        self.group.processes.discard(self)

    def send_signal(self, signal_number):
        self.is_stopped = signal_number == signal.SIGSTOP

    async def run(self, payload, timeout_s):
        group, self.program_id = self.group, msgspec.msgpack.decode(payload)["program_id"]
        group.run_count += 1
        try:
            while True:
                await asyncio.sleep(0.001)
                group.max_running_count = max(group.max_running_count, len(group.list_running_ids()))
                if not self.is_stopped and self.program_id not in group.endless_ids:
                    break
        finally:
            self.program_id = None
        if group.errors:
            raise group.errors.popleft()
        return encode_outputs(COUNTS)


async def run_until(coroutine, *predicates):
    """Run the service until each predicate has held, in order."""
    task = asyncio.create_task(coroutine)
    async with asyncio.timeout(120):
        for predicate in predicates:
            while not predicate():
                assert not task.done(), task.exception()
                await asyncio.sleep(0.002)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


def serve_until(shards, pool, *predicates, core_count=2):
    sampler = service.run_sampler(
        create_layout(shard_count=3), shards, core_count, functools.partial(FakeProcess, pool)
    )
    asyncio.run(run_until(sampler, *predicates))


@pytest.mark.cluster
def test_jobs_of_every_shard_are_sampled_in_a_real_pool():
    shards = FakeShards(0, 1, 2, 2)
    sampler = service.run_sampler(create_layout(shard_count=3), shards, 1)
    asyncio.run(run_until(sampler, lambda: len(shards.outcomes) == 4))
    assert shards.outcomes == {
        str(index): CommitCounts(str(index), COUNTS, submitted_us=build_claim().submitted_us) for index in range(4)
    }


def test_claims_are_renewed_and_one_user_holds_no_more_long_jobs_than_the_cores():
    shards, pool = FakeShards(), FakeProcesses()
    pool.endless_ids = {shards.add_job(index % 3, "heavy", 30) for index in range(12)}
    serve_until(shards, pool, lambda: pool.run_count == 2 and shards.renewal_count >= 20)
    assert (len(shards.held_ids), pool.run_count, shards.outcomes) == (2, 2, {})


@pytest.mark.parametrize(
    ("user_count", "cost_s", "has_deadline"), [(1, 30, False), (1, 30, True), (1, 0.01, False), (9, 30, False)]
)
def test_endless_jobs_delay_no_job_of_another_user_on_one_core(user_count, cost_s, has_deadline):
    shards, pool = FakeShards(), FakeProcesses()
    pool.endless_ids = {
        shards.add_job(index % 3, f"heavy-{index % user_count}", cost_s, has_deadline) for index in range(200)
    }
    light_jobs = [(0.001, False), (30, True), *([(30, False)] if user_count == 1 else [])]
    serve_until(
        shards,
        pool,
        lambda: pool.run_count and [shards.add_job(0, "light", *job) for job in light_jobs],
        lambda: len(shards.outcomes) == len(light_jobs),
        core_count=1,
    )
    assert pool.max_running_count == 1


def test_job_beside_a_long_one_gets_a_process_that_ends_when_idle(monkeypatch):
    monkeypatch.setattr(time_sharing, "SPARE_IDLE_TIMEOUT_S", 0.02)
    shards, pool = FakeShards(), FakeProcesses()
    pool.endless_ids = {shards.add_job(0, "heavy", 30)}
    predicates = (
        lambda: len(pool.processes) == pool.run_count == 1 and shards.add_job(0),
        lambda: shards.outcomes and len(pool.processes) == 1,
        lambda: not pool.endless_ids.clear(),
        lambda: len(shards.outcomes) == 2,
    )
    serve_until(shards, pool, *predicates, core_count=1)
    assert (list(shards.outcomes), pool.start_count) == (["1", "0"], 2)


def test_short_jobs_of_one_user_start_no_further_process():
    shards, pool = FakeShards(*[0, 1, 2] * 10), FakeProcesses()
    serve_until(shards, pool, lambda: len(shards.outcomes) == 30)
    assert pool.start_count == 2


def test_job_that_exceeds_its_time_limit_fails_the_program(monkeypatch):
    monkeypatch.setattr(time_sharing, "JOB_TIMEOUT_S", 0.01)
    shards, pool = FakeShards(), FakeProcesses()
    pool.endless_ids = {shards.add_job(0, "heavy", 30)}
    serve_until(shards, pool, lambda: shards.outcomes)
    assert shards.outcomes == {
        "0": FailProgram(
            "0", "sampling failed: the job exceeded its time limit of 0.01 s", submitted_us=build_claim().submitted_us
        )
    }


def test_job_is_aborted_when_its_counts_are_no_longer_needed():
    shards, pool = FakeShards(0), FakeProcesses()
    shards.cancelled_ids = pool.endless_ids = {"0"}
    shards.errors[RenewSamplingClaim].append(UnavailableError("no leader"))
    serve_until(shards, pool, lambda: pool.run_count == 1 and not pool.list_running_ids())
    assert (shards.renewal_count, shards.outcomes) == (1, {})


def test_unavailable_shard_and_crashed_process_are_retried():
    shards, pool = FakeShards(1), FakeProcesses(*[ChildExitedError("exited with status -9")] * 2)
    for request_type in (ClaimSamplingJob, CommitCounts):
        shards.errors[request_type].extend([UnavailableError("no leader")] * 3)
    serve_until(shards, pool, lambda: shards.outcomes)
    assert shards.outcomes == {"0": CommitCounts("0", COUNTS, submitted_us=build_claim().submitted_us)}
    assert pool.run_count == 3


@pytest.mark.parametrize("errors", [[ChildExitedError("exited with status -11")] * 3, [QleaseError("no method fits")]])
def test_repeated_crash_or_deterministic_error_fails_the_program(errors):
    shards, pool = FakeShards(0), FakeProcesses(*errors)
    serve_until(shards, pool, lambda: shards.outcomes)
    assert shards.outcomes == {
        "0": FailProgram("0", f"sampling failed: {errors[0]}", submitted_us=build_claim().submitted_us)
    }
    assert pool.run_count == len(errors)


@pytest.mark.parametrize("coordinator_count", [1, 3, 5, 7])
@pytest.mark.parametrize("sampler_count", [1, 2, 9])
def test_every_shard_has_samplers_on_a_majority_of_coordinators(coordinator_count, sampler_count):
    for shard_count in range(1, 70):
        layout = create_layout(
            coordinator_count=coordinator_count, sampler_count=sampler_count, shard_count=shard_count
        )
        coordinators = defaultdict(set)
        for sampler in layout.list_samplers():
            shards = service.assign_shards(layout, sampler)
            assert len(set(shards)) == len(shards) <= max(8, 4 * shard_count // len(layout.list_samplers()) + 1)
            for shard in shards:
                coordinators[shard].add(get_coordinator(sampler))
        expected_count = min(coordinator_count, max(3, coordinator_count // 2 + 1))
        assert all(len(coordinators[shard]) >= expected_count for shard in range(shard_count))


def test_pause_does_not_count_toward_a_jobs_time_limit(monkeypatch):
    async def run_scenario():
        processes = FakeProcesses()
        pool, job = (
            time_sharing.TimeSharingPool(lambda: FakeProcess(processes), 1),
            time_sharing.SharedJob("a", 1, 1, 0),
        )
        loop = asyncio.get_running_loop()
        monkeypatch.setattr(FakeProcess, "run", lambda *_: asyncio.Event().wait())
        task = asyncio.create_task(pool.run(job, b""))
        while job.process is None:
            await asyncio.sleep(0)
        read_time = loop.time
        monkeypatch.setattr(loop, "time", lambda: read_time() + time_sharing.JOB_TIMEOUT_S + 5)
        await asyncio.sleep(2 * time_sharing.SLICE_S)
        assert job.served_s > 0 and not task.done()
        task.cancel()

    asyncio.run(run_scenario())


def test_expected_wait_follows_the_held_and_the_finished_short_jobs():
    limits, claim = ClaimLimits(1), HeldClaim("user", "short", 0.001, 0.0, math.inf, claimed_s=10.0)
    idle_wait_s = limits.estimate_wait_s(10.0)
    limits.add_claim(claim)
    assert limits.estimate_wait_s(10.0) == 2 * idle_wait_s
    assert limits.estimate_wait_s(12.0) == 4.0
    limits.remove_claim(claim, 12.0)
    assert 0.5 < limits.estimate_wait_s(13.0) < 2.0
