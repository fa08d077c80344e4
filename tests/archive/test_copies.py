"""A restored or copied cluster shares its archived programs with the original, and erases none until it takes over."""

import contextlib
from unittest import mock

import pytest

from qlease.ledger.archive import archiver, bundles, periods, registry
from qlease.ledger.archive.eraser import SWEEP_DELAY_S, Eraser
from qlease.ledger.archive.ownership import Ownership
from qlease.model.errors import ArchiveDamagedError, UnavailableError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.object_store import _StoreClient
from tests.archive import harness
from tests.archive.harness import (
    archive_programs,
    assert_is_deleted,
    call_shard,
    close_programs,
    copy_disks,
    get_leader,
    is_in_store,
    run_from_disks,
    wait_until,
)
from tests.expected_failures import expect_error, expect_failure
from tests.verify.harness import build_line_testbed

COPY_KINDS = ["restore", "directory"]


def create_copy(cluster, kind):
    """Return the arguments with which `run_from_disks` starts a copy of the shard as it is now."""
    if kind == "restore":
        return {"disks": harness.back_up_shard(cluster)}
    return {"disks": copy_disks(cluster), "directory_id": "copy"}


def copy_catalog_disks(cluster):
    return {name: cluster.disks[name].clone() for name in cluster.groups[0]}


def replace_catalog_disks(cluster, disks):
    for name in disks:
        cluster.crash_node(name)
    cluster.disks |= disks
    for name in disks:
        cluster.start_node(name)


def archive_new_programs(cluster, users):
    jobs = close_programs(cluster, users)
    archive_programs(cluster)
    cluster.simulator.run_for(2 * SECOND)
    return jobs


def delete_program(cluster, job):
    call_shard(cluster, api.DeleteProgram(job.id, None))


def convert_to_release_0_7(cluster, users):
    """Archive programs, and return them and disks that have only the rows and objects of release 0.7.0."""

    async def check_ownership(*_):
        return True, None

    async def call_as_owner(*_):
        pass

    with (
        mock.patch.object(archiver, "build_prefix", lambda group, _, name: f"{group}/{name[:2]}/{name[2:]}"),
        mock.patch.object(periods, "LINEAGE_KEY", "archive-unused/"),
        mock.patch.multiple(Ownership, check_ownership=check_ownership, call_as_owner=call_as_owner),
    ):
        jobs = archive_new_programs(cluster, users)
    for name in set(cluster.object_store.objects) - harness.list_bundle_objects(cluster):
        del cluster.object_store.objects[name]
    return jobs, copy_disks(cluster)


@pytest.mark.parametrize("kind", COPY_KINDS)
@pytest.mark.parametrize("cause", ["user", "retention"])
def test_deletion_in_a_copy_leaves_the_programs_of_the_original(cluster, kind, cause):
    jobs = archive_new_programs(cluster, ["researcher"] * 6)
    expected, objects = [harness.read_program(cluster, job) for job in jobs], set(cluster.object_store.objects)
    original = copy_disks(cluster)
    run_from_disks(cluster, duration_s=0, **create_copy(cluster, kind))
    if cause == "retention":
        harness.set_retention(cluster, 1)
    else:
        for job in jobs:
            delete_program(cluster, job)
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    for job in jobs:
        assert_is_deleted(cluster, job)
    status = harness.get_status(cluster)
    assert (status.has_foreign_objects, status.program_count, status.unerased_count, status.error) == (True, 0, 6, None)
    assert harness.get_stored_bytes(cluster) == 0 and objects <= set(cluster.object_store.objects)
    harness.set_retention(cluster, None)
    run_from_disks(cluster, original)
    assert [harness.read_program(cluster, job) for job in jobs] == expected
    assert not harness.get_status(cluster).has_foreign_objects


