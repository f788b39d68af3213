"""The tables of test vectors in docs/protocol.md. Run this module to print them."""

import numpy as np

from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.protocol.beacon import Acknowledgement, Beacon, RateCommand, encode_beacon
from rokstad.protocol.bodies import encode_body
from rokstad.protocol.grants import Grant, GrantKind, Terms
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.rates import Coding, Epoch, Mode, Rate, RateVersion, Session
from rokstad.protocol.schedule import Airtime, Rotation
from rokstad.sensor.provisioning import Provisioning
from tests.support.firmware import ROOT, PythonSensor, compute_beacon_end, compute_token

DOCUMENT = ROOT / "docs" / "protocol.md"
START = 1_798_761_600
KEYS = bytes(range(32)), bytes(range(32, 64))
OWN = Provisioning(3, Rotation(16, 5, 3), 0.05, 1, RADIO_PROFILES["fsk"], *KEYS)
SESSION = Session(Epoch(5, 0xDEADBEEF), 2, 20)

_ESCAPES = [200, 201, MISSING, MISSING, -5000, 0x7FF0 << 48, OVERWRITTEN, 198, ABSENT]
# The description, the interval and the symbols of each body.
_BODIES = (
    ("Difference model: `i // 5` for `i < 24`", 1, [i // 5 for i in range(24)]),
    ("Linear model 0: `i² % 37` for `i < 24`", 1, [i * i % 37 for i in range(24)]),
    ("Linear model 1: `(-2)ⁱ // 9` for `i < 20`", 1, [(-2) ** i // 9 for i in range(20)]),
    ("A long block: `i² % 11 // 4` for `i < 224`", 1, [i * i % 11 // 4 for i in range(224)]),
    ("Escapes: `E`", 1, _ESCAPES),
    ("List: `E`, with `interval_seconds` 2", 2, _ESCAPES),
)


def _command_rate(counter, coding):
    return {
        "slot_level": 1,
        "commands": (RateCommand(3, Rate(RateVersion(SESSION.epoch, counter), coding)),),
    }


def _grant_cells(*grants):
    return {"grants": tuple(Grant(3, START + 16, *fields) for fields in grants)}


# The description and the fields of the beacon of each second.
_BEACONS = {
    0: ("sync", {"is_sync": True}),
    2: ("sync; roll call `[2, 5)`", {"is_sync": True, "roll_call": ((2, 5),)}),
    16: (
        "introduction of 40 bytes; series report",
        _grant_cells(
            (Terms(GrantKind.INTRODUCTION, 1, 32), 40), (Terms(GrantKind.SERIES_REPORT, 0, 32), 20)
        ),
    ),
    18: (
        "setup with the token and a high limit of 900; newest reading with 45 tag bits",
        _grant_cells(
            (Terms(GrantKind.SETUP), 1, 0, compute_token(OWN, SESSION), (None, 900)),
            (Terms(GrantKind.NEWEST_REPORT, 0, 45), 12),
        ),
    ),
    20: (
        "syndrome of 12 bytes, profile 22; increment, lane 2, profile 13; "
        "adaptive syndrome of 30 bytes, offset 20",
        _grant_cells(
            (Terms(GrantKind.SYNDROME, 1, 40, 22), 12),
            (Terms(GrantKind.INCREMENT, 1, 0, 13, 2), 3),
            (Terms(GrantKind.ADAPTIVE_SYNDROME, 1, 40, 0, 5), 30),
        ),
    ),
    22: (
        "span 2: message of 10 bytes; fragments from bytes 3 and 8",
        _grant_cells(
            (Terms(GrantKind.MESSAGE, 2, 32), 10),
            (Terms(GrantKind.FRAGMENT, 2), 5, 3),
            (Terms(GrantKind.FRAGMENT, 2), 20, 8),
        ),
    ),
    24: (
        "level 1; rate 3: syndrome, profile 13, weight 6, offset -9",
        _command_rate(3, Coding(Mode.SYNDROME, 0, 40, 13, 6, -9)),
    ),
    32: ("rate report", _grant_cells((Terms(GrantKind.RATE_REPORT, 0, 32), 20))),
    34: ("level 1; rate 4: message", _command_rate(4, Coding(Mode.SELF_CONTAINED, 0, 32))),
    48: (
        "second of two copies; alerts; acknowledges `[1, 9)` until `S + 32`",
        {
            "copy_count": 2,
            "copy_index": 1,
            "has_alerts": True,
            "acknowledgement": Acknowledgement(START + 32, ((1, 9),)),
        },
    ),
}


def format_exchange(sensor):
    """Return the table rows of the beacons, and of the packets with which `sensor` answers."""
    rows = []
    for index in range(51):
        sensor.record_sample(START + index, 100 if index == 50 else 20 + index * index % 7 / 4)
        if index in _BEACONS:
            description, fields = _BEACONS[index]
            beacon = Beacon(START + index, SESSION, **fields)
            payload = encode_beacon(beacon, OWN.beacon_key, OWN.rotation)
            sensor.receive_beacon(payload, end_us := compute_beacon_end(OWN, beacon, payload))
            start_us = end_us - Airtime(OWN.budget).get_duration(len(payload))
            rows.append((start_us, f"Beacon: {description}", payload))
        rows += [
            (each.time_us, "Sensor", each.payload) for each in sensor.get_packets(START + index)
        ]
    return "".join(
        f"| {(time_us - START * MICROSECONDS) / MICROSECONDS:.6f} | {text} | `{payload.hex()}` |\n"
        for time_us, text, payload in rows
    )


def format_bodies(encode_symbols=encode_body):
    """Return the table rows of the self-contained bodies."""
    return "".join(
        f"| {description} | `{encode_symbols(np.array(symbols), interval).hex()}` |\n"
        for description, interval, symbols in _BODIES
    )


def is_documented(rows):
    """Return whether `rows` are all the rows of a table."""
    return f"---|\n{rows}\n" in DOCUMENT.read_text() + "\n"


if __name__ == "__main__":
    print(format_exchange(PythonSensor(OWN)), format_bodies(), sep="\n")
