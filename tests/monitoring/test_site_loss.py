"""A site's loss is one alarm at a webhook and in an email, on five node processes."""

from msgspec.structs import replace

from tests.monitoring.test_administration import invoke_command
from tests.support.alarms import create_sensors
from tests.support.cluster import run_command, start_cluster
from tests.support.receivers import HOST, start_smtp_server, start_webhook_server

SENSORS = [
    replace(sensor, link=f"link-{sensor.address:02}", dam=f"dam-{sensor.address}", address=0)
    for sensor in create_sensors(12)
]
ZONES = ["north", "north", "south", "south", "west"]


def test_each_lost_site_is_one_notification_that_names_it(tmp_path):
    def list_events():
        events = {each["id"]: each for each in webhook.get_events()}.values()
        return [(each["type"], each["alarm"]["condition"], each["message"]) for each in events]

    def list_open_alarms():
        with cluster.create_client("node-04") as client:
            return client.send_request("GET", "/api/v1/alarms").json()["alarms"]

    with (
        start_cluster(tmp_path / "cluster", SENSORS, node_count=5, zones=ZONES) as cluster,
        start_webhook_server() as webhook,
        start_smtp_server() as mailbox,
    ):
        invoke_command(cluster, "alarm rule delete default-dead-link")
        invoke_command(cluster, f"alarm channel webhook hook {webhook.url} --reminder-seconds 0")
        invoke_command(
            cluster,
            f"alarm channel email mail --host {HOST} --port {mailbox.port} --security none "
            "--from a@example.org --to b@example.org --dam dam-7 --reminder-seconds 0",
        )
        cluster.wait_until(
            lambda: b"mail" in cluster.read_configuration("node-04").documents.get("alarms", b"")
        )

        cluster.kill_nodes("node-00", "node-01")
        cluster.wait_until(lambda: mailbox.messages)
        message = "Site 'north' is down: no node there is running or reachable"
        assert cluster.wait_until(list_events) == [("raised", "site_unavailable", message)]
        assert [each["message"] for each in list_open_alarms()] == [message]

        cluster.kill_nodes("node-02", "node-03")
        cluster.wait_until(lambda: len(mailbox.messages) == 2 == len(list_events()))
        assert list_events()[1][:2] == ("raised", "link_unavailable")
        assert list_events()[1][2].startswith("Sites 'north', 'south' are not reachable")
        assert "12 links" in list_events()[1][2]
        assert all("'north'" in each["Subject"] for each in mailbox.messages)

        cluster.start_nodes("node-00", "node-01", "node-02", "node-03")
        cluster.wait_until_healthy()
        cluster.wait_until(lambda: len(list_events()) >= 4)
        cluster.wait_until(lambda: len(list_open_alarms()) == 2)
        assert sorted(each[:2] for each in list_events()[2:]) == [
            ("cleared", "link_unavailable"),
            ("cleared", "site_unavailable"),
        ]
        [outage] = (each for each in list_open_alarms() if each["condition"] == "link_unavailable")
        arguments = "--minutes", 5, "--comment", "test", "--cluster", cluster.directory
        result = run_command("alarm", "shelve", outage["id"], *arguments, expected_status=2)
        assert "cannot be shelved" in result.stderr
