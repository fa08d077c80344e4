"""The dashboard across sign-outs, outages and batches, in a real browser."""

import asyncio
import json
import re
import threading

import msgspec
import pytest
from playwright.sync_api import expect

import qlease
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.batch import derive_member_id
from qlease.model.program import PointRange
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.protocol.catalog_api import GetClusterStatus
from qlease.protocol.ledger_api import ListPrograms, ReadResults
from tests.gateway.browser import COMPLETED, download_text
from tests.gateway.harness import PROGRAM_ID, wait_until
from tests.gateway.test_dashboard import update_status

ROTATION = 'OPENQASM 3; include "stdgates.inc"; input float a; qubit[2] q; bit[2] c; rx(a) q[0]; c = measure q;'


@pytest.fixture
def gateway(start_gateway):
    return start_gateway(urls=())


@pytest.fixture
def hold_requests(gateway):
    """Return a function that holds requests of some types until the event that it returns is set."""
    released = threading.Event()

    async def wait_for_release(request):
        while not released.is_set():
            await asyncio.sleep(0.01)

    def hold(*request_types):
        gateway.cluster.interceptors |= dict.fromkeys(request_types, wait_for_release)
        return released

    yield hold
    released.set()


def sign_in(page, token):
    page.fill("#token", token)
    page.press("#token", "Enter")


def test_nothing_of_a_user_reaches_the_next(gateway, page, hold_requests):
    gateway.cluster.add_program(PROGRAM_ID, name="secret-study", **COMPLETED)
    gateway.cluster.add_program("b" * 24, "bob", name="own-study")
    downloads, failed_urls = [], []
    page.on("download", lambda download: downloads.append(download))
    page.on("requestfailed", lambda request: failed_urls.append(request.url))
    page.goto(f"{gateway.url}/#token=alice-token")
    page.fill("#program-filter", "secret-study")
    page.click(f"text={PROGRAM_ID}")
    released = hold_requests(ReadResults)
    page.click("text=results.ndjson")
    wait_until(lambda: gateway.cluster.list_requests(ReadResults))
    gateway.admin.delete("/v1/users/alice/token")
    expect(page.locator("#sign-in")).to_be_visible()
    released.set()
    assert page.url == f"{gateway.url}/" and "secret-study" not in page.content()
    sign_in(page, "bob-token")
    expect(page.locator("#programs")).to_contain_text("own-study")
    assert downloads == [] and any(url.endswith("/results") for url in failed_urls)
    page.go_back()
    assert PROGRAM_ID not in page.url


def test_link_to_a_program_opens_after_the_sign_in(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID)
    page.goto(f"{gateway.url}/#program={PROGRAM_ID}")
    sign_in(page, "alice-token")
    expect(page.locator("#details-id")).to_have_text(PROGRAM_ID)


def test_id_of_a_batch_opens_the_whole_batch(gateway, page):
    second_id = derive_member_id(PROGRAM_ID, 1)
    gateway.cluster.add_program(PROGRAM_ID, points=PointRange(0, 1, 2), point_counts=[{"0": 4}], **COMPLETED)
    gateway.cluster.add_program(second_id, points=PointRange(1, 1, 2), state="running")
    page.goto(f"{gateway.url}/#token=alice-token")
    page.click(f"text={PROGRAM_ID}")
    expect(page.locator("#details")).to_contain_text("10 of 20 acknowledged")
    expect(page.locator("#details .badge")).to_have_text("running")
    gateway.cluster.update_program(second_id, point_counts=[{"1": 4}], **COMPLETED)
    assert download_text(page, PROGRAM_ID, "counts.csv") == 'point,outcome,count\n0,"0",4\n1,"1",4\n'


def test_batch_larger_than_a_string_opens_and_downloads(gateway, page):
    """The page's limit for JSON text is lowered from 512 MiB to 6 MB, and the batch has 10 MB."""
    page.add_init_script(
        """const parse = JSON.parse;
        JSON.parse = (text) => {
          if (text.length > 6e6) throw new RangeError("Invalid string length");
          return parse(text);
        };"""
    )
    outcomes = [f"{point:0100000b}" for point in range(100)]
    tables = [{outcome: 1} for outcome in outcomes]
    for index, first in enumerate((0, 50)):
        fields = {"points": PointRange(first, 50, 100), "point_counts": tables[first : first + 50], **COMPLETED}
        gateway.cluster.add_program(derive_member_id(PROGRAM_ID, index), name='é},],"counts":[', **fields)
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#health")).to_have_text("Healthy")
    page.goto(f"{gateway.url}/#program={PROGRAM_ID}")
    expect(page.locator("#details")).to_contain_text("100 in 2 programs")
    rows = download_text(page, PROGRAM_ID, "counts.csv").splitlines()
    assert rows[1:] == [f'{point},"{outcome}",1' for point, outcome in enumerate(outcomes)]
    assert json.loads(download_text(page, PROGRAM_ID, "batch.json"))["counts"] == tables


