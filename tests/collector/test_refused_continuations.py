"""A continuation has a wrong tag if the sensor has overwritten the symbol before it."""

from rokstad.collector import events
from rokstad.collector.grants import FrameContext
from rokstad.collector.rate_control import RateController
from rokstad.protocol.grants import GrantKind
from tests.devices.test_sensor_host import VirtualLink


def test_refused_block_is_requested_as_a_message_after_another_block_decodes(monkeypatch):
    def record_event(controller, event):
        if isinstance(event, events.BlockDecoded):
            decoded.append((controller, event))
        handle_event(controller, event)

    def plan_kind(block):
        context = FrameContext(block.end, False, 1.0, 0.0, ())
        return controller.plan_grant(block, None, context, is_urgent=True).terms.kind

    decoded, handle_event = [], RateController.handle_event
    monkeypatch.setattr(RateController, "handle_event", record_event)
    VirtualLink().run_seconds(60)
    controller, event = decoded[-1]
    block = events.BlockId(event.block.end + 8, 0, event.block.end)
    assert plan_kind(block) == GrantKind.CONTINUATION
    controller.handle_event(events.PacketRefused(0, events.Refusal.WRONG_TAG, block))
    controller.handle_event(event)
    assert plan_kind(block) == GrantKind.MESSAGE
