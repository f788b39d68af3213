import errno
import hashlib
import itertools
import math
import random
from pathlib import Path

import numpy as np
import pytest

from rokstad.cli.devices import provision_link
from rokstad.devices import datagram
from rokstad.devices.datagram import (
    Subscription,
    TimeReply,
    Uplink,
    decode_datagram,
    encode_datagram,
)
from rokstad.devices.device_files import (
    GatewayFile,
    SensorFile,
    read_device_file,
    write_device_files,
)
from rokstad.devices.duty_cycle import load_duty_cycle
from rokstad.devices.udp_radio import UdpRadio
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.protocol.link import LinkConfig, Packet, RadioBudget
from rokstad.sensor.provisioning import provision_sensors

KEY = datagram.derive_datagram_key(bytes(range(32)))
DOCUMENT = Path(__file__).parents[2] / "docs" / "reference" / "devices.md"
ADDRESS = ("127.0.0.1", 1)


def send_uplink(radio, time_us, payload, now_us=10_000_000):
    data = encode_datagram(Uplink(time_us, payload), KEY)
    assert radio.receive_datagram(data, ADDRESS, now_us=now_us) is None


def test_the_documented_datagram_vector():
    expected = Uplink(1_798_761_600_001_000, b"\xab\xcd")
    body = bytes.fromhex("524b0201 000663f6d23423e8 abcd")
    data = body + hashlib.blake2s(body, digest_size=16, key=KEY).digest()
    assert data.hex() in DOCUMENT.read_text().replace(" ", "")
    assert encode_datagram(expected, KEY) == data
    assert decode_datagram(data, KEY) == expected
    assert decode_datagram(data, bytes(32)) is None
    assert not any(decode_datagram(data[:length], KEY) for length in range(len(data)))


def test_only_the_additions_to_version_2_have_version_4():
    datagrams = TimeReply(1, 2, 3), TimeReply(1, 2, 3, 0), Subscription(1), Subscription(1, 0, 0, 0)
    assert [encode_datagram(each, KEY)[2] for each in datagrams] == [2, 4, 2, 4]


def test_authentic_datagrams_of_any_content_are_handled():
    rng, decoded_types = random.Random(1), set()
    for version, kind, size in itertools.product(range(6), range(6), range(34)):
        body = datagram.MAGIC + bytes([version, kind]) + rng.randbytes(size)
        data = body + datagram._compute_mac(body, KEY)
        if (decoded := decode_datagram(data, KEY)) is not None:
            assert encode_datagram(decoded, KEY) == data
            decoded_types.add(type(decoded))
        radio = UdpRadio(RadioBudget(), KEY, now_us=0)
        radio.receive_datagram(data, ADDRESS, now_us=0)
        assert radio.counters.total() + radio.subscriber_count == 1
    assert len(decoded_types) == 4


def test_the_radio_keeps_timely_packets_once():
    radio = UdpRadio(RadioBudget(100), KEY, now_us=10_000_000)
    for time_us in (9_999_999, 10_001_000, 10_001_000, 11_000_000, 100_000_000):
        send_uplink(radio, time_us, bytes(60))
    assert radio.drain_arrivals(11) == [Packet(10_601_000, bytes(60))]
    assert radio.drain_arrivals(12) == [Packet(11_600_000, bytes(60))]
    assert (radio.counters["mistimed_packets"], radio.counters["duplicate_packets"]) == (2, 1)


def test_two_devices_fit_one_slot_and_a_third_exceeds_the_budget():
    radio = UdpRadio(RadioBudget(100), KEY, now_us=10_000_000)
    for byte in (b"a", b"b", b"c"):
        send_uplink(radio, 10_001_000, byte * 90)
    assert {packet.payload for packet in radio.drain_arrivals(11)} == {b"a" * 90, b"b" * 90}
    assert radio.counters["over_budget_packets"] == 1


def test_subscribers_get_the_time_and_beacons_until_they_expire():
    radio, beacon = UdpRadio(RadioBudget(), KEY, now_us=0), Packet(900_000, b"beacon")
    for fields, error_us in (((), None), ((0, 0, 0), 9)):
        data = encode_datagram(Subscription(77, *fields), KEY)
        subscription = radio.receive_datagram(data, ADDRESS, now_us=5)
        reply = radio.encode_reply(subscription, now_us=5, verified_us=3, error_us=9)
        assert decode_datagram(reply, KEY) == TimeReply(77, 5, 3, error_us)
    assert [address for _, address in radio.address_beacon(beacon, now_us=0)] == [ADDRESS]
    assert radio.address_beacon(beacon, now_us=900_001) == []
    radio.drain_arrivals(datagram.SUBSCRIPTION_TIMEOUT_SECONDS)
    assert radio.subscriber_count == 0


