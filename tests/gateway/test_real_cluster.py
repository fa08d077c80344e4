"""The HTTP API on real processes, over TLS."""

import json
import os
import signal
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import httpx
import msgspec
import pyarrow as pa
import pytest

from qlease.client.records.tables import build_table
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.table_schemas import PAIR_SCHEMA, RESULT_SCHEMA
from qlease.model.testbed import BUILT_IN_TESTBEDS
from tests.gateway.harness import assert_error, wait_until

pytestmark = pytest.mark.cluster

HEADER = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; creg c[2];\n'


def build_submission(remote_gate_count):
    """Return a submission whose only outcome is 11 if `remote_gate_count` is odd."""
    source = HEADER + "x q[0];\n" + "cx q[0], q[1];\n" * remote_gate_count + "measure q -> c;"
    return {"source": source, "partition": [0, 1], "shots": 10, "ideal": True}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    testbed = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=5.0)
    options = ClusterOptions(
        testbed=testbed, is_embedded=True, use_tls=True, shard_count=1, worker_count=1, gateway_count=2
    )
    with start_cluster(tmp_path_factory.mktemp("cluster"), options) as handle:
        yield handle


@pytest.fixture
def connect(cluster):
    """Return a function that opens a client of one gateway of each coordinator, for a token."""
    options = {"verify": ssl.create_default_context(cafile=cluster.ca_file), "timeout": 90, "trust_env": False}
    with ExitStack() as stack:
        yield lambda token: [
            stack.enter_context(httpx.Client(base_url=url, headers={"Authorization": f"Bearer {token}"}, **options))
            for url in cluster.urls[1::2]
        ]


def test_any_gateway_serves_any_request(cluster, connect):
    admin = connect(cluster.admin_token)[0]
    tokens = [admin.post("/v1/users", json={"name": name}).json()["token"] for name in ("alice", "bob")]
    (first, second, third), (other_user, *_) = map(connect, tokens)
    submission, headers = build_submission(3), {"Idempotency-Key": "key"}
    assert first.post("/v1/estimates", json=submission).json()["remote_operation_count"] == 3
    path = first.post("/v1/programs", json=submission, headers=headers).headers["Location"]
    assert second.post("/v1/programs", json=submission, headers=headers).headers["Location"] == path
    assert_error(third.post("/v1/programs", json=build_submission(5), headers=headers), 409, "conflict")
    assert_error(first.post("/v1/programs", json={"source": HEADER + "unknown q;"}), 400, "invalid_input", "line 2")
    assert_error(other_user.get(path), 404, "not_found")

    assert third.get(path, params={"wait_s": 60}).json()["counts"] == {"11": 10}
    results = [json.loads(line) for line in second.get(f"{path}/results").iter_lines()]
    pairs = [json.loads(line) for line in third.get(f"{path}/pairs").iter_lines()]
    consumed_ids = {pair["id"] for pair in pairs if pair["state"] == "consumed"}
    assert [result["sequence"] for result in results] == list(range(6))
    assert {pair_id for result in results for pair_id in result.get("pairs", [])} == consumed_ids
    assert [len(client.get("/v1/programs").json()["programs"]) for client in (second, other_user)] == [1, 0]
    assert second.get("/v1/cluster").json()["urls"] == list(cluster.urls)
    summary, health = (second.get(path).json() for path in ("/v1/cluster", "/statusz"))
    assert first.get("/v1/cluster").json()["gateway"] == "gateway-0-c1" and len(summary["processors"]) == 8
    assert health["gateway"] == "gateway-1-c0" and len(health["nodes"]) == len(cluster.layout.list_node_names())
    assert "qlease_catalog_up 1" in second.get("/metrics").text

    assert admin.delete("/v1/users/alice/token").status_code == 204
    wait_until(lambda: third.get("/v1/me").status_code == 401)
    logs = "".join(log.read_text() for log in (cluster.data_directory / "logs").iterdir())
    assert logs and not any(token in logs for token in (*tokens, cluster.admin_token))


