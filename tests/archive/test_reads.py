"""Programs move to the archive only once it is verified, and read the same there or not at all."""

from random import Random

import pytest
from msgspec.structs import replace

from qlease.ledger.archive import index
from qlease.ledger.stored.pages import PairPage, ResultPage
from qlease.model.errors import ArchiveDamagedError, ConflictError, InvalidInputError, NotFoundError, UnavailableError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from tests.archive import harness
from tests.archive.harness import archive_programs, call_shard, close_programs, get_leader, list_program_keys
from tests.verify.harness import submit_mirror_program


def test_program_reads_the_same_after_it_has_left_every_disk(cluster):
    jobs = [submit_mirror_program(cluster, (0,) * 30 + (1,), 5000), *close_programs(cluster, ["researcher"] * 6)]
    expected, stored_bytes = [harness.read_program(cluster, job) for job in jobs], harness.get_stored_bytes(cluster)
    archive_programs(cluster)
    harness.restart_shard(cluster)
    assert [harness.read_program(cluster, job) for job in jobs] == expected
    cluster.simulator.run_for(2 * SECOND)
    assert [list_program_keys(cluster.simulator.get_node(name)) for name in cluster.groups[1]] == [[], [], []]
    status = harness.get_status(cluster)
    assert (status.program_count, status.byte_count) == (7, sum(map(len, cluster.object_store.objects.values())))
    assert harness.get_stored_bytes(cluster) == stored_bytes
    with pytest.raises(NotFoundError):
        call_shard(cluster, api.GetProgram(jobs[0].id, "colleague"), ProgramStatus)


def test_program_stays_on_the_disks_without_an_archive_and_until_its_time(cluster):
    close_programs(cluster, ["researcher"])
    keys = list_program_keys(get_leader(cluster))
    cluster.run_until(20 * SECOND)
    harness.set_archive(cluster, after_s=40)
    cluster.run_until(39 * SECOND)
    assert list_program_keys(get_leader(cluster)) == keys and not harness.list_bundle_objects(cluster)
    cluster.run_until(46 * SECOND)
    assert not list_program_keys(get_leader(cluster))


def test_programs_stay_readable_when_the_archive_changes_or_ends(cluster):
    jobs = []
    for url in ("s3://first", "s3://second", None):
        harness.set_archive(cluster, url)
        jobs += close_programs(cluster, ["researcher"])
        cluster.simulator.run_for(5 * SECOND)
    assert {name.split("/")[2] for name in cluster.object_store.objects} == {"first", "second"}
    assert harness.get_status(cluster).program_count == 2
    assert harness.list_ids(cluster) == [job.id for job in reversed(jobs)]


