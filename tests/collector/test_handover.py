"""A collector that takes over at once leaves the airtime that its predecessor has granted."""

import pytest

from rokstad.formats.scenario import RadioOutage, RadioSettings
from rokstad.protocol.rates import Epoch
from tests.support.link import LINK, LinkRun, create_values

RADIO = RadioSettings(loss=0.0)


@pytest.mark.parametrize("second", range(330, 336))
def test_successor_waits_for_the_end_of_a_long_frame(second):
    events = [RadioOutage(LINK, 100, 200)]
    run = LinkRun(create_values(100, 400), radio=RADIO, events=events, max_age=20)
    run.run_until(second).start_collector(Epoch(2, 1))
    assert not run.run_until(360).field.radio.counters["collisions"]


def test_successor_avoids_a_lease_that_is_no_longer_renewed():
    run = LinkRun(create_values(100, 500), radio=RADIO, max_age=20).run_until(400)
    assert run.collector.scheduler.is_leasing
    run.collector.scheduler._should_lease = lambda: False
    while run.collector.scheduler.is_leasing:
        run.run_until(run.elapsed_seconds + 1)
    run.start_collector(Epoch(2, 1))
    assert not run.run_until(460).field.radio.counters["collisions"]


def test_successor_that_replays_old_ticks_grants_no_leased_cell():
    run = LinkRun(create_values(100, 500), radio=RadioSettings(loss=0.0), max_age=20).run_until(400)
    first_second, ticks = run.field.second, []

    def record_tick(arrivals):
        ticks.append((run.field.second, arrivals))
        return arrivals

    run.is_replicating, run.transform_arrivals = False, record_tick
    assert run.run_until(460).collector.scheduler.is_leasing
    run.is_replicating, run.transform_arrivals, run._unconfirmed = True, list, []
    run.blocks = [block for block in run.blocks if block.end <= first_second]
    run.ages[:] = -1
    current_second, run.field.second = run.field.second, first_second
    run.start_collector(Epoch(2, 1))
    run.field.second = current_second
    for second, arrivals in ticks:
        run._unconfirmed += run.collector.advance(second, arrivals, can_transmit=False).records
    expected = run.field.radio.counters["collisions"]
    assert run.run_until(480).field.radio.counters["collisions"] == expected
