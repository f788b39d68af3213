"""A later release for child processes, which supports one more cluster version."""

import contextlib
import os
from unittest import mock

from rokstad.configuration.versions import MAX_CLUSTER_VERSION

NEXT_VERSION = MAX_CLUSTER_VERSION + 1


@contextlib.contextmanager
def use_next_release(directory):
    """Make the processes that start within the block run that release."""
    directory.mkdir(exist_ok=True)
    (directory / "sitecustomize.py").write_text(
        "from rokstad.configuration import versions\n"
        f"versions.MIN_CLUSTER_VERSION = {MAX_CLUSTER_VERSION}\n"
        f"versions.MAX_CLUSTER_VERSION = {NEXT_VERSION}\n"
    )
    with mock.patch.dict(os.environ, PYTHONPATH=str(directory)):
        yield
