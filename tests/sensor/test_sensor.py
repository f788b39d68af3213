"""One sensor's admission, lease, alerts and limits, also against stale and random beacons."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.tags import compute_tag
from rokstad.protocol.beacon import (
    Acknowledgement,
    Admission,
    AlertAcknowledgement,
    Beacon,
    Bias,
    BranchAcknowledgement,
    RateCommand,
    encode_beacon,
    pack_context,
)
from rokstad.protocol.bodies import decode_body
from rokstad.protocol.grants import Grant, GrantKind, Terms
from rokstad.protocol.link import MICROSECONDS, RadioBudget
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.rates import (
    INITIAL_RATE,
    Coding,
    Epoch,
    Mode,
    Rate,
    RateVersion,
    Session,
    StandingGrant,
)
from rokstad.protocol.reports import Reading, decode_alert, decode_restart
from rokstad.protocol.schedule import Airtime, Rotation, get_block_length
from rokstad.protocol.uplink import decode_message
from rokstad.sensor.admission import State
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import DEFAULT_CAPACITY, Flash, create_memory_flash
from rokstad.sensor.provisioning import Provisioning
from rokstad.sensor.settings import Settings
from tests.sensor.test_flash import DAY, FaultyDevice

KEY, EPOCH, ROTATION, AIRTIME = bytes(32), Epoch(7, 100), Rotation(10, 3, 3), Airtime(RadioBudget())
PROVISIONING = Provisioning(3, ROTATION, 0.05, 1, RadioBudget(), b"sensor", KEY)
SESSION, OWN_ACKNOWLEDGEMENT = Session(EPOCH, 0, 9), Acknowledgement(50, ((3, 4),))
NEXT_SESSION = Session(Epoch(8, 0), 0, 9)
CODING, GRANT = Coding(Mode.SYNDROME, 0, 40, 0, 1, 12), StandingGrant(300, 30)
ALL_ADDRESSES = ((0, 9),)
SETTINGS_3 = (
    "03000000070000006400000000000000000009010000000000000032000000000000003c00000007000000640000"
    "00000000000501000000002800010000000c012c0000001e008000000000000000000000000000000900003039"
)
RENEWAL = Acknowledgement(None, ALL_ADDRESSES)


def deliver_payload(sensor, second, payload, delay_seconds=0, airtime=AIRTIME):
    end_us = airtime.get_beacon_start(second, len(payload), 0) + airtime.get_duration(len(payload))
    return sensor.receive_beacon(payload, local_us=end_us + round(delay_seconds * MICROSECONDS))


def deliver_beacon(
    sensor, second, *items, session=SESSION, delay_seconds=0, airtime=AIRTIME, **fields
):
    payload = encode_beacon(Beacon(second, session, announcements=items, **fields), KEY, ROTATION)
    return deliver_payload(sensor, second, payload, delay_seconds, airtime)


def deliver_command(sensor, second, counter, session=SESSION, coding=CODING, **fields):
    command = RateCommand(3, RateVersion(session.epoch, counter), coding, GRANT, **fields)
    deliver_beacon(sensor, second, command, session=session, is_sync=True, renews_lease=True)
    return Rate(command.version, coding, grant=GRANT, is_commanded=1)


def create_admission(stream_id, *, is_provisional=False):
    return Admission(3, stream_id % 2**24, is_provisional)


def boot_sensor(flash, second=98, airtime=AIRTIME):
    sensor = Sensor(replace(PROVISIONING, budget=airtime.budget), flash)
    assert deliver_beacon(sensor, second - 2, airtime=airtime, is_sync=True) is None
    assert deliver_beacon(sensor, second, airtime=airtime, is_sync=True) is not None
    return sensor


def list_standing_seconds(sensor, start, end):
    return [second for second in range(start, end) if sensor.get_slot_packet(second)]


def collect_alerts(sensor, start, values):
    """Sample `values` under beacons, and return the reading of each second's alert."""
    alerts = {}
    for second, value in enumerate(values, start):
        sensor.record_samples(second, np.array([value], float))
        if packet := sensor.get_alert_packet(second):
            alerts[second] = decode_alert(packet.payload, second)[1]
        if second % 8 == 0:
            deliver_beacon(sensor, second)
    return alerts


@pytest.fixture
def flash():
    return create_memory_flash(random.Random(1))


@pytest.fixture
def sensor(flash):
    sensor = boot_sensor(flash)
    sensor.record_samples(0, np.zeros(400))
    deliver_beacon(sensor, 100, create_admission(flash.stream_id))
    return sensor