def test_opening_and_polling_a_batch_share_one_request(gateway, page):
    events = []
    page.route("**/v1/batches/*", lambda route: None)
    page.on("request", lambda request: "/v1/batches/" in request.url and events.append("sent"))
    page.on("requestfailed", lambda request: "/v1/batches/" in request.url and events.append("timeout"))
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#health")).to_have_text("Healthy")
    with page.expect_event("requestfailed", lambda request: "/v1/batches/" in request.url):
        page.goto(f"{gateway.url}/#program={PROGRAM_ID}")
    assert events[:2] == ["sent", "timeout"]


def test_deleted_program_does_not_open_again(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, **COMPLETED)
    page.goto(f"{gateway.url}/#token=alice-token")
    page.click(f"text={PROGRAM_ID}")
    expect(page.locator("#details-id")).to_have_text(PROGRAM_ID)
    page.click("#details-close")
    expect(page).to_have_url(f"{gateway.url}/")
    del gateway.cluster.programs[PROGRAM_ID]
    page.goto(f"{gateway.url}/#program={PROGRAM_ID}")
    expect(page.locator("#details-error")).to_contain_text("does not exist")
    expect(page.locator("#details-body")).to_be_empty()


def test_stalled_download_starts_again(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, **COMPLETED)
    page.route("**/results", lambda route: None, times=1)
    page.goto(f"{gateway.url}/#token=alice-token")
    page.click(f"text={PROGRAM_ID}")
    assert len(download_text(page, PROGRAM_ID, "results.ndjson").splitlines()) == 10


def test_outage_gets_no_polls_that_would_occupy_the_connections(gateway, page, hold_requests):
    gateway.cluster.unreachable_replicas.update(["catalog-c0", "catalog-c1"])
    hold_requests(GetClusterStatus, ListPrograms)
    tabs = [page, *(page.context.new_page() for _ in range(3))]
    paths = []
    page.context.on("request", lambda request: paths.append(request.url.removeprefix(gateway.url)))
    for tab in tabs:
        tab.goto(f"{gateway.url}/#token=alice-token")
    for tab in tabs:
        expect(tab.locator("#banner")).to_contain_text("No status: catalog has no leader")
    assert "/statusz" in paths and not [path for path in paths if path.startswith("/v1/")]


def stop_second_shard(gateway):
    list_programs = gateway.cluster._list_programs

    async def list_reachable_programs(request, replicas):
        if gateway.cluster.unreachable_replicas.intersection(replicas):
            raise qlease.UnavailableError("timed out")
        return await list_programs(request, replicas)

    gateway.cluster.unreachable_replicas.update(["ledger-1-c0", "ledger-1-c1"])
    gateway.cluster._list_programs = list_reachable_programs


@pytest.mark.parametrize(
    ("user", "commands"), [("alice", []), ("admin", ["start-node", "replace-host", "remove-host"])]
)
def test_outage_of_the_shard_of_all_programs_is_not_shown_as_an_empty_list(gateway, page, user, commands):
    gateway.cluster.add_program(derive_member_id(PROGRAM_ID, 1))
    stop_second_shard(gateway)
    page.goto(f"{gateway.url}/#token={user}-token")
    expect(page.locator("#programs")).to_have_text("The programs of ledger-1 cannot be listed now.")
    expect(page.locator("#banner")).to_contain_text("no answer from ledger-1-c1, ledger-1-c0")
    expect(page.locator("#banner code")).to_contain_text(commands)
    expect(page.locator("#banner")).not_to_contain_text("`" if commands else "qlease cluster")
    page.fill("#program-filter", "study")
    expect(page.locator("#programs")).to_contain_text("The programs of ledger-1 cannot be listed now.")


def test_batch_has_one_row_while_half_of_its_programs_are_unavailable(gateway, page):
    for index in range(5):
        gateway.cluster.add_program(derive_member_id(PROGRAM_ID, index), points=PointRange(index, 1, 5), **COMPLETED)
    stop_second_shard(gateway)
    page.goto(f"{gateway.url}/#token=alice-token")
    rows = page.locator("#programs tbody tr")
    expect(rows).to_have_text([re.compile(rf"{PROGRAM_ID}\(batch of 5 points, 3 of them listed\)partial")])


def test_open_details_show_a_deletion(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, **COMPLETED)
    page.goto(f"{gateway.url}/#token=alice-token")
    page.click(f"text={PROGRAM_ID}")
    expect(page.locator("#details .badge")).to_have_text("completed")
    del gateway.cluster.programs[PROGRAM_ID]
    expect(page.locator("#details-error")).to_contain_text("does not exist")
    expect(page.locator("#details-body")).to_be_empty()


