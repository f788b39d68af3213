"""Cancelled dialogs, mistyped values and unknown ids in the dashboard."""

import re

import numpy as np
import pytest
from playwright.sync_api import expect

from rokstad.delivery.times import format_time
from rokstad.protocol.records import SeriesStart
from tests.support.browser import confirm_dialog, refresh_view, send_request, sign_in
from tests.support.delivery import create_block, create_sensor
from tests.support.preloaded import START, start_cluster_with_records
from tests.support.receivers import find_program

SENSORS = [create_sensor(name, "x", index) for index, name in enumerate(("a", "b", "c"))]
LIMITS = {"b": {"high_high": 5000}, "c": {"high_high": -5000}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    find_program("chromium")
    directory = tmp_path_factory.mktemp("dashboard_mistakes") / "cluster"
    records = [SeriesStart(sensor.address, START) for sensor in SENSORS] + [
        create_block(sensor.address, START, np.linspace(1, 2, 600), sensor.error_bound)
        for sensor in SENSORS
    ]
    with start_cluster_with_records(directory, SENSORS, {"x": records}, 1) as started:
        for name, limits in LIMITS.items():
            rule = {"type": "limit", "name": f"limit-{name}", "sensor": name}
            send_request(started, "POST", "alarms/rules", **rule, **limits)
        yield started


def submit_with_held_request(page, path, button):
    """Click `button`, and return the route of its POST to `path`, which has not been sent yet."""
    routes = []
    page.route(re.compile(f"/{path}$"), lambda route: routes.append(route), times=1)
    button.click()
    while not routes:
        page.wait_for_timeout(20)
    return routes[0]


def list_annotation_texts(cluster):
    return [each["text"] for each in send_request(cluster, "GET", "annotations")["annotations"]]


def open_annotation_form(page, cluster, action, label, text):
    sign_in(page, cluster, text, "operator", "#sensor/a")
    page.get_by_role("button", name=action).click()
    page.get_by_label(label, exact=True).fill(text)
    return page.get_by_role("dialog", name=action)


@pytest.mark.parametrize("method", ["button", "escape", "navigation"])
def test_dialog_closed_after_its_change_was_sent_reports_the_save(page, cluster, method):
    dialog = open_annotation_form(page, cluster, "Add note", "Note", method)
    button = dialog.get_by_role("button", name="Add note")
    route = submit_with_held_request(page, "annotations", button)
    if method == "button":
        dialog.get_by_role("button", name="Cancel").click()
    elif method == "escape":
        page.keyboard.press("Escape")
    else:
        page.evaluate("location.hash = '#fleet'")
    expect(dialog).to_contain_text(re.compile("could not be cancelled.*Waiting"))
    if method == "button":
        dialog.get_by_role("button", name="Close").click()
    route.continue_()
    expect(dialog).to_contain_text("It was saved.")
    expect(page.locator("#draft")).to_be_empty()
    assert method in list_annotation_texts(cluster)


def test_cancelled_dialog_reports_an_unknown_outcome(page, cluster):
    dialog = open_annotation_form(page, cluster, "Add note", "Note", "disconnected")
    button = dialog.get_by_role("button", name="Add note")
    route = submit_with_held_request(page, "annotations", button)
    dialog.get_by_role("button", name="Cancel").click()
    expect(dialog).to_contain_text("could not be cancelled")
    route.abort()
    expect(dialog).to_contain_text("It may have been saved.")


def test_dialog_cancelled_before_its_change_was_sent_saves_nothing(page, cluster):
    sign_in(page, cluster, "deleter", "operator", "#rules")
    page.get_by_role("row", name="limit-b").get_by_role("button", name="Delete").click()
    dialog = page.get_by_role("dialog")
    route = submit_with_held_request(page, "preview", dialog.get_by_role("button", name="Delete"))
    dialog.get_by_role("button", name="Cancel").click()
    with page.expect_request_finished(lambda request: request == route.request):
        route.continue_()
    methods = []
    page.on("request", lambda request: methods.append(request.method))
    refresh_view(page)
    expect(dialog).to_have_count(0)
    assert "DELETE" not in methods
    assert "limit-b" in str(send_request(cluster, "GET", "alarms/rules"))


def test_flag_that_ends_far_in_the_future_needs_confirmation(page, cluster):
    dialog = open_annotation_form(page, cluster, "Flag as invalid", "Reason", "mistyped")
    page.get_by_label("Until (UTC)").fill("2172-01-01T00:00")
    dialog.get_by_role("button", name="Flag as invalid").click()
    confirmation = page.get_by_role("dialog", name="Flag future readings")
    expect(confirmation).to_be_visible()
    confirmation.get_by_role("button", name="Cancel").click()
    assert "mistyped" not in list_annotation_texts(cluster)
    dialog.get_by_role("button", name="Flag as invalid").click()
    confirm_dialog(page, "Flag future readings", "ends at 2172-01-01")
    assert list_annotation_texts(cluster).count("mistyped") == 1


def test_unknown_id_is_named_and_is_not_shown_as_an_outage(page, cluster):
    sign_in(page, cluster, "mistyper")
    for index, route in enumerate(("sensor/", "dam/", "link/", "compare?sensor=")):
        page.evaluate(f"location.hash = '#{route}typo{index}'")
        expect(page.locator("main")).to_contain_text(f"'typo{index}' is not in the inventory")
        expect(page.locator("body")).not_to_have_class(re.compile("outdated|loading"))
        expect(page.locator("#banner")).not_to_contain_text("Not updated")
    page.evaluate("location.hash = '#sensor/a'")
    expect(page.locator("h1")).to_have_text("a")


@pytest.mark.parametrize("sensor_id", LIMITS)
def test_label_of_a_limit_far_from_the_values_is_inside_the_plot(page, cluster, sensor_id):
    query = f"start={format_time(START)}&end={format_time(START + 600)}"
    sign_in(page, cluster, f"viewer-{sensor_id}", route=f"#sensor/{sensor_id}?{query}")
    plot = page.locator(".plot").first
    expect(plot.locator(".legendtext").first).to_have_text(sensor_id)
    label = plot.locator(".shape-label-text", has_text="HH").bounding_box()
    area = plot.locator(".nsewdrag").bounding_box()
    assert area["y"] <= label["y"] <= area["y"] + area["height"] - label["height"]
    assert area["x"] <= label["x"]
