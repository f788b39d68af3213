"""The age of readings through a change of owner, per link and in virtual time (entries 104, 105).

python journal/experiments/link_failover.py SCENARIO SECOND[,SECOND...] LOSS:OUTAGE_SECONDS...

LOSS is what the link loses besides time: "none", "state" (the collector), "both" (also the model,
which is rebuilt), "history" (the model starts cold) or "rates" (the sensors are asked for them).
It runs at release 0.1.0 (`88a501c`), whose collector it measured.
"""

import multiprocessing
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from rokstad.collector.link import LinkCollector
from rokstad.formats.scenario import load_scenario
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LinkSummary
from rokstad.simulation.field import create_field
from rokstad.storage.summary import copy_summary, merge_records

SCENARIO = load_scenario(Path(sys.argv[1]))
LINKS = group_by_link(SCENARIO.sensors)
FIRST_EPOCH_NUMBER, UNDELIVERED_AGE = 8_000_000, 9999


class LinkRun:
    def __init__(self, link: str) -> None:
        self.config = LinkConfig(link, LINKS[link], bytes(32), SCENARIO.radio.budget)
        self.field, self.summary = create_field(SCENARIO, self.config), LinkSummary()
        self.blocks, self.ticks, self.byte_counts = [], [], Counter()
        self.ages = np.full((len(LINKS[link]), SCENARIO.row_count), UNDELIVERED_AGE)
        self.start_collector(0, "both")

    @property
    def elapsed_seconds(self) -> int:
        return self.field.second - SCENARIO.start

    def start_collector(self, elapsed_seconds: int, loss: str) -> None:
        if loss != "state":
            self.model = Neighbourhood({self.config.link: self.config.sensors}, self.config.max_age)
            self.model.load_history(self.config.link, [] if loss == "history" else self.blocks)
        self.collector = LinkCollector(
            self.config, epoch=Epoch(FIRST_EPOCH_NUMBER + elapsed_seconds, 1),
            summary=copy_summary(self.summary), is_rate_table_complete=loss != "rates",
            neighbourhood=self.model, second=SCENARIO.start + elapsed_seconds,
        )  # fmt: skip

    def run_until(self, elapsed_seconds: int, *, has_owner: bool = True) -> None:
        while self.elapsed_seconds < elapsed_seconds:
            arrivals = self.field.run_second()
            self.ticks.append((self.field.second, arrivals))
            packets = self.field.drain_log().packets
            self.byte_counts[self.elapsed_seconds] = sum(len(packet[2]) for packet in packets)
            while has_owner and self.ticks:
                self.process_tick(*self.ticks.pop(0))

    def process_tick(self, second: int, arrivals: list) -> None:
        step = self.collector.advance(second, arrivals, can_transmit=not self.ticks)
        merge_records(self.summary, step.records)
        self.collector.confirm_records(step.records)
        for block in (record for record in step.records if isinstance(record, Block)):
            self.blocks.append(block)
            seconds = np.arange(block.start, block.end)
            self.ages[block.address, seconds - SCENARIO.start] = self.field.second - seconds
        if step.beacon:
            self.field.transmit_beacon(step.beacon)

    def measure_fault(self, variant: str, results: multiprocessing.SimpleQueue) -> None:
        (loss, outage), second, block_count = (
            variant.split(":"),
            self.elapsed_seconds,
            len(self.blocks),
        )
        self.run_until(second + int(outage), has_owner=False)
        if loss != "none":
            self.start_collector(second, loss)
        while len(self.blocks) == block_count:
            self.run_until(self.elapsed_seconds + 1)
        first_block_seconds = self.elapsed_seconds - second - int(outage)
        self.run_until(second + 300)
        ages, sensor_count = self.ages[:, max(second - 70, 0) : second + 120], len(self.ages)
        bits = [
            8 * sum(self.byte_counts[second + 60 * minute + each] for each in range(60)) / 60
            for minute in (-1, 2)
        ]
        # Replication adds a fraction of a second, so an age of exactly max_age is late.
        late_seconds = (ages >= self.config.max_age).sum() / sensor_count
        results.put((ages.max(), late_seconds, first_block_seconds, *bits, sensor_count))


def compare_variants(link: str) -> dict:
    run, figures, results = LinkRun(link), {}, multiprocessing.SimpleQueue()
    for second in map(int, sys.argv[2].split(",")):
        run.run_until(second)
        for variant in sys.argv[3:]:
            context = multiprocessing.get_context("fork")
            process = context.Process(target=run.measure_fault, args=(variant, results))
            process.start()
            process.join()
            assert process.exitcode == 0
            figures[second, variant] = results.get()
    return figures


if __name__ == "__main__":
    rows = defaultdict(list)
    with ProcessPoolExecutor(6) as pool:
        for link_figures in pool.map(compare_variants, LINKS):
            for key, row in link_figures.items():
                rows[key].append(row)
    for key, values in rows.items():
        ages, late, delays, bits_before, bits_after, sizes = np.transpose(values)
        worst = [f"{ages[each]:.0f} ({sizes[each]:.0f})" for each in np.argsort(-ages)[:4]]
        print(
            *key, f"largest ages (sensors) {', '.join(worst)}; mean {ages.mean():.1f};",
            f"{(ages >= 75).sum()} of {len(ages)} reach 75; late seconds per sensor: mean",
            f"{late.mean():.2f}, max {late.max():.2f}; first block after {delays.max():.0f} s;",
            f"third minute's bits {bits_after.sum() / max(bits_before.sum(), 1) - 1:+.0%}",
        )  # fmt: skip
