"""A data directory in which release 0.7.0 committed placements that do not fit their programs starts again.

`generate_misplaced_batches.py` describes the archive. On that release, every replica of its shard exits at a start.
"""

import json
import tarfile
from pathlib import Path

import httpx
import pytest

from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.verify.audit.directory_audit import audit_cluster


def remove_fidelities(results):
    """Their last digit depended on the host; `test_histories.py` covers them."""
    return [result | {"fidelity": None} for result in results]


@pytest.mark.cluster
def test_cluster_serves_every_acknowledged_result_and_ends_only_the_misplaced_program(tmp_path):
    with tarfile.open(Path(__file__).parent / "damaged" / "misplaced-batches.tar.xz") as archive:
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with start_cluster(tmp_path, ClusterOptions(is_owned=True, restart=False)) as cluster:
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        with httpx.Client(base_url=f"{cluster.urls[0]}/v1", headers=headers, timeout=90, trust_env=False) as http:

            def fetch_lines(path):
                while (response := http.get(path)).status_code == 503:
                    pass
                return list(map(json.loads, response.raise_for_status().content.splitlines()))

            for program in expected["programs"]:
                path = f"/programs/{program['status']['id']}"
                (status,), results = fetch_lines(f"{path}?wait_s=60"), fetch_lines(f"{path}/results")
                assert status["state"] == "completed"
                assert status == program["status"] or program["status"]["state"] == "running"
                assert remove_fidelities(results[: len(program["results"])]) == remove_fidelities(program["results"])
            first, misplaced = (fetch_lines(f"/programs/{key}?wait_s=60")[0] for key in expected["stopped_batch_ids"])
            assert (first["state"], misplaced["state"]) == ("completed", "failed")
            assert "it has 1 processors for 4 parts" in misplaced["error"]
            assert len(fetch_lines(f"/programs/{misplaced['id']}/results")) == misplaced["acknowledged_operation_count"]
        assert all(node.pid for node in cluster.list_nodes())
    violations = audit_cluster(tmp_path, process_count=1).violations
    assert sum("it is on link (0, 3), not (1, 2)" in item.message for item in violations) == 9
    assert all(expected["completed_batch_ids"][1] in item.subject for item in violations)
