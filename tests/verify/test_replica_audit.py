"""The audit of whole replicas: damage, missing programs, backups, and that it changes no file."""

import contextlib
import shutil
import sqlite3
from unittest import mock

import pytest
from msgspec.structs import replace

from qlease.cluster.checked_records import update_replica_superblock
from qlease.cluster.config import read_config, store_cached_map
from qlease.model.program import PARITIES_OUTPUT, Submission
from qlease.model.settings import Settings
from qlease.model.time_units import SECOND
from qlease.raft.inspection import survey_directory
from qlease.storage.end_marker import EndMarker
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.log_reader import SNAPSHOT_FILE
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.rows import build_row
from qlease.storage.records.table import RecordTable
from qlease.verify.audit import directory_audit, replica_checks
from qlease.verify.audit.audit_records import get_audit_directory
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.audit.evidence import Violation
from qlease.verify.audit.replica_checks import check_program_presence
from qlease.verify.audit.replica_reader import ReplicaExport
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.scenario import SMALL_LIMITS
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, write_data_directory


@pytest.fixture(scope="module")
def cluster():
    """The first program is closed, and a snapshot has replaced its log entries."""
    layout = build_layout(build_line_testbed(4), 2, coordinator_count=3, settings=Settings())
    cluster = SimulatedCluster(layout, storage_limits=SMALL_LIMITS)
    for executions in (1, 8):
        submit_mirror_program(cluster, executions=executions)
        assert cluster.run_until_done()
        cluster.simulator.run_for(10 * SECOND)
    return cluster


@pytest.fixture
def directory(cluster, tmp_path):
    directory = write_data_directory(cluster, tmp_path)
    shutil.rmtree(get_audit_directory(directory))
    return directory


def open_database(directory, name):
    return contextlib.closing(sqlite3.connect(directory.get_node_directory(name) / RECORDS_FILE))


def omit_record(directory, name, key):
    """Remove a record and keep the digests right, as in a replica to which a transfer never sent it."""
    with open_database(directory, name) as connection:
        (table := RecordTable(connection)).create_schema()
        table.write_rows([build_row(key, "", 0, table.get_row(key).version, None)])


def list_violations(directory):
    return [str(violation) for violation in audit_cluster(directory.path, process_count=1).violations]


@pytest.mark.parametrize("names", [["ledger-0-c0"], ["ledger-0-c2"], ["ledger-0-c0", "ledger-0-c1"]])
def test_program_that_replicas_lack_is_reported(cluster, directory, names):
    for name in names:
        omit_record(directory, name, f"program/{cluster.jobs[0].id}")
    (violation,) = list_violations(directory)
    assert violation.startswith(f"P3 program {cluster.jobs[0].id}: it is missing from {', '.join(names)}, but")


def test_log_that_ends_before_its_end_marker_is_reported(directory):
    path = directory.get_node_directory("ledger-0-c1")
    term, index = (survey := survey_directory(path)).log_end
    with contextlib.closing(DiskFileSystem(path)) as files:
        EndMarker(files, survey.history_id).mark_recovered_entries((term, index + 1), (0, 0))
    (violation,) = list_violations(directory)
    assert violation.startswith("P3 replica ledger-0-c1: it is damaged") and "has stored the log up to" in violation


@pytest.mark.parametrize("is_running", [False, True])
def test_replicas_that_await_lost_entries_do_not_count_toward_the_majority(directory, is_running):
    violations = []
    for name in (names := ["ledger-0-c0", "ledger-0-c1"]):
        update_replica_superblock(directory.get_node_directory(name), lost_end=(99, 10**6))
        violations.append(audit_cluster(directory.path, process_count=1, running_nodes=names * is_running).violations)
    assert violations[0] == [] and "only 1 of its 3" in str(violations[1][0])


def test_log_of_a_stopped_replica_is_copied_after_its_end_marker_and_its_records(directory):
    with mock.patch.object(shutil, "copyfile", wraps=shutil.copyfile) as copy_file:
        replica_checks._copy_files(directory.get_node_directory("ledger-0-c1"), directory.path / "copy")
    names = [call.args[0].name for call in copy_file.call_args_list]
    is_log = [name.startswith("log-") for name in names]
    assert names[0] == "end-marker" and is_log == sorted(is_log) and is_log[-1]


def test_corrupt_log_of_a_running_replica_is_reported(directory):
    for path in directory.get_node_directory("ledger-0-c1").glob("log-*"):
        path.write_bytes(b"\xff" * path.stat().st_size)
    (directory.get_node_directory("ledger-0-c1") / SNAPSHOT_FILE).write_bytes(b"\xff" * 100)
    report = audit_cluster(directory.path, process_count=1, running_nodes=["ledger-0-c1"])
    assert [(item.promise, item.subject) for item in report.violations] == [("P3", "replica ledger-0-c1")]


