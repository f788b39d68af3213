"""A copied, restored or reassigned flash file against a collector, in virtual time."""

import copy
import random
import shutil
from contextlib import ExitStack

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.devices.file_flash import Installation, open_flash
from rokstad.machine_clocks import derive_clock_id
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LinkSummary
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from tests.collector.test_acknowledged_range import change_installation
from tests.collector.test_devices import Rival
from tests.support.link import DEFAULT_RADIO, START, LinkRun, create_values

OWNER = Installation("s0 at address 0", "s0")
SHORT_PACKET_RADIO = replace(DEFAULT_RADIO, max_packet_bytes=20)


class FlashFiles:
    """A link whose device at address 0 runs from the file `original`."""

    def __init__(self, directory, stack, second_count=900, **options):
        self.run = LinkRun(create_values(3, second_count), max_age=20, **options)
        self._directory, self._stack, self._rng = directory, stack, random.Random(1)
        self.original = self.run.field.devices[0]
        self.original.flash = self.open_file("original")
        self.original.sensor = Sensor(provision_sensors(self.run.config)[0], self.original.flash)

    def copy_file(self, source, target):
        shutil.copy(self._directory / source, self._directory / target)

    def open_file(self, name, owner=OWNER):
        """Return the flash of a sensor that starts now, and gets link time at once."""
        second = self.run.field.second
        options = {"may_reassign": True, "start_us": (second - 1) * MICROSECONDS}
        opened = open_flash(self._directory / name, owner, self._rng, **options)
        flash = self._stack.enter_context(opened)
        flash.stamp_samples(derive_clock_id(), second, second)
        return flash

    def stop_original(self):
        self.original.reboot(START + 9999)


@pytest.fixture
def files(request, tmp_path, monkeypatch):
    monkeypatch.setattr("rokstad.devices.file_flash.sync_descriptor", lambda descriptor: None)
    with ExitStack() as stack:
        yield FlashFiles(tmp_path, stack, **getattr(request, "param", {}))


@pytest.mark.parametrize("files", [{"second_count": 2000}], indirect=True)
@pytest.mark.parametrize("copy_second", [0, 200])
def test_copy_beside_its_original_is_neither_stored_nor_acknowledged(files, copy_second):
    run = files.run.run_until(copy_second)
    files.copy_file("original", "copy")
    rival = Rival(run.run_until(200), flash=files.open_file("copy"))
    acknowledged_until = rival.sensor.settings.acknowledged_until
    # The copy answers only half of the claims, which follow the renewals.
    while run.run_until(run.elapsed_seconds + 100).collector.list_duplicate_addresses() != [0]:
        assert run.elapsed_seconds < 1600
    second = run.elapsed_seconds
    assert (run.ages[: second - 40, 0] >= 0).all()

    files.stop_original()
    run.run_until(second + 100)
    assert rival.sensor.settings.acknowledged_until == acknowledged_until
    files.copy_file("copy", "second-copy")
    rival = Rival(run, flash=files.open_file("second-copy"))
    assert run.run_until(second + 300).collector.list_duplicate_addresses() == [0]
    assert rival.sensor.settings.acknowledged_until == acknowledged_until


@pytest.mark.parametrize(("copy_second", "is_backlog_lost"), [(300, False), (100, True)])
def test_moved_or_restored_file_takes_over_with_its_backlog(files, copy_second, is_backlog_lost):
    run = files.run
    for second in (100, 200, 300):
        files.original.take_samples(run.run_until(second).field._probes, START + second)
        if second == 200:
            files.stop_original()
        if second == copy_second:
            files.copy_file("original", "copy")
    successor = Rival(run, offset=0.0, flash=files.open_file("copy"))
    assert (run.run_until(600).ages[300:560, 0] >= 0).all()
    assert bool(run.summary.lost) == is_backlog_lost == (run.ages[:300, 0] < 0).any()
    assert successor.sensor.settings.acknowledged_until > START + 500
    assert not run.collector.list_duplicate_addresses()


@pytest.mark.parametrize("backup_second", [102, 115, 250])
@pytest.mark.parametrize("is_moved", [False, True], ids=["new_flash", "moved_flash"])
def test_backup_from_any_stage_of_a_takeover_can_be_restored(files, backup_second, is_moved):
    run = files.run.run_until(100)
    files.stop_original()
    if is_moved:
        files.copy_file("original", "successor")
    Rival(run, offset=0.0, flash=files.open_file("successor"))
    run.run_until(backup_second)
    files.copy_file("successor", "backup")
    for second in (300, 600):
        files.copy_file("backup", f"restored-{second}")
        restored = Rival(run.run_until(second), 0.0, files.open_file(f"restored-{second}"))
        assert (run.run_until(second + 290).ages[second : second + 250, 0] >= 0).all()
        assert restored.sensor.settings.acknowledged_until > START + second + 200


