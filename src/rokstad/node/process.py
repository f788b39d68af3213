"""The node process."""

import asyncio
import contextlib
import ctypes
import gc
import platform
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import structlog

from rokstad.context.node_context import NodeContext, Service
from rokstad.context.settings import NodeSettings
from rokstad.delivery.serving.service import DeliveryService
from rokstad.entries.owner import EntryHandlers
from rokstad.net.transport import NodeRemovedError
from rokstad.node.backup_service import BackupService
from rokstad.node.control.configuration_store import READ_ERRORS, NodeConfigurationStore
from rokstad.node.control.plane import ControlPlane
from rokstad.node.etcd.binary import find_etcd
from rokstad.node.installations import abandon_backlogs
from rokstad.node.maintenance import MaintenanceService
from rokstad.node.monitoring import create_monitoring
from rokstad.node.recoveries import RecoveryService
from rokstad.node.sealing import SealService
from rokstad.node.store_identities import save_missing_identities
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.worker_processes import WorkerLauncher
from rokstad.processes import run_concurrently, run_until_signal
from rokstad.storage.files import STORE_DIRECTORY
from rokstad.storage.store import Store
from rokstad.web.api.service import ApiService

_THREAD_COUNT = 16
# A round's temporary objects exceed the default of 700. Full collections stay about as frequent.
_GC_THRESHOLDS = (10_000, 2, 2)
# A full collection is followed by a pause of this many times its CPU time, and at least this long.
_GC_PAUSE_FACTOR, _MIN_GC_PAUSE_SECONDS = 300, 120.0
# The next one waits until the number of allocations has grown by this factor. That number omits
# the size of buffers, so it waits at most this long.
_GC_GROWTH_FACTOR, _MAX_GC_PAUSE_SECONDS = 1.1, 1800.0
# A thread waits this long for the GIL after each system call or array operation, while another is
# busy. At the default of 5 ms, a late node reads only a few links' blocks per second.
_SWITCH_SECONDS = 0.0005
# The `mallopt` parameter for the free bytes at the top of the heap that are returned to the kernel.
_M_TRIM_THRESHOLD = -1
# The `mallopt` parameter for the size from which an allocation has its own mapping.
_M_MMAP_THRESHOLD = -3
# The `mallopt` parameter for the number of heaps.
_M_ARENA_MAX = -8
# By default each thread has its own heap, which returns a query's buffers to the kernel after
# every chunk and then faults them in again.
_GLIBC_MALLOC_OPTIONS = {_M_TRIM_THRESHOLD: 32 << 20, _M_MMAP_THRESHOLD: 4 << 20, _M_ARENA_MAX: 1}

_logger = structlog.get_logger()


def create_services(context: NodeContext, launcher: WorkerLauncher) -> list[Service]:
    """Return the services that run beside the control plane."""
    data_plane = DataPlaneService(context, launcher)
    delivery = DeliveryService(context, data_plane)
    monitoring, routers = create_monitoring(context, data_plane, delivery)
    return [
        data_plane,
        delivery,
        EntryHandlers(context, data_plane, delivery),
        RecoveryService(context, delivery.served),
        SealService(context, data_plane, delivery.served),
        MaintenanceService(context, data_plane),
        BackupService(context, data_plane),
        *monitoring,
        ApiService(context, delivery, routers, abandon_backlogs),
    ]


def _configure_process() -> None:
    # The usual soft limit of 1,024 files would let consumers use up those that replication needs.
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    if platform.libc_ver()[0] == "glibc":
        for option, value in _GLIBC_MALLOC_OPTIONS.items():
            ctypes.CDLL(None).mallopt(option, value)
    # Exempt the imported modules from every later garbage collection, which would also copy the
    # pages that a worker shares.
    gc.freeze()
    gc.set_threshold(*_GC_THRESHOLDS)
    sys.setswitchinterval(_SWITCH_SECONDS)


async def _collect_garbage() -> None:
    """Pace the full collections, which allocations would begin most often on a late node."""
    gc.set_threshold(*_GC_THRESHOLDS[:2], 1 << 30)
    seconds, block_limit, deadline = 0.0, 0.0, 0.0
    while True:
        await asyncio.sleep(max(_GC_PAUSE_FACTOR * seconds, _MIN_GC_PAUSE_SECONDS))
        if sys.getallocatedblocks() >= block_limit or time.monotonic() >= deadline:
            start_seconds = time.thread_time()
            gc.collect()
            seconds = time.thread_time() - start_seconds
            block_limit = _GC_GROWTH_FACTOR * sys.getallocatedblocks()
            deadline = time.monotonic() + _MAX_GC_PAUSE_SECONDS


def run_node(settings: NodeSettings) -> None:
    """Run a node until a signal or its removal. Load the kernels first: workers inherit them."""
    _configure_process()
    with contextlib.closing(WorkerLauncher()) as launcher:
        run_until_signal(_run_services(settings, launcher))


async def _run_services(settings: NodeSettings, launcher: WorkerLauncher) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    # Any node can be given an etcd member later, so each must have the program.
    find_etcd()
    # This refuses the disk of a later cluster version before the store is opened.
    with contextlib.suppress(*READ_ERRORS):
        NodeConfigurationStore(settings).read_configuration()
    with contextlib.closing(Store(settings.data_directory / STORE_DIRECTORY)) as store:
        save_missing_identities(store, settings)
        try:
            control_plane = ControlPlane(settings, store)
            services = [control_plane, *create_services(control_plane.context, launcher)]
            node = control_plane.context.configuration.nodes[settings.name]
            _logger.info("node_started", url=node.api_url)
            await run_concurrently(_collect_garbage(), *(service.run() for service in services))
        except NodeRemovedError:
            _logger.warning("node_removed")
        finally:
            _logger.info("node_stopped")
