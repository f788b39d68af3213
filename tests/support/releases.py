"""Other releases for child processes, which differ in their range of cluster versions."""

import contextlib
import os
from unittest import mock

# In a node, it makes the deletion of an abandoned load take seconds instead of a day.
_SHORT_GRACE_PERIOD = """
import sys
if "node" in sys.orig_argv:
    from rokstad.entries import owner
    owner.SWEEP_INTERVAL_SECONDS, owner.part_deletion.GRACE_SECONDS = 1, 5
"""
# The release before this one, which has no deletion of parts.
_PREVIOUS_RANGE = """
from rokstad.configuration import versions
versions.MAX_CLUSTER_VERSION = versions.MIN_CLUSTER_VERSION
"""


@contextlib.contextmanager
def _customize_processes(directory, code):
    directory.mkdir(exist_ok=True)
    (directory / "sitecustomize.py").write_text(code)
    with mock.patch.dict(os.environ, PYTHONPATH=str(directory)):
        yield


def use_previous_release(directory):
    """Make the processes that start within the block support only the lowest cluster version."""
    return _customize_processes(directory / "previous-release", _PREVIOUS_RANGE)


def use_short_grace_period(directory):
    """Make the nodes that start within the block delete abandoned parts after five seconds."""
    return _customize_processes(directory / "short-grace-period", _SHORT_GRACE_PERIOD)
