# N251: a limit change during backfill dropped a range that ended without a decisive sample

**Found by** a model that tested the fix of N220. H was raised by 1% while a backlog arrived. The range before the gap ended within the hysteresis or in missing samples. The alarm got a second occurrence, or ended 11 to 17 s late (A7).

**Cause.** `LimitChange` dropped a boundary unless one of the range's last two samples confirmed its final state.

**Fix.** The boundary remains unless those samples contradict it, as an active alarm remains until a reading clears it. The finder's minimal case passes on real processes. Its script with 8 sensors and a change every 1.5 s had 1 of 16 alarms wrong in one run, against 4 and 3 before: the rate of change of a reconfigured sensor.

**Cost.** If a range ends in missing samples and the limit is loosened beyond its readings, a backlog inside the new limit now ends that occurrence. A later reading beyond the new limit is then a second one.

**Failed attempt.** A tighter limit also drops a boundary whose first value is unknown, such as a superseded newest reading. Retaining those split one excursion in two when the readings were between the two limits, and a test now guards against that. The script had 2 of 16 alarms wrong with it, both rates of change.

**Open.** That case needs the value in the boundary, which changes the checkpoint's format. A rate of change can still count an extra occurrence; its cause is not confirmed. The persistence time of N220 is unchanged, and no attempt was made.

**Tests.** `tests/alarms/test_limit_changes.py`, with xfails for the superseded reading and the persistence time.
