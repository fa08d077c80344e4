"""Quotas, fair share, idempotency keys and refusals keep their meaning when each region has its own scheduler."""

from collections import Counter
from functools import partial
from itertools import pairwise
from types import NoneType

import pytest
from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import AuthenticationError, OverloadedError, ProgramRefusedError
from qlease.model.program import derive_program_id
from qlease.model.testbed import BUILT_IN_TESTBEDS, ProcessorOverride
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import AdmitBatch, AdmitProgram, BatchMember, RenewAdmissions, SetDrained
from qlease.protocol.ledger_api import PlaceProgram
from qlease.protocol.scheduler_choice import SchedulerChooser, find_home_region
from qlease.verify.simulated_cluster import build_layout
from qlease.verify.simulation.gateway import SimulatedGateway
from tests.catalog.regions import RegionalCluster, build_program
from tests.scheduler.demands import build_demand


def admit_program(cluster, region, program_id="0a", processors=(0, 1), user="ada", **fields):
    demand = compile_submission(build_program(processors, pinned=False), cluster.testbed).demand
    request = AdmitProgram(program_id, user, demand, **fields)
    return cluster.call(cluster.layout.rank_schedulers(region), request, PlaceProgram | None)


def admit_batch(cluster, region, demand, count):
    members = [BatchMember(f"b{index}", 0, 0) for index in range(count)]
    return cluster.call(
        cluster.layout.rank_schedulers(region), AdmitBatch(members, "ada", [demand]), list[PlaceProgram]
    )


def test_regions_get_equal_shares_of_the_programs_and_each_shard_reaches_few_regions():
    layout = build_layout(BUILT_IN_TESTBEDS["large"], 13, True, 4, shard_count=7, has_regional_schedulers=True)
    program_ids = [derive_program_id("ada", str(key)) for key in range(8000)]
    choices = Counter((layout.get_shard(key), find_home_region(layout, key, build_demand())) for key in program_ids)
    assert max(Counter(shard for shard, _ in choices).values()) == 2
    for region, processor_count in Counter(layout.processor_regions).items():
        count = sum(count for (_, other), count in choices.items() if other == region)
        assert count / len(program_ids) == pytest.approx(processor_count / len(layout.processor_regions), rel=0.07)


def test_simultaneous_submissions_to_all_regions_fill_a_quota_exactly():
    cluster = RegionalCluster(3)
    cluster.create_user("ada", max_active_programs=2)
    jobs = [cluster.submit(build_program((first, first + 1), 3, 1), "ada") for first in (0, 3, 6) * 2]
    cluster.finish_programs()
    assert Counter(job.refusal and job.refusal.resource for job in jobs) == {None: 2, "quota": 4}


def test_user_who_has_seen_a_program_finish_is_admitted_by_another_region_at_once():
    cluster = RegionalCluster()
    cluster.create_user("ada", max_active_programs=1)
    for first in (0, 3, 0, 3, 2, 0):
        job = cluster.submit(build_program((first, first + 1)), "ada")
        assert cluster.simulator.wait_until(lambda job=job: job.is_done, 5 * SECOND)
        assert job.refusal is None


def test_batch_beyond_the_quota_leaves_no_program_in_any_table():
    cluster = RegionalCluster()
    cluster.create_user("ada", max_active_programs=3)
    admit_program(cluster, 0)
    with pytest.raises(OverloadedError, match="quota"):
        admit_batch(cluster, 1, build_demand(qubit_count=1), 3)
    assert (list(cluster.get_state().programs), cluster.get_dispatcher(1).table.programs) == (["0a"], {})
    assert len(admit_batch(cluster, 1, build_demand(qubit_count=1), 2)) == 2


def test_batch_with_a_deadline_goes_to_the_only_region_that_fits_it():
    cluster = RegionalCluster(3, overrides=(ProcessorOverride(3, data_qubits=99), ProcessorOverride(4, data_qubits=99)))
    demand, home_regions = build_demand(remote_count=1, qubit_count=9, deadline_s=60.0), set()

    async def call_scheduler(request):
        call = partial(cluster.client.call, request=request, response_type=list[PlaceProgram])
        responses.append(await SchedulerChooser(float).call_scheduler(call, cluster.layout, request))

    for program_id in ("0000", "8000", "f000"):
        responses, members = [], [BatchMember(f"{program_id}0{index}", 0, 0) for index in range(2)]
        home_regions.add(find_home_region(cluster.layout, members[0].program_id, demand))
        cluster.client.start_task(call_scheduler(AdmitBatch(members, "ada", [demand])))
        cluster.run_for(0.5)
        assert set(responses[0][0].placement.processors) == {3, 4}
    assert home_regions == {0, 1, 2}


def test_one_id_is_admitted_by_only_one_region():
    cluster = RegionalCluster()
    placement = admit_program(cluster, 0)
    assert (admit_program(cluster, 1), admit_program(cluster, 0)) == (None, placement)
    assert (cluster.get_state().programs["0a"].region, cluster.get_dispatcher(1).table.programs) == (0, {})