def test_deleted_program_that_clients_read_is_not_lost(cluster, tmp_path):
    directory, program_id = write_data_directory(cluster, tmp_path), cluster.jobs[0].id
    for name in cluster.groups[1]:
        omit_record(directory, name, f"program/{program_id}")
    assert "the ledger does not store it" in list_violations(directory)[0]
    for name in cluster.groups[1]:
        with open_database(directory, name) as connection:
            (table := RecordTable(connection)).create_schema()
            table.write_rows([build_row(f"deleted/{program_id}", "", 0, 1, b"\x01")])
    assert list_violations(directory) == []


def test_page_that_one_replica_lacks_is_reported(cluster, directory):
    omit_record(directory, "ledger-0-c1", f"results/{cluster.jobs[0].id}/0")
    (violation,) = list_violations(directory)
    assert violation.startswith("P3 replica ledger-0-c1: it is damaged") and cluster.jobs[0].id in violation


def test_row_that_vanished_from_one_database_is_reported(directory):
    with open_database(directory, "ledger-0-c1") as connection, connection:
        assert connection.execute("DELETE FROM records WHERE key LIKE 'counts/%'").rowcount
    (violation,) = list_violations(directory)
    assert violation.startswith("P3 replica ledger-0-c1: it is damaged")


@pytest.mark.parametrize(
    ("name", "file_name"), [("ledger-0-c2", SNAPSHOT_FILE), ("ledger-0-c2", RECORDS_FILE), ("catalog-c0", RECORDS_FILE)]
)
def test_corrupt_file_of_one_replica_is_reported(directory, name, file_name):
    path = directory.get_node_directory(name) / file_name
    path.write_bytes(b"\xff" * path.stat().st_size)
    (violation,) = list_violations(directory)
    assert violation.startswith(f"P3 replica {name}: it is damaged")


def build_export(index, now, program_ids=(), deleted_ids=()):
    programs, times = dict.fromkeys(program_ids, b""), dict.fromkeys(program_ids, 10.0)
    return ReplicaExport((1, index), index, now, programs, times, frozenset(deleted_ids))


@pytest.mark.parametrize(
    ("other", "expected"),
    [
        (build_export(3, 9.0), None),
        (build_export(5, 11.0), "missing from b"),
        (build_export(9, 30.0), "missing from b"),
        (build_export(9, 30.0, deleted_ids="p"), None),
        (build_export(7, 20.0, deleted_ids="p"), "deleted on b"),
    ],
)
def test_replica_may_lack_a_program_only_before_its_submission_or_after_its_deletion(other, expected):
    messages = [item.message for item in check_program_presence({"a": build_export(7, 20.0, "p"), "b": other})]
    assert messages == ([f"it is {expected}, but stored on a"] if expected else [])


def test_backup_needs_one_replica_and_the_audit_changes_no_file(directory):
    for name in ("ledger-0-c1", "ledger-0-c2"):
        shutil.rmtree(directory.get_node_directory(name))
    with open_database(directory, "ledger-0-c0") as connection:
        connection.execute("PRAGMA journal_mode = WAL")
    directory.manifest_file.touch()

    def read_files():
        return {path: path.read_bytes() for path in directory.path.rglob("*") if path.is_file()}

    files = read_files()
    assert list_violations(directory) == []
    assert read_files() == files


def test_output_that_one_replica_lacks_is_reported(tmp_path):
    cluster = create_cluster()
    job = cluster.submit(Submission("H 0\nCX 0 1\nM 0 1\nDETECTOR rec[-1]", (0, 1), shots=10))
    assert cluster.run_until_done()
    cluster.simulator.run_for(10 * SECOND)
    state = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state
    key = f"blob/{state.program_store.find_program(job.id).blobs[PARITIES_OUTPUT].number}/0"
    # The log's replay would write the row again.
    for name in cluster.groups[1]:
        cluster.simulator.get_node(name).replica._snapshotter.create_snapshot()
    cluster.simulator.run_for(SECOND)
    omit_record(directory := write_data_directory(cluster, tmp_path), "ledger-0-c1", key)
    (violation,) = list_violations(directory)
    assert violation.startswith("P3 replica ledger-0-c1: it is damaged") and key in violation


@pytest.mark.parametrize(("has_changed", "expected_count"), [(False, 1), (True, 0)])
def test_violation_during_a_change_of_the_map_is_checked_again(directory, monkeypatch, has_changed, expected_count):
    def check_presence(exports):
        monkeypatch.undo()
        if has_changed:
            store_cached_map(directory, replace(read_config(directory.cluster_file).cluster_map, version=1))
        yield Violation("timing", "processor 0", "it used the slots of a later testbed")

    monkeypatch.setattr(directory_audit, "check_program_presence", check_presence)
    report = audit_cluster(directory.path, process_count=1, running_nodes=["ledger-0-c1"])
    assert len(report.violations) == expected_count