def test_the_gateway_refuses_beacons_beyond_its_duty_cycle_also_across_a_clock_step():
    radio = UdpRadio(RadioBudget(100, downlink_duty_cycle=0.01), KEY, now_us=0)

    def count_beacons(seconds):
        radio.counters.clear()
        for second in seconds:
            radio.drain_arrivals(second)
            radio.address_beacon(Packet(second * 10**6, bytes(50)), now_us=second * 10**6)
        return radio.counters["beacons"]

    assert count_beacons(range(3000)) == 72
    radio.restart_time(90_000 * 10**6)
    assert count_beacons(range(90_000, 90_600)) == 0
    assert count_beacons(range(90_600, 91_000)) == 72


def test_restarted_gateways_keep_the_duty_cycle_in_every_hour(tmp_path):
    rng, path, durations_us = random.Random(1), tmp_path / "airtime.json", []
    for second in range(3 * 3600):
        if second == 0 or rng.random() < 0.002:
            duty_cycle = load_duty_cycle(0.1, path)
        durations_us.append(400_000 * duty_cycle.reserve_airtime(second * 10**6, 400_000))
    shares = np.convolve(durations_us, np.ones(3600), "valid") / 3600e6
    assert 0.08 < shares.min() <= shares.max() <= 0.1


@pytest.mark.parametrize("full_second", [0, 3600])
def test_restarts_on_a_full_disk_transmit_within_the_duty_cycle(tmp_path, monkeypatch, full_second):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    durations_us = []
    for second in range(3 * 3600):
        if second == full_second:
            monkeypatch.setattr("rokstad.devices.duty_cycle.write_private_file", raise_disk_full)
        if second % 300 == 0:
            duty_cycle = load_duty_cycle(0.1, tmp_path / "airtime.json")
        durations_us.append(400_000 * duty_cycle.reserve_airtime(second * 10**6, 400_000))
    shares = np.convolve(durations_us, np.ones(3600), "valid") / 3600e6
    assert shares[-1] > 0.09 and shares.max() <= 0.1


def test_a_foreign_airtime_file_is_refused_and_unchanged(tmp_path):
    (tmp_path / "notes").write_text("notes")
    with pytest.raises(InvalidInputError, match="--airtime-file: cannot use"):
        load_duty_cycle(0.1, tmp_path / "notes")
    assert (tmp_path / "notes").read_text() == "notes"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"radio_profile": "lora"}, "must be fsk or ideal, got 'lora'"),
        ({"guard_ms": math.nan}, "guard_ms must be in"),
        ({"bytes_per_second": 20}, "bytes_per_second must be at least"),
    ],
)
def test_provision_refuses_an_impossible_radio(tmp_path, options, message):
    with pytest.raises(InvalidInputError, match=message):
        provision_link(tmp_path, tmp_path, ["l"], **options)


@pytest.mark.parametrize("file_type", [GatewayFile, SensorFile])
def test_a_version_1_file_names_the_upgrade_step(tmp_path, file_type):
    (tmp_path / "old.toml").write_text('format_version = 1\nlink = "l"\n')
    with pytest.raises(InvalidInputError, match="run `rokstad provision` again"):
        read_device_file(tmp_path / "old.toml", file_type)


def test_device_files_are_private_and_hold_one_sensor(tmp_path):
    sensors = assign_addresses([SensorInfo(name, "d", "l", "k") for name in ("../a", 'b"')])
    config = LinkConfig("l", tuple(sensors), bytes(32))
    paths = write_device_files(config, tmp_path)
    for (path, name), provisioning in zip(paths.items(), provision_sensors(config), strict=True):
        assert read_device_file(path, SensorFile) == SensorFile(2, name, "l", provisioning)
        assert (path.parent, path.stat().st_mode & 0o777) == (tmp_path, 0o600)
    with pytest.raises(InvalidInputError, match="not a gateway file"):
        read_device_file(min(paths), GatewayFile)


def test_former_devices_are_provisioned_on_request_unless_abandoned(tmp_path):
    sensors = (
        SensorInfo("a", "d", "l", "k", address=0, valid_until=5, is_abandoned=True),
        SensorInfo("a", "d", "l", "k", address=1, valid_from=5, valid_until=9),
        SensorInfo("a", "d", "l", "k", address=2, valid_from=9),
    )
    config = LinkConfig("l", sensors, bytes(32))
    for includes_former, expected in ((False, [2]), (True, [1, 2])):
        paths = write_device_files(config, tmp_path, includes_former=includes_former)
        files = [read_device_file(path, SensorFile) for path in paths]
        assert [file.provisioning.address for file in files] == expected


def test_start_on_a_read_only_disk_needs_an_existing_airtime_file(tmp_path, monkeypatch):
    def raise_read_only(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    load_duty_cycle(0.1, tmp_path / "airtime.json")
    monkeypatch.setattr("rokstad.devices.duty_cycle.write_private_file", raise_read_only)
    duty_cycle = load_duty_cycle(0.1, tmp_path / "airtime.json")
    assert not duty_cycle.reserve_airtime(0, 400_000)
    assert duty_cycle.reserve_airtime(4 * 10**6, 400_000)
    with pytest.raises(InvalidInputError, match="--airtime-file: cannot use"):
        load_duty_cycle(0.1, tmp_path / "missing.json")
