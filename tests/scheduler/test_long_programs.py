"""Long programs yield data qubits to much shorter ones, and still finish within a bounded factor of their duration."""

from random import Random

import pytest

from qlease.model.catalog_api import Estimate, EstimateProgram
from qlease.model.node import SECOND
from qlease.model.program import Submission
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.scheduler.demands import build_line_spec
from tests.scheduler.test_admission import Scheduler
from tests.scheduler.test_deadline_guard import build_idle_demand, run_for

TICK_S = 0.25


def test_preempted_program_resumes_before_a_queued_long_one():
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    scheduler.admit_program("dan", build_idle_demand(10**6, (0,), 2))
    holder = scheduler.admit_program("ada", build_idle_demand(50, (0,), 9))
    queued = scheduler.admit_program("carol", build_idle_demand(36_000, (0,), 7))
    claimant = scheduler.admit_program("bob", build_idle_demand(1, (0,), 7))
    run_for(scheduler, 6)
    assert claimant.is_running and not queued.has_started
    scheduler.finish_programs(claimant)
    assert holder.is_running and not queued.has_started


@pytest.mark.parametrize(("elapsed_s", "is_preempted"), [(1, True), (90, False)])
def test_program_with_few_remaining_operations_yields_unless_its_duration_has_elapsed(elapsed_s, is_preempted):
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    scheduler.table.set_remaining_fraction(scheduler.admit_program("ada", build_idle_demand(100, (0,), 9)), 0.01)
    run_for(scheduler, elapsed_s)
    claimant = scheduler.admit_program("bob", build_idle_demand(0.01, (0,), 8))
    run_for(scheduler, 1)
    assert claimant.is_running == is_preempted


def run_random_workload(seed):
    """Return the largest slowdown of a long program after its first start, and the longest wait of a short one.

    A suspension discards the step in progress. Streams submit their next program before the previous one is removed.
    """
    random = Random(seed)
    scheduler = Scheduler(build_line_spec(3, data_qubits=16), max_running_programs=random.choice([5, 100]))

    def admit_program(user, duration_s):
        pinned = tuple(random.sample(range(3), random.randint(1, 3)))
        return scheduler.admit_program(user, build_idle_demand(duration_s, pinned, random.randint(1, 16)))

    steps_s = {
        admit_program(f"long-{index}", random.choice([60, 200])): random.choice([0.25, 1, 10]) for index in range(5)
    }
    streams = {f"short-{index}": None for index in range(random.randint(1, 4))}
    durations_s = random.choice([[0.01], [1], [0.01, 1, 10]])
    first_starts_s, slowdowns, max_wait_s, excluded = {}, [], 0.0, set()
    while steps_s:
        now_s, ended = scheduler.time_s, []
        assert now_s < 5000
        assert (scheduler.table.running_load.data_qubits <= 16).all()
        for program in scheduler.table.list_running():
            first_start_s = first_starts_s.setdefault(program, program.started_at_s)
            done_s, duration_s = now_s - program.started_at_s, program.demand.local_path_ns / 1e9
            if program in steps_s:
                program.acknowledged_count = program.start_acknowledged_count + int(done_s / steps_s[program])
                done_s = program.acknowledged_count * steps_s[program]
                scheduler.table.set_remaining_fraction(program, max(1 - done_s / duration_s, 0))
            else:
                max_wait_s = max(max_wait_s, first_start_s - program.admitted_at_s)
            if done_s >= duration_s:
                ended.append(program)
                if steps_s.pop(program, None) and program not in excluded:
                    slowdowns.append((now_s - first_start_s) / duration_s)
        for user, program in streams.items():
            if program is None or program in ended:
                streams[user] = admit_program(user, random.choice(durations_s))
        scheduler.finish_programs(*ended, elapsed_s=TICK_S)
        # Preemption by share can suspend one long program for the whole of another, with or without short ones.
        long_starts_s = {other.started_at_s for other in steps_s if other.is_running}
        excluded |= {
            p
            for p in steps_s
            if p.suspended_at_s in long_starts_s
            and not p.is_running
            and p.waiting_since_s == p.suspended_at_s
            and p.resume_at_s is None
        }
    return max(slowdowns), max_wait_s


@pytest.mark.parametrize("seed", range(8))
def test_long_programs_finish_within_a_bounded_factor_under_streams_of_short_ones(seed):
    assert run_random_workload(seed)[0] < 4


@pytest.mark.parametrize("duration_s", [0.01, 1])
def test_queued_programs_share_one_suspension(duration_s):
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    holder = scheduler.admit_program("ada", build_idle_demand(10_000, (0,), 16))
    programs = [scheduler.admit_program("bob", build_idle_demand(duration_s, (0,), 1)) for _ in range(6)]
    run_for(scheduler, 0.5 if duration_s < 1 else 5.25)
    assert all(program.is_running for program in programs) and holder.preemption_count == 1


def test_short_program_uses_the_data_qubits_of_a_long_one_that_cannot_resume():
    scheduler = Scheduler(build_line_spec(2, data_qubits=16))
    holder = scheduler.admit_program("ada", build_idle_demand(10_000, (0,), 16))
    claimant = scheduler.admit_program("bob", build_idle_demand(0.01, (0,), 9))
    run_for(scheduler, 0.5)
    holder.next_attempt_at_s = 100.0
    scheduler.finish_programs(claimant)
    assert scheduler.admit_program("carol", build_idle_demand(0.01, (0,), 1)).is_running


@pytest.mark.xfail(reason="queue_wait_s ignores preemption", raises=AssertionError, strict=True)
def test_estimated_queue_wait_allows_for_preemption():
    cluster = SimulatedCluster(build_layout(build_line_spec(2, data_qubits=16), coordinator_count=1))
    source = 'OPENQASM 3; include "stdgates.inc"; qubit[16] q; x q;' + "delay[60s] q[0];" * 50
    cluster.submit(Submission(source, (0,) * 16, pinned=True, shots=0), user="ada")
    cluster.run_until_done(SECOND)
    request = EstimateProgram(build_idle_demand(0.01, (0,), 1))
    assert cluster.call(cluster.groups[0], request, Estimate).queue_wait_s < 100
