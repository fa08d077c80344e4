"""This release serves what each earlier one served, from its log and from its snapshots, on every replica.

`generate_history.py` describes the archives in `histories/`, which are named after the releases that wrote them. Never
regenerate one: it represents the data that users already have. Add one for each release.
"""

import contextlib
import json
import math
import shutil
import tarfile
from pathlib import Path
from unittest.mock import Mock

import httpx
import msgspec
import pytest

from qlease.catalog.state.machine import CatalogState
from qlease.cluster.config import read_config
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.ledger.state.machine import LedgerState
from qlease.protocol.tokens import hash_token
from qlease.raft.inspection import load_replica
from qlease.raft.state_machine import Applier
from qlease.storage.encoding import Position
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.log_reader import read_log
from qlease.verify.audit.replica_reader import decode_program, export_replica

ARCHIVES = sorted((Path(__file__).parent / "histories").glob("*.tar.xz"))
FINAL_STATES = ("completed", "failed", "cancelled")
# The last bit of a `fidelity` that these releases served depended on the host's instruction set.
RELEASES_WITH_HOST_ROUNDING = [f"0.{minor}.0" for minor in range(1, 8)]


class History:
    def __init__(self, archive_path, directory):
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory)
        self.directory, self.releases = directory, archive_path.name.removesuffix(".tar.xz").split("-")
        self.expected = json.loads((directory / "expected.json").read_text())
        for user in self.expected["users"].values():
            user.setdefault("max_stored_mib", None)
        self.layout = read_config(directory / "cluster.json").layout

    def read_catalog(self, coordinator):
        path = self.directory / "nodes" / f"catalog-c{coordinator}"
        with contextlib.closing(load_replica(path, lambda _: CatalogState())) as replica:
            return replica.state_machine

    def read_programs(self, coordinator):
        export = export_replica(self.directory / "nodes" / f"ledger-0-c{coordinator}", self.layout, False, bytes)
        programs = map(decode_program, export.programs.values())
        values = {
            item.status.id: {"status": item.status, "results": item.results, "pairs": item.pairs} for item in programs
        }
        return json.loads(msgspec.json.encode(values))

    def assert_catalog_matches(self, state):
        assert msgspec.to_builtins(state.users) == self.expected["users"]
        token_owners = {token_hash: user.name for token_hash, user in state.get_credentials().users.items()}
        assert token_owners == {hash_token(token): name for token, name in self.expected["token_owners"].items()}
        self.assert_drains_match(state.drained_processors, state.drained_links)

    def assert_drains_match(self, processors, links):
        devices = [*({"processor": processor} for processor in processors), *({"link": list(link)} for link in links)]
        assert sorted(devices, key=str) == sorted(self.expected["drained_devices"], key=str)

    def assert_programs_match(self, programs):
        assert set(programs) == {program["status"]["id"] for program in self.expected["programs"]}
        for expected in self.expected["programs"]:
            program = programs[expected["status"]["id"]]
            results, pairs = program["results"], {pair["id"]: pair for pair in program["pairs"]}
            if expected["status"]["state"] in FINAL_STATES:
                self.assert_fields_match(program["status"], expected["status"])
                assert len(results) == len(expected["results"])
            for result, expected_result in zip(results[: len(expected["results"])], expected["results"], strict=True):
                self.assert_fields_match(result, expected_result)
            for expected_pair in expected["pairs"]:
                self.assert_fields_match(pairs[expected_pair["id"]], expected_pair)

    def assert_fields_match(self, row, expected_row):
        """A later release may add fields. After an upgrade, 0.4.0 and 0.5.0 served two that depended on the replica."""
        if len(self.releases) > 1:
            migrated_values = {"executed_at": row.get("finished_at"), "physical_time_s": None}
            expected_row = expected_row | {
                field: value for field, value in migrated_values.items() if field in row and row[field] == value
            }
        fidelity = expected_row.get("fidelity")
        if fidelity is not None and self.releases[0] in RELEASES_WITH_HOST_ROUNDING:
            expected_row = expected_row | {"fidelity": pytest.approx(fidelity, rel=0, abs=math.ulp(fidelity))}
        assert {field: row.get(field) for field in expected_row} == expected_row


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def history(request, tmp_path):
    return History(request.param, tmp_path / "data")


