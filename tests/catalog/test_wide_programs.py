"""No step of a scheduler, and no takeover, takes time in proportion to all edges of a batch or all processor pairs."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from qlease.catalog.planning.tasks import TaskQueue
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import RunOptions
from qlease.model.steps import run_steps
from qlease.model.testbed import BUILT_IN_TESTBEDS, TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import AdmitBatch, BatchMember
from qlease.protocol.ledger_api import PlaceProgram
from qlease.scheduler.admission import decision
from qlease.scheduler.performance.footprint import FootprintBuilder
from qlease.scheduler.performance.load import Load
from qlease.scheduler.placement import region
from qlease.scheduler.placement.approximation import approximate_placement
from qlease.scheduler.placement.load_aware import LoadAwarePolicy
from qlease.scheduler.placement.planner import plan_on_idle_network, plan_program
from tests.catalog.harness import CatalogCluster
from tests.scheduler.demands import build_demand, build_network, list_chain_edges, list_complete_edges

WIDE = build_demand(list_complete_edges(40), remote_count=780, qubit_count=1)


def record_calls(monkeypatch, owner, name, calls):
    function = getattr(owner, name)

    def record_call(*arguments, **options):
        calls.append(name)
        return function(*arguments, **options)

    monkeypatch.setattr(owner, name, record_call)


def test_each_step_decodes_or_compares_one_circuit_of_a_wide_batch(monkeypatch):
    cluster, calls, count = CatalogCluster(BUILT_IN_TESTBEDS["reference"]), [], 24
    demands = [replace(WIDE, gate_depth=index) for index in range(count)]
    record_calls(monkeypatch, TaskQueue, "run_step", calls)
    record_calls(monkeypatch, decision, "get_placement_key", calls)
    record_calls(monkeypatch, msgspec.msgpack, "decode", calls)
    members = [BatchMember(f"{index:024x}", index, 0) for index in range(count)]
    assert cluster.call(AdmitBatch(members, "ada", demands), list[PlaceProgram])
    steps = " ".join(calls).split("run_step")
    for name in ("decode", "get_placement_key"):
        assert sum(step.split() == [name] for step in steps) >= count - 1


def test_new_leader_admits_a_program_before_it_has_measured_a_wide_placement(monkeypatch):
    def find_leader():
        nodes = filter(None, map(cluster.simulator.get_node, cluster.replicas))
        return next(node for node in nodes if node.leader)

    def get_footprint():
        return find_leader().leader.scheduler.reconciler.table.programs[program.id].plan.footprint

    def record_edge_count(*arguments):
        edge_counts.append(len(calls))
        return admit_program(*arguments)

    cluster, calls, edge_counts = CatalogCluster(BUILT_IN_TESTBEDS["reference"]), [], []
    program, admit_program = cluster.submit_program(WIDE), decision.Admission.admit_program
    measured = get_footprint()
    record_calls(monkeypatch, FootprintBuilder, "add_edge", calls)
    monkeypatch.setattr(decision.Admission, "admit_program", record_edge_count)
    for name in cluster.replicas:
        # Each step of a scheduler then takes time.
        host = cluster.simulator.hosts[name]
        host.costs = host.costs._replace(clock_read_ns=SECOND // 10_000)
    cluster.crash_replica(find_leader().environment.name)
    cluster.admit_program(user="other")
    assert edge_counts[0] < len(WIDE.edges)
    cluster.run_for(1)
    assert not get_footprint().is_approximate and np.allclose(get_footprint().work_s, measured.work_s)
    find_leader().leader.scheduler.reconciler.dispatcher.validate_state()
    assert program.order_count == 1


def test_approximate_plan_has_the_same_devices_and_no_less_work():
    network = build_network()
    plan = run_steps(plan_on_idle_network(LoadAwarePolicy(), network, WIDE))
    exact, approximate = plan.footprint, approximate_placement(network, WIDE, plan.placement).footprint
    assert (approximate.resources.tolist(), approximate.makes_bookings) == (exact.resources.tolist(), True)
    assert 1 <= approximate.link_work_s / exact.link_work_s < 3


@pytest.mark.parametrize("closes_ring", [False, True])
def test_search_in_blocks_of_rows_finds_the_same_placement(monkeypatch, closes_ring):
    def list_steps():
        network = build_network(TestbedSpec(processor_count=144, links=build_grid_links(12, 12)))
        plans, demand = [], build_demand([*list_chain_edges(100), *[(0, 99)] * closes_ring], qubit_count=1)

        def store_plan():
            plans.append(
                (yield from plan_program(LoadAwarePolicy(), network, demand, Load(network), network.data_qubits))
            )

        return len(list(store_plan())), plans[0].placement

    step_count, placement = list_steps()
    monkeypatch.setattr(region, "_CELLS_PER_STEP", 1000)
    block_step_count, block_placement = list_steps()
    assert block_placement == placement and block_step_count > step_count + 200


def test_search_after_an_unusable_route_runs_in_blocks_of_rows(monkeypatch):
    monkeypatch.setattr(region, "_CELLS_PER_STEP", 1000)
    network = build_network(TestbedSpec(processor_count=144, links=build_grid_links(12, 12)))
    demand = replace(build_demand(list_complete_edges(8), qubit_count=1), options=RunOptions(cutoff_ms=0.01))
    step_count = 0
    with pytest.raises(ProgramRefusedError, match="no usable route"):
        for _ in plan_program(LoadAwarePolicy(), network, demand, Load(network), network.data_qubits):
            step_count += 1
    assert step_count > 200
