"""Time one manual reading and a small file through each interface, on three local nodes."""

import itertools
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
from playwright.sync_api import expect

from rokstad.delivery.times import format_time
from rokstad.protocol.inventory import SensorInfo
from tests.support.browser import launch_browser, open_page, sign_in
from tests.support.cluster import run_command, start_cluster
from tests.support.preloaded import create_http_client

FILE_ROWS = 10_000
START = 1_000_000_020


def main() -> None:
    sensors = [SensorInfo("well", "dam", "", "level"), SensorInfo("logger", "dam", "", "level")]
    minutes, file_numbers, expected = itertools.count(), itertools.count(), {}

    def create_reading() -> tuple[str, float]:
        minute = next(minutes)
        expected[START + 60 * minute] = 400 + minute % 2 / 4
        return format_time(START + 60 * minute), expected[START + 60 * minute]

    def create_rows() -> dict:
        seconds = START + 60 * (np.arange(FILE_ROWS) + FILE_ROWS * next(file_numbers))
        return {"sensor_id": ["logger"] * FILE_ROWS, "timestamp": seconds, "value": seconds / 8}

    def list_rows() -> list[dict]:
        rows = create_rows()
        columns = (np.asarray(column).tolist() for column in rows.values())
        return [dict(zip(rows, row, strict=True)) for row in zip(*columns, strict=True)]

    def time_calls(name: str, count: int, prepare, call) -> None:
        durations = []
        for _ in range(count):
            argument, started_at = prepare(), time.perf_counter()
            call(argument)
            durations.append(1000 * (time.perf_counter() - started_at))
        print(
            f"{name}: median {statistics.median(durations):.0f} ms, worst {max(durations):.0f} ms"
        )

    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name) / "cluster", sensors, node_count=3) as cluster,
        cluster.create_client() as client,
        create_http_client(cluster) as http,
        launch_browser(cluster, Path(name) / "home") as browser,
        open_page(cluster, browser) as page,
    ):
        option, path = f"--cluster={cluster.directory}", Path(name) / "input.csv"

        def post_readings(readings: list[dict]) -> None:
            http.post("/api/v1/entries", json={"readings": readings}).raise_for_status()

        def write_file() -> None:
            lines = (",".join(map(str, row.values())) + "\n" for row in list_rows())
            path.write_text("sensor_id,timestamp,value\n" + "".join(lines))

        def fill_form() -> None:
            timestamp, value = create_reading()
            page.get_by_role("button", name="Enter…").last.click()
            page.get_by_label("Value", exact=True).fill(str(value))
            page.get_by_label("Time (UTC)", exact=True).fill(timestamp[:16])

        def submit_form(_) -> None:
            page.keyboard.press("Enter")
            page.wait_for_function("() => !document.querySelector('dialog')")

        time_calls(
            "one reading, HTTP",
            100,
            create_reading,
            lambda each: post_readings(
                [{"sensor_id": "well", "timestamp": each[0], "value": each[1]}]
            ),
        )
        time_calls(
            "one reading, client",
            100,
            create_reading,
            lambda each: client.add_reading("well", each[1], timestamp=each[0]),
        )
        time_calls(
            "one reading, command",
            10,
            create_reading,
            lambda each: run_command("entry", "add", "well", each[1], "--at", each[0], option),
        )
        sign_in(page, cluster, "kari", "recorder", route="#entry/dam?zone=UTC")
        expect(page.get_by_role("button", name="Enter…")).to_have_count(2)
        time_calls("one reading, form", 20, fill_form, submit_form)
        time_calls(f"{FILE_ROWS:,} readings, HTTP", 10, list_rows, post_readings)
        time_calls(f"{FILE_ROWS:,} readings, client", 10, create_rows, client.load_readings)
        time_calls(
            f"{FILE_ROWS:,} readings, command",
            10,
            write_file,
            lambda _: run_command("load", path, option),
        )
        assert client.read_readings(sensor="well")["value"].to_pylist() == list(expected.values())
        seconds = START + 60 * np.arange(FILE_ROWS * next(file_numbers))
        assert np.array_equal(client.read_readings(sensor="logger")["value"], seconds / 8)
        for log_path in cluster.directory.glob("*.log"):
            log_path.unlink()


if __name__ == "__main__":
    main()
