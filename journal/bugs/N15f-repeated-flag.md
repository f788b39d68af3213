# N15f: a retried flag was stored twice

**Found by.** A model that tested the dashboard.

**Cause.** The request had no idempotency key. After the API's fix it had one, but only in the page's memory.

**Fix.** The key and the form's times move with the draft to the next page.

**Cost.** None.

**Test.** `test_note_is_stored_once[new-page]` in `tests/monitoring`. `page_cases.py --case flag-retry` exits 0.
