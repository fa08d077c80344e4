"""A batch of different circuits is admitted by all of them, whatever their order."""

import itertools
import re
from random import Random

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from qlease.model.errors import OverloadedError, ProgramRefusedError
from qlease.model.placement_check import describe_placement_defect
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.scheduler.admission import batch_planner
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.load_aware import LoadAwarePolicy
from qlease.scheduler.reservations.program import ScheduledProgram
from tests.scheduler.demands import build_demand, list_chain_edges, list_complete_edges
from tests.scheduler.steps import run_steps
from tests.scheduler.test_admission import SMALL, Scheduler
from tests.scheduler.test_batch_admission import admit_demands

TINY = build_demand(remote_count=1, qubit_count=1)
FULL = TestbedSpec(processor_count=4, links=build_grid_links(2, 2), data_qubits=12)


def set_deadline(deadline_s, *demands):
    return [replace(demand, deadline_s=deadline_s) for demand in demands]


def run_all_programs(scheduler):
    while running := scheduler.table.list_running():
        for program in running:
            assert describe_placement_defect(program.demand, program.plan.placement) is None
        scheduler.finish_programs(*running)
    assert not scheduler.table.programs


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("demands", "message"),
    [
        (set_deadline(3.0, TINY, build_demand(remote_count=8000)), "deadline_s = 3 cannot be met"),
        (set_deadline(4.0, TINY, replace(TINY, local_path_ns=12 * SECOND)), "deadline_s = 4 cannot be met"),
        (set_deadline(5.0, TINY, replace(TINY, sampling_cost_s=10.0)), "reserved for sampling"),
        (set_deadline(1000.0, TINY, replace(TINY, local_path_ns=1, qubit_counts=(1,) * 99)), "needs 99 processors"),
        ([TINY, build_demand(qubit_count=9999)], "9999 data qubits"),
    ],
    ids=["pairs", "delay", "sampling", "processors", "no deadline"],
)
def test_one_infeasible_circuit_refuses_the_batch_for_good(demands, message, step):
    scheduler = Scheduler(SMALL)
    with pytest.raises(ProgramRefusedError, match=message) as caught:
        admit_demands(scheduler, "ada", demands[::step])
    assert caught.value.http_status == 422 and not scheduler.table.programs
    assert caught.value.message.startswith("sources[1]: ") == (step == 1)


def test_circuits_that_each_fit_but_not_in_succession_are_refused():
    long = replace(build_demand(list_chain_edges(4), remote_count=3), local_path_ns=3 * SECOND)
    demands = set_deadline(12.0, TINY, long, replace(long, local_path_ns=4 * SECOND), replace(long, remote_depth=1))
    with pytest.raises(ProgramRefusedError, match="the 4 programs of the batch need"):
        admit_demands(Scheduler(FULL), "ada", demands)
    admit_demands(Scheduler(FULL), "ada", demands[:2])


def test_many_small_circuits_do_not_count_as_copies_of_a_large_one():
    scheduler = Scheduler(FULL)
    long = replace(build_demand(list_chain_edges(4), remote_count=3), local_path_ns=5 * SECOND)
    admit_demands(scheduler, "ada", set_deadline(20.0, long, *[TINY] * 30))
    run_all_programs(scheduler)


@pytest.mark.parametrize("pinned", [None, (0, 1, 3, 2)])
def test_successor_on_the_same_data_qubits_has_its_own_routes(pinned):
    scheduler, graphs = Scheduler(FULL), [[(0, 1), (0, 3)], [(0, 1), (1, 2)], [(0, 1), (1, 2), (2, 3)], [(2, 3)]]
    demands = [build_demand(edges, remote_count=30, qubit_count=(12,) * 4, pinned=pinned) for edges in graphs]
    programs = admit_demands(scheduler, "ada", set_deadline(30.0, *demands))
    assert set(programs[0].sequence) == set(programs)
    run_all_programs(scheduler)


def test_later_deadline_cannot_take_the_data_qubits_of_a_successor():
    scheduler, wide = Scheduler(FULL, max_running_programs=2), build_demand(list_chain_edges(4), remote_count=3)
    admit_demands(scheduler, "ada", set_deadline(60.0, replace(TINY, local_path_ns=SECOND), wide))
    with pytest.raises(OverloadedError, match="beside the programs with deadlines"):
        admit_demands(scheduler, "bob", set_deadline(50.0, TINY))


