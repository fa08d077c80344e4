"""A shard whose snapshots and logs are gone starts from a state that is rebuilt from its record table."""

import sqlite3
from types import NoneType

import pytest
from msgspec.structs import replace

from qlease.ledger.salvage import get_last_time_ns, rebuild_snapshot_state
from qlease.ledger.state.commands import Create, encode_command
from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.program_codec import encode_program
from qlease.storage.encoding import Position, Snapshot, StorageError, encode_snapshot
from qlease.storage.log_reader import SNAPSHOT_FILE, list_segments
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from qlease.storage.quarantine import find_free_prefix, quarantine_files
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.table import RecordTable
from qlease.storage.salvage import iterate_kept_commands
from qlease.storage.superblock import StartAction
from qlease.verify.audit.replica_reader import export_simulated_replica
from tests.archive import harness as archive_harness
from tests.expected_failures import expect_failure
from tests.raft.disks import change_superblock
from tests.verify.harness import create_cluster, submit_mirror_program


@pytest.fixture
def cluster():
    return create_cluster()


def call_shard(cluster, request, response_type=NoneType):
    return cluster.call(cluster.groups[1], request, response_type)


def close_programs(cluster, count):
    jobs = [submit_mirror_program(cluster) for _ in range(count)]
    assert cluster.run_until_done()
    cluster.simulator.run_for(5 * SECOND)
    return jobs


def read_program(cluster, job):
    return cluster.get_status(job), cluster.read_results(job), cluster.read_pairs(job)


def list_statuses(cluster):
    return call_shard(cluster, api.ListPrograms(None, 100, None), list[ProgramStatus])


def read_rows(cluster):
    return list(RecordTable(cluster.disks[cluster.find_leader(cluster.groups[1])].database).iterate_rows())


def list_keys(cluster):
    cluster.simulator.run_for(5 * SECOND)
    return {row.key for row in read_rows(cluster) if row.compressed_value is not None}


def create_table(rows, database=None):
    table = RecordTable(database or sqlite3.connect(":memory:"))
    table.create_schema()
    table.write_rows(rows, max(row.version for row in rows))
    return table


def salvage_shard(cluster, rows, commands=()):
    """Restart every replica with only `rows` and the state that they and `commands` give, and restart the workers."""
    names = [*cluster.groups[1], *cluster.layout.list_workers()]
    for name in names:
        cluster.crash_node(name)
    for name in cluster.groups[1]:
        disk = cluster.disks[name] = MemoryDisk()
        table = create_table(rows, disk.database)
        state = rebuild_snapshot_state(cluster.layout, 0, table, commands)
        position = Position(table.get_max_version(), 1, get_last_time_ns(state))
        disk.files[SNAPSHOT_FILE] = bytearray(b"".join(encode_snapshot(Snapshot(position, state))))
    for name in names:
        cluster.start_node(name)
    assert cluster.simulator.wait_until(lambda: cluster.find_leader(cluster.groups[1]), 30 * SECOND)


def corrupt_rows(rows, key):
    assert key in {row.key for row in rows}
    return [replace(row, compressed_value=b"corrupt") if row.key == key else row for row in rows]


def remove_rows(rows, key):
    assert key in {row.key for row in rows}
    return [row for row in rows if row.key != key]


def resubmit_program(cluster, job, digest):
    request = api.CreateProgram(job.id, job.user, digest, encode_program(job.program))
    return call_shard(cluster, request, ProgramStatus)


def get_state(cluster):
    return cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state


def test_closed_programs_are_served_and_new_ones_overwrite_nothing(cluster):
    jobs = close_programs(cluster, 3)
    expected_programs = [read_program(cluster, job) for job in jobs]
    expected_statuses, expected_counters = list_statuses(cluster), get_state(cluster).count_events()
    digest, rows = get_state(cluster).program_store.find_program(jobs[0].id).digest, read_rows(cluster)
    salvage_shard(cluster, rows)
    assert list_statuses(cluster) == expected_statuses
    assert get_state(cluster).count_events() == expected_counters
    assert resubmit_program(cluster, jobs[0], digest) == expected_programs[0][0]
    with pytest.raises(ConflictError, match="another body"):
        resubmit_program(cluster, jobs[0], b"other")
    (job,) = close_programs(cluster, 1)
    assert list(cluster.get_status(job).counts) == [job.expected]
    assert [read_program(cluster, job) for job in jobs] == expected_programs
    assert set(rows) < set(read_rows(cluster))


def test_deletion_and_retention_leave_only_tombstones(cluster):
    jobs = close_programs(cluster, 3)
    call_shard(cluster, api.DeleteProgram(jobs[0].id, None))
    cluster.simulator.run_for(2 * SECOND)
    salvage_shard(cluster, read_rows(cluster))
    with pytest.raises(ConflictError, match="was deleted"):
        resubmit_program(cluster, jobs[0], b"digest")
    call_shard(cluster, api.DeleteProgram(jobs[1].id, jobs[1].user))
    assert [status.id for status in list_statuses(cluster)] == [jobs[2].id]
    call_shard(cluster, api.SetRetention(1.0, 1))
    assert list_keys(cluster) == {f"deleted/{job.id}" for job in jobs}


