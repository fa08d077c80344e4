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
)
from tests.expected_failures import expect_failure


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


FORKED_ORIGINAL = expect_failure("after an exact clone's heartbeat, the original counts as the copy", "not is_in_store")


@pytest.mark.parametrize(
    ("directory_id", "has_take_over"),
    [("copy", False), ("", True), pytest.param("", False, marks=FORKED_ORIGINAL)],
    ids=["copy", "exact clone and take-over", "exact clone"],
)
def test_original_reads_and_deletes_after_a_copy_has_overtaken_its_upload(cluster, directory_id, has_take_over):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    expected = harness.read_program(cluster, kept)
    start_move(cluster)
    copy, original, objects = copy_disks(cluster), stop_after_commit(cluster), cluster.object_store.objects
    late_manifest = {name: content for name, content in objects.items() if name.endswith(".manifest")}
    run_from_disks(cluster, copy, directory_id=directory_id)
    objects |= late_manifest
    run_from_disks(cluster, original, 0)
    assert harness.read_program(cluster, kept) == expected
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    if has_take_over:
        harness.take_over(cluster)
    cluster.simulator.wait_until(lambda: not is_in_store(cluster, deleted), harness.TIMEOUT_NS, 100 * MILLISECOND)
    harness.assert_is_deleted(cluster, deleted)
    assert harness.read_program(cluster, kept) == expected
    assert not is_in_store(cluster, deleted)


@pytest.mark.parametrize("suffix", [".pack", ".manifest"])
@pytest.mark.parametrize("has_original_committed", [False, True])
@pytest.mark.parametrize(("delay_s", "is_deleted_first"), [(0, False), (5, False), (0, True)])
def test_deletion_after_a_restore_removes_the_interrupted_upload(
    cluster, suffix, has_original_committed, delay_s, is_deleted_first
):
    """A restored cluster erases an inherited object only after a take-over, which may also follow the deletion."""
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    expected = harness.read_program(cluster, kept)
    start_move(cluster, suffix)
    backup = harness.back_up_shard(cluster)
    if has_original_committed:
        stop_after_commit(cluster)
    run_from_disks(cluster, backup, delay_s)
    if not is_deleted_first:
        harness.take_over(cluster)
    call_shard(cluster, api.DeleteProgram(deleted.id, None))
    if is_deleted_first:
        cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
        harness.assert_is_deleted(cluster, deleted)
        assert is_in_store(cluster, deleted)
        harness.take_over(cluster)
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
