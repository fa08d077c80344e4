"""The catalog and the shards store the testbed, so no edit of a node's layout changes a program's results."""

import contextlib
from functools import partial

import pytest
from msgspec.structs import replace

from qlease.ledger.state.machine import LedgerState
from qlease.model.errors import InvalidInputError
from qlease.model.time_units import SECOND
from qlease.protocol.layout_history import fix_layout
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