@pytest.mark.parametrize("restarts_catalog", [False, True])
@pytest.mark.parametrize("wait_s", [0, 3])
def test_unfinished_program_fails_with_a_reason_and_leaves_no_rows(cluster, restarts_catalog, wait_s):
    close_programs(cluster, 1)
    expected_keys = list_keys(cluster)
    job = submit_mirror_program(cluster, (0,) * 30 + (1,), 500, executions=400)
    assert cluster.simulator.wait_until(lambda: job.status, 5 * SECOND)
    cluster.simulator.run_for(wait_s * SECOND)
    rows = read_rows(cluster)
    assert any(job.id in row.key for row in rows) == bool(wait_s)
    for name in cluster.groups[0] * restarts_catalog:
        cluster.crash_node(name)
    salvage_shard(cluster, rows)
    # Until the catalog has listed the program, its client must get neither 404 nor a second run.
    cluster.simulator.run_for(2 * SECOND)
    for name in cluster.groups[0] * restarts_catalog:
        cluster.start_node(name)
    status = resubmit_program(cluster, job, b"digest")
    assert (status.state, status.user) == ("failed", job.user) and "lost in a forced recovery" in status.error
    assert (cluster.read_results(job), cluster.read_pairs(job)) == ([], [])
    assert list_keys(cluster) == expected_keys | {f"program/{job.id}", f"counts/{job.id}"}
    export = export_simulated_replica(cluster.disks["ledger-0-c0"], cluster.layout, 0)
    assert len(export.programs) == 1 and job.id not in {*export.programs, *export.deleted_ids}
    assert not cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.programs
    (new_job,) = close_programs(cluster, 1)
    assert list(cluster.get_status(new_job).counts) == [new_job.expected]


@pytest.mark.parametrize("source", ["records", "log"])
def test_program_that_had_just_finished_fails_with_a_reason(cluster, source):
    close_programs(cluster, 1)
    rows, job = read_rows(cluster), submit_mirror_program(cluster)
    assert cluster.run_until_done()
    cluster.simulator.run_for(SECOND)
    assert not cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.programs
    assert job.id in get_state(cluster).programs
    disk = cluster.disks[cluster.find_leader(cluster.groups[1])].clone()
    quarantine_files(disk, list_segments(disk))
    if source == "records":
        salvage_shard(cluster, read_rows(cluster))
    else:
        salvage_shard(cluster, rows, list(iterate_kept_commands(disk)))
    for status in (cluster.get_status(job), resubmit_program(cluster, job, b"digest")):
        assert (status.state, status.user) == ("failed", job.user) and "lost in a forced recovery" in status.error
    assert [status.state for status in list_statuses(cluster)] == ["failed", "completed"]


def finish_beside_dead_workers(cluster):
    """Return a program that has finished 20 s ago, and stays in memory because its workers did not close its run."""
    job = submit_mirror_program(cluster)
    assert cluster.simulator.wait_until(lambda: job.status, 5 * SECOND)
    program = get_state(cluster).programs[job.id]
    assert cluster.simulator.wait_until(lambda: program.record.operations_finished_us, 5 * SECOND)
    for name in cluster.layout.list_workers():
        cluster.crash_node(name)
    cluster.simulator.run_for(20 * SECOND)
    assert cluster.get_status(job).state == "completed" and job.id in get_state(cluster).programs
    for name in cluster.layout.list_workers():
        cluster.start_node(name)
    return job


def test_finished_program_that_waits_for_late_heralds_is_served(cluster):
    job = finish_beside_dead_workers(cluster)
    expected = read_program(cluster, job)
    salvage_shard(cluster, read_rows(cluster))
    assert read_program(cluster, job) == expected
    assert [status.id for status in list_statuses(cluster)] == [job.id]
    call_shard(cluster, api.DeleteProgram(job.id, None))
    assert list_keys(cluster) == {f"deleted/{job.id}"}


@pytest.mark.parametrize("is_deleted", [False, True])
def test_row_of_a_finished_program_ends_with_its_time_in_memory(cluster, is_deleted):
    job = finish_beside_dead_workers(cluster)
    assert f"finished/{job.id}" in list_keys(cluster)
    if is_deleted:
        call_shard(cluster, api.DeleteProgram(job.id, None))
    assert cluster.simulator.wait_until(lambda: job.id not in get_state(cluster).programs, 130 * SECOND)
    assert f"finished/{job.id}" not in list_keys(cluster)