def test_acknowledgement_denotes_an_absolute_range_of_listed_addresses(sensor):
    assert deliver_beacon(sensor, 102, Acknowledgement(90, ((0, 3), (4, 9)))).acknowledged is None
    assert deliver_beacon(sensor, 104, OWN_ACKNOWLEDGEMENT).acknowledged == (0, 50)
    assert deliver_beacon(sensor, 106, OWN_ACKNOWLEDGEMENT).acknowledged is None


@pytest.mark.parametrize(("since", "is_taken"), [(None, True), (100, True), (101, False)])
def test_acknowledgement_needs_a_confirmation_from_its_since_on(sensor, since, is_taken):
    item = replace(OWN_ACKNOWLEDGEMENT, since=since)
    reception = deliver_beacon(sensor, 102, item, session=NEXT_SESSION, is_sync=True)
    assert bool(reception.acknowledged) == is_taken
    assert sensor.admission.state is (State.ADMITTED if is_taken else State.UNREPORTED)


@pytest.mark.parametrize(("ranges", "is_taken"), [(ALL_ADDRESSES, True), (((4, 9),), False)])
def test_renewal_confirms_the_listed_devices(sensor, ranges, is_taken):
    deliver_beacon(sensor, 110, Acknowledgement(None, ranges, 100))
    reception = deliver_beacon(sensor, 120, replace(OWN_ACKNOWLEDGEMENT, since=110))
    assert bool(reception.acknowledged) == is_taken


def test_clock_that_went_back_ends_the_confirmation(sensor):
    for second in (50, 52):
        deliver_beacon(sensor, second, session=NEXT_SESSION, is_sync=True)
    assert not deliver_beacon(sensor, 54, OWN_ACKNOWLEDGEMENT, session=NEXT_SESSION).acknowledged


@pytest.mark.parametrize("cause", ["reboot", "time_error"])
def test_new_stream_takes_no_acknowledgement_and_reports_in_its_cell(sensor, flash, cause):
    deliver_command(sensor, 398, 1)
    if cause == "reboot":
        sensor = boot_sensor(flash := Flash(flash.device, 5), 402)
    sensor.record_samples(400, np.zeros(10), time_error=3 * (cause == "time_error"))
    assert not deliver_beacon(sensor, 404, OWN_ACKNOWLEDGEMENT, renews_lease=True).acknowledged
    _, header = decode_restart(sensor.get_slot_packet(409).payload, 409)
    assert header[1:] == flash.find_stream(0)[1:] and header.start == 400
    assert deliver_beacon(
        sensor, 410, create_admission(flash.stream_id), OWN_ACKNOWLEDGEMENT
    ).acknowledged


def test_provisional_admission_gives_a_lease_but_no_acknowledgement(sensor, flash):
    deliver_command(sensor, 102, 1)
    sensor = boot_sensor(flash, 110)
    deliver_beacon(
        sensor, 112, create_admission(flash.stream_id, is_provisional=True), renews_lease=True
    )
    assert sensor.admission.state is State.ADMITTED and sensor.get_slot_packet(119)
    assert not deliver_beacon(sensor, 120, OWN_ACKNOWLEDGEMENT).acknowledged


def test_admission_of_another_device_ends_acknowledgements_and_the_standing_grant(sensor, flash):
    rate = deliver_command(sensor, 102, 1)
    assert sensor.get_slot_packet(109)
    deliver_beacon(sensor, 110, create_admission(flash.stream_id ^ 1))
    assert deliver_beacon(sensor, 112, OWN_ACKNOWLEDGEMENT).acknowledged is None
    deliver_command(sensor, 114, 3)
    assert sensor.get_slot_packet(119) is None and sensor.settings.rate == rate
    for second, stream_id, expected in (
        (120, flash.stream_id ^ 1, None),
        (122, flash.stream_id, (0, 50)),
    ):
        item = BranchAcknowledgement(3, stream_id, 50)
        assert deliver_beacon(sensor, second, item).acknowledged == expected


def test_unreported_device_takes_no_command_and_is_not_displaced(flash):
    sensor = boot_sensor(flash)
    sensor.record_samples(0, np.zeros(1))
    deliver_command(sensor, 100, 1, limits=(0, 9))
    deliver_beacon(sensor, 102, create_admission(flash.stream_id ^ 1))
    assert sensor.settings.rate == INITIAL_RATE and sensor.admission.state is State.UNREPORTED


