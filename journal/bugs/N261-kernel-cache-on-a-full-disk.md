# N261: a sensor exited when a compiled kernel could not be cached

**Found by** a model that tested the fixes of the operator's tools. With Numba's cache on a full disk, `rokstad sensor` exited with `cannot use the flash file`. 0.2.0 does too.

**Cause.** Kernels compile on first use, and Numba raises the `OSError` of saving one. `open_flash` reports any `OSError` of the sensor's run as its own; that is unchanged.

**Fix.** `KernelCache` ignores a failed save, in every program. Numba treats an index entry without its data file as a miss.

**Cost.** The next process compiles that kernel again.

**Test.** `test_kernel_runs_if_its_cache_file_cannot_be_written` in `tests/test_kernel_cache.py`.
