"""The catalog and the shards store the testbed, so no edit of a node's layout changes a program's results."""

import contextlib
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from qlease.catalog.state.machine import CatalogState, encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.model.errors import InvalidInputError, NotFoundError
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import GetTestbed
from qlease.protocol.layout_history import AddTestbed, TestbedVersion, fix_layout
from qlease.raft.inspection import load_memory_disk
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.audit.replica_reader import export_simulated_replica
from tests.verify.harness import create_cluster, submit_mirror_program, write_data_directory


def edit_layout(layout):
    testbed = replace(layout.testbed, initial_fidelity=0.8, pair_lifetime_ms=90.0, memory_coherence_ms=5.0)
    settings = replace(layout.settings, lease_window=3, policy="reserve-after-herald")
    return replace(layout, testbed=testbed, settings=settings, link_workers=layout.link_workers[::-1])


def run_program(cluster, **options):
    job = submit_mirror_program(cluster, **options)
    assert cluster.run_until_done()
    cluster.simulator.run_for(SECOND)
    return job


@pytest.fixture
def cluster():
    return create_cluster()


@pytest.mark.parametrize("wait_s", [0, 4])
def test_shard_replays_its_log_without_the_values_of_the_local_layout(cluster, wait_s):
    job = run_program(cluster)
    cluster.simulator.run_for(wait_s * SECOND)
    disk = cluster.disks["ledger-0-c0"]
    expected_programs = export_simulated_replica(disk, cluster.layout, 0).programs
    assert list(expected_programs) == [job.id]
    assert export_simulated_replica(disk, edit_layout(cluster.layout), 0).programs == expected_programs


def test_snapshot_of_every_replica_has_the_layout(cluster):
    run_program(cluster)
    for name in cluster.groups[1]:
        snapshot = b"".join(cluster.simulator.get_node(name).state.create_snapshot())
        create_state = partial(LedgerState, edit_layout(cluster.layout), 0)
        with contextlib.closing(load_memory_disk(MemoryDisk(), create_state)) as replica:
            replica.state_machine.restore_snapshot(snapshot)
            assert replica.state_machine.layout == cluster.layout
            assert replica.state_machine.layouts.history.fixed == fix_layout(cluster.layout)


@pytest.mark.parametrize("name", ["catalog-c1", "ledger-0-c1"])
@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_replica_with_an_edited_layout_stops(cluster, name, has_empty_disk):
    run_program(cluster)
    cluster.crash_node(name)
    if has_empty_disk:
        cluster.disks[name] = MemoryDisk()
    cluster.layout = edit_layout(cluster.layout)
    with pytest.raises(InvalidInputError, match=r"initial_fidelity is 0\.8, not 0\.99.*lease_window is 3, not 2048"):
        cluster.start_node(name)
        cluster.simulator.run_for(5 * SECOND)


def test_audit_refuses_an_edited_cluster_file(cluster, tmp_path):
    run_program(cluster)
    cluster.layout = replace(cluster.layout, testbed=replace(cluster.layout.testbed, initial_fidelity=0.8))
    with pytest.raises(InvalidInputError, match=r"cluster\.json was edited: layout\.testbed\.initial_fidelity"):
        audit_cluster(write_data_directory(cluster, tmp_path).path)


def commit_version(cluster, version, **values):
    """Commit a testbed in the catalog, and return the command's result. Workers keep the physics of version 1."""
    first, results = fix_layout(cluster.layout).first_version, []
    command = encode_command(AddTestbed(replace(first, version=version, testbed=replace(first.testbed, **values))))
    process = cluster.simulator.hosts[cluster.find_leader(cluster.groups[0])].process
    process.call_later(0, lambda: cluster.simulator.get_node(process.name).replica.propose(command, results.append))
    assert cluster.simulator.wait_until(lambda: results, SECOND)
    return results[0]


def submit_for_version(cluster, version):
    with patch.object(cluster, "layout", replace(cluster.layout, testbed_version=version)):
        job = submit_mirror_program(cluster)
        assert cluster.simulator.wait_until(lambda: job.status, 5 * SECOND)
    return job


def read_program(cluster, job):
    return cluster.get_status(job), cluster.read_results(job), cluster.read_pairs(job)


def test_each_program_keeps_the_values_of_its_own_version(cluster, tmp_path):
    first_job = run_program(cluster)
    expected_program = read_program(cluster, first_job)
    commit_version(cluster, 2, initial_fidelity=0.9)
    commit_version(cluster, 3, initial_fidelity=0.8, pair_lifetime_ms=90.0)
    jobs = [first_job, *(submit_for_version(cluster, version) for version in (2, 3))]
    assert cluster.run_until_done()
    cluster.crash_node(leader := cluster.find_leader(cluster.groups[1]))
    cluster.start_node(leader)
    assert read_program(cluster, first_job) == expected_program
    cluster.simulator.run_for(4 * SECOND)
    for job, version, fidelity, lifetime_s in zip(jobs, (1, 2, 3), (0.99, 0.9, 0.8), (0.04, 0.04, 0.09), strict=True):
        status, results, pairs = read_program(cluster, job)
        assert status.testbed_version == version
        assert fidelity - 0.01 < max(result.fidelity for result in results if result.pairs) < fidelity
        assert {round(pair.expires_at - pair.heralded_at, 5) for pair in pairs} == {lifetime_s}
    report = audit_cluster(write_data_directory(cluster, tmp_path).path)
    assert report.is_clean and report.counts["programs"] == 3


def test_shard_consumes_no_pair_after_the_lifetime_of_the_programs_version(cluster):
    run_program(cluster)
    commit_version(cluster, 2, pair_lifetime_ms=0.1)
    short_job, job = submit_for_version(cluster, 2), submit_for_version(cluster, 1)
    assert cluster.simulator.wait_until(lambda: job.is_done, 10 * SECOND)
    status = cluster.get_status(short_job)
    assert status.heralded_pair_count > 0 == status.consumed_pair_count


def test_versions_are_consecutive_and_immutable(cluster):
    run_program(cluster)
    for version, fidelity in ((2, 0.9), (2, 0.8), (1, 0.7), (4, 0.6)):
        commit_version(cluster, version, initial_fidelity=fidelity)
    assert "time_scale" in commit_version(cluster, 3, time_scale=2.0).message
    for name in cluster.groups[0]:
        cluster.crash_node(name)
        cluster.start_node(name)
    versions = [cluster.call(cluster.groups[0], GetTestbed(version), TestbedVersion) for version in (1, 2, None)]
    assert [(item.version, item.testbed.initial_fidelity) for item in versions] == [(1, 0.99), (2, 0.9), (2, 0.9)]
    with pytest.raises(NotFoundError, match="the last version is 2"):
        cluster.call(cluster.groups[0], GetTestbed(3), TestbedVersion)
    catalog, restored = cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state, CatalogState()
    restored.restore_snapshot(catalog.create_snapshot())
    cluster.simulator.run_for(2 * SECOND)
    histories = [cluster.simulator.get_node(name).state.layouts.history for name in cluster.groups[1]]
    assert [restored.layouts, *histories] == [catalog.layouts] * 4
