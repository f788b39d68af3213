"""What a node of each release stored must remain readable. Never regenerate a fixture."""

import asyncio
import gzip
import json
import random
import shutil
from contextlib import closing
from operator import itemgetter
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.acknowledgements import AcknowledgementSet
from rokstad.alarms.event_log import END_SEQUENCE
from rokstad.alarms.log_query import LogQuery, LogScan, merge_log_parts
from rokstad.alarms.settings import AlarmSettings
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState
from rokstad.alarms.table import AlarmTable
from rokstad.alarms.views import create_alarm_view, create_event_view
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import ERROR_BOUND, reconstruct_values
from rokstad.collector import risk
from rokstad.configuration.encoding import decode_compressed
from rokstad.configuration.local_copy import AcceptorState
from rokstad.configuration.model import hash_token
from rokstad.context.settings import load_settings
from rokstad.delivery.cursor import decode_cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import AnnotationLog
from rokstad.devices.file_flash import Installation, open_flash
from rokstad.drift.state import decode_state
from rokstad.node.alarms.commits import StateCommitter
from rokstad.node.alarms.log_reader import LogReader
from rokstad.node.control.configuration_store import load_node_configuration
from rokstad.node.link_evaluation import Checkpoint
from rokstad.notifications.mqtt.service import find_position
from rokstad.notifications.mqtt.settings import FeedSettings
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.rates import Mode
from rokstad.series.reads import SeriesStore
from rokstad.storage.alarm_log_migration import list_segment_files
from rokstad.storage.backup import merge_store
from rokstad.storage.store import Store
from rokstad.storage.summary import get_horizon
from tests.release import fixture_writer as written
from tests.release.fixture_writer import DURATION, LINK, SENSORS, START

RELEASE_DIRECTORY = Path(__file__).parent
END = START + DURATION
# By release: the sequence numbers that its alarm state retains, and its channels' next ones.
RETAINED_SEQUENCES = {
    "0.1.0": range(4),
    "a51c5a4": range(256, 2328),
    "0.2.0": range(256, 2326),
    "5d861fb": range(256, 2326),
}
CHANNEL_CURSORS = {
    "0.1.0": {"hook": 4, "mail": 2},
    "a51c5a4": {"hook": 2307, "mail": 1315},
    "0.2.0": {"mail": 706, "hook": 2242},
    "5d861fb": {"hook": 2146, "mail": 594},
}


@pytest.fixture(params=["0.1.0", "a51c5a4", "0.2.0", "5d861fb"])
def release(request):
    return request.param


@pytest.fixture
def directory(release, tmp_path):
    if release == "0.1.0":
        return shutil.copytree(RELEASE_DIRECTORY / "node-0.1.0", tmp_path / "node")
    shutil.unpack_archive(RELEASE_DIRECTORY / f"node-{release}.tar.xz", tmp_path / "node")
    return tmp_path / "node"


@pytest.fixture
def responses(directory):
    responses = json.loads((directory / "responses.json").read_text())
    if (path := directory / "log.json.gz").exists():
        responses["alarms/events"] = json.loads(gzip.decompress(path.read_bytes()))
    return responses


@pytest.fixture
def store(directory):
    with closing(Store(directory / "data/store")) as store:
        yield store


@pytest.fixture
def configuration(directory):
    return load_node_configuration(load_settings(directory))


def assert_has_fields(actual, expected):
    """Compare the objects `actual` with JSON objects, ignoring fields that were added later."""
    for item, fields in zip(json.loads(msgspec.json.encode(actual)), expected, strict=True):
        assert select_fields(item, fields) == fields


def select_fields(value, expected):
    if not (isinstance(value, dict) and isinstance(expected, dict)):
        return value
    return {name: select_fields(value[name], field) for name, field in expected.items()}


