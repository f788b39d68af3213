"""An acknowledgement covers only stored samples, and every collected device gets one."""

import pytest
from msgspec.structs import replace

from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.rates import Epoch
from tests.support.link import START, LinkRun, create_values

LOSSLESS = RadioSettings(loss=0.0)


def change_installation(run, epoch_number=2, **fields):
    """Restart the collector with `fields` in the installation at address 0."""
    first, *others = run.config.sensors
    run.config = replace(run.config, sensors=(replace(first, **fields), *others))
    run.start_collector(Epoch(epoch_number, 1))


def get_acknowledged_until(run):
    return run.field.devices[0].sensor.settings.acknowledged_until


@pytest.mark.parametrize("first_contact", [0, 200])
@pytest.mark.parametrize("valid_from", [150, 1000])
def test_samples_before_the_installation_are_stored(first_contact, valid_from):
    run = LinkRun(create_values(3, 300), max_age=20)
    run.field.devices[0].reboot(START + first_contact)
    change_installation(run, valid_from=START + valid_from)
    assert run.run_to_completion(300).summary.covered[0] == [(START, START + 300)]
    blocks = [block for block in run.blocks if block.stream_id == 0]
    assert not any(block.start < START + valid_from < block.end for block in blocks)


def test_samples_before_the_installation_are_requested_after_its_own():
    run = LinkRun(create_values(2, 3100), max_age=20, radio=LOSSLESS)
    run.field.devices[0].reboot(START + 3020)
    change_installation(run, valid_from=START + 3000)
    starts = [
        block.start - START for block in run.run_to_completion().blocks if not block.stream_id
    ]
    assert max(starts[: starts.index(3000)], default=0) < 1500


@pytest.mark.parametrize("downtime_seconds", [130, 400])
def test_backlog_of_an_installation_precedes_the_samples_before_it(downtime_seconds):
    run = LinkRun(create_values(2, 8000), max_age=20, radio=LOSSLESS)
    run.field.devices[0].reboot(START + 7000 + downtime_seconds)
    change_installation(run, valid_from=START + 7000)
    starts = [
        block.start - START for block in run.run_to_completion().blocks if not block.stream_id
    ]
    first_live = next(start for start in starts if start >= 7000 + downtime_seconds)
    assert max(start for start in [0, *starts[: starts.index(first_live)]] if start < 7000) < 3500
    assert run.summary.covered[0] == [(START, START + 8000)]


@pytest.mark.parametrize("valid_until", [30, 60])
def test_installation_that_ends_before_the_first_reading_of_its_link_is_collected(valid_until):
    run = LinkRun(create_values(3, 300), max_age=20)
    run.transform_arrivals = lambda arrivals: []
    change_installation(run.run_until(60), valid_until=START + valid_until)
    run.transform_arrivals = list
    assert run.run_until(250).summary.covered.get(0) == [(START, START + valid_until)]
    assert get_acknowledged_until(run) == START + valid_until


def test_ended_installation_is_acknowledged_although_a_failover_interrupted_its_admission():
    run = LinkRun(create_values(3, 600), max_age=20, radio=LOSSLESS)
    change_installation(run, valid_until=START + 5)
    while not (0 in run.summary.rates and run.summary.rates[0].stream_id):
        assert run.run_until(run.elapsed_seconds + 1).elapsed_seconds < 100
    run.start_collector(Epoch(3, 1))
    assert get_acknowledged_until(run.run_until(300)) == START + 5


def test_block_that_waited_for_the_rate_of_a_restarted_device_is_collected():
    run = LinkRun(create_values(6, 900), max_age=20, radio=LOSSLESS).run_until(300)
    boundary = run.grid.get_boundary(0, START + 340) - START
    run.run_until(boundary - 2).start_collector(Epoch(2, 1), is_rate_table_complete=False)
    run.run_until(boundary).field.devices[0].reboot(START + boundary + 5)
    assert (run.run_until(800).ages[:700, 0] >= 0).all()
    assert get_acknowledged_until(run) > START + 700
