"""An incomplete transfer of an earlier release can have left a replica without some rows."""

import asyncio
import contextlib
import shutil
import sqlite3
import subprocess

import pytest
from msgspec.structs import replace

from qlease.cluster.backup.backups import create_backup
from qlease.cluster.checked_records import load_replica_superblock
from qlease.cluster.config import LOOPBACK_HOST, list_replica_groups, list_replicas, read_config, write_config
from qlease.cluster.credentials import create_cluster_secret
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.launcher import open_cluster, start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.cluster.supervisor.ports import PortBindings
from qlease.cluster.voter_records import get_record_path
from qlease.migrations.cluster import row_exchange
from qlease.migrations.cluster.log_comparison import LogSummary, StoredPositions, Verdict, summarize_log
from qlease.migrations.cluster.log_verification import LogVerifier
from qlease.migrations.cluster.row_comparison import read_row_listing, request_rebuild_of_incomplete_replicas
from qlease.model.errors import UnavailableError
from qlease.storage.disk_storage import DiskStorage
from qlease.storage.encoding import FILE_HEADER, Entry, LogFrame, Position, encode_frame
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.log_reader import read_log, read_snapshot
from qlease.storage.records.database import RECORDS_FILE
from tests.cluster.harness import QLEASE_COMMAND
from tests.migrations.test_histories import ARCHIVES, History

DELETE_OLDEST_PROGRAM = """
DELETE FROM records WHERE key = (SELECT key FROM records WHERE category = 'program/' ORDER BY version LIMIT 1)
"""
COVER_EVERY_ROW = "UPDATE coverage SET log_index = (SELECT max(version) FROM records)"


def change_database(history, coordinator, statement):
    path = history.directory / f"nodes/ledger-0-c{coordinator}" / RECORDS_FILE
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        assert connection.execute(statement).rowcount


def list_marked_replicas(history):
    nodes = history.directory / "nodes"
    for group in list_replica_groups(history.layout):
        request_rebuild_of_incomplete_replicas(nodes / name for name in group)
    return [path.name for path in nodes.iterdir() if load_replica_superblock(path).has_corrupt_records]


@pytest.fixture
def history(tmp_path):
    return History(ARCHIVES[0].with_name("0.5.0.tar.xz"), tmp_path / "data")


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_intact_replicas_are_not_rebuilt(tmp_path, archive):
    assert list_marked_replicas(History(archive, tmp_path)) == []


def test_replica_with_a_stale_row_is_rebuilt(history):
    change_database(history, 1, "UPDATE records SET version = 1 WHERE version = (SELECT min(version) FROM records)")
    assert list_marked_replicas(history) == ["ledger-0-c1"]


def test_row_with_a_damaged_key_is_no_evidence_against_its_peers(history):
    change_database(
        history, 0, "UPDATE records SET key = key || 'x' WHERE version = (SELECT min(version) FROM records)"
    )
    assert list_marked_replicas(history) == []


def test_listing_is_served_in_chunks_after_the_conversion(history, monkeypatch):
    class Client:
        async def call(self, replicas, request, response_type, timeout_s):
            return row_exchange.read_listing_chunk(directory, request.offset)

    monkeypatch.setattr(row_exchange, "CHUNK_BYTES", 100)
    directory = history.directory / "nodes/ledger-0-c0"
    assert row_exchange.read_listing_chunk(directory, 0) is None
    row_exchange.write_row_listing(directory, listing := read_row_listing(directory))
    DiskStorage(directory, lambda callback: None).close()
    assert read_row_listing(directory) is None
    assert len(listing.sorted_entries) > 100
    assert asyncio.run(row_exchange.fetch_row_listing(Client(), "ledger-0-c0")) == listing


