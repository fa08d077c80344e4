"""Programs that need several regions' schedulers neither deadlock nor starve, and meet their deadlines."""

from random import Random
from types import NoneType

import pytest

from qlease.model.program import derive_program_id
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import SetDrained
from qlease.protocol.node import Kind
from qlease.verify.simulation.map_changes import SimulatedOperator
from tests.catalog.regions import RegionalCluster, build_program
from tests.verify.tight_deadlines import build_submission, submit_with_tightest_deadline


def test_programs_that_need_the_same_processors_in_any_order_all_finish():
    cluster, random = RegionalCluster(3), Random(1)
    for index in range(24):
        processors = random.sample([2, 3, 5, 6], random.randint(2, 4))
        cluster.submit(build_program(processors, 0.2), f"user-{index % 5}")
    assert len(cluster.finish_programs()) == 24


def test_next_region_finds_a_program_that_the_former_owner_of_its_id_has_created():
    """Otherwise its admission lapses, and no longer counts toward its user's quota."""
    cluster = RegionalCluster()
    simulator = cluster.simulator

    def drop_switch(_, destination, payload):
        is_dropped = payload[0] == Kind.MAP and destination in cluster.groups[1] and b"switching" in payload
        return None if is_dropped else payload

    simulator.interceptor = drop_switch
    SimulatedOperator(cluster).start_change(lambda _: {"shard_count": 2})
    assert simulator.wait_until(lambda: cluster.layout.shard_count == 2, 10 * SECOND)
    user = next(user for user in map(str, range(100)) if cluster.layout.get_shard(derive_program_id(user, "0")))
    job = cluster.submit_now(build_program([2, 3]), user)
    simulator.interceptor = None
    assert cluster.run_until_done(2 * SECOND) and (job.shard, job.status.state) == (0, "completed")


def test_unpinned_program_that_fits_no_region_runs_across_them():
    cluster = RegionalCluster()
    jobs = [cluster.submit(build_program(range(5), 0.2, pinned=False)) for _ in range(4)]
    cluster.finish_programs()
    assert [len(job.status.processors) for job in jobs] == [5] * 4


@pytest.mark.parametrize("duration_s", [0, 0.5], ids=["short", "long"])
def test_streams_of_programs_in_both_regions_do_not_starve_one_that_needs_all_data_qubits(duration_s):
    cluster = RegionalCluster()
    for index in range(150):
        for first in (1, 3):
            program = build_program((first, first + 1), duration_s, 1)
            cluster.submit(program, f"user-{index % 9}", at_ns=cluster.time_ns + index * SECOND // 5)
    cluster.run_for(2)
    job = cluster.submit(build_program((2, 3), 1), "wide")
    assert cluster.simulator.wait_until(lambda: job.is_done, 20 * SECOND)
    assert job.status.state == "completed"


@pytest.mark.parametrize("first", [1, 3], ids=["in a holding region", "in the owning region"])
def test_short_program_preempts_a_long_one_across_regions(first):
    cluster = RegionalCluster()
    long_job = cluster.submit_now(build_program((2, 3), 5), "heavy")
    cluster.run_for(1)
    cluster.submit(build_program((first, first + 1)), "light")
    assert cluster.finish_programs()[1] < 1
    assert long_job.status.rollback_count == 1


def test_short_program_passes_one_that_holds_its_region_and_waits_for_the_next():
    cluster = RegionalCluster()
    cluster.submit_now(build_program((3, 4), 8), "heavy")
    cluster.submit_now(build_program((2, 3), 8), "heavy")
    cluster.run_for(1)
    cluster.submit(build_program((1, 2)), "light")
    assert cluster.finish_programs()[2] < 1


def test_cancelled_program_releases_the_regions_that_it_holds():
    cluster = RegionalCluster()
    cluster.submit_now(build_program((3, 4), 20))
    waiting = cluster.submit_now(build_program((2, 3), 1))
    cluster.run_for(0.5)
    assert cluster.get_dispatcher(0).table.running_count == 1
    cluster.cancel(waiting)
    cluster.run_for(0.5)
    assert cluster.get_dispatcher(0).table.programs == {}


@pytest.mark.parametrize("first", [1, 3], ids=["first region", "last region"])
def test_deadline_across_regions_is_met_although_later_programs_use_its_links(first):
    cluster = RegionalCluster()
    job = submit_with_tightest_deadline(cluster, build_submission(3, 2, 400, first_processor=1))
    for _ in range(2):
        cluster.submit(build_submission(1, 2, 3000, first_processor=first), "other")
    assert cluster.finish_programs()[0] <= job.status.deadline_s
    assert job.status.rollback_count == 0


def test_deadline_in_one_region_is_met_although_a_later_program_across_regions_uses_its_link():
    cluster = RegionalCluster()
    job = submit_with_tightest_deadline(cluster, build_submission(1, 2, 1500, first_processor=1))
    cluster.submit(build_submission(3, 2, 1500, first_processor=1), "other")
    assert cluster.finish_programs()[0] <= job.status.deadline_s


def test_deadline_that_a_later_region_cannot_start_is_refused_and_holds_nothing():
    cluster = RegionalCluster(3)
    cluster.submit_now(build_program((6, 7), 3))
    refusal = cluster.submit_now(build_program((2, 6), 1, deadline_s=60.0)).refusal
    assert (refusal.resource, "another region" in refusal.message) == ("link", True)
    cluster.run_for(0.2)
    assert [len(cluster.get_dispatcher(region).table.programs) for region in range(3)] == [0, 0, 1]
    cluster.finish_programs()
    assert cluster.submit_now(build_program((2, 6), 1, deadline_s=60.0)).status.state == "running"


@pytest.mark.parametrize("is_drained", [False, True], ids=["holding the first region", "leaving a drained region"])
def test_flood_through_one_region_leaves_capacity_in_the_queue_of_another(is_drained):
    cluster = RegionalCluster(max_queued_programs=64, data_qubit_count=64)
    for processor in (0, 1, 2) if is_drained else ():
        cluster.call(cluster.groups[0], SetDrained(True, processor=processor), NoneType)
    for processors in [(3, 4), (5,)]:
        cluster.submit_now(build_program(processors, 20, 64), "flooder")
    for _ in range(50):
        job = cluster.submit_now(build_program((2, 3), 1, 1, not is_drained), "flooder")
    assert job.refusal is not None
    assert cluster.get_dispatcher(1).table.waiting_count <= 32
    assert cluster.submit_now(build_program((3, 4), 1, 1), "light").refusal is None
