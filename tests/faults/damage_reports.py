"""Checks that `backup` and `restore` report exactly the files that a fault has corrupted."""

import hashlib
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

REPORT_HEADING = "error: these parts are damaged or were skipped:\n"


def compute_fingerprint(path: Path) -> tuple[str, bytes]:
    return path.name, hashlib.sha256(path.read_bytes()).digest()


def list_corrupt_segments(
    data_directory: Path,
    fingerprints: Collection[tuple[str, bytes]],
    directory_name: str = "archive",
) -> set[str]:
    """Return the names of the segments or parts with a file that is still as it was corrupted."""
    names = set()
    for path in data_directory.glob(f"store/{directory_name}/*/*.*"):
        # The running node may have replaced the file.
        with suppress(FileNotFoundError):
            if compute_fingerprint(path) in fingerprints:
                names.add(path.name.partition(".")[0])
    return names


def find_report_errors(output: str, required: Iterable[str], allowed: Collection[str]) -> list[str]:
    """Return the `required` names that `output` omits, and its parts without an `allowed` name."""
    parts = [line.strip() for line in output.partition(REPORT_HEADING)[2].splitlines()]
    return [
        *(
            f"{name} is not reported"
            for name in required
            if not any(name in part for part in parts)
        ),
        *(
            f"{part} was not corrupted"
            for part in parts
            if not any(name in part for name in allowed)
        ),
    ]
