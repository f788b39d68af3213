"""The readings of a second flash at one address, and of streams with an uncertain time."""

import json
import math

import pytest
from msgspec.structs import replace

from rokstad.delivery.batches import RowOptions
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.extremes import LinkExtremes
from rokstad.delivery.latest import LatestSamples
from rokstad.delivery.packed_readings import PACKED_SCHEMA, unpack_blocks
from rokstad.delivery.reader import read_blocks, read_symbols
from rokstad.delivery.register_views import build_excluded_list
from rokstad.delivery.schemas import get_stream_schema
from rokstad.delivery.selection import Selection, select_device
from rokstad.delivery.source import LinkSource
from rokstad.delivery.stream import OrderedStream
from rokstad.errors import InvalidInputError
from rokstad.notifications.mqtt.messages import FEED_SCHEMA, PayloadEncoder
from rokstad.protocol.records import LinkSummary, SeriesStart
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR
from rokstad.series.branch_inclusions import find_downtime_ends
from rokstad.series.branch_names import format_branch, parse_branch
from rokstad.series.branches import BranchRecorder
from rokstad.series.corrections import Inclusion, include_readings
from rokstad.series.view import SeriesView
from rokstad.storage.store import Store
from rokstad.storage.summary import copy_summary, merge_records
from tests.support.delivery import DeliveryHarness, create_block, list_rows
from tests.support.register import AUTHOR, LINKS, SENSOR_ID, Register, get_values
from tests.support.storage import run_maintenance
from tests.support.streams import create_stream

LINK, ROOT = LINKS[0], create_stream(None, 0)


class BranchHarness(DeliveryHarness):
    """Its records are keyed by branch."""

    def __init__(self, sensors, store=None):
        self.stored = {each.link: LinkSummary() for each in sensors}
        super().__init__(sensors, store)

    def replace_owner(self):
        self.sources = {}
        for link, sensors in self.catalog.links.items():
            view = SeriesView(sensors, self.stored[link])
            self.summaries[link] = copy_summary(view.select_summary(view.stored))
            self.sources[link] = LinkSource(self.summaries[link], sensors, view)

    def commit_records(self, link, *records):
        source = self.sources[link]
        self.store.write({link: records})
        merge_records(self.stored[link], records)
        source.view.note_records(records)
        merge_records(self.summaries[link], selected := source.view.select_records(list(records)))
        source.note_records(selected)


class Devices(Register):
    def __init__(self, store=None):
        super().__init__()
        self.harness = BranchHarness(sum(self.configuration.links.values(), ()), store)

    def collect_stream(self, stream, start, end, value):
        """Store constant readings as a collector and its owner do, and return their branch."""
        view = self.harness.sources[LINK].view
        [branch] = BranchRecorder(view).record_streams([stream])
        self.harness.commit_records(LINK, branch)
        key = view.swap_records([branch])[0].stream_id
        records = [
            SeriesStart(key, stream.start),
            create_block(key, start, [value] * (end - start)),
        ]
        self.harness.commit_records(LINK, *view.convert_collected_records(records))
        return format_branch(branch.stream_id)

    def include_branch(self, name, start=None, end=None, now=0):
        inclusion = Inclusion(LINK, 0, start, end, parse_branch(name, 0))
        reports = self.report_installations()
        if sources := reports[0].sources:
            sources = find_downtime_ends(sources, self.harness.store, LINK, now)
            reports[0] = replace(reports[0], sources=sources)
        self.set_configuration(include_readings(self.configuration, reports, inclusion, AUTHOR))

    def list_branch_exclusions(self):
        excluded = build_excluded_list(self.report_installations()).excluded
        return [(each.branch, each.start.timestamp(), each.end.timestamp()) for each in excluded]


def expand_values(*runs):
    return {second: value for start, end, value in runs for second in range(start, end)}


def test_new_flash_is_excluded_until_an_operator_includes_it():
    devices, flash = Devices(), create_stream(None, 30)
    devices.collect_stream(ROOT, 0, 10, 1)
    devices.collect_stream(ROOT, 15, 20, 1)
    name = devices.collect_stream(flash, 30, 40, 2)
    assert get_values(devices.read_stream()) == expand_values((0, 10, 1))
    assert get_values(devices.read_query()) == expand_values((0, 10, 1), (15, 20, 1))
    assert devices.list_branch_exclusions() == [(name, 30, 40)]
    device_rows = devices.harness.read_rows(sensors=select_device(devices.chain, 0, name))
    assert get_values(device_rows) == expand_values((30, 40, 2))

    devices.include_branch(name)
    assert devices.chain[0].changes[-1].fields[-1].new == name
    devices.collect_stream(create_stream(flash, 40), 40, 50, 3)
    devices.collect_stream(ROOT, 10, 15, 1)
    rows = devices.read_query()
    assert rows == devices.read_stream()
    assert get_values(rows) == expand_values((0, 10, 1), (15, 20, 1), (30, 40, 2), (40, 50, 3))
    assert [row[1] for row in rows if row[3] == "lost"] == [*range(10, 15), *range(20, 30)]
    assert [(each.start.timestamp(), each.end) for each in devices.changed] == [(10, None)]

    assert devices.list_branch_exclusions() == [("first", 10, 15)]
    devices.include_branch("first", end=30)
    assert get_values(devices.read_query()) == get_values(rows) | expand_values((10, 15, 1))


