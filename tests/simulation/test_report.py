import json
import re

import numpy as np
import pyarrow.parquet as pq
import pytest
from playwright.sync_api import sync_playwright
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.formats.scenario import RadioOutage, RadioSettings, ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo
from tests.support.receivers import find_program

START = 1_798_761_600
LINK = "</script><b>&amp;</b>"


def simulate_noise(directory, sensor_count, row_count, settings, *options, missing_count=0):
    sensors = [SensorInfo(str(index), "dam", LINK, "strain") for index in range(sensor_count)]
    series = np.random.default_rng(1).normal(0, 5, (sensor_count, row_count))
    series[:missing_count] = np.nan
    path = write_scenario(directory, settings, sensors, START, series)
    arguments = ["simulate", str(path), "--output", str(directory), *options]
    assert CliRunner().invoke(app, arguments, catch_exceptions=False).exit_code == 0
    return directory / "report.html"


def test_the_page_shows_measured_answers_and_loads_nothing(tmp_path):
    chromium_path = find_program("chromium")
    settings = ScenarioSettings(radio=RadioSettings(loss=0), events=(RadioOutage(LINK, 200, 100),))
    report_path = simulate_noise(tmp_path, 10, 600, settings, missing_count=2)
    errors, urls = [], []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium_path).new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(report_path.as_uri(), timeout=120_000)
        page.wait_for_selector("#purpose-chart .barlayer .point")
        assert page.locator(".legendtext").all_text_contents() == [LINK, LINK]
        assert page.inner_text("td") == LINK
        assert page.inner_text("#missing").startswith("20.0% of the readings have no value")
        fit, saving, recovery = map(page.inner_text, ("#fit", "#saving", "#recovery"))
    assert (errors, urls) == ([], [report_path.as_uri()])

    assert fit.startswith("Yes.")
    comparison = json.loads((tmp_path / "comparison" / "summary.json").read_text())
    assert f"and {comparison['bits_per_reading']:.2f} without" in saving
    delivered = pq.read_table(tmp_path / "delivered.parquet")
    outage_end = np.datetime64(START + 300, "s")
    backlog = delivered["delivered_at"].to_numpy()[delivered["timestamp"].to_numpy() < outage_end]
    assert recovery.startswith(f"{(backlog.max() - outage_end) // np.timedelta64(1, 's')} s after")


@pytest.mark.parametrize(
    ("sensor_count", "row_count", "option", "expected"),
    [
        (
            80,
            200,
            "--no-side-information",
            r"<b>No\.</b>.*about [1-4]\d of its 80 .*Not measured.*No projection",
        ),
        (1, 1, "--no-compare", r"an estimated.*This is a projection"),
    ],
)
def test_answers_state_their_basis(tmp_path, sensor_count, row_count, option, expected):
    settings = ScenarioSettings(radio=RadioSettings(bytes_per_second=60, loss=0))
    page = simulate_noise(tmp_path, sensor_count, row_count, settings, option).read_text("utf-8")
    assert re.search(expected, page.partition("<script")[0], re.DOTALL)
