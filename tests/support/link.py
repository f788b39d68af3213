"""One link's sensors, radio and collector in virtual time, with the promises checked each tick."""

from collections import Counter

import numpy as np
from scipy.signal import lfilter

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_values
from rokstad.collector.link import LinkCollector
from rokstad.formats.scenario import RadioSettings
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol.beacon import RateCommand, decode_beacon
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.ranges import find_gaps
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, Envelope, LinkSummary, Stream
from rokstad.protocol.schedule import Airtime, BlockGrid
from rokstad.protocol.streams import MIN_BRANCH_ID
from rokstad.series.branches import record_local_streams
from rokstad.simulation.field import LinkField
from rokstad.storage.summary import merge_records

START = 1_798_761_600
LINK = "link"
EPOCH = Epoch(1, 0xC0FFEE)
DEFAULT_RADIO = RadioSettings()


def create_config(sensor_count, radio=DEFAULT_RADIO, max_age=60, **sensor_fields):
    sensors = tuple(
        SensorInfo(f"s{address}", "dam", LINK, "strain", address=address, **sensor_fields)
        for address in range(sensor_count)
    )
    return LinkConfig(LINK, sensors, bytes(range(32)), radio.budget, max_age)


def create_values(sensor_count, row_count, seed=1):
    """Return [seconds, sensors]: two shared factors, a level per sensor, and noise."""
    rng = np.random.default_rng(seed)
    factors = lfilter([1], [1, -0.9], rng.normal(0, 0.6, (row_count, 2)), axis=0)
    loadings = rng.uniform((0.5, -1), (1.5, 1), (sensor_count, 2))
    noise = rng.normal(0, 0.04, (row_count, sensor_count))
    return factors @ loadings.T + rng.uniform(-200, 200, sensor_count) + noise


def assert_within_bound(actual, expected):
    np.testing.assert_allclose(actual, expected, rtol=0, atol=0.05, equal_nan=True)