def test_a_displaced_device_claims_and_sends_no_block(sensor, flash):
    def collect_payloads(start):
        payloads = []
        for second in range(start, start + 200, 2):
            deliver_beacon(sensor, second, grants=grants)
            payloads += [packet.payload for packet in sensor.get_granted_packets(second)]
        return payloads

    grants = Grant(3, Terms(GrantKind.MESSAGE, 32), 20, 0, 10), Grant(0, Terms(GrantKind.CLAIM), 2)
    payloads = collect_payloads(102)
    assert len(payloads) == 100 and b"\0\3" not in payloads
    deliver_beacon(sensor, 302, create_admission(flash.stream_id ^ 1))
    payloads = collect_payloads(304)
    assert 30 < len(payloads) < 70 and set(payloads) == {b"\0\3"}


@pytest.mark.parametrize("is_sync", [False, True])
@pytest.mark.parametrize("delay_seconds", [0, 10, 2**8, 2**16, 2**32])
def test_replayed_beacon_is_refused_also_after_a_reboot(sensor, flash, is_sync, delay_seconds):
    # This acknowledgement is stored, because the last write was over 600 s ago.
    assert deliver_beacon(sensor, 704, OWN_ACKNOWLEDGEMENT, is_sync=is_sync).acknowledged
    fields = {"is_sync": is_sync, "delay_seconds": delay_seconds}
    for receiver in (sensor, Sensor(PROVISIONING, flash)):
        for second in (702, 704):
            assert deliver_beacon(receiver, second, OWN_ACKNOWLEDGEMENT, **fields) is None


def test_one_delayed_beacon_does_not_step_the_clock(sensor):
    assert deliver_beacon(sensor, 102, is_sync=True, delay_seconds=0.3) is None
    assert deliver_beacon(sensor, 104) is not None


def test_only_a_higher_version_changes_the_rate(sensor, flash):
    rate = deliver_command(sensor, 102, 5)
    deliver_command(sensor, 104, 5, coding=replace(CODING, activity_offset=20))
    deliver_command(boot_sensor(flash, 110), 112, 4)
    assert Sensor(PROVISIONING, flash).settings.rate == rate


def test_resumed_owner_cannot_revert_the_rate(sensor, flash):
    rate = deliver_command(sensor, 102, 0, NEXT_SESSION)
    for receiver in (sensor, Sensor(PROVISIONING, flash)):
        for second in (104, 106, 108):
            deliver_command(receiver, second, 99)
    assert Sensor(PROVISIONING, flash).settings.rate == rate


def test_reused_epoch_number_is_another_epoch(sensor):
    assert deliver_beacon(sensor, 102, session=Session(Epoch(EPOCH.number, 101), 0, 9)) is None


def test_standing_grant_needs_a_lease_which_only_a_renewing_beacon_extends(sensor, flash):
    deliver_command(sensor, 102, 1)
    deliver_beacon(sensor, 104)
    assert list_standing_seconds(sensor, 90, 160) == list(range(109, 160, 10))
    deliver_beacon(sensor, 160)
    # 9 sensors with blocks of 10 s send the lease's 80 packets in 88 s.
    assert list_standing_seconds(sensor, 160, 240) == list(range(169, 103 + 88, 10))
    deliver_beacon(sensor, 240, renews_lease=True)
    assert list_standing_seconds(sensor, 230, 400) == list(range(249, 241 + 88, 10))
    assert Sensor(PROVISIONING, flash).get_slot_packet(249) is None
    assert boot_sensor(flash, 244).get_slot_packet(249) is None


def test_lease_of_a_large_link_is_short_and_outlasts_a_failover(sensor):
    session = Session(EPOCH, 0, 300)
    deliver_beacon(sensor, 102, RENEWAL, session=session, is_sync=True)
    deliver_command(sensor, 104, 1, session)
    deliver_beacon(sensor, 106, session=Session(NEXT_SESSION.epoch, 0, 300), is_sync=True)
    assert list_standing_seconds(sensor, 106, 400) == [109, 119]


def test_session_that_has_not_admitted_a_sensor_gives_it_no_lease(sensor):
    deliver_command(sensor, 102, 1)
    deliver_beacon(sensor, 200, session=NEXT_SESSION, is_sync=True, renews_lease=True)
    assert list_standing_seconds(sensor, 200, 220) == []
    deliver_beacon(sensor, 220, RENEWAL, session=NEXT_SESSION, renews_lease=True)
    assert list_standing_seconds(sensor, 220, 240) == [229, 239]


