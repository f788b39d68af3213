import ctypes
import importlib
import json
import os
import subprocess
import sys

import pytest
from numba.extending import is_jitted

from rokstad.kernel_loading import RECORDING_COMMAND, SIGNATURE_PATH, call_with_cached_kernels

MODULE_TEXT = """
from rokstad.arrays import kernel

results = []

@kernel
def double_value(value):
    return 2 * value

def call_kernel():
    results.append(double_value(21))
"""


def test_a_child_process_compiles_on_a_cold_cache(tmp_path, monkeypatch):
    (tmp_path / "uncached_kernel.py").write_text(MODULE_TEXT)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    module = importlib.import_module("uncached_kernel")
    call_with_cached_kernels(module.call_kernel)
    assert module.results == [42]
    assert module.double_value.stats.cache_hits.total() == 1


def test_the_recorded_signatures_are_all_that_a_link_needs():
    program = """
from rokstad.kernel_loading import call_with_cached_kernels, compile_kernels
from rokstad.simulation import kernel_recording
call_with_cached_kernels(compile_kernels)
loaded = kernel_recording.list_signatures()
assert kernel_recording.record_signatures() == loaded
print(loaded, end="")
"""
    result = subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, text=True)
    assert result.stdout == SIGNATURE_PATH.read_text(), f"run `{RECORDING_COMMAND}`"


def test_each_compiled_method_is_recorded():
    """The recording's link must reach each, or a worker would compile it between two ticks."""
    importlib.import_module("rokstad.collector.link")
    expected = {
        f"{cls.__module__}:{cls.__name__}.{name}"
        for cls in ctypes.Structure.__subclasses__()
        if cls.__module__.startswith("rokstad.")
        for name in vars(cls)
        if is_jitted(getattr(cls, name))
    }
    actual = {json.loads(line)[0] for line in SIGNATURE_PATH.read_text().splitlines()}
    assert expected and expected <= actual


@pytest.mark.parametrize(
    ("command", "module"), [("node", "rokstad.simulation"), ("sensor", "numba")]
)
def test_a_command_starts_without_the_modules_of_others(command, module):
    arguments = [sys.executable, "-X", "importtime", "-m", "rokstad", command, "--help"]
    imports = subprocess.run(arguments, capture_output=True, text=True, check=True).stderr
    assert "rokstad.cli" in imports and module not in imports
