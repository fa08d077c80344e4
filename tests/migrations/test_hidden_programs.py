"""This release serves the programs that 0.7.0 hid. `generate_hidden_programs.py` describes the archive."""

import json
from pathlib import Path

import httpx
import pytest

from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from tests.migrations.generate_hidden_programs import KEYS, post_submission
from tests.migrations.test_histories import History


def fetch_content(http, path):
    while (response := http.get(path)).status_code == 503:
        pass
    return response.raise_for_status().content


@pytest.mark.cluster
def test_every_gateway_serves_the_hidden_programs_and_their_keys(tmp_path):
    history = History(Path(__file__).parent / "hidden_programs" / "0.7.0.tar.xz", tmp_path / "data")
    program_ids = [program["status"]["id"] for program in history.expected["programs"]]
    assert history.expected["hidden_ids"]
    with start_cluster(history.directory, ClusterOptions(is_owned=True, restart=False)) as cluster:
        assert cluster.layout.protocol_version == 9
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        for url in cluster.urls:
            with httpx.Client(base_url=f"{url}/v1", headers=headers, timeout=90, trust_env=False) as http:
                assert [post_submission(http, key, {}).json()["id"] for key in KEYS] == program_ids
                programs = {key: {"status": json.loads(fetch_content(http, f"/programs/{key}"))} for key in program_ids}
                for key, program in programs.items():
                    for stream in ("results", "pairs"):
                        lines = fetch_content(http, f"/programs/{key}/{stream}").splitlines()
                        program[stream] = list(map(json.loads, lines))
                history.assert_programs_match(programs)
