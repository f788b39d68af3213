"""The dashboard in Chromium, served by node processes that have collected a scenario."""

import itertools
import re
import socket
import time
from unittest import mock
from urllib.parse import quote

import numpy as np
import pytest
from playwright.sync_api import expect

from rokstad.client.settings import load_client_settings
from rokstad.delivery.times import format_time
from rokstad.errors import InvalidInputError
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.browser import (
    GET_PLOT,
    confirm_dialog,
    download_text,
    open_page,
    refresh_view,
    send_request,
    sign_in,
)
from tests.support.cluster import start_cluster
from tests.support.drift import DailyField
from tests.support.preloaded import create_http_client
from tests.support.receivers import find_program

MARKUP_ID = "<img src=x>/007 #1"
DURATION = 1300
ONSET = 600
# 2026-10-25T00:50:00Z. Summer time ends in Europe ten minutes later.
START = 1_792_889_400
WEIRS = [
    SensorInfo(name, "North dam", "radio/1", "seepage", (index, 0, index % 2), "l/s", "Toe drain")
    for index, name in enumerate([MARKUP_ID, "weir-1", "weir-2"])
]
LEVEL = SensorInfo("level", "North dam", "radio/1", "water level", (1, 5, 3), "m")
THERMOMETERS = [
    SensorInfo(f"t-{index}", "South dam", f"radio/{2 + index // 13}", "temperature", None, "°C")
    for index in range(26)
]
SENSORS = assign_addresses([*WEIRS, LEVEL, *THERMOMETERS])
MARKUP_ROUTE = f"#sensor/{quote(MARKUP_ID, safe='')}"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    find_program("chromium")
    directory = tmp_path_factory.mktemp("dashboard")
    series = np.ones((len(SENSORS), DURATION))
    series[0, 601], series[0, 300:360] = 25, np.nan
    series[3] = np.linspace(100, 113, DURATION)
    series[2] = (series[3] - 100) / 2
    # The first thermometer drifts, and those of the last link all change at once.
    series[4:] = DailyField(len(THERMOMETERS), 1).generate_series(DURATION)
    series[4, ONSET:] += 0.02 * np.arange(DURATION - ONSET)
    series[-13:, ONSET:] += np.random.default_rng(1).normal(0, 5, (13, 1))
    path = write_scenario(directory / "scenario", ScenarioSettings(), SENSORS, START, series)
    # The first node has a host name of its own, so the others do not receive its cookies.
    hosts = ["localhost", socket.gethostname().lower(), socket.gethostname().lower()]
    with (
        # The names belong to one machine, so the nodes need different ports.
        mock.patch("rokstad.admin.directory._identify_machine", return_value="local"),
        start_cluster(
            directory / "cluster", SENSORS, max_age=6, node_count=3, hosts=hosts
        ) as cluster,
    ):
        send_request(
            cluster, "POST", "alarms/rules", type="limit", name="flow", kind="seepage", high_high=20
        )
        assert cluster.start_field(path, directory / "output", "--speed=500").wait(240) == 0
        yield cluster


def drag_across_plot(page, start, end):
    page.locator(".plot").first.scroll_into_view_if_needed()
    box = page.locator(".plot").first.bounding_box()
    page.mouse.move(box["x"] + start[0], box["y"] + start[1])
    page.mouse.down()
    page.mouse.move(box["x"] + end[0], box["y"] + end[1], steps=3)
    page.mouse.up()


def get_report(cluster, dam, second):
    """Return the report of the two hours around `second`."""
    period = {"start": format_time(second - 3600), "end": format_time(second + 3600)}
    with cluster.create_client() as client:
        return client.send_request("GET", "/api/v1/report", {"dam": dam, **period}).text


def get_rule(cluster, name):
    rules = send_request(cluster, "GET", "alarms/rules")["rules"]
    return next((rule for rule in rules if rule["name"] == name), None)


def get_axis_ranges(page):
    expect(page.locator(".plot").first.locator(".xtick").first).to_be_visible()
    return page.evaluate(f"[...{GET_PLOT}.layout.xaxis.range, ...{GET_PLOT}.layout.yaxis.range]")


