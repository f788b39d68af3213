"""The registers of `5d861fb`, with provisional, redated, advanced and final boundaries."""

import lzma
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from rokstad.configuration.encoding import decode_inventory, encode_compressed
from rokstad.protocol.records import Record
from tests.support.register import Register

_Rows = list[tuple[str, int, float | None, str]]
CASES = msgspec.msgpack.decode(
    lzma.decompress(Path(__file__).with_name("registers-5d861fb.xz").read_bytes()),
    type=list[tuple[bytes, dict[str, list[Record]], _Rows, _Rows, str]],
)


@pytest.mark.parametrize("index", range(len(CASES)))
def test_series_has_the_same_rows_and_its_cursor_resumes(index):
    inventory, records, rows, streamed, cursor = CASES[index]
    register = Register()
    with closing(register.harness.store):
        for link, link_records in records.items():
            register.harness.commit_records(link, *link_records)
        # The first change after the upgrade stores the converted inventory.
        links = decode_inventory(encode_compressed(decode_inventory(inventory, {})), {})
        register.set_configuration(replace(register.configuration, links=links))
        assert register.read_query() == rows
        register.streamed, register.cursor = list(streamed), cursor
        assert register.read_stream() == register.read_new_stream()
        assert not register.changed