def test_every_ledger_replica_replays_to_the_programs_that_were_served(history):
    replicas = [history.read_programs(coordinator) for coordinator in range(3)]
    for programs in replicas:
        history.assert_programs_match(programs)
    for program in history.expected["programs"]:
        if program["status"]["state"] in FINAL_STATES:
            first, *others = (programs[program["status"]["id"]] for programs in replicas)
            assert others == [first, first]


def test_catalog_replicas_replay_to_the_changes_that_were_acknowledged(history):
    """A snapshot that a release took after replaying an earlier one's log may lack changes until a replica starts."""
    for coordinator in range(3 if len(history.releases) == 1 else 1):
        history.assert_catalog_matches(history.read_catalog(coordinator))


def test_follower_adopts_the_deltas_of_a_leader_that_replays_the_log(history):
    files = DiskFileSystem(history.directory / "nodes" / "ledger-0-c0")
    entries = read_log(files, Position()).entries
    leader, follower = (Applier(LedgerState(history.layout, 0, Mock(put=lambda *_: 0)), Mock()) for _ in range(2))
    leader.state_machine.track_changes(True)
    for start in range(0, len(entries), 20):
        for entry in entries[start : start + 20]:
            leader.apply_entry(entry)
            for command in follower.skip_entry(entry):
                follower.state_machine.skip_command(command)
        follower.state_machine.adopt_delta(leader.state_machine.create_delta())
        assert b"".join(follower.state_machine.create_snapshot()) == b"".join(leader.state_machine.create_snapshot())
    assert leader.state_machine.programs


@pytest.mark.cluster
def test_upgraded_cluster_serves_the_same_and_resumes_its_program(history):
    expected = history.expected
    if len(history.releases) > 1:
        # Only the replicas whose snapshots may lack changes remain.
        shutil.rmtree(history.directory / "nodes" / "catalog-c0")
    with start_cluster(history.directory, ClusterOptions(is_owned=True, restart=False)) as cluster:
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        with httpx.Client(base_url=f"{cluster.urls[0]}/v1", headers=headers, timeout=90, trust_env=False) as http:

            def fetch_content(path):
                while (response := http.get(path)).status_code == 503:
                    pass
                return response.raise_for_status().content

            programs = {}
            for listed in json.loads(fetch_content("/programs?limit=1000"))["programs"]:
                path = f"/programs/{listed['id']}"
                program = programs[listed["id"]] = {"status": json.loads(fetch_content(f"{path}?wait_s=60"))}
                for stream in ("results", "pairs"):
                    program[stream] = list(map(json.loads, fetch_content(f"{path}/{stream}").splitlines()))
            history.assert_programs_match(programs)
            assert programs[expected["programs"][-1]["status"]["id"]]["status"]["state"] == "completed"
            for program in expected["programs"]:
                for name, content in program["outputs"].items():
                    assert fetch_content(f"/programs/{program['status']['id']}/outputs/{name}").hex() == content
            status = json.loads(fetch_content("/cluster"))
            history.assert_drains_match(status["drained_processors"], status["drained_links"])
            assert status["retention_s"] == expected["retention_s"]
            for token in [*expected["token_owners"], *expected["withdrawn_tokens"]]:
                response = http.get("/me", headers={"Authorization": f"Bearer {token}"})
                user = response.json() if response.status_code != 401 else None
                assert user == expected["users"].get(expected["token_owners"].get(token))
            assert all(node.pid for node in cluster.list_nodes())
    for coordinator in range(3):
        history.assert_catalog_matches(history.read_catalog(coordinator))
        history.assert_programs_match(history.read_programs(coordinator))
