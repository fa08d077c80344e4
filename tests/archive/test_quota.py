"""Storage quotas, through the production path of a gateway."""

from types import NoneType

import pytest

from qlease.catalog.state.machine import CatalogState, ChangeReservations, encode_command
from qlease.compiler.pipeline import compile_submission
from qlease.gateway.submission.programs import Submitter
from qlease.model.errors import OverloadedError, UnavailableError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.catalog_api import ReserveStorage, UpdateUser, User
from qlease.protocol.storage_reservations import OtherReservations, StorageReservations
from qlease.protocol.storage_usage import PROGRAM_ROW_BYTES, StorageUsage, estimate_disk_bytes
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.gateway import SimulatedGateway
from tests.archive import harness
from tests.cluster.harness import CIRCUIT
from tests.verify.harness import build_line_testbed

MIB = 1 << 20


@pytest.fixture
def cluster():
    layout = build_layout(build_line_testbed(2), coordinator_count=1, shard_count=2, gateway_count=2)
    cluster = SimulatedCluster(layout, create_gateway=SimulatedGateway)
    run_programs(cluster, 1, 1)
    set_quota(cluster, 1)
    return cluster


def set_quota(cluster, max_stored_mib):
    request = UpdateUser(User("researcher", max_stored_mib=max_stored_mib), fields=("max_stored_mib",))
    cluster.call(cluster.groups[0], request, User)
    cluster.simulator.run_for(3 * SECOND)


def run_programs(cluster, count, shots, user="researcher", interval_ns=0, **options):
    """Each shot adds about 64 bytes to a program."""
    source = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[500]; creg c[500]; h q; measure q -> c;'
    submission = Submission(source if shots > 1 else CIRCUIT, shots=shots, ideal=True)
    jobs = [cluster.submit(submission, user, at_ns=cluster.time_ns + i * interval_ns, **options) for i in range(count)]
    assert cluster.run_until_done()
    cluster.simulator.run_for(3 * SECOND)
    return jobs


def sum_usage(cluster):
    usages = [cluster.call(group, api.GetStorageUsage(None), dict[str, StorageUsage]) for group in cluster.groups[1:]]
    return sum(usage.get("researcher", StorageUsage()).stored_bytes for usage in usages)


def delete_program(cluster, job):
    cluster.call(cluster.groups[1 + cluster.layout.get_shard(job.id)], api.DeleteProgram(job.id, None), NoneType)


def test_user_is_refused_at_the_quota_until_a_deletion_or_a_larger_quota(cluster):
    jobs = run_programs(cluster, 14, 1000, retry_overload=True)
    accepted, refusal = [job for job in jobs if job.status], next(job.refusal for job in jobs if job.refusal)
    assert MIB / 3 < sum_usage(cluster) <= MIB and not isinstance(refusal, OverloadedError)
    assert "of max_stored_mib = 1, and the submission needs up to" in refusal.message and refusal.resource == "quota"
    assert run_programs(cluster, 1, 1000, "colleague")[0].status
    delete_program(cluster, accepted[0])
    assert [job.status is None for job in run_programs(cluster, 2, 1000, interval_ns=5 * SECOND)] == [False, True]
    set_quota(cluster, None)
    assert run_programs(cluster, 1, 1000)[0].status


def test_finished_program_reserves_nothing(cluster):
    """A finished program stays in memory for 2 s, and for 120 s after its worker has failed."""
    job = cluster.submit(Submission(CIRCUIT, shots=1000, ideal=True))
    assert cluster.run_until_done()
    usages = cluster.call(
        cluster.groups[1 + (shard := cluster.layout.get_shard(job.id))],
        api.GetStorageUsage(None),
        dict[str, StorageUsage],
    )
    assert job.id in harness.get_leader(cluster, shard).state.programs
    assert usages[job.user].reserved_bytes == 0 < usages[job.user].stored_bytes


def test_program_that_alone_exceeds_the_quota_is_refused(cluster):
    assert "quota: user researcher stores 0.00 MiB" in run_programs(cluster, 1, 15_000)[0].refusal.message


def test_usage_is_the_size_of_the_rows_and_returns_to_zero(cluster):
    run_programs(cluster, 3, 1000, interval_ns=5 * SECOND)
    tables = [harness.get_leader(cluster, shard).storage.records.reader for shard in range(2)]
    row_bytes = sum(row.estimate_size() for table in tables for row in table.iterate_rows())
    assert sum_usage(cluster) == pytest.approx(row_bytes, rel=0.03)
    for job in cluster.jobs:
        delete_program(cluster, job)
    assert sum_usage(cluster) == 0


