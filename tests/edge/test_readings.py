"""The crossings and latest values that an edge collector reports at the dam."""

import numpy as np

from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import MISSING, quantize_values
from rokstad.edge.readings import LocalReadings
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import INITIAL_RATE, Rate
from rokstad.protocol.records import Block, Envelope, LinkSummary, NewestReading, RateRecord

SENSORS = [SensorInfo("s", "dam", "link", "strain", address=0)]
SUMMARY = LinkSummary(
    rates={0: RateRecord(0, (1, 1), Rate(INITIAL_RATE.version, limits=(-9, 9)), None)}
)


def create_block(start, *symbols):
    return Block(0, start, start + len(symbols), pack_symbols(np.array(symbols)))


def test_excursion_is_reported_once_although_its_alert_precedes_its_block():
    readings = LocalReadings()

    def find_crossings(block):
        return [each[1:3] for each in readings.find_crossings([block], SENSORS, SUMMARY)]

    assert find_crossings(create_block(102, 9)) == [("high_high", 102)]
    assert find_crossings(create_block(100, 8, MISSING)) == []
    assert find_crossings(create_block(103, 12, 0, -9, 10)) == [("low_low", 105)]
    assert find_crossings(create_block(166, 9)) == []
    assert find_crossings(create_block(227, 9)) == [("high_high", 227)]


def test_latest_value_is_the_newest_sample_whatever_the_order():
    readings = LocalReadings()
    readings.update_latest([create_block(100, 1, 2, MISSING)], is_saved=True)
    assert readings.latest == {0: (101, 2, True)}
    readings.update_latest([NewestReading(0, 200, 7), create_block(103, 3)], is_saved=False)
    readings.update_latest([create_block(300, MISSING)], is_saved=False)
    assert readings.latest == {0: (200, 7, False)}


def test_envelope_is_reported_once_and_an_error_code_is_not():
    readings, error_code = LocalReadings(), int(quantize_values(np.array([-7999.0]))[0])

    def find_crossings(record):
        return [each[1:] for each in readings.find_crossings([record], SENSORS, SUMMARY)]

    envelope = Envelope(0, 100, 300, error_code, 12, 0, 299, True)
    assert find_crossings(envelope) == [("high_high", 100, 12, False)]
    assert find_crossings(envelope) == find_crossings(create_block(250, 12)) == []
    assert find_crossings(Envelope(0, 300, 400, -9, 8, 0, 399, True)) == [
        ("low_low", 300, -9, False)
    ]
