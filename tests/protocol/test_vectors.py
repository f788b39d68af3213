"""The product produces the test vectors of docs/protocol.md."""

from tests.support.firmware import SERIES_ID, PythonSensor
from tests.support.protocol_vectors import (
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
