"""Blocks whose packets are lost many times in a row."""

import pytest

from rokstad.formats.scenario import RadioSettings
from tests.support.link import LinkRun, create_values


@pytest.mark.parametrize("loss_seconds", range(11, 17))
def test_overdue_block_arrives_soon_after_its_losses_end(loss_seconds):
    run = LinkRun(create_values(2, 520), radio=RadioSettings(loss=0.0)).run_until(400)
    end = run.grid.get_boundary(0, run.field.second) + 56 - run.start
    run.transform_arrivals = lambda packets: (
        [] if end <= run.elapsed_seconds <= end + loss_seconds else packets
    )
    delay = run.run_to_completion().ages[end - 1, 0] - 1
    assert loss_seconds < delay <= loss_seconds + (1 if loss_seconds == 11 else 3)


def test_lone_unheard_sensor_is_found_soon_after_it_starts():
    run = LinkRun(create_values(10, 400), radio=RadioSettings(loss=0.0))
    run.field.devices[0].reboot(run.start + 100)
    assert run.run_to_completion().ages[:, 0].max() <= 190
