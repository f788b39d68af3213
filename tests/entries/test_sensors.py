"""Sensors without a radio, from the inventory file to a running cluster."""

from collections import Counter

import pytest

from rokstad.admin.creation import create_cluster
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.configuration.election import elect_owners
from rokstad.configuration.placement import group_links
from rokstad.errors import InvalidInputError
from rokstad.formats.inventory_file import read_inventory, write_inventory
from rokstad.protocol.inventory import group_by_link
from tests.support.cluster import run_command, start_cluster

HEADER = "sensor_id,dam,link,kind,interval_seconds\n"


def write_sensors(path, rows):
    path.write_text(HEADER + "".join(f"{row}\n" for row in rows))
    return path


def test_empty_links_become_bounded_links_of_their_dams(tmp_path):
    rows = [f"m{index},A,,weir," for index in range(5000)] + ["b,B, ,weir,604800", "r,A,L,strain,"]
    sensors = read_inventory(write_sensors(tmp_path / "sensors.csv", rows))
    links = group_by_link(sensors)
    assert {link: len(members) for link, members in links.items()} == {
        "no-radio:A": 1024,
        **{f"no-radio:A:{number}": 1024 for number in (2, 3, 4)},
        "no-radio:A:5": 904,
        "no-radio:B": 1,
        "L": 1,
    }
    write_inventory(tmp_path / "copy.csv", sensors)
    assert read_inventory(tmp_path / "copy.csv") == sensors


def test_link_without_a_radio_shares_no_side_information(tmp_path):
    sensors = read_inventory(write_sensors(tmp_path / "sensors.csv", ["m,A,,weir,", "r,A,L,weir,"]))
    assert {group.links for group in group_links(group_by_link(sensors))} == {
        ("L",),
        ("no-radio:A",),
    }


def test_sensors_without_a_radio_do_not_unbalance_the_owners_of_radio_links(tmp_path):
    rows = [f"r{index},A,L{index // 300},strain," for index in range(6 * 300)]
    rows += [f"m{index},A,,weir," for index in range(1024)]
    sensors = read_inventory(write_sensors(tmp_path / "sensors.csv", rows))
    configuration = create_cluster(tmp_path / "cluster", sensors, base_port=20_000, node_count=3)
    owners = elect_owners(configuration, group_links(configuration.links), {}, configuration.nodes)
    del owners["no-radio:A"]
    assert set(Counter(owners.values()).values()) == {2}


def test_only_a_sensor_without_a_radio_has_an_interval_above_one_day(tmp_path):
    with pytest.raises(InvalidInputError, match=r"interval_seconds must be in \[1, 86400\]"):
        read_inventory(write_sensors(tmp_path / "sensors.csv", ["r,A,L,weir,604800"]))


def test_cluster_of_sensors_without_a_radio_is_healthy_and_can_change(tmp_path):
    def run_cluster_command(name, *arguments, expected_status=0):
        arguments = "cluster", name, cluster.directory, *arguments
        return run_command(*arguments, expected_status=expected_status).stderr

    sensors = read_inventory(write_sensors(tmp_path / "first.csv", ["m1,A,,weir,604800"]))
    with start_cluster(tmp_path / "cluster", sensors) as cluster, cluster.create_client() as client:
        added = write_sensors(tmp_path / "added.csv", ["m2,A,,weir,", "m3,B,,weir,", "r,A,L,weir,"])
        run_cluster_command("add-sensors", "--sensors", added)
        cluster.wait_until(lambda: [each.is_available for each in client.get_links()] == [True] * 3)
        assert {each.link: (each.state, each.sensor_count) for each in client.get_links()} == {
            "L": ("gateway_offline", 1),
            "no-radio:A": ("normal", 2),
            "no-radio:B": ("normal", 1),
        }
        assert client.get_sensors()["link"].to_pylist() == ["L", "", "", ""]
        assert client.get_sensors()["error_bound"].to_pylist() == [0.05, 0, 0, 0]
        run_command("status", "--cluster", cluster.directory)

        client.add_reading("m3", 1.5, timestamp="2020-01-01T00:00:00Z")
        error = run_cluster_command("retire-sensors", "m3", "--at=2019-01-01", expected_status=2)
        assert "--at must not precede 2020-01-01T00:00:01Z" in error
        run_cluster_command("replace-sensors", "m1")
        run_cluster_command("retire-sensors", "m3")
        run_cluster_command("move-sensors", "m2", "--link", "L")
        error = run_cluster_command("move-sensors", "r", "--link", "no-radio:A", expected_status=2)
        assert "has no radio" in error
        assert client.read_readings()["value"].to_pylist() == [1.5]
        assert client.read_readings(sensor="m3", address=0)["value"].to_pylist() == [1.5]
        arguments = "--cluster", cluster.directory, "--sensor", "m3", "--start", "1900-01-01"
        assert " 1.5 " in run_command("extremes", *arguments).stdout
        assert client.get_gaps(sensor=["m1", "m3"]).num_rows == 0
        assert client.get_latest()["value"].null_count == 3


def test_token_of_one_dam_uses_a_sensor_id_that_another_dam_had(tmp_path):
    def create_client(role):
        options = f"--role={role}", "--dam=B", f"--cluster={cluster.directory}"
        token = run_command("token", "create", role, *options).stdout.strip()
        settings = load_client_settings(cluster.directory)
        return Client(settings.urls, token, settings.ca_file)

    sensors = read_inventory(write_sensors(tmp_path / "first.csv", ["m,A,,weir,"]))
    with start_cluster(tmp_path / "cluster", sensors) as cluster, cluster.create_client() as admin:
        admin.add_reading("m", 1.5, timestamp="2020-01-01T00:00:00Z")
        run_command("cluster", "retire-sensors", cluster.directory, "m", "--at=2021-01-01")
        added = write_sensors(tmp_path / "added.csv", ["m,B,,weir,"])
        run_command("cluster", "add-sensors", cluster.directory, "--sensors", added)
        with create_client("recorder") as client:
            assert client.add_reading("m", 2.5, timestamp="2022-01-01T00:00:00Z").is_stored
            with pytest.raises(InvalidInputError, match="a dam that the token lacks"):
                client.add_reading("m", 3.5, timestamp="2020-06-01T00:00:00Z")
            assert [each.value for each in client.get_entries("m")] == [2.5]
            assert len(client.get_loads()) == 1
        with create_client("operator") as client:
            body = {"formulas": [{"sensor_id": "flow", "expression": '2 * "m"'}]}
            client.send_request("PUT", "/api/v1/formulas", json=body)
            assert client.read_readings(sensor="flow")["value"].to_pylist() == [5]
        assert admin.read_readings(sensor="m")["value"].to_pylist() == [1.5, 2.5]
