"""A sensor's estimate of link time stays within the margin of its cell."""

import pytest

from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.clock import LinkClock

# The margin of a cell on a radio without guard time and jitter.
MARGIN_US = 500
TAKEN_FOR_DRIFT = pytest.mark.xfail(
    strict=True, reason="a short delay of a beacon looks like drift"
)


@pytest.mark.parametrize("delay_us", [100, pytest.param(1500, marks=TAKEN_FOR_DRIFT), 50_000])
def test_a_delayed_beacon_moves_no_packet_out_of_its_cell(delay_us):
    clock = LinkClock(jitter_us=0)
    for second in range(0, 61, 4):
        time_us = second * MICROSECONDS
        clock.synchronize(time_us + (delay_us if second == 60 else 0), time_us)
    assert clock.is_set
    assert abs(clock.to_local_time(61 * MICROSECONDS) - 61 * MICROSECONDS) <= MARGIN_US
