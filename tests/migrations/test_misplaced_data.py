"""The directories of earlier releases have no identity, so their content must show that they are misplaced."""

import errno
import os
import re
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from qlease.cluster.backup.forced_recovery import force_recovery
from qlease.cluster.config import read_config
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.identity import UNVERIFIED_PREFIX
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.migrations.cluster.log_comparison import (
    StoredPositions,
    Verdict,
    assess_log,
    list_end_indices,
    summarize_log,
)
from qlease.migrations.cluster.replica_content import read_replica_content
from qlease.migrations.replica_markers import IDENTITY_FILE
from qlease.storage.superblock import SUPERBLOCK_FILES
from tests.cluster.harness import OPTIONS, read_counts, read_files, run_circuit, wait_until
from tests.cluster.test_identity import check_refusal, replace_directory, simulate_start
from tests.migrations.test_histories import ARCHIVES, History

# From 0.7.0 on, a replica's superblock identifies it.
LEGACY_ARCHIVES = ARCHIVES[: ARCHIVES.index(ARCHIVES[0].with_name("0.7.0.tar.xz"))]


@pytest.fixture(params=LEGACY_ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def history(request, tmp_path):
    History(LEGACY_ARCHIVES[LEGACY_ARCHIVES.index(request.param) - 1], tmp_path / "other")
    history = History(request.param, tmp_path / "data")
    for path in tmp_path.glob(f"*/nodes/*/{IDENTITY_FILE}"):
        path.unlink()
    return history


def check_start_is_refused(history, message, **layout_changes):
    config = read_config((directory := ClusterDirectory(history.directory)).cluster_file)
    check_refusal(directory, message, replace(config, layout=replace(config.layout, **layout_changes)))


def test_log_and_snapshots_name_every_program_and_are_accepted(history):
    expected_ids = {program["status"]["id"] for program in history.expected["programs"]}
    for coordinator in range(3):
        assert read_replica_content(history.directory / f"nodes/ledger-0-c{coordinator}").program_ids >= expected_ids
    simulate_start(history.directory, read_config(history.directory / "cluster.json"))


@pytest.mark.parametrize("coordinator", [0, 1], ids=["log", "snapshot"])
@pytest.mark.parametrize(("source", "destination"), [("catalog", "ledger-0"), ("ledger-0", "catalog")])
def test_directory_of_another_role_is_refused(history, coordinator, source, destination):
    nodes = history.directory / "nodes"
    replace_directory(nodes / f"{source}-c{coordinator}", nodes / f"{destination}-c{coordinator}")
    check_start_is_refused(history, f"{destination}-c{coordinator} holds the data of .*{source}")


def test_programs_of_another_shard_are_refused(history):
    for coordinator in range(3):
        shutil.move(*(history.directory / f"nodes/ledger-{shard}-c{coordinator}" for shard in (0, 6)))
    check_start_is_refused(history, r"holds the data of group ledger-\d, not ledger-6", shard_count=7)


def test_all_directories_of_another_cluster_are_refused(history, tmp_path):
    replace_directory(tmp_path / "other/nodes", history.directory / "nodes")
    check_start_is_refused(history, "catalog-c0 holds the data of another cluster")


def read_named_files(directory):
    return {path.name: content for path, content in read_files(directory).items()}


def check_files_were_quarantined(directory, files):
    (subdirectory,) = directory.glob(f"{UNVERIFIED_PREFIX}*")
    assert read_named_files(subdirectory) == files


@pytest.mark.parametrize("name", ["ledger-0-c0", "ledger-0-c1", "ledger-0-c2", "catalog-c1", "catalog-c2"])
def test_one_directory_of_another_cluster_never_joins(history, tmp_path, name):
    """It is refused, unless it looks like a replica that has fallen behind."""
    replace_directory(tmp_path / "other/nodes" / name, directory := history.directory / "nodes" / name)
    files, all_files = read_named_files(directory), read_files(history.directory)
    if ("-".join(history.releases), name) == ("0.2.0-0.5.0", "ledger-0-c0"):
        simulate_start(history.directory, read_config(history.directory / "cluster.json"))
        check_files_were_quarantined(directory, files)
        assert sum(path.is_file() for path in directory.iterdir()) == len(SUPERBLOCK_FILES)
    else:
        check_start_is_refused(history, f"{name} (and .* have different committed entries|has no log entry in common)")
        assert read_files(history.directory) == all_files


def test_unreadable_log_does_not_stop_the_start(history, monkeypatch):
    read_bytes = Path.read_bytes

    def read_intact_bytes(path):
        if path.match("ledger-0-c1/log-*"):
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_intact_bytes)
    simulate_start(history.directory, read_config(history.directory / "cluster.json"))
    assert len(list(history.directory.glob("nodes/ledger-*/superblock"))) == 3


