"""The voter records or, after a power failure, the end markers show a log tail that every replica has lost."""

from dataclasses import replace

import psutil
import pytest

from qlease.cluster.launcher import open_cluster, start_cluster
from qlease.cluster.voter_records import get_record_path
from qlease.storage.end_marker import END_MARKER_FILE
from tests.cluster.harness import (
    OPTIONS,
    connect,
    is_alive,
    list_cluster_processes,
    read_counts,
    run_circuit,
    run_qlease,
    wait_until,
)


@pytest.mark.cluster
@pytest.mark.parametrize("fault", ["replicas killed", "supervisor killed", "power failure"])
def test_lost_tail_refuses_the_backup_and_the_start(tmp_path, fault):
    data_directory = tmp_path / "data"
    with start_cluster(data_directory, replace(OPTIONS, restart=False)) as cluster:
        program_id = run_circuit(cluster)
        names = cluster.layout.list_catalog_replicas()
        directories = list(map(cluster.directory.get_node_directory, names))
        # A busy replica writes no superblock, so these copies are what it has at the kill.
        superblocks = {path: path.read_bytes() for item in directories for path in item.glob("superblock*")}
        sizes = {path: path.stat().st_size for item in directories for path in item.glob("log-*")}
        with connect(cluster) as client:
            client.create_user("alice")
        if fault != "replicas killed":
            processes = list_cluster_processes(cluster)
        else:
            processes = [psutil.Process(cluster.get_processes()[name].pid) for name in names]
        for process in processes:
            process.kill()
        wait_until(lambda: not any(map(is_alive, processes)))
        # Each kind of evidence must suffice alone.
        for name, directory in zip(names, directories, strict=True):
            record_path = get_record_path(cluster.directory, cluster.config, name)
            (record_path if fault == "power failure" else directory / END_MARKER_FILE).unlink()
        for path, content in superblocks.items():
            path.write_bytes(content)
        for path, size in sizes.items():
            path.write_bytes(path.read_bytes()[:size].ljust(path.stat().st_size, b"\0"))
    arguments = ("--data-dir", data_directory)
    assert "may lack entries" in run_qlease("cluster", "backup", tmp_path / "b", *arguments, expected_status=1).stderr
    with open_cluster(data_directory):
        assert "force-recovery" in run_qlease("cluster", "up", *arguments, expected_status=1).stderr
        run_qlease("cluster", "force-recovery", "--accept-data-loss", *arguments)
        (cluster := open_cluster(data_directory)).wait_until_ready()
        assert read_counts(cluster, program_id) == {"11": 10}