def test_bias_applies_to_its_group_until_the_next_session(sensor):
    deliver_command(sensor, 102, 1)
    size = len(sensor.get_slot_packet(109).payload)
    deliver_beacon(sensor, 110, Bias(0, 16), Bias(1, 80))
    assert len(sensor.get_slot_packet(119).payload) == size + 2
    deliver_beacon(sensor, 120, session=NEXT_SESSION, is_sync=True)
    assert len(sensor.get_slot_packet(129).payload) == size


def test_standing_message_continues_from_the_symbol_before_its_block(sensor):
    coding = Coding(Mode.SELF_CONTAINED, 0, 32)
    deliver_command(sensor, 402, 1, coding=coding)
    sensor.record_samples(409, 0.0999 * np.arange(5000, 5011))
    body = decode_message(sensor.get_slot_packet(419).payload, coding, GRANT.size).body
    assert decode_body(body, 10, 1, 5000).tolist() == list(range(5001, 5011))


def test_alert_repeats_with_backoff_until_it_is_acknowledged(sensor):
    deliver_command(sensor, 398, 1, limits=(None, 50))
    alerts = collect_alerts(sensor, 400, [9.99] * 602)
    assert set(alerts.values()) == {Reading(400, 100)}
    assert alerts.keys() >= {400, 401} and max(alerts) > 800 and len(alerts) < 60
    deliver_beacon(sensor, 1002, AlertAcknowledgement(3, 399), AlertAcknowledgement(4, 400))
    assert sensor.has_alert
    deliver_beacon(sensor, 1004, AlertAcknowledgement(3, 400))
    assert not collect_alerts(sensor, 1002, [9.99] * 600)


def test_acknowledgement_of_its_reading_ends_an_alert(sensor):
    deliver_command(sensor, 398, 1, limits=(-50, None))
    collect_alerts(sensor, 400, [-9.99, 0])
    deliver_beacon(sensor, 402, Acknowledgement(400, ALL_ADDRESSES))
    assert sensor.has_alert
    deliver_beacon(sensor, 404, Acknowledgement(401, ALL_ADDRESSES))
    assert not sensor.has_alert


def test_second_crossing_after_17_seconds_is_sent(sensor):
    deliver_command(sensor, 398, 1, limits=(None, 50))
    assert collect_alerts(sensor, 400, [9.99, 0])
    deliver_beacon(sensor, 402, AlertAcknowledgement(3, 400))
    assert collect_alerts(sensor, 402, [0] * 15 + [9.99]) == {417: Reading(417, 100)}


def test_oscillating_signal_stops_raising_alerts(sensor):
    deliver_command(sensor, 398, 1, limits=(None, 50))
    alerts = collect_alerts(sensor, 400, ([9.99] + [0] * 9) * 30)
    assert {reading.second for reading in alerts.values()} == {400, 410, 420, 430}


@pytest.mark.parametrize("reboot_period", [10**6, 600, 12])
def test_duty_cycle_holds_in_any_hour_also_across_reboots(flash, reboot_period):
    airtime, durations = Airtime(RADIO_PROFILES["fsk"]), np.zeros(6000)
    sensor = boot_sensor(flash, 98, airtime)
    sensor.record_samples(0, np.zeros(10))
    terms = Terms(GrantKind.INCREMENT, parameter=1)
    grants = tuple(Grant(3, terms, 175, 0, 10, delay=delay) for delay in (0, 1))
    # The sensor is idle until its credit is full.
    for second in range(1000, len(durations), 2):
        if second % reboot_period == 2:
            sensor = Sensor(replace(PROVISIONING, budget=airtime.budget), flash)
        admission = create_admission(flash.stream_id)
        deliver_beacon(sensor, second, admission, airtime=airtime, is_sync=True, grants=grants)
        for each in (second, second + 1):
            for packet in sensor.get_granted_packets(each):
                durations[each] += airtime.get_duration(len(packet.payload)) / MICROSECONDS
    # An hour that starts within a second overlaps 3,601 of them.
    assert 200 < np.convolve(durations, np.ones(3601)).max() <= 360


def test_settings_of_radio_format_2_keep_their_acknowledged_time(flash):
    # Written by a51c5a4: an admitted sensor with a rate and a limit.
    flash.write_settings(bytes.fromhex("96929292076405960100280d06f79392076400090192c0cd0384323c"))
    sensor = boot_sensor(flash)
    assert sensor.settings == Settings(session=SESSION, acknowledged_until=50, beacon_second=60)
    sensor.record_samples(0, np.zeros(100))
    deliver_beacon(sensor, 100, create_admission(flash.stream_id))
    assert Sensor(PROVISIONING, flash).settings.acknowledged_until == 50
    assert deliver_beacon(sensor, 102, Acknowledgement(70, ALL_ADDRESSES)).acknowledged == (50, 70)


