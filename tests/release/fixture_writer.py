"""`python -m tests.release.fixture_writer DIRECTORY` runs a node and keeps what it stored.

DIRECTORY gets the node's settings and data without keys or etcd's files, a sensor's flash,
`responses.json` with the node's last API responses, and `log.json.gz` with its whole alarm log.
"""

import gzip
import json
import random
import shutil
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import numpy as np

from rokstad.admin.administrator import Administrator
from rokstad.configuration.model import Role, Token, hash_token
from rokstad.configuration.token_commands import CreateToken
from rokstad.devices.file_flash import Installation, open_flash
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from rokstad.protocol.rates import Coding, Epoch, Mode, Rate, RateVersion
from rokstad.protocol.records import Block, LostRange, RateRecord, SeriesStart, StateRecord
from rokstad.sensor.flash import Bounds
from rokstad.storage.store import Store
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.cluster import start_cluster
from tests.support.receivers import HOST, start_broker, start_smtp_server, start_webhook_server

# Five minutes before an hour, so that the node seals some of the readings and logs the others.
START = 1_767_225_300
# The length of the scenario, in seconds.
DURATION = 1200
LINK = "dam/1 '007'"
SENSORS = assign_addresses(
    [
        SensorInfo(f"måler-{index}", "dam", LINK, "strain", (index, 0.5, -2.0), "mm", "Crest")
        for index in range(16)
    ]
)
# The secret of `TOKEN`.
TOKEN_SECRET = "fixture-secret"
# A token besides the administrator's.
TOKEN = Token("kari", Role.OPERATOR, START)
RULE = {"type": "limit", "name": "limit", "sensor": "måler-1", "high": 50.0}
# A short run has no lost range, pending rate or retention horizon. Another link gets them.
RECORD_LINK = "records"
# The epoch of `RECORD_LINK`.
EPOCH = Epoch(3, 7)
RATE = RateRecord(
    address=1,
    revision=(3, 2),
    active=Rate(RateVersion(EPOCH, 1), Coding(Mode.SELF_CONTAINED, 60, 32)),
    pending=Rate(RateVersion(EPOCH, 2), Coding(Mode.SYNDROME, 24, 40, 1, 7, 9)),
)
# Readings ahead of a backlog, as blocks of one second with the symbol 1.
FRAGMENTS = [Block(0, second, second + 1, b"\x02") for second in range(START, START + 500, 100)]
# The newest values of 15 sensors reach this limit, so each cycle of the rule logs 32 entries.
CYCLED_RULE = {"type": "limit", "name": "cycled", "kind": "strain", "high": -900}
# Enough cycles that the oldest events have left the owner's memory.
CYCLE_COUNT = 72
# The content of the sensor's flash. The last is `MISSING`.
FLASH_SYMBOLS = [7, -3, 1 << 30]
# The seconds of `FLASH_SYMBOLS`.
FLASH_BOUNDS = Bounds(START, START + 3)


def create_series() -> np.ndarray:
    """Return correlated values, with special ones in the first sensor and a step in the second."""
    seconds = np.arange(DURATION)
    series = np.add.outer(np.arange(len(SENSORS)) * 0.31, seconds**2 % 97 * 0.37 - 12)
    series[0, ::100] = np.resize([np.nan, 1e300, -np.inf], DURATION // 100)
    series[1, 900:] += 100
    return series


def run_node(directory: Path) -> dict:
    """Collect the series with one node in `directory`, and return its last responses by path."""
    scenario_path = write_scenario(directory, ScenarioSettings(), SENSORS, START, create_series())
    with (
        start_broker(directory) as broker_port,
        start_webhook_server() as webhook,
        start_smtp_server() as mailbox,
        start_cluster(directory / "cluster", SENSORS) as cluster,
        cluster.create_client() as client,
    ):

        def call_api(method, path, **body):
            return client.send_request(method, f"/api/v1/{path}", json=body or None).json()

        def has_cycled_alarms():
            alarms = call_api("GET", "alarms")["alarms"]
            return any(each["is_active"] and each["rule"] == "cycled" for each in alarms)

        call_api("POST", "alarms/rules", **RULE)
        call_api("POST", "alarms/channels", type="webhook", name="hook", url=webhook.url)
        server = {"host": HOST, "port": mailbox.port, "security": "none"}
        addresses = {"sender": "a@example.org", "recipients": ["b@example.org"]}
        call_api("POST", "alarms/channels", type="email", name="mail", **server, **addresses)
        call_api("PUT", "mqtt", host=HOST, port=broker_port, tls=False)
        with Administrator(cluster.directory) as administrator:
            administrator.execute_command(CreateToken(hash_token(TOKEN_SECRET), TOKEN))
        assert cluster.start_field(scenario_path, directory / "run", "--speed=200").wait() == 0
        cluster.wait_until(lambda: any(directory.rglob("archive/*/manifest")))
        for index in range(2 * CYCLE_COUNT):
            if index % 2:
                client.send_request("DELETE", "/api/v1/alarms/rules/cycled")
            else:
                call_api("POST", "alarms/rules", **CYCLED_RULE)
            cluster.wait_until(lambda index=index: has_cycled_alarms() != index % 2)
        period = {"start": "2026-01-01T00:00:00Z", "end": "2026-01-01T00:01:00Z"}
        call_api("POST", "annotations", type="flag", sensor="måler-2", text="frozen", **period)
        alarm_ids = [alarm["id"] for alarm in call_api("GET", "alarms")["alarms"]]
        call_api("POST", "alarms/acknowledgements", ids=alarm_ids, comment="inspected")
        call_api("POST", "alarms/acknowledgements", ids=alarm_ids[:1], comment="again")
        alarm_ids = [alarm["id"] for alarm in call_api("GET", "alarms")["alarms"]]
        call_api("POST", "alarms/shelves", ids=alarm_ids[:1], duration_seconds=600, comment="work")
        paths = ("sensors", "alarms", "alarms/rules", "alarms/channels", "mqtt")
        responses = {path: call_api("GET", path) for path in (*paths, "annotations")}
        responses["alarms/events"] = call_api("GET", "alarms/events?limit=20000")
        cluster.stop_nodes("node-00")
    return responses


def write_fixture(output_directory: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        responses, node = run_node(Path(name)), Path(name, "cluster/node-00")
        ignored = shutil.ignore_patterns("etcd*")
        shutil.copytree(node / "data", output_directory / "data", ignore=ignored)
        shutil.copy(node / "node.toml", output_directory)
    log = json.dumps(responses.pop("alarms/events")).encode()
    (output_directory / "log.json.gz").write_bytes(gzip.compress(log, mtime=0))
    (output_directory / "responses.json").write_text(json.dumps(responses, indent=1) + "\n")
    with closing(Store(output_directory / "data/store")) as store:
        horizon = StateRecord(HORIZON_KEY, (3, 1), encode_horizon(START - 20))
        records = [SeriesStart(0, START - 10), LostRange(0, START - 10, START), RATE, horizon]
        store.write({RECORD_LINK: records + FRAGMENTS}, {RECORD_LINK: EPOCH})
    with open_flash(
        output_directory / "sensor.flash", Installation("sensor", "sensor"), random.Random(1)
    ) as flash:
        flash.append_symbols(START, np.array(FLASH_SYMBOLS))


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
