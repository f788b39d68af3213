"""A running sensor is cloned with its RAM, and neither machine's clock shows a pause."""

import copy
import heapq
import random

import pyarrow as pa
import pytest

from rokstad.protocol.link import MICROSECONDS
from tests.devices.test_sensor_host import VirtualLink
from tests.support.timeline import START

# The clone's instrument shows this much more than the original's.
CLONE_OFFSET = 10_000


class ClonedLink(VirtualLink):
    """After `clone_sensor`, two hosts share the gateway, and `loss` of their uplinks is lost."""

    value_offset = loss = 0

    def clone_sensor(self):
        shared = self.radio, self.collector
        self.clone = copy.deepcopy(self, {id(each): each for each in shared})
        self.clone.value_offset = CLONE_OFFSET
        self.clone.rng.seed(self.rng.random())

    def read_sample(self, *arguments):
        sample = super().read_sample(*arguments)
        return sample._replace(value=sample.value + self.value_offset)

    def run_both(self, seconds, rng, *, is_clone_stopped=False):
        for _ in range(20 * seconds):
            machines = rng.sample([self, self.clone], 2)
            for machine in [self] if is_clone_stopped else machines:
                for data in machine._run_sensor():
                    self._send_datagram(machine, data, rng)
            for data in set(self._run_gateway([])):
                for machine in machines:
                    heapq.heappush(machine.downlink, (self.true_us, data))
            self.clone.true_us = self.true_us = self.true_us + MICROSECONDS // 20

    def _send_datagram(self, machine, data, rng):
        now_us, address = START * MICROSECONDS + self.true_us, ("clone",)
        if rng.random() < self.loss:
            return
        address = ("sensor",) if machine is self else address
        if subscription := self.radio.receive_datagram(data, address, now_us=now_us):
            reply = self.radio.encode_reply(subscription, now_us=now_us, verified_us=now_us)
            heapq.heappush(machine.downlink, (self.true_us, reply))


@pytest.mark.parametrize("stall_seconds", [0, 3])
@pytest.mark.parametrize("seed", range(3))
def test_series_follows_one_clone_and_the_other_is_reported(seed, stall_seconds):
    link, rng = ClonedLink(seed), random.Random(seed)
    link.run_seconds(60)
    link.clone_sensor()
    link.run_both(stall_seconds, rng, is_clone_stopped=True)
    link.run_both(3, rng)
    link.loss = 0.2
    link.run_both(240, rng)
    values = pa.Table.from_batches(link.collector.poll_readings())["value"].to_pylist()[70:]
    assert len(values) > 150
    assert len({value > CLONE_OFFSET for value in values if value is not None}) == 1
    assert link.collector.collector.list_duplicate_addresses() == [0]
