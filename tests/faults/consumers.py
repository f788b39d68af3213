"""Threads that record streams, queries and rate tables while the faults run."""

import contextlib
import http.client
import json
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from rokstad.client import Client
from rokstad.errors import UnavailableError
from tests.faults.api import REQUEST_ERRORS, Api, create_selector
from tests.faults.cluster import MAX_AGE, NODES, Cluster
from tests.faults.devices import ADDED_LINKS, INITIAL_LINKS, Devices
from tests.faults.entries import MANUAL_SENSORS, send_random_request
from tests.faults.history import Batch, History, Stream, Workload
from tests.faults.stale_sensors import publish_rate_table
from tests.faults.workload import convert_feed_message, convert_json_readings, convert_readings


class Consumers:
    def __init__(self, cluster: Cluster, seed: int, feed_messages: list | None) -> None:
        """`feed_messages` is the growing list of an MQTT subscriber, if the run has one."""
        self._control_directory = cluster.control_directory
        self._api, self._history = cluster.api, cluster.history
        self._rng = random.Random(seed)
        self._links = cluster.history.workload.get_links()
        self._newest_seconds = dict.fromkeys(self._links, 0)
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor(5 * len(NODES) + 6)
        self._futures = [
            self._executor.submit(self._follow_stream, self._api, self._history, "arrow", None),
            self._executor.submit(
                self._follow_stream, self._api, self._history, "ndjson", self._links[-1]
            ),
            self._executor.submit(self._follow_client_stream, cluster.directory, self._links[1]),
            # One per node, so that stale, isolated and recovering nodes are always queried.
            *(
                self._executor.submit(poll_node, node)
                for poll_node in (
                    self._repeat_queries,
                    self._repeat_summaries,
                    self._poll_rate_tables,
                    self._repeat_entry_requests,
                )
                for node in NODES
            ),
        ]
        if devices := cluster.devices:
            self._futures += [
                self._executor.submit(self._follow_stream, devices.api, devices.history, name, None)
                for name in ("arrow", "ndjson")
            ]
            self._futures += [
                self._executor.submit(self._repeat_device_queries, devices, node) for node in NODES
            ]
        if feed_messages is not None:
            self._futures.append(self._executor.submit(self._follow_feed, feed_messages))

    def close(self) -> None:
        self._is_stopped.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def _follow_stream(
        self, api: Api, history: History, body_format: str, link: str | None
    ) -> None:
        workload = history.workload
        stream = Stream(f"{body_format} stream", workload.get_sensors(link))
        history.streams.append(stream)
        parse_body = _parse_arrow if body_format == "arrow" else _parse_ndjson
        position = create_selector(workload, link)
        while not self._is_stopped.wait(0.2):
            node, body = self._rng.choice(NODES), {"format": body_format} | position
            reconnect_at = time.monotonic() + self._rng.uniform(2, 20)
            with (
                contextlib.suppress(*REQUEST_ERRORS, pa.ArrowInvalid),
                api.open_response(node, "stream", body) as response,
            ):
                for readings, checkpoint in parse_body(workload, response):
                    position = {"cursor": checkpoint["cursor"]}
                    if readings.size:
                        stream.batches.append(Batch(time.monotonic(), readings))
                        sensor, second, _, _ = readings[-1]
                        self._newest_seconds[workload.sensor_links[sensor]] = int(second)
                    if self._is_stopped.is_set() or time.monotonic() > reconnect_at:
                        break

    def _follow_client_stream(self, cluster_directory: Path, link: str) -> None:
        """Follow `link` with the product's client, which changes nodes by itself."""
        workload = self._history.workload
        stream = Stream("client stream", workload.get_sensors(link))
        self._history.streams.append(stream)
        position = {"link": link}
        with Client.from_directory(cluster_directory, retry_seconds=1) as client:
            while not self._is_stopped.is_set():
                with contextlib.suppress(UnavailableError):
                    for batch in client.stream_readings(**position):
                        position = {"cursor": batch.cursor}
                        readings = convert_readings(workload, batch.readings)
                        stream.batches.append(Batch(time.monotonic(), readings))
                        if self._is_stopped.is_set():
                            break

    def _follow_feed(self, messages: list[tuple[str, dict]]) -> None:
        """Record the MQTT feed without its repeats, by the rule in docs/reference/feeds.md."""
        workload = self._history.workload
        stream = Stream("MQTT feed", workload.get_sensors(None))
        self._history.streams.append(stream)
        next_seconds = dict.fromkeys(workload.sensor_ids, 0)
        while not self._is_stopped.wait(0.2):
            parts = []
            for _ in range(len(messages)):
                _, message = messages.pop(0)
                if message["sensor_id"] in INITIAL_LINKS | ADDED_LINKS | MANUAL_SENSORS:
                    continue
                readings = convert_feed_message(workload, message)
                readings = readings[readings["second"] >= next_seconds[message["sensor_id"]]]
                if readings.size:
                    next_seconds[message["sensor_id"]] = readings["second"][-1] + 1
                    parts.append(readings)
            if parts:
                stream.batches.append(Batch(time.monotonic(), np.concatenate(parts)))

    def _repeat_queries(self, node: str) -> None:
        while not self._is_stopped.wait(self._rng.uniform(0.2, 1.5)):
            link = self._rng.choice(self._links)
            start = max(0, self._newest_seconds[link] - self._rng.choice([10, 30, 60, 300]))
            end = self._rng.choice([None, start + self._rng.randint(1, 90)])
            with contextlib.suppress(*REQUEST_ERRORS):
                self._api.query_readings(node, link, start, end)

    def _repeat_entry_requests(self, node: str) -> None:
        while not self._is_stopped.wait(self._rng.uniform(0.2, 1.5)):
            send_random_request(self._api, node, self._history.entries, self._rng)

    def _repeat_device_queries(self, devices: Devices, node: str) -> None:
        while not self._is_stopped.wait(self._rng.uniform(1, 4)):
            now = int(time.time()) - devices.history.workload.start
            with contextlib.suppress(*REQUEST_ERRORS):
                devices.api.query_latest(node, None)
                query = devices.api.query_readings(node, None, max(0, now - 10 * MAX_AGE), None)
                # Link time is wrong by hours. Repeating such results would exhaust the memory.
                if not devices.history.is_in_workload(query.readings).all():
                    devices.history.failures.append(f"{node} returned rows beyond the run's end")
                    return

    def _repeat_summaries(self, node: str) -> None:
        api = self._api
        while not self._is_stopped.wait(self._rng.uniform(0.5, 2.5)):
            # Only a multiple of 300 s is answered from stored rollups.
            query_aggregates = partial(api.query_aggregates, step=self._rng.choice([170, 300]))
            send_query = self._rng.choice([api.query_latest, api.query_gaps, query_aggregates])
            with contextlib.suppress(*REQUEST_ERRORS):
                send_query(node, self._rng.choice(self._links))

    def _poll_rate_tables(self, node: str) -> None:
        while not self._is_stopped.wait(self._rng.uniform(1, 4)):
            with contextlib.suppress(*REQUEST_ERRORS):
                epochs = self._get_recovered_epochs(node)
                tables = [
                    self._api.get_rate_table(node, link, epoch) for link, epoch in epochs.items()
                ]
                if self._get_recovered_epochs(node) == epochs:
                    self._history.rate_tables.extend(tables)
                    for table in tables:
                        publish_rate_table(self._control_directory, table)

    def _get_recovered_epochs(self, node: str) -> dict[str, int]:
        links = self._api.get_json(node, "links")["links"]
        links = [link for link in links if link["link"] in self._links]
        return {link["link"]: link["epoch"] for link in links if link["is_recovered"]}


def _parse_arrow(
    workload: Workload, response: http.client.HTTPResponse
) -> Iterator[tuple[np.ndarray, dict]]:
    for batch, metadata in pa.ipc.open_stream(response).iter_batches_with_custom_metadata():
        yield convert_readings(workload, batch), json.loads(metadata[b"checkpoint"])


def _parse_ndjson(
    workload: Workload, response: http.client.HTTPResponse
) -> Iterator[tuple[np.ndarray, dict]]:
    rows = []
    while (line := response.readline()).endswith(b"\n"):
        row = json.loads(line)
        if "cursor" in row:
            yield convert_json_readings(workload, rows), row
            rows = []
        else:
            rows.append(row)
