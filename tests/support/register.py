"""One sensor's installations, their collection, and a consumer of its stream."""

import numpy as np

from rokstad.collector.coverage import Series
from rokstad.configuration import sensor_changes
from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_commands import EndInstallations
from rokstad.delivery.cursor import Cursor, decode_cursor, encode_cursor
from rokstad.delivery.selection import Selection, select_device
from rokstad.delivery.stream import OrderedStream
from rokstad.protocol.records import StateRecord
from rokstad.series.corrections import Inclusion, include_readings, report_installation
from rokstad.series.seals import compute_seals
from rokstad.storage.summary import HORIZON_KEY, encode_horizon, get_horizon
from tests.support.configurations import build_configuration
from tests.support.delivery import DeliveryHarness

SENSOR_ID, LINKS = "0/0", ("link-0", "link-1")
AUTHOR = Author("admin", 1)


def get_values(rows):
    return {row[1]: round(row[2]) for row in rows if row[3] == "ok"}


class Register:
    """A read seals what is pending, unless it is one without a read quorum."""

    def __init__(self):
        self.configuration = build_configuration(3, link_count=2)
        self.harness = DeliveryHarness(sum(self.configuration.links.values(), ()))
        self.streamed, self.changed = [], []
        self.cursor = encode_cursor(Cursor(Selection((SENSOR_ID,))))

    @property
    def chain(self):
        return sensor_changes.index_installations(self.configuration, [SENSOR_ID])[SENSOR_ID]

    def set_configuration(self, configuration):
        self.configuration = configuration
        self.harness.set_inventory(configuration.links, configuration.register_revision)

    def end_installation(self, second, action="replaced", link=LINKS[0], **options):
        fields = SensorFields(link=link)
        command = EndInstallations(action, (SENSOR_ID,), second, AUTHOR, fields, **options)
        self.set_configuration(command.apply_to(self.configuration))

    def compute_seals(self, links=LINKS, **options):
        inventory, summaries = self.configuration.links, self.harness.summaries
        return [
            s for link in links for s in compute_seals(inventory[link], summaries[link], **options)
        ]

    def seal_installations(self, links=LINKS, **options):
        if seals := self.compute_seals(links, **options):
            self.set_configuration(sensor_changes.apply_seals(self.configuration, seals, AUTHOR))

    def abandon_backlogs(self, now):
        """Follow the advice of the alarm `backlog_wait`."""
        waiting = [each for each in self.chain if self.harness.get_series(each).has_backlog(now)]
        self.set_configuration(sensor_changes.abandon_backlogs(self.configuration, waiting, AUTHOR))

    def report_installations(self):
        return [report_installation(self.harness.get_series(each)) for each in self.chain]

    def list_excluded(self, index):
        self.seal_installations()
        return self.report_installations()[index].excluded

    def include_readings(self, index, start=None, end=None):
        self.seal_installations()
        inclusion = Inclusion(self.chain[index].link, self.chain[index].address, start, end)
        reports = self.report_installations()
        self.set_configuration(include_readings(self.configuration, reports, inclusion, AUTHOR))

    def expire_readings(self, horizon, links=LINKS):
        for link in links:
            record = StateRecord(HORIZON_KEY, (1, 1), encode_horizon(horizon))
            self.harness.commit_records(link, record)

    def collect_samples(self, sensor, first, start, end, symbol=10):
        """Store what a collector takes of `[start, end)` from a device that began at `first`."""
        summary = self.harness.summaries[sensor.link]
        series = Series(sensor, summary, ())
        series.set_horizon(get_horizon(summary))
        records = series.record_bounds(sensor.address, first, first)
        records += series.record_symbols(sensor.address, start, np.full(end - start, symbol))
        self.harness.commit_records(sensor.link, *records)

    def read_stream(self, *, has_read_quorum=True):
        """Resume the consumer's stream, and return all its rows so far."""
        if has_read_quorum:
            self.seal_installations()
        stream = OrderedStream(decode_cursor(self.cursor), self.harness.catalog)
        self.changed += stream.build_checkpoint().changed
        self.streamed += self.harness.drain_stream(stream, has_read_quorum=has_read_quorum)
        self.cursor = stream.build_checkpoint().cursor
        return self.streamed

    def read_new_stream(self, links=(), *, has_read_quorum=True):
        if has_read_quorum:
            self.seal_installations()
        stream = OrderedStream(Cursor(Selection((SENSOR_ID,), links)), self.harness.catalog)
        return self.harness.drain_stream(stream, has_read_quorum=has_read_quorum)

    def read_query(self):
        self.seal_installations()
        return self.harness.read_rows(sensors=self.chain)

    def read_device(self, index):
        self.seal_installations()
        sensor = self.chain[index]
        return self.harness.read_rows(sensors=select_device([sensor], sensor.address))
