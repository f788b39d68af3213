"""The scheduler alone, against sensors whose every answer decodes."""

from collections import Counter
from itertools import groupby

import numpy as np
import pytest

from rokstad.collector import events
from rokstad.collector.coverage import load_series
from rokstad.collector.scheduler import TRANSITIONS, Scheduler, State
from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.grants import Grant, GrantKind, Terms
from rokstad.protocol.rates import Session
from rokstad.protocol.records import LinkSummary
from rokstad.protocol.reports import Reading
from tests.support.link import EPOCH, create_config

SENSOR_COUNT = 200


class Bench:
    """Plays the receiver and the rate controller. `sizes` has each sensor's bytes per block."""

    def __init__(self, backlog_seconds=0, **radio):
        config = create_config(SENSOR_COUNT, RadioSettings(**radio))
        summary = LinkSummary(series_starts=dict.fromkeys(range(SENSOR_COUNT), -backlog_seconds))
        self.series = load_series(config.sensors, summary, {})
        self.sizes, self.second = [14] * SENSOR_COUNT, 0
        self.is_answering = lambda address: True
        self.states, self.blocks, self.beacons = [], [], []
        self.scheduler = Scheduler(
            config, Session(EPOCH, 0, SENSOR_COUNT), self.series, self, lambda *_: 0,
            slots=(0, False), window_seconds=10**6, second=0,
        )  # fmt: skip
        for address in range(SENSOR_COUNT):
            self.scheduler.handle_event(events.RateUpdated(address, None, True))

    def plan_grant(self, block, progress, context):
        span = (block.end - block.start) // 56
        terms = Terms(GrantKind.MESSAGE, span, 32)
        return Grant(block.address, block.end, terms, 5 + span * (self.sizes[block.address] - 5))

    def allows_long_blocks(self, address):
        return True

    def get_report_tag_bits(self):
        return 32

    def run_until(self, end):
        scheduler = self.scheduler
        while self.second < end:
            for slot, copy_count in scheduler.list_slots(self.second):
                is_answered = self.is_answering(slot.address)
                if scheduler.record_slot(slot, copy_count, is_answered=is_answered) and is_answered:
                    self._answer_slot(slot)
            self.second += 1
            self.beacons += filter(None, [scheduler.plan_frame()])
            self.states.append(scheduler.state)
        return self

    def _answer_slot(self, slot):
        address, block, handle_event = slot.address, slot.block, self.scheduler.handle_event
        if block and not slot.grant and slot.size < self.sizes[address]:
            handle_event(events.BlockIncomplete(block, None))
        elif block:
            symbols = np.zeros(block.end - block.start, np.int64)
            self.series[address].confirm_range(block.start, block.end)
            self.blocks.append((self.second + 1, block))
            handle_event(events.BlockDecoded(block, symbols, 1, None, 0, events.Transfer(), None))
            handle_event(events.SizeEstimated(address, 5, self.sizes[address] - 5))
        elif slot.grant:
            handle_event(events.ReportVerified(address, Reading(self.second, 0)))

    def list_delays(self, start, addresses=range(SENSOR_COUNT)):
        return [
            at - each.end for at, each in self.blocks if at > start and each.address in addresses
        ]


def count_bytes(blocks, size):
    return sum(size * (block.end - block.start) // 56 for block in blocks)


def test_outage_passes_through_every_state_and_returns_to_slots():
    bench = Bench(packet_overhead_bytes=8).run_until(200)
    bench.is_answering = lambda address: not 200 <= bench.second < 500
    states = [state for state, _ in groupby(bench.run_until(1000).states)]
    assert [state.name for state in states[-5:]] == [
        "SLOTTED", "SILENT", "ROLL_CALL", "POLLED", "SLOTTED",
    ]  # fmt: skip
    assert set(TRANSITIONS) == set(State) and max(bench.list_delays(900)) == 0


def test_backlog_advances_along_one_frontier_in_long_staggered_blocks():
    blocks = [block for second, block in Bench(5000).run_until(400).blocks if second > 100]
    ends = np.array([block.end for block in blocks])
    assert (np.maximum.accumulate(ends) - ends).max() <= 56
    assert {block.end - block.start for block in blocks} == {4 * 56}
    assert max(Counter(ends.tolist()).values()) <= 4


def test_throughput_stays_at_capacity_under_overload():
    bench = Bench().run_until(200)
    bench.sizes = [100] * SENSOR_COUNT
    blocks = [block for second, block in bench.run_until(900).blocks if second > 300]
    assert bench.scheduler.state is State.POLLED
    assert count_bytes(blocks, 100) >= 0.78 * 250 * 600


def test_excessive_sensors_get_only_what_the_others_leave():
    bench = Bench(backlog_seconds=0).run_until(200)
    for address in range(20):
        bench.series[address].start, bench.sizes[address] = -20_000, 100
    blocks = [each for at, each in bench.run_until(900).blocks if at > 300 and each.address < 20]
    assert np.percentile(bench.list_delays(200, range(20, SENSOR_COUNT)), 99) <= 4
    assert count_bytes(blocks, 100) >= 0.4 * 250 * 600


@pytest.mark.parametrize(("loss", "expected_counts"), [(0.0, {1}), (0.3, {2, 3}), (0.6, {3, 4, 5})])
def test_beacon_is_repeated_as_often_as_the_loss_repays(loss, expected_counts):
    bench, rng = Bench(20_000), np.random.default_rng(1)

    def is_answering(address):
        return rng.random() > loss and rng.random() > loss ** bench.beacons[-1].copy_count

    bench.is_answering = is_answering
    assert {beacon.copy_count for beacon in bench.run_until(900).beacons[-30:]} <= expected_counts
    assert bench.scheduler.roster.loss == pytest.approx(loss, abs=0.08)
    assert len(bench.scheduler.roster.absences) <= 2


def test_absent_sensors_are_only_called():
    bench = Bench()
    bench.is_answering = lambda address: address >= 150
    beacons = [beacon for beacon in bench.run_until(900).beacons if beacon.second > 600]
    assert not any(beacon.grants for beacon in beacons)
    call_count = sum(end - start for beacon in beacons for start, end in beacon.roll_call)
    assert 3 * 150 <= call_count <= 6 * 150
