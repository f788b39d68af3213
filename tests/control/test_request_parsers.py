"""Mutated requests on the channels of the delivery, alarm and control services."""

import asyncio
import random
import zlib
from unittest.mock import AsyncMock, MagicMock

import msgspec

from rokstad.alarms import request_router as directory
from rokstad.alarms.channels import EmailChannel
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.configuration.replica_set import ChangeReady
from rokstad.configuration.requests import CommandRequest
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.context.settings import load_settings
from rokstad.delivery import messages
from rokstad.delivery.grids import CalendarGrid
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving import calls
from rokstad.net.connection import Frame, FrameKind
from rokstad.node.alarms.service import AlarmService
from rokstad.node.control.configuration_store import load_node_configuration
from rokstad.node.control.configuration_writer import EXECUTE_COMMAND, ConfigurationWriter
from rokstad.notifications import mailer
from rokstad.notifications.digest import Digest, Entry
from rokstad.ownership.replica_changes import ChangeCommitter
from tests.cluster.test_frame_fuzzing import mutate_frame
from tests.control.test_transport import create_directory, create_transport

MUTATION_COUNT = 300
# An unknown field whose value is 100,000 nested arrays.
NESTED_PAYLOAD = b"\x81\xa1x" + b"\x91" * 100_000


def list_requests(configuration):
    commands = ChangeSettings(9), AddSensors(tuple(configuration.links["l"]))
    channel = EmailChannel(name="a", host="localhost", sender="a@b.test", recipients=("c@b.test",))
    digest = Digest("identity", [Entry((True, 1), "warning", 1.0, 0, "a", "b", "c")], {"dam": 1})
    link_poll = messages.LinkPoll(b"positions", {0})
    operations = (
        directory.ListAlarms(Selection(), 10),
        directory.LogQuery(Selection(), 10),
        directory.ShelveAlarms({"id"}, "kari", "comment", 60),
        directory.AcknowledgeAlarms({"id"}, "kari", "comment"),
    )
    return [
        ("delivery/2/poll", messages.PollRequest({"link": link_poll}, 100, 1.0)),
        ("delivery/2/read", messages.ReadRequest("link", [(0, 1, 2)], CalendarGrid("day", "UTC"))),
        ("delivery/3/gaps", messages.GatherRequest({"link": [0]})),
        *((directory.CHANNEL, directory.Request(["link"], each)) for each in operations),
        ("alarms.email", {"channel": channel, "digest": digest, "version": 3}),
        *((EXECUTE_COMMAND.channel, CommandRequest(b"id", 1, each)) for each in commands),
    ]


def generate_payloads(message):
    rng, payload = random.Random(0), msgspec.msgpack.encode(message)
    return [payload, NESTED_PAYLOAD, *(mutate_frame(payload, rng) for _ in range(MUTATION_COUNT))]


def test_mutated_request_is_answered_or_refused(tmp_path, monkeypatch):
    cluster_directory = create_directory(tmp_path / "cluster")
    configuration = load_node_configuration(load_settings(cluster_directory / "node-00"))
    monkeypatch.setattr(mailer, "WINDOW_SECONDS", 0)
    monkeypatch.setattr(mailer.NotificationSender, "send_email", AsyncMock(return_value=[]))
    commit_edit = AsyncMock(side_effect=lambda request: request.record_outcome(configuration))
    monkeypatch.setattr(ConfigurationWriter, "update_configuration", commit_edit)

    async def send_payloads(transport):
        context = MagicMock(transport=transport, configuration=configuration)
        context.confirm_configuration = AsyncMock(return_value=True)
        AlarmService(context, MagicMock(), MagicMock())
        ChangeCommitter(context)
        ConfigurationWriter(AsyncMock(copy=context), AsyncMock(), transport, MagicMock())
        for call in (calls.POLL, calls.READ, calls.GAPS):
            call.register_handler(context.transport, AsyncMock(return_value=None))
        for channel, message in list_requests(configuration):
            peer, payloads = "node-01", generate_payloads(message)
            if channel == EXECUTE_COMMAND.channel:
                peer, payloads = "admin/1", [b"\x02" + zlib.compress(each) for each in payloads]
            responses = [
                await transport._execute_request(
                    peer, Frame(FrameKind.REQUEST, channel, 1, payload)
                )
                for payload in payloads
            ]
            assert responses[0].kind is FrameKind.RESPONSE, channel
            assert responses[1].kind is not FrameKind.RESPONSE, channel
        for payload in generate_payloads(ChangeReady("l", configuration.placements["l"])):
            frame = Frame(FrameKind.MESSAGE, "replica_change.ready", 0, payload)
            transport._handle_frame(MagicMock(peer="node-01"), frame)

    with create_transport(cluster_directory, "node-00") as transport:
        asyncio.run(send_payloads(transport))
