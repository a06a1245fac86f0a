"""Chromium, and the dashboard in it."""

import os
import shutil
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM = shutil.which("chromium")
needs_chromium = pytest.mark.skipif(
    not CHROMIUM and "CI" not in os.environ, reason="chromium is not on PATH"
)
PHONE_VIEWPORT = {"width": 390, "height": 780}
DESKTOP_VIEWPORT = {"width": 1440, "height": 900}

expect.set_options(timeout=60_000)


@contextmanager
def launch_browser(*arguments):
    assert CHROMIUM, "chromium is not on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=arguments)


@pytest.fixture(scope="module")
def browser():
    with launch_browser() as launched:
        yield launched


@contextmanager
def open_dashboard(browser, url, token, origins=(), viewport=DESKTOP_VIEWPORT):
    """Yield a signed-in page. It must raise no error, and request only `url` and `origins`."""
    page, requests, errors = browser.new_page(viewport=viewport), [], []
    page.on("request", lambda request: requests.append(request.url))
    page.on("framenavigated", lambda frame: requests.append(frame.url))
    page.on("pageerror", lambda error: errors.append(str(error)))
    page.on("console", lambda message: errors.append(message.text))
    try:
        page.goto(f"{url}/ui")
        page.get_by_label("Token", exact=True).fill(token)
        page.keyboard.press("Enter")
        yield page
    finally:
        page.close()
    allowed = tuple(f"{origin}/" for origin in (url, *origins))
    assert [x for x in requests if token in x or not x.startswith((*allowed, "about:"))] == []
    assert [text for text in errors if not text.startswith("Failed to load resource")] == []
