"""/extremes, its command and its view, for an earthquake whose readings are partly in a backlog."""

import contextlib
import json
import shutil

import numpy as np
import pytest
from playwright.sync_api import expect

from rokstad.codec.quantizer import quantize_values
from rokstad.delivery.extremes import LinkExtremes
from rokstad.delivery.times import MAX_SECOND, format_time
from rokstad.errors import InvalidInputError
from rokstad.protocol.records import Envelope, LostRange, NewestReading, SeriesStart
from rokstad.storage.envelopes import list_envelopes
from rokstad.storage.store import Store
from tests.support.browser import GET_PLOT, sign_in
from tests.support.cluster import run_command, wait_until
from tests.support.delivery import DeliveryHarness, create_block, create_sensor
from tests.support.preloaded import START, start_cluster_with_records

QUAKE, CALM = START + 600, START + 720
PERIOD = {"start": format_time(QUAKE), "end": format_time(CALM + 30)}
NAMES = ["read", "enveloped", "<b>waiting", "newest", "coded", "lost", "slow", "flagged", "late"]
SENSORS = [
    create_sensor(
        name, "x", address, position=(address, 0, 0), interval_seconds=300 if name == "slow" else 1
    )
    for address, name in enumerate(NAMES)
] + [create_sensor("replaced", "y", 0)]


def create_envelope(name, start, end, minimum, maximum, last, is_complete=True):
    symbols = quantize_values(np.array([minimum, maximum, last], float)).tolist()
    return Envelope(NAMES.index(name), start, end, *symbols, end - 1, is_complete)


def create_series(name, seconds, **values):
    """Return a block of the level 10, in which `values` has slices such as `s600_610=5`."""
    series = np.full(seconds, 10.0)
    for key, value in values.items():
        series[slice(*map(int, key[1:].split("_")))] = value
    return create_block(NAMES.index(name), START, series)


