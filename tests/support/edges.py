"""A provisioned `rokstad edge` beside a cluster of real processes."""

import ssl
import tomllib

import httpx

from tests.support.cluster import run_command
from tests.support.devices import find_udp_address


class EdgeSite:
    def __init__(self, cluster, directory, dam="dam"):
        self.cluster, self.directory = cluster, directory
        self.address, self.api_address = find_udp_address(), find_udp_address()
        self.cluster_option = f"--cluster={cluster.directory}"
        run_command(
            "provision", self.cluster_option, "--edge", f"--dam={dam}", "--output", directory
        )
        self.settings = tomllib.loads((directory / "edge.toml").read_text())

    def start_edge(self, *options):
        addresses = "--listen", self.address, "--api", self.api_address
        return self.cluster.start_command(
            "edge", self.directory / "edge.toml", *addresses, *options
        )

    def send_request(self, path, token=None):
        context = ssl.create_default_context(cafile=self.directory / "edge" / "client-ca.pem")
        headers = {"Authorization": f"Bearer {token or self.settings['token']}"}
        url = f"https://{self.api_address}/api/v1/{path}"
        return httpx.get(url, headers=headers, verify=context, trust_env=False)

    def read_json(self, path):
        try:
            return self.send_request(path).json()
        except httpx.TransportError:
            return {}

    def get_link(self):
        return self.read_json("edge").get("links", [{}])[0]

    def get_view(self):
        with self.cluster.create_client() as client:
            (view,) = client.get_cluster().edges
        return view

    def has_unsaved_time_after(self, feed_time):
        readings = self.read_json("latest?sensor=clock").get("readings", [])
        return any(each["value"] > feed_time and not each["is_saved"] for each in readings)