def test_fork_replaces_readings_only_from_a_given_start_and_can_be_reversed():
    devices = Devices()
    devices.collect_stream(ROOT, 0, 30, 1)
    name = devices.collect_stream(create_stream(ROOT, 10), 10, 40, 2)
    with pytest.raises(InvalidInputError, match="give start"):
        devices.include_branch(name, end=30)
    devices.include_branch(name)
    assert get_values(devices.read_query()) == expand_values((0, 30, 1), (30, 40, 2))
    devices.include_branch(name, start=20)
    assert get_values(devices.read_query()) == expand_values((0, 20, 1), (20, 40, 2))
    devices.include_branch("first", start=0)
    assert get_values(devices.read_query()) == expand_values((0, 30, 1))
    assert devices.list_branch_exclusions() == [(name, 10, 40)]


def test_inclusion_of_a_restored_flash_reports_the_undelivered_seconds_as_lost():
    devices = Devices()
    devices.collect_stream(ROOT, 0, 20, 1)
    # The copy is from second 10. It is restored at 30, when 10 samples have not been delivered.
    name = devices.collect_stream(create_stream(ROOT, 10), 10, 30, math.nan)
    devices.harness.commit_records(LINK, create_block(parse_branch(name, 0), 30, [2] * 10))
    devices.include_branch(name)
    assert [row[3] for row in devices.read_query()[20:]] == ["lost"] * 10 + ["ok"] * 10


def test_inclusion_before_the_end_of_the_downtime_is_stored_begins_at_the_present():
    devices = Devices()
    devices.collect_stream(ROOT, 0, 20, 1)
    name = devices.collect_stream(create_stream(ROOT, 10), 10, 25, math.nan)
    devices.include_branch(name, now=35)
    devices.harness.commit_records(
        LINK, create_block(parse_branch(name, 0), 25, [math.nan] * 5 + [2] * 10)
    )
    assert [row[3] for row in devices.read_query()[20:]] == ["lost"] * 15 + ["ok"] * 5
    devices.include_branch(name, start=30, end=35)
    assert [row[3] for row in devices.read_query()[20:]] == ["lost"] * 10 + ["ok"] * 10


def test_downtime_of_a_returning_first_flash_does_not_hide_a_loss():
    devices = Devices()
    devices.collect_stream(ROOT, 0, 10, 1)
    devices.include_branch(devices.collect_stream(create_stream(None, 10), 10, 20, 2))
    devices.collect_stream(create_stream(ROOT, 10), 10, 30, math.nan)
    devices.harness.commit_records(LINK, create_block(0, 30, [1] * 10))
    devices.include_branch("first")
    assert [row[3] for row in devices.read_query()] == ["ok"] * 20 + ["lost"] * 10 + ["ok"] * 10


def test_running_device_without_a_sample_at_the_inclusion_loses_no_second():
    devices = Devices()
    devices.collect_stream(ROOT, 0, 20, 1)
    name = devices.collect_stream(create_stream(ROOT, 10), 10, 15, 2)
    devices.harness.commit_records(LINK, create_block(parse_branch(name, 0), 15, [math.nan] * 10))
    devices.include_branch(name, now=30)
    assert [row[3] for row in devices.read_query()[20:]] == ["no_reading"] * 5


def test_inclusion_ends_the_wait_for_a_first_sample_that_was_never_reported():
    devices = Devices()
    [branch] = BranchRecorder(LinkSummary()).record_streams([ROOT])
    devices.harness.commit_records(LINK, branch, create_block(0, 10, [1, 1]))
    devices.include_branch(devices.collect_stream(create_stream(None, 13), 13, 14, 2))
    expected = [(9, "lost"), (10, "ok"), (11, "ok"), (12, "lost"), (13, "ok")]
    assert [(row[1], row[3]) for row in devices.read_query()] == expected
    assert devices.read_stream() == devices.read_query()


@pytest.mark.parametrize("name", ["b00000001", "first", "b1", ""])
def test_unknown_branch_is_refused(name):
    devices = Devices()
    devices.collect_stream(ROOT, 0, 10, 1)
    with pytest.raises(InvalidInputError, match="branch"):
        devices.include_branch(name)


