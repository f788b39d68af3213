"""A gateway passes a link's fixed starts to the collectors that follow a restore."""

import numpy as np
from msgspec.structs import replace

from rokstad.collector.undone_starts import UNDONE_STARTS_KEY, get_undone_start
from rokstad.protocol.rates import Epoch
from tests.support.link import LinkRun


def test_start_that_the_inventory_lacks_is_replicated_and_outlasts_the_gateway():
    run = LinkRun(np.zeros((60, 2)))
    restored = run.config
    first, second = restored.sensors
    run.config = replace(restored, sensors=(first, replace(second, valid_from=run.start + 5)))
    run.start_collector(Epoch(2, 1))
    grants = run.run_until(10).collector.get_open_grants()
    assert UNDONE_STARTS_KEY not in run.summary.states

    run.config = restored
    # This collector ends before it has replicated a record.
    run.start_collector(Epoch(3, 1), open_grants=grants)
    run.start_collector(Epoch(4, 1), open_grants=run.collector.get_open_grants())
    run.run_until(20).start_collector(Epoch(5, 1), open_grants=None)
    run.run_until(30)
    assert get_undone_start(run.summary, second) == run.start + 5
    assert get_undone_start(run.summary, replace(second, sensor_id="other")) is None
