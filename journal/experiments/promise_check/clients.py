"""The clients, each a thread that appends to the record. They use only the HTTP API."""

import contextlib
import json
import math
import random
import ssl
import threading
import time
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx

from .record import (
    FIELD_SENSORS,
    FORMULAS,
    MANUAL_FORMULA,
    MANUAL_SENSOR,
    REAL_SENSORS,
    Response,
    convert_row,
    parse_time,
)

SERIES = [*REAL_SENSORS, *FIELD_SENSORS, *FORMULAS]
COLUMNS = ["error_bound", "time_error_seconds"]


def start_webhook(events, is_refusing):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status = 503 if is_refusing() else 200
            if status == 200:
                events.extend((time.time(), event) for event in body["events"])
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/"


class Clients:
    def __init__(self, deployment, revoked_token):
        self.deployment, self.record, self.rng = deployment, deployment.record, random.Random(1)
        self.revoked_token, self.cursor, self.checkpoint = revoked_token, None, None
        # The confirmed entries, and the write that must be repeated until it is confirmed.
        self.entries, self.pending_write, self.entry_lock = {}, None, threading.Lock()
        self.is_stopped = threading.Event()
        tasks = self.follow_stream, *[self.send_query] * 3, self.write_entry, self.use_revoked_token
        for task in tasks:
            threading.Thread(target=self._repeat_task, args=(task,), daemon=True).start()

    def _repeat_task(self, task):
        while not self.is_stopped.wait(0.4):
            try:
                with contextlib.suppress(httpx.HTTPError, ssl.SSLError):
                    task()
            except Exception:  # noqa: BLE001 (a failed client must fail the run)
                self.record.failures.append(traceback.format_exc())
                time.sleep(5)

    def get_position(self, sensor_id):
        rows = self.record.stream.get(sensor_id)
        return rows[-1][0] if rows else -math.inf

    def follow_stream(self):
        """Keep the rows up to each checkpoint, and change the node every 20 s."""
        deployment, rows, deadline = self.deployment, [], time.time() + 20
        body = {"cursor": self.cursor} if self.cursor else {"sensor": SERIES}
        with deployment.http.stream(
            "POST",
            deployment.get_url(self.rng.choice(deployment.nodes), "stream"),
            json=body | {"column": COLUMNS},
            headers={"Authorization": f"Bearer {deployment.token}"},
            timeout=4,
        ) as response:
            if response.status_code != 200:
                self.checkpoint = response.read()
                assert response.status_code in (401, 503), self.checkpoint
                return
            for item in map(json.loads, filter(None, response.iter_lines())):
                if "cursor" not in item:
                    rows.append(item)
                    continue
                now = time.time()
                for row in rows:
                    series = self.record.stream.setdefault(row["sensor_id"], [])
                    series.append((*convert_row(row), now))
                for each in item["changed"]:
                    start = parse_time(each["start"]) if each["start"] else -math.inf
                    end = parse_time(each["end"]) if each["end"] else math.inf
                    self.record.changed.append((now, each["sensor_id"], start, end))
                self.cursor, self.checkpoint, rows = item.pop("cursor"), item, []
                if now > deadline or self.is_stopped.is_set():
                    return

    def send_query(self):
        rng, sensor_id = self.rng, self.rng.choice(SERIES)
        if not (rows := self.record.stream.get(sensor_id)):
            return
        kind = rng.choice(["readings", "readings", "aggregates", "extremes", "latest"])
        start = rng.choice([rng.choice(rows)[0], rows[-1][0] - rng.randrange(150)])
        start = max(start, rows[0][0])
        parameters = {"sensor": sensor_id, "start": start, "end": start + rng.randrange(30, 400)}
        if kind == "readings":
            parameters["column"] = COLUMNS
        elif kind == "aggregates":
            step = rng.choice([7, 60, 300, 3600])
            start -= start % step
            parameters |= {"step": step, "start": start, "end": start + step * rng.randrange(1, 30)}
        elif kind == "latest":
            parameters = {"sensor": sensor_id}
        node, sent_at = rng.choice(self.deployment.nodes), time.time()
        route = "readings" if kind == "aggregates" else kind
        response = self.deployment.send_request(route, node=node, params=parameters)
        assert response.status_code in (200, 401, 503), (route, parameters, response.text)
        body = response.raise_for_status().json()
        body = body["extremes" if kind == "extremes" else "readings"]
        body = list(map(convert_row, body)) if kind == "readings" else body
        self.record.responses.append(Response(kind, node, parameters, sent_at, time.time(), body))

    def write_entry(self):
        """Add, correct or withdraw an entry, and then read all from another node."""
        with self.entry_lock:
            second = 10**9 + 3600 * self.rng.randrange(60)
            value = None if self.rng.random() < 0.2 else self.rng.uniform(-9, 9)
            if value is None and second not in self.entries and not self.pending_write:
                return
            second, value = self.pending_write = self.pending_write or (second, value)
            if value is None:
                route = "entries/withdrawals"
                body = {"sensor": MANUAL_SENSOR, "start": str(second), "end": str(second + 1)}
            else:
                reading = {"sensor_id": MANUAL_SENSOR, "timestamp": str(second), "value": value}
                route, body = "entries", {"readings": [reading], "correct": True}
            body["reason"] = "check"
            response = self.deployment.send_request(route, method="POST", json=body)
            # The first attempt of a withdrawal may have taken effect.
            if value is not None or response.status_code not in (400, 404):
                assert response.status_code in (200, 401, 503), response.text
                response.raise_for_status()
            self.entries = {k: v for k, v in (self.entries | {second: value}).items() if v}
            self.pending_write = None
            self.record.entry_reads.append((time.time(), self.entries, *self.read_entries()))

    def read_entries(self):
        parameters = {"sensor": [MANUAL_SENSOR, MANUAL_FORMULA]}
        response = self.deployment.send_request("readings", params=parameters)
        series = {name: {} for name in parameters["sensor"]}
        for row in response.raise_for_status().json()["readings"]:
            series[row["sensor_id"]][int(parse_time(row["timestamp"]))] = row["value"]
        return tuple(series.values())

    def use_revoked_token(self):
        route = self.rng.choice(["links", "latest?partial=true", "sensors"])
        status = self.deployment.send_request(route, token=self.revoked_token).status_code
        self.record.revoked_statuses.append((time.time(), status))
