"""Measure the CPU cost and latency of streams, from a durable block to its encoded batch.

The delivery services of all nodes run in this process and use real mutual TLS sockets. Synthetic
commits replace collection, so that their cost can be measured alone and subtracted. HTTP and the
consumer are not included. The order and the number of rows are checked.
"""

import argparse
import asyncio
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.formats import NdjsonEncoder, encode_stream_batch
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.net.credentials import Credentials
from rokstad.net.transport import Transport
from rokstad.ownership.events import OwnedLink, OwnershipStarted, RecordsCommitted
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LinkSummary
from rokstad.storage.summary import merge_records

BLOCK_SECONDS = 58
LINK_SENSORS = 300


async def start_services(directory: Path, sensor_count: int, node_count: int):
    """Return the service of each node, and that of each link's owner."""
    sensors = assign_addresses(
        [
            SensorInfo(f"sensor-{index}", "dam", f"link-{index // LINK_SENSORS}", "strain")
            for index in range(sensor_count)
        ]
    )
    configuration = create_cluster(
        directory, sensors, base_port=reserve_base_port(node_count), node_count=node_count
    )
    names = list(configuration.nodes)
    owners = {link: names[index % node_count] for index, link in enumerate(configuration.links)}
    services = {}
    for name, node in configuration.nodes.items():
        transport = Transport(name, Credentials(directory / name), configuration.nodes)
        await transport.listen(node.host, node.transport_port)
        context = SimpleNamespace(
            transport=transport, configuration=configuration, owners=owners, store=None
        )
        services[name] = DeliveryService(context, SimpleNamespace(add_listener=lambda _: None))
    return list(services.values()), {link: services[owner] for link, owner in owners.items()}


def own_link(link: str, service: DeliveryService, commit_times: dict) -> Callable[[int], None]:
    """Return a function that commits the staggered blocks that end at a second."""
    starts = {address: address % BLOCK_SECONDS - BLOCK_SECONDS for address in range(LINK_SENSORS)}
    sensors = [SensorInfo("", "", link, "", address=address) for address in starts]
    owned = OwnedLink(
        link,
        Epoch(1, 0),
        LinkSummary(series_starts=starts),
        has_read_quorum=True,
        second=0,
        sensors=sensors,
    )
    service.served.handle_event(OwnershipStarted(link, owned))
    payload = pack_symbols(np.random.default_rng(0).integers(-30, 30, BLOCK_SECONDS))
    first_index = int(link.removeprefix("link-")) * LINK_SENSORS

    def commit_second(second: int) -> None:
        addresses = range(second % BLOCK_SECONDS, LINK_SENSORS, BLOCK_SECONDS)
        blocks = [Block(address, second - BLOCK_SECONDS, second, payload) for address in addresses]
        merge_records(owned.summary, blocks)
        service.served.handle_event(RecordsCommitted(link, blocks))
        for block in blocks:
            commit_times[f"sensor-{first_index + block.stream_id}", block.start] = time.monotonic()

    return commit_second


async def run_links(committers: list[Callable[[int], None]], seconds: range) -> float:
    """Tick each link once a second, at its own phase. Return the CPU seconds used meanwhile."""
    loop, start_cpu = asyncio.get_running_loop(), time.process_time()
    for index, commit_second in enumerate(committers):
        for second in seconds:
            loop.call_later(second - seconds.start + index / len(committers), commit_second, second)
    await asyncio.sleep(len(seconds))
    return time.process_time() - start_cpu


async def consume_stream(service: DeliveryService, links: tuple, name: str, arrivals: list) -> None:
    async for batch in service.follow_stream(Cursor(Selection(links=links))):
        if name == "arrow":
            encode_stream_batch(batch.readings, batch.checkpoint, None)
        else:
            b"".join(NdjsonEncoder().encode_batch(batch.readings, batch.checkpoint))
        arrivals.append((time.monotonic(), batch))


def list_latencies(arrivals: list, commit_times: dict, since: float) -> list[float]:
    latencies, next_starts = [], {}
    for arrival_time, batch in arrivals:
        rows = batch.readings.take(np.arange(0, batch.readings.num_rows, BLOCK_SECONDS))
        starts = rows["timestamp"].cast("int64").to_numpy() // 1_000_000
        for sensor_id, start in zip(rows["sensor_id"].to_pylist(), starts.tolist(), strict=True):
            assert next_starts.get(sensor_id, start) == start
            next_starts[sensor_id] = start + BLOCK_SECONDS
            if commit_times[sensor_id, start] >= since:
                latencies.append(arrival_time - commit_times[sensor_id, start])
    return latencies


async def measure_streams(directory: Path, options: argparse.Namespace) -> None:
    services, owners = await start_services(directory, options.links * LINK_SENSORS, options.nodes)
    commit_times = {}
    committers = [own_link(link, service, commit_times) for link, service in owners.items()]
    unpack_symbols([b"\0"])  # Compiles the kernel.
    idle_cores = await run_links(committers, range(2)) / 2
    selections = [()] * options.fleet_streams
    selections += [(f"link-{index * 7 % options.links}",) for index in range(options.link_streams)]
    logs, tasks = [[] for _ in selections], []
    for index, (links, log) in enumerate(zip(selections, logs, strict=True)):
        service = services[index % len(services)]
        await service.get_catalog()
        tasks.append(asyncio.create_task(consume_stream(service, links, options.format, log)))
    await run_links(committers, range(2, 4))
    since = time.monotonic()
    cores = (
        await run_links(committers, range(4, 4 + options.seconds)) / options.seconds - idle_cores
    )
    await asyncio.sleep(2)
    for task in tasks:
        task.cancel()
    block_count = sum(commit_time >= since for commit_time in commit_times.values())
    latencies = [list_latencies(log, commit_times, since) for log in logs]
    for links, samples in zip(selections, latencies, strict=True):
        assert len(samples) == (block_count // options.links if links else block_count)
    median, p99 = np.percentile(np.concatenate(latencies), [50, 99]) * 1000
    print(f"cursor: {len(logs[0][-1][1].checkpoint.cursor):,} bytes")
    print(f"commit to encoded batch: p50 {median:.0f} ms, p99 {p99:.0f} ms")
    microseconds = cores * options.seconds / block_count * 1e6
    print(f"all streams: {cores:.3f} cores, {microseconds:.0f} us per committed block")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=200, help=f"of {LINK_SENSORS} sensors")
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--fleet-streams", type=int, default=3)
    parser.add_argument("--link-streams", type=int, default=97)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--format", choices=["arrow", "ndjson"], default="arrow")
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(measure_streams(Path(name) / "cluster", parser.parse_args()))


if __name__ == "__main__":
    main()
