"""The outages that a node takes over when it becomes the watcher."""

import asyncio
from unittest.mock import AsyncMock, Mock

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
