# N52: A drift acceptance was not logged, or its repetition was refused

**Found by** a model that read the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a failover, an accepted departure had no `drift_accepted` entry. | The successor logged only the acceptance with the greatest wall-clock time again. | The state names the acceptances that may be unlogged. | `tests/server/test_drift_worker.py` |
| A request whose reply was lost got status 400 when it was repeated. | Only active departures were returned. | The same user and comment get the departures that they have accepted. | `test_acceptance_ends_the_alarms_and_is_logged_once` |

**Cost.** A request that selects no departure waits for an owner that is loading its history, before it gets status 400.

## Leads that are no bug
- **A `drift` advisory after the upgrade from 0.2.0.** Every new owner judges the newest stored rows again. A monitor that started without state reported lasting steps of 3 and 10 that were 300 to 1,100 s old, with their true start, and none that was 1,500 s old or more. It reported no healthy sensor in 21 runs, and no accepted step in 32. The advisory is therefore a true departure that the release had missed. The upgrade itself was not run again.
- **`_refused_starts` is never cleared.** It belongs to the rate controller, has one integer per address, and ends with the ownership. It only makes a block up to that start a whole message instead of a continuation, which changes no value.
