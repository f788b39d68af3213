"""The product produces the test vectors of docs/reference/protocol.md."""

from typing import get_args

from rokstad.protocol.beacon import Announcement
from rokstad.protocol.grants import GrantKind
from tests.support.firmware import NONCE, PythonSensor
from tests.support.protocol_vectors import (
    BEACONS,
    DOCUMENT,
    OWN,
    STREAM_ID,
    format_bodies,
    format_exchange,
    is_documented,
)


def test_the_product_matches_the_document():
    assert is_documented(format_exchange(PythonSensor(OWN)))
    assert is_documented(format_bodies())
    assert f"`stream_id` is `0x{STREAM_ID:08X}`" in DOCUMENT.read_text()
    assert f"`nonce` is `0x{NONCE:06X}`" in DOCUMENT.read_text()


def test_the_vectors_cover_every_announcement_and_grant():
    beacons = [beacon for _, beacon in BEACONS.values()]
    kinds = {grant.terms.kind for beacon in beacons for grant in beacon.grants}
    assert kinds == set(GrantKind)
    types = {type(item) for beacon in beacons for item in beacon.announcements}
    assert types == set(get_args(Announcement))
