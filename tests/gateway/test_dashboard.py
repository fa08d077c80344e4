"""The dashboard in a real browser. These tests are skipped unless Chromium is on PATH."""

import itertools
import json
import math
import re

import msgspec
import pytest
from playwright.sync_api import expect

import qlease
from qlease.catalog.status import Refusal, UserSummary
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.errors import UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS, TestbedSpec
from qlease.protocol.catalog_api import GetClusterStatus, GetCredentials
from tests.gateway.browser import download_text
from tests.gateway.harness import PROGRAM_ID

MARKUP = '<img src="x" onerror="document.title=1"><b>bold</b>'


@pytest.fixture
def gateway(start_gateway):
    """It advertises no other gateway, so the page connects to nothing else."""
    return start_gateway(urls=())


def update_status(gateway, **fields):
    gateway.cluster.status = msgspec.structs.replace(gateway.cluster.status, **fields)


def list_positions(page):
    return page.eval_on_selector_all(".processor", "nodes => nodes.map(n => n.getCTM()).map(m => [m.e, m.f])")


def test_page_is_public_and_has_a_strict_policy(gateway):
    response = gateway.anonymous.get("/")
    assert response.headers["Content-Type"] == "text/html; charset=utf-8"
    assert "default-src 'none'" in response.headers["Content-Security-Policy"]
    assert "unsafe" not in response.headers["Content-Security-Policy"]


def test_sign_in_reload_and_revocation(gateway, page):
    page.goto(gateway.url)
    page.fill("#token", "wrong")
    page.click("text=Open dashboard")
    expect(page.locator("#sign-in-error")).to_contain_text("unknown or revoked")
    page.fill("#token", "alice-token")
    page.press("#token", "Enter")
    expect(page.locator("#health")).to_have_text("Healthy")
    page.reload()
    expect(page.locator("#identity")).to_have_text("alice on gateway-0-c0")
    gateway.admin.delete("/v1/users/alice/token")
    expect(page.locator("#sign-in")).to_be_visible()
    expect(page.locator("#dashboard")).to_be_hidden()


def test_panels_follow_the_cluster(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, state="running", acknowledged_operation_count=4)
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#programs")).to_contain_text("40%")
    assert "token" not in page.url
    gateway.cluster.update_program(PROGRAM_ID, state="completed", acknowledged_operation_count=10)
    gateway.cluster.unreachable_replicas.add("ledger-1-c2")
    first_link, *other_links = gateway.cluster.status.links
    update_status(
        gateway,
        goodput=51234.0,
        counters={"pairs_consumed": 990, "pairs_expired": 10},
        on_time_count=1000,
        added_latency_counts=[980, 0, 0, 20, *gateway.cluster.status.added_latency_counts[4:]],
        links=[msgspec.structs.replace(first_link, herald_rate=250.0), *other_links],
        processors=[
            msgspec.structs.replace(item, occupied_slot_count=0.5) for item in gateway.cluster.status.processors
        ],
    )
    expect(page.locator("#indicators")).to_contain_text("51,234/s")
    expect(page.locator("#indicators")).to_contain_text("≤ 1 ms")
    expect(page.locator("#latency-budget")).to_contain_text("pair lifetime 40 ms")
    expect(page.locator("#pairs")).to_contain_text("99.00%")
    expect(page.locator(".link").first).to_contain_text("250 of 500 pairs/s")
    expect(page.locator(".processor").first).to_contain_text("0.5 of 8 slots in use")
    expect(page.locator("#programs")).to_contain_text("completed")
    expect(page.locator("#health")).to_have_text("1 replica unreachable")
    gateway.cluster.fail_requests(GetClusterStatus, UnavailableError("no leader"))
    expect(page.locator("#banner")).to_contain_text("no leader")
    gateway.cluster.interceptors.clear()
    expect(page.locator("#banner")).to_have_text("1 replica unreachable: ledger-1-c2")
    gateway.cluster.unreachable_replicas.clear()
    expect(page.locator("#banner")).to_be_hidden()


