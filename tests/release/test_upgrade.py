"""Collection continues from a backup, flash files and a cursor that release 0.1.0 wrote.

`benchmarks.upgrade` produced the fixture. Never regenerate it.
"""

import json
import random
import shutil
from contextlib import ExitStack, closing
from pathlib import Path

import msgspec
import numpy as np
import pytest

from rokstad.alarms.rules import LimitRule
from rokstad.alarms.settings import AlarmSettings
from rokstad.codec.quantizer import ERROR_BOUND, MISSING
from rokstad.collector.link import LinkCollector
from rokstad.delivery.cursor import decode_cursor
from rokstad.delivery.selection import Catalog
from rokstad.delivery.stream import OrderedStream
from rokstad.devices.datagram import derive_datagram_key
from rokstad.devices.file_flash import Installation, open_flash
from rokstad.devices.sensor_host import SensorHost
from rokstad.devices.udp_radio import UdpRadio
from rokstad.node.control.configuration_store import ConfigurationStore
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Stream
from rokstad.sensor.provisioning import provision_sensors
from rokstad.series.branches import record_local_streams
from rokstad.storage.store import Store
from tests.release import workload
from tests.support.delivery import DeliveryHarness, create_block

FIXTURE_DIRECTORY = Path(__file__).parent / "cluster-0.1.0"
# The cursor of a stream of all sensors, and the second after each sensor's last delivered row.
STREAM = json.loads((FIXTURE_DIRECTORY / "stream.json").read_text())
# The link of the flash files.
LINK = "radio"


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "fixture")


@pytest.fixture
def configuration(directory):
    return ConfigurationStore(directory / "backup/configuration").load_configuration()


@pytest.fixture
def harness(directory, configuration):
    harness = DeliveryHarness([])
    harness.catalog = Catalog(configuration.links, configuration.generation)
    with closing(Store(directory / "backup/store")) as harness.store:
        harness.summaries = {link: harness.store.get_summary(link) for link in configuration.links}
        harness.replace_owner()
        yield harness


def collect_backlogs(harness, config, flashes, is_rate_table_complete):
    """Run sensors without further input in virtual time. Return the unacknowledged addresses."""
    start = max(flash.bounds.next_second for flash in flashes) + 3600
    start_us, rng = start * MICROSECONDS, random.Random(1)
    hosts = [
        SensorHost(provisioning, flash, lambda *_: None, rng=rng, clock_id=1, now_us=start_us)
        for provisioning, flash in zip(provision_sensors(config), flashes, strict=True)
    ]
    radio = UdpRadio(
        config.budget, derive_datagram_key(config.derive_beacon_key()), now_us=start_us
    )
    collector = LinkCollector(
        config,
        epoch=Epoch(1 << 30, 0),
        summary=harness.summaries[LINK],
        is_rate_table_complete=is_rate_table_complete,
        neighbourhood=None,
        second=start,
    )
    for now_us in range(start_us, start_us + 600 * MICROSECONDS, MICROSECONDS // 5):
        downlinks = []
        if (second := now_us // MICROSECONDS) > radio.second:
            step = collector.advance(second, radio.drain_arrivals(second))
            if step.records:
                records = [each for each in step.records if type(each) is not Stream]
                harness.commit_records(LINK, *records)
                branches = record_local_streams(harness.summaries[LINK], step.records)
                harness.commit_records(LINK, *branches)
                collector.confirm_records([*records, *branches])
            for beacon in step.beacons:
                downlinks += radio.address_beacon(beacon, now_us=now_us)
        for address, host in enumerate(hosts):
            for data in host.advance_time(now_us) + host.poll_subscription(now_us):
                peer = (address,)
                if subscription := radio.receive_datagram(data, peer, now_us=now_us):
                    reply = radio.encode_reply(subscription, now_us=now_us, verified_us=now_us)
                    downlinks.append((reply, peer))
        for data, (address,) in downlinks:
            hosts[address].receive_datagram(data, now_us=now_us)
        if all(host.is_finished for host in hosts):
            break
    return [address for address, host in enumerate(hosts) if not host.is_finished]


@pytest.mark.parametrize(("profile", "is_rate_table_complete"), [("ideal", True), ("fsk", False)])
def test_backlogs_are_collected_and_the_old_cursor_resumes(
    directory, configuration, harness, profile, is_rate_table_complete
):
    samples = workload.list_samples(shutil.copytree(directory / "devices", directory / "copy"))
    unsampled_seconds = range(workload.OLD_DURATION, workload.NEW_DURATION)
    samples = {
        key: samples[key] for key in samples if key[1] - workload.START not in unsampled_seconds
    }
    config = configuration.build_link_config(LINK, bytes(32), RADIO_PROFILES[profile])
    with ExitStack() as stack:
        flashes = []
        for sensor in config.sensors:
            path = directory / f"devices/sensor-{sensor.address:04d}.flash"
            description = f"{sensor.sensor_id} ({LINK}, address {sensor.address})"
            installation, rng = (
                Installation(description, sensor.sensor_id),
                random.Random(sensor.address),
            )
            flashes.append(stack.enter_context(open_flash(path, installation, rng)))
        # The replaced device at address 2 has no sample left to send.
        bounds = flashes[2].bounds
        values = [samples["replaced", second] for second in range(*bounds)]
        flashes[2].append_symbols(config.sensors[2].valid_until - 1, np.array([MISSING]))
        harness.commit_records(LINK, create_block(2, bounds.first_second, values))
        assert collect_backlogs(harness, config, flashes, is_rate_table_complete) == []

    # The device at address 3 was stopped before its replacement. An operator gives up the rest.
    sensors = list(config.sensors)
    sensors[3] = msgspec.structs.replace(sensors[3], is_abandoned=True)
    links = configuration.links | {LINK: tuple(sensors)}
    harness.catalog = Catalog(links, configuration.generation + 1)
    harness.replace_owner()
    rows = harness.read_rows()
    actual = {row[:2]: row[2] for row in rows if row[3] == "ok"}
    assert actual == pytest.approx(samples, rel=0, abs=ERROR_BOUND)
    stream = OrderedStream(decode_cursor(STREAM["cursor"]), harness.catalog)
    expected = [row[:4] for row in rows if row[1] >= STREAM["ends"][row[0]]]
    assert sorted(harness.drain_stream(stream)) == sorted(expected) != []


def test_a_narrower_rule_keeps_the_broader_limit_off(configuration):
    settings = msgspec.msgpack.decode(configuration.documents["alarms"], type=AlarmSettings)
    changed_rules = set(settings.upgrade_rules(configuration.links)) - set(settings.rules)
    assert changed_rules == {
        LimitRule(name="override", sensor="måler-1", high=50, high_high="off", hysteresis=0.2)
    }
