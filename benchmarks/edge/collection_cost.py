"""The CPU time and memory of a `rokstad edge` process that collects one dam through an outage.

python -m benchmarks.edge.collection_cost SCENARIO DIR

The scenario has one dam. Its simulated field and gateways run in this process, at the cluster's
pace, and the outage is the cluster's stop. Every reading is checked afterwards.
"""

import argparse
import asyncio
import contextlib
import json
import re
import time
from pathlib import Path
from typing import Any

from benchmarks.edge.upload import read_cpu_seconds
from rokstad.formats.scenario import Scenario, load_scenario
from rokstad.gateway.edge_messages import GATEWAY_CHANNEL
from rokstad.net.edge_identity import create_edge_transport, format_edge_peer
from rokstad.net.gateway_driver import GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.processes import run_until_first_result, wait_for_event
from rokstad.simulation.field import create_field
from rokstad.simulation.live.provisioning import build_link_configs
from rokstad.simulation.live.verification import verify_readings
from tests.support.cluster import ProcessCluster, run_command, start_cluster
from tests.support.devices import find_udp_address

OUTAGE_START = 1200
# The seconds of readings after the outage.
_TAIL_SECONDS = 120


async def run_field(
    scenario: Scenario, cluster: ProcessCluster, edge_id: int, port: int, result: dict[str, Any]
) -> None:
    session = ClusterSession(cluster.directory, PeerKind.GATEWAY)
    configs = build_link_configs(scenario, await session.fetch_configuration(), cluster.directory)
    fields = {link: create_field(scenario, config) for link, config in configs.items()}
    first_link, outage_end = min(configs), scenario.row_count - _TAIL_SECONDS
    edge = create_edge_transport(cluster.directory / "gateway", first_link, ("127.0.0.1", port))
    driver = GatewayDriver(
        session,
        {link: config.budget for link, config in configs.items()},
        lambda link, beacon: fields[link].transmit_beacon(beacon),
        edge_links=configs,
        send_to_edge=lambda frame: edge.send_message(
            format_edge_peer(first_link), GATEWAY_CHANNEL, frame
        ),
    )
    edge.register_message_handler(GATEWAY_CHANNEL, driver.receive_edge_frame)
    gateways, marks = driver.host.gateways.values(), {}

    async def run_seconds() -> None:
        elapsed, is_down = 0, False
        while not all(field.is_finished for field in fields.values()):
            elapsed += 1
            if elapsed in (OUTAGE_START // 2, OUTAGE_START, outage_end):
                marks[elapsed] = read_cpu_seconds(edge_id)
            if elapsed == OUTAGE_START:
                cluster.kill_nodes(*cluster.processes)
            elif elapsed == outage_end:
                cluster.start_nodes(*cluster.list_nodes())
            is_down = OUTAGE_START <= elapsed < outage_end
            for link, field in fields.items():
                arrivals = field.run_second()
                driver.host.submit_tick(link, field.second, arrivals)
                field.drain_log()
            driver.send_frames()
            deadline = time.monotonic() + 1
            while time.monotonic() < deadline and any(
                each.unanswered_count or each.uses_edge != is_down for each in gateways
            ):
                await wait_for_event(driver.reply_event, deadline - time.monotonic())
            if is_down and not any(each.unanswered_count for each in gateways):
                result.setdefault(
                    "seconds_until_all_links_are_taken_over", elapsed - OUTAGE_START + 1
                )

    async with contextlib.aclosing(session):
        with contextlib.closing(edge):
            await run_until_first_result(run_seconds(), driver.run())
    (middle, first), (start, second), (end, third) = marks.items()
    result["standby_cores"] = round((second - first) / (start - middle), 3)
    result["collecting_cores"] = round((third - second) / (end - start), 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and spool")
    options, address = parser.parse_args(), find_udp_address()
    scenario, directory, result = (
        load_scenario(options.scenario),
        options.directory,
        dict[str, Any](),
    )
    with start_cluster(directory / "cluster", scenario.sensors) as cluster:
        dam, cluster_option = scenario.sensors[0].dam, f"--cluster={cluster.directory}"
        run_command("provision", "--edge", "--dam", dam, "--output", directory, cluster_option)
        addresses = "--listen", address, "--api", find_udp_address()
        edge = cluster.start_command("edge", directory / "edge.toml", *addresses)
        asyncio.run(run_field(scenario, cluster, edge.pid, int(address.split(":")[1]), result))
        status = Path(f"/proc/{edge.pid}/status").read_text()
        result["peak_mib"] = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10
        with cluster.create_client() as client:
            result["largest_error"] = verify_readings(scenario, client.read_readings())
    print(json.dumps(result))


if __name__ == "__main__":
    main()
