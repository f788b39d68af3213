"""A dam's record in Chromium and in the report, on a node that holds five weeks of readings."""

import re
import time
from contextlib import closing

import numpy as np
import pytest
from playwright.sync_api import expect

from rokstad.codec.quantizer import quantize_values
from rokstad.delivery.times import parse_time
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import LostRange, SeriesStart
from rokstad.storage.coverage import clip_ranges
from rokstad.storage.files import create_staging_directory
from rokstad.storage.segment_writer import SegmentPlan, write_segment
from rokstad.storage.store import Store
from tests.support.browser import (
    GET_PLOT,
    confirm_dialog,
    download_text,
    send_request,
    sign_in,
)
from tests.support.cluster import run_command, start_cluster
from tests.support.receivers import find_program

# The year is in the future, so that the rules made by these tests are in force during it.
START = parse_time("start", "2099-01-01T00:00:00Z")
HOUR = 3600
DAY = 24 * HOUR
# The days of the year that have readings: 27 February to 2 April.
DAYS = range(57, 92)
INVALID_DAY = 68  # 10 March
LOST_DAY = 73  # 15 March
REPLACEMENT_DAY = 78  # 20 March
DAM = "<i>Dam</i>"
HOURLY = {"dam": DAM, "link": "radio", "interval_seconds": HOUR}
SENSORS = [
    SensorInfo("joint", kind="opening", unit="mm", address=0, error_bound=0.0005, **HOURLY),
    SensorInfo("level", kind="water level", unit="m", address=1, **HOURLY),
]
MARCH = "start=2099-03-01T00:00:00Z&end=2099-04-01T00:00:00Z"


def get_symbols(address, start, end):
    """The level is the day of the year. The joint's second device has the address 2."""
    day, values = (start - START) // DAY, np.full(end - start, np.nan)
    values[0] = day if address == 1 else address + day / 1000
    if address == 1 and day in (INVALID_DAY, DAYS[-1]) and end % DAY == 0:
        values[0] = -7999
    return quantize_values(values, SENSORS[address % 2].error_bound)


def fill_store(directory, sensors):
    def read_tile(_tile, runs):
        return np.concatenate([get_symbols(*run) for run in runs])

    days = DAYS.start, LOST_DAY, REPLACEMENT_DAY, DAYS.stop
    start, lost, replaced, end = (START + day * DAY for day in days)
    covered = {0: [(start, replaced)], 1: [(start, lost), (lost + DAY, end)], 2: [(replaced, end)]}
    records = [SeriesStart(address, ranges[0][0]) for address, ranges in covered.items()]
    with closing(Store(directory)) as store, create_staging_directory(directory) as staging:
        store.write({"radio": [*records, LostRange(1, lost, lost + DAY)]})
        for second in range(start, end, DAY):
            period = second, second + DAY
            coverage = {key: [period] for key in covered if clip_ranges(covered[key], *period)}
            plan = SegmentPlan("radio", sensors, period, coverage)
            segment = write_segment(staging, plan, read_tile, time.time())
            store.archive.get_catalog("radio").install_segment(segment, staging)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    find_program("chromium")
    with start_cluster(tmp_path_factory.mktemp("record") / "cluster", SENSORS) as cluster:
        options = ["--at=2099-03-20T00:00:00Z", "--reason=corroded", "--attribute=serial=B-2"]
        run_command("cluster", "replace-sensors", cluster.directory, "joint", *options)
        rule = {"type": "limit", "name": "crest", "sensor": "level", "low": -5, "high": 80}
        send_request(cluster, "POST", "alarms/rules", **rule)
        cluster.stop_nodes("node-00")
        sensors = cluster.read_configuration("node-00").links["radio"]
        fill_store(cluster.get_data_directory("node-00") / "store", sensors)
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        yield cluster


def get_line(page):
    return page.evaluate(f"{GET_PLOT}.data.at(-1)")


def list_report_rows(page, section):
    rows = page.locator(f"#{section} tbody tr").all()
    return [
        [" ".join(text.split()) for text in row.locator("td").all_inner_texts()] for row in rows
    ]


