"""Chromium, set up as an operator's browser that trusts a cluster's authority."""

import contextlib
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from playwright.sync_api import Browser, Page, expect, sync_playwright

from rokstad.client.settings import load_client_settings
from tests.support.cluster import ProcessCluster
from tests.support.receivers import find_program

TIMEOUT_MS = 60_000
GET_PLOT = "document.querySelector('.plot')"

expect.set_options(timeout=TIMEOUT_MS)


@contextlib.contextmanager
def launch_browser(cluster: ProcessCluster, home_directory: Path) -> Iterator[Browser]:
    """Yield a browser whose certificate database, under `home_directory`, has the `ca_file`."""
    database = home_directory / ".pki" / "nssdb"
    database.mkdir(parents=True)
    certutil = [find_program("certutil"), "-d", f"sql:{database}"]
    ca_file = load_client_settings(cluster.directory).ca_file
    subprocess.run([*certutil, "-N", "--empty-password"], check=True)
    subprocess.run([*certutil, "-A", "-n", "rokstad", "-t", "C,,", "-i", ca_file], check=True)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(
            executable_path=find_program("chromium"),
            args=["--no-proxy-server"],
            env=os.environ | {"HOME": str(home_directory)},
        )


@contextlib.contextmanager
def open_page(cluster: ProcessCluster, browser: Browser, **options) -> Iterator[Page]:
    """Yield a page on which script errors and requests to other origins fail the test."""
    urls = tuple(load_client_settings(cluster.directory).urls)
    problems = []
    with browser.new_context(base_url=urls[0], **options) as context:
        context.set_default_timeout(TIMEOUT_MS)
        context.on("weberror", lambda error: problems.append(error.error))
        context.on(
            "request", lambda request: request.url.startswith(urls) or problems.append(request.url)
        )
        yield context.new_page()
    assert problems == []


def send_request(cluster: ProcessCluster, method: str, path: str, **body):
    """Send a request under /api/v1 with the admin token, and return the decoded response."""
    with cluster.create_client() as client:
        response = client.send_request(method, f"/api/v1/{path}", json=body or None)
    return response.json() if response.content else None


def sign_in(page: Page, cluster: ProcessCluster, name: str, role="viewer", route="", **options):
    """Open `route` with a new token. `options` are further fields of the token."""
    token = send_request(cluster, "POST", "tokens", name=name, role=role, **options)["token"]
    page.goto(f"/{route}")
    page.get_by_label("Access token").fill(token)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#updated")).to_contain_text("node-00")


def refresh_view(page: Page) -> None:
    """Start the periodic refresh now, and wait until it has been displayed."""
    page.evaluate("updated.textContent = ''; dispatchEvent(new Event('refresh'))")
    expect(page.locator("#updated")).to_contain_text("Updated")


def download_text(page, control):
    with page.expect_download() as download:
        control.click()
    return download.value.path().read_text()


def confirm_dialog(page, label, pattern):
    """Submit the dialog whose title and button begin with `label`, once it shows `pattern`."""
    dialog = page.get_by_role("dialog", name=label)
    expect(dialog).to_contain_text(re.compile(pattern))
    dialog.get_by_role("button", name=label).click()
    expect(page.get_by_role("dialog")).to_have_count(0)
