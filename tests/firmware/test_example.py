"""The C sensor against the documented vectors, its memory limit and a real gateway."""

import re
import subprocess
import time
from collections import defaultdict
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import start_cluster
from tests.support.devices import DeviceLink, get_feed_time, open_recording
from tests.support.firmware import FIRMWARE, CSensor, run_compiler
from tests.support.protocol_vectors import OWN, format_bodies, format_exchange, is_documented


def test_the_c_sensor_matches_the_document(library):
    def encode_symbols(symbols, interval_seconds, *previous):
        sensor = CSensor(library, replace(OWN, interval_seconds=interval_seconds))
        sensor.append_symbols(0, [*previous, *symbols])
        return sensor.encode_body(len(previous), len(symbols), bool(previous))

    assert is_documented(format_exchange(CSensor(library, OWN)))
    assert is_documented(format_bodies(encode_symbols))


def test_the_core_needs_no_heap_and_at_most_4_kib_of_ram(tmp_path):
    if "Free Software Foundation" not in subprocess.check_output(["cc", "--version"], text=True):
        pytest.skip("the call graph needs GCC")
    (tmp_path / "state.c").write_text(
        '#include "sensor.h"\n#include "timeline.h"\nSensor sensor;\nTimeline timeline;\n'
    )
    run_compiler(tmp_path, "state.c", "-c", "-fcallgraph-info=su")
    graph = "".join(path.read_text() for path in tmp_path.glob("*.ci"))
    frame_bytes = dict(re.findall(r'title: "([^"]+)" label: "[^"]*?(\d+) bytes \(', graph))
    callees = defaultdict(set)
    for caller, callee in re.findall(r'sourcename: "([^"]+)" targetname: "([^"]+)"', graph):
        callees[caller].add(callee)

    @cache
    def measure_stack(function):
        deepest = max(map(measure_stack, callees[function]), default=0)
        return int(frame_bytes.get(function, 0)) + deepest

    totals = subprocess.check_output(["size", "-t", *tmp_path.glob("*.o")]).splitlines()[-1]
    static_bytes = sum(map(int, totals.split()[1:3]))
    stack_bytes = max(map(measure_stack, frame_bytes))
    print(f"{static_bytes=} {stack_bytes=} code_bytes={int(totals.split()[0])}")
    assert not re.search(r'\(dynamic\)|"(m|c|re)alloc"|indirect_call', graph)
    assert stack_bytes > 512 and static_bytes > 512 and stack_bytes + static_bytes <= 4096


def test_a_cluster_collects_from_the_c_sensor_through_a_real_gateway(tmp_path):
    run_compiler(tmp_path, *FIRMWARE.glob("posix/*.c"), "-lm", "-pthread", "-o", "sensor")
    values = [*np.random.default_rng(1).normal(size=20).cumsum(), 1e300]
    sensors = assign_addresses([SensorInfo("c", "dam", "link", "seepage", error_bound=0.01)])
    with start_cluster(tmp_path / "cluster", sensors, max_age=6) as cluster:
        link = DeviceLink(cluster, "link", tmp_path)
        link.start_gateway()
        command = ["./sensor", "sensor-0000.toml", "flash", *link.address.split(":")]
        # The replay begins at the first whole second after the start-up, which takes time too.
        time.sleep(1.05 - time.time() % 1)
        start = get_feed_time()
        with open_recording(values) as recording:
            subprocess.run(command, stdin=recording, cwd=tmp_path, check=True, timeout=240)
        seconds, actual = link.read_values("c")
    np.testing.assert_allclose(actual, values, rtol=0, atol=0.01)
    np.testing.assert_allclose(seconds, start + np.arange(len(values)), rtol=0, atol=1)