def truncate_log(directory):
    """Make the replica, which has no snapshot, one that stopped before its peers took theirs."""
    first_segment, *other_segments = sorted(directory.glob("log-*"))
    os.truncate(first_segment, 2000)
    for path in (*other_segments, *directory.glob("records.sqlite*")):
        path.unlink()
    assert StoredPositions(directory).commit_index


def test_single_newest_log_without_a_common_entry_is_refused(history):
    nodes = history.directory / "nodes"
    truncate_log(nodes / "ledger-0-c0")
    replace_directory(nodes / "ledger-0-c0", nodes / "ledger-0-c1")
    check_start_is_refused(history, "ledger-0-c2 has no log entry in common with ledger-0-c0, ledger-0-c1")


@pytest.mark.parametrize(("name", "peer"), [("ledger-0-c0", "ledger-0-c1"), ("ledger-0-c1", "ledger-0-c0")])
def test_replica_that_is_far_behind_a_single_peer_is_named_as_the_one_to_empty(tmp_path, name, peer):
    nodes = History(ARCHIVES[0].with_name("0.5.0.tar.xz"), tmp_path / "data").directory / "nodes"
    truncate_log(nodes / "ledger-0-c0")
    log, peer_log = StoredPositions(nodes / name), StoredPositions(nodes / peer)
    summaries = {peer: summarize_log(peer_log, Verdict("undecided"), list_end_indices(log)), "ledger-0-c2": None}
    pattern = "Start ledger-0-c2.* ledger-0-c1 has the longest log.* keep it, and move the files of ledger-0-c0 away"
    assert re.search(pattern, assess_log(name, log, summaries).reason)


@pytest.mark.cluster
@pytest.mark.parametrize("is_cluster_running", [False, True])
def test_replica_that_has_fallen_behind_is_refilled(tmp_path, is_cluster_running):
    history = History(ARCHIVES[0].with_name("0.5.0.tar.xz"), tmp_path / "data")
    truncate_log(directory := history.directory / "nodes/ledger-0-c0")
    shutil.copytree(directory, tmp_path / "old")
    with start_cluster(history.directory, ClusterOptions(is_owned=True)) as cluster:
        if is_cluster_running:
            cluster.stop_node(directory.name)
            replace_directory(tmp_path / "old", directory)
            cluster.start_node(directory.name)
            cluster.wait_until_ready([directory.name])
    check_files_were_quarantined(directory, read_named_files(tmp_path / "old"))
    history.assert_programs_match(history.read_programs(0))


@pytest.mark.cluster
def test_forced_recovery_ends_the_wait_for_a_missing_peer(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        program_id = run_circuit(cluster)
        wait_until(lambda: StoredPositions(tmp_path / "nodes/ledger-0-c0").commit_index)
        group = cluster.layout.list_ledger_replicas(0)
        for name in group:
            cluster.stop_node(name)
        for name in SUPERBLOCK_FILES:
            (tmp_path / "nodes" / group[0] / name).unlink()
        shutil.rmtree(tmp_path / "nodes" / group[1])
        for name in group[:2]:
            cluster.start_node(name)
        wait_until(lambda: len(cluster.query_statistics(group[:2])) == 2)
        wait_until(lambda: list(cluster.query_recovery_statuses(group[:2])) == [group[1]])
        assert sorted(force_recovery(cluster, [])) == group[:2]
        assert read_counts(cluster, program_id) == {"11": 10}


@pytest.mark.cluster
def test_replica_of_an_earlier_release_that_has_only_records_is_refilled(tmp_path):
    """That is also the state of an emptied replica in the middle of a transfer."""
    history = History(ARCHIVES[0].with_name("0.6.0.tar.xz"), tmp_path / "data")
    directory = history.directory / "nodes/ledger-0-c1"
    for path in (*directory.glob("log-*"), directory / "snapshot"):
        path.unlink()
    with start_cluster(history.directory, ClusterOptions(is_owned=True)):
        assert StoredPositions(directory).commit_index
    history.assert_programs_match(history.read_programs(1))
