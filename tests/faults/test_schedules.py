"""The schedule logs record the airtime that is granted twice, whether or not it is used."""

import pytest
from msgspec.structs import replace

from rokstad.devices.device_files import write_device_files
from rokstad.devices.udp_radio import UdpRadio
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.sensor.device import Sensor
from rokstad.simulation.field import LinkField
from tests.faults.checkers import DEVICE_CHECKERS, check_radio_budget
from tests.faults.history import History, Workload
from tests.faults.schedules import install_device_schedule_log, install_schedule_log, read_schedules
from tests.support.link import LINK, START, LinkRun, create_config, create_values


@pytest.fixture(autouse=True)
def restore_patched_methods(monkeypatch):
    for cls, name in (
        (LinkField, "transmit_beacon"),
        (LinkField, "run_second"),
        (Sensor, "get_slot_packet"),
        (Sensor, "get_alert_packet"),
        (UdpRadio, "address_beacon"),
    ):
        monkeypatch.setattr(cls, name, getattr(cls, name))


def read_history(directory):
    workload = Workload([], [], START, None, bytes_per_second=250)
    return History(workload, schedules=read_schedules(directory, [LINK]))


def test_cell_that_a_silent_sensor_also_holds_violates_radio_budget(tmp_path):
    install_schedule_log(tmp_path)
    run = LinkRun(create_values(20, 600), max_age=20).run_until(400)
    silent, other = run.field.devices[0], run.field.devices[run.grid.block_length]
    silent.reboot(run.start + 600)
    run.run_until(440)
    assert list(check_radio_budget(read_history(tmp_path))) == []

    rate = replace(silent.sensor.settings.rate, grant=other.sensor.settings.rate.grant)
    silent.sensor.settings = replace(silent.sensor.settings, rate=rate)
    run.run_until(480)
    assert run.field.radio.counters["collisions"] == 0
    assert any(check_radio_budget(read_history(tmp_path)))


@pytest.mark.parametrize(("offset_us", "is_violation"), [(399_999, True), (400_000, False)])
def test_beacons_of_a_real_gateway_must_not_overlap(tmp_path, offset_us, is_violation):
    config, now_us = create_config(1), START * MICROSECONDS
    write_device_files(config, tmp_path)
    install_device_schedule_log(tmp_path)
    radio = UdpRadio(config.budget, bytes(32), now_us=now_us)
    for time_us in now_us, now_us + offset_us:
        radio.address_beacon(Packet(time_us, bytes(100)), now_us=now_us)
    assert any(DEVICE_CHECKERS["device_radio_budget"](read_history(tmp_path))) == is_violation
