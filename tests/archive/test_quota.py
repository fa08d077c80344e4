"""Storage quotas, through the production path of a gateway."""

import asyncio
import contextlib
from types import NoneType, SimpleNamespace

import pytest
from msgspec.structs import replace

from qlease.gateway.backend import Backend
from qlease.gateway.submission.storage_quotas import StorageQuotas
from qlease.model.errors import OverloadedError
from qlease.model.program import Submission
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.catalog_api import UpdateUser, User
from qlease.protocol.storage_usage import PROGRAM_ROW_BYTES, StorageUsage, estimate_disk_bytes
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.gateway import SimulatedGateway
from tests.archive import harness
from tests.cluster.harness import CIRCUIT
from tests.expected_failures import expect_failure
from tests.scheduler.demands import build_demand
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


@expect_failure("no gateway knows the submissions that are under way at the others", "accepted_count == 1")
def test_simultaneous_submissions_at_two_gateways_stay_within_the_quota():
    async def report_no_usage(*arguments):
        return {}

    async def count_accepted():
        layout, count = build_layout(build_line_testbed(2), gateway_count=2), 0
        demand = replace(build_demand(remote_count=1), output_bytes=3 * MIB // 4)
        compiled = SimpleNamespace(demand=demand, program=SimpleNamespace(select_section=lambda index: []))
        async with contextlib.AsyncExitStack() as submissions:
            for _ in range(2):
                quotas = StorageQuotas(Backend(layout, SimpleNamespace(call=report_no_usage), 10))
                with contextlib.suppress(OverloadedError):
                    reservation = quotas.reserve_storage(User("alice", max_stored_mib=1), [compiled])
                    await submissions.enter_async_context(reservation)
                    count += 1
        return count

    accepted_count = asyncio.run(count_accepted())
    assert accepted_count == 1


@expect_failure("the estimate counts neither hops nor the pairs that a cutoff discards", "<= estimated_bytes")
def test_estimate_covers_the_pairs_that_a_cutoff_discards():
    cluster = SimulatedCluster(build_layout(build_line_testbed(5), coordinator_count=1))
    source = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2];' + "cx q[0], q[1];" * 200
    job = cluster.submit(Submission(source, partition=(0, 4), pinned=True, shots=0, cutoff_ms=0.8))
    assert cluster.run_until_done() and job.status.state == "completed"
    cluster.simulator.run_for(3 * SECOND)
    estimated_bytes = estimate_disk_bytes([job.program.demand]) + 4 * PROGRAM_ROW_BYTES
    assert sum_usage(cluster) <= estimated_bytes
