"""A crash or a failed file operation at any step of maintenance loses nothing."""

import errno
import itertools
import os
import shutil
from contextlib import closing

from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.store import Store
from tests.support.storage import (
    LINK,
    START,
    check_covered_symbols,
    generate_symbols,
    read_rollups,
    run_maintenance,
    write_symbols,
)

SYMBOLS = generate_symbols(2, 1200)


def intercept_file_operations(monkeypatch, callback):
    """Call `callback()` before each operation that syncs or changes a directory."""
    for name in ("fsync", "rename", "replace", "unlink"):

        def call_operation(*arguments, operation=getattr(os, name), **options):  # noqa: B008
            callback()
            return operation(*arguments, **options)

        monkeypatch.setattr(os, name, call_operation)


def prepare_store(store):
    write_symbols(store, SYMBOLS[:, :600])
    run_maintenance(store)
    write_symbols(store, SYMBOLS)


def seal_and_compact(store, first_day):
    for day in (first_day, first_day + 1):
        run_maintenance(store, now=day * DAY_SECONDS)


def check_recovery(store):
    assert check_covered_symbols(store, SYMBOLS) == SYMBOLS.size
    assert read_rollups(store, [0], START, START + 1200, 1200).count.tolist() == [[1200]]
    seal_and_compact(store, first_day=3)
    assert check_covered_symbols(store, SYMBOLS) == SYMBOLS.size
    assert (len(store.archive.list_segments()), store.log.list_hours(LINK)) == (1, {})


def test_crash_before_each_file_operation(store, tmp_path, monkeypatch):
    prepare_store(store)
    images = []
    with monkeypatch.context() as patch:
        intercept_file_operations(
            patch,
            lambda: images.append(shutil.copytree(store.directory, tmp_path / str(len(images)))),
        )
        seal_and_compact(store, first_day=1)
    assert len(images) > 20
    for directory in images:
        with closing(Store(directory)) as recovered:
            check_recovery(recovered)


def test_full_disk_at_each_file_operation(tmp_path, monkeypatch):
    for failing_index in itertools.count():
        countdown = itertools.count(failing_index, -1)

        def fail_once(countdown=countdown):
            if next(countdown) == 0:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        with closing(Store(tmp_path / str(failing_index))) as store:
            prepare_store(store)
            with monkeypatch.context() as patch:
                intercept_file_operations(patch, fail_once)
                seal_and_compact(store, first_day=1)
            check_recovery(store)
        if next(countdown) >= 0:
            break
    assert failing_index > 20
