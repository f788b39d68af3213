"""The outages that a node raises or takes over when it becomes the watcher."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from rokstad.server.alarms import watchdog
from rokstad.server.alarms.outage_file import Outage


def test_copy_from_a_former_watcher_is_dropped_once_another_node_watches(tmp_path, monkeypatch):
    context = Mock(settings=Mock(data_directory=tmp_path))
    context.name, context.configuration.voters = "node-02", {"node-00", "node-01", "node-02"}
    replies = [
        {},
        {"node-01": watchdog._SurveyReply({}, {"ended later": Outage("link", b"")})},
        {"node-00": watchdog._SurveyReply({}, {})},
        {},
        {},
    ]
    monkeypatch.setattr(watchdog._SURVEY, "gather_replies", AsyncMock(side_effect=replies))
    node = watchdog.LinkWatchdog(context, Mock(), Mock(), Mock(), dict)
    assert [asyncio.run(node._is_watcher()) for _ in range(3)] == [False, False, True]
    assert not any(node._copies.values())


@pytest.fixture
def isolated_alarms(tmp_path, monkeypatch):
    """The alarms that node-00 raises in 20 surveys which only it answers."""
    context, outages = Mock(settings=Mock(data_directory=tmp_path)), {}
    nodes = dict.fromkeys(["node-00", "node-01", "node-02"])
    context.name = "node-00"
    context.configuration = Mock(
        voters=nodes, nodes=nodes, placements={"link": None}, links={}, documents={}
    )
    replies = [*[{"node-00": watchdog._SurveyReply({}, {})}] * 20, asyncio.CancelledError]
    monkeypatch.setattr(watchdog._SURVEY, "gather_replies", AsyncMock(side_effect=replies))
    monkeypatch.setattr(watchdog, "SURVEY_INTERVAL_SECONDS", 0)
    settings = Mock(get_value=lambda: Mock(channels=()))
    node = watchdog.LinkWatchdog(context, settings, Mock(), Mock(), dict)
    monkeypatch.setattr(node, "_start_reports", lambda added, _: outages.update(added))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(node.run())
    return [alarm for each in outages.values() for alarm in each.decode_state().table.get_alarms()]


def test_alarm_says_that_its_node_reaches_no_other(isolated_alarms):
    assert isolated_alarms[0].message.startswith("node-00 reaches no other node")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a cut-off node gets the same replies as the last live node, which must report",
)
def test_node_that_is_cut_off_from_a_serving_majority_raises_no_alarm(isolated_alarms):
    assert isolated_alarms == []