def delete_row_from_majority(history):
    """Return the directory and names of the replicas. Only the first has not listed its rows yet."""
    nodes, names = history.directory / "nodes", history.layout.list_ledger_replicas(0)
    for coordinator in (0, 1):
        change_database(history, coordinator, COVER_EVERY_ROW)
        change_database(history, coordinator, DELETE_OLDEST_PROGRAM)
    for name in names[1:]:
        row_exchange.write_row_listing(nodes / name, read_row_listing(nodes / name))
    return nodes, names


@pytest.mark.parametrize("is_running", [False, True], ids=["late peer", "slow peer"])
def test_replica_waits_for_the_listing_of_the_only_complete_peer(history, is_running):
    """The other peer has started empty if the complete one is late, and lacks the row too if that is only slow."""

    class Client:
        request_count = 0

        async def call(self, replicas, request, response_type, timeout_s):
            if replicas == [names[2]] and (is_running, response_type) != (True, LogSummary):
                self.request_count += 1
                if self.request_count < 10:
                    raise UnavailableError("timed out")
            if response_type is LogSummary:
                return summarize_log(StoredPositions(nodes / names[1]), Verdict("verified"), request.indices)
            return row_exchange.read_listing_chunk(nodes / replicas[0], request.offset)

    nodes, names = delete_row_from_majority(history)
    if not is_running:
        (nodes / names[1] / row_exchange.LISTING_FILE).write_bytes(b"")
    cluster = open_cluster(history.directory)
    checker, log = IdentityChecker(cluster.directory, cluster.config), StoredPositions(nodes / names[0])
    asyncio.run(LogVerifier(checker, names[0], nodes / names[0], names[1:], log, print).wait_for_verdict(Client()))
    assert load_replica_superblock(nodes / names[0]).has_corrupt_records


def test_replica_does_not_wait_for_a_peer_that_cannot_verify_its_own_log(history):
    class Client:
        async def call(self, replicas, request, response_type, timeout_s):
            if response_type is LogSummary:
                state = "undecided" if replicas == [names[2]] else "verified"
                return summarize_log(StoredPositions(nodes / replicas[0]), Verdict(state), request.indices)
            if (chunk := row_exchange.read_listing_chunk(nodes / replicas[0], request.offset)) is None:
                raise UnavailableError("timed out")
            return chunk

    nodes, names = history.directory / "nodes", history.layout.list_ledger_replicas(0)
    row_exchange.write_row_listing(nodes / names[1], read_row_listing(nodes / names[1]))
    cluster = open_cluster(history.directory)
    checker, log = IdentityChecker(cluster.directory, cluster.config), StoredPositions(nodes / names[0])
    verifier = LogVerifier(checker, names[0], nodes / names[0], names[1:], log, print)
    asyncio.run(asyncio.wait_for(verifier.wait_for_verdict(Client()), 20))
    assert checker.has_identity(names[0])


def test_backup_before_the_upgrade_copies_no_replica_that_lacks_a_program(history, tmp_path):
    cluster = open_cluster(history.directory)
    assert "ledger-0-c0" in create_backup(cluster, tmp_path / "intact")
    change_database(history, 0, COVER_EVERY_ROW)
    change_database(history, 0, DELETE_OLDEST_PROGRAM)
    assert "ledger-0-c0" not in create_backup(cluster, tmp_path / "backup")


def check_replica_has_every_program(history):
    expected_ids = {program["status"]["id"] for program in history.expected["programs"]}
    assert set(history.read_programs(2)) == expected_ids


@pytest.mark.cluster
def test_replica_that_lacks_a_program_is_rebuilt_at_the_upgrade(history):
    change_database(history, 2, DELETE_OLDEST_PROGRAM)
    start_cluster(history.directory, ClusterOptions(is_owned=True)).stop()
    check_replica_has_every_program(history)


@pytest.mark.cluster
def test_replica_of_a_deployment_that_lacks_a_program_is_rebuilt_at_the_upgrade(history):
    change_database(history, 2, DELETE_OLDEST_PROGRAM)
    run_as_deployment(history)
    check_replica_has_every_program(history)


