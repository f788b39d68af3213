# W2: a repeated write applied twice

**Found by.** A model that tested the clients.

**Symptom.** `mqtt disable` repeated its DELETE on a second node. The first node resumed later, and
undid a confirmed `mqtt enable`.

**Cause.** The client took PUT, PATCH and DELETE for idempotent, which they are only if nothing
happens between the copies.

**Fix.** A change has an `Idempotency-Key` and the generation that its sender saw first. The guard
of T1 records it with the edit, among the outcomes that administrators' commands use. That list grew
from 64 to 1,024, so that concurrent writers do not evict each other. If a repetition is refused,
the client raises `UnavailableError`, since the first copy can still apply. The dashboard reuses its
key when a dialog is submitted again, which stored a note twice before. Alarm actions are POSTs,
which the client never repeats.

**Rejected.** Recording refusals, as commands do: routes also refuse before they reach the commit.

**Cost.** A keyed change commits a generation even if it alters nothing. The configuration grows by
up to about 22 KiB.

**Tests.** Three in `tests/client/test_late_requests.py`, and
`tests/monitoring/test_dashboard_retry.py`. All failed before. The script exits 0.

The test failed now and then: a repeated `POST /annotations` stored nothing, but answered with its own `created_at`. It now returns the stored entry, and the test repeats it in a later second.
