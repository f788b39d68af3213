"""SeaweedFS as an S3 server on loopback ports. `.ci/run` shows how to install it."""

import json
import os
import shutil
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from xml.etree import ElementTree

import httpx
import platformdirs

from rokstad.admin.ports import reserve_base_port
from rokstad.processes import start_process
from tests.support.cluster import wait_until
from tests.support.receivers import find_program

_HOST = "127.0.0.1"
_CREDENTIALS = {"accessKey": "test-access-key", "secretKey": "test-secret-key"}


class ObjectServer:
    """`environment` has all that a command needs, so that it contacts no other endpoint."""

    def __init__(self, url: str) -> None:
        self.http = httpx.Client(base_url=url, trust_env=False, timeout=30)
        self.environment = {
            "AWS_ENDPOINT_URL": url,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": _CREDENTIALS["accessKey"],
            "AWS_SECRET_ACCESS_KEY": _CREDENTIALS["secretKey"],
            "NO_PROXY": _HOST,
        }

    def create_bucket(self, name: str, *, is_locked: bool = False) -> None:
        """A locked bucket retains each version of an object for a day."""
        headers = {"x-amz-bucket-object-lock-enabled": "true"} if is_locked else {}
        self.http.put(f"/{name}", headers=headers).raise_for_status()
        if is_locked:
            rule = (
                "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>"
                "<DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>"
                "</Rule></ObjectLockConfiguration>"
            )
            self.http.put(f"/{name}?object-lock", content=rule).raise_for_status()

    def count_versions(self, bucket: str) -> Counter[str]:
        """Return how often each of the first 1,000 objects has been written or deleted."""
        root = ElementTree.fromstring(self.http.get(f"/{bucket}?versions").raise_for_status().text)
        entries = [*root.findall("{*}Version"), *root.findall("{*}DeleteMarker")]
        return Counter(entry.find("{*}Key").text for entry in entries)


@contextmanager
def start_object_server(directory: Path) -> Iterator[ObjectServer]:
    installed = platformdirs.user_cache_path("rokstad") / "seaweedfs" / "bin"
    program = shutil.which("weed", path=installed) or find_program("weed")
    directory.mkdir()
    identities = [
        {"name": "backup", "credentials": [_CREDENTIALS], "actions": ["Read", "Write", "List"]},
        {"name": "anonymous", "actions": ["Admin", "Read", "Write", "List"]},
    ]
    (directory / "s3.json").write_text(json.dumps({"identities": identities}))
    base_port = reserve_base_port(2)
    options = {
        "dir": directory,
        "ip": _HOST,
        "ip.bind": _HOST,
        "master.telemetry": "false",
        "master.volumeSizeLimitMB": 4000,
        "volume.max": 100,
        "filer.localSocket": directory / "filer.sock",
        "s3": "true",
        "s3.config": directory / "s3.json",
        "s3.localSocket": directory / "s3.sock",
        "s3.port.iceberg": 0,
    }
    for index, service in enumerate(("s3", "master", "volume", "filer")):
        options[f"{service}.port"] = base_port + 2 * index
        options[f"{service}.port.grpc"] = base_port + 2 * index + 1
    server = ObjectServer(f"http://{_HOST}:{base_port}")

    def is_ready() -> bool:
        assert process.poll() is None, (directory / "log").read_text()[-2000:]
        with suppress(httpx.HTTPError):
            server.http.put("/probe")
            return server.http.put("/probe/object", content=bytes(10_000)).is_success
        return False

    command = [program, "server", *(f"-{name}={value}" for name, value in options.items())]
    environment = {"PATH": os.environ["PATH"], "HOME": str(directory)}
    with (directory / "log").open("wb") as log, server.http:
        process = start_process(command, environment=environment, output=log)
        try:
            wait_until(is_ready)
            yield server
        finally:
            process.kill()
            process.wait()