def test_readings_of_the_archive_and_the_log(store):
    assert len(store.archive.list_segments()) == 1
    assert list(store.log.list_hours(LINK)) == [START + 300]
    values = np.zeros((len(SENSORS), DURATION))
    ranges = [(sensor.address, START, END) for sensor in SENSORS]
    for block in store.read_blocks(LINK, ranges, values.size):
        seconds = slice(block.start - START, block.end - START)
        values[block.stream_id, seconds] = reconstruct_values(unpack_symbols([block.payload]))
    np.testing.assert_allclose(values, written.create_series(), rtol=0, atol=ERROR_BOUND)
    rollups = SeriesStore(store, LINK).read_rollups(
        [SENSORS[1]],
        np.arange(START, END + 1, 300),
        [[(START, END)]],
    )
    np.testing.assert_allclose(rollups.mean.ravel(), values[1].reshape(-1, 300).mean(axis=1))


def test_rate_records(store, responses):
    records = store.get_summary(LINK).rates
    rates = [records[sensor.address].active for sensor in SENSORS]
    expected = {item["sensor_id"]: item for item in responses["sensors"]["sensors"]}
    assert Mode.SYNDROME in {rate.coding.mode for rate in rates}
    for sensor, rate in zip(SENSORS, rates, strict=True):
        epoch = rate.version.epoch
        version = f"{epoch.number}-{epoch.nonce:08x}-{rate.version.counter}"
        assert version == expected[sensor.sensor_id]["rate_version"]
        assert rate.coding.mode.name.lower() == expected[sensor.sensor_id]["mode"]


def test_epoch_lost_range_pending_rate_and_horizon(store):
    summary = store.get_summary(written.RECORD_LINK)
    assert store.get_epoch(written.RECORD_LINK) == written.EPOCH
    assert (summary.lost, summary.series_starts) == ({0: [(START - 10, START)]}, {0: START - 10})
    assert (summary.rates.keys(), get_horizon(summary)) == ({1}, START - 20)
    record = summary.rates[1]
    active, pending = (replace(rate, slot_offset=0) for rate in (record.active, record.pending))
    assert replace(record, active=active, pending=pending) == written.RATE


def test_alarms_their_log_and_drift_reports(release, store, responses):
    records = store.get_summary(LINK).states
    state = LinkAlarmState(LINK, {key: record.value for key, record in records.items()})
    alarms = sorted(state.table.get_open_alarms(), key=lambda alarm: alarm.id)
    expected_conditions = {"high", "drift"} | ({"dead_link"} if release == "a51c5a4" else set())
    assert {alarm.trigger.condition for alarm in alarms} == expected_conditions
    assert_has_fields(
        [create_alarm_view(alarm, SENSORS) for alarm in alarms],
        sorted(responses["alarms"]["alarms"], key=itemgetter("id")),
    )
    log, sequences = responses["alarms/events"], RETAINED_SEQUENCES[release]
    assert [entry.sequence for entry in state.log.get_committed_entries()] == list(sequences)
    assert len(log["events"]) + len(log.get("actions", [])) == sequences.stop
    events = [create_event_view(event, SENSORS) for event in state.log.get_committed_events()]
    assert_has_fields(events, log["events"][: len(events)][::-1])
    assert state.log.unsent_ranges == {
        name: [(cursor, END_SEQUENCE)] for name, cursor in CHANNEL_CURSORS[release].items()
    }
    assert state.progress.evaluated == {sensor.address: [(START, END)] for sensor in SENSORS}
    active = [each for each in alarms if each.trigger.condition == "drift" and each.is_active]
    departures = {(each.address, each.start) for each in decode_state(records)}
    assert departures == {(alarm.address, alarm.started_at) for alarm in active} != set()


@pytest.mark.parametrize("is_restored", [False, True])
def test_first_owner_has_the_whole_alarm_log_in_chunks(directory, responses, tmp_path, is_restored):
    path = directory / "data/store"
    if is_restored:
        source, path = path, tmp_path / "restored"
        assert not merge_store(source, path, now=0).damage

    async def read_log(store):
        async def write_records(link, records, **_):
            store.write({link: records})

        owned = OwnedLink(LINK, written.EPOCH, store.get_summary(LINK))
        data_plane = AsyncMock(owned_links={LINK: owned}, write_records=write_records)
        state = LinkAlarmState(
            LINK, {key: each.value for key, each in owned.summary.states.items()}
        )
        checkpoint = Checkpoint(data_plane, owned, CHECKPOINT_KEY)
        await StateCommitter(data_plane, owned, checkpoint, state, lambda _: None).commit_if_due()
        reader = LogReader(store, LINK, store.get_summary(LINK).chunks.values())
        scan = LogScan(LogQuery(Selection()))
        for header in reader.headers:
            scan.add_entries(await reader.read_original_entries(header), SENSORS)
        return merge_log_parts([scan.create_part()], 5000)

    with closing(Store(path)) as store:
        page, expected = asyncio.run(read_log(store)), responses["alarms/events"]
    assert_has_fields(page.events, expected["events"])
    assert_has_fields(page.actions, expected.get("actions", []))
    assert page.events and not list_segment_files(path)


