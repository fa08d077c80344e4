from types import NoneType

import msgspec
import pytest

from qlease.catalog.planning.tasks import TaskQueue
from qlease.model.errors import OverloadedError
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import AdmitProgram, CheckAdmission, EstimateProgram, SetDrained
from qlease.protocol.estimates import AdmissionEstimate
from qlease.protocol.ledger_api import GetDemand, PlaceProgram
from tests.catalog.harness import CatalogCluster
from tests.scheduler.demands import build_demand, list_chain_edges


def test_created_program_starts_within_10_virtual_milliseconds_and_is_released():
    cluster = CatalogCluster()
    program = cluster.submit_program()
    assert program.order_count == 1 and len(program.placement.processors) == 2
    assert sum(processor.used_data_qubit_count for processor in cluster.get_status().processors) == 24
    cluster.finish_program(program)
    cluster.run_for(0.3)
    assert not any(processor.used_data_qubit_count for processor in cluster.get_status().processors)
    assert not any(cluster.simulator.get_node(name).state.programs for name in cluster.replicas)


def test_queued_program_starts_when_another_begins_sampling():
    cluster = CatalogCluster(max_running_programs=1)
    first, second = (cluster.submit_program(build_demand(sampling_cost_s=6.0)) for _ in range(2))
    assert second.order is None and cluster.get_status().queued_count == 1
    first.is_sampling = True
    cluster.run_for(0.6)
    status = cluster.get_status()
    assert second.placement is not None
    assert (status.sampling_count, status.running_count, status.sampler_backlog_s) == (1, 1, 2.0)


def test_repeated_admission_counts_once_and_lapses_without_a_program():
    cluster = CatalogCluster()
    program_id = cluster.admit_program()
    cluster.call(AdmitProgram(program_id, "user", build_demand()), PlaceProgram)
    assert cluster.get_status().running_count == 1
    cluster.run_for(4)
    assert cluster.get_status().running_count == 0


def test_placement_that_the_gateway_delivers_needs_no_further_request_even_after_a_failover():
    cluster, demand = CatalogCluster(), build_demand()
    program = cluster.create_program("0a", demand, order=cluster.call(AdmitProgram("0a", "user", demand), PlaceProgram))
    cluster.crash_replica(cluster.get_status().leader)
    cluster.run_for(5)
    assert program.placement is not None and cluster.get_status().running_count == 1
    assert cluster.request_counts[GetDemand] == cluster.request_counts[PlaceProgram] == 0


def test_placement_is_withheld_from_another_demand_with_the_same_id():
    cluster = CatalogCluster()
    cluster.call(AdmitProgram(cluster.admit_program(), "user", build_demand(list_chain_edges(3))), NoneType)


@pytest.mark.parametrize("is_admitted_again", [False, True])
def test_placement_of_a_lapsed_admission_is_replaced(is_admitted_again):
    cluster, demand = CatalogCluster(), build_demand()
    stale_order = cluster.call(AdmitProgram("0a", "user", demand), PlaceProgram)
    cluster.run_for(4)
    drained_processor = stale_order.placement.processors[0]
    cluster.call(SetDrained(True, processor=drained_processor))
    if is_admitted_again:
        cluster.call(AdmitProgram("0a", "user", demand), PlaceProgram)
    program = cluster.create_program("0a", demand, order=stale_order)
    cluster.run_for(0.05)
    assert drained_processor not in program.placement.processors
    assert cluster.get_status().running_count == 1


def test_admission_outlasts_an_outage_of_its_shard():
    cluster = CatalogCluster()
    cluster.admit_program()
    cluster.simulator.pause_node(cluster.shard_name, 5 * SECOND)
    cluster.run_for(6)
    assert cluster.get_status().running_count == 1
    cluster.run_for(3)
    assert cluster.get_status().running_count == 0


def test_unknown_program_is_adopted():
    cluster = CatalogCluster()
    program = cluster.create_program("0a", build_demand(pinned=(2, 3)))
    assert program.placement.processors == (2, 3)


def test_shard_demand_overrides_the_admitted_one():
    cluster = CatalogCluster()
    program = cluster.create_program(
        cluster.admit_program(build_demand(list_chain_edges(5))), build_demand(pinned=(2, 3))
    )
    assert program.placement.processors == (2, 3)
    assert sum(processor.program_count for processor in cluster.get_status().processors) == 2


