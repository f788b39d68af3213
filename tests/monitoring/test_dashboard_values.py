"""The numbers, units and gaps that the dashboard shows for known readings."""

import re
import time

import numpy as np
import pytest
from playwright.sync_api import expect

from rokstad.delivery.times import format_time
from rokstad.protocol.records import SeriesStart
from tests.support.browser import GET_PLOT, refresh_view, send_request, sign_in
from tests.support.cluster import run_command, wait_until
from tests.support.delivery import create_block, create_sensor
from tests.support.preloaded import START, start_cluster_with_records
from tests.support.receivers import find_program

DURATION = 3600
SENSORS = [
    create_sensor("coarse", "x", 0, error_bound=0.1, position=(0, 0, 0)),
    create_sensor("leaving", "x", 1, position=(1, 0, 0)),
    create_sensor("weir", "x", 2, unit="m3/s"),
    create_sensor("gap", "x", 3, interval_seconds=10),
    create_sensor("jitter", "x", 4, interval_seconds=10),
]
SAMPLE = 438.661
DAY_QUERY = f"start={format_time(START)}&end={format_time(START + 86_400)}"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    find_program("chromium")
    directory = tmp_path_factory.mktemp("dashboard_values")
    series, seconds = np.full((len(SENSORS), DURATION), SAMPLE), np.arange(0, DURATION, 10)
    series[3:] = np.nan
    series[3, seconds[(seconds < 1210) | (seconds >= 1790)]] = 1
    series[4, np.maximum(seconds + np.random.default_rng(1).integers(-1, 2, len(seconds)), 0)] = 1
    records = [SeriesStart(sensor.address, START) for sensor in SENSORS] + [
        create_block(sensor.address, START, values, sensor.error_bound)
        for sensor, values in zip(SENSORS, series, strict=True)
    ]
    with start_cluster_with_records(directory / "cluster", SENSORS, {"x": records}, 1) as started:
        send_request(started, "POST", "alarms/rules", type="limit", name="limit", high_high=5)
        for sensor_id, second in (("weir", START + DURATION), ("leaving", time.time() + 86_400)):
            option = f"--at={format_time(int(second))}"
            run_command("cluster", "retire-sensors", started.directory, sensor_id, option)
        inventory = directory / "added.csv"
        inventory.write_text("sensor_id,dam,link,kind,unit\nweir,dam-x,x,strain,l/s\n")
        run_command("cluster", "add-sensors", started.directory, "--sensors", inventory)
        yield started


def replace_alarms(page, sensor_ids, unavailable_links=()):
    """Give the page one active alarm per entry of `sensor_ids`, up to each request's limit."""
    fields = dict.fromkeys(("acknowledged_by", "shelved_until")) | {
        "severity": "critical",
        "is_active": True,
        "dams": ["dam-x"],
        "later_comments": [],
    }
    alarms = [fields | {"id": str(i), "sensor_id": each} for i, each in enumerate(sensor_ids)]

    def list_alarms(route):
        limit = re.search(r"limit=(\d+)", route.request.url)
        body = {
            "alarms": alarms[: int(limit[1]) if limit else 1000],
            "counts": dict.fromkeys(("critical", "unacknowledged"), len(alarms)),
            "unavailable_links": unavailable_links,
        }
        route.fulfill(
            json=body
            | {"dam_counts": {}, "active_dam_counts": {}, "link_counts": {}, "failing_channels": []}
        )

    page.route(re.compile(r"/alarms\?"), list_alarms)


def get_map_members(page):
    return {each["name"]: each["customdata"] for each in page.evaluate(f"{GET_PLOT}.data")}


def test_alarm_count_is_unknown_while_a_link_is_unavailable(page, cluster):
    replace_alarms(page, [], ["x"])
    sign_in(page, cluster, "fleet")
    assert "0" not in page.locator(".tile").first.inner_text()
    assert page.title() == "(?) Rokstad"


