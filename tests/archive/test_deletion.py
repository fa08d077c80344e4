"""Deletion and retention follow programs into the archive, and so do tombstones."""

from types import NoneType

import msgspec
import pytest

from qlease.ledger.archive.eraser import SWEEP_DELAY_S
from qlease.ledger.archive.fetcher import Fetcher
from qlease.ledger.state.commands import UpdateArchive, encode_command
from qlease.ledger.state.losses import build_lost_program
from qlease.ledger.state.records import RowWrite
from qlease.model.errors import NotFoundError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.catalog_api import SetRetentionPeriod
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.scenario import SMALL_LIMITS
from tests.archive import harness
from tests.archive.harness import (
    archive_programs,
    assert_is_deleted,
    call_shard,
    close_programs,
    get_leader,
    is_in_store,
    wait_until,
)
from tests.expected_failures import expect_failure


def test_deleted_program_leaves_the_store_and_its_neighbors_stay(cluster):
    jobs = close_programs(cluster, ["researcher", "colleague", "researcher", "researcher"])
    deleted, expected = jobs.pop(1), [harness.read_program(cluster, job) for job in jobs]
    archive_programs(cluster)
    cluster.object_store.latency_ns = (500 * MILLISECOND,) * 2
    with pytest.raises(NotFoundError):
        call_shard(cluster, api.DeleteProgram(deleted.id, "researcher"))
    call_shard(cluster, api.DeleteProgram(deleted.id, "colleague"))
    assert is_in_store(cluster, deleted) and harness.get_stored_bytes(cluster, "colleague") == 0
    cluster.object_store.latency_ns = (MILLISECOND,) * 2
    assert_is_deleted(cluster, deleted)
    wait_until(cluster, lambda: not is_in_store(cluster, deleted))
    harness.restart_shard(cluster)
    assert_is_deleted(cluster, deleted)
    assert [harness.read_program(cluster, job) for job in jobs] == expected


@pytest.mark.parametrize("delay_ms", range(0, 200, 25))
def test_deletion_during_the_move_is_not_undone(cluster, delay_ms):
    deleted, kept = close_programs(cluster, ["colleague", "researcher"])
    harness.set_archive(cluster)
    assert cluster.simulator.wait_until(lambda: harness.list_bundle_objects(cluster), harness.TIMEOUT_NS)
    cluster.simulator.run_for(delay_ms * MILLISECOND)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    assert_is_deleted(cluster, deleted)
    cluster.simulator.run_for(4 * SECOND)
    assert_is_deleted(cluster, deleted)
    assert not is_in_store(cluster, deleted) and is_in_store(cluster, kept)
    assert harness.get_stored_bytes(cluster, "colleague") == 0 < harness.get_stored_bytes(cluster)


def test_concurrent_deletions_release_the_quota_once(cluster):
    deleted, _ = close_programs(cluster, ["researcher"] * 2)
    leader, outcomes = get_leader(cluster), []
    expected = harness.get_stored_bytes(cluster) - leader.queries.find_program(deleted.id, None).stored_bytes

    async def delete_program():
        try:
            outcomes.append(await cluster.client.call(cluster.groups[1], api.DeleteProgram(deleted.id, None), NoneType))
        except NotFoundError:
            outcomes.append("missing")

    for _ in range(3):
        cluster.client.start_task(delete_program())
    wait_until(cluster, lambda: len(outcomes) == 3)
    assert outcomes.count(None) == 1 and harness.get_stored_bytes(cluster) == expected


def test_retention_deletes_archived_programs_and_only_expired_ones(cluster):
    old = close_programs(cluster, ["researcher"] * 6)
    cluster.run_until(30 * SECOND)
    new = close_programs(cluster, ["colleague"] * 3)
    archive_programs(cluster)
    cluster.call(cluster.groups[0], SetRetentionPeriod(25), NoneType)
    wait_until(cluster, lambda: not any(is_in_store(cluster, job) for job in old))
    assert harness.list_ids(cluster) == [job.id for job in reversed(new)]
    assert harness.get_stored_bytes(cluster) == 0 < harness.get_stored_bytes(cluster, "colleague")
    wait_until(cluster, lambda: not harness.read_pack_contents(cluster))
    for job in old + new:
        assert_is_deleted(cluster, job)
    assert (harness.get_status(cluster).program_count, harness.get_status(cluster).tombstone_count) == (0, 9)


