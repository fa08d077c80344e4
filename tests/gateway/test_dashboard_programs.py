"""The dashboard's table of programs and their counts, in a real browser."""

from random import Random

import pytest
from playwright.sync_api import expect

from qlease.model.batch import derive_member_id
from qlease.model.program import PointRange
from qlease.protocol.ledger_api import GetProgram
from tests.gateway.browser import COMPLETED
from tests.gateway.harness import PROGRAM_ID


@pytest.fixture
def gateway(start_gateway):
    return start_gateway(urls=())


def add_batch(gateway, batch_id, program_count, **fields):
    """Add programs of two points and a last one of one, in any order after the first. Point i has the outcome i."""
    total, indexes = 2 * program_count - 1, range(1, program_count)
    for index in (0, *Random(0).sample(indexes, len(indexes))):
        points = range(2 * index, min(2 * index + 2, total))
        gateway.cluster.add_program(
            derive_member_id(batch_id, index),
            points=PointRange(points.start, len(points), total),
            point_counts=[{f"{point:08b}": 64} for point in points],
            submitted_at=1000 + len(gateway.cluster.programs) / 1000,
            **COMPLETED | fields,
        )


def open_dashboard(gateway, page, token="alice-token"):
    page.goto(f"{gateway.url}/#token={token}")
    return page.locator("#programs tbody tr")


def test_batch_has_one_row_with_the_state_and_progress_of_all_its_programs(gateway, page):
    batch_id = "f" * 23 + "0"
    add_batch(gateway, batch_id, 100, name="sweep")
    last_id = derive_member_id(batch_id, 99)
    gateway.cluster.update_program(last_id, state="running", finished_at=None, acknowledged_operation_count=0)
    rows = open_dashboard(gateway, page)
    expect(rows).to_have_count(1)
    expect(rows).to_contain_text(f"{batch_id}sweep (batch of 199 points)running99%1,000")
    gateway.cluster.update_program(last_id, state="failed", finished_at=1001.0, error="no route")
    expect(rows).to_contain_text(["failedno route"])
    page.fill("#program-filter", last_id)
    rows.click()
    expect(page.locator("#details")).to_contain_text("199 in 100 programs")


def test_batch_that_lacks_a_program_is_not_shown_as_completed(gateway, page):
    add_batch(gateway, PROGRAM_ID, 3)
    del gateway.cluster.programs[PROGRAM_ID]
    expect(open_dashboard(gateway, page)).to_contain_text([f"{PROGRAM_ID}(batch of 5 points, 3 of them listed)partial"])


@pytest.mark.parametrize(("program_counts", "page_sizes"), [([1, 1, 7] * 70, [100, 100, 10]), ([100] * 12, [10, 2])])
def test_pages_list_every_batch_once_and_whole(gateway, page, program_counts, page_sizes):
    batch_ids = [f"{index + 1:021x}000" for index in range(len(program_counts))]
    for batch_id, program_count in zip(batch_ids, program_counts, strict=True):
        add_batch(gateway, batch_id, program_count)
    rows, remaining_ids = open_dashboard(gateway, page), batch_ids[::-1]
    for page_size in page_sizes:
        expected_ids, remaining_ids = remaining_ids[:page_size], remaining_ids[page_size:]
        expect(rows.locator(".identifier")).to_have_text(expected_ids)
        expect(rows.locator(".state")).to_have_text(["completed"] * page_size)
        if remaining_ids:
            page.click("#older-page")
    expect(page.locator("#older-page")).to_be_disabled()
    for _ in page_sizes[1:]:
        page.click("#newer-page")
    expect(rows.first).to_contain_text(batch_ids[-1])
    expect(page.locator("#newer-page")).to_be_disabled()


def test_batch_whose_programs_are_far_apart_in_the_listing_is_on_one_page(gateway, page):
    add_batch(gateway, PROGRAM_ID, 3)
    for index in range(150):
        gateway.cluster.add_program(f"{index:024x}", submitted_at=1000.0015 + index / 1e6, **COMPLETED)
    rows = open_dashboard(gateway, page)
    expect(rows.first).to_contain_text("(batch of 5 points)completed")
    page.click("#older-page")
    expect(rows.locator(".identifier")).to_have_text([f"{index:024x}" for index in range(50, -1, -1)])


