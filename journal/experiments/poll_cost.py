"""CPU time of polls of 100 links of 300 sensors, which catch up oldest first after an outage.

Run it in a checkout of each commit: python poll_cost.py SEED. It checks the order of the rows.
"""

import sys
import time

import msgspec
import numpy as np

from rokstad.codec.packing import pack_symbols
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.messages import LinkDelta
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.serving.owned import ServedLink
from rokstad.delivery.source import LinkSource
from rokstad.delivery.stream import OrderedStream
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo, group_by_link
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LinkSummary, NewestReading, StateRecord
from rokstad.storage.summary import merge_records

LINK_COUNT, SENSOR_COUNT, SECOND_COUNT, BLOCK_SECONDS = 100, 300, 20, 56
PAYLOAD = pack_symbols(np.zeros(BLOCK_SECONDS, np.int64))


def measure_polls(seed, *, is_backlog, repair_probability):
    rng = np.random.default_rng(seed)
    sensors = [
        SensorInfo(f"{link}-{address}", "dam", f"link-{link}", "strain", address=address)
        for link in range(LINK_COUNT)
        for address in range(SENSOR_COUNT)
    ]
    catalog, served = Catalog(group_by_link(sensors), 1), {}
    for link, members in catalog.links.items():
        summary = LinkSummary(series_starts=dict.fromkeys(range(SENSOR_COUNT), 0))
        if is_backlog:
            merge_records(summary, [NewestReading(each, 9000, 0) for each in range(SENSOR_COUNT)])
        owned = OwnedLink(link, Epoch(1, 0), summary, has_read_quorum=True, sensors=members)
        served[link] = ServedLink(owned, LinkSource(summary, members), None)
    stream, links = OrderedStream(Cursor(Selection(), 0), catalog), list(served)
    ends = {link: [0] * SENSOR_COUNT for link in links}
    cpu_seconds = poll_count = row_count = 0
    for step in range(-1, 5 * SECOND_COUNT):
        events = []
        for link in links[step % 5 :: 5]:
            records = [StateRecord("risk", (1, step), b"")] if rng.random() < 0.1 else []
            for address in rng.choice(SENSOR_COUNT, 5, replace=False).tolist():
                start, ends[link][address] = (end := ends[link][address]), end + BLOCK_SECONDS
                records.append(Block(address, start, start + BLOCK_SECONDS, PAYLOAD))
            merge_records(served[link].owned.summary, records)
            events.append((served[link], records, rng.random() < repair_probability))
        start_time, has_more = time.process_time(), True
        for each, records, is_repair in events:
            each.source.note_records(records)
            if is_repair:
                each.source.scan_summary()
            each.version = time.monotonic_ns()
        step_seconds = time.process_time() - start_time
        while has_more:
            polls = {link: stream.build_poll(link) for link in links}
            start_time = time.process_time()
            reply = {link: served[link].plan_poll(polls[link], 10**6)[0] for link in links}
            data = msgspec.msgpack.encode(reply)
            step_seconds += time.process_time() - start_time
            deltas = msgspec.msgpack.decode(data, type=dict[str, LinkDelta])
            has_more, poll_count = any(each.has_more for each in deltas.values()), poll_count + 1
            row_count += stream.apply_deltas(deltas).num_rows
        cpu_seconds += step_seconds if step >= 0 else 0
    assert row_count == sum(map(sum, ends.values()))
    assert stream.build_checkpoint().waiting_count == is_backlog * len(sensors)
    return f"{cpu_seconds / SECOND_COUNT / LINK_COUNT * 1e6:.0f} us, {poll_count} polls"


for is_backlog, probability in (False, 0), (True, 0), (True, 1):
    result = measure_polls(int(sys.argv[1]), is_backlog=is_backlog, repair_probability=probability)
    print(f"{is_backlog=}, repairs per second {probability}: per link and second {result}")
