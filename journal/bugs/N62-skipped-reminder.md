# N62: a reminder that was due during a failover was skipped

**Found by** a model that tested alarms. It killed the owner 1 s before the due time, and the reminders were two intervals apart.

**Cause.** A new owner waited for the next multiple of the interval.

**Fix.** An owner that inherits open alarms first sends the last due reminders. Their ids depend on the due time, so a repeat has the same id.

**Cost.** Reminders are not logged, so a failover or a change of the channel can repeat one.

**Test.** `tests/monitoring/test_reminders.py`.
