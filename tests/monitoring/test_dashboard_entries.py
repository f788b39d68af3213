"""Loaded and manual readings in a browser, also on a phone."""

import re
import time

import numpy as np
import pytest
from playwright.sync_api import expect

from rokstad.delivery.times import format_time
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart
from tests.support.browser import GET_PLOT, confirm_dialog, open_page, sign_in
from tests.support.delivery import create_block, create_sensor
from tests.support.preloaded import START, start_cluster_with_records
from tests.support.receivers import find_program

WEEK = 7 * 86_400
WEIR_ID = "<b>Weir</b> 2"
WEIR_VALUES = [4.1, 4.25, 4.2, 4.4, 4.35, 4.3]
SENSORS = [
    SensorInfo(WEIR_ID, "north", "", "weir", unit="l/s", interval_seconds=WEEK),
    *(SensorInfo(name, "north", "", "level", unit="m") for name in ("old", "logger", "new")),
    create_sensor("radio", "x", 0),
]
OLD_SECONDS = [-1_000_000_007, -999_000_000, -997_654_321]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    find_program("chromium")
    directory = tmp_path_factory.mktemp("entries") / "cluster"
    records = {"x": [SeriesStart(0, START), create_block(0, START, np.arange(3600) / 100 - 9)]}
    with start_cluster_with_records(directory, SENSORS, records, 1) as started:
        weeks = int(time.time()) - WEEK * np.arange(len(WEIR_VALUES), 0, -1) + 3600
        hours = 3600 * np.r_[400_000:420_000, 424_000:440_000]
        with started.create_client() as client:
            client.load_series(
                [
                    (WEIR_ID, weeks, np.array(WEIR_VALUES)),
                    ("old", np.array(OLD_SECONDS), np.array([1e-7, 412.123456789, 3.0])),
                    ("logger", hours, np.sin(hours / 5e6)),
                    ("radio", START - 3600 * np.arange(9000, 0, -1), np.full(9000, 4.0)),
                ]
            )
            client.set_formula("root", 'sqrt("radio")', unit="m")
        yield started


def get_line(page):
    page.wait_for_function(f"() => {GET_PLOT}?.data?.length > 0")
    return page.evaluate(f"{GET_PLOT}.data.at(-1)")


def list_entries(cluster, sensor_id):
    with cluster.create_client() as client:
        return [(e.value, e.state, e.user, e.reason) for e in client.get_entries(sensor_id)]


def test_few_readings_are_drawn_exactly_at_their_times(page, cluster):
    sign_in(page, cluster, "old", route="#sensor/old")
    line = get_line(page)
    assert (line["x"], line["y"]) == (OLD_SECONDS, [1e-7, 412.123456789, 3])
    assert line["mode"] == "lines+markers"
    assert page.evaluate(f"{GET_PLOT}.layout.shapes ?? []") == []
    expect(page.get_by_role("region", name="Entered readings")).to_contain_text("412.123456789")
    expect(page.locator(".tile strong").first).to_have_text("3 m")
    expect(page.get_by_role("region", name="Expected value")).to_be_hidden()
    expect(page.get_by_role("button", name=re.compile("Enter|Correct"))).to_have_count(0)