def test_damaged_bundle_does_not_keep_others_from_being_erased(cluster):
    jobs = close_programs(cluster, ["researcher"] * 8)
    archive_programs(cluster)
    for job in (jobs[0], jobs[7]):
        cluster.get_status(job)
    objects = cluster.object_store.objects
    del objects[[name for name in objects if name.endswith("manifest")][1]]
    for job in (jobs[7], jobs[0]):
        call_shard(cluster, api.DeleteProgram(job.id, None))
    wait_until(cluster, lambda: not is_in_store(cluster, jobs[0]))
    assert "is missing" in harness.get_status(cluster).error


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_replica_that_missed_the_purged_tombstones_restores_no_program(cluster, disk):
    cluster = SimulatedCluster(cluster.layout, storage_limits=SMALL_LIMITS)
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    cluster.simulator.run_for(SECOND)
    name = get_leader(cluster).replica.peers[0]
    cluster.crash_node(name)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    for _ in range(3):
        close_programs(cluster, ["colleague"] * 4)
        archive_programs(cluster)
    table = get_leader(cluster).storage.records.reader
    wait_until(cluster, lambda: table.get_row(f"deleted/{deleted.id}") is table.get_row(f"program/{kept.id}") is None)
    if disk == "empty":
        cluster.disks[name] = MemoryDisk()
    cluster.start_node(name)
    wait_until(cluster, lambda: get_leader(cluster).replica.transfer_leadership(name))
    assert cluster.simulator.wait_until(lambda: cluster.find_leader(cluster.groups[1]) == name, 5 * SECOND)
    assert harness.list_program_keys(get_leader(cluster)) == []
    assert_is_deleted(cluster, deleted)
    assert cluster.get_status(kept).state == "completed"


def test_restored_disks_read_a_bundle_that_was_rewritten_after_their_backup(cluster):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    expected = harness.read_program(cluster, kept)
    archive_programs(cluster)
    cluster.simulator.run_for(2 * SECOND)
    backup = {name: cluster.disks[name].clone() for name in cluster.groups[1]}
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    wait_until(cluster, lambda: not is_in_store(cluster, deleted))
    cluster.disks |= backup
    harness.restart_shard(cluster)
    assert harness.read_program(cluster, kept) == expected
    assert_is_deleted(cluster, deleted)
    call_shard(cluster, api.DeleteProgram(kept.id, None))
    wait_until(cluster, lambda: not harness.read_pack_contents(cluster))


def test_listing_during_a_rewrite_omits_the_deleted_program(cluster, monkeypatch):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    archive_programs(cluster)
    assert harness.list_ids(cluster) == [kept.id, deleted.id]
    compute_values = Fetcher.compute_values

    async def compute_values_slowly(fetcher, runner, computations):
        values = await compute_values(fetcher, runner, computations)
        await runner.sleep(2 * SECOND)
        return values

    monkeypatch.setattr(Fetcher, "compute_values", compute_values_slowly)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    assert harness.list_ids(cluster) == [kept.id]
    assert not is_in_store(cluster, deleted)


def test_copy_of_disks_from_during_an_upload_deletes_no_object_of_the_original(cluster):
    """A copy of a running cluster's directory has the history ID of the original."""
    (job,) = close_programs(cluster, ["researcher"])
    expected = harness.read_program(cluster, job)
    harness.set_archive(cluster)
    assert cluster.simulator.wait_until(lambda: harness.list_bundle_objects(cluster), harness.TIMEOUT_NS, MILLISECOND)
    copy = {name: cluster.disks[name].clone() for name in cluster.groups[1]}
    archive_programs(cluster)
    cluster.simulator.run_for(SECOND)
    original = {name: cluster.disks[name].clone() for name in cluster.groups[1]}
    for disks, duration_s in ((copy, 2 * SWEEP_DELAY_S), (original, 0)):
        cluster.disks |= disks
        harness.restart_shard(cluster)
        cluster.simulator.run_for(duration_s * SECOND)
        assert harness.read_program(cluster, job) == expected


def test_retention_is_not_limited_to_one_batch_per_second(cluster):
    leader, writes = get_leader(cluster), []
    for number in range(1, 2001):
        program = build_lost_program(api.LostProgram(f"{number:x}", "researcher"), number, number)
        writes.append(RowWrite(f"program/{number:x}", msgspec.msgpack.encode(program), "researcher", number))
    leader.replica.propose(encode_command(UpdateArchive(writes)))
    cluster.simulator.run_for(2 * SECOND)
    assert harness.list_ids(cluster, limit=1)
    cluster.call(cluster.groups[0], SetRetentionPeriod(1), NoneType)
    cluster.simulator.run_for(3 * SECOND)
    assert not harness.list_ids(cluster, limit=1)


@expect_failure("the backup has no URL of the store with the deletion's marker", "assert listed_ids")
def test_deletion_holds_through_a_backup_from_before_the_archive(cluster):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    backup = harness.back_up_shard(cluster)
    archive_programs(cluster)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    # The catalog in that backup has no URL either.
    harness.set_archive(cluster, None)
    harness.run_from_disks(cluster, backup, 5)
    listed_ids = harness.list_ids(cluster)
    assert kept.id in listed_ids
    assert listed_ids == [kept.id]