def test_frequent_listings_show_every_acknowledged_change(cluster, connect):
    token = connect(cluster.admin_token)[0].post("/v1/users", json={"name": "carol"}).json()["token"]
    writer, reader, _ = connect(token)

    def list_states():
        with ThreadPoolExecutor(20) as executor:
            responses = executor.map(reader.get, ["/v1/programs"] * 20)
        return [[program["state"] for program in response.json()["programs"]] for response in responses]

    assert list_states() == [[]] * 20
    path = writer.post("/v1/programs", json=build_submission(1)).headers["Location"]
    assert all(len(states) == 1 for states in list_states())
    wait_until(lambda: writer.get(path).json()["state"] == "completed")
    assert list_states() == [["completed"]] * 20
    assert writer.delete(path).status_code == 204
    assert list_states() == [[]] * 20


def test_followed_stream_continues_after_both_leaders_are_killed(cluster, connect):
    client = connect(cluster.admin_token)[0]
    leaders = [node.pid for node in cluster.list_nodes() if node.is_leader]
    path = client.post("/v1/programs", json=build_submission(61)).headers["Location"]
    with client.stream("GET", f"{path}/results?follow=true") as response:
        lines = response.iter_lines()
        first_line = next(lines)
        for pid in leaders:
            os.kill(pid, signal.SIGKILL)
        sequences = [json.loads(line)["sequence"] for line in (first_line, *lines)]
    assert len(leaders) == 2
    assert sequences == list(range(64))
    assert client.get(path, params={"wait_s": 60}).json()["counts"] == {"11": 10}


def test_any_reserved_pair_id_has_a_final_state(cluster, connect):
    client = connect(cluster.admin_token)[0]
    program_id = client.post("/v1/programs", json=build_submission(3)).json()["id"]
    path = f"/v1/programs/{program_id}"
    wait_until(lambda: client.get(path).json()["state"] == "completed")
    *pairs, revocation = map(json.loads, client.get(f"{path}/pairs?revocations=true").iter_lines())
    pair = next(pair for pair in pairs if pair.get("state") == "consumed")
    assert client.get(f"{path}/pairs/{pair['id']}").json() == pair
    unreported = client.get(f"{path}/pairs/{revocation['id_prefix']}0-1-999-0-0").json()
    assert (unreported["state"], unreported["finalized_at"]) == ("discarded", None)
    assert_error(client.get(f"{path}/pairs/{program_id}-999-0-1-0-0-0"), 404, "not_found")


def test_arrow_stream_has_the_rows_of_the_ndjson_stream(cluster, connect):
    admin = connect(cluster.admin_token)[0]
    path = admin.post("/v1/programs", json=build_submission(5)).headers["Location"] + "/results"

    def read_table(**query):
        response = admin.get(path, params={"format": "arrow", **query})
        assert response.headers["Content-Type"] == "application/vnd.apache.arrow.stream"
        return pa.ipc.open_stream(response.content).read_all()

    followed = read_table(follow=True)
    expected = build_table(map(json.loads, admin.get(path).iter_lines()), RESULT_SCHEMA)
    assert len(expected) == 8 and followed == read_table() == expected
    for start in (3, 8, 20):
        assert read_table(start=start, columns="route,name") == expected.select(["route", "name"]).slice(start)
    for start, end in ((2, 5), (4, 4), (5, 2), (6, 20)):
        assert read_table(start=start, end=end, compression="zstd") == expected[start:end]
        assert len(admin.get(path, params={"start": start, "end": end}).text.splitlines()) == len(expected[start:end])
    pairs_path = path.replace("results", "pairs")
    pairs = pa.ipc.open_stream(admin.get(f"{pairs_path}?format=arrow").content).read_all()
    assert len(pairs) and pairs == build_table(map(json.loads, admin.get(pairs_path).iter_lines()), PAIR_SCHEMA)
    assert_error(admin.get(f"{pairs_path}?format=arrow&revocations=true"), 400, "invalid_input", "format=ndjson")
    assert_error(admin.get(f"{path}?compression=zstd"), 400, "invalid_input", "format=arrow")
    assert_error(admin.get(f"{path}?format=arrow&columns=name,size"), 400, "invalid_input", "unknown name 'size'")
    assert_error(admin.get(f"{path}?columns=name"), 400, "invalid_input", "format=arrow")
    assert_error(admin.get(f"{path}?format=csv"), 400, "invalid_input", "format")
    assert_error(admin.get(f"/v1/programs/{'0' * 24}/results?format=arrow"), 404, "not_found")
