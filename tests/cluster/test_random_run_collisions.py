"""The seeded simulation fails if two packets collide in granted airtime."""

import pytest

from rokstad.protocol.link import Packet
from rokstad.simulation.field import LinkField
from tests.support.simulated_cluster.random_run import run_seed


def test_one_collision_fails_a_seed(monkeypatch):
    transmit_beacon = LinkField.transmit_beacon

    def transmit_with_collision(self, beacon):
        is_on_air = transmit_beacon(self, beacon)
        if self.transmit_packet(Packet(beacon.time_us, b"\0"), "up"):
            monkeypatch.undo()
        return is_on_air

    monkeypatch.setattr(LinkField, "transmit_beacon", transmit_with_collision)
    with pytest.raises(AssertionError, match="1 packets collided"):
        run_seed(0)
