"""Simulate a radio outage in one process, and attribute the airtime of the recovery (entry 370).

    python -m journal.experiments.backlog_airtime [--field storm] [NAME=VALUE ...]

NAME is a constant of `collector/tuning.py`. Times are taken at the collector.
"""

import argparse
import json
import re
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.links.reference import generate_events
from rokstad.collector import events, tuning
from rokstad.formats.scenario import load_scenario
from rokstad.protocol.grants import GrantKind
from rokstad.protocol.schedule import Airtime
from rokstad.simulation.field import create_field
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.simulate import build_link_configs

OUTAGE_START_SECOND = 1800
CURRENT_AGE = 120


def observe_method(instance, name, observe):
    method = getattr(instance, name)

    def call_method(*arguments):
        observe(*arguments)
        return method(*arguments)

    setattr(instance, name, call_method)


class AirtimeRecorder:
    """Collects `charges`, which are (link second, item, µs)."""

    def __init__(self, field, collector):
        self.airtime = Airtime(field.config.budget)
        self.bit_us = 1e6 / 8 / field.config.budget.bytes_per_second
        self.sent_times, self.packets, self.charges = defaultdict(list), defaultdict(list), []
        observe_method(field, "_start_transmission", self.record_transmission)
        observe_method(collector.scheduler, "record_slot", self.record_slot)
        observe_method(collector.scheduler, "handle_event", self.record_event)

    def record_transmission(self, packet, direction, sender, *_):
        second = packet.time_us // 10**6
        if direction == "down":
            self.charges.append((second, "beacons", self.airtime.get_cell(len(packet.payload))))
        else:
            self.sent_times[sender, second].append(packet.time_us)

    def record_slot(self, slot, size):
        second, cell_us = slot.starts_us[0] // 10**6, self.airtime.get_cell(slot.size)
        kind = slot.grant.terms.kind if slot.grant else None
        if not slot.block:
            items = {GrantKind.NEWEST_REPORT: "reports", GrantKind.ENVELOPE: "envelopes"}
            item = items.get(kind, "other")
            self.charges.append((second, item, cell_us))
        elif not size:
            times = self.sent_times[slot.address, second]
            is_sent = any(abs(time - start) < 5000 for time in times for start in slot.starts_us)
            self.charges.append((second, "lost" if is_sent else "unheard", cell_us))
        else:
            trailer_size = int(bool(slot.grant and slot.grant.terms.has_trailer))
            self.charges.append((second, "unused", cell_us - self.airtime.get_cell(size)))
            self.charges.append((second, "trailers", 8 * self.bit_us * trailer_size))
            self.packets[slot.block].append((second, kind, size - trailer_size))

    def record_event(self, event):
        if isinstance(event, events.BlockDecoded):
            self.charges += self.list_block_charges(event, self.packets.pop(event.block, []))

    def list_block_charges(self, event, packets):
        get_cell, bit_us = self.airtime.get_cell, self.bit_us
        continuations = GrantKind.INCREMENT, GrantKind.FRAGMENT
        starts = [index for index, packet in enumerate(packets) if packet[1] not in continuations]
        if not starts:
            return
        for second, _, size in packets[: starts[-1]]:
            yield second, "discarded", get_cell(size)
        (second, _, size), *rest = packets[starts[-1] :]
        is_syndrome = event.body_size is None
        tag_bits = 41 if is_syndrome else 34
        first_bits = 8 * size - tag_bits
        total_bits = first_bits + 8 * sum(packet[2] for packet in rest)
        code_bits = min(total_bits, event.fit.cost_bits) if event.fit else total_bits
        margin_bits = max(first_bits - code_bits, 0) * is_syndrome
        yield second, "overhead", get_cell(0)
        yield second, "tags", tag_bits * bit_us
        yield second, "code", code_bits * bit_us
        yield second, "margin", margin_bits * bit_us
        excess_us = (total_bits - code_bits - margin_bits) * bit_us + len(rest) * get_cell(0)
        yield second, "increments" if is_syndrome else "self-contained", excess_us

    def print_shares(self, start, end):
        totals = Counter()
        for second, item, duration_us in self.charges:
            totals[item] += duration_us * (start <= second < end)
        totals["idle"] = (end - start) * 10**6 - totals.total()
        for item, duration_us in totals.most_common():
            print(f"{item} | {duration_us / (end - start) / 10**4:.1f}")


def measure_airtime(scenario, outage_seconds):
    configs = build_link_configs(scenario, 60)
    (config,), (link,) = configs.values(), create_local_links(configs, scenario.start).values()
    field, collector = create_field(scenario, config), link.collector
    recorder = AirtimeRecorder(field, collector)
    start = scenario.start + OUTAGE_START_SECOND + outage_seconds
    last_late_second = start
    while field.second < last_late_second + CURRENT_AGE:
        arrivals = field.run_second()
        step = link.advance(field.second, arrivals)
        for beacon in step.beacons:
            field.transmit_beacon(beacon)
        field.drain_log()
        if field.second > start:
            ends = [row.series.prefix_end for row in collector.scheduler.table.rows]
            if field.second - np.percentile(ends, 1) >= CURRENT_AGE:
                last_late_second = field.second
    print(f"Recovery: {last_late_second - start} s. Airtime, in percent:")
    recorder.print_shares(start, last_late_second)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--field", choices=generate_events.FIELDS, default="operating")
    parser.add_argument("--outage-seconds", type=int, default=3600)
    parser.add_argument("--loss", type=float)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("settings", nargs="*", metavar="NAME=VALUE")
    options = parser.parse_args()
    for name, value in (setting.split("=") for setting in options.settings):
        setattr(tuning, name, json.loads(value))
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        generate_events.write_event_scenario(
            "radio-outage", directory, options.field, options.outage_seconds, options.seed, 300
        )
        path = directory / "scenario.toml"
        if options.loss is not None:
            path.write_text(re.sub(r"(?m)^loss = .*", f"loss = {options.loss}", path.read_text()))
        measure_airtime(load_scenario(path), options.outage_seconds)


if __name__ == "__main__":
    main()
