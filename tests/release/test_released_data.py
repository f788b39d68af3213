"""What a node of release 0.1.0 stored must remain readable. Never regenerate its fixture."""

import json
import random
import shutil
from contextlib import closing
from operator import itemgetter
from pathlib import Path

import msgspec
import numpy as np
import pytest

from rokstad.alarms.acknowledgements import AcknowledgementSet
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.table import AlarmTable
from rokstad.alarms.views import create_alarm_view, create_event_view
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import ERROR_BOUND, reconstruct_values
from rokstad.collector import risk
from rokstad.configuration.local_copy import AcceptorState
from rokstad.configuration.model import hash_token
from rokstad.delivery.cursor import decode_cursor
from rokstad.devices.file_flash import Installation, open_flash
from rokstad.drift.state import decode_state
from rokstad.protocol.rates import Mode
from rokstad.server.alarms.settings import AlarmSettings
from rokstad.server.control.configuration_encoding import decode_compressed
from rokstad.server.control.configuration_store import load_node_configuration
from rokstad.server.mqtt.service import find_position
from rokstad.server.mqtt.settings import FeedSettings
from rokstad.server.settings import load_settings
from rokstad.storage.store import Store
from rokstad.storage.summary import get_horizon
from tests.release import fixture_writer as written
from tests.release.fixture_writer import DURATION, LINK, SENSORS, START

FIXTURE_DIRECTORY = Path(__file__).parent / "node-0.1.0"
RESPONSES = json.loads((FIXTURE_DIRECTORY / "responses.json").read_text())
END = START + DURATION


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "node")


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
        values[block.address, seconds] = reconstruct_values(unpack_symbols([block.payload]))
    np.testing.assert_allclose(values, written.create_series(), rtol=0, atol=ERROR_BOUND)
    rollups = store.read_rollups(LINK, [SENSORS[1]], np.arange(START, END + 1, 300))
    np.testing.assert_allclose(rollups.mean.ravel(), values[1].reshape(-1, 300).mean(axis=1))


def test_rate_records(store):
    records = store.get_summary(LINK).rates
    rates = [records[sensor.address].active for sensor in SENSORS]
    expected = {item["sensor_id"]: item for item in RESPONSES["sensors"]["sensors"]}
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
    assert (summary.rates, get_horizon(summary)) == ({1: written.RATE}, START - 20)


def test_alarms_their_log_and_drift_reports(store):
    records = store.get_summary(LINK).states
    state = LinkAlarmState(LINK, {key: record.value for key, record in records.items()})
    alarms = sorted(state.table.get_open_alarms(), key=lambda alarm: alarm.id)
    assert {alarm.trigger.condition for alarm in alarms} == {"high", "drift"}
    assert_has_fields(
        [create_alarm_view(alarm, SENSORS) for alarm in alarms],
        sorted(RESPONSES["alarms"]["alarms"], key=itemgetter("id")),
    )
    events = [create_event_view(event, SENSORS) for event in state.log.get_committed_events()]
    assert_has_fields(events, RESPONSES["alarms/events"]["events"][::-1])
    assert state.log.cursors.keys() == {"hook", "mail"}
    assert state.progress.evaluated == {sensor.address: [(START, END)] for sensor in SENSORS}
    active = [each for each in alarms if each.trigger.condition == "drift" and each.is_active]
    departures = {(each.address, each.start) for each in decode_state(records)}
    assert departures == {(alarm.address, alarm.started_at) for alarm in active} != set()


def test_acknowledgements_can_be_restored(store):
    records = store.get_summary(LINK).states
    state = LinkAlarmState(LINK, {key: record.value for key, record in records.items()})
    expected = state.table.get_open_alarms()
    unacknowledged = [msgspec.structs.replace(alarm, acknowledgement=None) for alarm in expected]
    state.table = AlarmTable(LINK, unacknowledged, state.log)
    saved = AcknowledgementSet(written.EPOCH)
    saved.merge_records(records.values())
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


def test_rules_and_channels(configuration):
    settings = msgspec.msgpack.decode(configuration.documents["alarms"], type=AlarmSettings)
    rules = sorted(settings.rules, key=lambda rule: rule.name)
    assert_has_fields(rules, RESPONSES["alarms/rules"]["rules"])
    channels = [channel.redact_secrets() for channel in settings.channels]
    assert_has_fields(channels, RESPONSES["alarms/channels"]["channels"])


def test_mqtt_settings_and_position(configuration, store):
    settings = msgspec.msgpack.decode(configuration.documents["mqtt"], type=FeedSettings)
    assert_has_fields([settings.broker], [RESPONSES["mqtt"]["broker"]])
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
