"""The tables of test vectors in docs/reference/protocol.md. Run this module to print them."""

import numpy as np

from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.protocol.beacon import (
    ADMISSION_BITS,
    Acknowledgement,
    Admission,
    AlertAcknowledgement,
    Beacon,
    Bias,
    BranchAcknowledgement,
    RateCommand,
    encode_beacon,
)
from rokstad.protocol.bodies import encode_body
from rokstad.protocol.grants import Grant, GrantKind, Terms, get_selector
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.rates import Coding, Epoch, Mode, RateVersion, Session, StandingGrant
from rokstad.protocol.schedule import Airtime, Rotation
from rokstad.protocol.streams import NO_PARENT, StreamHeader
from rokstad.sensor.provisioning import Provisioning
from tests.support.firmware import NONCE, ROOT, PythonSensor, compute_beacon_end

DOCUMENT = ROOT / "docs" / "reference" / "protocol.md"
START = 1_798_761_600
KEYS = bytes(range(32)), bytes(range(32, 64))
OWN = Provisioning(3, Rotation(16, 5, 3), 0.05, 1, RADIO_PROFILES["fsk"], *KEYS)
SESSION = Session(Epoch(5, 0xDEADBEEF), 2, 20)

_ESCAPES = [200, 201, MISSING, MISSING, -5000, 0x7FF0 << 48, OVERWRITTEN, 198, ABSENT]
# The description, the interval and the symbols of each body, and a continuation's previous symbol.
_BODIES = (
    ("Difference model: `i // 5` for `i < 24`", 1, [i // 5 for i in range(24)]),
    ("Linear model 0: `i² % 37` for `i < 24`", 1, [i * i % 37 for i in range(24)]),
    ("Linear model 1: `(-2)ⁱ // 9` for `i < 20`", 1, [(-2) ** i // 9 for i in range(20)]),
    ("A long block: `i² % 11 // 4` for `i < 224`", 1, [i * i % 11 // 4 for i in range(224)]),
    ("Continuation from -1: `i // 5` for `i < 24`", 1, [i // 5 for i in range(24)], -1),
    ("Continuation from 9: `i² % 37` for `i < 24`", 1, [i * i % 37 for i in range(24)], 9),
    ("Escapes: `E`", 1, _ESCAPES),
    ("List: `E`, with `interval_seconds` 2", 2, _ESCAPES),
)


STREAM_ID = StreamHeader(NO_PARENT, NONCE, START, 0).stream_id
_NEXT_SESSION = Session(Epoch(6, 7), 0, 20, time_error=3)
_ADMISSION = Admission(3, STREAM_ID % (1 << ADMISSION_BITS))
_SELECTOR = get_selector(STREAM_ID)
_CALL = Terms(GrantKind.CALL)


def _command_rate(counter, *fields):
    return RateCommand(3, RateVersion(SESSION.epoch, counter), *fields)


def _grant_block(terms, size, start=0, end=16, **fields):
    return Grant(3, terms, size, START + start, START + end, **fields)


def _describe_beacon(index, description, *items, session=SESSION, **fields):
    grants = tuple(item for item in items if isinstance(item, Grant))
    announcements = tuple(item for item in items if not isinstance(item, Grant))
    beacon = Beacon(START + index, session, announcements=announcements, grants=grants, **fields)
    return index, (description, beacon)


# The description and the beacon of each second.
BEACONS = dict((
    _describe_beacon(0, "sync", is_sync=True),
    _describe_beacon(
        2, "sync; calls of 14, 3 and 19",
        *(Grant(address, _CALL, 1) for address in (14, 3, 19)), is_sync=True,
    ),
    _describe_beacon(
        14, "`[S - 2, S + 14)`: message of 20 bytes, which gets a restart report",
        _grant_block(Terms(GrantKind.MESSAGE, 32), 20, -2, 14),
    ),
    _describe_beacon(
        16, "introduction of 40 bytes; stream report",
        _grant_block(Terms(GrantKind.INTRODUCTION, 32), 40),
        Grant(3, Terms(GrantKind.STREAM_REPORT, 32), 20),
    ),
    _describe_beacon(
        18, "admission; rate 2: `high` 900; newest reading with 45 tag bits",
        _ADMISSION, _command_rate(2, None, None, (None, 900)),
        Grant(3, Terms(GrantKind.NEWEST_REPORT, 45), 12),
    ),
    _describe_beacon(
        20, "syndrome, profile 22; increment, lane 2, profile 13; adaptive syndrome, offset 20",
        _grant_block(Terms(GrantKind.SYNDROME, 40, 22), 12),
        _grant_block(Terms(GrantKind.INCREMENT, 0, 13, 2), 3),
        _grant_block(Terms(GrantKind.ADAPTIVE_SYNDROME, 40, 0, 5), 30, delay=1),
    ),
    _describe_beacon(
        22, "`[S - 16, S + 16)`: message of 10 bytes; fragments from bytes 3 and 8",
        _grant_block(Terms(GrantKind.MESSAGE, 32), 10, -16),
        _grant_block(Terms(GrantKind.FRAGMENT), 5, -16, offset=3),
        _grant_block(Terms(GrantKind.FRAGMENT), 20, -16, offset=8),
    ),
    _describe_beacon(
        24, "lease; rate 3: profile 13, weight 6, offset -9, 24 bytes at 600 ms, group 2; bias 18",
        _command_rate(3, Coding(Mode.SYNDROME, 0, 40, 13, 6, -9), StandingGrant(600, 24, 2)),
        Bias(2, 18), renews_lease=True,
    ),
    _describe_beacon(
        26, "lease; `[S + 3, S + 25)`: continuation of 9 bytes; its fragment from byte 2",
        _grant_block(Terms(GrantKind.CONTINUATION, 32), 9, 3, 25),
        _grant_block(Terms(GrantKind.FRAGMENT, parameter=1), 20, 3, 25, offset=2),
        renews_lease=True,
    ),
    _describe_beacon(
        28, "`[S + 1, S + 21)`: syndrome, profile 57, trailer; `[S + 2, S + 21)`: message, trailer",
        _grant_block(Terms(GrantKind.SYNDROME, 40, 57, has_trailer=True), 16, 1, 21),
        _grant_block(Terms(GrantKind.MESSAGE, 32, has_trailer=True), 30, 2, 21, delay=1),
    ),
    _describe_beacon(
        32, "rate report; identity report",
        Grant(3, Terms(GrantKind.RATE_REPORT, 32), 20),
        Grant(3, Terms(GrantKind.IDENTITY_REPORT, 32), 20),
    ),
    _describe_beacon(
        34, "rate 4: message, in the same cell",
        _command_rate(4, Coding(Mode.SELF_CONTAINED, 0, 32), StandingGrant(600, 24, 2)),
    ),
    _describe_beacon(
        36, "envelope from `S + 4`; envelope of `[S, S + 30)` within the symbols 201 and 206",
        Grant(3, Terms(GrantKind.ENVELOPE, 32), 20, START + 4),
        Grant(3, Terms(GrantKind.ENVELOPE, 32), 20, START, START + 30, bounds=(201, 206)),
    ),
    _describe_beacon(
        38, "branch acknowledgement until `S + 8`; branch message; bounds report",
        BranchAcknowledgement(3, STREAM_ID, START + 8),
        _grant_block(Terms(GrantKind.BRANCH, 32), 20, offset=_SELECTOR),
        Grant(3, Terms(GrantKind.BOUNDS_REPORT, 32), 20, offset=_SELECTOR),
    ),
    _describe_beacon(
        48, "second of two copies; acknowledges `[1, 9)` until `S + 32`",
        Acknowledgement(START + 32, ((1, 9),)), copy_count=2, copy_index=1,
    ),
    _describe_beacon(52, "alert acknowledgement", AlertAcknowledgement(3, START + 50)),
    _describe_beacon(
        54, "sync, session `((6, 7), 0, 20, 3)`; acknowledgement since `S + 40`; call",
        Acknowledgement(None, ((0, 20),), START + 40), Grant(3, _CALL, 1),
        session=_NEXT_SESSION, is_sync=True,
    ),
    _describe_beacon(
        56, "admission of the bits 1; call; claim",
        Admission(3, 1), Grant(3, _CALL, 1), Grant(19, Terms(GrantKind.CLAIM), 2),
        session=_NEXT_SESSION,
    ),
))  # fmt: skip


def format_exchange(sensor):
    """Return the table rows of the beacons, and of the packets with which `sensor` answers."""
    rows = []
    for index in range(58):
        sensor.record_sample(START + index, 100 if index == 50 else 20 + index * index % 7 / 4)
        packets = sensor.get_ungranted_packets(START + index)
        if index in BEACONS:
            description, beacon = BEACONS[index]
            payload = encode_beacon(beacon, OWN.beacon_key, OWN.rotation)
            sensor.receive_beacon(payload, end_us := compute_beacon_end(OWN, beacon, payload))
            start_us = end_us - Airtime(OWN.budget).get_duration(len(payload))
            rows.append((start_us, f"Beacon: {description}", payload))
        rows += [
            (each.time_us, "Sensor", each.payload)
            for each in packets + sensor.get_answers(START + index)
        ]
    return "".join(
        f"| {(time_us - START * MICROSECONDS) / MICROSECONDS:.6f} | {text} | `{payload.hex()}` |\n"
        for time_us, text, payload in sorted(rows)
    )


def format_bodies(encode_symbols=encode_body):
    """Return the table rows of the self-contained bodies."""
    return "".join(
        f"| {description} | `{encode_symbols(np.array(symbols), interval, *previous).hex()}` |\n"
        for description, interval, symbols, *previous in _BODIES
    )


def is_documented(rows):
    """Return whether `rows` are all the rows of a table."""
    return f"---|\n{rows}\n" in DOCUMENT.read_text() + "\n"


if __name__ == "__main__":
    print(format_exchange(PythonSensor(OWN)), format_bodies(), sep="\n")
