"""Where a stream from the newest readings begins, if a sensor has moved to another link."""

import asyncio

from msgspec.structs import replace

from rokstad.delivery.cursor import LATEST, Cursor
from rokstad.delivery.selection import Selection
from rokstad.ownership.events import OwnershipStarted
from tests.delivery.test_polling import SENSORS, Node


def create_moved_node(owners, end):
    """Return a node whose old device has stored seconds 0 to 2, and its successor 0 and 1."""
    sensors = [replace(SENSORS[0], valid_until=end), replace(SENSORS[0], link="y", valid_from=end)]
    node = Node(owners, sensors)
    for sensor in sensors:
        owned = node.service.served.links[sensor.link].owned
        owned.sensors, owned.has_read_quorum = [sensor], True
        node.service.served.handle_event(OwnershipStarted(sensor.link, owned))
    for link, second in ("x", 1), ("x", 2), ("y", 1):
        node.commit_reading(link, second)
    node.stream = node.service.follow_stream(Cursor(Selection(), LATEST))
    return node


def test_latest_stream_begins_in_a_predecessor_that_provides_its_second():
    node = create_moved_node({"x": "live", "y": "live"}, 3)
    assert asyncio.run(node.receive_keys()) == [("a", 2)]


def test_latest_stream_does_not_wait_for_the_ownerless_link_of_a_predecessor():
    node = create_moved_node({"y": "live"}, 1)
    assert asyncio.run(node.receive_keys()) == [("a", 1)]
