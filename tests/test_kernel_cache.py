import errno
import importlib
import os
import sys

import numba
import pytest

SOURCES = {
    "__init__": "",
    "constants": "FACTOR = 2\n",
    "callee": """
from rokstad.arrays import inline_kernel
from sample_kernels import constants

@inline_kernel
def scale_value(value):
    return constants.FACTOR * value
""",
    "caller": """
from rokstad.arrays import kernel
from .callee import scale_value

@kernel
def compute_result(value):
    return scale_value(value)
""",
    "unrelated": "",
}


def run_kernel(source_directory, **changed_sources):
    """Write and import the package. Return the result for 10, and whether the cache was hit."""
    package_directory = source_directory / "sample_kernels"
    package_directory.mkdir(parents=True, exist_ok=True)
    for name, text in (SOURCES | changed_sources).items():
        (package_directory / f"{name}.py").write_text(text)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(source_directory)
        patch.setattr(sys, "dont_write_bytecode", True)
        importlib.import_module("sample_kernels.unrelated")
        kernel = importlib.import_module("sample_kernels.caller").compute_result
    try:
        return kernel(10), bool(kernel.stats.cache_hits)
    finally:
        for name in [name for name in sys.modules if name.startswith("sample_kernels")]:
            del sys.modules[name]


@pytest.mark.parametrize("has_cache_directory", [False, True])
def test_only_a_changed_dependency_recompiles(tmp_path, monkeypatch, has_cache_directory):
    cache_directory = str(tmp_path / "cache") if has_cache_directory else ""
    monkeypatch.setattr(numba.config, "CACHE_DIR", cache_directory)
    assert run_kernel(tmp_path) == (20, False)
    assert run_kernel(tmp_path, unrelated="LIMIT = 1\n") == (20, True)
    assert run_kernel(tmp_path, callee=SOURCES["callee"].replace("*", "+")) == (12, False)
    assert run_kernel(tmp_path, constants="FACTOR = 3\n") == (30, False)


def test_installations_share_a_cache_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path / "cache"))
    assert run_kernel(tmp_path / "first") == (20, False)
    assert run_kernel(tmp_path / "changed", constants="FACTOR = 3\n") == (30, False)
    assert run_kernel(tmp_path / "copy") == (20, True)


@pytest.mark.parametrize("suffix", [".nbi", ".nbc"])
def test_kernel_runs_if_its_cache_file_cannot_be_written(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path / "cache"))
    replace_file = os.replace

    def replace_on_full_disk(source, target):
        if str(target).endswith(suffix):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        replace_file(source, target)

    with monkeypatch.context() as patch:
        patch.setattr(os, "replace", replace_on_full_disk)
        assert run_kernel(tmp_path) == (20, False)
    assert run_kernel(tmp_path) == (20, False)
    assert run_kernel(tmp_path) == (20, True)
