"""A deleted program stays deleted on every replica, whatever happens to the replicas."""

from random import Random
from types import NoneType

import pytest

from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.program_codec import encode_program
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.records import tombstones
from qlease.storage.records.table import RecordTable
from qlease.storage.replica_storage import Limits
from qlease.verify.audit.replica_reader import export_simulated_replica
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, submit_mirror_program

# The log is compacted after a few entries, so a replica that was down needs a transfer.
LIMITS = Limits(segment_bytes=2000, snapshot_interval_bytes=1500)


@pytest.mark.parametrize("seed", range(4))
def test_deletions_survive_crashes_old_disks_and_empty_disks(monkeypatch, seed):
    monkeypatch.setattr(tombstones, "MAX_SEGMENT_ROWS", 12)
    monkeypatch.setattr(tombstones, "MAX_BUCKET_ENTRIES", 4)
    layout, random = build_layout(build_line_testbed(4), coordinator_count=3), Random(seed)
    cluster = SimulatedCluster(layout, seed, storage_limits=LIMITS)
    group, simulator = cluster.groups[1], cluster.simulator
    kept_job, *jobs = [submit_mirror_program(cluster, gate_count=10) for _ in range(13)]
    assert cluster.run_until_done()
    simulator.run_for(5 * SECOND)
    old_disks = {name: cluster.disks[name].clone() for name in group}
    expected_results = cluster.read_results(kept_job)
    for start in range(0, len(jobs), 2):
        cluster.crash_node(name := random.choice(group), tear_writes=True)
        for job in jobs[start : start + 2]:
            cluster.call(group, api.DeleteProgram(job.id, None), NoneType)
        submit_mirror_program(cluster, gate_count=10)
        assert cluster.run_until_done()
        cluster.disks[name] = random.choice([cluster.disks[name], old_disks[name].clone(), MemoryDisk()])
        cluster.start_node(name)
        assert simulator.wait_until(lambda: all(map(cluster.is_voter, group)), 30 * SECOND)
        simulator.run_for(2 * SECOND)
    for _ in group:
        for job in jobs:
            with pytest.raises(ConflictError, match="was deleted"):
                cluster.call(
                    group, api.CreateProgram(job.id, job.user, b"", encode_program(job.program)), ProgramStatus
                )
            with pytest.raises(NotFoundError):
                cluster.get_status(job)
        assert cluster.read_results(kept_job) == expected_results
        cluster.crash_node(leader := cluster.find_leader(group))
        assert simulator.wait_until(lambda: cluster.find_leader(group), 30 * SECOND)
        cluster.start_node(leader)
        simulator.run_for(3 * SECOND)
    deleted_ids, tables = {job.id for job in jobs}, [RecordTable(cluster.disks[name].database) for name in group]
    for name, table in zip(group, tables, strict=True):
        table.check_database()
        assert list(table.iterate_rows()) == list(tables[0].iterate_rows())
        assert export_simulated_replica(cluster.disks[name].clone(), layout, 0).deleted_ids == deleted_ids
