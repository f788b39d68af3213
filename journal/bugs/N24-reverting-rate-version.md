# N24: the rate version in `/sensors` reverts

**Found by** a model that tested the core. While a new flash file took over, the version went from counter 4 to 0, and then to 5.

**Cause.** The API showed the version of the replicated active rate. A takeover, a revocation of duplicate devices and a restored sensor's report each make an older rate active.

**Fix.** A rate record also holds the highest version that was active before, and the API shows the highest of the two. It so survives failovers. Decoding still uses only the active and the pending rate.

**Rejected.** Keeping the maximum only in the owner's memory: a failover during the takeover would revert it.

**Cost.** One more version in each rate record, which has format version 4. Older records are read with the initial version there.

**Test.** `test_published_version_never_reverts` in `tests/collector/test_older_rates.py`, for all three causes.

**Script.** `rate_version_reverts.py` passes.