@pytest.mark.parametrize("kind", COPY_KINDS)
def test_copy_erases_its_own_programs_at_once_and_inherited_ones_after_a_take_over(cluster, kind):
    inherited, kept = archive_new_programs(cluster, ["researcher"] * 2)
    expected = harness.read_program(cluster, kept)
    run_from_disks(cluster, duration_s=0, **create_copy(cluster, kind))
    (own,) = archive_new_programs(cluster, ["researcher"])
    for job in (inherited, own):
        delete_program(cluster, job)
    wait_until(cluster, lambda: not is_in_store(cluster, own))
    assert is_in_store(cluster, inherited)
    harness.take_over(cluster)
    cluster.simulator.run_for(5 * SECOND)
    assert not is_in_store(cluster, inherited) and harness.read_program(cluster, kept) == expected
    assert harness.list_bundle_objects(cluster) == harness.list_used_objects(cluster)
    status = harness.get_status(cluster)
    assert (status.has_foreign_objects, status.program_count, status.unerased_count) == (False, 1, 0)


def test_take_over_stops_the_original_until_it_takes_over_again(cluster):
    (archived,) = archive_new_programs(cluster, ["researcher"])
    original = copy_disks(cluster)
    run_from_disks(cluster, harness.back_up_shard(cluster), 0)
    harness.take_over(cluster)
    run_from_disks(cluster, original, 0)
    delete_program(cluster, archived)
    (later,) = close_programs(cluster, ["researcher"])
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    assert is_in_store(cluster, archived) and not is_in_store(cluster, later)
    assert "has taken over" in harness.get_status(cluster).error
    harness.take_over(cluster)
    wait_until(cluster, lambda: is_in_store(cluster, later) and not is_in_store(cluster, archived))


def test_upload_that_a_take_over_has_interrupted_is_not_committed(cluster):
    close_programs(cluster, ["researcher"])
    harness.set_archive(cluster)
    harness.wait_for_object(cluster, ".pack")
    pending, store = get_leader(cluster).archive.reader.rows.find_pending_bundle(), cluster.object_store
    claim = registry.Claim(1, "another")
    registry.put_claim(store.open_without_faults(harness.URL), "simulated", registry.get_creator(pending.prefix), claim)
    cluster.simulator.run_for(10 * SECOND)
    assert harness.get_status(cluster).program_count == 0
    harness.take_over(cluster)
    wait_until(cluster, lambda: harness.get_status(cluster).program_count == 1)
    cluster.simulator.run_for(SECOND)
    assert harness.list_bundle_objects(cluster) == harness.list_used_objects(cluster)


def test_take_over_applies_the_last_deletions_of_the_original(cluster):
    (job,) = archive_new_programs(cluster, ["researcher"])
    original = copy_disks(cluster)
    run_from_disks(cluster, harness.back_up_shard(cluster), 5)
    copy = copy_disks(cluster)
    run_from_disks(cluster, original, 0)
    delete_program(cluster, job)
    with mock.patch.object(Eraser, "follow_owners", mock.AsyncMock(return_value=1)):
        run_from_disks(cluster, copy, 0)
        harness.take_over(cluster)
        cluster.simulator.run_for(5 * SECOND)
    assert harness.get_stored_bytes(cluster) == 0 and not is_in_store(cluster, job)


@pytest.mark.parametrize("kind", COPY_KINDS)
def test_copy_does_not_sweep_the_upload_of_the_original(cluster, kind):
    close_programs(cluster, ["researcher"])
    harness.set_archive(cluster)
    harness.wait_for_object(cluster, ".pack")
    packs, store = harness.list_bundle_objects(cluster), cluster.object_store
    store.failure_probability = 1
    run_from_disks(cluster, duration_s=0, **create_copy(cluster, kind))
    harness.set_archive(cluster, None)
    cluster.simulator.run_for(2 * SECOND)
    store.failure_probability = 0
    cluster.simulator.run_for(3 * SWEEP_DELAY_S * SECOND)
    assert harness.list_bundle_objects(cluster) == packs


