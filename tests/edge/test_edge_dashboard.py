"""The dashboard's table of edge collectors, in a real browser."""

from playwright.sync_api import expect

from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.browser import launch_browser, open_page, sign_in
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import find_udp_address


def test_nodes_page_shows_the_state_of_each_edge(tmp_path):
    sensors = assign_addresses([SensorInfo("s", "<b>dam", "link", "strain")])
    with (
        start_cluster(tmp_path / "cluster", sensors) as cluster,
        launch_browser(cluster, tmp_path) as browser,
        open_page(cluster, browser) as page,
    ):
        sign_in(page, cluster, "viewer", route="#nodes")
        panel = page.get_by_role("region", name="Edge collectors")
        expect(panel).to_be_hidden()
        options = "--edge", "--dam=<b>dam", "--output", tmp_path, "--cluster", cluster.directory
        run_command("provision", *options)
        expect(panel).to_contain_text("<b>damUnreachable", timeout=60_000)
        addresses = "--listen", find_udp_address(), "--api", find_udp_address()
        cluster.start_command("edge", tmp_path / "edge.toml", *addresses)
        expect(panel).to_contain_text("Standby0 readings", timeout=60_000)
