# N262: several occurrences in one block share one `raised` event

**Found by** a model that tested the fixes of the operator's tools. Three crossings of 5 s, 20 s apart, gave two `raised` events with the default `max_age`. `occurrence_count` was 3.

**Cause.** By design, `AlarmTable.apply_newest_excursions` and `apply_late_excursions` record a bounded number of events per block.

**Resolution.** No code changed. The alarm is raised, and its state, start, end, peak and count are those promised. `docs/alarms.md` implied one event per occurrence, and now describes the shared event.