def test_upload_whose_pack_has_vanished_is_not_committed(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    expected, objects = harness.read_program(cluster, job), cluster.object_store.objects
    harness.set_archive(cluster)
    harness.wait_for_object(cluster, ".manifest")
    del objects[next(name for name in objects if name.endswith(".pack"))]
    archive_programs(cluster)
    harness.restart_shard(cluster)
    assert harness.read_program(cluster, job) == expected


def test_copy_does_not_use_an_upload_that_lacks_rows(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    expected = harness.read_program(cluster, job)
    with mock.patch("qlease.ledger.archive.uploads.list_row_keys", lambda _: []):
        harness.set_archive(cluster)
        harness.wait_for_object(cluster, ".manifest")
    run_from_disks(cluster, harness.back_up_shard(cluster), 5)
    assert not harness.list_program_keys(get_leader(cluster)) and harness.read_program(cluster, job) == expected


def test_deletion_is_refused_while_the_store_rejects_writes(cluster):
    (job,) = archive_new_programs(cluster, ["researcher"])
    expected = harness.read_program(cluster, job)
    cluster.object_store.is_read_only = True
    with pytest.raises(UnavailableError):
        delete_program(cluster, job)
    assert harness.read_program(cluster, job) == expected


@pytest.mark.parametrize("deleter", ["original", "copy"])
def test_deletion_holds_through_a_restore_that_precedes_its_erasure(cluster, deleter):
    deleted, kept = archive_new_programs(cluster, ["colleague", "researcher"])
    if deleter == "copy":
        run_from_disks(cluster, harness.back_up_shard(cluster, 98), 2)
    backup = harness.back_up_shard(cluster)
    delete_program(cluster, deleted)
    cluster.object_store.is_read_only = True
    run_from_disks(cluster, backup, 0)
    assert_is_deleted(cluster, deleted)
    cluster.simulator.run_for(2 * SECOND)
    assert harness.get_stored_bytes(cluster, "colleague") == 0 and is_in_store(cluster, deleted)
    cluster.object_store.is_read_only = False
    harness.take_over(cluster)
    wait_until(cluster, lambda: not is_in_store(cluster, deleted))
    assert harness.list_ids(cluster) == [kept.id]


@pytest.mark.parametrize("has_taken_over", [False, True])
def test_deletion_in_one_restore_applies_to_another_only_after_a_take_over(cluster, has_taken_over):
    (job,) = archive_new_programs(cluster, ["researcher"])
    first, second = (harness.back_up_shard(cluster, history_id) for history_id in (98, 99))
    run_from_disks(cluster, first, 0)
    if has_taken_over:
        harness.take_over(cluster)
    delete_program(cluster, job)
    run_from_disks(cluster, second, 2)
    assert harness.list_ids(cluster) == ([] if has_taken_over else [job.id])


@pytest.mark.parametrize("kind", COPY_KINDS)
@pytest.mark.parametrize("has_copy_run", [False, True])
def test_copy_releases_the_bytes_of_programs_that_the_original_has_erased(cluster, kind, has_copy_run):
    jobs = archive_new_programs(cluster, ["researcher", "colleague"] * 6)
    original, copy = copy_disks(cluster), create_copy(cluster, kind)
    if has_copy_run:
        run_from_disks(cluster, duration_s=5, **copy)
        copy["disks"] = copy_disks(cluster)
        run_from_disks(cluster, original, 0)
    for job in jobs[1::2] + jobs[:4:2]:
        delete_program(cluster, job)
    wait_until(cluster, lambda: harness.get_status(cluster).program_count == 4)
    cluster.simulator.run_for(SECOND)
    expected = harness.get_stored_bytes(cluster), 0, harness.get_status(cluster).byte_count
    run_from_disks(cluster, duration_s=10, **copy)
    stored_bytes = [harness.get_stored_bytes(cluster, user) for user in ("researcher", "colleague")]
    assert (*stored_bytes, harness.get_status(cluster).byte_count) == expected


@pytest.mark.parametrize("kind", [None, *COPY_KINDS])
def test_objects_of_release_0_7_belong_only_to_the_original(cluster, kind):
    (deleted, kept), disks = convert_to_release_0_7(cluster, ["researcher"] * 2)
    run_from_disks(cluster, duration_s=2, **(create_copy(cluster, kind) if kind else {"disks": disks}))
    delete_program(cluster, deleted)
    (later,) = close_programs(cluster, ["researcher"])
    cluster.simulator.run_for(10 * SECOND)
    assert is_in_store(cluster, kept) and is_in_store(cluster, later)
    assert is_in_store(cluster, deleted) == harness.get_status(cluster).has_foreign_objects == (kind is not None)


def test_copy_in_which_release_0_7_has_archived_more_does_not_claim_the_inherited_objects(cluster):
    (inherited,), _ = convert_to_release_0_7(cluster, ["researcher"])
    copy_time_us = harness.read_wall_time_us(cluster)
    _, disks = convert_to_release_0_7(cluster, ["researcher"])
    run_from_disks(cluster, disks, 2, "copy", copy_time_us)
    delete_program(cluster, inherited)
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    assert is_in_store(cluster, inherited) and harness.get_status(cluster).has_foreign_objects


def test_copy_made_after_the_upgrade_does_not_claim_the_objects_of_release_0_7(cluster):
    (job,), disks = convert_to_release_0_7(cluster, ["researcher"])
    cluster.object_store.failure_probability = 1
    run_from_disks(cluster, disks, 2)
    run_from_disks(cluster, copy_disks(cluster), 0, directory_id="copy")
    cluster.object_store.failure_probability = 0
    delete_program(cluster, job)
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    assert is_in_store(cluster, job)


def test_empty_store_does_not_get_the_identity_of_a_store_of_release_0_7(cluster):
    (archived,), disks = convert_to_release_0_7(cluster, ["researcher"])
    cluster.object_store.objects = {}
    run_from_disks(cluster, disks, 0)
    close_programs(cluster, ["researcher"])
    cluster.simulator.run_for(10 * SECOND)
    assert not cluster.object_store.objects and "identity" in harness.get_status(cluster).error
    with pytest.raises(ArchiveDamagedError):
        cluster.get_status(archived)


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_deletion_after_a_restore_erases_the_copy_that_was_archived_after_the_backup(cluster, is_deleted_first):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    backup = harness.back_up_shard(cluster)
    (later,) = archive_new_programs(cluster, ["researcher"])
    expected = [harness.read_program(cluster, job) for job in (kept, later)]
    later_backup = harness.back_up_shard(cluster, 98)
    run_from_disks(cluster, backup, 5)
    if is_deleted_first:
        delete_program(cluster, deleted)
        cluster.simulator.run_for(12 * SECOND)
        assert is_in_store(cluster, deleted)
    harness.take_over(cluster)
    if not is_deleted_first:
        cluster.simulator.run_for(2 * SECOND)
        harness.restart_shard(cluster)
        delete_program(cluster, deleted)
    cluster.simulator.run_for(15 * SECOND)
    assert not is_in_store(cluster, deleted) and harness.get_status(cluster).error is None
    run_from_disks(cluster, later_backup, 0)
    assert [harness.read_program(cluster, job) for job in (kept, later)] == expected


def test_deletion_erases_an_upload_that_a_change_of_the_url_has_interrupted(cluster):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    expected = harness.read_program(cluster, kept)
    with mock.patch.object(bundles, "check_generation", side_effect=UnavailableError("an injected failure")):
        harness.set_archive(cluster)
        harness.wait_for_object(cluster, ".manifest")
        harness.set_archive(cluster, None)
        wait_until(cluster, lambda: get_leader(cluster).archive.reader.rows.find_pending_bundle() is None)
    harness.set_archive(cluster, harness.URL + "2")
    wait_until(cluster, lambda: harness.get_status(cluster).program_count == 2)
    assert sum(name.endswith(".manifest") for name in cluster.object_store.objects) > 1
    delete_program(cluster, deleted)
    cluster.simulator.run_for(15 * SECOND)
    assert not is_in_store(cluster, deleted) and harness.read_program(cluster, kept) == expected


@pytest.mark.parametrize(("kind", "is_running"), [("restore", False), ("directory", False), ("directory", True)])
def test_deletion_holds_for_a_program_that_was_archived_after_the_backup(cluster, kind, is_running):
    harness.set_archive(cluster, after_s=3600)
    (kept,) = close_programs(cluster, ["researcher"])
    cluster.simulator.run_for(2 * SECOND)
    if is_running:
        deleted = harness.submit_program(cluster, "colleague", gate_count=400)
        wait_until(cluster, lambda: deleted.id in get_leader(cluster).state.programs)
    else:
        (deleted,) = close_programs(cluster, ["colleague"])
    copy, catalog_disks = create_copy(cluster, kind), copy_catalog_disks(cluster)
    wait_until(cluster, lambda: not get_leader(cluster).state.programs)
    archive_programs(cluster)
    delete_program(cluster, deleted)
    wait_until(cluster, lambda: not is_in_store(cluster, deleted))
    replace_catalog_disks(cluster, catalog_disks)
    run_from_disks(cluster, duration_s=10 if is_running else 1, **copy)
    assert_is_deleted(cluster, deleted)
    assert harness.list_ids(cluster) == [kept.id] and not is_in_store(cluster, deleted)


def test_deletion_holds_through_a_second_restore_of_a_backup_without_bundles(cluster):
    harness.set_archive(cluster, after_s=3600)
    (job,) = close_programs(cluster, ["researcher"])
    cluster.simulator.run_for(2 * SECOND)
    first, second = (harness.back_up_shard(cluster, history_id) for history_id in (98, 99))
    run_from_disks(cluster, first, 2)
    harness.take_over(cluster)
    archive_programs(cluster)
    delete_program(cluster, job)
    run_from_disks(cluster, second, 2)
    assert_is_deleted(cluster, job)


def test_deletion_leaves_a_later_program_with_the_same_id(cluster):
    archive_new_programs(cluster, ["researcher"])
    backup = harness.back_up_shard(cluster)
    (job,) = archive_new_programs(cluster, ["researcher"])
    delete_program(cluster, job)
    run_from_disks(cluster, backup, 0)
    call_shard(cluster, harness.build_creation(job), ProgramStatus)
    call_shard(cluster, api.CancelProgram(job.id, None), ProgramStatus)
    harness.restart_shard(cluster)
    cluster.simulator.run_for(10 * SECOND)
    assert job.id in harness.list_ids(cluster)


def test_deletion_in_a_drill_leaves_a_program_that_the_backup_has_on_disk(cluster):
    harness.set_archive(cluster, after_s=3600)
    (job,) = close_programs(cluster, ["researcher"])
    cluster.simulator.run_for(2 * SECOND)
    drill, backup = (harness.back_up_shard(cluster, history_id) for history_id in (98, 99))
    run_from_disks(cluster, drill, 0)
    archive_programs(cluster)
    delete_program(cluster, job)
    run_from_disks(cluster, backup, 5)
    assert harness.list_ids(cluster) == [job.id]


def test_clone_erases_nothing_until_one_take_over_that_holds_for_all_its_leaders(cluster):
    (job,) = archive_new_programs(cluster, ["researcher"])
    cluster.object_store.copied_us = harness.read_wall_time_us(cluster)
    run_from_disks(cluster, copy_disks(cluster), 0)
    delete_program(cluster, job)
    cluster.simulator.run_for(10 * SECOND)
    assert is_in_store(cluster, job) and harness.get_status(cluster).has_foreign_objects
    harness.take_over(cluster)
    wait_until(cluster, lambda: not is_in_store(cluster, job))
    (later,) = archive_new_programs(cluster, ["researcher"])
    cluster.crash_node(cluster.find_leader(cluster.groups[1]))
    get_leader(cluster)
    delete_program(cluster, later)
    wait_until(cluster, lambda: not is_in_store(cluster, later))


@pytest.mark.parametrize("cause", ["user", "retention"])
def test_exact_clone_erases_nothing_of_an_original_that_has_run_since(cluster, cause):
    (job,) = archive_new_programs(cluster, ["researcher"])
    expected, clone = harness.read_program(cluster, job), copy_disks(cluster)
    cluster.simulator.run_for(round((archiver.HEARTBEAT_INTERVAL_S + 1) * SECOND))
    original = copy_disks(cluster)
    run_from_disks(cluster, clone, 0)
    harness.set_retention(cluster, 1) if cause == "retention" else delete_program(cluster, job)
    cluster.simulator.run_for(2 * SWEEP_DELAY_S * SECOND)
    assert_is_deleted(cluster, job)
    assert is_in_store(cluster, job) and harness.get_status(cluster).has_foreign_objects
    harness.set_retention(cluster, None)
    run_from_disks(cluster, original)
    assert harness.read_program(cluster, job) == expected and not harness.get_status(cluster).has_foreign_objects
    assert sum(name.endswith(".heartbeat") for name in cluster.object_store.objects) == 2


def test_reverted_machine_applies_the_deletions_since_its_snapshot(cluster):
    (archived,) = archive_new_programs(cluster, ["researcher"])
    harness.set_archive(cluster, after_s=3600)
    cluster.simulator.run_for(2 * SECOND)
    (later,) = close_programs(cluster, ["researcher"])
    snapshot = copy_disks(cluster)
    archive_programs(cluster)
    for job in (archived, later):
        delete_program(cluster, job)
    cluster.simulator.run_for(round((archiver.HEARTBEAT_INTERVAL_S + 1) * SECOND))
    run_from_disks(cluster, snapshot, 5)
    assert harness.list_ids(cluster) == [] and harness.get_stored_bytes(cluster) == 0


@expect_failure("a clone of a stopped cluster equals its restart", "assert is_in_store")
def test_exact_clone_erases_nothing_of_an_original_that_has_not_run_since(cluster):
    (job,) = archive_new_programs(cluster, ["researcher"])
    run_from_disks(cluster, copy_disks(cluster), 0)
    delete_program(cluster, job)
    cluster.simulator.run_for(10 * SECOND)
    assert is_in_store(cluster, job)


@pytest.mark.parametrize("is_original_restored", [False, True])
def test_deletion_holds_through_a_backup_from_before_the_archive_once_that_is_set_again(cluster, is_original_restored):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    if is_original_restored:
        run_from_disks(cluster, harness.back_up_shard(cluster, 98), 2)
    backup = harness.back_up_shard(cluster)
    archive_programs(cluster)
    delete_program(cluster, deleted)
    run_from_disks(cluster, backup, 5)
    assert harness.list_ids(cluster) == [kept.id]


@expect_failure("the backup equals that of a cluster without an archive", "list_ids")
def test_deletion_holds_through_a_backup_from_before_the_archive_until_that_is_set_again(cluster):
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    backup, catalog_disks = harness.back_up_shard(cluster), copy_catalog_disks(cluster)
    archive_programs(cluster)
    delete_program(cluster, deleted)
    replace_catalog_disks(cluster, catalog_disks)
    run_from_disks(cluster, backup, 5)
    assert harness.list_ids(cluster) == [kept.id]


def test_restored_cluster_serves_no_inherited_program_until_the_store_has_answered(cluster):
    harness.set_archive(cluster, after_s=3600)
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    cluster.simulator.run_for(2 * SECOND)
    backup, store = harness.back_up_shard(cluster), cluster.object_store
    archive_programs(cluster)
    delete_program(cluster, deleted)
    harness.set_archive(cluster, after_s=3600)
    store.failure_probability = 1
    run_from_disks(cluster, backup, 2)
    for request in (api.GetProgram(deleted.id, None), api.ListPrograms(None, 10)):
        with pytest.raises(UnavailableError, match="which programs were deleted"):
            call_shard(cluster, request, object)
    (new,) = close_programs(cluster, ["researcher"])
    assert harness.list_ids(cluster, limit=1) == [new.id]
    store.failure_probability = 0
    cluster.simulator.run_for(35 * SECOND)
    store.failure_probability = 1
    harness.restart_shard(cluster)
    assert harness.list_ids(cluster) == [new.id, kept.id]


@pytest.mark.parametrize("cause", ["later URL", "take-over"])
def test_deletion_holds_for_a_program_that_the_restored_cluster_has_archived_itself(cluster, cause):
    harness.set_archive(cluster, after_s=3600)
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    cluster.simulator.run_for(2 * SECOND)
    backup, url = harness.back_up_shard(cluster), harness.URL + "2" * (cause == "later URL")
    harness.set_archive(cluster, url)
    wait_until(cluster, lambda: harness.get_status(cluster).program_count == 2)
    original = copy_disks(cluster)
    harness.set_archive(cluster)
    run_from_disks(cluster, backup, 0)
    wait_until(cluster, lambda: harness.get_status(cluster).program_count == 2)
    restored = copy_disks(cluster)
    run_from_disks(cluster, original, 0)
    delete_program(cluster, deleted)
    run_from_disks(cluster, restored, 2)
    harness.take_over(cluster) if cause == "take-over" else harness.set_archive(cluster, url)
    cluster.simulator.run_for(3 * SECOND)
    assert harness.list_ids(cluster) == [kept.id]


def test_take_over_leaves_the_orphaned_program_of_a_key_that_was_used_again_and_deleted(cluster):
    archive_new_programs(cluster, ["researcher"])
    backup = harness.back_up_shard(cluster)
    (job,) = archive_new_programs(cluster, ["researcher"])
    run_from_disks(cluster, backup, 0)
    harness.set_archive(cluster, after_s=3600)
    cluster.simulator.run_for(2 * SECOND)
    call_shard(cluster, harness.build_creation(job), ProgramStatus)
    call_shard(cluster, api.CancelProgram(job.id, None), ProgramStatus)
    delete_program(cluster, job)
    harness.take_over(cluster)
    cluster.simulator.run_for(15 * SECOND)
    assert is_in_store(cluster, job)


def test_exact_clone_erases_nothing_in_a_former_store(cluster):
    (job,) = archive_new_programs(cluster, ["researcher"])
    harness.set_archive(cluster, None)
    cluster.simulator.run_for(2 * SECOND)
    clone = copy_disks(cluster)
    cluster.simulator.run_for(round((archiver.HEARTBEAT_INTERVAL_S + 1) * SECOND))
    run_from_disks(cluster, clone, 0)
    delete_program(cluster, job)
    cluster.simulator.run_for(10 * SECOND)
    assert is_in_store(cluster, job)


def test_deletion_in_a_copy_from_before_the_archive_does_not_reach_a_restore_of_the_original(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    original = copy_disks(cluster)
    run_from_disks(cluster, copy_disks(cluster), 0, "copy")
    archive_programs(cluster)
    delete_program(cluster, job)
    harness.set_archive(cluster, after_s=3600)
    run_from_disks(cluster, original, 3)
    run_from_disks(cluster, harness.back_up_shard(cluster), 3)
    assert harness.list_ids(cluster) == [job.id]


def test_clone_that_has_not_read_its_store_leaves_no_marker_of_the_original(cluster):
    (job,) = archive_new_programs(cluster, ["researcher"])
    clone, store = copy_disks(cluster), cluster.object_store
    cluster.simulator.run_for(round((archiver.HEARTBEAT_INTERVAL_S + 1) * SECOND))
    backup, store.failure_probability = harness.back_up_shard(cluster), 1
    run_from_disks(cluster, clone, 17)
    store.failure_probability = 0
    with contextlib.suppress(UnavailableError):
        delete_program(cluster, job)
    run_from_disks(cluster, backup, 2)
    assert harness.list_ids(cluster) == [job.id]


def run_deployment(cluster, disks, duration_s):
    """Start hosts that have no `location.json`, as after an upgrade from 0.7.0 or with new disks."""
    run_from_disks(cluster, disks, duration_s, copy_time_us=harness.read_wall_time_us(cluster))


@pytest.mark.parametrize("is_restored", [False, True])
def test_deletion_in_an_upgraded_copy_of_a_deployment_does_not_reach_the_upgraded_original(cluster, is_restored):
    (job,), original = convert_to_release_0_7(cluster, ["researcher"])
    if is_restored:
        original = harness.back_up_shard(cluster)
    run_deployment(cluster, {name: disk.clone() for name, disk in original.items()}, 2)
    delete_program(cluster, job)
    run_deployment(cluster, original, 2)
    harness.take_over(cluster)
    cluster.simulator.run_for(5 * SECOND)
    assert harness.list_ids(cluster) == [job.id] and is_in_store(cluster, job)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_deletion_holds_through_a_backup_of_a_deployment_whose_leader_has_a_newer_disk(cluster, is_upgraded):
    if not is_upgraded:
        run_deployment(cluster, copy_disks(cluster), 2)
    deleted, kept = close_programs(cluster, ["researcher"] * 2)
    if is_upgraded:
        run_deployment(cluster, copy_disks(cluster), 2)
    backup = harness.back_up_shard(cluster)
    run_deployment(cluster, copy_disks(cluster), 2)
    archive_programs(cluster)
    delete_program(cluster, deleted)
    run_deployment(cluster, backup, 5)
    assert harness.list_ids(cluster) == [kept.id]


TAKE_OVER_CASES = [
    True,
    pytest.param(False, marks=expect_failure("an upgraded original equals an upgraded copy", "list_ids")),
]


@pytest.mark.parametrize("has_taken_over", TAKE_OVER_CASES)
def test_deletion_in_an_upgraded_deployment_holds_through_a_backup_of_release_0_7(cluster, has_taken_over):
    (job,), disks = convert_to_release_0_7(cluster, ["researcher"])
    backup = harness.back_up_shard(cluster)
    run_deployment(cluster, disks, 2)
    delete_program(cluster, job)
    if has_taken_over:
        harness.take_over(cluster)
    run_deployment(cluster, backup, 2)
    assert harness.list_ids(cluster) == []


@pytest.mark.parametrize("is_alias", [False, True])
def test_second_url_of_a_store_does_not_make_a_clone(cluster, is_alias):
    (job,), store, url = archive_new_programs(cluster, ["researcher"]), cluster.object_store, harness.URL + "2"
    instance_ids = get_leader(cluster).archive.reader.rows.find_lineage().instance_ids
    if not is_alias:
        store.objects |= {name.replace(harness.URL, url): content for name, content in store.objects.items()}
    with mock.patch(
        f"{_StoreClient.__module__}._StoreClient",
        lambda store, name, given_url: _StoreClient(store, name, harness.URL if is_alias else given_url),
    ):
        harness.set_archive(cluster, url)
        cluster.simulator.run_for(round((archiver.HEARTBEAT_INTERVAL_S + 3) * SECOND))
        delete_program(cluster, job)
        cluster.simulator.run_for(5 * SECOND)
    assert get_leader(cluster).archive.reader.rows.find_lineage().instance_ids == instance_ids
    assert harness.get_status(cluster).unerased_count == 0


def create_cluster_before_upgrade():
    layout = build_layout(build_line_testbed(4), 2, coordinator_count=3, protocol_version=RELEASE_0_8_VERSION - 1)
    return SimulatedCluster(layout, 0)


@pytest.mark.parametrize("has_taken_over", TAKE_OVER_CASES)
def test_deletion_in_an_upgraded_deployment_holds_through_a_backup_from_during_the_upgrade(has_taken_over):
    with harness.use_small_limits():
        (job,), disks = convert_to_release_0_7(cluster := create_cluster_before_upgrade(), ["researcher"])
        run_deployment(cluster, disks, 2)
        backup = harness.back_up_shard(cluster)
        # The next leader's host was upgraded later, so it begins an instance that the backup does not name.
        run_deployment(cluster, copy_disks(cluster), 2)
        delete_program(cluster, job)
        if has_taken_over:
            harness.take_over(cluster)
        run_deployment(cluster, backup, 2)
        assert harness.list_ids(cluster) == []


def test_deletion_in_a_copy_made_after_a_rollback_does_not_reach_the_upgraded_original():
    with harness.use_small_limits():
        cluster = create_cluster_before_upgrade()
        (job,), disks = convert_to_release_0_7(cluster, ["researcher"])
        # This run registers an instance, which stays in the log after the rollback.
        run_deployment(cluster, disks, 2)
        original = copy_disks(cluster)
        run_deployment(cluster, copy_disks(cluster), 2)
        delete_program(cluster, job)
        run_deployment(cluster, original, 5)
        assert harness.list_ids(cluster) == [job.id] and is_in_store(cluster, job)


LOOKS_LIKE_A_COPY = expect_error("a host that 0.7.0 ran may be a copy", UnavailableError, "were deleted")


@pytest.mark.parametrize("leader_count", [1, 2])
@pytest.mark.parametrize("is_restored", [pytest.param(False, marks=LOOKS_LIKE_A_COPY), True])
def test_leader_that_was_upgraded_later_needs_the_store_only_after_a_restore(is_restored, leader_count):
    with harness.use_small_limits():
        convert_to_release_0_7(cluster := create_cluster_before_upgrade(), ["researcher"])
        harness.set_archive(cluster, after_s=3600)
        cluster.simulator.run_for(2 * SECOND)
        (job,) = close_programs(cluster, ["researcher"])
        run_deployment(cluster, copy_disks(cluster), 3)
        cluster.object_store.failure_probability = 1
        run_deployment(cluster, harness.back_up_shard(cluster) if is_restored else copy_disks(cluster), 2)
        for _ in range(leader_count - 1):
            run_deployment(cluster, copy_disks(cluster), 2)
        with pytest.raises(UnavailableError, match="were deleted") if is_restored else contextlib.nullcontext():
            assert call_shard(cluster, api.GetProgram(job.id, None), ProgramStatus).state == "completed"
