"""A real device is acknowledged only for its own readings. The scenarios run concurrently."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from rokstad.cli.backup import back_up_node, restore_node
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.protocol.witness import Witness
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import DeviceLink

SENSORS = assign_addresses([SensorInfo("first", "dam", "link", "seepage")])


def run_two_devices_with_one_file(cluster, directory):
    link = DeviceLink(cluster, "link", directory / "devices")
    gateway = link.start_gateway()
    devices = {
        value: link.start_sensor(0, f"--flash={directory}/{value}", values=[value] * 60)
        for value in (10, 20)
    }
    cluster.wait_until(lambda: link.get_alarm_messages("duplicate_device"), 240)
    assert [device.wait(240) for device in devices.values()] == [0, 0]
    values = link.read_values("first")[1].round().tolist()
    assert values in ([10] * 60, [20] * 60)
    assert "another device" in devices[30 - values[0]].log_path.read_text()
    witness = (link.directory / "airtime.json.witness").read_bytes()
    assert len(msgspec.msgpack.decode(witness, type=Witness).records) == len(devices)
    spare = DeviceLink(cluster, "link", directory / "spare").start_gateway()
    message = cluster.wait_until(lambda: link.get_alarm_messages("duplicate_gateway"))
    assert f"(process {gateway.pid})" in message and f"(process {spare.pid})" in message


def add_sensors_in_the_other_order_after_a_restore(cluster, directory):
    def add_sensors(*names):
        for name in names:
            path = directory / "sensors.csv"
            path.write_text(f"sensor_id,dam,link,kind,x,y,z\n{name},dam,link,seepage,,,\n")
            run_command("cluster", "add-sensors", cluster.directory, "--sensors", path)

    def start_sensor(address, name, values, *options):
        return link.start_sensor(address, f"--flash={directory}/{name}", *options, values=values)

    node_directory = cluster.directory / "node-00"
    back_up_node(node_directory, directory / "backup")
    add_sensors("a", "b")
    link = DeviceLink(cluster, "link", directory / "devices")
    outdated = start_sensor(1, "a", range(5))
    cluster.kill_nodes("node-00")
    cluster.delete_disks("node-00")
    restore_node(directory / "backup", node_directory, keep_token=True)
    cluster.start_nodes("node-00")
    cluster.wait_until_healthy()
    add_sensors("b", "a")
    link.provision_devices()
    link.start_gateway()

    assert start_sensor(1, "b", range(100, 110)).wait(240) == 0
    assert outdated.poll() is None
    outdated.kill()
    outdated.wait()
    assert start_sensor(2, "a", [], "--reassign-flash").wait(240) == 0
    for name, expected in (("a", range(5)), ("b", range(100, 110))):
        np.testing.assert_allclose(link.read_values(name)[1], expected, rtol=0, atol=0.05)


SCENARIOS = run_two_devices_with_one_file, add_sensors_in_the_other_order_after_a_restore


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    def run_scenario(scenario, directory):
        with start_cluster(directory / "cluster", SENSORS, max_age=6) as cluster:
            scenario(cluster, directory)

    with ThreadPoolExecutor(len(SCENARIOS)) as executor:
        return {
            scenario: executor.submit(run_scenario, scenario, tmp_path_factory.mktemp("identity"))
            for scenario in SCENARIOS
        }


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_no_device_takes_the_acknowledgements_of_another(outcomes, scenario):
    outcomes[scenario].result()
