"""A gateway's choice between the owner and the edge, with scripted inputs."""

from rokstad.gateway.edge_messages import EdgeReport
from rokstad.gateway.edge_selection import EdgeSelector
from rokstad.replication.timers import Clock

REPORT = EdgeReport(0, 0, can_collect=True, has_backlog=False, requests_link=False)


def list_owner_seconds(second_count, is_late):
    """Return the seconds in which an owner that answers every tick is selected."""
    clock, seconds = Clock(), []
    selector = EdgeSelector(clock)
    for second in range(second_count):
        clock.now = second
        selector.record_edge_reply(REPORT)
        selector.record_owner_report()
        selector.count_tick()
        if not selector.is_selected:
            seconds.append(second)
            selector.record_owner_progress()
            for _copy in range(3 * (second % 4 == 0)):
                selector.record_beacon(second, is_late=is_late(second))
    return seconds


def test_single_late_beacons_cause_no_takeover():
    assert len(list_owner_seconds(1000, lambda second: second % 12 != 0)) == 1000


def test_owner_whose_beacons_are_late_is_tried_rarely_until_they_are_not():
    seconds = list_owner_seconds(30_000, lambda second: second < 20_000)
    assert sum(second < 20_000 for second in seconds) < 0.01 * 20_000
    assert seconds[-4000:] == list(range(26_000, 30_000))
