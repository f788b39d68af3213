"""Streams and queries across a restore, after which an operator repeats changes of devices."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_commands import AddSensors, EndInstallations
from rokstad.delivery import selection
from rokstad.delivery.cursor import Cursor, decode_cursor, encode_cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.errors import UnavailableError
from rokstad.protocol.records import SeriesStart
from rokstad.series.register import get_installed_range
from tests.support.configurations import build_configuration
from tests.support.delivery import DeliveryHarness, create_block, create_sensor

BACKUP = build_configuration(3, link_count=2)
AUTHOR = Author("admin", 1)
# The first sample of each device that is installed after the backup. All others begin at 0.
FIRST_SAMPLES = {"0/0": 12, "0/1": 15, "new-a": 13, "new-b": 16}


def build_command(sensor_id, second, link="link-0", **options):
    if sensor_id.startswith("new"):
        return AddSensors((create_sensor(sensor_id, link, -1),), AUTHOR)
    fields = SensorFields(link=link)
    return EndInstallations("replaced", (sensor_id,), second, AUTHOR, fields, **options)


def apply_changes(sensor_ids, second, **options):
    configuration = BACKUP
    for sensor_id in sensor_ids:
        configuration = build_command(sensor_id, second, **options).apply_to(configuration)
    return configuration


def list_installations(configuration):
    return [sensor for sensors in configuration.links.values() for sensor in sensors]


def collect_readings(configuration, sample_count):
    """Old devices have sampled until second 10, and each new one has `sample_count` samples."""
    harness = DeliveryHarness(list_installations(configuration))
    for sensor in list_installations(configuration):
        first, end = 0, 10
        if sensor.address >= len(BACKUP.links.get(sensor.link, ())):
            first = FIRST_SAMPLES[sensor.sensor_id]
            end = first + sample_count
        if (start := max(first, get_installed_range(sensor)[0])) < end:
            block = create_block(sensor.address, start, [1] * (end - start))
            harness.commit_records(sensor.link, SeriesStart(sensor.address, first), block)
    harness.seal_installations()
    return harness


class Consumer:
    def __init__(self, **selectors):
        self.cursor, self.rows = encode_cursor(Cursor(Selection(**selectors))), []

    def read_stream(self, configuration, sample_count):
        harness = collect_readings(configuration, sample_count)
        stream = OrderedStream(decode_cursor(self.cursor), harness.catalog)
        self.rows = sorted(self.rows + harness.drain_stream(stream), key=lambda row: row[0])
        self.cursor = stream.build_checkpoint().cursor


@pytest.mark.parametrize("abandons_backlog", [False, True])
def test_cursor_resumes_while_changes_are_repeated_in_any_order(abandons_backlog):
    options = {"abandons_backlog": abandons_backlog}
    for order in permutations(FIRST_SAMPLES):
        consumer = Consumer()
        consumer.read_stream(apply_changes(FIRST_SAMPLES, 10, **options), 5)
        for count in range(len(order) + 1):
            repeated = apply_changes(order[:count], 10, **options)
            for sample_count in (0, 25):
                consumer.read_stream(repeated, sample_count)
        for sensor_id, first in FIRST_SAMPLES.items():
            seconds = range(first if sensor_id.startswith("new") else 0, first + 25)
            expected = [(t, "no_reading" if 10 <= t < first else "ok") for t in seconds]
            assert [row[1::2] for row in consumer.rows if row[0] == sensor_id] == expected, order


def test_stream_of_the_new_link_waits_until_a_move_is_repeated():
    consumer = Consumer(links=("link-1",), sensors=("0/0",))
    consumer.read_stream(moved := apply_changes(["0/0"], 12, link="link-1"), 5)
    for configuration in (BACKUP, moved):
        consumer.read_stream(configuration, 25)
    assert [row[1] for row in consumer.rows] == list(range(12, 37))


@pytest.mark.parametrize("selectors", [{"sensors": ("new-a",)}, {"links": ("link-2",)}])
def test_cursor_that_selects_an_undone_addition_gets_a_retryable_error(selectors):
    consumer, added = Consumer(**selectors), apply_changes(["new-a"], 0, link="link-2")
    consumer.read_stream(added, 5)
    with pytest.raises(UnavailableError, match="after a restore"):
        consumer.read_stream(replace(BACKUP, generation=100), 5)
    consumer.read_stream(added, 8)
    assert [row[1] for row in consumer.rows] == list(range(13, 21))


def test_cursor_refuses_reordered_sensors_that_it_does_not_name(monkeypatch):
    monkeypatch.setattr(selection, "_RECENT_ORIGIN_COUNT", 0)
    consumer = Consumer()
    consumer.read_stream(apply_changes(["new-a", "new-b"], 0), 5)
    with pytest.raises(UnavailableError, match="has other sensors"):
        consumer.read_stream(apply_changes(["new-b", "new-a"], 0), 5)
