"""The readings of an abandoned spool, through the commands of a real node."""

import time

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.protocol.records import LostRange, SeriesStart, StateRecord
from rokstad.storage.summary import LATE_UPLOAD_KEY
from tests.devices.test_replacement import list_conditions
from tests.support.cluster import ProcessCluster, run_command
from tests.support.delivery import create_block
from tests.support.stopped_node import LINK, StoppedNode, create_sensor


def test_one_command_includes_the_late_readings_of_a_dam(tmp_path):
    sensors = [create_sensor(name) for name in ("first", "second")]
    create_cluster(tmp_path, sensors, base_port=reserve_base_port(1), node_count=1)
    start, records = int(time.time()) - 100, [StateRecord(LATE_UPLOAD_KEY, (0, 0), b"")]
    for address in range(len(sensors)):
        records += [SeriesStart(address, start), LostRange(address, start, start + 5)]
        records.append(create_block(address, start + 2, [1] * 8))
    with StoppedNode(tmp_path / "node-00").open_store() as store:
        store.write({LINK: records})
    include = "instrument", "include", "--cluster", tmp_path
    with ProcessCluster(tmp_path) as cluster, cluster.create_client() as client:

        def count_lost_rows():
            run_command("export", "--cluster", tmp_path, "--output", path := tmp_path / "rows.csv")
            return path.read_text().count("lost")

        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        cluster.wait_until(lambda: list_conditions(cluster).count("excluded_readings") == 1)
        assert [each.sensor_id for each in client.get_excluded_readings()] == ["first", "second"]
        assert count_lost_rows() == 10
        assert cluster.read_configuration("node-00").register_revision == 0
        assert "one of sensor" in run_command(*include, expected_status=2).stderr
        assert "needs a sensor" in run_command(*include, "--address=0", expected_status=2).stderr

        assert "Revision 1 has changed" in run_command(*include, f"--dam={sensors[0].dam}").stdout
        assert count_lost_rows() == 4 and not client.get_excluded_readings()
        assert "no selected" in run_command(*include, f"--link={LINK}", expected_status=2).stderr
        assert [each.changes[-1].action for each in client.get_installations()] == ["corrected"] * 2
