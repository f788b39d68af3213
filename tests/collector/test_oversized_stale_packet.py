"""The stale packets that the fault run cannot send, because they would overlap the next cell."""

import pytest
from msgspec.structs import replace

from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.link import Packet
from rokstad.protocol.rates import Coding, Mode
from tests.support.link import LinkRun, create_values

CELL_BYTES = 12


@pytest.mark.parametrize("is_self_contained", [False, True])
def test_stale_packet_that_exceeds_its_cell_is_refused(monkeypatch, is_self_contained):
    run = LinkRun(create_values(8, 1000), radio=RadioSettings(loss=0.0)).run_until(400)
    controller = run.collector.rate_controller
    monkeypatch.setattr(controller, "review_rates", lambda *_, **__: None)
    sensor = run.run_until(530).field.devices[0].sensor
    rate, get_slot_packet, sizes = sensor.settings.rate, sensor.get_slot_packet, []
    coding = Coding(Mode.SELF_CONTAINED, 0, 40) if is_self_contained else rate.coding
    controller._propose_rate(0, (coding, replace(rate.grant, size=60)))
    stale_rate = run.run_until(660).summary.rates[0].active
    controller._propose_rate(0, (coding, replace(rate.grant, size=CELL_BYTES)))
    assert run.run_until(790).summary.rates[0].active.version > stale_rate.version

    def get_stale_packet(second):
        if not (packet := get_slot_packet(second)):
            return None
        start = second + 1 - run.grid.block_length
        symbols = sensor._flash.read_block(start, second + 1).copy()
        symbols[-1] += 2
        payload = sensor._encoder.encode_block(start, symbols, stale_rate, is_continuation=True)
        sizes.append(len(payload))
        return Packet(packet.time_us, payload)

    monkeypatch.setattr(sensor, "get_slot_packet", get_stale_packet)
    # `LinkRun` fails if an altered reading is stored, or if a reading is never collected.
    run.run_to_completion()
    assert min(sizes) > CELL_BYTES
