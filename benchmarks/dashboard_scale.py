"""Time to display each dashboard view with 60,000 sensors. Needs Chromium.

Run as `python -m benchmarks.dashboard_scale SCREENSHOT_DIRECTORY`. One node serves all 200 links.
Its store is filled directly, with one block per sensor, so no link is being collected.
"""

import shutil
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
from playwright.sync_api import Page, sync_playwright

from rokstad.client.settings import load_client_settings
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.protocol.records import LostRange, SeriesStart
from rokstad.storage.store import Store
from tests.support.cluster import start_cluster
from tests.support.delivery import create_block

# The number of sensors.
SENSOR_COUNT = 60_000
# The kinds among which the sensors are divided.
KINDS = ("strain", "seepage", "temperature")
WEEK = 7 * 86_400
ROUTES = ("links", "dam/dam-03", "link/link-007", "sensor/s-00000", "alarms", "nodes", "fleet")


def create_inventory() -> list[SensorInfo]:
    positions = np.random.default_rng(1).uniform(0, (600, 40, 90), (SENSOR_COUNT, 3)).tolist()
    return assign_addresses(
        [
            SensorInfo(
                f"s-{n:05}", f"dam-{n // 5000:02}", f"link-{n // 300:03}", KINDS[n % 3], (*p,)
            )
            for n, p in enumerate(positions)
        ]
    )


def fill_store(directory: Path, sensors: list[SensorInfo]) -> None:
    """The first sensor also gets an hour in each week of two years, and some lost ranges."""
    now, records = int(time.time()), {}
    for sensor in sensors:
        block = create_block(sensor.address, now - 58, [sensor.position[2] / 10] * 58)
        records.setdefault(sensor.link, []).extend(
            [block, SeriesStart(block.stream_id, block.start)]
        )
    link, address = sensors[0].link, sensors[0].address
    for start in range(now - 104 * WEEK, now, WEEK):
        values = np.sin(start / (8 * WEEK)) + np.sin(np.arange(3600) / 100) / 4
        records[link] += [create_block(address, start, values), SeriesStart(address, start)]
    records[link].append(LostRange(address, now - 60 * WEEK, now - 50 * WEEK))
    with closing(Store(directory)) as store:
        store.write(records)


def measure_route(page: Page, route: str) -> float:
    start_time = time.perf_counter()
    page.evaluate(f"document.body.className = 'loading'; location.hash = '{route}'")
    page.wait_for_selector("body:not(.loading)")
    assert page.locator("#banner").is_hidden(), page.locator("#banner").inner_text()
    return time.perf_counter() - start_time


def measure_search(page: Page) -> float:
    start_time = time.perf_counter()
    page.get_by_label("Search").fill("s-59999")
    page.wait_for_selector(".search-results a")
    return time.perf_counter() - start_time


def main(screenshot_directory: Path) -> None:
    sensors = create_inventory()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory) / "cluster", sensors) as cluster,
        sync_playwright() as playwright,
    ):
        cluster.stop_nodes("node-00")
        fill_store(cluster.get_data_directory("node-00") / "store", sensors)
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        settings = load_client_settings(cluster.directory)
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(ignore_https_errors=True, viewport={"width": 1440, "height": 900})
        page.goto(settings.urls[0])
        page.get_by_label("Access token").fill(settings.token)
        page.get_by_role("button").click()
        page.wait_for_selector(".card")
        times = {route: [] for route in ROUTES}
        for route in ROUTES * 3:
            times[route].append(f"{measure_route(page, route):.2f}")
            if route.startswith("sensor"):
                page.get_by_role("button", name="All").click()
                page.get_by_text("Undecoded").wait_for()
                page.get_by_text("Lost", exact=True).wait_for()
            name = route.partition("/")[0]
            page.screenshot(path=screenshot_directory / f"{name}.png", full_page=True)
        times["search"] = [f"{measure_search(page):.2f}"]
    for route, seconds in times.items():
        print(f"{route}: {', '.join(seconds)} s")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
