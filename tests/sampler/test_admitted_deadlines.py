"""The real admission and a sampler node with one core, in virtual time. Each job takes exactly its estimated cost."""

import asyncio
import contextlib
import functools
import random
from typing import NamedTuple
from unittest import mock

import msgspec
import pytest

from qlease.ledger.finality import SAMPLER_TAKEOVER_NS
from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.time_units import SECOND
from qlease.protocol.ledger_api import SamplingClaim
from qlease.sampler.service import node as service
from qlease.sampler.service.job_source import encode_outputs
from qlease.scheduler.performance.route_model import RouteModel
from tests.expected_failures import expect_failure
from tests.sampler.test_service import COUNTS, FakeProcess, FakeProcesses, FakeShards, build_claim, create_layout
from tests.scheduler.demands import build_demand
from tests.scheduler.test_admission import Scheduler

STEP_S = 0.005
FAILOVER_S = 0.5


class Program(NamedTuple):
    """`remote_count` sequential remote operations decide its time on the testbed."""

    user: str
    cost_s: float
    deadline_s: float | None = None
    remote_count: int = 1


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self._time_s = 0.0
        self._selector.select = self._advance_time

    def time(self):
        return self._time_s

    def _advance_time(self, timeout_s):
        self._time_s += timeout_s
        return []


class TimedShards(FakeShards):
    """All programs are submitted at time 0."""

    def __init__(self):
        super().__init__()
        self.programs = {}
        claims, find_entry = self.claims[0], self.claims[0].find_entry
        claims.find_entry = lambda accepted, _: find_entry(accepted, round(read_time_s() * SECOND))
        claims.renew_claim = lambda program_id, _: type(claims).renew_claim(claims, program_id, 10**6 * SECOND)

    def add_program(self, program):
        program_id = self.add_job(0, program.user, program.cost_s, program.deadline_s is not None)
        self.programs[program_id] = program
        if program.deadline_s is not None:
            self.claims[0]._entries[program_id].sampling_time_s = program.deadline_s
        return program_id

    async def call(self, *arguments):
        response = await super().call(*arguments)
        if isinstance(response, SamplingClaim) and (deadline_s := self.programs[response.program_id].deadline_s):
            return msgspec.structs.replace(response, remaining_s=deadline_s - read_time_s())
        return response


class TimedProcess(FakeProcess):
    def __init__(self, shards, core_share):
        super().__init__(FakeProcesses())
        self._shards, self._core_share = shards, core_share

    async def run(self, payload, timeout_s):
        remaining_s = self._shards.programs[msgspec.msgpack.decode(payload)["program_id"]].cost_s
        while remaining_s > 0:
            await asyncio.sleep(STEP_S)
            remaining_s -= STEP_S * self._core_share * (not self.is_stopped)
        return encode_outputs(COUNTS)


def read_time_s():
    return asyncio.get_running_loop().time()


def run_programs(programs, core_share=1.0, failure_time_s=None):
    """Submit `programs` in order. Return, by index, the end time of each that is admitted with a deadline.

    The sampler fails at `failure_time_s`, and a second one takes its programs when their claims lapse.
    """
    failover_ns = round(FAILOVER_S * SECOND) if failure_time_s else 0
    with mock.patch("tests.scheduler.demands.RouteModel", functools.partial(RouteModel, failover_ns=failover_ns)):
        scheduler, ready_times_s = Scheduler(), {}
    for index, (user, cost_s, deadline_s, count) in enumerate(programs):
        demand = build_demand(
            remote_count=count, depth=count, qubit_count=1, sampling_cost_s=cost_s, deadline_s=deadline_s
        )
        try:
            ready_times_s[index] = scheduler.admit_program(user, demand).remaining_s
        except (OverloadedError, ProgramRefusedError):
            continue
        finally:
            scheduler.time_s = 0.0

    async def run_program(shards, index):
        await asyncio.sleep(ready_times_s[index])
        program_id = shards.add_program(programs[index])
        while programs[index].deadline_s and program_id not in shards.outcomes:
            await asyncio.sleep(4 * STEP_S)
        return index, read_time_s()

    async def run_samplers(shards):
        arguments = create_layout(shard_count=1), shards, 1, functools.partial(TimedProcess, shards, core_share)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(service.run_sampler(*arguments), failure_time_s)
        await asyncio.sleep(FAILOVER_S - SAMPLER_TAKEOVER_NS / SECOND)
        for program_id in sorted(shards.held_ids - shards.outcomes.keys()):
            shards.claims[0].release_claim(program_id)
        await service.run_sampler(*arguments)

    async def run_all():
        shards = TimedShards()
        async with asyncio.timeout(1000), asyncio.TaskGroup() as tasks:
            task = tasks.create_task(run_samplers(shards))
            end_times_s = await asyncio.gather(*(run_program(shards, index) for index in ready_times_s))
            task.cancel()
        return {index: time_s for index, time_s in end_times_s if programs[index].deadline_s}

    build_claim()
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(run_all())


