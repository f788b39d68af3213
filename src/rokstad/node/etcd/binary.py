"""Finds etcd on PATH, or installs it from conda-forge into the user's cache directory."""

import asyncio
import fcntl
import functools
import os
import platform
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import platformdirs

from rokstad.errors import RokstadError

_MINIMUM_VERSION = (3, 4)
# Releases 3.5.0 to 3.5.2 can corrupt their data, and 3.5.1 to 3.5.19 do not store the promotion of
# a learner, which is how a node's member rejoins (etcd's issues 19557 and 20793).
_UNSAFE_VERSION = (3, 5)
_FIRST_SAFE_PATCH = 20
_INSTALL_TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class EtcdBinary:
    path: Path
    version: tuple[int, int]


def build_etcd_environment() -> dict[str, str]:
    """Return an environment without the caller's ETCD_* settings and proxies."""
    # A second thread of Go's scheduler costs a third more CPU time, in wakeups that find no work.
    environment = {"PATH": os.environ.get("PATH", os.defpath), "GOMAXPROCS": "1"}
    if platform.machine() in ("aarch64", "arm64"):
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # etcd 3.4 does not start without it.
    return environment


@functools.cache
def find_etcd() -> EtcdBinary:
    """Return etcd 3.4 or later, installing it if necessary."""
    if (path := shutil.which("etcd")) and (binary := _inspect_binary(Path(path))):
        return binary
    cached_path = platformdirs.user_cache_path("rokstad") / "etcd"
    if binary := _inspect_binary(cached_path):
        return binary
    cached_path.parent.mkdir(parents=True, exist_ok=True)
    with cached_path.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return _inspect_binary(cached_path) or _install_binary(cached_path)


def _inspect_binary(path: Path) -> EtcdBinary | None:
    try:
        output = subprocess.check_output([path, "--version"], env=build_etcd_environment())
    except (OSError, subprocess.CalledProcessError):
        return None
    match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    major, minor, patch = map(int, match.groups()) if match else (0, 0, 0)
    if (major, minor) == _UNSAFE_VERSION and patch < _FIRST_SAFE_PATCH:
        raise RokstadError(
            f"{path} is etcd {major}.{minor}.{patch}, which can lose data or members; "
            f"replace it with 3.5.{_FIRST_SAFE_PATCH} or later"
        )
    return EtcdBinary(path, (major, minor)) if (major, minor) >= _MINIMUM_VERSION else None


def _install_binary(path: Path) -> EtcdBinary:
    # py-rattler's threads can abort the interpreter as it exits, so it gets its own process.
    result = subprocess.run([sys.executable, "-m", __name__, path], capture_output=True, text=True)
    if binary := _inspect_binary(path):
        return binary
    reason = result.stderr.strip().rpartition("\n")[2]
    raise RokstadError(
        f"etcd 3.4 or later is not on PATH, and installing it from conda-forge failed ({reason}). "
        "Install it, for example with `apt install etcd-server`."
    )


async def _download_binary(path: Path) -> None:
    import rattler

    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        prefix = Path(directory, "prefix")
        async with asyncio.timeout(_INSTALL_TIMEOUT_SECONDS):
            records = await rattler.solve(
                ["conda-forge"],
                [f"etcd>=3.4,<3.5|>=3.5.{_FIRST_SAFE_PATCH},<3.7"],
                virtual_packages=rattler.VirtualPackage.detect(),
            )
            await rattler.install(
                records, prefix, cache_dir=Path(directory, "packages"), show_progress=False
            )
        (prefix / "bin" / "etcd").replace(path)


if __name__ == "__main__":
    asyncio.run(_download_binary(Path(sys.argv[1])))
    os._exit(0)