def test_wrong_token_is_refused_and_revocation_ends_session(page, cluster):
    sign_in(page, cluster, "temporary")
    expect(page.get_by_text("HH limit 20 l/s reached")).to_be_visible()
    expect(page.get_by_role("button", name="Acknowledge")).to_have_count(0)
    send_request(cluster, "DELETE", "tokens/temporary")
    page.evaluate("location.hash = '#nodes'")
    page.get_by_label("Access token").fill("wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_role("alert")).to_have_text("The token is unknown, expired or revoked.")


def test_navigation_and_search_keep_ids_as_text(page, cluster):
    sign_in(page, cluster, "navigator")
    page.locator(".card").first.click()
    expect(page.locator(".plot .scatterlayer .point")).to_have_count(len(WEIRS))
    page.get_by_role("region", name="Links").get_by_role("link", name="radio/1").click()
    expect(page.locator(".tiles").first).to_contain_text("Time to catch up")
    page.get_by_role("link", name="Nodes").click()
    expect(page.get_by_role("region", name="Collector nodes")).to_contain_text("radio/1")
    page.get_by_label("Search").fill("<IMG")
    page.get_by_label("Search").press("Enter")
    expect(page.locator("h1")).to_have_text(MARKUP_ID)
    expect(page.locator(".plot .legend").first).to_contain_text(MARKUP_ID)
    expect(page.locator("img")).to_have_count(0)


def test_plot_keeps_spike_shades_missing_range_and_zooms_to_seconds(page, cluster):
    sign_in(page, cluster, "analyst", route=MARKUP_ROUTE)
    expect(page.locator(".plot .legend").first).to_contain_text("No sample")
    expect(page.get_by_text("Means over 2 s")).to_be_visible()
    assert page.evaluate(f"Math.max(...{GET_PLOT}.data[0].y)") == pytest.approx(25, abs=0.05)
    shape = page.evaluate(f"{GET_PLOT}.layout.shapes[0]")
    assert (shape["x0"], shape["x1"]) == (START + 300, START + 360)
    drag_across_plot(page, (400, 200), (700, 200))
    expect(page.get_by_text("Every reading")).to_be_visible()
    page.get_by_label("Show neighbours").check()
    expect(page.locator(".plot .legend").first).to_contain_text("weir-2")
    lines = download_text(page, page.get_by_text("Download CSV")).splitlines()
    assert lines[0].endswith(
        "sensor_id,timestamp,value,state,is_invalid,flag,note,time_error_seconds,utc_offset"
    )
    assert lines[-1].startswith("weir-2,")


def test_search_counts_its_matches_and_takes_words_in_any_order(page, cluster):
    sign_in(page, cluster, "searcher")
    matches = page.locator(".search-results a")
    page.get_by_label("Search").fill("temperature")
    expect(page.get_by_text("20 of 26 matches")).to_be_visible()
    page.get_by_role("button", name="Show all").click()
    expect(matches).to_have_count(26)
    expect(matches.first).to_be_visible()
    page.get_by_label("Search").fill("drain  WEIR toe")
    expect(matches).to_have_text([re.compile("weir-1"), re.compile("weir-2")])


def test_url_restores_zoom_and_comparison_after_reload_and_back(page, cluster):
    sign_in(page, cluster, "zoomer", route=MARKUP_ROUTE)
    page.get_by_label("Show neighbours").check()
    expect(page.locator(".plot .legend").first).to_contain_text("weir-2")
    drag_across_plot(page, (400, 150), (700, 300))
    expect(page.get_by_text("Every reading")).to_be_visible()
    refresh_view(page)
    expected = get_axis_ranges(page)
    assert expected[1] - expected[0] < DURATION / 2 and expected[3] < 20
    page.reload()
    assert get_axis_ranges(page) == expected
    page.get_by_role("link", name="Nodes").click()
    expect(page.locator("h1")).to_have_text("Nodes")
    page.go_back()
    assert get_axis_ranges(page) == expected
    expect(page.locator(".plot .legend").first).to_contain_text("weir-2")
    page.locator(".plot").first.dblclick()
    expect(page.get_by_text("Means over 2 s")).to_be_visible()
    expect(page).to_have_url(f"/{MARKUP_ROUTE}?zone=UTC&neighbours=on")


def test_url_restores_map_filters_order_and_page(page, cluster):
    sign_in(page, cluster, "mapper", route="#dam/North%20dam")
    page.get_by_label("Kind", exact=True).select_option("water level (m)")
    page.get_by_label("Projection").select_option("Plan (x, y)")
    page.get_by_label("Filter sensors").fill("drain weir")
    page.get_by_role("button", name="Value").click()
    page.reload()
    expect(page.locator(".plot .scatterlayer .point")).to_have_count(1)
    expect(page.locator(".plot .ytitle")).to_have_text("y (m)")
    anchors = page.get_by_role("region", name="Sensors").get_by_role("link")
    expect(anchors).to_have_text(["weir-2", "weir-1"])
    page.get_by_label("Colour").select_option("drift")
    page.reload()
    expect(page.get_by_label("Colour")).to_have_value("drift")
    page.goto("/#dam/South%20dam")
    page.get_by_role("button", name="Next").click()
    page.reload()
    expect(page.get_by_text(re.compile("26.26 of 26"))).to_be_visible()


def test_comparison_has_an_axis_per_unit_and_plots_one_sensor_against_another(page, cluster):
    sign_in(page, cluster, "comparer", route="#sensor/weir-2")
    page.get_by_role("button", name="Compare…").click()
    for sensor_id in ("level", "weir-1"):
        page.get_by_label("Add a sensor").fill(sensor_id)
        page.get_by_label("Add a sensor").press("Enter")
        expect(page.locator(".plot .legend").first).to_contain_text(sensor_id)
    traces = page.evaluate(f"{GET_PLOT}.data.filter((trace) => !trace.fill)")
    axes = {trace["name"]: trace["yaxis"] for trace in traces}
    assert axes == {"weir-2 (l/s)": "y", "level (m)": "y2", "weir-1 (l/s)": "y"}
    page.get_by_role("row", name="weir-1").get_by_role("button", name="Remove").click()
    page.get_by_label("Horizontal axis").select_option("Against level")
    page.reload()
    expect(page.locator(".plot .xtitle")).to_have_text("level: water level (m)")
    (trace,) = page.evaluate(f"{GET_PLOT}.data")
    assert len(trace["x"]) == DURATION / 2
    assert trace["y"] == pytest.approx((np.array(trace["x"]) - 100) / 2, abs=0.075)


def test_local_time_does_not_fold_the_plot_when_summer_time_ends(page, cluster):
    route = "#sensor/level?start=2026-10-25T00:55:00Z&end=2026-10-25T01:05:00Z"
    sign_in(page, cluster, "local", route=route)
    expect(page.locator(".tiles").first).to_contain_text("sampled 2026-10-25 01:11:39")
    page.get_by_label("Time zone").select_option("Europe/Oslo")
    page.evaluate("localStorage.clear()")
    page.reload()
    expect(page.locator(".tiles").first).to_contain_text("sampled 2026-10-25 02:11:39 UTC+1")
    expect(page.locator(".plot .xaxislayer-above").first).to_contain_text("02:5902:0002:01")
    page.locator(".plot").first.hover()
    expect(page.locator(".hoverlayer").first).to_contain_text("2026-10-25 02:")
    times = page.evaluate(f"{GET_PLOT}.data[0].x")
    assert times == list(range(START + 300, START + 900))
    page.get_by_role("button", name="Range…").first.click()
    page.get_by_label("From (Europe/Oslo)").fill("2026-10-25T01:30")
    page.get_by_role("button", name="Show").click()
    expect(page).to_have_url(re.compile("start=2026-10-24T23%3A30%3A00Z&end=2026-10-25T01%3A05"))


def test_edited_time_keeps_its_offset_in_the_repeated_hour(page, cluster):
    route = "#sensor/level?start=2026-10-25T00:55:00Z&end=2026-10-25T01:05:00Z&zone=Europe/Oslo"
    sign_in(page, cluster, "editor", route=route)
    lines = download_text(page, page.get_by_text("Download CSV")).splitlines()
    assert re.fullmatch(r"level,2026-10-25 02:55:00,.*,UTC\+02:00", lines[1])
    assert re.fullmatch(r"level,2026-10-25 02:04:59,.*,UTC\+01:00", lines[-1])
    page.get_by_role("button", name="Range…").first.click()
    page.get_by_label("From (Europe/Oslo)").fill("2026-03-29T02:30")
    page.get_by_role("button", name="Show").click()
    expect(page.get_by_role("dialog")).to_contain_text("02:30 does not exist in Europe/Oslo")
    page.get_by_label("From (Europe/Oslo)").fill("2026-10-25T02:01")
    expect(page.get_by_label("UTC offset of From")).to_have_value("UTC+2")
    page.get_by_label("UTC offset of From").select_option("UTC+1")
    page.get_by_label("Until (Europe/Oslo)").fill("2026-10-25T02:06")
    page.get_by_role("button", name="Show").click()
    expect(page).to_have_url(re.compile("start=2026-10-25T01%3A01%3A00Z&end=2026-10-25T01%3A06"))


def test_url_copied_in_utc_overrides_the_zone_of_its_recipient(page, cluster):
    sign_in(page, cluster, "sender", route="#nodes")
    url = page.url
    page.get_by_label("Time zone").select_option("Asia/Tokyo")
    recipient = page.context.new_page()
    recipient.goto(url)
    expect(recipient.locator("#updated")).to_contain_text("All times are in UTC")


@pytest.mark.parametrize("name", ["table.js", "style.css"])
def test_page_loads_again_if_one_of_its_files_fails(page, cluster, name):
    sign_in(page, cluster, name, route="#nodes")
    page.route(f"**/{name}", lambda route: route.abort(), times=1)
    page.reload()
    if name.endswith(".js"):
        expect(page.locator("#banner")).to_contain_text(
            "could not be loaded. Retrying. Open node-01"
        )
    expect(page.locator("header")).to_have_css("display", "flex")
    expect(page.locator("h1")).to_have_text("Nodes")


def test_back_closes_a_dialog_and_keeps_its_entries_for_its_own_sensor(page, cluster):
    sign_in(page, cluster, "flagger", "operator", "#sensor/weir-1")
    page.goto("/#sensor/level")
    expect(page.locator(".plot .legend").first).to_contain_text("level")
    page.get_by_role("button", name="Flag as invalid").click()
    page.get_by_label("Reason").fill("<b>ice</b>")
    for navigate, sensor_id, expected in (
        (page.go_back, "weir-1", ""),
        (page.go_forward, "level", "<b>ice</b>"),
    ):
        navigate()
        expect(page.locator("h1")).to_have_text(sensor_id)
        expect(page.get_by_role("dialog")).to_have_count(0)
        expect(page.locator("#draft")).to_contain_text("Reason: <b>ice</b>")
        page.get_by_role("button", name="Flag as invalid").click()
        expect(page.get_by_label("Reason")).to_have_value(expected)
        page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#draft")).to_be_hidden()


def test_weak_sensor_is_named_in_the_fleet_and_sorted_first_on_its_link(page, cluster):
    # The page is given the responses of a link on which weir-2 has a weak path.
    overview = send_request(cluster, "GET", "cluster") | {"answered_by": "node-00"}
    overview["links"][0]["paths"] |= {
        "weak_count": 1,
        "weak_sensors": [{"sensor_id": "weir-2", "loss": 0.6}],
    }
    listing = send_request(cluster, "GET", "sensors")
    listing["sensors"][2] |= {"loss": 0.6, "retries_per_block": 1.5, "is_weak": True}
    page.route("**/api/v1/cluster", lambda route: route.fulfill(json=overview))
    page.route(re.compile(r"/sensors\?"), lambda route: route.fulfill(json=listing))
    sign_in(page, cluster, "technician")
    row = page.get_by_role("row", name="Weak weir-2 loses 60.0 %")
    row.get_by_role("link", name="radio/1").click()
    sensors = page.get_by_role("region", name="Sensors")
    sensors.get_by_role("button", name="Loss").click()
    expect(sensors.locator("tbody tr").first).to_contain_text(re.compile("weir-2.*Weak 60.0 %1.50"))


def test_refresh_keeps_keyboard_focus(page, cluster):
    sign_in(page, cluster, "keyboard", "operator")
    for control in (
        page.locator(".card").first,
        page.get_by_role("button", name="Severity"),
        page.get_by_role("button", name="Acknowledge", exact=True).first,
    ):
        control.focus()
        refresh_view(page)
        expect(control).to_be_focused()


def test_values_and_buttons_fit_a_phone(cluster, browser):
    list_clipped = """[...document.querySelectorAll('td, button, a, select, input')]
        .filter((element) => element.getBoundingClientRect().right > 360)
        .map((element) => element.outerHTML)"""
    with open_page(cluster, browser, viewport={"width": 360, "height": 740}) as page:
        sign_in(page, cluster, "phone", "operator", "#nodes")
        for route in ("#fleet", "#alarms", "#dam/North%20dam", MARKUP_ROUTE, "#rules"):
            page.goto(f"/{route}")
            refresh_view(page)
            assert page.evaluate(list_clipped) == [], route
        page.get_by_role("button", name="New rule").click()
        assert page.evaluate(list_clipped) == []


def test_second_acknowledgement_is_reported_and_its_comment_is_logged(page, cluster):
    sign_in(page, cluster, "kari", "operator", "#alarms")
    row = page.get_by_role("region", name="Open alarms").get_by_role("row", name="HH limit")
    page.get_by_label("Filter alarms").fill("west")
    expect(page.get_by_text("No alarm matches the filter.")).to_be_visible()
    page.get_by_label("Filter alarms").fill("north")
    row.get_by_role("button", name="Acknowledge").click()
    alarms = send_request(cluster, "GET", "alarms")["alarms"]
    ids = [alarm["id"] for alarm in alarms if alarm["condition"] == "high_high"]
    send_request(cluster, "POST", "alarms/acknowledgements", ids=ids, comment="on site")
    page.get_by_label("Comment").fill("<b>weir blocked</b>")
    page.get_by_label("Comment").press("Enter")
    notice = page.get_by_role("dialog", name="You acknowledged 0 of 1 alarm")
    expect(notice).to_contain_text(re.compile("admin acknowledged it first.*on site"))
    notice.get_by_role("button", name="Close").click()
    expect(row).to_have_count(0)
    expect(page.get_by_role("row", name="Commented by kari")).to_contain_text("<b>weir blocked")
    report = get_report(cluster, "North dam", START)
    assert re.search("Acknowledged by admin.*on site.*\nCommented by kari.*&lt;b&gt;weir", report)


def test_second_operator_is_told_of_a_shelf_and_the_log_has_its_duration(page, cluster):
    sign_in(page, cluster, "liv", "operator", "#alarms")
    row = page.get_by_role("region", name="Open alarms").get_by_role("row", name="t-0")
    alarms = send_request(cluster, "GET", "alarms")["alarms"]
    ids = [
        each["id"] for each in alarms if (each["sensor_id"], each["condition"]) == ("t-0", "drift")
    ]
    for label, seconds, reason in (
        ("Shelve", 28_800, "admin shelved it first"),
        ("Unshelve", 0, "no longer shelved"),
    ):
        row.get_by_role("button", name=label, exact=True).click()
        send_request(cluster, "POST", "alarms/shelves", ids=ids, duration_seconds=seconds)
        page.get_by_label("Comment").fill(f"late {label}")
        page.get_by_label("Comment").press("Enter")
        expect(page.get_by_role("dialog", name="was not changed")).to_contain_text(reason)
        page.get_by_role("button", name="Close").click()
        expect(page.get_by_role("row", name=f"Commented by liv late {label}")).to_be_visible()
    expect(page.get_by_role("row", name="Shelved for 8.0 h by admin")).to_be_visible()
    assert re.search(
        ",shelved,admin,.*,28800,", download_text(page, page.get_by_text("Export CSV"))
    )
    assert "Shelved for 8 h by admin" in get_report(cluster, "South dam", START)


def test_sensor_page_overrides_one_limit_and_previews_every_change(page, cluster):
    sign_in(page, cluster, "ola", "operator", "#sensor/weir-2")
    panel = page.get_by_role("region", name="Rules in force")
    shared_rule = get_rule(cluster, "flow")
    expect(panel.get_by_role("button", name=re.compile("Edit|Delete"))).to_have_count(0)
    panel.get_by_role("row", name="flow").get_by_role("button", name="Override").click()
    high = page.get_by_label("H", exact=True)
    for text, message in (
        ("1,500", "Enter 1.5 or 1500."),
        ("5 l/s", "H must be a number such as 17.5"),
        ("30", "must be below HH (20, from rule 'flow')"),
    ):
        high.fill(text)
        high.press("Enter")
        expect(page.get_by_role("dialog").get_by_role("alert")).to_contain_text(message)
        expect(high).to_have_attribute("aria-invalid", "true")
    high.clear()
    high.press_sequentially("5,5")
    page.get_by_role("button", name="Review").click()
    confirm_dialog(page, "Save", "1 sensor gains the H limit 5.5")
    assert (get_rule(cluster, "limit-weir-2")["high"], get_rule(cluster, "flow")) == (
        5.5,
        shared_rule,
    )
    expect(panel.locator(".tiles")).to_contain_text(
        re.compile("H5.5from limit-weir-2.*HH20from flow")
    )

    alarm = page.get_by_role("region", name="Open alarms").get_by_role("row", name="H limit 5.5")
    alarm.get_by_role("button", name="Acknowledge").click()
    confirm_dialog(page, "Acknowledge", "weir-2: H limit")
    expect(alarm).to_contain_text("Acknowledged by ola")
    alarm.get_by_role("button", name="Shelve").click()
    confirm_dialog(page, "Shelve", "weir-2: H limit")
    expect(alarm).to_contain_text("Shelved by ola until")
    expect(page.locator("#alarm-summary")).to_contain_text("1 shelved")
    alarm.get_by_role("button", name="Unshelve").click()
    confirm_dialog(page, "Unshelve", "weir-2: H limit")
    expect(alarm).not_to_contain_text("Shelved")

    panel.get_by_role("button", name="Edit").click()
    page.get_by_label("Type", exact=True).select_option("No data")
    page.get_by_role("button", name="Review").click()
    preview = page.get_by_role("dialog", name="Save")
    expect(preview).to_contain_text(re.compile("loses the H limit.*1 active alarm will end"))
    preview.get_by_role("button", name="Cancel").click()
    page.get_by_label("Type", exact=True).select_option("Limit")
    page.get_by_label("HH off").check()
    page.get_by_role("button", name="Review").click()
    confirm_dialog(page, "Save", "1 sensor loses the HH limit 20.*weir-2.*No active alarm ends")
    expect(panel.locator(".tiles")).to_contain_text("HHSwitched off")
    panel.get_by_role("button", name="Delete").click()
    confirm_dialog(page, "Delete", "loses the H limit.*gains the HH limit.*will end:weir-2: H")
    expect(alarm).to_have_count(0)


def test_stale_edit_does_not_undo_a_change_or_a_deletion(page, cluster):
    rule = {"type": "limit", "name": "frost", "kind": "temperature", "persistence_seconds": 30}
    send_request(cluster, "POST", "alarms/rules", **rule, low=-5)
    sign_in(page, cluster, "per", "operator", "#rules")
    page.get_by_role("row", name="frost").get_by_role("button", name="Edit").click()
    page.get_by_label("H", exact=True).fill("40")
    page.get_by_role("button", name="Review").click()
    preview = page.get_by_role("dialog", name="Save frost")
    expect(preview).to_contain_text(re.compile("26 sensors gain the H.*after 30 s.*and 6 more"))
    send_request(cluster, "POST", "alarms/rules", **rule, low=-8)
    refresh_view(page)
    preview.get_by_role("button", name="Save").click()
    expect(preview).to_contain_text("was changed after you opened it")
    assert get_rule(cluster, "frost")["low"] == -8
    send_request(cluster, "DELETE", "alarms/rules/frost")
    preview.get_by_role("button", name="Save").click()
    expect(preview).to_contain_text("was deleted after you opened it")
    assert get_rule(cluster, "frost") is None


def test_log_has_rule_changes_a_time_filter_and_an_export(page, cluster):
    for high in (120, 121):
        send_request(
            cluster, "POST", "alarms/rules", type="limit", name="crest", sensor="level", high=high
        )
    sign_in(page, cluster, "auditor", route="#alarms")
    log = page.get_by_role("region", name="Alarm log")
    expect(log.get_by_role("row", name="high from 120 to 121")).to_contain_text("changed by admin")
    page.get_by_label("Time zone").select_option("Asia/Tokyo")
    time_text = log.get_by_role("row", name="high from 120 to 121").locator("td").first.inner_text()
    exported = download_text(page, log.get_by_text("Export CSV"))
    assert re.search(rf"{time_text},.*high from 120 to 121.*,UTC\+09:00,\n", exported)
    page.get_by_label("Time zone").select_option("UTC")
    report = get_report(cluster, "North dam", int(time.time()))
    assert "high from 120 to 121" in report and "<td>121</td>" in report
    log.get_by_role("button", name="Range…").click()
    page.get_by_label("From (UTC)").fill("2020-01-01T00:00")
    page.get_by_label("Until (UTC)").fill("2020-02-01T00:00")
    page.get_by_role("button", name="Show").click()
    page.reload()
    expect(log).to_contain_text("No events.")
    assert len(download_text(page, log.get_by_text("Export CSV")).splitlines()) == 1


def test_drift_is_plotted_apart_from_readings_and_can_be_accepted(page, cluster):
    sign_in(page, cluster, "eva", "operator", "#sensor/t-0")
    panel = page.get_by_role("region", name="Expected value")
    expect(panel).to_contain_text("Drifting since")
    expect(panel.get_by_role("link", name="t-")).to_have_count(12)
    expect(panel.locator(".legend")).to_contain_text("Expected (estimate)")
    expect(page.get_by_role("region", name="Readings")).not_to_contain_text("Expected")
    traces = panel.locator(".plot").evaluate("(plot) => plot.data")
    (residual,) = (trace for trace in traces if trace["name"] == "Residual")
    ramp = 0.02 * np.maximum(np.array(residual["x"]) + 30 - START - ONSET, 0)
    assert residual["y"] == pytest.approx(ramp, abs=1)
    panel.get_by_role("button", name="Accept new behaviour").click()
    page.get_by_label("Comment").fill("new drain")
    confirm_dialog(page, "Accept", "of t-0")
    expect(panel).to_contain_text(re.compile("accepted by eva.*new drain"))
    expect(panel).not_to_contain_text("Drifting")
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="already accepted by eva; your comment is"):
            send_request(cluster, "POST", "drift/acceptances", sensor=["t-0"], comment="grouted")
    refresh_view(page)
    expect(page.get_by_role("row", name="Drift commented by admin grouted")).to_have_count(1)
    assert re.search(
        "<h2>Drift.*>t-0<.*Other alarms", get_report(cluster, "South dam", START), re.S
    )
    page.goto("/#link/radio%2F3")
    page.get_by_role("button", name="Accept new behaviour").click()
    confirm_dialog(page, "Accept", "of radio/3")
    expect(page.get_by_role("button", name="Accept new behaviour")).to_have_count(0)


