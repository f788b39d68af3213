# N160: a replaced device's later readings entered its sensor's alarm

**Found by** a model that tested the operator's tools. It restored one node of three and started it 40 s after the two empty
ones, which collected the replaced device under the initial configuration. Queries then excluded those readings (N77), but the
HH alarm had their peak of 999, which was also sent to the webhook.

**Cause.** Only `delivery` knew final ends. `ReadingFeed` omitted readings before an installation's start, but none after its end.
They reached the alarms in three ways: as unevaluated stored blocks, in the replay of a merged branch, and as the newest value
with which a returning rule is compared.

**Fix.** `ReadingFeed` cuts queued blocks, stored blocks and newest readings at a final or redated end. The drift evaluation reads
the same feed. A restore that lifts a final end makes those readings unevaluated ones.

**Rejected.** Cutting at `valid_until`, or waiting for the final end. Readings between the two are part of the series, so their
crossings would be missed or delayed.

**What remains.** An owner that has the rules, but neither the change nor its final end, still raises alarms for the device that it
collects. They are not withdrawn, as the rows of a stream are not (N77).

**Tests.** `tests/alarms/test_series_ends.py`. On real processes, one run each: a peak of 999 before the fix, and 19.98 with the expected
four occurrences after it.

## A preempted installation was not evaluated

**Found by** a model that tested this fix. A regression: after a delayed command, queries returned two readings of 500 that raised no alarm.

**Cause.** The feed had its own copy of the rule for a series' end, without `resolve_preemption`, which had been added in the meantime.

**Fix.** Both use `StoredSeries.end_limit`. That limit grows with the first reading after the preempted start, so the feed then reads the omitted ones from the store.

**Test.** `test_preempted_installation_is_evaluated_once_it_has_begun`.