def test_listings_page_through_the_archive_and_programs_that_finished_late(cluster):
    random = Random(1)
    harness.set_archive(cluster)
    for number in range(24):
        executions = 400 if number in (1, 9) else 1
        user = "rare" if number in (0, 20) else random.choice(["first", "second"])
        harness.submit_program(cluster, user, at_ns=number * SECOND // 2, executions=executions)
    assert cluster.run_until_done()
    archive_programs(cluster)
    rows = get_leader(cluster).archive.reader.rows
    assert any(len(period.bundles) > 1 for period in rows.iterate_periods(None, None))
    harness.set_archive(cluster, None)
    close_programs(cluster, ["first", "second"])
    statuses = sorted(map(cluster.get_status, cluster.jobs), key=lambda status: -status.submitted_at)
    for user in (None, "first", "rare", "unknown"):
        own = [status for status in statuses if user in (None, status.user)]
        for limit in (1, 5, 200):
            assert harness.list_ids(cluster, user, limit) == [status.id for status in own[:limit]]
        for position, status in enumerate(own):
            expected = [item.id for item in own[position + 1 :][:3]]
            assert harness.list_ids(cluster, user, 3, status.submitted_at) == expected


def test_idempotency_key_of_an_archived_program_returns_it(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    expected, creation = cluster.get_status(job), harness.build_creation(job)
    archive_programs(cluster)
    assert call_shard(cluster, creation, ProgramStatus) == expected
    with pytest.raises(ConflictError, match="another body"):
        call_shard(cluster, replace(creation, digest=b"other"), ProgramStatus)
    call_shard(cluster, api.AbandonProgram(job.id))
    assert cluster.get_status(job) == expected and not get_leader(cluster).state.programs


def test_id_whose_fingerprint_collides_is_a_new_program(cluster, monkeypatch):
    monkeypatch.setattr(index, "FINGERPRINT_DIGITS", 1)
    harness.set_archive(cluster)
    for _ in range(3):
        close_programs(cluster, ["researcher"] * 8)
    archive_programs(cluster)
    assert [cluster.get_status(job).id for job in cluster.jobs] == [job.id for job in cluster.jobs]


@pytest.mark.parametrize("damage", ["missing", "truncated", "flipped", "swapped"])
@pytest.mark.parametrize("kind", ["pack", "manifest"])
def test_damaged_object_gives_an_error_until_it_is_restored(cluster, kind, damage):
    jobs = close_programs(cluster, ["researcher"] * 8)
    expected = [harness.read_program(cluster, job) for job in jobs]
    archive_programs(cluster)
    objects = cluster.object_store.objects
    intact, names = dict(objects), [name for name in objects if name.endswith(kind)]
    for name, other_name in zip(names, [*names[1:], names[0]], strict=True):
        flipped = bytes(byte ^ (offset % 50 == 0) for offset, byte in enumerate(intact[name]))
        objects[name] = {"truncated": intact[name][:9], "flipped": flipped}.get(damage, intact[other_name])
        if damage == "missing":
            del objects[name]
    for request, response_type in [
        (api.GetProgram(jobs[0].id, None), ProgramStatus),
        (api.ReadResults(jobs[0].id, None, 0), ResultPage),
        (api.ReadPairs(jobs[0].id, None, 0), PairPage),
        (api.ListPrograms(None, 10), list[ProgramStatus]),
        (harness.build_creation(jobs[0]), ProgramStatus),
    ]:
        with pytest.raises(ArchiveDamagedError, match="is missing" if damage == "missing" else "fails its checksum"):
            call_shard(cluster, request, response_type)
    objects.update(intact)
    assert [harness.read_program(cluster, job) for job in jobs] == expected


@pytest.mark.parametrize("fault", ["unreachable", "hanging"])
def test_store_outage_stops_no_new_program(cluster, fault):
    (archived,) = close_programs(cluster, ["researcher"])
    archive_programs(cluster)
    store = cluster.object_store
    store.failure_probability, store.latency_ns = (1.0, (0, 0)) if fault == "unreachable" else (0.0, (30 * SECOND,) * 2)
    term, jobs = get_leader(cluster).replica.term, close_programs(cluster, ["researcher"] * 5)
    assert [cluster.get_status(job).state for job in jobs] == ["completed"] * 5
    assert harness.list_ids(cluster, limit=5) == [job.id for job in reversed(jobs)]
    with pytest.raises(UnavailableError):
        call_shard(cluster, api.GetProgram(archived.id, None), ProgramStatus)
    harness.wait_until(cluster, lambda: get_leader(cluster).archive_leader.archiver.build_status().error)
    assert harness.get_status(cluster).program_count == 1 and get_leader(cluster).replica.term == term
    store.failure_probability, store.latency_ns = 0.0, (0, 0)
    archive_programs(cluster)
    cluster.simulator.run_for(60 * SECOND)
    assert harness.get_status(cluster).error is None
    assert harness.list_bundle_objects(cluster) == harness.list_used_objects(cluster)


@pytest.mark.parametrize("fault", ["two cannot read", "corrupt writes"])
def test_nothing_is_dropped_until_a_majority_has_verified_the_object(cluster, fault):
    close_programs(cluster, ["researcher"])
    store, leader = cluster.object_store, get_leader(cluster)
    keys = list_program_keys(leader)
    if fault == "corrupt writes":
        store.write_corruption_probability = 1.0
    else:
        store.unreachable_nodes = set(leader.replica.peers)
    with pytest.raises(InvalidInputError, match="could not verify"):
        call_shard(cluster, api.ProbeArchive("s3://probed"))
    harness.set_archive(cluster)
    cluster.simulator.run_for(20 * SECOND)
    assert list_program_keys(leader) == keys and "could not verify" in harness.get_status(cluster).error
    store.write_corruption_probability, store.unreachable_nodes = 0.0, {leader.replica.peers[0]}
    archive_programs(cluster)