def test_token_of_one_dam_shows_its_limits_and_opens_every_view(page, cluster):
    limits = {"dams": ["South dam"], "expires_at": "2099-01-01T00:00:00Z"}
    sign_in(page, cluster, "contractor", "operator", **limits)
    expect(page.locator("#user")).to_contain_text("South dam only, until 2099-01-01")
    for route in ("#fleet", "#alarms", "#rules", "#nodes", "#dam/South%20dam", "#sensor/t-1"):
        page.goto(f"/{route}")
        refresh_view(page)
        expect(page.locator("main")).not_to_contain_text(re.compile("North dam|weir"))
        expect(page.locator(".error:visible")).to_have_count(0)


def test_values_become_stale_without_gateway_and_page_is_outdated_without_node(page, cluster):
    sign_in(page, cluster, "observer", route="#sensor/weir-1")
    expect(page.locator(".tiles").first).to_contain_text("Stale")
    expect(page.locator(".tiles s")).to_have_text("0.9990 l/s")
    page.context.set_offline(True)
    page.evaluate("dispatchEvent(new Event('refresh'))")
    expect(page.locator("#banner")).to_contain_text("Not updated since")
    expect(page.locator("main")).to_have_css("filter", re.compile("grayscale"))


def test_ticket_is_refused_from_another_site_and_after_revocation(page, cluster):
    sign_in(page, cluster, "visitor")
    ticket = page.evaluate("fetch('/api/v1/session').then((response) => response.json())")["ticket"]
    key = page.evaluate("document.cookie").partition("=")[2]
    node_url = load_client_settings(cluster.directory).urls[1]

    def is_accepted(origin, key=key):
        with create_http_client(cluster) as http:
            form = {"ticket": ticket, "key": key}
            response = http.post("/sign-in", data=form, headers={"Origin": origin})
        return "set-cookie" in response.headers

    assert is_accepted(node_url) and not is_accepted("https://other.invalid")
    assert not is_accepted(node_url, key="")
    send_request(cluster, "DELETE", "tokens/visitor")
    assert not is_accepted(node_url)


