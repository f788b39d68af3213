"""Time the periodic report of 30 days on one real node, and check its account of seconds.

The dam has `--links` links of `--sensors` sensors. Their archives are hard links to the same files,
so the operating system caches them once. Each run is the first query of a restarted node.
"""

import os
import tempfile
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from benchmarks.storage_archive import install_periods, list_periods
from benchmarks.storage_workload import LINK, Workload, create_parser
from rokstad.delivery.times import format_time
from rokstad.protocol.records import SeriesStart
from rokstad.storage.files import create_staging_directory
from rokstad.storage.segment import list_segment_paths
from rokstad.storage.store import Store
from tests.support.cluster import run_command, start_cluster

_PERIODS = list_periods(3)
_REPETITION_COUNT = 3


def copy_link(directory: Path, workload: Workload, links: list[str]) -> None:
    with closing(Store(directory)) as store, create_staging_directory(directory) as staging:
        source = store.archive.get_catalog(LINK)
        starts = [SeriesStart(sensor.address, 0) for sensor in workload.sensors]
        for link in links:
            store.write({link: [*starts, *store.get_states(LINK).values()]})
            for segment in source.segments.values():
                for path in list_segment_paths(source.directory, segment.name):
                    os.link(path, staging / path.name)
                store.archive.get_catalog(link).install_segment(
                    replace(segment, link=link), staging
                )


def main() -> None:
    parser = create_parser(__doc__, sensor_count=250)
    parser.add_argument("--links", type=int, default=20)
    arguments = parser.parse_args()
    workload, end = Workload(arguments.scenario, arguments.sensors), _PERIODS[-1][1]
    links = [LINK, *(f"{LINK}-{index}" for index in range(1, arguments.links))]
    sensors = [
        replace(each, sensor_id=f"{link}/{each.address}", dam="dam", link=link, kind="strain")
        for link in links
        for each in workload.sensors
    ]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory, "cluster"), sensors) as cluster,
    ):
        store_directory, path = (
            cluster.get_data_directory("node-00") / "store",
            Path(directory, "report.html"),
        )
        cluster.stop_nodes("node-00")
        install_periods(store_directory, workload, _PERIODS, time.time())
        copy_link(store_directory, workload, links[1:])
        options = [f"--cluster={cluster.directory}", "--dam=dam", f"--output={path}"]
        options += [f"--start={format_time(0)}", f"--end={format_time(end)}"]
        samples = []
        for _ in range(_REPETITION_COUNT):
            cluster.start_nodes("node-00")
            cluster.wait_until_healthy()
            start_time = time.monotonic()
            run_command("report", *options)
            samples.append(f"{time.monotonic() - start_time:.1f}")
            assert f"valid {len(sensors) * end:,};" in path.read_text()
            cluster.stop_nodes("node-00")
        megabytes = path.stat().st_size / 1e6
    print(f"{len(sensors):,} sensors: {', '.join(samples)} s, {megabytes:.1f} MB")


if __name__ == "__main__":
    main()