@pytest.mark.parametrize(("index", "first", "last"), [(0, 0, 4), (1, 2, 3)])
def test_counts_of_any_point_of_a_batch_or_program_are_shown(gateway, page, index, first, last):
    add_batch(gateway, PROGRAM_ID, 3)
    expect(open_dashboard(gateway, page)).to_have_count(1)
    page.goto(f"{gateway.url}/#program={derive_member_id(PROGRAM_ID, index)}")
    counts = page.locator("#details-counts")
    expect(counts).to_contain_text(f"{first:08b}")
    page.fill("#details-point", str(last + 1))
    expect(counts).to_have_text(f"The point must be an integer from {first} to {last}.")
    page.fill("#details-point", str(last))
    expect(counts).to_contain_text(f"point {last}, 64 shots")
    expect(counts.locator(".identifier").last).to_have_text(f"{last:08b}")


@pytest.mark.parametrize(
    ("counts", "shares"),
    [({"0": 2, "1": 1}, ["66.7%", "33.3%"]), ({"0": 9999, "1": 1}, [">99.9%", "<0.1%"]), ({"0": 7}, ["100.0%"])],
)
def test_shares_are_rounded_to_the_nearest_but_never_to_all_or_none(gateway, page, counts, shares):
    gateway.cluster.add_program(PROGRAM_ID, counts=counts, **COMPLETED)
    open_dashboard(gateway, page).click()
    expect(page.locator("#details td:nth-child(3)")).to_have_text(shares)


def test_state_and_progress_are_visible_on_a_narrow_screen(gateway, page):
    gateway.cluster.add_program(PROGRAM_ID, "w" * 64, name="n" * 200, state="running", is_suspended=True)
    page.set_viewport_size({"width": 390, "height": 800})
    row = open_dashboard(gateway, page, "admin-token")
    table = page.locator("#programs")
    for selector in (".badge", ".progress"):
        box, bounds = row.locator(selector).bounding_box(), table.bounding_box()
        assert bounds["x"] <= box["x"] < box["x"] + box["width"] <= bounds["x"] + bounds["width"] + 1 < 390
    assert table.evaluate("element => element.scrollWidth <= element.clientWidth")


def test_lookup_of_a_batch_on_a_later_page_shows_all_its_programs(gateway, page):
    batch_id = "f" * 21 + "000"
    add_batch(gateway, batch_id, 3)
    for index in range(120):
        add_batch(gateway, f"{index + 1:021x}000", 1)
    rows = open_dashboard(gateway, page)
    expect(rows).to_have_count(100)
    page.fill("#program-filter", batch_id.upper())
    expect(rows).to_contain_text([f"{batch_id}(batch of 5 points)completed100%30"])


def add_completed_programs(gateway, count):
    for index in range(count):
        gateway.cluster.add_program(f"{index + 1:021x}000", **COMPLETED)


def wait_for_refreshes(page, count):
    for _ in range(count):
        page.wait_for_event("request", lambda request: "/v1/dashboard" in request.url)


@pytest.mark.parametrize("running_index", [0, 8])
def test_unfinished_batch_before_a_page_of_newer_programs_has_one_row(gateway, page, running_index):
    add_batch(gateway, PROGRAM_ID, 9)
    running_id = derive_member_id(PROGRAM_ID, running_index)
    gateway.cluster.update_program(running_id, state="running", finished_at=None, acknowledged_operation_count=1)
    add_completed_programs(gateway, 135)
    rows = open_dashboard(gateway, page)
    expect(rows.first).to_contain_text(f"{PROGRAM_ID}(batch of 17 points)running90%90")
    read_count = len(gateway.cluster.list_requests(GetProgram))
    gateway.cluster.update_program(running_id, acknowledged_operation_count=9)
    expect(rows.first).to_contain_text("running99%90")
    assert len(gateway.cluster.list_requests(GetProgram)) == read_count
    page.click("#older-page")
    expect(rows.locator(".identifier")).to_have_text([f"{index:021x}000" for index in range(35, 0, -1)])


