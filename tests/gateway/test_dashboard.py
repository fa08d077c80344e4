"""The dashboard in a real browser. These tests are skipped unless Chromium is on PATH."""

import itertools
import math
import shutil

import msgspec
import pytest
from playwright.sync_api import expect, sync_playwright

from qlease.catalog.status import Refusal
from qlease.model.catalog_api import GetClusterStatus
from qlease.model.errors import UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS, TestbedSpec
from tests.gateway.harness import PROGRAM_ID, TIMEOUT_S

MARKUP = '<img src="x" onerror="document.title=1"><b>bold</b>'

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium") or shutil.which("chromium-browser")
    if executable is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=["--disable-gpu", "--disable-quic"])
        yield browser
        browser.close()


@pytest.fixture
def page(browser):
    """A page that must raise no script error, violate no CSP directive and request nothing outside loopback."""
    page = browser.new_page(viewport={"width": 1440, "height": 1000})
    errors = []
    page.on("pageerror", lambda error: errors.append(str(error)))
    page.on("console", lambda message: message.type == "error" and errors.append(message.text))
    page.on("request", lambda request: request.url.startswith("http://127.0.0.1:") or errors.append(request.url))
    yield page
    page.close()
    assert [error for error in errors if "the server responded with a status" not in error] == []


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
    expect(page.locator("#banner")).to_be_hidden()


def test_users_text_stays_text(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, MARKUP, name=MARKUP, state="failed", error=MARKUP)
    update_status(
        gateway, recent_refusals=[Refusal(user=MARKUP, resource=MARKUP, count=1, refused_at=1, message=MARKUP)]
    )
    page.goto(f"{gateway.url}/#token=admin-token")
    expect(page.locator("#programs")).to_contain_text(MARKUP)
    expect(page.locator("#refusals")).to_contain_text(MARKUP)
    assert page.locator("main img, main b").count() == 0


def test_reference_testbed_is_drawn_as_a_grid(start_gateway, page):
    page.goto(f"{start_gateway(testbed=BUILT_IN_TESTBEDS['reference']).url}/#token=alice-token")
    expect(page.locator(".link")).to_have_count(180)
    assert [len(set(coordinates)) for coordinates in zip(*list_positions(page), strict=True)] == [12, 8]


def test_irregular_graph_has_no_overlapping_processors(start_gateway, page):
    hub_links = [(0, spoke) for spoke in range(1, 8)]
    testbed = TestbedSpec(processor_count=13, links=(*hub_links, (7, 8), (8, 9), (9, 10), (7, 10), (11, 12)))
    page.goto(f"{start_gateway(testbed=testbed).url}/#token=alice-token")
    expect(page.locator(".processor")).to_have_count(13)
    diameter = page.locator(".processor .body").first.bounding_box()["width"]
    assert min(itertools.starmap(math.dist, itertools.combinations(list_positions(page), 2))) > diameter
