"""Recordings and live input."""

import math
import os
import socket
import subprocess

import numpy as np
import pytest

from rokstad.devices.device_files import write_device_files
from rokstad.devices.sample_input import LiveInput, open_sample_input
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import LinkConfig
from tests.support.cluster import ROKSTAD


class Pipe:
    """Live input under a virtual clock."""

    def __init__(self, reader, writer):
        self.now_us, self.writer = 0, writer
        self.input = LiveInput(reader, lambda: self.now_us, refuses_recordings=True)

    def run_seconds(self, seconds):
        for _ in range(round(10 * seconds)):
            self.input.poll_lines()
            self.now_us += 100_000

    def read_samples(self, seconds):
        samples = [self.input.read_sample(each * 10**6, each * 10**6) for each in seconds]
        return [sample and sample.value for sample in samples]


@pytest.fixture
def pipe():
    reader, writer = os.pipe()
    with os.fdopen(reader), os.fdopen(writer, "wb", buffering=0) as file:
        yield Pipe(reader, file)


def test_each_line_of_a_regular_file_is_one_sample(tmp_path):
    (tmp_path / "input").write_bytes(b"\xef\xbb\xbf1.5\r\n\nERR\xff\nNAN\n-2e3")
    with (tmp_path / "input").open() as file:
        sample_input = open_sample_input(file.fileno(), lambda: 0, refuses_recordings=True)
        read_sample = sample_input.read_sample
        samples = [sample.value for sample in iter(lambda: read_sample(0, 0), None)]
    np.testing.assert_array_equal(samples, [1.5, np.nan, np.nan, np.nan, -2000])


def test_live_lines_keep_their_time_however_late_they_are_read(pipe):
    pipe.writer.write(b"-1\n" * 25)
    pipe.run_seconds(0.5)
    for second in range(1, 31):
        pipe.writer.write(b"" if second == 2 else b"-1\n%d\n" % second)
        pipe.run_seconds(1)
    pipe.writer.close()
    np.testing.assert_equal(pipe.read_samples(range(32)), [np.nan, 1, np.nan, *range(3, 31), None])


def test_a_sample_states_when_its_line_arrived(pipe):
    pipe.run_seconds(0.7)
    pipe.writer.write(b"5\n")
    pipe.run_seconds(1)
    assert pipe.input.read_sample(10**6, 10**6) == (5, -400_000, -300_000)


def test_lines_that_arrived_while_the_process_was_stopped_are_skipped(pipe):
    pipe.run_seconds(1)
    pipe.writer.write(b"1\n" * 5000)
    pipe.now_us += 25 * 10**6
    assert all(map(math.isnan, pipe.read_samples(range(27))))


def test_lines_of_a_pause_of_the_machine_are_no_recording(pipe):
    for second in range(10):
        pipe.writer.write(b"%d\n" % second * (2000 if second == 8 else 1))
        pipe.run_seconds(1)
    assert pipe.read_samples([9]) == [9]


@pytest.mark.parametrize("delay_seconds", [0, 3])
@pytest.mark.parametrize("line_count", [2, 100])
def test_a_piped_recording_is_refused_before_any_sample(pipe, delay_seconds, line_count):
    pipe.run_seconds(delay_seconds)
    pipe.writer.write(b"1\n" * line_count)
    pipe.writer.close()
    with pytest.raises(InvalidInputError, match=f"{line_count} line.* `< FILE`"):
        pipe.read_samples([4])


def test_the_command_refuses_a_recording_that_exceeds_the_pipe(tmp_path):
    config = LinkConfig("l", (SensorInfo("a", "d", "l", "k", address=0),), bytes(32))
    (path,) = write_device_files(config, tmp_path)
    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        command = [*ROKSTAD, "sensor", path, "--gateway={}:{}".format(*gateway.getsockname())]
        result = subprocess.run(command, input=b"1.5\n" * 10**6, capture_output=True, timeout=60)
    assert result.returncode == 2 and b"replay a recording from a regular file" in result.stderr
