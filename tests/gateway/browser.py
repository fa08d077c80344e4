"""Fixtures for the dashboard in a real browser. Their tests are skipped unless Chromium is on PATH."""

import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.gateway.harness import TIMEOUT_S

COMPLETED = {"state": "completed", "finished_at": 1001.0, "acknowledged_operation_count": 10}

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
    context = browser.new_context(viewport={"width": 1440, "height": 1000}, ignore_https_errors=True)
    page = context.new_page()
    errors = []
    page.on("pageerror", lambda error: errors.append(str(error)))
    page.on("console", lambda message: message.type == "error" and errors.append(message.text))
    page.on(
        "request",
        lambda request: re.match(r"(blob:)?https?://127\.0\.0\.1:", request.url) or errors.append(request.url),
    )
    yield page
    context.close()
    unreachable = r"Failed to load resource: (the server responded|net::ERR_(CONNECTION_|EMPTY_RESPONSE))"
    assert [error for error in errors if not re.match(unreachable, error)] == []


def download_text(page, subject_id, name):
    with page.expect_download(timeout=TIMEOUT_S * 1000) as download:
        page.click(f"text={name}")
    assert download.value.suggested_filename == f"{subject_id}-{name}"
    return download.value.path().read_text()
