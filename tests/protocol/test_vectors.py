"""The product produces the test vectors of docs/protocol.md."""

from typing import get_args

from rokstad.protocol.beacon import Announcement
from rokstad.protocol.grants import GrantKind
from tests.support.firmware import BOOT_ID, SERIES_ID, PythonSensor
from tests.support.protocol_vectors import (
    BEACONS,
    DOCUMENT,
    OWN,
    format_bodies,
    format_exchange,
    is_documented,
)


def test_the_product_matches_the_document():
    assert is_documented(format_exchange(PythonSensor(OWN)))
    assert is_documented(format_bodies())
    assert f"`series_id` is `0x{SERIES_ID:08X}`" in DOCUMENT.read_text()
    assert f"`boot_id` is `0x{BOOT_ID:04X}`" in DOCUMENT.read_text()


def test_the_vectors_cover_every_announcement_and_grant():
    beacons = [beacon for _, beacon in BEACONS.values()]
    kinds = {grant.terms.kind for beacon in beacons for grant in beacon.grants}
    assert kinds == set(GrantKind) - {GrantKind.ENVELOPE}
    types = {type(item) for beacon in beacons for item in beacon.announcements}
    assert types == set(get_args(Announcement))