def test_settings_of_version_3_keep_their_rate(flash):
    # Written by 5d861fb: an admitted sensor.
    flash.write_settings(bytes.fromhex(SETTINGS_3))
    rate = Rate(RateVersion(EPOCH, 5), CODING, grant=GRANT, limits=(None, 9), is_commanded=1)
    assert Sensor(PROVISIONING, flash).settings == Settings(rate, SESSION, 50, 60)


def test_acknowledgement_of_every_sample_is_stored_at_once(sensor, flash):
    for second, until, expected in ((402, 399, None), (404, 400, 400)):
        assert deliver_beacon(sensor, second, Acknowledgement(until, ALL_ADDRESSES)).acknowledged
        assert Sensor(PROVISIONING, flash).settings.acknowledged_until == expected


def test_flash_lasts_ten_years_at_a_max_age_of_10():
    device, second_count = FaultyDevice(random.Random(1), DEFAULT_CAPACITY), 20_000
    flash = Flash(device, 0)
    sensor = boot_sensor(flash, -4)
    sensor.record_samples(-3, np.zeros(3))
    deliver_beacon(sensor, -2, create_admission(flash.stream_id))
    for second in range(second_count):
        sensor.record_samples(second, np.zeros(1))
        if second % get_block_length(10) == 4:
            assert deliver_beacon(
                sensor, second, Acknowledgement(second, ALL_ADDRESSES)
            ).acknowledged
        elif second % 64 == 2:
            assert deliver_command(sensor, second, second) == sensor.settings.rate
    assert max(device.erase_counts.values()) * 3653 * DAY / second_count < 100_000
    assert Sensor(PROVISIONING, flash).settings.acknowledged_until > second_count - 600


def test_grant_of_an_impossible_size_is_refused(sensor):
    grant = Grant(3, Terms(GrantKind.INCREMENT, parameter=1), 2**38, 90, 100)
    assert deliver_beacon(sensor, 102, grants=(grant,)) is None
    assert deliver_beacon(sensor, 102, grants=(replace(grant, size=9),)).turns


def test_largest_settings_fit_the_flash(flash):
    sensor, epoch, second = Sensor(PROVISIONING, flash), Epoch(2**32 - 1, 2**32 - 1), 2**34
    sensor.record_samples(second - 9, np.zeros(9))
    session, limits = Session(epoch, 2**39, 4096, 31), (1 - 2**63, 2**63 - 1)
    coding, grant = Coding(Mode.SYNDROME, 0, 62, 31, 7, -100_000), StandingGrant(999, 100_000, 3)
    fields = RateVersion(epoch, 2**39), coding, grant, limits
    command = RateCommand(3, *fields)
    for each in (second, second + 2):
        items = create_admission(flash.stream_id), command, Acknowledgement(second, ((3, 4),))
        deliver_beacon(sensor, each, *items, session=session, is_sync=True)
    rate = Rate(command.version, coding, grant=grant, limits=limits, is_commanded=1)
    expected = Settings(rate, session, second, second + 2)
    assert Sensor(PROVISIONING, flash).settings == expected


def test_authentic_random_beacons_raise_no_exception(sensor, flash):
    rng, answer_count, standing_count = random.Random(1), 0, 0
    for second in range(110, 200_000, 10):
        sensor.record_samples(second, np.zeros(10))
        if sensor.admission.state is not State.ADMITTED or not sensor.settings.rate.grant:
            counter = sensor.settings.rate.version.counter + 1
            deliver_beacon(sensor, second - 4, create_admission(flash.stream_id))
            deliver_command(sensor, second - 2, counter)
        # The prefixes start a grant or a command for the sensor's address.
        prefix = rng.choice(
            [
                b"",
                b"\x33",
                b"\x33\x72",
                b"\x33\x7c",
                b"\x33\x6b",
                b"\x33\x6f",
                b"\x69\x80",
                b"\x69\x82",
            ]
        )
        body = prefix + rng.randbytes(rng.randrange(rng.choice([5, 20])))
        mac = compute_tag(KEY, b"beacon/5", pack_context(second, SESSION) + body, 32)
        if reception := deliver_payload(sensor, second, body + mac.to_bytes(4)):
            seconds = {start_us // MICROSECONDS for _, start_us in reception.turns}
            answer_count += sum(len(sensor.get_granted_packets(each)) for each in sorted(seconds))
            standing_count += bool(sensor.get_slot_packet(second + 9))
            sensor.get_alert_packet(second + 9)
    assert answer_count > 100 and standing_count > 100
