"""The tutorial's commands take a logger file through a load, a calibration, a limit and a plot."""

import csv
import re
import shlex
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
from playwright.sync_api import expect

from rokstad.protocol.inventory import SensorInfo
from tests.support.browser import GET_PLOT, launch_browser, open_page, send_request, sign_in
from tests.support.cluster import run_command, start_cluster
from tests.support.receivers import find_program

ROOT = Path(__file__).parents[2]
SHARED_FILE = ROOT.parent / "shared/data/logger-files/toa5-waterlevel-duplicates.dat"
HEADER = """"TOA5","PNNL_32","CR1000","1","OS","CPU:well.CR1","2","Well"
"TIMESTAMP","RECORD","Barometric_Pressure600","Pressure600"
"TS","RN","mmHg","PSI"
"","","Smp","Smp"
"""


def generate_logger_text():
    """Return a falling level, with a missing value and with rows that were collected twice."""
    times = (datetime(2021, 6, 18, 5) + timedelta(minutes=15 * index) for index in range(150))
    rows = [
        f'"{time}",{index},{754.86 + index % 7 / 10:.2f},{16.1 - index / 800:.3f}\n'
        for index, time in enumerate(times)
    ]
    rows[70] = rows[70].rpartition(",")[0] + ',"NAN"\n'
    return HEADER + "".join(rows + rows[40:60])


def compute_levels(text):
    """Return the level by Unix second, without the importer and the formulas."""
    levels = {}
    for row in list(csv.DictReader(text.splitlines()[1:]))[2:]:
        if row["Pressure600"] not in ("NA", "NAN"):
            gauge, barometer = float(row["Pressure600"]), float(row["Barometric_Pressure600"])
            second = datetime.fromisoformat(row["TIMESTAMP"] + "-05:00").timestamp()
            levels[second] = 0.70307 * gauge - 0.0135951 * barometer
    return dict(sorted(levels.items()))


def list_tutorial_commands():
    text = (ROOT / "docs/tutorial.md").read_text().partition("## Load old records")[2]
    scripts = "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL)).replace("\\\n", "")
    return [shlex.split(line)[1:] for line in scripts.splitlines()]


@pytest.mark.parametrize("source", ["generated", "shared"])
def test_logger_file_becomes_a_plot_with_a_limit(tmp_path, monkeypatch, source):
    find_program("chromium")
    if source == "shared" and not SHARED_FILE.exists():
        pytest.skip(f"{SHARED_FILE} is absent")
    text = SHARED_FILE.read_text() if source == "shared" else generate_logger_text()
    expected = compute_levels(text)
    assert min(expected.values()) < 1 < max(expected.values())
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("ROKSTAD_CLUSTER", "cluster")
    Path("well.dat").write_text(text)
    with (
        start_cluster(tmp_path / "cluster", [SensorInfo("a", "dam-00", "x", "strain")]) as cluster,
        launch_browser(cluster, tmp_path / "home") as browser,
        open_page(cluster, browser) as page,
    ):
        for arguments in list_tutorial_commands():
            run_command(*arguments)
        sign_in(page, cluster, "kari")
        page.get_by_label("Search", exact=True).fill("well-level")
        page.get_by_role("link", name="well-level").click()
        page.wait_for_function(f"() => {GET_PLOT}?.data?.length > 0")
        line = page.evaluate(f"{GET_PLOT}.data.at(-1)")
        points = {x: y for x, y in zip(line["x"], line["y"], strict=True) if y is not None}
        assert list(points) == list(expected)
        np.testing.assert_allclose(list(points.values()), list(expected.values()), rtol=1e-12)
        shapes = page.evaluate(f"{GET_PLOT}.layout.shapes")
        assert [shape["y0"] for shape in shapes if shape["type"] == "line"] == [1]
        expect(page.get_by_role("region", name="Formula")).to_contain_text("0.70307")
        newest = list(expected.values())[-1]
        expect(page.locator(".tile").first).to_contain_text(f"{newest:.10g} m")
        alarms = send_request(cluster, "GET", "alarms")["alarms"]
        assert [alarm for alarm in alarms if alarm["sensor_id"] not in (None, "a")] == []
    with Path("well-level.csv").open() as file:
        exported = [float(row["value"]) for row in csv.DictReader(file) if row["value"]]
    assert exported == list(points.values())