def test_successor_is_planned_again_when_its_processor_fails():
    scheduler = Scheduler(SMALL, max_running_programs=1)
    first, second = admit_demands(scheduler, "ada", set_deadline(60.0, TINY, build_demand(list_chain_edges(4))))
    failed = min(set(second.sequence_plan.placement.processors) - first.plan.placement.collect_processors())
    scheduler.dispatcher.set_network(Network(scheduler.network.model, {failed}), scheduler.time_s)
    scheduler.finish_programs(first)
    assert second.is_running and failed not in second.plan.placement.collect_processors()


def test_small_first_circuit_does_not_hide_a_long_reservation():
    scheduler = Scheduler(FULL)
    long = replace(build_demand(list_chain_edges(4), remote_count=3), local_path_ns=900 * SECOND)
    with pytest.raises(ProgramRefusedError, match=r"would reserve .* of the testbed"):
        admit_demands(scheduler, "ada", set_deadline(1900.0, TINY, long))


def test_program_table_rejects_the_plan_of_another_demand():
    scheduler = Scheduler(SMALL, max_running_programs=1)
    first, second = admit_demands(scheduler, "ada", [TINY, build_demand(list_chain_edges(3))])
    with pytest.raises(AssertionError, match="another demand's plan"):
        scheduler.table.set_plan(second, first.plan)


def admit_with_named_deadline(scheduler, demands):
    """Raise the deadline to what each refusal names, and return the programs."""
    deadline_s = 0.01
    for _ in range(4):
        try:
            return admit_demands(scheduler, "ada", set_deadline(deadline_s, *demands))
        except ProgramRefusedError as error:
            assert not isinstance(error, OverloadedError), error.message
            deadline_s = float(re.search(r"needs? ([0-9.]+) s", error.message)[1])
    raise AssertionError(f"deadline_s = {deadline_s} was refused")


@pytest.mark.parametrize("program_count", [1, 2, 5])
@pytest.mark.parametrize("remote_count", [10, 25, 60, 150])
def test_idle_testbed_admits_the_deadline_that_a_refusal_names(program_count, remote_count):
    scheduler = Scheduler(replace(FULL, success_probability=0.005))
    demand = build_demand(remote_count=remote_count, depth=remote_count, qubit_count=1, pinned=(0, 3))
    admit_with_named_deadline(scheduler, [demand] * program_count)


@pytest.mark.parametrize("batch_id", [UNSET, "1"])
@pytest.mark.parametrize("step", [1, -1])
def test_first_refusal_of_a_batch_names_a_deadline_that_is_admitted(batch_id, step):
    scheduler, counts = Scheduler(SMALL), range(50, 650, 50)[::step]
    demands = [replace(build_demand(remote_count=n, depth=n), sequential_batch_id=batch_id) for n in counts]
    with pytest.raises(ProgramRefusedError) as refusal:
        admit_demands(scheduler, "ada", set_deadline(0.01, *demands))
    deadline_s = float(re.search(r"needs? ([0-9.]+) s", refusal.value.message)[1])
    admit_demands(scheduler, "ada", set_deadline(deadline_s, *demands))


LONG = replace(build_demand(list_chain_edges(4), remote_count=3), local_path_ns=900 * SECOND)


@pytest.mark.parametrize(
    ("demands", "deadline_s"),
    [
        pytest.param([LONG], 0.01, id="share"),
        pytest.param([LONG], 1900.0, id="only-share"),
        pytest.param([TINY, LONG], 0.01, id="share-of-a-batch"),
        pytest.param([replace(TINY, sampling_cost_s=2.0)] * 40, 0.01, id="samplers"),
        pytest.param([replace(TINY, operation_count=20_000)] * 40, 0.01, id="leases"),
    ],
)
def test_named_deadline_is_within_every_limit_of_an_idle_cluster(demands, deadline_s):
    scheduler = Scheduler(FULL)
    with pytest.raises(ProgramRefusedError) as refusal:
        admit_demands(scheduler, "ada", set_deadline(deadline_s, *demands))
    deadline_s = float(re.search(r"needs? ([0-9.]+) s", refusal.value.message)[1])
    assert len(admit_demands(scheduler, "ada", set_deadline(deadline_s, *demands))) == len(demands)


@pytest.mark.parametrize("deadline_s", [None, 600.0])
def test_repeated_batch_has_all_members_in_the_table_if_one_ends_while_it_is_planned(deadline_s):
    scheduler = Scheduler(SMALL)
    demands = set_deadline(deadline_s, *(build_demand(list_chain_edges(count)) for count in (2, 3, 4, 5)))
    programs = admit_demands(scheduler, "ada", demands)
    scheduler.finish_programs(*programs[:2])
    repeats = [ScheduledProgram(item.id, "ada", item.demand, scheduler.time_s) for item in programs]
    steps = scheduler.admission.admit_program(*repeats)
    next(steps)
    scheduler.finish_programs(programs[2])
    run_steps(steps)
    assert scheduler.table.programs.keys() == {item.id for item in programs}
    scheduler.dispatcher.validate_state()


