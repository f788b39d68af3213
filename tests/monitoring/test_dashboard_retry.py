"""A dialog that is submitted again after its response was lost."""

import pytest
from playwright.sync_api import expect

from tests.support.browser import confirm_dialog, send_request, sign_in
from tests.support.cluster import start_cluster
from tests.support.delivery import create_sensor
from tests.support.receivers import find_program

DROP_FIRST_RESPONSE = """() => {
  const original = fetch;
  window.fetch = async (url, options) => {
    const response = await original(url, options);
    if (options?.method !== "POST") return response;
    window.fetch = original;
    throw new TypeError("Failed to fetch");
  };
}"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    find_program("chromium")
    directory = tmp_path_factory.mktemp("dashboard_retry") / "cluster"
    with start_cluster(directory, [create_sensor("a", "x", 0)]) as started:
        yield started


@pytest.mark.parametrize("text", ["same-page", "new-page"])
def test_note_is_stored_once(page, cluster, text):
    route = "#sensor/a?start=2026-01-01T00:00:00Z&end=2026-01-02T00:00:00Z"
    sign_in(page, cluster, text, "operator", route)
    page.evaluate(DROP_FIRST_RESPONSE)
    page.get_by_role("button", name="Add note").click()
    page.get_by_label("Note", exact=True).fill(text)
    page.get_by_role("dialog").get_by_role("button", name="Add note").click()
    expect(page.get_by_role("dialog")).to_contain_text("does not answer")
    if text == "new-page":
        # As before a move to another node.
        page.evaluate("import('/dashboard/drafts.js').then((drafts) => drafts.exportDraft())")
        page.reload()
        expect(page.locator("#updated")).to_contain_text("Updated")
        page.get_by_role("button", name="Add note").click()
    confirm_dialog(page, "Add note", "From")
    notes = send_request(cluster, "GET", "annotations")["annotations"]
    assert [note["text"] for note in notes].count(text) == 1