def test_healthy_page_refreshes_with_one_request(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, state="running", acknowledged_operation_count=4)
    gateway.cluster.add_program("b" * 24, name="unchanged")
    page.goto(f"{gateway.url}/#token=alice-token")
    with page.expect_response(re.compile(r"/v1/dashboard\?tag=\w")):
        expect(page.locator("#programs")).to_contain_text("40%")
    page.route(re.compile("/statusz|/v1/cluster|/v1/programs"), lambda route: None)
    gateway.cluster.update_program(PROGRAM_ID, state="completed", acknowledged_operation_count=10)
    first_link, *other_links = gateway.cluster.status.links
    update_status(gateway, goodput=123.0, links=[msgspec.structs.replace(first_link, herald_rate=250.0), *other_links])
    expect(page.locator("#programs")).to_contain_text("completed")
    expect(page.locator("#programs")).to_contain_text("unchanged")
    expect(page.locator("#indicators")).to_contain_text("123/s")
    expect(page.locator(".link").first).to_contain_text("250 of 500 pairs/s")


def test_users_text_stays_text(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, MARKUP, name=MARKUP, state="failed", error=MARKUP)
    update_status(
        gateway, recent_refusals=[Refusal(user=MARKUP, resource=MARKUP, count=1, refused_at=1, message=MARKUP)]
    )
    page.goto(f"{gateway.url}/#token=admin-token")
    expect(page.locator("#programs")).to_contain_text(MARKUP)
    expect(page.locator("#refusals")).to_contain_text(MARKUP)
    page.click(f"text={PROGRAM_ID}")
    expect(page.locator("#details")).to_contain_text(MARKUP)
    assert page.locator("main img, main b, dialog img, dialog b").count() == 0


def test_reference_testbed_is_drawn_as_a_grid(start_gateway, page):
    page.goto(f"{start_gateway(urls=(), testbed=BUILT_IN_TESTBEDS['reference']).url}/#token=alice-token")
    expect(page.locator(".link")).to_have_count(180)
    assert [len(set(coordinates)) for coordinates in zip(*list_positions(page), strict=True)] == [12, 8]


def test_irregular_graph_has_no_overlapping_processors(start_gateway, page):
    hub_links = [(0, spoke) for spoke in range(1, 8)]
    testbed = TestbedSpec(processor_count=13, links=(*hub_links, (7, 8), (8, 9), (9, 10), (7, 10), (11, 12)))
    page.goto(f"{start_gateway(urls=(), testbed=testbed).url}/#token=alice-token")
    expect(page.locator(".processor")).to_have_count(13)
    diameter = page.locator(".processor .body").first.bounding_box()["width"]
    assert min(itertools.starmap(math.dist, itertools.combinations(list_positions(page), 2))) > diameter


def test_program_opens_its_counts_note_and_downloads(gateway, page):
    counts = {"01 1": 3, "00 0": 61}
    fields = {"state": "completed", "finished_at": 1001.0, "acknowledged_operation_count": 10}
    gateway.cluster.add_program(PROGRAM_ID, counts=counts, sampling_note="shots reduced to 64", **fields)
    page.goto(f"{gateway.url}/#token=alice-token")
    page.click("#programs >> text=completed")
    expect(page.locator("#details-id")).to_have_text(PROGRAM_ID)
    expect(page.locator("#details")).to_contain_text("shots reduced to 64")
    expect(page.locator("#details tbody tr").first).to_contain_text("00 06195.3%")
    page.reload()

    assert (
        download_text(page, PROGRAM_ID, "counts.csv")
        == 'outcome,count,sampling_note\n"00 0",61,"shots reduced to 64"\n"01 1",3,"shots reduced to 64"\n'
    )
    assert json.loads(download_text(page, PROGRAM_ID, "program.json"))["counts"] == counts
    assert [
        json.loads(line)["sequence"] for line in download_text(page, PROGRAM_ID, "results.ndjson").splitlines()
    ] == list(range(10))
    page.keyboard.press("Escape")
    expect(page.locator("#details")).to_be_hidden()


