"""Flags of a sensor id that moved from dam-x to dam-y at second 10."""

import msgspec
import pytest
from msgspec.structs import replace

from rokstad.delivery.annotations import Annotation, AnnotationIndex
from rokstad.delivery.selection import Catalog
from rokstad.delivery.serving.service import AnnotationLog
from rokstad.protocol.inventory import group_by_link
from tests.delivery.test_stream import MOVED


def create_flag(dam, start, end):
    return Annotation(f"{dam}-{start}", "flag", "a", dam, start, end, "ice", "kari", 0)


def test_flag_does_not_apply_in_a_later_dam():
    index = AnnotationIndex([create_flag("dam-x", 5, 99)])
    assert [index.find_flagged_ranges(sensor, 0, 20) for sensor in MOVED] == [[(5, 20)], []]


@pytest.mark.parametrize(
    ("flag", "expected_dams"),
    [
        (create_flag("dam-x", 5, 99), ["dam-x"]),
        (create_flag("dam-y", 0, 5), ["dam-x"]),
        (create_flag("dam-y", 5, 15), ["dam-x", "dam-y"]),
        (create_flag("dam-y", 10, 15), ["dam-y"]),
    ],
)
def test_flag_of_version_1_keeps_the_readings_for_which_it_was_made(flag, expected_dams):
    data = msgspec.msgpack.encode({"version": 1, "annotations": [flag]})
    log = msgspec.msgpack.decode(data, type=AnnotationLog)
    entries = log.upgrade_entries(Catalog(group_by_link(MOVED), 1))
    assert entries == tuple(replace(flag, dam=dam) for dam in expected_dams)
