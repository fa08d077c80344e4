"""No program is deleted under a period that is no longer in force."""

from types import NoneType

import pytest

from qlease.ledger.archive import bundles
from qlease.ledger.leader.deletion import RETENTION_INTERVAL_NS
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from tests.archive import harness
from tests.archive.harness import archive_programs, call_shard, close_programs, get_leader, is_in_store, wait_until


@pytest.mark.parametrize("next_retention_s", [None, 1000])
def test_period_that_ends_while_the_store_is_slow_deletes_nothing(cluster, next_retention_s):
    jobs = close_programs(cluster, ["researcher"] * 3)
    archive_programs(cluster)
    cluster.simulator.run_for(5 * SECOND)
    store = cluster.object_store
    latency_ns, store.latency_ns = store.latency_ns, (8 * SECOND,) * 2
    harness.set_retention(cluster, 1)
    cluster.simulator.run_for(3 * SECOND)
    harness.set_retention(cluster, next_retention_s)
    store.latency_ns = latency_ns
    cluster.simulator.run_for(60 * SECOND)
    assert harness.list_ids(cluster) == [job.id for job in reversed(jobs)]


def test_no_deletion_follows_a_new_period_in_the_log(cluster):
    """The next period is proposed, but does not commit, before the leader's next check for expired programs."""
    (job,) = close_programs(cluster, ["researcher"])
    leader = get_leader(cluster)
    call_shard(cluster, api.SetRetention(1, 1 << 60))
    deleter, request = leader.archive_leader.deleter, api.SetRetention(None, 1 << 61)
    assert deleter.compute_expiry_us()
    last_index = leader.replica.log.last_index
    cluster.client.start_task(cluster.client.call(cluster.groups[1], request, NoneType))
    assert cluster.simulator.wait_until(lambda: leader.replica.log.last_index > last_index, SECOND, MILLISECOND // 100)
    assert leader.state.record.retention_s == 1 and deleter.compute_expiry_us() == 0
    cluster.simulator.run_for(2 * RETENTION_INTERVAL_NS)
    assert harness.list_ids(cluster) == [job.id]


def test_expiry_is_committed_before_an_object_changes(cluster):
    (job,) = close_programs(cluster, ["researcher"])
    archive_programs(cluster)
    cluster.object_store.is_read_only = True
    harness.set_retention(cluster, 1)
    wait_until(cluster, lambda: not harness.list_ids(cluster))
    assert harness.get_stored_bytes(cluster) == 0 and is_in_store(cluster, job)
    harness.set_retention(cluster, None)
    cluster.object_store.is_read_only = False
    wait_until(cluster, lambda: not is_in_store(cluster, job))


@pytest.mark.parametrize("has_committed_tombstones", [False, True])
def test_later_generation_replaces_an_intact_one_only_if_its_deletions_were_committed(
    cluster, has_committed_tombstones
):
    """Release 0.7.0 uploaded a generation without the expired programs before it decided to delete them."""
    (job,) = close_programs(cluster, ["researcher"])
    archive_programs(cluster)
    store = cluster.object_store.open_without_faults(harness.URL)
    (bundle,) = get_leader(cluster).archive.reader.rows.find_period(0).bundles
    old = bundles.read_manifest(store, bundle)
    later = bundles.remove_programs(old, [job.id], old.generation + 1)
    later.has_committed_tombstones = has_committed_tombstones
    bundles.put_object(store, bundle.prefix, later.generation, "manifest", bundles.encode_manifest(later))
    assert bundles.survey_bundle(store, bundle).manifest == (later if has_committed_tombstones else old)
