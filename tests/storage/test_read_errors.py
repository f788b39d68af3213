"""A read that fails while the stored bytes are intact must not remove data."""

import ctypes
import itertools
import multiprocessing
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from rokstad.storage.database import DATABASE_NAME
from rokstad.storage.errors import DamagedDataError, StorageError
from rokstad.storage.store import Store
from tests.storage.test_damage import create_small_store
from tests.support.storage import check_covered_symbols, flip_bit

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the faults need Linux")


def fail_each_read(directory, library_path, error_count):
    """Return the number of reads. The process must have preloaded `library_path`."""
    success_count, failure_count = (
        ctypes.c_int.in_dll(ctypes.CDLL(library_path), name)
        for name in ("success_count", "failure_count")
    )
    symbols = create_small_store(directory)
    for read_index in itertools.count():
        success_count.value, failure_count.value = read_index, error_count
        with suppress(StorageError), closing(Store(directory)) as store:
            check_covered_symbols(store, symbols)
            store.archive.verify_segment(*store.archive.list_segments(), now=0)
        has_failed, failure_count.value = failure_count.value < error_count, 0
        with closing(Store(directory)) as store:
            assert check_covered_symbols(store, symbols) == symbols.size, read_index
            assert [each.is_damaged for each in store.archive.list_segments()] == [False]
        assert not (directory / "quarantine").exists(), read_index
        if not has_failed:
            break
    return read_index


@pytest.mark.skipif(not shutil.which("cc"), reason="cc is not installed")
@pytest.mark.parametrize("error_count", [1, 1_000_000])
def test_transient_read_errors_remove_nothing(tmp_path, monkeypatch, error_count):
    library_path = tmp_path / "read_errors.so"
    source = Path(__file__).parents[1] / "support/read_errors.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source, "-ldl"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("FAULT_DIRECTORY", str(directory := tmp_path / "store"))
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert executor.submit(fail_each_read, directory, library_path, error_count).result() > 10


def test_file_that_alone_stays_unreadable_is_damaged(tmp_path):
    symbols = create_small_store(tmp_path)
    [path] = tmp_path.rglob("*.readings.parquet")
    path.unlink()
    # Each read of this file's first page fails with EIO.
    path.symlink_to("/proc/self/mem")
    with closing(Store(tmp_path)) as store:
        with pytest.raises(DamagedDataError, match="Input/output error"):
            check_covered_symbols(store, symbols)
        assert check_covered_symbols(store, symbols) == symbols[:, 300:].size


def test_restore_salvages_and_reports_a_corrupt_log_of_the_node(node, tmp_path):
    node.collect_readings(0, 200)
    node.create_backup(tmp_path / "backup")
    node.collect_readings(200, 600)
    flip_bit(node.data_directory / "store" / DATABASE_NAME, 0)
    [damage] = node.restore_backup(tmp_path / "backup")
    assert "store/quarantine" in damage
    assert node.count_readings() == {"base": 600}