def test_slow_instrument_has_a_value_an_unbroken_line_and_calendar_means(page, cluster):
    sign_in(page, cluster, "analyst", route="#sensor/joint?zone=Europe/Oslo")
    expect(page.locator(".tiles").first).to_contain_text(re.compile(r"2\.09[01]\d{3} mm"))
    expect(page.locator(".plot .legend").first).to_contain_text("joint")
    expect(page.locator(".plot .legend").first).not_to_contain_text("No sample")
    assert set(np.diff(get_line(page)["x"])) == {HOUR} and None not in get_line(page)["y"]
    page.get_by_role("button", name="Year").click()
    expect(page.locator(".plot").first).to_contain_text("Replaced: corroded")
    page.get_by_label("Step").select_option("By month")
    page.wait_for_function(f"() => {GET_PLOT}.data.at(-1).x.length === 6")
    line = get_line(page)
    assert line["x"][4] == parse_time("April", "2099-04-01T00:00:00+02:00")
    assert line["y"][4] == pytest.approx(2.0905, abs=0.001)
    last_row = download_text(page, page.get_by_text("Download CSV")).splitlines()[-1]
    assert re.fullmatch(r"joint,2099-04-01 00:00:00,.*,UTC\+02:00", last_row)


def test_interval_that_begins_before_the_visible_range_is_drawn_across_it(page, cluster):
    start, end = "2099-03-05T06:00:00Z", "2099-03-05T18:00:00Z"
    sign_in(page, cluster, "zoomer", route=f"#sensor/level?start={start}&end={end}&step=day")
    expect(page.locator(".plot .legend").first).to_contain_text("level")
    line = get_line(page)
    assert line["x"] == [parse_time("start", start), parse_time("end", end)]
    assert line["y"] == pytest.approx([63, 63], abs=0.05)


def test_invalid_value_is_marked_and_not_plotted(page, cluster):
    sign_in(page, cluster, "checker", route=f"#sensor/level?{MARCH}")
    expect(page.locator(".tiles").first).to_contain_text(re.compile("Invalid -799"))
    expect(page.locator(".plot .legend").first).to_contain_text(re.compile("Lost.*Invalid"))
    assert min(filter(None, get_line(page)["y"])) == pytest.approx(59, abs=0.05)


def test_dialog_does_not_acknowledge_an_occurrence_that_it_did_not_show(page, cluster):
    def get_repeated_alarm():
        alarms = send_request(cluster, "GET", "alarms")["alarms"]
        return next((alarm for alarm in alarms if alarm["occurrence_count"] == 2), None)

    # The page is given the listing as it was before the second occurrence.
    earlier = cluster.wait_until(get_repeated_alarm) | {"occurrence_count": 1}
    listing = send_request(cluster, "GET", "alarms") | {"alarms": [earlier]}
    page.route(re.compile(r"/alarms\?"), lambda route: route.fulfill(json=listing))
    sign_in(page, cluster, "per", "operator")
    page.get_by_role("button", name="Acknowledge").click()
    page.get_by_label("Comment").press("Enter")
    notice = page.get_by_role("dialog", name="You acknowledged 0 of 1 alarm")
    expect(notice).to_contain_text("raised again after you opened the dialog. Raised 2 times")
    assert get_repeated_alarm()["acknowledged_by"] is None