def test_simultaneous_submissions_at_two_gateways_stay_within_the_quota(cluster):
    """Each program reserves 0.7 MiB, and runs for longer than any compilation."""
    source = 'OPENQASM 3; include "stdgates.inc"; qubit[500] q; delay[5s] q[0]; h q; bit[500] c = measure q;'
    jobs = [cluster.submit(Submission(source, shots=1500, ideal=True)) for _ in range(6)]
    assert cluster.run_until_done()
    assert sum(job.status is not None for job in jobs) == 1


def test_reservation_counts_once_whatever_the_order_of_its_requests():
    reservations = StorageReservations()
    assert reservations.reserve_bytes("alice", b"first", 5, 1) == OtherReservations(0, 0)
    assert reservations.reserve_bytes("alice", b"second", 7, 4) == OtherReservations(5, 0)
    assert reservations.reserve_bytes("alice", b"first", 5, 4) == OtherReservations(0, 0)
    reservations.release_bytes("alice", b"first", 5, 4)
    reservations.reserve_bytes("alice", b"first", 5, 4)
    assert reservations.reserve_bytes("alice", b"third", 1, 5) == OtherReservations(7, 5)
    assert reservations.reserve_bytes("alice", b"fourth", 1, 100) == OtherReservations(0, 0)


def test_quota_holds_at_a_gateway_that_has_started_while_a_shard_is_down(cluster):
    jobs = run_programs(cluster, 2, 1900, interval_ns=5 * SECOND)
    assert [job.status is None for job in jobs] == [False, True]
    cluster.crash_node(cluster.groups[1 + cluster.layout.get_shard(jobs[0].id)][0])
    for name in cluster.layout.list_gateways():
        cluster.crash_node(name)
        cluster.start_node(name)
    cluster.simulator.run_for(3 * SECOND)
    source = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[500]; creg c[500]; h q; measure q -> c;'
    jobs = [cluster.submit(Submission(source, shots=1900, ideal=True)) for _ in range(6)]
    cluster.simulator.run_for(20 * SECOND)
    assert all(job.status is None for job in jobs)


def test_estimate_covers_the_pairs_that_a_cutoff_discards():
    cluster = SimulatedCluster(build_layout(build_line_testbed(5), coordinator_count=1))
    source = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2];' + "cx q[0], q[1];" * 200
    job = cluster.submit(Submission(source, partition=(0, 4), pinned=True, shots=0, cutoff_ms=0.8))
    assert cluster.run_until_done() and job.status.state == "completed"
    cluster.simulator.run_for(3 * SECOND)
    estimated_bytes = estimate_disk_bytes([job.program.demand]) + 4 * PROGRAM_ROW_BYTES
    assert sum_usage(cluster) <= estimated_bytes


def test_reservation_outlasts_an_election(cluster):
    cluster.call(catalog := cluster.groups[0], ReserveStorage("researcher", b"first", MIB), OtherReservations)
    cluster.crash_node(catalog[0])
    cluster.start_node(catalog[0])
    others = cluster.call(catalog, ReserveStorage("researcher", b"second", MIB), OtherReservations)
    assert others == OtherReservations(MIB, None)
    (state := CatalogState()).restore_snapshot(cluster.simulator.get_node(catalog[0]).state.create_snapshot())
    command = encode_command(ChangeReservations(ReserveStorage("researcher", b"third", 1)))
    assert state.apply(command, 0).pending_bytes == 2 * MIB


def test_estimate_counts_discarded_pairs_only_on_the_edges_that_have_them():
    source = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[3]; cx q[0], q[2];' + "cx q[0], q[1];" * 2000
    submission = Submission(source, partition=(0, 1, 4), pinned=True, shots=0, cutoff_ms=1.0, optimize=False)
    assert 0 < compile_submission(submission, Testbed(build_line_testbed(5))).demand.output_bytes < 2000


def test_submission_with_an_unknown_outcome_keeps_its_reservation(cluster, monkeypatch):
    async def lose_response(*arguments, **options):
        raise UnavailableError("the shard did not answer")

    monkeypatch.setattr(Submitter, "create_program", lose_response)
    cluster.submit(Submission(CIRCUIT, shots=1000, ideal=True))
    cluster.simulator.run_for(2 * SECOND)
    assert cluster.call(cluster.groups[0], ReserveStorage("researcher", b"other", 1), OtherReservations).pending_bytes
