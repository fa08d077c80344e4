"""A backup or a copy of the disks from during a move shares the move's objects with the original cluster."""

import pytest

from qlease.ledger.archive.eraser import SWEEP_DELAY_S
from qlease.model.errors import NotFoundError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from tests.archive import harness
from tests.archive.harness import (
    call_shard,
    close_programs,
    copy_disks,
    get_leader,
    is_in_store,
    run_from_disks,
    wait_until,
)


def start_move(cluster, suffix=".pack"):
    """Return once the store has an object whose name ends with `suffix`."""
    harness.set_archive(cluster)
    harness.wait_for_object(cluster, suffix)


def stop_after_commit(cluster):
    """Return the disks of a cluster that has not reached the store again since it committed the move."""
    leader = get_leader(cluster)
    assert cluster.simulator.wait_until(lambda: leader.archive.reader.rows.find_period(0), SECOND, MILLISECOND)
    cluster.object_store.failure_probability = 1
    cluster.simulator.run_for(SECOND)
    cluster.object_store.failure_probability = 0
    return copy_disks(cluster)


def test_copy_keeps_what_the_original_committed_just_before_it_stopped(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    expected = harness.read_program(cluster, job)
    start_move(cluster)
    for disks in (copy_disks(cluster), stop_after_commit(cluster)):
        run_from_disks(cluster, disks)
        assert harness.read_program(cluster, job) == expected


def test_copy_without_an_archive_keeps_what_the_original_committed(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    expected = harness.read_program(cluster, job)
    start_move(cluster)
    copy, original = copy_disks(cluster), stop_after_commit(cluster)
    cluster.object_store.failure_probability = 1
    run_from_disks(cluster, copy, 0)
    harness.set_archive(cluster, None)
    cluster.simulator.run_for(2 * SECOND)
    cluster.object_store.failure_probability = 0
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    assert harness.get_status(cluster).program_count == 0
    run_from_disks(cluster, original, 0)
    assert harness.read_program(cluster, job) == expected


def test_original_reads_and_deletes_after_a_copy_has_overtaken_its_upload(cluster):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    expected = harness.read_program(cluster, kept)
    start_move(cluster)
    copy, original, objects = copy_disks(cluster), stop_after_commit(cluster), cluster.object_store.objects
    late_manifest = {name: content for name, content in objects.items() if name.endswith(".manifest")}
    run_from_disks(cluster, copy)
    objects |= late_manifest
    run_from_disks(cluster, original, 0)
    assert harness.read_program(cluster, kept) == expected
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    # The exact clone has stored a heartbeat, so the original now counts as the copy.
    harness.take_over(cluster)
    wait_until(cluster, lambda: not is_in_store(cluster, deleted))
    assert harness.read_program(cluster, kept) == expected


@pytest.mark.parametrize("suffix", [".pack", ".manifest"])
@pytest.mark.parametrize("has_original_committed", [False, True])
@pytest.mark.parametrize("delay_s", [0, 5])
def test_deletion_after_a_restore_removes_the_interrupted_upload(cluster, suffix, has_original_committed, delay_s):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    expected = harness.read_program(cluster, kept)
    start_move(cluster, suffix)
    backup = harness.back_up_shard(cluster)
    if has_original_committed:
        stop_after_commit(cluster)
    run_from_disks(cluster, backup, delay_s)
    harness.take_over(cluster)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    assert not is_in_store(cluster, deleted)
    assert harness.list_bundle_objects(cluster) == harness.list_used_objects(cluster)
    assert harness.read_program(cluster, kept) == expected


def test_copy_does_not_restore_a_program_that_the_original_has_deleted(cluster):
    deleted, kept = close_programs(cluster, ["colleague", "researcher"])
    start_move(cluster)
    copy = copy_disks(cluster)
    harness.archive_programs(cluster)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    cluster.simulator.run_for(4 * SECOND)
    for disks in (copy, copy_disks(cluster)):
        run_from_disks(cluster, disks)
        assert not is_in_store(cluster, deleted) and harness.list_ids(cluster) == [kept.id]
        assert harness.get_stored_bytes(cluster, "colleague") == 0
        with pytest.raises(NotFoundError):
            cluster.get_status(deleted)


def test_programs_are_listed_after_a_move_whose_programs_were_all_deleted(cluster):
    (deleted,) = close_programs(cluster, ["researcher"])
    start_move(cluster)
    run_from_disks(cluster, copy_disks(cluster), 0)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    jobs = close_programs(cluster, ["researcher"] * 6)
    harness.archive_programs(cluster)
    assert not is_in_store(cluster, deleted) and harness.list_ids(cluster) == [job.id for job in reversed(jobs)]


def test_move_to_a_former_url_is_abandoned(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    cluster.object_store.write_corruption_probability = 1
    start_move(cluster)
    harness.set_archive(cluster, f"{harness.URL}-2")
    cluster.simulator.run_for(5 * SECOND)
    cluster.object_store.write_corruption_probability = 0
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    assert harness.list_bundle_objects(cluster) == harness.list_used_objects(cluster) and is_in_store(cluster, job)
    assert all(name.startswith(f"{harness.URL}-2/") for name in harness.list_bundle_objects(cluster))