@pytest.mark.parametrize("has_header", [True, False])
def test_key_of_a_deleted_program_stays_used_if_its_segment_is_corrupt_on_every_replica(cluster, has_header):
    deleted, kept = close_programs(cluster, 2)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    list_keys(cluster)
    disk = cluster.disks[cluster.find_leader(cluster.groups[1])].clone()
    with disk.database:
        disk.database.execute("UPDATE records SET owner = x'00' WHERE key GLOB '#s*'")
    disk.database.execute("VACUUM")
    disk.files = {}
    if not has_header:
        disk.files[find_free_prefix(disk, [RECORDS_FILE]) + RECORDS_FILE] = (
            bytearray(100) + disk.database.serialize()[100:]
        )
        disk.database = sqlite3.connect(":memory:")
    change_superblock(disk, has_corrupt_records=has_header, start_action=StartAction.SALVAGE)
    rows = list(MemoryStorage([].append, disk).records.reader.iterate_rows())
    assert not any(deleted.id in row.key for row in rows)
    salvage_shard(cluster, rows)
    with pytest.raises(ConflictError, match="lost in a forced recovery; use a new key"):
        resubmit_program(cluster, deleted, b"digest")
    (job,) = close_programs(cluster, 1)
    assert [status.id for status in list_statuses(cluster)] == [job.id, kept.id]


@expect_failure("no byte of the program survives", "assert is_key_used")
def test_key_stays_used_if_all_rows_and_entries_of_its_program_are_lost(cluster):
    lost, _ = close_programs(cluster, 2)
    salvage_shard(cluster, [row for row in read_rows(cluster) if lost.id not in row.key + row.owner])
    is_key_used = lost.id in [status.id for status in list_statuses(cluster)]
    assert is_key_used or call_shard(cluster, api.HasTombstone(lost.id), bool)


@pytest.mark.parametrize("damage_rows", [corrupt_rows, remove_rows])
def test_damaged_rows_affect_only_their_own_programs(cluster, damage_rows):
    intact, no_program, no_counts, no_page, deleted, no_user = jobs = close_programs(cluster, 6)
    expected_program, expected_pairs = read_program(cluster, intact), cluster.read_pairs(no_page)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    cluster.simulator.run_for(2 * SECOND)
    rows = read_rows(cluster)
    for key in (
        f"program/{no_program.id}",
        f"counts/{no_counts.id}",
        f"results/{no_page.id}/0",
        f"deleted/{deleted.id}",
    ):
        rows = damage_rows(rows, key)
    rows = [row for row in remove_rows(rows, f"program/{no_user.id}") if no_user.id not in row.owner]
    salvage_shard(cluster, rows)
    assert read_program(cluster, intact) == expected_program
    assert "counts were lost" in cluster.get_status(no_counts).error
    assert cluster.read_pairs(no_page) == expected_pairs
    with pytest.raises(NotFoundError, match="record results/"):
        cluster.read_results(no_page)
    with pytest.raises(ConflictError, match="was deleted"):
        resubmit_program(cluster, deleted, b"digest")
    assert "lost in a forced recovery" in resubmit_program(cluster, no_program, b"digest").error
    with pytest.raises(NotFoundError, match="lost in a forced recovery"):
        cluster.get_status(no_user)
    with pytest.raises(ConflictError, match="lost in a forced recovery"):
        resubmit_program(cluster, no_user, b"digest")
    call_shard(cluster, api.SetRetention(1.0, 1))
    assert list_keys(cluster) == {f"deleted/{job.id}" for job in jobs}


def test_equal_rows_give_equal_bytes_and_another_shard_is_refused(cluster):
    jobs = close_programs(cluster, 4)
    rows = remove_rows(corrupt_rows(read_rows(cluster), f"counts/{jobs[0].id}"), f"program/{jobs[1].id}")
    states = {rebuild_snapshot_state(cluster.layout, 0, create_table(ordered)) for ordered in (rows, rows[::-1])}
    assert len(states) == 1
    with pytest.raises(StorageError, match="expected shard 1"):
        rebuild_snapshot_state(cluster.layout, 1, create_table(rows))


@pytest.mark.parametrize("lost_key", ["", "archive-summary/", "archive-index/"])
def test_archived_programs_outlast_a_salvage(cluster, lost_key):
    with archive_harness.use_small_limits():
        deleted, *jobs = archive_harness.close_programs(cluster, ["researcher"] * 6)
        archive_harness.archive_programs(cluster)
        call_shard(cluster, api.DeleteProgram(deleted.id, None))
        expected, stored_bytes = [read_program(cluster, job) for job in jobs], archive_harness.get_stored_bytes(cluster)
        list_keys(cluster)
        # The entries of a lost node would be lost too.
        while archive_harness.get_leader(cluster).state.records.get("archive-index/"):
            archive_harness.close_programs(cluster, ["colleague"])
            list_keys(cluster)
        commands = [encode_command(Create(archive_harness.build_creation(job), 0)) for job in (deleted, *jobs)]
        salvage_shard(cluster, [row for row in read_rows(cluster) if row.key != lost_key], commands)
        archive_harness.close_programs(cluster, ["colleague"])
        archive_harness.archive_programs(cluster)
        assert [read_program(cluster, job) for job in jobs] == expected
        assert archive_harness.list_ids(cluster, "researcher") == [job.id for job in reversed(jobs)]
        assert archive_harness.get_stored_bytes(cluster) == stored_bytes
        assert call_shard(cluster, api.HasTombstone(deleted.id), bool)