def test_program_that_finishes_outside_the_page_stays_in_its_batch(gateway, page):
    add_batch(gateway, PROGRAM_ID, 3, state="running", finished_at=None, acknowledged_operation_count=0)
    add_completed_programs(gateway, 135)
    rows = open_dashboard(gateway, page)
    for index, progress in enumerate(["0%", "33%"]):
        expect(rows.first).to_contain_text(f"{PROGRAM_ID}(batch of 5 points)running{progress}30")
        gateway.cluster.update_program(derive_member_id(PROGRAM_ID, index), **COMPLETED)
    expect(rows.first).to_contain_text(f"{PROGRAM_ID}(batch of 5 points)running67%30")


def test_batch_whose_submission_was_repeated_much_later_has_one_row(gateway, page):
    """The counts exceed the prefix of the response that the page reads."""
    add_batch(gateway, PROGRAM_ID, 3)
    gateway.cluster.update_program(PROGRAM_ID, point_counts=[{"0" * 3_000_000: 1}, {"1" * 3_000_000: 1}])
    add_completed_programs(gateway, 135)
    gateway.cluster.update_program(derive_member_id(PROGRAM_ID, 1), submitted_at=1300.0)
    rows = open_dashboard(gateway, page)
    expect(rows.first).to_contain_text(f"{PROGRAM_ID}(batch of 5 points)completed100%30")
    page.click("#older-page")
    expect(rows.locator(".identifier")).to_have_text([f"{index:021x}000" for index in range(36, 0, -1)])


def test_batch_with_a_deleted_program_is_looked_up_once(gateway, page):
    add_completed_programs(gateway, 135)
    add_batch(gateway, PROGRAM_ID, 3)
    for index in range(3):
        gateway.cluster.update_program(derive_member_id(PROGRAM_ID, index), submitted_at=1300.0 + index)
    assert gateway.alice.delete(f"/v1/programs/{derive_member_id(PROGRAM_ID, 1)}").status_code == 204
    lookups = []
    page.on("request", lambda request: "/v1/batches/" in request.url and lookups.append(request.url))
    rows = open_dashboard(gateway, page)
    expect(rows.first).to_contain_text(f"{PROGRAM_ID}(batch of 5 points, 3 of them listed)partial100% of those listed")
    wait_for_refreshes(page, 2)
    assert len(lookups) == 1


def test_keyboard_reaches_the_page_buttons_before_the_rows_and_stays_there(gateway, page):
    add_completed_programs(gateway, 135)
    rows = open_dashboard(gateway, page)
    expect(rows).to_have_count(100)
    page.focus("#program-filter")
    for key in ("Tab", "Enter", "Tab", "Enter"):
        page.keyboard.press(key)
    expect(rows).to_have_count(35)
    page.keyboard.press("Enter")
    expect(page.locator("#older-page")).to_be_focused()
    expect(page.locator("#programs-scope")).to_contain_text("page 2")
    page.fill("#program-filter", "absent")
    expect(page.locator("#programs")).to_contain_text('No program on page 2 matches "absent"')


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
def test_badges_have_a_contrast_ratio_of_at_least_4_5(gateway, page, color_scheme):
    for index, state in enumerate(["queued", "running", "completed", "failed", "cancelled"]):
        gateway.cluster.add_program(f"{index:024x}", state=state)
    page.emulate_media(color_scheme=color_scheme)
    badges = open_dashboard(gateway, page).locator(".badge")
    expect(badges).to_have_count(5)
    ratios = badges.evaluate_all(
        """(badges) => badges.map((badge) => {
          const context = new OffscreenCanvas(1, 1).getContext("2d");
          const [card, style] = [badge.closest(".card"), badge].map((element) => getComputedStyle(element));
          const luminances = [card.backgroundColor, style.backgroundColor, style.color].map((color) => {
            Object.assign(context, { fillStyle: color }).fillRect(0, 0, 1, 1);
            const [r, g, b] = [...context.getImageData(0, 0, 1, 1).data].map((v) => ((v / 255 + 0.055) / 1.055) ** 2.4);
            return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
          }).slice(1);
          return Math.max(...luminances) / Math.min(...luminances);
        })"""
    )
    assert min(ratios) >= 4.5
