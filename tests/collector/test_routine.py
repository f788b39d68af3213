"""The short path of routine blocks has the same effects as the general one."""

import numpy as np
import pytest

from rokstad.collector.routine import RoutinePath
from rokstad.collector.standing_grants import StandingLayout
from rokstad.formats.scenario import RadioSettings, SensorReboot
from rokstad.protocol.link import Packet
from tests.support.link import LINK, LinkRun, create_values

CASES = {
    "default": {},
    "corruption": {"radio": RadioSettings(loss=0.1, corrupt=0.05, duplicate=0.05)},
    "reboots": {"events": [SensorReboot(LINK, 500, duration=20, fraction=0.3)]},
    "short blocks": {"max_age": 20},
}


def collect_link(options):
    values = create_values(40, 800)
    values[400:430, 3] = np.nan
    values[600:, 5] += 3.0
    values[:, 7] = np.random.default_rng(2).normal(0, 1, 800)
    return LinkRun(values, **options).run_to_completion()


@pytest.mark.parametrize("case", CASES)
def test_both_paths_send_the_same_beacons_and_store_the_same_blocks(case, monkeypatch):
    receive_block, records = RoutinePath.receive_block, []

    def receive_and_record(*arguments):
        records.append(receive_block(*arguments))
        return records[-1]

    monkeypatch.setattr(RoutinePath, "receive_block", receive_and_record)
    actual = collect_link(CASES[case])
    assert sum(map(bool, records)) > len(actual.blocks) / 4
    assert None in records
    monkeypatch.setattr(StandingLayout, "find_routine_cell", lambda *_: (0, 0))
    expected = collect_link(CASES[case])
    assert (actual.beacons, actual.blocks) == (expected.beacons, expected.blocks)
    assert actual.collector.get_status() == expected.collector.get_status()
    assert actual.collector.get_sensor_statuses() == expected.collector.get_sensor_statuses()


def test_arbitrary_packets_in_standing_grants_yield_no_wrong_reading():
    run, rng = LinkRun(create_values(20, 900)).run_until(400), np.random.default_rng(3)

    def replace_payload(packet):
        size = int(rng.integers(1, 2 * len(packet.payload)))
        shift_us = run.airtime.get_duration(size) - run.airtime.get_duration(len(packet.payload))
        return Packet(packet.time_us + shift_us, rng.bytes(size))

    run.transform_arrivals = lambda packets: [
        replace_payload(each) if rng.random() < 0.3 else each for each in packets
    ]
    run.run_until(900).transform_arrivals = list
    assert run.run_to_completion().counters["wrong_candidates"] > 0