def list_late_programs(programs, end_times_s):
    return [(programs[index], time_s) for index, time_s in end_times_s.items() if time_s > programs[index].deadline_s]


LATER_PROGRAMS = {
    "earlier deadline": [Program("other", 2.6, 5.4)],
    "sequence of earlier deadlines": [Program(f"user-{index}", 0.5, 1.5 + 0.7 * index) for index in range(6)],
    "own distant deadlines": [Program("first", 5, 100)] * 2,
    "others' distant deadlines": [Program(f"user-{index}", 2, 100) for index in range(6)],
    "short jobs": [Program(f"user-{index % 10}", 0.2) for index in range(60)],
    "long jobs": [Program(f"user-{index}", 10) for index in range(3)],
}


@pytest.mark.parametrize("name", LATER_PROGRAMS)
def test_deadline_is_met_although_later_programs_reach_the_sampler_first(name):
    programs = [Program("first", 3, 5.5, remote_count=40), *LATER_PROGRAMS[name]]
    end_times_s = run_programs(programs)
    assert 0 in end_times_s
    assert list_late_programs(programs, end_times_s) == []


def test_small_deadline_is_admitted_and_met_while_a_large_one_is_sampled():
    programs = [Program("large", 15, 20.7), Program("small", 0.01, 2, remote_count=40)]
    end_times_s = run_programs(programs)
    assert (len(end_times_s), list_late_programs(programs, end_times_s)) == (2, [])


def test_job_that_is_not_urgent_keeps_a_share_beside_urgent_ones():
    end_times_s = run_programs([Program("urgent", 15, 21), Program("distant", 1, 1000)])
    assert end_times_s[1] < 6


@expect_failure("admission assumes that a sampler has a whole core", "assert list_late_programs(")
def test_tight_deadline_is_met_by_a_sampler_that_shares_its_core():
    programs = [Program("first", 3, 5.5, remote_count=40)]
    assert list_late_programs(programs, run_programs(programs, core_share=0.5)) == []


@pytest.mark.parametrize(("count", "deadline_s", "failure_time_s"), [(2, 4.8, 2.1), (4, 7.5, 3.7)])
def test_deadlines_are_met_if_a_sampler_fails_with_several_unfinished_jobs(count, deadline_s, failure_time_s):
    # Each program preempts the previous one shortly before its end.
    programs = [Program(f"user-{index}", 1, deadline_s - 0.1 * index, max(1, 75 * index)) for index in range(count)]
    programs += [Program(f"other-{index}", 10) for index in range(3)]
    end_times_s = run_programs(programs, failure_time_s=failure_time_s)
    assert 0 in end_times_s
    assert list_late_programs(programs, end_times_s) == []


@pytest.mark.parametrize("seed", range(10))
def test_admitted_deadlines_of_a_random_mix_are_met(seed):
    generator, programs = random.Random(seed), []
    for _ in range(40):
        deadline_s = generator.choice([None, generator.uniform(1, 6), generator.uniform(1, 20)])
        cost_s = generator.choice([0.02, 0.2, 1, 3])
        programs.append(Program(f"user-{generator.randrange(6)}", cost_s, deadline_s, generator.randint(1, 100)))
    end_times_s = run_programs(programs)
    assert len(end_times_s) >= 5
    assert list_late_programs(programs, end_times_s) == []


def test_distant_deadlines_do_not_starve_a_short_job_of_their_user():
    async def measure_wait_s():
        shards = TimedShards()
        create_process = functools.partial(TimedProcess, shards, 1.0)
        async with asyncio.timeout(100), asyncio.TaskGroup() as tasks:
            task = tasks.create_task(service.run_sampler(create_layout(shard_count=1), shards, 1, create_process))
            for _ in range(12):
                shards.add_program(Program("alice", 0.8, 86_400))
            await asyncio.sleep(1)
            program_id = shards.add_program(Program("alice", 0.01))
            while program_id not in shards.outcomes:
                await asyncio.sleep(STEP_S)
            task.cancel()
        return read_time_s() - 1

    build_claim()
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        assert runner.run(measure_wait_s()) < 0.5