def run_as_deployment(history):
    # The secret names the voter records, which parallel tests must not share.
    create_cluster_secret(open_cluster(history.directory).directory)
    config = read_config(path := history.directory / "cluster.json")
    with contextlib.closing(PortBindings()) as bindings:
        write_config(
            replace(config, is_local=False, addresses=bindings.reserve_addresses(config.layout.list_node_names(), {})),
            path,
        )
        arguments = ["--config-dir", history.directory, "--data-dir", history.directory, "--host", LOOPBACK_HOST]
        with subprocess.Popen([*QLEASE_COMMAND, "node", *arguments]) as process:
            try:
                (cluster := open_cluster(history.directory)).wait_until_ready()
            finally:
                process.terminate()
    for name in list_replicas(config.layout):
        get_record_path(cluster.directory, cluster.config, name).unlink()


def add_entry_to_logs(history, coordinators):
    """Commit an entry on the replicas of `coordinators`, which the others miss, and compact their logs."""
    nodes = history.directory / "nodes"
    for coordinator in coordinators[1:]:
        shutil.rmtree(nodes / f"ledger-0-c{coordinator}")
        shutil.copytree(nodes / f"ledger-0-c{coordinators[0]}", nodes / f"ledger-0-c{coordinator}")
    for coordinator in coordinators:
        snapshot = read_snapshot(files := DiskFileSystem(nodes / f"ledger-0-c{coordinator}"))
        log = read_log(files, snapshot.position if snapshot else Position())
        index, last, segment = log.base.index + len(log.entries) + 1, log.entries[-1], log.segments[-1]
        with contextlib.closing(files):
            frame = LogFrame(log.base.index + 1, index, [*log.entries, Entry(last.term, last.time_ns, [])])
            files.write_file(segment.name, 0, FILE_HEADER + encode_frame(frame))
        change_database(history, coordinator, f"UPDATE coverage SET log_index = {index}")


@pytest.mark.cluster
@pytest.mark.parametrize("is_local", [True, False], ids=["one machine", "deployment"])
def test_majority_that_lacks_a_program_copies_it_from_a_peer_that_lags(history, is_local):
    change_database(history, 1, DELETE_OLDEST_PROGRAM)
    add_entry_to_logs(history, [1, 2])
    start_cluster(history.directory, ClusterOptions(is_owned=True)).stop() if is_local else run_as_deployment(history)
    check_replica_has_every_program(history)


def test_replicas_that_each_lack_a_row_copy_it_from_the_other(history):
    directories = [history.directory / f"nodes/ledger-0-c{coordinator}" for coordinator in (0, 1)]
    expected = [read_row_listing(directory).sorted_entries for directory in directories]
    for coordinator, order in enumerate(("version", "version DESC")):
        change_database(history, coordinator, COVER_EVERY_ROW)
        change_database(history, coordinator, DELETE_OLDEST_PROGRAM.replace("version", order))
    request_rebuild_of_incomplete_replicas(directories)
    assert [read_row_listing(directory).sorted_entries for directory in directories] == expected


def test_replica_waits_for_a_complete_peer_that_is_silent_during_its_conversion(history):
    class Client:
        silent_count = 0

        async def call(self, replicas, request, response_type, timeout_s):
            if replicas == [names[2]] and (nodes / names[0] / row_exchange.LISTING_FILE).exists():
                self.silent_count += 1
                if self.silent_count < 10:
                    raise UnavailableError("timed out")
            if response_type is LogSummary:
                return summarize_log(StoredPositions(nodes / replicas[0]), Verdict("verified"), request.indices)
            return row_exchange.read_listing_chunk(nodes / replicas[0], request.offset)

    nodes, names = delete_row_from_majority(history)
    cluster = open_cluster(history.directory)
    checker, log = IdentityChecker(cluster.directory, cluster.config), StoredPositions(nodes / names[0])
    asyncio.run(LogVerifier(checker, names[0], nodes / names[0], names[1:], log, print).wait_for_verdict(Client()))
    assert load_replica_superblock(nodes / names[0]).has_corrupt_records
