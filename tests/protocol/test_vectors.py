"""docs/protocol.md, the product and the reference encoder agree on every byte."""

import random
import re

import numpy as np
from hypothesis import example, given
from msgspec.structs import astuple, replace

from rokstad.codec.self_contained import encode_block
from rokstad.protocol import uplink
from rokstad.protocol.beacon import (
    Acknowledgement,
    Beacon,
    RateCommand,
    encode_beacon,
)
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.link import MICROSECONDS, RadioBudget
from rokstad.protocol.rates import Coding, Epoch, Mode, Rate, RateVersion
from rokstad.sensor.device import Sensor, Settings
from rokstad.sensor.flash import create_memory_flash
from rokstad.sensor.provisioning import Provisioning
from tests.support import reference_encoder as reference
from tests.support.reference_vectors import (
    BEACON_KEY,
    CODINGS,
    SECOND,
    SENSOR_KEY,
    START,
    SYMBOLS,
    VERSION,
    encode_vectors,
)
from tests.support.strategies import codings, seeded, symbol_lists

EPOCH = Epoch(*VERSION[:2])
RATE = Rate(RateVersion(EPOCH, VERSION[2]), Coding(*CODINGS["adaptive_syndrome"]), 17)
DOCUMENTED = {
    name: bytes.fromhex(digits)
    for name, digits in re.findall(r"^\| `(\w+)` \|.*\| `(\w+)` \|$", reference.DOCUMENT, re.M)
}


def create_sensor(symbols, coding):
    flash, length = create_memory_flash(random.Random(1)), len(symbols)
    flash.append_symbols(START, np.array(symbols))
    keys = SENSOR_KEY, BEACON_KEY
    sensor = Sensor(Provisioning(0, START % length, 0, length, RadioBudget(), *keys), flash)
    sensor.settings = Settings(replace(RATE, coding=coding))
    for second in (START - 1, START):
        payload = encode_beacon(Beacon(second, EPOCH, is_sync=True), BEACON_KEY)
        sensor.receive_beacon(payload, local_us=second * MICROSECONDS)
    return sensor


def encode_packet(symbols, coding):
    return create_sensor(symbols, coding).get_slot_packet(START + len(symbols) - 1).payload


def test_reference_encoder_matches_the_document():
    assert encode_vectors() == DOCUMENTED


def test_product_matches_the_document():
    grants = (
        Grant(SECOND - 4, 0, GrantKind.INCREMENT, 3, profile=13, index=2),
        Grant(SECOND - 4, 1, GrantKind.FRAGMENT, 20, index=12),
        Grant(SECOND - 4, 2, GrantKind.INCREMENT, 3, profile=13, index=2),
        Grant(SECOND - 4, 3, GrantKind.ADAPTIVE_SYNDROME, 15, index=5),
        Grant(SECOND - 20, 0, GrantKind.SYNDROME, 30, 3, 42),
        Grant(SECOND - 21, 4, GrantKind.MESSAGE, 28, 0, 47),
    )
    acknowledgement = Acknowledgement(SECOND - 70, ((0, 10), (12, 300)))
    command = RateCommand(SECOND + 9, 2, RATE)
    beacon = Beacon(SECOND, EPOCH, False, acknowledgement, grants, (command,))
    sync_beacon = replace(beacon, is_sync=True, is_paused=True, reserve=24)
    status = uplink.encode_status(uplink.Status(START, START + 7, RATE))
    tag = uplink.compute_status_tag(SENSOR_KEY, SECOND, EPOCH, status, 40)
    status_coding = Coding(Mode.SELF_CONTAINED, 40, 40)
    actual = {name: encode_packet(SYMBOLS, Coding(*coding)) for name, coding in CODINGS.items()} | {
        "increment": create_sensor(SYMBOLS, None).answer_grants(beacon)[0].payload,
        "body": encode_block(np.array(SYMBOLS)),
        "status": uplink.encode_message(uplink.GRANTED_VERSION, status_coding, tag, status),
        "beacon": encode_beacon(beacon, BEACON_KEY),
        "sync_beacon": encode_beacon(sync_beacon, BEACON_KEY),
    }
    assert actual == DOCUMENTED


@seeded
@given(symbol_lists, codings)
@example([reference.MISSING] * 9, RATE.coding)
def test_product_matches_the_reference_encoder(symbols, coding):
    expected = reference.encode_packet(SENSOR_KEY, START, symbols, VERSION, astuple(coding))
    assert encode_packet(symbols, coding) == expected
    assert encode_block(np.array(symbols)) == reference.encode_body(symbols)
