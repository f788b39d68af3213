# N15g: *Download CSV* saved the previous range

**Found by.** A model that tested the dashboard.

**Cause.** The link changed only after the plot had loaded.

**Fix.** A click during loading waits for the plot.

**Cost.** That wait.

**Test.** `test_download_waits_for_the_range_that_is_loading` in `tests/monitoring`. `page_cases.py --case download` exits 0.