def test_programs_of_the_other_shards_are_listed_during_an_outage(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID)
    stop_second_shard(gateway)
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#programs")).to_contain_text(PROGRAM_ID)
    expect(page.locator("#programs-scope")).to_contain_text("incomplete, without those of ledger-1")
    gateway.cluster.unreachable_replicas.clear()
    expect(page.locator("#programs-scope")).to_contain_text("every unfinished one")


def test_pair_totals_are_unknown_without_a_shards_report(gateway, page):
    first, *others = gateway.cluster.status.shards
    update_status(gateway, shards=[msgspec.structs.replace(first, is_reachable=False, counters={}), *others])
    page.goto(f"{gateway.url}/#token=alice-token")
    expect(page.locator("#pairs")).to_have_text("Unknown: no report from ledger-0.")


def test_focus_stays_when_rows_change_their_order(gateway, page):
    for program_id in (PROGRAM_ID, "b" * 24):
        gateway.cluster.add_program(program_id, state="running")
    page.goto(f"{gateway.url}/#token=alice-token")
    page.focus(f"text={PROGRAM_ID}")
    gateway.cluster.update_program("b" * 24, **COMPLETED)
    expect(page.locator("#programs tbody tr").first).to_contain_text(PROGRAM_ID)
    expect(page.locator(f"text={PROGRAM_ID}")).to_be_focused()


def test_counts_are_ranked_once(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, counts={f"{index:012b}": 1 for index in range(4096)}, **COMPLETED)
    page.add_init_script(
        """const sort = Array.prototype.sort;
        window.sortCount = 0;
        Array.prototype.sort = function (compare) {
          window.sortCount += this.length === 4096;
          return sort.call(this, compare);
        };"""
    )
    page.goto(f"{gateway.url}/#token=alice-token")
    page.click(f"text={PROGRAM_ID}")
    expect(page.locator("#details")).to_contain_text("of 4,096 outcomes")
    first_count = page.evaluate("sortCount")
    for _ in range(3):
        page.wait_for_event("request", lambda request: "/v1/dashboard" in request.url)
    assert page.evaluate("sortCount") == first_count > 0


def test_long_user_name_fits_a_narrow_screen(gateway, page):
    token = gateway.admin.post("/v1/users", json={"name": "w" * 64}).json()["token"]
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(f"{gateway.url}/#token={token}")
    expect(page.locator("#health")).to_have_text("Healthy")
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


@pytest.mark.cluster
def test_batch_failover_and_sign_out_with_tls_and_several_shards(page, tmp_path):
    testbed = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=5.0)
    options = ClusterOptions(testbed=testbed, is_embedded=True, use_tls=True, shard_count=2, worker_count=1)
    with (
        start_cluster(tmp_path, options) as cluster,
        qlease.Client(cluster.urls, cluster.admin_token, ca_file=cluster.ca_file) as client,
    ):
        batch = client.submit_batch(ROTATION, {"a": [0.0] * 24}, shots=8, ideal=True)
        status = batch.result()
        page.goto(f"{cluster.urls[0]}/#token={cluster.admin_token}")
        page.click(f"text={batch.id}")
        assert len(download_text(page, batch.id, "counts.csv").splitlines()) == 25
        lines = list(map(json.loads, download_text(page, batch.id, "results.ndjson").splitlines()))
        assert len(lines) == status.operation_count
        assert len({line["program"] for line in lines}) == len(status.programs) > 1
        page.click("#details-close")

        cluster.stop_node("gateway-0-c0")
        expect(page.locator("#failover")).to_be_visible()
        rows = page.locator("#programs tbody tr")
        for name in ("ledger-1-c1", "ledger-1-c2"):
            cluster.stop_node(name)
        expect(page.locator("#programs-scope")).to_contain_text("incomplete, without those of ledger-1")
        expect(rows).to_have_text([re.compile(rf"{batch.id}\(batch of 24 points, \d+ of them listed\)adminpartial")])
        for name in ("ledger-1-c1", "ledger-1-c2"):
            cluster.start_node(name)
        expect(rows).to_have_text([re.compile(rf"{batch.id}\(batch of 24 points\)admincompleted100%")])
        cluster.start_node("gateway-0-c0")
        expect(page.locator("#identity")).to_have_text("admin on gateway-0-c0")
        expect(page.locator("#failover")).to_be_hidden()

        cluster.stop_node("gateway-0-c0")
        page.click("#open-gateway")
        expect(page).to_have_url(re.compile("|".join(f"^{re.escape(url)}/$" for url in cluster.urls[1:])))
        cluster.start_node("gateway-0-c0")
        cluster.stop_node("worker-0")
        expect(page.locator("#banner")).to_contain_text("1 worker unreachable: worker-0")
        page.click("#sign-out")
        cluster.wait_until_ready(["gateway-0-c0"])
        page.goto(cluster.urls[0])
        expect(page.locator("#sign-in")).to_be_visible()
        assert page.evaluate("sessionStorage.length") == 0
