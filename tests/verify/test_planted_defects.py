"""Each planted defect must be caught by the random seeds, and by the audit of a data directory."""

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.simulation.outage_monitor import OutageMonitor
from qlease.verify.simulation.scenario import run_seed
from qlease.verify.simulation.simulator import NetworkFaults
from tests.verify import defects
from tests.verify.harness import (
    WAITING_SETTINGS,
    create_cluster,
    pause_worker_before_corrections,
    submit_mirror_program,
    wait_for_results,
    write_data_directory,
)

MAX_SEED_COUNT = 300
A, B, C = "ledger-0-c0", "ledger-0-c1", "ledger-0-c2"


@pytest.mark.parametrize("plant_defect", defects.PROMISES_BY_DEFECT)
def test_random_seeds_catch_the_defect(plant_defect, monkeypatch):
    plant_defect(monkeypatch)
    promises = defects.PROMISES_BY_DEFECT[plant_defect]
    assert any(promises & run_seed(seed).report.violation_counts.keys() for seed in range(MAX_SEED_COUNT))


def cut_off_the_leader(cluster):
    """Clients and workers still reach the leader, but its followers do not."""
    cluster.simulator.partition_network([A], [B, C])
    cluster.simulator.run_for(100 * MILLISECOND)


def start_stale_majority(cluster):
    cluster.crash_node(C)
    cluster.simulator.run_for(200 * MILLISECOND)
    cluster.crash_node(A)
    cluster.crash_node(B)
    cluster.disks[B] = MemoryDisk()
    cluster.start_node(B)
    cluster.start_node(C)
    cluster.simulator.run_for(SECOND)
    if not cluster.find_leader([B, C]):
        cluster.start_node(A)
        assert cluster.run_until_done()


def pause_workers(cluster):
    for _ in range(5):
        cluster.simulator.pause_node("worker-0", 50 * MILLISECOND)
        cluster.simulator.run_for(150 * MILLISECOND)


def pause_relays(cluster):
    """A correction is checked when its bit arrives, so a paused worker seldom holds one that then expires.

    The pause outlasts a lifetime and a whole operation, so it holds some bit for too long at any phase.
    """
    for _ in range(5):
        for relay in cluster.layout.list_relays():
            cluster.simulator.pause_node(relay, 90 * MILLISECOND)
        cluster.simulator.run_for(150 * MILLISECOND)


def duplicate_messages(cluster):
    cluster.simulator.network_faults = NetworkFaults(duplicate_probability=0.5)
    cluster.simulator.run_for(500 * MILLISECOND)


def pause_workers_beyond_lookahead(cluster):
    for _ in range(5):
        pause_worker_before_corrections(cluster, "worker-0", 90)
        cluster.simulator.run_for(150 * MILLISECOND)


def finish_program(cluster):
    assert cluster.run_until_done()


def check_defect(cluster, gate_count, plant_defect, inject_fault, is_planted, path):
    monitor = OutageMonitor(cluster, 0)
    wait_for_results(cluster, submit_mirror_program(cluster, gate_count=gate_count), 5 * SECOND)
    inject_fault(cluster)
    write_data_directory(cluster, path)
    report = audit_cluster(path, outages=monitor.list_outages(), process_count=1)
    if is_planted:
        assert defects.PROMISES_BY_DEFECT[plant_defect] & report.violation_counts.keys()
    else:
        assert report.violations == []


@pytest.mark.parametrize("is_planted", [False, True])
@pytest.mark.parametrize(
    ("plant_defect", "inject_fault"),
    [
        (defects.acknowledge_before_quorum, cut_off_the_leader),
        (defects.skip_expiry_check, pause_workers_beyond_lookahead),
        (defects.commit_before_predecessors, finish_program),
        (defects.drop_corrections, pause_workers_beyond_lookahead),
        (defects.propagate_frame_wrongly, finish_program),
        (defects.drop_frame_bit, finish_program),
        (defects.shorten_coordinator_path, finish_program),
    ],
)
def test_audit_catches_the_defect_with_frames(plant_defect, inject_fault, is_planted, monkeypatch, tmp_path):
    if is_planted:
        plant_defect(monkeypatch)
    check_defect(create_cluster(), 600, plant_defect, inject_fault, is_planted, tmp_path)


@pytest.mark.parametrize("is_planted", [False, True])
@pytest.mark.parametrize(
    ("plant_defect", "inject_fault"),
    [
        (defects.acknowledge_before_quorum, cut_off_the_leader),
        (defects.vote_before_catch_up, start_stale_majority),
        (defects.skip_expiry_check, pause_relays),
        (defects.skip_retry_deduplication, duplicate_messages),
        (defects.commit_before_predecessors, pause_workers),
        (defects.drop_corrections, pause_workers),
        (defects.swap_corrections, pause_workers),
    ],
)
def test_audit_catches_the_defect_and_passes_without_it(plant_defect, inject_fault, is_planted, monkeypatch, tmp_path):
    if is_planted:
        plant_defect(monkeypatch)
    check_defect(create_cluster(**WAITING_SETTINGS), 120, plant_defect, inject_fault, is_planted, tmp_path)