def test_operator_flags_a_range_undoes_it_and_edits_the_register(page, cluster):
    sign_in(page, cluster, "kari", "operator", f"#sensor/joint?{MARCH}")
    plot = page.locator(".plot").first
    expect(plot).to_contain_text("Replaced: corroded")
    page.get_by_role("button", name="Flag as invalid").click()
    page.get_by_label("Until (UTC)").fill("2099-03-05T00:00")
    page.get_by_label("Reason").fill("<b>ice</b>")
    confirm_dialog(page, "Flag as invalid", "The readings are kept")
    expect(plot).to_contain_text("Invalid: <b>ice</b>")
    assert get_line(page)["y"].count(None) == 4 * 24
    page.get_by_role("button", name="Undo").click()
    confirm_dialog(page, "Undo", "<b>ice")
    expect(page.get_by_role("row", name="<b>ice")).to_contain_text("Undone by kari")
    expect(plot).not_to_contain_text("Invalid")
    page.get_by_role("button", name="Add note").click()
    page.get_by_label("Note", exact=True).fill("Grouting")
    confirm_dialog(page, "Add note", "From")
    expect(plot).to_contain_text("Note: Grouting")

    page.get_by_role("button", name="Edit instrument").click()
    send_request(cluster, "PATCH", "sensors", sensor=["joint"], description="Block 4")
    page.get_by_label("serial").fill("B-3")
    page.get_by_label("Valid maximum").fill("12,5")
    page.get_by_role("button", name="Save").click()
    register = page.get_by_role("region", name="Instrument register")
    expect(register).to_contain_text(re.compile("Edited by kari.*serial from B-2 to B-3"))
    expect(register).to_contain_text("valid_max from none to 12.5")
    expect(page.locator(".heading")).to_contain_text("Block 4")


def test_report_of_the_button_and_of_the_command_accounts_for_every_second(page, cluster, tmp_path):
    note = {"type": "note", "start": "2099-03-02", "end": "2099-03-03", "text": "<img src=x>"}
    send_request(cluster, "POST", "annotations", dam=DAM, **note)
    sign_in(page, cluster, "regulator", route="#fleet?zone=Europe/Oslo")
    page.locator(".card").click()
    page.get_by_role("button", name="Report").click()
    page.get_by_label("From (Europe/Oslo)").fill("2099-03-01T00:00")
    page.get_by_label("Until (Europe/Oslo)").fill("2099-04-01T00:00")
    page.get_by_label("Sensors to plot").fill("joint\nlevel\n")
    page.get_by_label("Sensor of the reservoir level").fill("lake")
    page.get_by_role("button", name="Download").click()
    expect(page.get_by_role("dialog")).to_contain_text("must be a sensor of dam")
    page.get_by_label("Sensor of the reservoir level").fill("level")
    downloaded = download_text(page, page.get_by_role("button", name="Download"))
    path = tmp_path / "report.html"
    options = [f"--cluster={cluster.directory}", f"--dam={DAM}", f"--output={path}"]
    options += ["--timezone=Europe/Oslo", "--start=2099-03-01"]
    options += ["--plot=joint", "--plot=level", "--reservoir=level"]
    error = run_command("report", *options, "--end=2099-02-01", expected_status=2).stderr
    assert "end must be after start" in error and not path.exists()
    run_command("report", *options, "--end=2099-04-01")
    assert re.sub("Made by .*", "", downloaded) == re.sub("Made by .*", "", path.read_text())

    page.goto("about:blank")
    page.set_content(downloaded)
    expect(page.locator("h1")).to_contain_text(DAM)
    expect(page.locator("#notes")).to_contain_text("<img src=x>")
    expect(page.locator("#instruments")).to_contain_text("corroded")
    expect(page.locator("img, i, script, link")).to_have_count(0)
    (level,) = list_report_rows(page, "limits")
    assert [float(level[3]), float(level[5])] == pytest.approx([58, 89], abs=0.05)
    assert [level[0], *level[6:]] == ["level", "", "-5", "80 reached", ""]
    rows = list_report_rows(page, "completeness")
    assert [row[1] for row in rows] == ["±0.0005 mm", "±0.0005 mm", "±0.05 m"]
    seconds = [[int(cell.replace(",", "")) for cell in row[3:]] for row in rows]
    # Summer time begins in March, which therefore has 743 hours.
    assert [sum(row) for row in seconds] == [743 * HOUR] * 3
    assert seconds[0][0] + seconds[1][0] == 743
    assert seconds[2] == [718, 1, 0, 0, 24, 0, 0, 0, 0, 0, 743 * (HOUR - 1)]
    joint, level = page.locator("#plots figure").all()
    expect(joint.locator("figcaption")).to_have_text(re.compile("joint .* mm.*level .* m,", re.S))
    expect(level.locator("text.limit")).to_have_text(["L -5", "H 80"])
    # The invalid reading and the lost day interrupt the level's line. Pauses do not.
    for figure, name, part_count in (joint, "instrument", 1), (joint, "reservoir", 3):
        assert figure.locator(f"path.{name}.line").get_attribute("d").count("M") == part_count