def test_running_program_stays_listed_and_selected_behind_newer_ones(gateway, page):
    names = [f"{'variational-ansatz-' * 5}{index}{'-transpiled' * 5}" for index in range(2)]
    gateway.cluster.add_program(PROGRAM_ID, state="running", name=names[0])
    page.goto(f"{gateway.url}/#token=alice-token")
    page.locator("#programs .name").last.select_text()
    gateway.cluster.add_program("b" * 24, state="running", name=names[1], is_suspended=True)
    for index in range(120):
        gateway.cluster.add_program(f"{index:024x}", state="completed", finished_at=1500.0)
    gateway.cluster.update_program(PROGRAM_ID, acknowledged_operation_count=7)
    rows = page.locator("#programs tbody tr")
    expect(rows).to_have_count(102)
    expect(rows.nth(0)).to_contain_text("suspended")
    expect(rows.nth(1)).to_contain_text("70%")
    assert page.evaluate("getSelection().toString()").strip() == names[0]
    assert page.eval_on_selector_all("#programs td.name", "cells => cells.every(c => c.scrollWidth <= c.clientWidth)")
    page.fill("#program-filter", "ansatz-1-")
    expect(rows).to_have_count(1)
    page.fill("#program-filter", f"{3:024x}")
    expect(rows).to_contain_text([f"{3:024x}"])


@pytest.mark.parametrize(
    ("names", "badge"),
    [
        (["sampler-0-c1"], "1 sampler unreachable"),
        (["worker-0"], "1 worker unreachable"),
        (["gateway-0-c1", "gateway-0-c2"], "2 gateways unreachable"),
        (["relay-0-c0", "relay-0-c1", "relay-0-c2"], "No relay answers"),
        (["ledger-1-c0", "ledger-1-c2"], "ledger-1 has no leader"),
    ],
)
def test_dead_nodes_are_named(gateway, page, names, badge):
    gateway.cluster.unreachable_replicas.update(names)
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#health")).to_have_text(badge)
    expect(page.locator("#banner")).to_contain_text(", ".join(names))
    expect(page.locator("#coordinators .unreachable")).to_have_count(sum("-c" in name for name in names))


def test_low_disk_of_one_follower_degrades_the_gateway_and_is_named_with_its_remedy(gateway, page):
    get_status = gateway.cluster._get_replica_status

    async def get_status_with_low_disk(request, replicas):
        status = await get_status(request, replicas)
        return status._replace(free_disk_bytes=3 << 20) if replicas == ["ledger-1-c2"] else status

    gateway.cluster._get_replica_status = get_status_with_low_disk
    readiness = gateway.anonymous.get("/readyz").raise_for_status().json()
    assert (readiness["status"], readiness["outages"]) == ("degraded", [])
    assert "on ledger-1-c2 (3 MiB). Add disk space" in readiness["low_disk"]
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#banner")).to_have_text(f"Low disk: {readiness['low_disk']}".replace("`", ""))


def test_reload_during_an_outage_names_it_and_offers_sign_out(gateway, page):
    gateway.cluster.unreachable_replicas.update(["catalog-c0", "catalog-c1"])
    gateway.cluster.fail_requests(GetCredentials, UnavailableError("no leader"))
    page.goto(f"{gateway.url}/#token=alice-token")
    page.reload()
    expect(page.locator("#health")).to_have_text("catalog has no leader")
    expect(page.locator("#coordinators .unreachable")).to_have_count(2)
    page.click("#sign-out")
    expect(page.locator("#sign-in")).to_be_visible()


def test_oversized_token_leaves_the_form(gateway, page):
    page.goto(f"{gateway.url}/#token={'x' * 20_000}")
    expect(page.locator("#sign-in-error")).to_contain_text("at most 1024")
    page.reload()
    expect(page.locator("#sign-in")).to_be_visible()


