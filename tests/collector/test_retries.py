"""A block's retries take few round trips, whatever made its first packet fail."""

from itertools import pairwise

import numpy as np

from rokstad.formats.scenario import RadioOutage, RadioSettings
from rokstad.protocol.grants import BLOCK_KINDS, GrantKind
from rokstad.protocol.rates import Epoch
from rokstad.protocol.schedule import BlockGrid
from rokstad.sensor.admission import State
from tests.support.link import LINK, START, LinkRun, create_config, create_values

SENSOR_COUNT = 80
# The end of the block in which sensor 0 departs from its neighbours.
END = BlockGrid.from_config(create_config(SENSOR_COUNT)).get_boundary(0, START + 600) - START


def run_until_failure(events=()):
    """Return a settled link that has just received the syndrome that ends at END."""
    values = create_values(SENSOR_COUNT, 700)
    values[END - 30 : END - 26, 0] += 30
    run = LinkRun(values, radio=RadioSettings(loss=0.0), events=events).run_until(END)
    assert run.ages[END - 1, 0] < 0
    return run


def list_granted_kinds(run, first_second):
    return [
        grant.terms.kind
        for beacon in run.beacons
        for grant in beacon.grants
        if beacon.second >= START + first_second
        and grant.terms.kind in BLOCK_KINDS
        and (grant.address, grant.end) == (0, START + END)
    ]


def test_an_overdue_block_gets_one_increment_before_its_message():
    run = run_until_failure([RadioOutage(LINK, END, 9)]).run_until(END + 30)
    assert list_granted_kinds(run, END + 9) == [GrantKind.INCREMENT, GrantKind.CONTINUATION]


def test_a_new_owner_requests_an_overdue_block_as_a_message():
    run = run_until_failure([RadioOutage(LINK, END, 9)]).run_until(END + 9)
    run.start_collector(Epoch(2, 1), open_grants=run.collector.get_open_grants())
    run.run_until(END + 30)
    assert list_granted_kinds(run, END + 10) == [GrantKind.CONTINUATION]
    assert run.ages[END - 1, 0] > 0


def test_a_device_that_ignores_increments_for_lack_of_an_admission_is_called():
    run = run_until_failure()
    admission = run.field.devices[0].sensor.admission
    admission.state, admission.confirmed_second = State.UNREPORTED, None
    assert run.run_until(END + 25).ages[END - 1, 0] > 0


def test_beacons_follow_each_other_without_a_pause_during_a_burst():
    # The first outage starts a backlog, whose frames are longer than a beacon period.
    events = [RadioOutage(LINK, 200, 100), RadioOutage(LINK, 340, 18)]
    run = LinkRun(create_values(300, 400), events=events).run_until(360)
    seconds = np.array([beacon.second - START for beacon in run.beacons])
    intervals = {start: end - start for start, end in pairwise(seconds)}
    assert min(intervals[each] for each in intervals if 325 <= each < 336) > 2
    assert {intervals[each] for each in intervals if 346 <= each < 356} == {2}