@pytest.mark.parametrize(("active_count", "text"), [(0, "3 ended"), (1, "1 critical2 ended")])
def test_card_shows_the_severity_of_active_alarms_only(page, cluster, active_count, text):
    def list_alarms(route):
        body = {"alarms": [], "counts": {}, "link_counts": {}, "unavailable_links": []}
        body |= {"dam_counts": {"dam-x": {"critical": 3}}, "failing_channels": []}
        route.fulfill(json=body | {"active_dam_counts": {"dam-x": {"critical": active_count}}})

    page.route(re.compile(r"/alarms\?"), list_alarms)
    sign_in(page, cluster, f"card-{active_count}")
    badges = page.locator(".card", has_text="dam-x").locator(".badges")
    expect(badges).to_have_text(text)
    expect(badges.locator(".critical")).to_have_count(active_count)


def test_draft_returns_only_to_its_own_alarm(page, cluster):
    replace_alarms(page, ["coarse", "leaving"])
    sign_in(page, cluster, "drafter", "operator", "#alarms")
    for label in ("Shelve", "Acknowledge"):
        buttons = page.get_by_role("button", name=label, exact=True)
        buttons.first.click()
        page.get_by_label("Comment").fill("cable")
        page.evaluate(f"location.hash = '#alarms?interrupted={label}'")
        expect(page.locator("#draft")).to_contain_text("cable")
        for index, expected in ((1, ""), (0, "cable")):
            buttons.nth(index).click()
            assert page.get_by_label("Comment").input_value() == expected
            page.get_by_role("button", name="Cancel").click()


@pytest.mark.parametrize(("sensor_id", "expected"), [("gap", [(1200, 1800)]), ("jitter", [])])
def test_gap_of_a_slow_sensor_is_shaded_in_long_intervals(page, cluster, sensor_id, expected):
    sign_in(page, cluster, sensor_id, route=f"#sensor/{sensor_id}?{DAY_QUERY}")
    gaps = page.evaluate(f"({GET_PLOT}.layout.shapes ?? []).filter((s) => s.name === 'No sample')")
    assert [(gap["x0"] - START, gap["x1"] - START) for gap in gaps] == expected


def test_scheduled_retirement_keeps_the_sensor_on_the_map_and_as_a_neighbour(page, cluster):
    sign_in(page, cluster, "planner", route="#dam/dam-x")
    assert any("leaving" in members for members in get_map_members(page).values())
    assert "Retired" not in page.get_by_role("region", name="Sensors").inner_text()
    with cluster.create_client() as client:
        response = client.send_request("GET", "/api/v1/neighbours", {"sensor": "coarse"})
    assert "leaving" in response.json()["neighbours"]


def test_map_has_a_ring_for_every_alarm(page, cluster):
    replace_alarms(page, ["gap"] * 1000 + ["coarse"])
    sign_in(page, cluster, "rings", route="#dam/dam-x")
    assert get_map_members(page)["Critical alarm"] == ["coarse"]


def test_map_does_not_colour_unknown_drift(page, cluster):
    latest = send_request(cluster, "GET", "latest")
    latest["readings"] = [each | {"is_stale": False} for each in latest["readings"]]
    page.route(re.compile(r"/latest\?"), lambda route: route.fulfill(json=latest))
    listing = send_request(cluster, "GET", "sensors")
    listing["sensors"] = [each | {"drift_score": None} for each in listing["sensors"]]
    page.route(re.compile(r"/sensors\?"), lambda route: route.fulfill(json=listing))
    sign_in(page, cluster, "drift", route="#dam/dam-x?colour=drift")
    members = get_map_members(page)
    assert members["Current"] == [] and "coarse" in members["Drift unknown"]


def test_download_waits_for_the_range_that_is_loading(page, cluster):
    query = f"start={format_time(START)}&end={format_time(START + 60)}"
    sign_in(page, cluster, "downloader", route=f"#sensor/coarse?{query}")
    with page.expect_download() as download:
        page.get_by_role("button", name="All", exact=True).evaluate(
            "(button) => { button.click(); document.querySelector('a[download]').click(); }"
        )
    assert download.value.url == page.get_by_text("Download CSV").evaluate("(link) => link.href")
    assert "00%3A01%3A00" not in download.value.url