class LinkRun:
    """Fails on a wrong or repeated reading, a broken radio rule, or an early ack or rate command.

    `transform_arrivals` edits each second's uplink. Records wait while `is_replicating` is false.
    """

    def __init__(
        self, values, *, radio=DEFAULT_RADIO, events=(), max_age=60, start=START, epoch=EPOCH,
        seed=1, sensor_fields=None, **field_options,
    ):  # fmt: skip
        self.values, self.start = values, start
        self.config = create_config(values.shape[1], radio, max_age, **sensor_fields or {})
        self.grid, self.airtime = BlockGrid.from_config(self.config), Airtime(radio.budget)
        self.field = LinkField(
            self.config, radio=radio, events=events, seed=seed, start=start,
            chunks=iter([values]), **field_options,
        )  # fmt: skip
        self.summary, self.is_replicating = LinkSummary(), True
        self.ages = np.full(values.shape, -1)
        self.packets, self.acknowledgements, self.blocks = [], [], []
        self.byte_counts, self.beacons, self.envelopes = Counter(), [], []
        # The blocks of devices that supply no series.
        self.branch_blocks = []
        self.transform_arrivals = list
        self._unconfirmed = []
        self.start_collector(epoch)

    @property
    def elapsed_seconds(self):
        return self.field.second - self.start

    @property
    def counters(self):
        return Counter(self.collector.get_status().counters)

    def start_collector(self, epoch, *, is_rate_table_complete=True, open_grants=None):
        neighbourhood = Neighbourhood({LINK: self.config.sensors}, self.config.max_age)
        neighbourhood.load_history(LINK, self.blocks)
        self.epoch, self.neighbourhood = epoch, neighbourhood
        self.collector = LinkCollector(
            self.config, epoch=epoch, summary=self.summary, neighbourhood=neighbourhood,
            is_rate_table_complete=is_rate_table_complete, second=self.field.second,
            open_grants=open_grants,
        )  # fmt: skip

    def run_until(self, elapsed_seconds):
        while self.elapsed_seconds < elapsed_seconds:
            self._run_second()
        return self

    def run_to_completion(self, timeout_seconds=1500):
        """Run until all is acknowledged, and check that each reading is verified or lost."""
        while not self.field.is_finished:
            assert self.elapsed_seconds < len(self.values) + timeout_seconds, (
                f"{(self.ages < 0).sum()} readings are unverified: {self.counters}"
            )
            self._run_second()
        is_covered = self.ages >= 0
        for address, ranges in self.summary.lost.items():
            for start, end in ranges:
                assert end < self.start + len(self.values) - self._get_ring_seconds()
                is_covered[start - self.start : end - self.start, address] = True
        assert is_covered.all()
        return self

    def get_bits_per_reading(self, start, end):
        byte_count = sum(self.byte_counts[second] for second in range(start, end))
        return 8 * byte_count / self.values[start:end].size

    def get_sensor_rates(self):
        return [device.sensor.settings.rate for device in self.field.devices]

    def _get_ring_seconds(self):
        return self.field.devices[0].flash.capacity - 1

    def _run_second(self):
        arrivals = self.transform_arrivals(self.field.run_second())
        self._check_log(self.field.drain_log())
        step = self.collector.advance(self.field.second, arrivals)
        for beacon in step.beacons:
            self._check_commands(beacon.payload)
            assert self.field.transmit_beacon(beacon)
        for record in step.records:
            if isinstance(record, Block) and record.stream_id >= MIN_BRANCH_ID:
                self.branch_blocks.append(record)
            elif isinstance(record, Block):
                self._check_block(record)
            elif isinstance(record, Envelope):
                self._check_envelope(record)
        self._unconfirmed += step.records
        if self.is_replicating and self._unconfirmed:
            records = [each for each in self._unconfirmed if type(each) is not Stream]
            merge_records(self.summary, records)
            merge_records(
                self.summary, branches := record_local_streams(self.summary, self._unconfirmed)
            )
            self.collector.confirm_records([*records, *branches])
            self._unconfirmed = []

    def _check_log(self, log):
        self.packets += log.packets
        self.acknowledgements += log.acknowledgements
        for index, (time_us, _, payload) in enumerate(log.packets):
            if index in log.contention_indices:
                continue
            second = time_us // MICROSECONDS - self.start
            self.byte_counts[second] += len(payload) + self.config.budget.packet_overhead_bytes
            assert self.byte_counts[second] <= self.config.budget.bytes_per_second
        assert not self.field.radio.violations
        for address, start, end, _ in log.acknowledgements:
            assert not find_gaps(self.summary.covered.get(address, []), start, end)

    def _check_commands(self, payload):
        key = self.config.derive_beacon_key()
        scheduler = self.collector.scheduler
        beacon = decode_beacon(
            payload, key, self.grid.rotation, self.field.second + 1, scheduler.session
        )
        self.beacons += [beacon] * (not beacon.copy_index)
        for item in beacon.announcements:
            if isinstance(item, RateCommand):
                record = self.summary.rates[item.address]
                assert record.pending == item.apply_to(record.active)

    def _check_envelope(self, envelope):
        samples = self.values[envelope.start - self.start : envelope.end - self.start]
        samples = samples[:, envelope.stream_id]
        actual = reconstruct_values(np.array([envelope.last, envelope.minimum, envelope.maximum]))
        assert_within_bound(actual[0], samples[envelope.last_second - envelope.start])
        if envelope.is_complete:
            assert len(samples) == envelope.end - envelope.start
            assert np.isnan(samples[envelope.last_second + 1 - envelope.start :]).all()
            assert_within_bound(actual[1:], [np.nanmin(samples), np.nanmax(samples)])
        self.envelopes.append(envelope)

    def _check_block(self, block):
        rows = slice(block.start - self.start, block.end - self.start)
        actual = reconstruct_values(unpack_symbols([block.payload]))
        assert_within_bound(actual, self.values[rows, block.stream_id])
        assert (self.ages[rows, block.stream_id] < 0).all()
        self.ages[rows, block.stream_id] = self.field.second - np.arange(block.start, block.end)
        self.blocks.append(block)