def test_other_origins_may_only_read(gateway):
    def ask(method):
        headers = {"Origin": "https://other.invalid", "Access-Control-Request-Method": method}
        return gateway.anonymous.options("/v1/programs", headers=headers).headers

    assert ask("GET")["Access-Control-Allow-Headers"] == "Authorization"
    assert "Access-Control-Allow-Credentials" not in ask("GET")
    assert "Access-Control-Allow-Origin" not in ask("POST")


@pytest.mark.cluster
def test_page_outlives_its_coordinator_over_tls(page, tmp_path):
    testbed = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=5.0)
    options = ClusterOptions(testbed=testbed, is_embedded=True, use_tls=True, shard_count=1, worker_count=1)
    with start_cluster(tmp_path, options) as cluster:
        client = qlease.Client(cluster.urls, cluster.admin_token, ca_file=cluster.ca_file)
        job = client.submit("X 0\nCX 0 1\nM 0 1\nDETECTOR rec[-1]\n", shots=8, ideal=True)
        job.result()
        page.goto(f"{cluster.urls[0]}/#token={cluster.admin_token}")
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(page.locator("#identity")).to_have_text("admin on gateway-0-c0")

        def stop_coordinator(coordinator):
            for node in cluster.list_nodes():
                if node.coordinator == coordinator:
                    cluster.stop_node(node.name)

        stop_coordinator(0)
        expect(page.locator("#health")).to_have_text("1 coordinator unreachable")
        expect(page.locator("#coordinators .unreachable")).to_have_count(5)
        page.click(f"text={job.id}")
        with page.expect_download() as download:
            page.click("text=results.ndjson")
        assert len(download.value.path().read_text().splitlines()) == job.last_status.operation_count
        with page.expect_download() as download:
            page.click("text=circuit.stim")
        assert "DETECTOR" in download.value.path().read_text()
        page.click("#details-close")
        page.click("#open-gateway")
        expect(page).to_have_url(re.compile("|".join(f"^{re.escape(url)}/$" for url in cluster.urls[1:])))
        expect(page.locator("#programs")).to_contain_text(job.id)
        stop_coordinator(1)
        expect(page.locator("#health")).to_have_text("catalog has no leader")
        expect(page.locator("#banner")).to_contain_text("no answer from catalog-c0, catalog-c1")
        client.close()


def test_hidden_tab_sends_no_request(gateway, page):
    page.clock.install()
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#programs")).to_contain_text("No programs yet")
    page.evaluate("Object.defineProperty(document, 'hidden', { value: true, configurable: true })")
    page.evaluate(
        "const send = fetch; window.fetchCount = 0; window.fetch = (...items) => (fetchCount++, send(...items)); 0"
    )
    page.clock.run_for(3000)
    # A refresh that was under way may have sent its later requests.
    count = page.evaluate("fetchCount")
    page.clock.run_for(30_000)
    assert page.evaluate("fetchCount") <= count + 3
    gateway.cluster.add_program(PROGRAM_ID)
    page.evaluate("delete document.hidden")
    expect(page.locator("#programs")).to_contain_text(PROGRAM_ID)


def test_large_summary_is_compressed_and_names_only_its_caller(start_gateway):
    gateway = start_gateway(testbed=BUILT_IN_TESTBEDS["xlarge"])
    update_status(gateway, users=[UserSummary(name=name, running_count=1, queued_count=0) for name in ("alice", "bob")])
    for client, names in ((gateway.admin, ["alice", "bob"]), (gateway.alice, ["alice"])):
        responses = [client.get("/v1/cluster", headers={"Accept-Encoding": value}) for value in ("gzip", "gzip;q=0")]
        assert responses[0].num_bytes_downloaded < responses[1].num_bytes_downloaded / 10
        for status in (response.json() for response in responses):
            assert [user["name"] for user in status["users"]] == names
            assert (len(status["processors"]), status["links"][-1]["ends"]) == (1024, [1022, 1023])