@pytest.mark.parametrize("release", ["a51c5a4"])
def test_damaged_segment_file_is_kept_and_reported(directory, tmp_path):
    damaged, intact = list_segment_files(path := directory / "data/store")
    damaged.write_bytes(b"damaged")
    assert len(merge_store(path, tmp_path / "restored", now=0).damage) == 1
    with closing(Store(path)) as store:
        assert store.get_summary(LINK).chunks.keys() == {intact.name}
    assert list_segment_files(path) == [damaged]


@pytest.mark.parametrize("release", ["a51c5a4", "0.2.0", "5d861fb"])
def test_fragments_and_annotations(store, configuration, responses):
    assert store.read_blocks(written.RECORD_LINK, [(0, START, END)]) == written.FRAGMENTS
    log = msgspec.msgpack.decode(configuration.documents["annotations"], type=AnnotationLog)
    [flag], [expected] = log.annotations, responses["annotations"]["annotations"]
    assert (flag.id, flag.text, flag.start) == (expected["id"], "frozen", START + 300)


def test_acknowledgements_can_be_restored(store):
    records = store.get_summary(LINK).states
    state = LinkAlarmState(LINK, {key: record.value for key, record in records.items()})
    expected = state.table.get_open_alarms()
    unacknowledged = [replace(alarm, acknowledgement=None) for alarm in expected]
    state.table = AlarmTable(LINK, unacknowledged, state.log, {}, {})
    saved = AcknowledgementSet()
    saved.merge_chunk(None, state.log.get_committed_entries())
    saved.restore_acknowledgements(state)
    assert state.table.get_alarms() == expected != unacknowledged


def test_error_budget(store):
    value = store.get_summary(LINK).states[risk.STATE_KEY].value
    balance, _ = msgspec.msgpack.decode(value)
    assert risk.RiskBudget(len(SENSORS), 56, value).balance == balance != 0


def test_votes_for_the_configuration(directory, configuration):
    data = (directory / "data/configuration/acceptor.bin").read_bytes()
    assert decode_compressed(data, AcceptorState).proposal.version == configuration.version


def test_inventory_and_tokens(configuration):
    assert configuration.links == {LINK: tuple(SENSORS)}
    assert configuration.tokens[hash_token(written.TOKEN_SECRET)] == written.TOKEN


def test_rules_and_channels(configuration, responses):
    settings = msgspec.msgpack.decode(configuration.documents["alarms"], type=AlarmSettings)
    rules = sorted(settings.rules, key=lambda rule: rule.name)
    assert_has_fields(rules, responses["alarms/rules"]["rules"])
    channels = [channel.redact_secrets() for channel in settings.channels]
    assert_has_fields(channels, responses["alarms/channels"]["channels"])


def test_mqtt_settings_and_position(configuration, store, responses):
    settings = msgspec.msgpack.decode(configuration.documents["mqtt"], type=FeedSettings)
    assert_has_fields([settings.broker], [responses["mqtt"]["broker"]])
    position = find_position(store.get_summary(LINK), settings)
    assert decode_cursor(position.cursor).selection.origin_link == LINK


def test_flash_of_a_sensor_is_migrated_once(directory):
    series_ids = set()
    for seed in range(2):
        with open_flash(
            directory / "sensor.flash", Installation("sensor", "sensor"), random.Random(seed)
        ) as flash:
            assert flash.read_block(*flash.bounds).tolist() == written.FLASH_SYMBOLS
            assert (flash.bounds, flash.settings) == (written.FLASH_BOUNDS, b"")
            series_ids.add(flash.series_id)
    assert len(series_ids) == 1