def test_copy_of_an_unrelated_flash_does_not_take_over_stored_seconds(files):
    files.open_file("unrelated").append_symbols(START + 100, np.arange(100))
    run = files.run.run_until(200)
    files.stop_original()
    files.copy_file("unrelated", "copy")
    rival = Rival(run.run_until(230), flash=files.open_file("copy"))
    assert run.run_until(500).collector.list_duplicate_addresses() == [0]
    assert rival.sensor.settings.acknowledged_until is None


@pytest.mark.parametrize("owner", [OWNER, Installation("s0 elsewhere", "s0")])
def test_only_samples_of_another_address_are_recorded_as_inherited(files, owner):
    files.stop_original()
    run, former = files.run, files.open_file("former", owner)
    Sensor(provision_sensors(run.config)[0], former).record_samples(START, run.values[:200, 0])
    files.copy_file("former", "moved")
    Rival(run.run_until(200), offset=0.0, flash=files.open_file("moved"))
    change_installation(run, valid_from=START + 200)
    assert (run.run_until(300).ages[:260, 0] >= 0).all()

    # A restore removes every record, and the file is copied once more.
    files.copy_file("moved", "copy")
    Rival(run, offset=0.0, flash=files.open_file("copy"))
    run.summary, run.ages[:], run.blocks = LinkSummary(), -1, []
    run.start_collector(Epoch(9, 1))
    assert (run.run_until(500).ages[:260, 0] >= 0).all()


def test_own_start_is_kept_when_the_ring_overwrites_it():
    flash = create_memory_flash(random.Random(1), capacity=100)
    flash.append_symbols(0, np.arange(50))
    flash.fork_series(random.Random(2), b"", is_reassigned=False)
    for end in range(50, 300, 25):
        assert flash.find_own_start() == 50
        flash.append_symbols(end, np.arange(25))


@pytest.mark.parametrize("files", [{}, {"radio": SHORT_PACKET_RADIO}], indirect=True)
@pytest.mark.parametrize("has_failover", [False, True])
def test_copy_of_a_superseded_original_is_not_acknowledged(files, has_failover):
    run = files.run.run_until(100)
    files.original.take_samples(run.field._probes, START + 100)
    files.stop_original()
    files.copy_file("original", "copy")
    Rival(run, offset=0.0, flash=files.open_file("copy"))
    files.original.take_samples(run.run_until(300).field._probes, START + 300)
    files.copy_file("original", "touched")
    touched = Rival(run, offset=0.0, flash=files.open_file("touched"))
    if has_failover:
        run.start_collector(Epoch(2, 1))
    assert run.run_until(500).collector.list_duplicate_addresses() == [0]
    assert (touched.sensor.settings.acknowledged_until or START) <= START + 100


@pytest.mark.xfail(strict=True, reason="no mark shows a clone without another hardware id")
def test_undetected_copy_is_never_stored():
    run = LinkRun(create_values(3, 400), max_age=20).run_until(200)
    Rival(run, flash=Flash(copy.deepcopy(run.field.devices[0].flash.device)))
    assert (run.run_until(300).ages[:260, 0] >= 0).all()


NO_ORIGIN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K4: the origin does not fit the report"
)


@pytest.mark.parametrize("has_origin", [True, pytest.param(False, marks=NO_ORIGIN)])
def test_touched_original_is_not_acknowledged_whatever_its_firmware(files, monkeypatch, has_origin):
    if not has_origin:
        monkeypatch.setattr(Flash, "find_origin", lambda _: None)
    run = files.run.run_until(100)
    files.original.take_samples(run.field._probes, START + 100)
    files.stop_original()
    files.copy_file("original", "copy")
    Rival(run, offset=0.0, flash=files.open_file("copy"))
    files.original.take_samples(run.run_until(200).field._probes, START + 200)
    files.copy_file("original", "touched")
    touched = Rival(run, offset=0.0, flash=files.open_file("touched"))
    run.run_until(350)
    assert touched.sensor.settings.acknowledged_until <= START + 100


@pytest.mark.parametrize("is_touched", [False, True])
def test_original_is_not_acknowledged_samples_that_its_copy_reported_as_lost(files, is_touched):
    run = files.run.run_until(100)
    files.original.take_samples(run.field._probes, START + 100)
    files.stop_original()
    files.copy_file("original", "copy")
    # The original stops before the copy's first sample, so their samples do not overlap.
    files.original.take_samples(run.run_until(139).field._probes, START + 140)
    files.original._sampled_until = run.field._probes.end
    run.run_until(150)
    Rival(run, offset=0.0, flash=files.open_file("copy"))
    run.run_until(250)
    files.copy_file("original", "touched")
    flash = files.open_file("touched") if is_touched else files.original.flash
    original = Rival(run, offset=0.0, flash=flash)
    run.run_until(400)
    acknowledged_count = min(original.sensor.settings.acknowledged_until - START, 140)
    assert (run.ages[:acknowledged_count, 0] >= 0).all()
