"""Calls to absent sensors leave airtime for the running ones."""

import numpy as np
import pytest

from rokstad.formats.scenario import RadioSettings
from tests.support.link import START, LinkRun, create_values


@pytest.mark.parametrize(
    ("radio_fields", "sensor_count", "running_count", "max_age"),
    [
        ({"guard_ms": 100}, 100, 1, 6),
        ({"guard_ms": 100}, 100, 6, 6),
        ({"guard_ms": 50, "packet_overhead_bytes": 16}, 300, 10, 20),
    ],
)
def test_running_sensors_are_collected_on_a_radio_that_is_too_slow_for_all(
    radio_fields, sensor_count, running_count, max_age
):
    radio = RadioSettings(loss=0.0, **radio_fields)
    run = LinkRun(create_values(sensor_count, 500), radio=radio, max_age=max_age)
    for device in run.field.devices[running_count:]:
        device.reboot(START + 10_000)
    ages = run.run_until(500).ages[:, :running_count]
    assert ages[:450].min() >= 0 and np.median(ages[350:450]) <= 2 * max_age
    acknowledged = {each[0] for each in run.acknowledgements if each[2] > START + 400}
    assert acknowledged == set(range(running_count))
