"""Settings that make the tests independent of the machine's speed, and their order."""

import os

import pytest
import structlog
from hypothesis import HealthCheck, settings

import rokstad.cli  # noqa: F401  # Limits BLAS to one thread, before NumPy is imported.
from rokstad.admin.ports import release_ports

settings.register_profile(
    "deterministic", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("deterministic")
# The default traceback, with its local variables, blocks a busy event loop for seconds.
_renderer = structlog.dev.ConsoleRenderer(exception_formatter=structlog.dev.plain_traceback)
structlog.configure([*structlog.get_config()["processors"][:-1], _renderer])

# With more, the longest module bounds the time.
_MAX_WORKERS = 14
# A test module that imports one of these starts `rokstad` processes.
_PROCESS_STARTERS = {
    "start_cluster",
    "start_cluster_with_records",
    "start_preloaded_cluster",
    "ProcessCluster",
    "run_command",
    "run_faults",
}


def pytest_xdist_auto_num_workers():
    """A worker's nodes, devices and browser need further cores, and have deadlines to meet."""
    return min(max(len(os.sched_getaffinity(0)) // 2, 2), _MAX_WORKERS)


def pytest_configure(config):
    config.addinivalue_line("markers", "processes: its module starts a cluster or a command")


@pytest.fixture(scope="module", autouse=True)
def _release_ports():
    yield
    release_ports()


def pytest_collection_modifyitems(items):
    """Mark the slow modules and run them first, so that parallel workers finish together."""
    for item in items:
        if not _PROCESS_STARTERS.isdisjoint(vars(item.module)):
            item.add_marker("processes")
    items.sort(key=lambda item: item.get_closest_marker("processes") is None)
