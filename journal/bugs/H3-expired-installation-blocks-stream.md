# H3: an expired installation that never reported stopped a stream

**Found by** a model that tested the operator's tools.

**Cause.** `may_start_earlier` was true for as long as the device had not reported. Once the installation had expired it
had no gap, so it raised no alarm and could not be abandoned.

**Fix.** A start at or before the horizon is final. The owner then also releases an abandoned predecessor, whose link may
have another horizon.

**Cost.** None.

**Test.** `test_stream_passes_an_expired_installation_that_never_reported`. The script exits 0.