def test_report_of_a_century_expects_no_sample_before_the_first_reading(cluster):
    with cluster.create_client() as client:
        period = {"dam": DAM, "start": "1999-01-01", "end": "2099-02-01"}
        report = client.send_request("GET", "/api/v1/report", period).text
        assert "Expected samples without a valid reading: 0 of 0" in report
        report = client.send_request("GET", "/api/v1/report", period | {"end": "2099-04-03"}).text
    assert f"without a valid reading: 26 of {2 * 24 * len(DAYS):,}" in report
    # The level has reached a limit, so it is plotted by default.
    assert re.findall('<svg .* aria-label="(.*)">', report) == ["level"]


def test_report_of_an_unfinished_period_does_not_count_the_future_as_missing(cluster):
    period = {"dam": DAM, "start": "2099-04-01", "end": "2099-05-01"}
    with cluster.create_client() as client:
        report = client.send_request("GET", "/api/v1/report", period).text
    # Two hourly sensors have readings until 2 April, of which one is an error code.
    assert "Expected samples without a valid reading: 1 of 96" in report
    assert f"not yet due {2 * 28 * DAY:,};" in report


def test_administrator_creates_and_revokes_a_limited_token(page, cluster):
    def get_token():
        tokens = send_request(cluster, "GET", "tokens")["tokens"]
        return next((token for token in tokens if token["name"] == "guest"), None)

    sign_in(page, cluster, "owner", "admin", route="#tokens?zone=Europe/Oslo")
    page.get_by_role("button", name="New token").click()
    dialog = page.get_by_role("dialog")
    dialog.get_by_label("Name").fill("guest")
    dialog.get_by_label("Dams").select_option(DAM)
    dialog.get_by_label("Expires (Europe/Oslo)").fill("2001-01-01T12:00")
    dialog.get_by_role("button", name="Create").click()
    expect(dialog).to_contain_text("must be in the future")
    dialog.get_by_label("Expires (Europe/Oslo)").fill("2099-01-01T12:00")
    dialog.get_by_role("button", name="Create").click()
    expect(page.get_by_label("Secret")).to_have_value(re.compile(r"\S{20}"))
    dialog.get_by_role("button", name="Close").click()
    assert (get_token()["dams"], get_token()["expires_at"]) == ([DAM], "2099-01-01T11:00:00Z")

    row = page.get_by_label("Issued tokens").get_by_role("row", name="guest")
    expect(row).to_contain_text(DAM)
    row.get_by_role("button", name="Revoke").click()
    confirm_dialog(page, "Revoke", "guest")
    expect(page.get_by_label("Log").locator("tbody tr").first).to_contain_text(
        re.compile("Revoked.*guest.*owner")
    )
    assert get_token() is None


def test_admin_reinstates_a_token_after_a_recovery(cluster, page):
    run_command("token", "create", "visitor", "--cluster", cluster.directory)
    run_command("cluster", "recover", cluster.directory, "--from=node-00", "--keep-token")
    cluster.wait_until_healthy()
    sign_in(page, cluster, "successor", "admin", route="#tokens")
    row = page.get_by_label("Issued tokens").get_by_role("row", name="visitor")
    expect(row).to_contain_text("Suspended")
    row.get_by_role("button", name="Reinstate").click()
    confirm_dialog(page, "Reinstate", "visitor")
    expect(row).not_to_contain_text("Suspended")
    expect(page.get_by_label("Log").locator("tbody tr").first).to_contain_text(
        re.compile("Reinstated.*visitor.*successor")
    )