RECORDS = [
    *(SeriesStart(address, START) for address in range(len(NAMES) - 1)),
    create_series("read", 800, s100_101=99, s650_651=-20, s660_661=15, s700_800=12, s760_761=77),
    create_series("enveloped", 590),
    create_envelope("enveloped", START + 590, START + 680, -30, 60, 0),
    create_envelope("enveloped", START + 680, START + 760, 3, 20, 4),
    # It adds no second to the two shorter ones.
    create_envelope("enveloped", START + 590, START + 9000, -500, 500, 4),
    create_series("<b>waiting", 590),
    create_series("newest", 610),
    NewestReading(NAMES.index("newest"), CALM + 5, int(quantize_values(np.array([11.0]))[0])),
    create_series("coded", 620, s560_600=-7999, s605_606=-7999, s610_611=13, s615_620=-7999),
    create_envelope("coded", START + 620, START + 760, -7999, 90, 10),
    create_series("lost", 620),
    LostRange(NAMES.index("lost"), START + 620, START + 800),
    create_series("slow", 800, s0_800=np.nan, s400_401=1, s700_701=3.5),
    create_series("flagged", 800, s590_620=1000, s630_631=10.5),
    SeriesStart(NAMES.index("late"), START + 700),
    create_block(NAMES.index("late"), START + 700, [-7999, 5, *[5.2] * 98]),
]
OBSOLETE = [
    SeriesStart(0, START),
    create_block(0, START, [1] * 800),
    Envelope(0, QUAKE, CALM, 0, 9, 0, QUAKE, True),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("extremes") / "cluster"
    with start_cluster_with_records(
        directory, SENSORS, {"x": RECORDS, "y": OBSOLETE}, 3
    ) as started:
        with started.create_client() as client:
            body = {"type": "flag", "sensor": "flagged", "text": "cable"}
            body |= {"start": format_time(START + 590), "end": format_time(START + 620)}
            client.send_request("POST", "/api/v1/annotations", json=body)
        yield started


@pytest.fixture(scope="module")
def rows(cluster):
    with cluster.create_client() as client:
        table = client.get_extremes(dam="dam-x", **PERIOD)
    return {row["sensor_id"]: row for row in table.to_pylist()}


@pytest.mark.parametrize(
    ("name", "state", "values", "pending_seconds", "lost_seconds"),
    [
        ("read", "complete", (-20, 15, 10, -30, 2), 0, 0),
        ("enveloped", "complete", (-30, 60, 10, 50, -6), 0, 0),
        ("<b>waiting", "unknown", (None,) * 5, 150, 0),
        ("newest", "partial", (10, 11, 10, 1, 1), 139, 0),
        ("coded", "partial", (10, 13, 10, 3, 0), 130, 0),
        ("lost", "partial", (10, 10, 10, 0, 0), 0, 130),
        ("slow", "complete", (3.5, 3.5, 1, 2.5, 2.5), 0, 0),
        ("flagged", "complete", (10, 10.5, 10, 0.5, 0), 0, 0),
        ("late", "complete", (5, 5.2, 5, 0.2, 0.2), 0, 0),
    ],
)
def test_row_has_the_valid_extremes(rows, name, state, values, pending_seconds, lost_seconds):
    row = rows[name]
    actual = tuple(row[key] for key in ("min", "max", "baseline", "excursion", "change"))
    assert actual[:3] == pytest.approx(values[:3], abs=0.05)
    assert actual[3:] == pytest.approx(values[3:], abs=0.1)
    counts = row["pending_seconds"], row["lost_seconds"]
    assert (row["state"], *counts) == (state, pending_seconds, lost_seconds)


def test_row_states_the_period_of_its_envelopes(rows):
    periods = {name: (rows[name]["start"], rows[name]["end"]) for name in ("read", "enveloped")}
    assert {name: [each.timestamp() - START for each in periods[name]] for name in periods} == {
        "read": [600, 750],
        "enveloped": [590, 760],
    }


@pytest.mark.parametrize(
    ("name", "start", "end", "expected"),
    [
        # The last reading is at 589, and the envelope before the period ends with the value 0.
        ("enveloped", 690, 750, ("complete", 679, 0, 0)),
        # The seconds from 610 have neither a reading nor an envelope.
        ("newest", 725, 726, ("partial", 609, 10, 115)),
    ],
)
def test_baseline_of_a_period_within_the_backlog(cluster, name, start, end, expected):
    period = {"start": format_time(START + start), "end": format_time(START + end)}
    with cluster.create_client() as client:
        [row] = client.get_extremes(sensor=name, **period).to_pylist()
    baseline = row["baseline_at"].timestamp() - START, round(row["baseline"])
    assert (row["state"], *baseline, row["pending_seconds"]) == expected


def test_period_is_partial_until_link_time_reaches_its_end():
    harness = DeliveryHarness(SENSORS[:1])
    harness.commit_records("x", SeriesStart(0, START), create_series("read", 10))
    pending_seconds = []
    for end in (START + 30, MAX_SECOND):
        extremes = LinkExtremes((START, end), now=START + 10)
        extremes.add_installation(harness.sources["x"].get_series(0), ())
        pending_seconds.append(extremes.build_reports()[0].pending_seconds)
    assert pending_seconds == [20, 0]


def test_order_is_by_magnitude(cluster, rows):
    assert [*rows][:4] == ["enveloped", "read", "coded", "slow"]
    assert [*rows][-1] == "<b>waiting"
    with cluster.create_client() as client:
        by_change = client.get_extremes(order="change", **PERIOD)["sensor_id"].to_pylist()
        [whole] = client.get_extremes(sensor="read").to_pylist()
        with pytest.raises(InvalidInputError, match="order"):
            client.get_extremes(order="size")
    assert by_change[:3] == ["enveloped", "slow", "read"]
    assert (whole["min"], whole["max"], whole["last"]) == pytest.approx((-20, 99, 12), abs=0.05)
    assert whole["state"] == "partial"


def test_envelope_is_no_reading(cluster):
    with cluster.create_client() as client:
        assert client.read_readings(sensor="enveloped", **PERIOD).num_rows == 0
        [latest] = client.get_latest(sensor="enveloped").to_pylist()
    assert latest["timestamp"].timestamp() == START + 589


def test_command_names_the_sensors_that_are_not_known(cluster):
    arguments = "extremes", "--cluster", cluster.directory, "--dam", "dam-x"
    arguments += "--start", PERIOD["start"], "--end", PERIOD["end"]
    lines = run_command(*arguments, "--limit", "2").stdout.splitlines()
    assert [line.split()[0] for line in lines[1:3]] == ["enveloped", "read"]
    assert lines[3:] == [
        "9 sensor(s): 5 complete, 3 partial, 1 unknown",
        "Not fully known: coded, newest, lost, <b>waiting",
    ]
    assert len(json.loads(run_command(*arguments, "--json").stdout)["extremes"]) == 9


def test_view_ranks_and_marks_the_sensors(cluster, page):
    sign_in(page, cluster, "engineer", route="#dam/dam-x?zone=UTC")
    page.get_by_role("button", name="What moved?").click()
    page.get_by_role("button", name="Other period…").click()
    for name, value in PERIOD.items():
        page.locator(f"input[name={name}]").fill(value.removesuffix("Z").removesuffix(":00"))
    page.get_by_role("button", name="Show").click()
    expect(page.locator(".heading")).to_contain_text("9 sensors, 4 not fully known")
    table_rows = page.get_by_role("region", name="Ranking").locator("tbody tr")
    expect(table_rows.nth(1)).to_contain_text("read")
    expect(table_rows.last).to_contain_text("<b>waiting")
    expect(table_rows.last).to_contain_text("Not known yet")
    page.wait_for_function(f"() => {GET_PLOT}.data?.[2].customdata.length === 4")
    assert page.evaluate(f"{GET_PLOT}.data[1].customdata[0]") == "enveloped"
    page.get_by_label("Order").select_option("change")
    expect(table_rows.nth(1)).to_contain_text("slow")


def test_owner_removes_only_the_envelopes_that_readings_have_replaced(cluster, tmp_path):
    def read_envelopes():
        destination = tmp_path / str(len(list(tmp_path.iterdir())))
        shutil.copytree(cluster.get_data_directory("node-00") / "store", destination)
        with contextlib.closing(Store(destination)) as store:
            return [list_envelopes(store.get_summary(link)) for link in "xy"]

    expected = [each for each in RECORDS if type(each) is Envelope]
    wait_until(lambda: read_envelopes() == [expected, []])