def test_failover_keeps_placements_queue_and_drains():
    cluster = CatalogCluster(max_running_programs=2)
    cluster.call(SetDrained(True, processor=5))
    programs = [cluster.submit_program() for _ in range(3)]
    before = cluster.get_status()
    cluster.crash_replica(before.leader)
    cluster.run_for(5)
    after = cluster.get_status()
    assert after.leader != before.leader
    assert after.queued_count == 1
    # A processor has 3 links at 100 of 500 pairs/s. Each leader measures that over 1 s or more, to within one herald.
    slot_count = pytest.approx(3 * 100 / 500, rel=1 / 100)
    expected = [msgspec.structs.replace(item, occupied_slot_count=slot_count) for item in before.processors]
    assert before.processors == expected and after.processors == expected
    assert [program.order_count for program in programs] == [1, 1, 0]
    cluster.finish_program(programs[0])
    cluster.run_for(0.05)
    assert programs[2].placement is not None


def test_new_leader_reports_no_counters_before_it_has_heard_from_the_shard():
    cluster = CatalogCluster()
    before = cluster.get_status()
    cluster.crash_replica(before.leader)
    cluster.simulator.pause_node(cluster.shard_name, SECOND)
    assert cluster.get_status().counters["remote_operations"] > before.counters["remote_operations"]


def test_low_disk_refuses_and_is_reported_by_user():
    cluster = CatalogCluster()
    cluster.free_disk_bytes = 1 << 20
    cluster.run_for(0.6)
    for _ in range(2):
        with pytest.raises(OverloadedError, match=r"^disk: a coordinator has 1 MiB free"):
            cluster.call(CheckAdmission("ada"))
    status = cluster.get_status()
    assert [(refusal.user, refusal.resource, refusal.count) for refusal in status.recent_refusals] == [
        ("ada", "disk", 2)
    ]
    assert status.refusal_counts == {"disk": 2}


def test_low_disk_of_a_follower_refuses_until_that_follower_is_down(monkeypatch):
    cluster = CatalogCluster()
    follower = next(name for name in cluster.replicas if not cluster.simulator.get_node(name).replica.is_leader)
    monkeypatch.setattr(cluster.simulator.get_node(follower).storage, "get_free_bytes", lambda: 2 << 20)
    cluster.run_for(1)
    with pytest.raises(OverloadedError, match=r"^disk: a coordinator has 2 MiB free"):
        cluster.call(CheckAdmission("ada"))
    cluster.crash_replica(follower)
    cluster.run_for(1)
    cluster.call(CheckAdmission("ada"))


def test_estimate_describes_a_placement_and_admits_nothing():
    cluster = CatalogCluster()
    estimate = cluster.call(EstimateProgram(build_demand(pinned=(0, 2), depth=600)), AdmissionEstimate)
    assert (estimate.placement.processors, estimate.mean_hop_count, estimate.queue_wait_s) == ((0, 2), 2, 0)
    assert 600 * 0.010 < estimate.duration_s < 600 * 0.035
    assert estimate.costs.load_factor == 1
    assert cluster.get_status().running_count == 0


def test_status_reports_rates_and_keeps_counters_across_a_worker_restart():
    cluster = CatalogCluster()
    cluster.run_for(2)
    before = cluster.get_status()
    assert before.goodput == pytest.approx(1000, rel=0.01)
    assert [link.herald_rate for link in before.links] == pytest.approx([100] * 12, rel=0.03)
    assert before.added_latency_counts[0] == before.on_time_count > 0
    cluster.worker_fields[0] = {"incarnation": 2, "on_time_count": 0}
    cluster.run_for(1)
    assert cluster.get_status().on_time_count == pytest.approx(before.on_time_count + 300, abs=100)


def test_long_task_delays_a_short_one_by_a_bounded_number_of_steps():
    finished = []

    def run_task(name, step_count):
        yield from [None] * step_count
        finished.append(name)

    tasks = TaskQueue()
    for name, step_count in [("long", 1000), ("first", 2), ("second", 0)]:
        tasks.add_task(run_task(name, step_count))
    for _ in range(20):
        tasks.run_step()
    assert finished == ["first", "second"]
    while tasks:
        tasks.run_step()
    assert finished[-1] == "long"