def list_similar_demands(count):
    demand = replace(build_demand(list_chain_edges(10), remote_count=9, qubit_count=1), local_path_ns=SECOND)
    return [replace(demand, operation_count=demand.operation_count + index) for index in range(count)]


def test_circuits_that_differ_by_local_gates_get_the_deadline_of_equal_ones():
    demands = list_similar_demands(48)
    equal, different = (admit_with_named_deadline(Scheduler(), items)[0] for items in (demands[-1:] * 48, demands))
    assert different.demand.deadline_s < 1.1 * equal.demand.deadline_s


def test_new_leader_measures_each_waiting_circuit_a_few_times(monkeypatch):
    def count_placement(network, demand, placement):
        measured.append(demand)
        return measure_placement(network, demand, placement)

    earlier, scheduler = Scheduler(max_running_programs=24), Scheduler(max_running_programs=24)
    for program in admit_demands(earlier, "ada", set_deadline(10.0, *list_similar_demands(48))):
        restored = ScheduledProgram(program.id, program.user, program.demand, program.admitted_at_s)
        restored.plan, restored.acknowledged_count = program.plan if program.is_running else None, 0
        scheduler.dispatcher.add_program(restored, program.state)
    measured, measure_placement = [], batch_planner.measure_placement
    monkeypatch.setattr(batch_planner, "measure_placement", count_placement)
    run_steps(scheduler.dispatcher.dispatch_programs(earlier.time_s))
    assert [len(program.sequence) for program in scheduler.table.programs.values()] == [2] * 48
    assert len(measured) <= 48
    run_all_programs(scheduler)


def test_circuits_on_the_same_parts_are_admitted_by_their_union(monkeypatch):
    def count_choice(policy, request):
        requests.append(request)
        return choose_processors(policy, request)

    random, scheduler, requests, choose_processors = Random(0), Scheduler(), [], LoadAwarePolicy.choose_processors
    monkeypatch.setattr(LoadAwarePolicy, "choose_processors", count_choice)
    demands = [build_demand(sorted(random.sample(list_complete_edges(6), 10)), qubit_count=(1,) * 6) for _ in range(40)]
    programs = [ScheduledProgram(str(index), "ada", demand, 0.0) for index, demand in enumerate(demands)]
    run_steps(scheduler.admission.admit_program(*programs))
    assert (len(requests), len(scheduler.table.programs)) == (2, 40)


def test_circuit_without_a_route_is_named_if_the_union_is_infeasible():
    scheduler, random = Scheduler(TestbedSpec(processor_count=7, links=tuple(list_chain_edges(6)))), Random(0)
    graphs = [*(sorted(random.sample(list_complete_edges(6), 10)) for _ in range(40)), [(0, 6)]]
    demands = [build_demand(edges, qubit_count=1, pinned=tuple(range(7))) for edges in graphs]
    with pytest.raises(ProgramRefusedError, match=r"sources\[40\]: no route joins processor 0 to processor 6"):
        admit_demands(scheduler, "ada", demands)


@pytest.mark.parametrize("times_ms", list(itertools.permutations([200, 300, 400])))
def test_successor_that_has_waited_does_not_reserve_the_data_qubits_of_its_sequence(times_ms):
    scheduler, demand = Scheduler(FULL), build_demand(remote_count=1, pinned=(0, 1), deadline_s=3600.0)
    demands = [replace(demand, local_path_ns=time_ms * MILLISECOND) for time_ms in (3000, *times_ms)]
    programs = admit_demands(scheduler, "ada", demands)
    scheduler.table.set_remaining_fraction(programs[0], 0.01)
    for _ in range(4):
        scheduler.finish_programs()
    run_all_programs(scheduler)


@pytest.mark.parametrize("program_count", [1, 3])
def test_idle_cluster_refuses_a_deadline_permanently_unless_its_network_is_slow(program_count):
    demands = [build_demand(remote_count=60, depth=60, pinned=(0, 1))] * program_count
    deadline_s = admit_with_named_deadline(Scheduler(), demands)[0].demand.deadline_s
    for round_trip_ms, error_type in ((8, ProgramRefusedError), (60, OverloadedError)):
        scheduler = Scheduler()
        round_trips = scheduler.dispatcher.network.model.round_trips
        round_trips.set_values(np.full(round_trips.values_ns.shape, round_trip_ms * SECOND // 1000))
        with pytest.raises(ProgramRefusedError) as refusal:
            admit_demands(scheduler, "ada", set_deadline(deadline_s, *demands))
        assert refusal.type is error_type, refusal.value.message