def test_revoked_token_admits_nothing():
    cluster = RegionalCluster()
    with pytest.raises(AuthenticationError):
        admit_program(cluster, 0, caller_token_hash=b"revoked")
    assert cluster.get_state().programs == cluster.get_dispatcher(0).table.programs == {}


def test_admission_lapses_unless_it_is_renewed():
    cluster = RegionalCluster()
    admit_program(cluster, 0, "0a")
    admit_program(cluster, 1, "0b")
    for _ in range(6):
        cluster.run_for(1)
        cluster.call(cluster.groups[0], RenewAdmissions(["0b"]), NoneType)
    assert list(cluster.get_state().programs) == ["0b"]


def test_usage_in_one_region_orders_the_queue_of_another():
    cluster = RegionalCluster()
    cluster.submit(build_program((0, 1), 4), "heavy")
    cluster.run_for(7)
    cluster.submit_now(build_program((3, 4), 1), "other")
    heavy, light = (cluster.submit_now(build_program((3, 4), 0.5), user) for user in ("heavy", "light"))
    cluster.finish_programs()
    assert light.status.finished_at < heavy.status.finished_at


def test_full_region_leaves_an_unpinned_program_to_another_and_refuses_a_pinned_one():
    cluster = RegionalCluster(max_running_programs=2, max_queued_programs=0, create_gateway=SimulatedGateway)
    cluster.submit_now(build_program((0, 1), 20, 1), "other")
    for _ in range(6):
        job = cluster.submit_now(build_program((0, 1), 0.2, 1, pinned=False))
        assert job.refusal is None and min(job.status.processors) >= 3
        cluster.run_for(1)
    assert cluster.submit_now(build_program((0, 1), 1, 1)).refusal.resource == "queue"


def test_queue_of_one_region_is_shared_with_the_idle_ones():
    cluster = RegionalCluster(3)
    cluster.submit_now(build_program((0, 1), 30), "ada")
    demand = compile_submission(program := build_program((0, 1), 1, pinned=False), cluster.testbed).demand
    for index in range(1, 10):
        request = AdmitProgram(derive_program_id("ada", str(index)), "ada", demand)
        cluster.call(cluster.layout.rank_schedulers(0), request, PlaceProgram | None)
    jobs = [cluster.submit(program, "ada") for _ in range(9)]
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 8 * SECOND)
    assert {min(job.status.processors) // 3 for job in jobs} >= {1, 2}


def test_sequential_batch_is_not_shared_with_idle_regions():
    cluster = RegionalCluster(3)
    program = compile_submission(build_program((0, 1), 0.5, 1, pinned=False), cluster.testbed)
    program = replace(program, demand=replace(program.demand, sequential_batch_id=derive_program_id("ada", "batch")))
    jobs = [cluster.submit(program, "ada") for _ in range(8)]
    cluster.finish_programs()
    statuses = sorted((job.status for job in jobs), key=lambda status: status.started_at)
    assert all(later.started_at >= earlier.operations_finished_at for earlier, later in pairwise(statuses))
    assert len({status.processors for status in statuses}) == 1


def test_unpinned_programs_leave_a_region_that_is_drained():
    cluster = RegionalCluster()
    jobs = [cluster.submit_now(build_program((0, 1), 2, 1, pinned=False)) for _ in range(4)]
    assert {min(job.status.processors) // 3 for job in jobs} == {0, 1}
    cluster.call(cluster.groups[0], SetDrained(True, processor=1), NoneType)
    cluster.call(cluster.groups[0], SetDrained(True, processor=2), NoneType)
    jobs += [cluster.submit_now(build_program((0, 1), 0, 1, pinned=False)) for _ in range(4)]
    cluster.finish_programs()
    assert {min(job.status.processors) // 3 for job in jobs} == {1}


@pytest.mark.parametrize("deadline_s", [0.01, 100.0])
def test_batch_with_a_deadline_across_regions_is_refused_with_the_remedy(deadline_s):
    with pytest.raises(ProgramRefusedError, match=r"must fit one region.*one by one"):
        admit_batch(RegionalCluster(), 0, build_demand(pinned=(2, 3), qubit_count=1, deadline_s=deadline_s), 2)


def test_cluster_status_counts_a_program_across_regions_once():
    cluster = RegionalCluster()
    for processors in [(2, 3), (2, 3), (0, 1)]:
        cluster.submit_now(build_program(processors, 10))
    cluster.run_for(3)
    status = cluster.get_cluster_status()
    assert [(user.name, user.running_count, user.queued_count) for user in status.users] == [("ada", 2, 1)]
    assert [item.used_data_qubit_count for item in status.processors] == [4, 4, 4, 4, 0, 0]
    assert [link.planned_load > 0 for link in status.links] == [True, False, True, False, False]
