"""An erased flash on real processes, through the commands that an operator runs."""

import csv
import json

from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import DeviceLink

SENSORS = assign_addresses([SensorInfo("weir", "dam", "link", "seepage")])


def test_erased_flash_continues_the_series_once_it_is_included(tmp_path):
    def run_sensor(flash_name, value):
        sensor = link.start_sensor(0, f"--flash={tmp_path / flash_name}", values=[value] * 4)
        assert sensor.wait(120) == 0

    def read_values():
        return link.read_values("weir")[1].round().tolist()

    def read_alarms():
        with cluster.create_client() as client:
            return client.send_request("GET", "/api/v1/alarms").text

    with start_cluster(tmp_path / "cluster", SENSORS, max_age=6) as cluster:
        link, option = (
            DeviceLink(cluster, "link", tmp_path / "devices"),
            f"--cluster={cluster.directory}",
        )
        link.start_gateway()
        run_sensor("old", 1)
        run_sensor("new", 3)
        assert read_values() == [1] * 4

        [excluded] = json.loads(run_command("instrument", "excluded", option, "--json").stdout)[
            "excluded"
        ]
        device = "--address=0", f"--branch={excluded['branch']}"
        cluster.wait_until(lambda: excluded["branch"] in read_alarms())
        run_command("export", option, "--sensor=weir", *device, f"--output={tmp_path / 'new.csv'}")
        with (tmp_path / "new.csv").open() as file:
            assert [round(float(row["value"])) for row in csv.DictReader(file) if row["value"]] == [
                3
            ] * 4

        assert "Revision 1" in run_command("instrument", "include", "weir", *device, option).stdout
        run_sensor("new", 4)
        assert read_values() == [value for value in (1, 3, 4) for _ in range(4)]
        assert (
            json.loads(run_command("instrument", "excluded", option, "--json").stdout)["excluded"]
            == []
        )
