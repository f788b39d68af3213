"""A minimal client of the documented HTTP API. Its requests are exempt from partitions."""

import http.client
import json
import ssl
import time
import tomllib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlencode, urljoin

import numpy as np
import pyarrow as pa

from tests.faults.history import (
    AggregateResult,
    GapResult,
    History,
    LatestResult,
    Query,
    RateTable,
    RateVersion,
    Workload,
)
from tests.faults.network import Network
from tests.faults.workload import (
    convert_aggregates,
    convert_gap,
    convert_json_readings,
    convert_readings,
)

REQUEST_ERRORS = (OSError, http.client.HTTPException)
# The values of the Python client, from docs/reference/api.md.
STREAM_TIMEOUT_SECONDS, QUERY_TIMEOUT_SECONDS = 4, 20


class Api:
    def __init__(self, cluster_directory: Path, network: Network, history: History) -> None:
        settings = tomllib.loads((cluster_directory / "client.toml").read_text())
        self._headers = {
            "Authorization": f"Bearer {settings['token']}",
            "Content-Type": "application/json",
        }
        self._context = create_tls_context(cluster_directory)
        self._network = network
        self._history = history

    @contextmanager
    def open_response(
        self,
        node: str,
        route: str,
        body: dict | None = None,
        *,
        method: str | None = None,
        timeout: float = STREAM_TIMEOUT_SECONDS,
        may_conflict: bool = False,
    ) -> Iterator[http.client.HTTPResponse]:
        host, port = self._network.listen_hosts[node], self._network.api_ports[node]
        connection = http.client.HTTPSConnection(host, port, timeout=timeout, context=self._context)
        with closing(connection):
            method, content = ("POST", json.dumps(body)) if body else (method or "GET", None)
            connection.request(method, urljoin("/api/v1/", route), content, self._headers)
            with connection.getresponse() as response:
                # A revocation that is confirmed, but has yet to reach every node, has status 202.
                is_incomplete_revocation = (method, response.status) == ("DELETE", 202)
                is_expected = is_incomplete_revocation or (may_conflict and response.status == 409)
                if response.status not in (200, 201, 204) and not is_expected:
                    message = f"{node}: {route} returned {response.status}: {response.read()!r}"
                    if response.status != 503:
                        self._history.failures.append(message)
                    raise http.client.HTTPException(message)
                yield response

    def get_json(self, node: str, route: str) -> dict:
        with self.open_response(node, route, timeout=QUERY_TIMEOUT_SECONDS) as response:
            return json.load(response)

    def get_rate_table(self, node: str, link: str, owner_epoch: int) -> RateTable:
        started_at, versions = time.monotonic(), {}
        for sensor in self.get_json(node, f"sensors?link={link}")["sensors"]:
            if sensor["rate_version"]:
                epoch, nonce, counter = sensor["rate_version"].split("-")
                versions[sensor["sensor_id"]] = RateVersion(int(epoch), nonce, int(counter))
        return RateTable(link, owner_epoch, versions, started_at, time.monotonic())

    def query_readings(self, node: str, link: str | None, start: int, end: int | None) -> Query:
        """Query a range of `link`, or of all links if it is None, and record the result."""
        workload = self._history.workload
        body = create_selector(workload, link)
        for name, second in (("start", start), ("end", end)):
            if second is not None:
                body[name] = datetime.fromtimestamp(workload.start + second, UTC).isoformat()
        started_at = time.monotonic()
        readings = convert_readings(workload, self.read_table(node, body))
        sensors = workload.get_sensors(link)
        query = Query(started_at, time.monotonic(), sensors, start, end, readings)
        self._history.queries.append(query)
        return query

    def query_addresses(self, node: str) -> np.ndarray:
        """Return the rows of each installation, queried by its address."""
        selector = urlencode(create_selector(self._history.workload, None), doseq=True)
        tables = [
            self.read_table(node, {"link": [each["link"]], "address": each["address"]})
            for each in self.get_json(node, f"installations?{selector}")["installations"]
        ]
        return np.concatenate([convert_readings(self._history.workload, each) for each in tables])

    def query_latest(self, node: str, link: str | None) -> None:
        workload, started_at = self._history.workload, time.monotonic()
        selector = urlencode(create_selector(workload, link), doseq=True)
        rows = self.get_json(node, f"latest?{selector}")["readings"]
        readings = convert_json_readings(workload, [row for row in rows if row["timestamp"]])
        result = LatestResult(started_at, time.monotonic(), workload.get_sensors(link), readings)
        self._history.latest_results.append(result)

    def query_gaps(self, node: str, link: str) -> None:
        workload, started_at = self._history.workload, time.monotonic()
        rows = self.get_json(node, f"gaps?link={link}")["gaps"]
        gaps = [convert_gap(workload, row) for row in rows]
        result = GapResult(started_at, time.monotonic(), workload.get_sensors(link), gaps)
        self._history.gap_results.append(result)

    def query_aggregates(self, node: str, link: str, step: int) -> None:
        workload, started_at = self._history.workload, time.monotonic()
        table = self.read_table(node, create_selector(workload, link) | {"step": step})
        rows = convert_aggregates(workload, table)
        result = AggregateResult(started_at, workload.get_sensors(link), step, rows)
        self._history.aggregate_results.append(result)

    def read_table(self, node: str, parameters: dict) -> pa.Table:
        body = parameters | {"format": "arrow"}
        with self.open_response(node, "readings", body, timeout=QUERY_TIMEOUT_SECONDS) as response:
            return pa.ipc.open_stream(response.read()).read_all()


def create_selector(workload: Workload, link: str | None) -> dict:
    return {"link": [link] if link else workload.get_links()}


def create_tls_context(cluster_directory: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=cluster_directory / "ca.pem")
    context.check_hostname = False  # Certificates name the proxy's address, not the listener's.
    return context
