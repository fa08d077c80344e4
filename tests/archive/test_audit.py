"""The audit of a data directory whose programs are archived."""

import pytest

from qlease.model.program import Submission
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.verify.audit import directory_audit
from qlease.verify.audit.directory_audit import audit_cluster
from tests.archive.harness import (
    archive_programs,
    call_shard,
    close_programs,
    is_in_store,
    use_small_limits,
    wait_until,
)
from tests.verify.harness import create_cluster, write_data_directory

# Its detection events take several packs, which hold nothing else.
STIM_SOURCE = "H 0\nCX 0 1\nM 0 1\nREPEAT 40 {\nH 0\nM 0\nDETECTOR rec[-1]\n}"


class ChangingStore:
    """`get_objects` returns the store's content for each request."""

    def __init__(self, store, url, get_objects):
        self.store, self.url, self.get_objects = store, url, get_objects

    def __getattr__(self, name):
        self.store.objects = self.get_objects()
        return getattr(self.store.open_without_faults(self.url), name)


class ArchivedCluster:
    """`generations` has the store's objects when the directory was written, and after each of three deletions."""

    def __init__(self, path):
        cluster = create_cluster()
        stim_job = cluster.submit(Submission(STIM_SOURCE, (0, 1), shots=2000))
        jobs = close_programs(cluster, ["researcher"] * 3)
        # Unlike a gateway, the simulated client does not add counts that are stored as an output to its reads.
        stim_job.records.clear()
        archive_programs(cluster)
        cluster.simulator.run_for(SECOND)
        self.store, self.path = cluster.object_store, write_data_directory(cluster, path).path
        self.generations = [dict(self.store.objects)]
        for job in jobs:
            call_shard(cluster, api.DeleteProgram(job.id, None))
            wait_until(cluster, lambda job=job: not is_in_store(cluster, job))
            self.generations.append(dict(self.store.objects))

    def audit_directory(self, monkeypatch, get_objects):
        monkeypatch.setattr(
            directory_audit,
            "open_object_store",
            lambda *arguments: ChangingStore(self.store, arguments[-1], get_objects),
        )
        return audit_cluster(self.path, process_count=1)


@pytest.fixture(scope="module")
def archived(tmp_path_factory):
    with use_small_limits():
        yield ArchivedCluster(tmp_path_factory.mktemp("data"))


@pytest.mark.parametrize("damage", ["missing", "flipped"])
def test_each_damaged_pack_is_named_and_no_replica_is_blamed(archived, monkeypatch, damage):
    objects = archived.generations[0]
    names = [name for name in objects if name.endswith(".pack")]
    assert len(names) > 3
    for name in names:
        damaged = objects | {name: objects[name][:-1] + bytes([objects[name][-1] ^ 1])}
        if damage == "missing":
            del damaged[name]
        report = archived.audit_directory(monkeypatch, damaged.copy)
        (violation,) = report.violations
        assert violation.subject == "shard 0" and name.rpartition("/")[2] in violation.message
        assert report.counts["replicas"] == 3


def test_missing_manifest_is_named(archived, monkeypatch):
    objects = {name: content for name, content in archived.generations[0].items() if not name.endswith(".manifest")}
    report = archived.audit_directory(monkeypatch, objects.copy)
    assert ".manifest is missing" in report.violations[0].message and report.counts["replicas"] == 3


@pytest.mark.parametrize("interval", [0, 1, 3])
def test_deletions_during_the_audit_are_no_violation(archived, monkeypatch, interval):
    """The deletions take effect `interval` requests apart, and the first at any stage of the audit."""
    request_count = first_index = 0

    def get_objects():
        nonlocal request_count
        request_count += 1
        return archived.generations[sum(request_count > first_index + step * interval for step in range(3))]

    while first_index <= request_count:
        request_count, first_index = 0, first_index + 5
        report = archived.audit_directory(monkeypatch, get_objects)
        assert report.violations == [] and report.counts["programs"] >= 1, first_index
    assert first_index > 50 and report.counts["programs"] == 4
