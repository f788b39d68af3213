"""A device that returns with an older rate version, also around a failover."""

import pytest
from msgspec.structs import replace

from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.rates import INITIAL_RATE
from rokstad.protocol.reports import create_rate_report
from rokstad.storage.summary import merge_records
from tests.collector.test_rate_versions import NEXT_EPOCH, get_stable_address, propose_rate
from tests.support.link import LinkRun, create_values

RESETS = {
    "restart": lambda table, address: table.bind_stream(address, 7, 0),
    "snapshot": lambda table, address: table.adopt_report(
        address, create_rate_report(INITIAL_RATE)
    ),
}


@pytest.fixture
def run():
    return LinkRun(create_values(8, 1000), radio=RadioSettings(loss=0.0)).run_until(400)


@pytest.mark.parametrize("cause", RESETS)
def test_published_version_never_reverts(run, cause):
    address = get_stable_address(run)
    expected = run.collector.get_sensor_statuses()[address].rate_version
    for _ in range(2):
        records = [RESETS[cause](run.collector.rate_controller.table, address)]
        merge_records(run.summary, filter(None, records))
        run.collector.confirm_records(list(filter(None, records)))
        assert run.collector.get_sensor_statuses()[address].rate_version == expected
        run.start_collector(replace(run.epoch, number=run.epoch.number + 1))
        assert run.collector.get_sensor_statuses()[address].rate_version == expected


def change_rate(run, address):
    """Give the sensor another tag length. Return the record from before its confirmation."""
    coding = run.get_sensor_rates()[address].coding
    rate = propose_rate(run, address, replace(coding, tag_bits=coding.tag_bits + 4))
    record = run.run_until(run.elapsed_seconds + 1).summary.rates[address]
    assert run.run_until(run.elapsed_seconds + 130).summary.rates[address].active == rate
    return record


@pytest.mark.parametrize("change_count", [1, 2])
@pytest.mark.parametrize("is_confirmation_lost", [False, True])
def test_older_version_after_a_failover_gives_no_wrong_reading(
    run, monkeypatch, change_count, is_confirmation_lost
):
    monkeypatch.setattr(run.collector.rate_controller, "review_rates", lambda *_, **__: None)
    address = get_stable_address(run)
    sensor = run.field.devices[address].sensor
    old_rate = sensor.settings.rate
    records = [change_rate(run, address) for _ in range(change_count)]
    if is_confirmation_lost:
        run.summary.rates[address] = records[-1]
    run.start_collector(NEXT_EPOCH)
    sensor.settings = replace(sensor.settings, rate=old_rate)
    # The run compares every reading with its sample.
    record = run.run_to_completion().summary.rates[address]
    assert sensor.settings.rate.version in [
        each.version for each in (record.active, record.pending) if each
    ]
