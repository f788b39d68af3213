"""Wrong clocks, delays and restarts on real processes. Each value is its own sample time.

The scenarios mostly wait, so they run concurrently on one cluster. Its node-02 is a day ahead.
"""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from rokstad.devices.datagram import Subscription, TimeReply, decode_datagram, encode_datagram
from rokstad.devices.device_files import GatewayFile, read_device_file
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.protocol.link import MICROSECONDS
from tests.support.cluster import start_cluster
from tests.support.devices import (
    DeviceLink,
    delay_downlinks,
    feed_times,
    get_feed_time,
    start_with_wrong_clock,
)
from tests.support.wrong_clock import PAUSE_SECONDS

DAY = 86_400
LINKS = {
    "restarted": ["continuous"],
    "steady": ["delayed", "stopped", "rebooted"],
    "shared": ["paused"],
    "duplicated": ["unused"],
}
SENSORS = assign_addresses(
    [SensorInfo(name, link, link, "seepage") for link, names in LINKS.items() for name in names]
)


def restart_gateway_with_wrong_clocks(links):
    link = links["restarted"]
    sensor, start = link.start_sensor(0), get_feed_time()

    def wait_for_collection():
        second = get_feed_time()
        link.cluster.wait_until(lambda: (link.read_values("continuous")[0] > second).any())

    def get_message():
        return link.get_alarm_messages("clock_disagreement")

    with feed_times(sensor):
        for error_seconds, text in ((-30, "30 s behind"), (4 * DAY, "345,600 s ahead")):
            gateway = link.start_gateway(error_seconds)
            link.cluster.wait_until(lambda text=text: f"the gateway is {text}" in get_message())
            wait_for_collection()
            gateway.kill()
            gateway.wait()
        link.start_gateway()
        link.cluster.wait_until(lambda: "the gateway" not in get_message())
        end = get_feed_time()
    assert sensor.wait(120) == 0
    assert len(link.check_timestamps("continuous")) > 0.7 * (end - start)


def delay_first_downlinks(links):
    link, delay_seconds = links["steady"], 5
    with delay_downlinks(link.address, lambda: delay_seconds) as proxy:
        sensor, start = link.start_sensor(0, gateway=proxy), get_feed_time()
        with feed_times(sensor):
            time.sleep(15)
            delay_seconds = 0
            time.sleep(5)
        assert sensor.wait(120) == 0
    assert link.check_timestamps("delayed").min() < start + 5


def stop_sensor_at_first_contact(links):
    link = links["steady"]
    sensor, start = link.start_sensor(1), get_feed_time()
    with feed_times(sensor):
        sensor.send_signal(signal.SIGSTOP)
        time.sleep(15)
        sensor.send_signal(signal.SIGCONT)
        time.sleep(8)
    assert sensor.wait(120) == 0
    assert link.check_timestamps("stopped").max() > start + 15


def kill_sensor_twice_before_first_contact(links):
    link, starts = links["steady"], []
    with delay_downlinks(link.address, lambda: DAY) as proxy:
        for _ in range(2):
            sensor = link.start_sensor(2, gateway=proxy)
            starts.append(get_feed_time())
            with feed_times(sensor):
                time.sleep(5)
                sensor.kill()
                sensor.wait()
    sensor = link.start_sensor(2)
    sensor.stdin.close()
    assert sensor.wait(120) == 0
    seconds = link.check_timestamps("rebooted")
    assert all(((start < seconds) & (seconds < start + 5)).any() for start in starts)


def request_time_from_paused_gateway(links):
    """A sensor that was paused with the gateway would accept a wrong reply."""
    link = links["shared"]
    gateway = link.start_gateway()
    key = read_device_file(link.directory / "gateway.toml", GatewayFile).datagram_key
    host, port = link.address.split(":")

    def request_time(timeout_seconds):
        with socket.socket(type=socket.SOCK_DGRAM) as subscriber:
            subscriber.settimeout(timeout_seconds)
            subscriber.sendto(encode_datagram(Subscription(1), key), (host, int(port)))
            with suppress(TimeoutError):
                while True:
                    if isinstance(reply := decode_datagram(subscriber.recv(2048), key), TimeReply):
                        return reply
        return None

    link.cluster.wait_until(lambda: request_time(1))
    for _ in range(3):
        gateway.send_signal(signal.SIGUSR1)
        time.sleep(PAUSE_SECONDS - 1)
        request_seconds = time.time()
        reply = request_time(30)
        assert reply is None or reply.link_us / MICROSECONDS > request_seconds - 1


def report_wrong_gateway_beside_another(links):
    link, text = links["duplicated"], "the gateway is 30 s ahead"
    link.start_gateway(30)
    link.cluster.wait_until(lambda: text in link.get_alarm_messages("clock_disagreement"))
    DeviceLink(link.cluster, link.link, link.directory / "spare").start_gateway(-30)
    texts = text, "the gateway is 30 s behind"

    def has_both_problems():
        message = link.get_alarm_messages("clock_disagreement")
        return all(each in message for each in texts)

    link.cluster.wait_until(has_both_problems)


def report_wrong_node(links):
    link, text = links["steady"], "the clock of node-02 is 86,400 s ahead of link time"
    link.cluster.wait_until(lambda: text in link.get_alarm_messages("clock_disagreement"))


SCENARIOS = (
    restart_gateway_with_wrong_clocks,
    delay_first_downlinks,
    stop_sensor_at_first_contact,
    kill_sensor_twice_before_first_contact,
    report_wrong_gateway_beside_another,
    report_wrong_node,
    request_time_from_paused_gateway,
)


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clocks")
    with start_cluster(directory / "cluster", SENSORS, node_count=3, max_age=6) as cluster:
        cluster.stop_nodes("node-02")
        cluster.processes["node-02"] = start_with_wrong_clock(
            DAY, "node", cluster.directory / "node-02", process_group=0
        )
        links = {link: DeviceLink(cluster, link, directory / link) for link in LINKS}
        links["steady"].start_gateway()
        with ThreadPoolExecutor(len(SCENARIOS)) as executor:
            return {scenario: executor.submit(scenario, links) for scenario in SCENARIOS}


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_timestamps_stay_true(outcomes, scenario):
    outcomes[scenario].result()