def test_aggregates_add_the_archived_branches_of_a_series(tmp_path):
    devices, day = Devices(Store(tmp_path)), 86_400
    devices.collect_stream(ROOT, 0, 2 * day, 1)
    name = devices.collect_stream(create_stream(ROOT, day), day, 3 * day, 3)
    devices.include_branch(name, start=day + day // 2)
    expected = [(1, 1, 1, day), (1, 2, 3, day), (3, 3, 3, day)]
    store = devices.harness.store
    for is_archived in (False, True):
        if is_archived:
            run_maintenance(store, 100 * day, devices.configuration.links[LINK])
            assert not store.log.list_hours(LINK)
            assert store.archive.tiers.list_tier_sets(store.archive.get_catalog(LINK))
        rows = devices.harness.read_rows(step=day, sensors=devices.chain)
        assert [tuple(map(round, row[2:6])) for row in rows] == expected
        assert get_values(
            devices.harness.read_rows(2 * day - 1, 2 * day, sensors=devices.chain)
        ) == {2 * day - 1: 3}
    store.close()


@pytest.fixture
def uncertain():
    """Seconds 4 to 6 are within 8 s, and the time of seconds 6 to 8 is unknown."""
    devices, stream = Devices(), ROOT
    devices.collect_stream(ROOT, 0, 4, 1)
    for start, time_error in (4, 3), (6, UNKNOWN_TIME_ERROR), (8, 0):
        stream = create_stream(stream, start, time_error=time_error)
        devices.collect_stream(stream, start, start + 2, 1)
    return devices


UNCERTAIN_ROWS = [
    *[("ok", None)] * 4,
    *[("uncertain", 8.0)] * 2,
    *[("uncertain", math.inf)] * 2,
    *[("ok", None)] * 2,
]


def poll_batch(harness, schema):
    stream = OrderedStream(Cursor(Selection((SENSOR_ID,))), harness.catalog)
    delta, plans, _ = harness.sources[LINK].plan_poll(stream.build_poll(LINK), 1000)
    delta.blocks += read_blocks(harness.store, LINK, plans)
    return stream.apply_deltas({LINK: delta}, RowOptions(schema))


def test_queries_and_streams_give_the_value_and_the_time_error(uncertain):
    harness, schema = uncertain.harness, get_stream_schema(["time_error_seconds"])
    rows = harness.read_rows(sensors=uncertain.chain, schema=schema)
    assert [row[3:] for row in rows] == UNCERTAIN_ROWS
    assert [round(row[2]) for row in rows] == [1] * 10
    assert list_rows([poll_batch(harness, schema)]) == rows
    assert list_rows([unpack_blocks(poll_batch(harness, PACKED_SCHEMA))]) == [r[:4] for r in rows]
    assert len(harness.read_rows(sensors=uncertain.chain, states=["ok"])) == 6


def test_aggregates_count_uncertain_readings_and_give_their_greatest_error(uncertain):
    rows = uncertain.harness.read_rows(step=3, sensors=uncertain.chain)
    expected = [(3,), (3, 2, 8.0), (3, 2, math.inf), (1,)]
    assert [(row[5], *row[10:]) for row in rows] == expected


@pytest.mark.parametrize(("period", "expected"), [((0, 4), 0), ((2, 5), 3), ((8, 10), 31)])
def test_extremes_have_the_greatest_time_error_of_period_and_baseline(uncertain, period, expected):
    extremes, harness = LinkExtremes(period, 10), uncertain.harness
    extremes.add_installation(harness.get_series(uncertain.chain[0]), [])
    while plans := extremes.plan_reads():
        extremes.examine_symbols(read_symbols(harness.store, LINK, plans))
    assert extremes.build_reports()[0].time_error == expected


def test_mqtt_has_a_message_per_time_error(uncertain):
    encoder = PayloadEncoder(poll_batch(uncertain.harness, FEED_SCHEMA))
    payloads = [
        json.loads(each[1]) for each in encoder.encode_payloads(uncertain.chain, 0, lambda _: 4096)
    ]
    assert [
        (each["state"], each.get("time_error_seconds"), len(each["values"])) for each in payloads
    ] == [
        ("ok", None, 4),
        ("uncertain", 8.0, 2),
        ("uncertain", "Infinity", 2),
        ("ok", None, 2),
    ]


def test_latest_reading_has_its_time_error():
    devices = Devices()
    devices.collect_stream(create_stream(None, 0, time_error=5), 0, 4, 1)
    reports, _ = LatestSamples(devices.harness.sources[LINK]).plan_reads([0], 4)
    assert (reports[0].second, reports[0].time_error) == (3, 5)
