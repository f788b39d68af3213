"""A collector grants no airtime that it cannot prove to be free."""

import copy

import pytest
from msgspec.structs import replace

from rokstad.collector.link import MEMORY_KEY
from rokstad.formats.scenario import RadioOutage, RadioSettings
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import UNVERIFIED_RATES_KEY, StateRecord
from tests.support.link import LINK, START, LinkRun, create_values

RADIO = RadioSettings(loss=0.0)


def create_rolled_back_run():
    """Return a run under a lease. Its stored rates are older, and have other sensors' cells."""
    run = LinkRun(create_values(60, 700), radio=RADIO, max_age=20).run_until(300)
    assert run.collector.scheduler.is_leasing
    rates = copy.copy(run.summary.rates)
    for address, record in rates.items():
        active = replace(record.active, coding=None, grant=None)
        if other := rates.get(address + 2 * run.grid.block_length):
            active = other.active
        run.summary.rates[address] = replace(record, revision=(1, 0), active=active, pending=None)
    return run


@pytest.mark.parametrize("evidence", ["replicas", "gateway", "restore"])
def test_rolled_back_table_causes_no_collision_even_with_an_absent_sensor(evidence):
    run = create_rolled_back_run()
    grants = run.collector.get_open_grants() if evidence == "gateway" else None
    if evidence == "restore":
        run.summary.states[UNVERIFIED_RATES_KEY] = StateRecord(UNVERIFIED_RATES_KEY, (1, 0), b"")
    for address in range(30, 40):
        run.field.devices[address].reboot(START + 520)
    is_complete = evidence != "replicas"
    run.start_collector(Epoch(2, 1), is_rate_table_complete=is_complete, open_grants=grants)
    grants = run.run_until(380).collector.get_open_grants()
    run.start_collector(Epoch(3, 1), is_rate_table_complete=is_complete, open_grants=grants)
    assert run.run_until(515).collector.scheduler.is_leasing
    assert not run.run_to_completion().field.radio.counters["collisions"]


def test_recurring_identity_requests_do_not_displace_the_renewal_of_other_sensors():
    run = LinkRun(create_values(6, 300), radio=RADIO, max_age=20).run_until(200)
    run.start_collector(Epoch(2, 1))
    for second in range(201, 280):
        run.collector.scheduler.request_identity(0)
        run.run_until(second)
    assert len({each[0] for each in run.acknowledgements if each[2] > START + 200}) == 6


def test_collector_of_a_restarted_gateway_avoids_a_lease_that_has_no_record():
    run = LinkRun(create_values(100, 400), radio=RADIO, max_age=20).run_until(10)
    memory = run.summary.states[MEMORY_KEY]
    assert run.run_until(300).collector.scheduler.is_leasing
    run.summary.states[MEMORY_KEY] = memory
    run.start_collector(Epoch(2, 1), open_grants=None)
    assert not run.run_until(340).field.radio.counters["collisions"]


def test_collector_of_a_restarted_gateway_avoids_a_frame_that_has_no_record():
    events = [RadioOutage(LINK, 100, 200)]
    run = LinkRun(create_values(100, 400), radio=RADIO, events=events, max_age=20).run_until(3)
    memory = run.summary.states[MEMORY_KEY]
    run.run_until(330).summary.states[MEMORY_KEY] = memory
    run.start_collector(Epoch(2, 1), open_grants=None)
    assert not run.run_until(350).field.radio.counters["collisions"]
