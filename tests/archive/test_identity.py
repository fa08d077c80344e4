"""An empty store at the archive's URL, such as an unmounted directory, is an outage."""

import pytest

from qlease.ledger.archive.uploads import CALL_TIMEOUT_S
from qlease.model.errors import InvalidInputError, UnavailableError
from qlease.model.program import ProgramStatus
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from tests.archive import harness
from tests.archive.harness import (
    archive_programs,
    call_shard,
    close_programs,
    get_leader,
    list_program_keys,
    wait_until,
)


@pytest.mark.parametrize("suffix", ["identity", ".pack", ".manifest"])
def test_no_program_moves_to_another_store(cluster, suffix):
    """The store changes as soon as it has an object whose name ends with `suffix`."""
    store, (job,) = cluster.object_store, close_programs(cluster, ["researcher"])
    expected = harness.read_program(cluster, job)
    harness.set_archive(cluster)
    harness.wait_for_object(cluster, suffix)
    objects, store.objects = store.objects, {}
    cluster.simulator.run_for(20 * SECOND)
    assert "identity" in harness.get_status(cluster).error and harness.get_status(cluster).program_count == 0
    store.objects = objects
    wait_until(cluster, lambda: not list_program_keys(get_leader(cluster)))
    assert harness.read_program(cluster, job) == expected


def test_reads_and_deletions_in_another_store_are_unavailable(cluster):
    cached, uncached = close_programs(cluster, ["researcher"] * 5)[::4]
    archive_programs(cluster)
    cluster.get_status(cached)
    cluster.object_store.objects = {}
    for request in (api.GetProgram(uncached.id, None), api.DeleteProgram(cached.id, None)):
        with pytest.raises(UnavailableError):
            call_shard(cluster, request, ProgramStatus)
    assert not cluster.object_store.objects


def test_probe_gives_only_the_first_store_at_a_url_an_identity(cluster):
    store = cluster.object_store
    for _ in range(2):
        call_shard(cluster, api.ProbeArchive(harness.URL))
    assert [name.rpartition("/")[2] for name in store.objects] == ["identity"]
    store.objects = {}
    with pytest.raises(InvalidInputError, match="may not be the store"):
        call_shard(cluster, api.ProbeArchive(harness.URL))
    assert not store.objects


def test_lost_identity_is_restored_beside_a_committed_manifest(cluster):
    close_programs(cluster, ["researcher"])
    archive_programs(cluster)
    objects = cluster.object_store.objects
    del objects[next(name for name in objects if name.endswith("identity"))]
    close_programs(cluster, ["researcher"])
    wait_until(cluster, lambda: harness.get_status(cluster).program_count == 2)


def test_call_that_hangs_is_reported_and_stops_no_other_store(cluster):
    close_programs(cluster, ["researcher"])
    store = cluster.object_store
    latency_ns, store.latency_ns = store.latency_ns, (10**6 * SECOND,) * 2
    harness.set_archive(cluster)
    cluster.simulator.run_for(5 * SECOND)
    store.latency_ns = latency_ns
    cluster.simulator.run_for(CALL_TIMEOUT_S * SECOND)
    assert "has not returned" in harness.get_status(cluster).error
    harness.set_archive(cluster, f"{harness.URL}-2")
    wait_until(cluster, lambda: not list_program_keys(get_leader(cluster)))
