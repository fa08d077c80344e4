"""The archive and the storage quota as an admin and a user see them, with real processes."""

import dataclasses
import json
import os

import msgspec
import pytest

from qlease.client.client import Client
from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.launcher import start_cluster
from qlease.model.errors import InvalidInputError, PermissionDeniedError, ProgramRefusedError
from qlease.verify.audit.directory_audit import audit_cluster
from tests.archive.harness import write_credentials
from tests.cluster.harness import CIRCUIT, OPTIONS, connect, read_files, run_qlease, wait_until

pytestmark = pytest.mark.cluster

# Its programs leave memory after 2 s, and not after 10 s.
FAST_OPTIONS = dataclasses.replace(
    OPTIONS, testbed=msgspec.structs.replace(OPTIONS.testbed, time_scale=1), worker_count=1
)


def read_program(client, program_id):
    job = client.get_job(program_id)
    return job.result(), list(job.stream_results()), job.list_pairs(), job.fetch_results().to_csv()


@pytest.fixture
def archive_settings(request, tmp_path):
    """CI has a server. Elsewhere a directory stands in for it."""
    has_server = "QLEASE_TEST_S3" in os.environ
    return request.getfixturevalue("s3_server") if has_server else (f"file://{tmp_path}/objects", {})


def test_programs_follow_their_users_into_the_archive_and_through_a_backup(tmp_path, monkeypatch, archive_settings):
    url, variables = archive_settings
    with start_cluster(tmp_path / "data", FAST_OPTIONS) as cluster, connect(cluster) as admin:
        write_credentials(cluster.directory.archive_credentials_file, variables)
        monkeypatch.setenv("QLEASE_URL", ",".join(cluster.urls))
        monkeypatch.setenv("QLEASE_TOKEN", cluster.admin_token)
        token = run_qlease("user", "create", "alice", "--max-stored-mib", 1).stdout.strip()
        with Client(cluster.urls, token=token) as client:
            jobs = [client.submit(CIRCUIT, shots=10, executions=5, idempotency_key=key) for key in ("kept", "deleted")]
            for job in jobs:
                job.result()
            with pytest.raises(ProgramRefusedError, match=r"quota: user alice stores 0\.0\d MiB of max_stored_mib = 1"):
                client.submit(CIRCUIT, shots=0, executions=50_000)
            with pytest.raises(ProgramRefusedError, match="max_stored_mib = 1"):
                client.submit_batch([CIRCUIT] * 4, shots=0, executions=5000)
            with pytest.raises(PermissionDeniedError):
                client.set_archive(url)
            with pytest.raises(InvalidInputError, match="the archive is not changed"):
                admin.set_archive(f"file://{cluster.directory.cluster_file}/objects")
            expected = read_program(client, jobs[0].id)
            assert f"move to {url} from 0 s" in run_qlease("archive", "set", url, "--after", "0s").stdout
            wait_until(lambda: admin.get_archive().program_count == 2)
            assert read_program(client, jobs[0].id)[:2] == expected[:2]
            expected = read_program(client, jobs[0].id)
            assert [status.id for status in client.list_programs()] == [jobs[1].id, jobs[0].id]
            assert client.submit(CIRCUIT, shots=10, executions=5, idempotency_key="kept").id == jobs[0].id
            create_backup(cluster, tmp_path / "backup")
            (usage,) = client.list_storage()
            jobs[1].delete()
            assert 0 < client.list_storage()[0].stored_bytes < usage.stored_bytes
            wait_until(lambda: admin.get_archive().tombstone_count == 1)
        shown = run_qlease("archive", "show", "--json").stdout
        assert (json.loads(shown)["program_count"], json.loads(shown)["errors"]) == (1, [])
    report = audit_cluster(tmp_path / "data", process_count=1)
    assert (report.violations, report.counts["programs"]) == ([], 1)
    contents = [content for path, content in read_files(tmp_path).items() if path.name != "archive.env"]
    for name in {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}.intersection(variables):
        assert not any(variables[name].encode() in content for content in [*contents, shown.encode()])

    restore_backup(tmp_path / "backup", tmp_path / "restored")
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    with start_cluster(tmp_path / "restored", FAST_OPTIONS) as cluster, Client(cluster.urls, token=token) as client:
        assert read_program(client, jobs[0].id) == expected
        with connect(cluster) as admin:
            wait_until(lambda: admin.get_archive().has_foreign_objects)
            client.get_job(jobs[0].id).delete()
            wait_until(lambda: admin.get_archive().unerased_count == 1)
            monkeypatch.setenv("QLEASE_URL", ",".join(cluster.urls))
            assert "Not erased: 1 deleted" in run_qlease("archive", "show").stdout
            with pytest.raises(PermissionDeniedError):
                client.take_over_archive()
            assert "Not erased" not in run_qlease("archive", "take-over").stdout
            wait_until(lambda: admin.get_archive().tombstone_count == 2)
