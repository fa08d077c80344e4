"""A region's scheduler admits a short program before its record commits, unless the log could refuse it."""

from types import NoneType

import pytest
from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import OverloadedError
from qlease.model.program import derive_program_id
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import ADMISSION_LAPSE_S, SCHEDULER_LEASE_S, AdmitProgram, SetDrained, UpdateUser, User
from qlease.protocol.ledger_api import PlaceProgram
from qlease.protocol.versions import FIRST_GATED_VERSION
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.gateway import SimulatedGateway
from tests.catalog.regions import RegionalCluster, build_program


def admit_program(cluster, program_id, processors=(0, 1), region=0, user="ada", version_offset=0, **fields):
    demand = compile_submission(build_program(processors, width=1, **fields), cluster.testbed).demand
    version = cluster.get_state().credential_version + version_offset
    request = AdmitProgram(program_id, user, demand, credential_version=version)
    return cluster.call(cluster.layout.rank_schedulers(region), request, PlaceProgram | None)


def start_cluster(**options):
    """Return a cluster in which the scheduler of region 0 has just renewed its lease."""
    cluster = RegionalCluster(coordinator_count=3, data_qubit_count=64, **options)
    cluster.create_user("ada")
    cluster.create_user("limited", max_active_programs=5)
    cluster.run_for(1.5)
    admit_program(cluster, "00")
    return cluster


def submit_early_program(cluster, user="ada", shots=0):
    """Return a job that a gateway has accepted, and whose record has not committed."""
    program = build_program((0, 1), 0.2, 1)
    if shots:
        program = replace(program, source=f"{program.source} bit c = measure q0[0];", shots=shots)
    for _ in range(20):
        job = cluster.submit_now(program, user)
        if job.id not in cluster.get_state().programs:
            return job
    raise AssertionError("no program was admitted early")


def update_quota(cluster, user, max_count):
    request = UpdateUser(User(user, max_active_programs=max_count), fields=("max_active_programs",))
    cluster.call(cluster.groups[0], request, User)


def test_placement_of_a_short_program_precedes_its_record():
    cluster = start_cluster()
    placement = admit_program(cluster, "0a")
    assert placement.placement.processors == (0, 1) and "0a" not in cluster.get_state().programs
    assert admit_program(cluster, "0a") == placement == cluster.get_state().programs["0a"].build_request()


@pytest.mark.parametrize(
    "fields",
    [
        {"user": "limited"},
        {"deadline_s": 60.0},
        {"processors": (2, 3)},
        {"duration_s": 1.0},
        {"version_offset": -1},
        {"version_offset": 1},
    ],
    ids=str,
)
def test_program_that_the_log_must_decide_or_remember_is_not_admitted_early(fields):
    cluster = start_cluster()
    admit_program(cluster, "0a", **fields)
    assert "0a" in cluster.get_state().programs


def test_nothing_is_early_before_the_upgrade_is_activated():
    cluster = start_cluster(layout_fields={"protocol_version": FIRST_GATED_VERSION})
    admit_program(cluster, "0a")
    assert "0a" in cluster.get_state().programs


def test_scheduler_that_is_cut_off_from_the_catalog_admits_nothing_early_after_its_lease():
    cluster = start_cluster()
    scheduler = cluster.find_scheduler(0)
    cluster.simulator.partition_network([scheduler], cluster.groups[0])
    cluster.call(cluster.groups[0], SetDrained(True, processor=1), NoneType)
    cluster.run_for(SCHEDULER_LEASE_S)
    with pytest.raises(OverloadedError, match="drained"):
        admit_program(cluster, "0a")


def test_early_programs_count_toward_a_quota_that_commits_before_their_records():
    cluster = start_cluster()
    heal = cluster.simulator.partition_network([cluster.find_scheduler(0)], cluster.groups[0])
    assert admit_program(cluster, "0a") and admit_program(cluster, "0b")
    update_quota(cluster, "ada", 1)
    heal()
    cluster.run_for(0.2)
    assert list(cluster.get_state().programs) == ["00", "0a", "0b"]


@pytest.mark.parametrize("is_awaited", [False, True])
def test_new_quota_counts_a_sampling_program_whose_early_record_is_lost(monkeypatch, is_awaited):
    """It counts after `wait_for_records`, or after the lapse. Without samplers, the program stays unfinished."""

    async def skip_sampling(cluster, shard):
        pass

    monkeypatch.setattr(SimulatedCluster, "_run_sampler", skip_sampling)
    cluster = start_cluster(create_gateway=SimulatedGateway)
    update_quota(cluster, "limited", None)
    cluster.run_for(1.5)
    job = submit_early_program(cluster, "limited", shots=1)
    cluster.crash_node(cluster.find_scheduler(0))
    update_quota(cluster, "limited", len(cluster.jobs))
    cluster.run_for(1.0)
    assert job.id not in cluster.get_state().programs
    if is_awaited:
        gateway, outcomes = cluster.simulator.get_node(cluster.layout.list_gateways()[0]), []
        gateway._start_request(gateway._backend.wait_for_records("limited"), outcomes.append)
        assert cluster.simulator.wait_until(lambda: outcomes, 10 * SECOND) and outcomes == [None]
    else:
        cluster.run_for(ADMISSION_LAPSE_S)
    assert cluster.get_status(job).state == "running"
    with pytest.raises(OverloadedError, match="quota"):
        admit_program(cluster, "0a", user="limited")


def test_early_program_completes_without_a_rollback_if_its_scheduler_fails():
    cluster = start_cluster(create_gateway=SimulatedGateway)
    job = submit_early_program(cluster)
    cluster.crash_node(cluster.find_scheduler(0))
    cluster.finish_programs()
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)


def test_early_program_without_a_record_is_adopted_if_the_workers_fail_too():
    cluster = start_cluster(create_gateway=SimulatedGateway)
    job = submit_early_program(cluster)
    for node in (cluster.find_scheduler(0), *cluster.layout.list_workers()):
        cluster.crash_node(node)
    assert cluster.simulator.wait_until(lambda: job.id in cluster.get_state().programs, 5 * SECOND, 10 * MILLISECOND)
    for node in cluster.layout.list_workers():
        cluster.start_node(node)
    cluster.finish_programs()


def test_program_that_two_regions_admit_ends_with_one_record():
    cluster = start_cluster(create_gateway=SimulatedGateway)
    submit_early_program(cluster)
    admit_program(cluster, derive_program_id("ada", str(len(cluster.jobs))), region=1, duration_s=0.2, pinned=False)
    cluster.submit_now(build_program((0, 1), 0.2, 1))
    cluster.finish_programs()