def test_shown_value_is_within_the_error_bound(page, cluster):
    sign_in(page, cluster, "reader", route="#sensor/coarse")
    period = {"dam": "dam-x", "start": "2026-01-01", "end": "2026-01-02"}
    with cluster.create_client() as client:
        report = client.send_request("GET", "/api/v1/report", period).text
    for text in (page.locator(".tile").first.inner_text(), report):
        values = list(map(float, re.findall(r"\b438\.\d+", text)))
        assert values and values == pytest.approx([SAMPLE] * len(values), abs=0.1)


def test_peak_in_an_alarm_message_is_within_the_error_bound(cluster):
    alarms = wait_until(lambda: send_request(cluster, "GET", "alarms")["alarms"])
    (message,) = (each["message"] for each in alarms if each["sensor_id"] == "coarse")
    assert float(message.split()[-1]) == pytest.approx(SAMPLE, abs=0.1)


def test_old_readings_are_plotted_in_their_own_unit(page, cluster):
    sign_in(page, cluster, "units")
    for route in ("#sensor/weir?", "#compare?sensor=weir&"):
        page.goto(f"/{route}{DAY_QUERY}")
        refresh_view(page)
        traces, layout = page.evaluate(f"[{GET_PLOT}.data, {GET_PLOT}.layout]")
        (axis,) = {each.get("yaxis", "y") for each in traces if any(each["y"])}
        assert "m3/s" in layout[f"yaxis{axis[1:]}"]["title"]["text"]
        assert axis not in [shape.get("yref", "y") for shape in layout["shapes"]]


def test_unknown_time_zone_is_reported(page, cluster):
    sign_in(page, cluster, "traveller", route="#nodes?zone=Europe/Olso")
    assert "Europe/Olso" in page.locator("#banner").inner_text()


def test_one_missed_sample_is_found_at_any_ratio_of_step_and_interval(page, cluster):
    list_gap_starts = """async (rows) => {
      const { removeSamplingPauses } = await import("/dashboard/sampling-gaps.js");
      return removeSamplingPauses(rows).filter((r) => r.no_reading_count).map((r) => r.start);
    }"""

    def find_gap_starts(seconds, step, interval):
        rows = [
            {"start": index * step, "end": (index + 1) * step, "intervalSeconds": interval}
            | {"ok_count": count, "no_reading_count": step - count}
            | {"undecoded_count": 0, "lost_count": 0}
            for index, count in enumerate(np.bincount(seconds // step).tolist())
        ]
        return page.evaluate(list_gap_starts, rows)

    sign_in(page, cluster, "ratios")
    for step, interval in (300, 90), (300, 240), (900, 240), (900, 600), (300, 7), (300, 60):
        for phase in (0, interval // 3):
            seconds = np.arange(phase, 36_000, interval)
            jitter = np.random.default_rng(1).integers(0, 2, len(seconds))
            assert find_gap_starts(np.maximum(seconds - jitter, 0), step, interval) == []
            for index in range(20, 24):
                expected = [seconds[index] // step * step]
                assert find_gap_starts(np.delete(seconds, index), step, interval) == expected


def test_sensor_keeps_its_unit_until_a_scheduled_successor_begins(cluster, tmp_path):
    def add_sensor(unit):
        inventory = tmp_path / "added.csv"
        inventory.write_text(f"sensor_id,dam,link,kind,unit\nflume,dam-x,x,strain,{unit}\n")
        run_command("cluster", "add-sensors", cluster.directory, "--sensors", inventory)

    def get_listing():
        return send_request(cluster, "GET", "sensors")

    add_sensor("m3/s")
    option = f"--at={format_time(int(time.time()) + 86_400)}"
    run_command("cluster", "retire-sensors", cluster.directory, "flume", option)
    add_sensor("l/s")
    units = {each["sensor_id"]: each["unit"] for each in get_listing()["sensors"]}
    assert (units["flume"], units["weir"]) == ("m3/s", "l/s")
