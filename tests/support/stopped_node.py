"""A node's directory whose configuration and store a test writes directly."""

import shutil
import time
import zlib
from contextlib import closing

from msgspec.structs import replace

from rokstad.admin.backup import create_backup, restore_backup
from rokstad.configuration.encoding import encode_compressed
from rokstad.configuration.incarnations import Recovery, create_first_generation
from rokstad.configuration.lineage import advance_generation
from rokstad.configuration.local_copy import DiskState
from rokstad.configuration.model import Incarnation
from rokstad.configuration.sensor_changes import add_sensors
from rokstad.context.settings import load_settings
from rokstad.node.control.configuration_store import NodeConfigurationStore
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart
from rokstad.storage.identities import list_identities
from rokstad.storage.store import Store
from tests.support.storage import LINK, START, create_block, generate_symbols, run_maintenance


def create_sensor(sensor_id):
    return SensorInfo(sensor_id, "dam", LINK, "strain")


def generate_series(sensor_id):
    """Return the true symbols of a sensor from `START`."""
    return generate_symbols(1, 20_000, zlib.crc32(sensor_id.encode()))[0]


class StoppedNode:
    """Without `has_identities`, it writes its store as an earlier release did."""

    def __init__(self, directory, *, has_identities=True):
        self.directory, self.data_directory = directory, directory / "data"
        self.has_identities = has_identities
        self.files = NodeConfigurationStore(load_settings(directory))
        self.edit_configuration(lambda configuration: configuration)

    def open_store(self):
        return closing(Store(self.data_directory / "store"))

    def list_sensors(self):
        return self.files.load_configuration().links[LINK]

    def begin_incarnation(self):
        """Do what a restored node does at its start, if it is the only one."""
        base, now_ns = self.files.load_configuration(), time.time_ns()
        first = create_first_generation(base, Incarnation(now_ns // 1000, 1), Recovery(), now_ns)
        self.files.save_configuration(first)
        self.files.save_disk_state(DiskState.MEMBER)

    def edit_configuration(self, edit):
        if self.files.read_disk_state() is DiskState.RESTORED:
            self.begin_incarnation()
        edited = edit(self.files.load_configuration())
        digest = self.files.save_inventory(encode_compressed(edited.links))
        edited = advance_generation(edited, time.time_ns())
        self.files.save_configuration(replace(edited, inventory_digest=digest))

    def add_sensors(self, *sensor_ids):
        for sensor in map(create_sensor, sensor_ids):
            self.edit_configuration(lambda base, sensor=sensor: add_sensors(base, [sensor]))

    def write_readings(self, store, start, end):
        sensors = self.list_sensors()
        if self.has_identities:
            store.identities.extend_link(LINK, list_identities(sensors))
        for sensor in sensors:
            symbols = generate_series(sensor.sensor_id)[start:end]
            block = create_block(sensor.address, START + start, symbols)
            store.write({LINK: [SeriesStart(sensor.address, block.start), block]})

    def collect_readings(self, start, end, *, is_sealed=False):
        with self.open_store() as store:
            self.write_readings(store, start, end)
            if is_sealed:
                run_maintenance(store, sensors=self.list_sensors())

    def count_readings(self):
        """Assert that each sensor has only its own readings, and return their numbers."""
        counts = {}
        with self.open_store() as store:
            for sensor in self.list_sensors():
                ranges = store.get_summary(LINK).covered.get(sensor.address, [])
                for start, end in ranges:
                    expected = generate_series(sensor.sensor_id)[start - START : end - START]
                    assert (
                        store.read_ranges(LINK, [(sensor.address, start, end)]) == expected
                    ).all()
                counts[sensor.sensor_id] = sum(end - start for start, end in ranges)
        return counts

    def erase_disk(self):
        shutil.rmtree(self.data_directory)

    def create_backup(self, directory, report_progress=lambda _: None):
        return create_backup(self.directory, directory, report_progress, verify=True).damage

    def restore_backup(self, directory, **options):
        return restore_backup(directory, self.directory, lambda _: None, **options).damage