def test_only_an_outage_breaks_the_line_of_a_logger(page, cluster):
    sign_in(page, cluster, "logger", route="#sensor/logger")
    line = get_line(page)
    breaks = [x // 3600 for x, y in zip(line["x"], line["y"], strict=True) if y is None]
    assert breaks == [pytest.approx(420_000, abs=100)]
    assert page.evaluate(f"{GET_PLOT}.layout.shapes ?? []") == []


@pytest.mark.parametrize(("sensor_id", "old_value"), [("radio", 4), ("root", 2)])
def test_loaded_history_precedes_the_readings_of_a_radio(page, cluster, sensor_id, old_value):
    sign_in(page, cluster, sensor_id, route=f"#sensor/{sensor_id}?span=All")
    line = get_line(page)
    assert line["x"][0] == pytest.approx(START - 9000 * 3600, abs=4 * WEEK)
    assert {y for x, y in zip(line["x"], line["y"], strict=True) if x < START - 4 * WEEK} == {
        old_value
    }


def test_a_computed_sensor_shades_the_seconds_without_a_result(page, cluster):
    times = f"start={format_time(START)}&end={format_time(START + 3600)}"
    sign_in(page, cluster, "invalid", route=f"#sensor/root?{times}")
    assert get_line(page)["y"][-1] == pytest.approx(27**0.5, abs=0.02)
    (shape,) = page.evaluate(f"{GET_PLOT}.layout.shapes")
    assert shape["name"] == "Invalid, left out"
    assert (shape["x0"], shape["x1"]) == (START, pytest.approx(START + 900, abs=15))


def test_a_round_with_a_phone(cluster, browser):
    with open_page(cluster, browser, viewport={"width": 360, "height": 640}) as page:
        sign_in(page, cluster, "kari", "recorder", dams=["north"])
        page.get_by_role("link", name="Enter", exact=True).click()
        page.get_by_role("link", name="north").click()
        expect(page.get_by_role("button", name="Enter…")).to_have_count(4)
        row = page.get_by_role("row").filter(has_text=WEIR_ID)
        row.get_by_role("button").click()
        expect(page.get_by_role("group", name="Previous values")).to_contain_text("4.35 l/s")
        page.get_by_label("Value (l/s)").fill("43,5")
        expect(page.get_by_role("dialog")).to_contain_text("Change: +39.2 l/s")
        assert page.evaluate("document.documentElement.scrollWidth") <= 360
        page.get_by_role("button", name="Save").click()
        question = page.get_by_role("dialog", name="Save this unusual value?")
        expect(question).to_contain_text("It differs by +39.2 from the previous value, 4.3.")
        question.get_by_role("button", name="Cancel").click()
        assert len(list_entries(cluster, WEIR_ID)) == len(WEIR_VALUES)
        page.get_by_label("Value (l/s)").fill("4,35")
        page.get_by_role("button", name="Save").click()
        expect(row).to_contain_text("4.35 l/s")
    assert list_entries(cluster, WEIR_ID)[0] == (4.35, "current", "kari", "")


def test_entry_correction_and_withdrawal(page, cluster):
    sign_in(page, cluster, "ola", "recorder", route="#sensor/new?zone=Europe/Oslo")

    def enter_value(text):
        page.get_by_role("button", name="Enter reading…").click()
        page.get_by_label("Value (m)").fill(text)
        page.get_by_role("button", name="Change the sign").click()
        page.get_by_label("Time (Europe/Oslo)").fill("1955-03-14T12:00")
        page.get_by_role("button", name="Save").click()

    enter_value("1.5")
    panel = page.get_by_role("region", name="Entered readings")
    expect(panel).to_contain_text(re.compile(r"1955-03-14 12:00:00\s*-1\.5"))
    assert get_line(page)["x"] == [-467_125_200]
    enter_value("2.5")
    expect(page.get_by_role("dialog")).to_contain_text("has -1.5 at 1955-03-14T11:00:00Z")
    page.get_by_role("button", name="Cancel").click()
    panel.get_by_role("button", name="Correct…").click()
    page.get_by_label("Value (m)").fill("-2.5")
    page.get_by_label("Reason").fill("Misread")
    page.get_by_role("button", name="Save").click()
    expect(panel).to_contain_text("Corrected")
    panel.get_by_role("button", name="Withdraw…").click()
    page.get_by_label("Reason").fill("Another well")
    confirm_dialog(page, "Withdraw", r"-2\.5 m")
    expect(panel).to_contain_text("Withdrawn")
    assert list_entries(cluster, "new")[0] == (-2.5, "withdrawn", "ola", "Misread")