def test_tabs_move_between_the_nodes_of_one_host_without_ending_the_session(cluster, browser):
    urls = load_client_settings(cluster.directory).urls
    token = send_request(cluster, "POST", "tokens", name="tabs")["token"]
    with open_page(cluster, browser) as page:
        page.goto(urls[1])
        page.get_by_label("Access token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("#updated")).to_contain_text("node-01")
        # The node fails after it has served the files, and the other host is out of reach.
        for pattern in (f"{urls[1]}/api/**", f"{urls[1]}/readyz", f"{urls[0]}/**"):
            page.context.route(pattern, lambda route: route.abort())
        requests = []
        page.context.on("request", lambda request: requests.append(request))
        tabs = [page, page.context.new_page(), page.context.new_page()]
        for tab in tabs[1:]:
            tab.goto(urls[1])
        for tab in tabs:
            expect(tab.locator("#updated")).to_contain_text("node-02")
        handovers = [request for request in requests if request.method == "POST"]
        assert ["rokstad_key" in each.header_value("cookie") for each in handovers] == [True] * 3


def test_node_failure_moves_sessions_to_another_host_unless_signed_out(page, cluster, browser):
    urls = load_client_settings(cluster.directory).urls
    route = f"{MARKUP_ROUTE}?span=5+min&neighbours=on&zone=UTC"
    note = "blåis & 100% #2 " * 60
    with open_page(cluster, browser) as leaving_page:
        sign_in(leaving_page, cluster, "leaving")
        sign_in(page, cluster, "wall-display", "operator", route)
        page.get_by_role("button", name="Add note").click()
        page.get_by_label("Note", exact=True).fill(note)
        leaving_tab, moving_tab = leaving_page.context.new_page(), page.context.new_page()
        for tab in (leaving_tab, moving_tab):
            tab.goto("/#nodes")
            expect(tab.locator("#updated")).to_contain_text("node-00")
        cluster.kill_nodes("node-00")
        leaving_page.get_by_role("button", name="Sign out").click()
        for tab in (page, moving_tab):
            expect(tab.locator("#updated")).to_contain_text(re.compile("node-0[12]"))
            expect(tab.locator("#user")).to_contain_text("wall-display")
        expect(page.locator("#banner")).to_contain_text("node-00 does not respond.")
        assert page.url in [f"{url}/{route}" for url in urls[1:]]
        page.get_by_role("button", name="Add note").click()
        expect(page.get_by_label("Note", exact=True)).to_have_value(note)
        page.get_by_role("button", name="Cancel").click()
        for tab in (leaving_page, leaving_tab):
            expect(tab.locator("h1")).to_have_text("Signed out")
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("Access token")).to_be_visible()
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        for tab, url in itertools.product((page, leaving_page), urls):
            tab.goto(url)
            expect(tab.get_by_label("Access token")).to_be_visible()
