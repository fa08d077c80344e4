"""Large responses: their content on a real cluster, and the order in which a gateway produces them."""

import asyncio
import json

import httpx
import pytest

from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.gateway import listing
from qlease.gateway.middleware import turns
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.protocol.catalog_api import User
from qlease.protocol.ledger_api import ListPrograms
from tests.gateway.harness import assert_error

PROGRAM_ID = "0" * 24
QUBITS = " ".join(map(str, range(40)))


@pytest.fixture(scope="module")
def admin(tmp_path_factory):
    options = ClusterOptions(testbed=BUILT_IN_TESTBEDS["small"], is_embedded=True, shard_count=1, worker_count=1)
    with start_cluster(tmp_path_factory.mktemp("cluster"), options) as cluster:
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        with httpx.Client(base_url=cluster.urls[0], headers=headers, timeout=90, trust_env=False) as client:
            yield client


@pytest.mark.cluster
def test_large_counts_are_part_of_the_program_object(admin):
    submission, headers = {"source": f"H {QUBITS}\nM {QUBITS}", "shots": 20_000}, {"Idempotency-Key": "counts"}
    path = admin.post("/v1/programs", json=submission, headers=headers).headers["Location"]
    program = admin.get(path, params={"wait_s": 60}).json()
    assert sum(program["counts"].values()) == 20_000
    assert admin.get(f"{path}/outputs/counts").json() == program["counts"]
    retry = admin.post("/v1/programs", json=submission, headers=headers)
    assert (retry.status_code, retry.headers["Location"], retry.json()) == (201, path, program)
    assert admin.post(f"{path}/cancel").json() == program
    assert_error(admin.get(f"{path}/outputs/program"), 404, "not_found")


@pytest.mark.cluster
def test_large_body_and_program_give_every_result(admin):
    source = "X 0\n" + ("H 0 1\n" + "#" * 200 + "\n") * 30_000 + "CX 0 1\nM 0 1"
    submission = {"source": source, "partition": [0, 1], "ideal": True, "shots": 4}
    path = admin.post("/v1/programs", json=submission).headers["Location"]
    assert admin.get(path, params={"wait_s": 60}).json()["counts"] == {"11": 4}
    results = list(map(json.loads, admin.get(f"{path}/results").text.splitlines()))
    assert sorted(result["operation"] for result in results) == list(range(60_004))


@pytest.mark.cluster
def test_every_role_reports_its_longest_step(admin):
    steps = admin.get("/v1/cluster/steps", params={"window_s": 600}).json()
    assert set(steps) == {"catalog", "gateway", "ledger", "relay", "sampler", "worker"}
    assert steps["ledger"]["cpu_s"] > 0
    assert 'qlease_longest_step_seconds{role="ledger"}' in admin.get("/metrics").text


def test_listing_continues_where_a_full_shard_ended(gateway, monkeypatch):
    monkeypatch.setattr(listing, "MAX_LISTED_PROGRAMS", 3)
    for index in range(40):
        gateway.cluster.add_program(f"{index * index % 97:022x}{index:02x}")
    programs = gateway.alice.get("/v1/programs", params={"limit": 35}).json()["programs"]
    assert [int(program["id"][-2:], 16) for program in programs] == list(range(39, 4, -1))
    assert max(request.limit for request in gateway.cluster.list_requests(ListPrograms)) == 3


def test_page_that_leaves_the_cache_is_formatted_again(gateway, monkeypatch):
    monkeypatch.setattr(turns.ContentCache, "add_content", lambda *arguments: None)
    gateway.cluster.line_padding = 100
    gateway.cluster.add_program(PROGRAM_ID, state="completed", acknowledged_operation_count=9000)
    lines = gateway.alice.get(f"/v1/programs/{PROGRAM_ID}/results").text.splitlines()
    assert [json.loads(line)["sequence"] for line in lines] == list(range(9000))


def test_one_download_passes_the_backlog_of_another_user():
    async def list_served_users():
        queue, served = turns.TurnQueue(), []

        async def download(name):
            await queue.wait_for_turn(User(name))
            served.append(name)

        await asyncio.gather(*map(download, ["heavy"] * 20 + ["light"]))
        return served

    assert asyncio.run(list_served_users()).index("light") <= 1


def test_loop_runs_other_callbacks_between_any_two_turns():
    async def list_events():
        queue, events = turns.TurnQueue(), []

        async def download():
            await queue.wait_for_turn(User("heavy"))
            events.append("turn")
            asyncio.get_running_loop().call_soon(events.append, "other")

        await asyncio.gather(*(download() for _ in range(10)))
        return events

    assert asyncio.run(list_events()) == ["turn", "other"] * 10
