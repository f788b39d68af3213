"""Cuts the backhaul of a scenario's links for days, in virtual time, and checks every reading.

python -m benchmarks.edge.long_outage SCENARIO --hours 168
python -m benchmarks.edge.long_outage SCENARIO --hours 1 --kbit 400 --round-trip 0.9

The readings repeat forwards and backwards. The scenario's own events are ignored.
"""

import argparse
import dataclasses
import json
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np

from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import reconstruct_values
from rokstad.formats.scenario import BackhaulOutage, load_scenario
from rokstad.protocol.link import DEFAULT_MAX_AGE
from rokstad.protocol.records import Block
from rokstad.simulation.backhaul import BackhaulSettings, DamSite
from rokstad.simulation.field import LinkField
from rokstad.simulation.outages import OutageSchedule
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.simulate import build_link_configs

OUTAGE_START = 1800
# The run continues for this long after the last sample.
_DRAIN_SECONDS = 200


def reflect_rows(seconds: IntArray, row_count: int) -> IntArray:
    """Return the row of each second, if the rows repeat forwards and backwards."""
    positions = seconds % (2 * row_count)
    return np.minimum(positions, 2 * row_count - 1 - positions)


def iterate_chunks(values: FloatArray, second_count: int) -> Iterator[FloatArray]:
    for start in range(0, second_count, 3600):
        yield values[reflect_rows(np.arange(start, min(start + 3600, second_count)), len(values))]


def run_outage(
    path: Path, hours: float, after_seconds: int, settings: BackhaulSettings
) -> dict[str, object]:
    scenario, outage_end = load_scenario(path), OUTAGE_START + round(3600 * hours)
    configs = build_link_configs(scenario, DEFAULT_MAX_AGE)
    events = tuple(
        BackhaulOutage(link, OUTAGE_START, outage_end - OUTAGE_START) for link in configs
    )
    schedule = OutageSchedule(dataclasses.replace(scenario, events=events))
    start, second_count = scenario.start, outage_end + after_seconds
    values = {
        link: np.concatenate(
            list(scenario.iterate_readings([each.sensor_id for each in config.sensors]))
        )
        for link, config in configs.items()
    }
    fields = {
        link: LinkField(
            config, radio=scenario.radio, events=(), seed=scenario.seed, start=start,
            chunks=iterate_chunks(values[link], second_count),
        )
        for link, config in configs.items()
    }  # fmt: skip
    links, counts, result = create_local_links(configs, start), Counter[str](), dict[str, object]()
    delays: dict[str, list[int]] = {"before": [], "upload": [], "after": []}
    phase = "before"
    with closing(DamSite(links, schedule, start, has_edge=True, settings=settings)) as site:
        assert site.edge
        elapsed = 0
        # Over a slow backhaul the edge keeps the link, so no sensor is acknowledged.
        while elapsed < second_count + _DRAIN_SECONDS:
            elapsed += 1
            arrivals = {link: field.run_second() for link, field in fields.items()}
            if elapsed == OUTAGE_START:
                phase = "outage"
            elif elapsed == outage_end:
                phase, spool_bytes = "upload", site.edge.spool.byte_count
                result["spool_bytes"] = spool_bytes
                result["transfer_seconds"] = round(8 * spool_bytes / settings.bits_per_second, 1)
            elif phase == "upload" and not any(map(site.is_uploading, links)):
                phase, result["upload_seconds"] = "after", elapsed - outage_end
            for link, step in site.advance(start + elapsed, arrivals).items():
                field, overhead = fields[link], scenario.radio.packet_overhead_bytes
                for beacon in step.beacons:
                    field.transmit_beacon(beacon)
                if OUTAGE_START // 2 <= elapsed < second_count:
                    counts[f"{phase}_readings"] += len(field.devices)
                    packets = field.drain_log().packets
                    counts[f"{phase}_bits"] += sum(
                        8 * (len(each[2]) + overhead) for each in packets
                    )
                field.drain_log()
                for block in (each for each in step.records if type(each) is Block):
                    rows = reflect_rows(
                        np.arange(block.start, block.end) - start, scenario.row_count
                    )
                    actual = reconstruct_values(unpack_symbols([block.payload]))
                    expected = values[link][rows, block.stream_id]
                    is_right = np.isclose(actual, expected, rtol=0, atol=0.05, equal_nan=True)
                    counts["right_readings"] += int(is_right.sum())
                    counts["wrong_readings"] += int((~is_right).sum())
                    delay = start + elapsed - block.end
                    is_live = block.end - start > outage_end or phase == "before"
                    if phase in delays and is_live and OUTAGE_START // 2 <= elapsed < second_count:
                        delays[phase].append(delay)
        result["links_with_the_edge_at_the_end"] = sum(
            host.gateways[link].uses_edge for link, host in site.gateways.items()
        )
    result["bits_per_reading"] = {
        name: round(counts[f"{name}_bits"] / count, 3)
        for name in ("before", "outage", "upload", "after")
        if (count := counts[f"{name}_readings"])
    }
    result["p99_seconds_from_end_of_block"] = {
        name: float(np.percentile(each, 99)) for name, each in delays.items() if each
    }
    return result | {
        "missing_readings": second_count * len(scenario.sensors) - counts["right_readings"],
        "wrong_readings": counts["wrong_readings"],
        "lost_ranges": sum(len(local.summary.lost) for local in links.values()),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--hours", type=float, default=168.0, help="of the outage")
    parser.add_argument("--after", type=int, default=1800, help="seconds of readings after it")
    parser.add_argument("--kbit", type=float, default=10_000.0, help="the backhaul's capacity")
    parser.add_argument("--round-trip", type=float, default=0.0, help="in seconds")
    options = parser.parse_args()
    settings = BackhaulSettings(1000 * options.kbit, options.round_trip)
    result = run_outage(options.scenario, options.hours, options.after, settings)
    print(json.dumps(result))
    return any(result[name] for name in ("missing_readings", "wrong_readings", "lost_ranges"))


if __name__ == "__main__":
    sys.exit(main())
