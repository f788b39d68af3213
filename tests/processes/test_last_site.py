"""Two of three sites are given up under load, and then turn out to be alive."""

import asyncio
import signal
from contextlib import aclosing

import pytest

from rokstad.admin.recovery import plan_recovery
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.simulation.live.verification import verify_readings
from tests.support.cluster import run_command, start_cluster
from tests.support.consumer import BackgroundConsumer

LAST_SITE, LOST_SITES = ("node-00", "node-03"), ("node-01", "node-02", "node-04")


async def fetch_as_gateway(directory):
    async with aclosing(ClusterSession(directory, PeerKind.GATEWAY, timeout_seconds=2)) as session:
        return await session.fetch_configuration(needs_majority=False)


def test_last_site_resumes_and_the_others_stop_when_they_return(scenario, tmp_path):
    directory = tmp_path / "cluster"
    with start_cluster(directory, scenario.sensors, node_count=5, zones=list("abcab")) as cluster:
        settings, old_addresses = load_client_settings(directory), directory / "gateway/nodes.json"
        old_text = old_addresses.read_text()
        revoked = run_command("token", "create", "kari", "--cluster", directory).stdout.strip()
        consumer = BackgroundConsumer(cluster, scenario)
        field = cluster.start_field(scenario.path, tmp_path / "field", "--speed=15")
        consumer.wait_for_progress()

        # The last site misses acknowledged readings and a revocation.
        cluster.kill_nodes(*LAST_SITE)
        run_command("token", "revoke", "kari", "--cluster", directory)
        consumer.wait_for_progress()
        cluster.signal_nodes(signal.SIGSTOP, *LOST_SITES)
        paused = {name: cluster.processes.pop(name) for name in LOST_SITES}
        try:
            assert field.poll() is None
            cluster.start_nodes(*LAST_SITE)
            cluster.wait_until(lambda: len(plan_recovery(directory).copies) == len(LAST_SITE))
            options = "--give-up=b,c", "--keep-token"
            output = run_command("cluster", "recover", directory, *options).stdout
            assert "Acknowledged readings may be missing on 2 link(s)" in output
            assert "--replicas 5" in output and "rokstad loads list" in output
            cluster.wait_until_healthy()
            assert field.wait(120) == 0
            consumer.verify_readings()
            with cluster.create_client() as client:
                verify_readings(scenario, client.read_readings())
            with (
                Client(settings.urls[:1], revoked, settings.ca_file) as client,
                pytest.raises(InvalidInputError, match="suspended"),
            ):
                client.get_sensors()

            # A gateway that starts again, and reaches only the old sites, refuses them.
            cluster.signal_nodes(signal.SIGSTOP, *LAST_SITE)
        finally:
            cluster.processes |= paused
        cluster.signal_nodes(signal.SIGCONT, *LOST_SITES)
        old_addresses.write_text(old_text)
        with pytest.raises(UnavailableError):
            asyncio.run(fetch_as_gateway(directory))
        assert all(process.poll() is None for process in paused.values())

        cluster.signal_nodes(signal.SIGCONT, *LAST_SITE)
        assert [process.wait(60) for process in paused.values()] == [1, 1, 1]
        cluster.kill_nodes(*LOST_SITES)
        cluster.wait_until_healthy()

        # The readings of a node that was given up can still be imported.
        cluster.stop_nodes("node-00")
        run_command("restore", cluster.get_data_directory("node-01"), directory / "node-00")
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        with cluster.create_client() as client:
            verify_readings(scenario, client.read_readings())
