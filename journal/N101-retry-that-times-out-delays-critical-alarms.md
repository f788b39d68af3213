# N101: The retry of an event that times out delayed critical alarms

**Found by** a model that tested the notification fixes. A regression of N54's fix.

**Symptom.** A receiver did not answer for one sensor. Later HH alarms took up to 19 s.

**Cause.** The retry ran in the task that sends new events. By reading, the retries of four links could also hold all of a channel's connections.

**Fix.** A critical event cancels the retry. The event stays owed, and its next retry restates its alarm's newest event. Retries use at most two of a channel's four connections.

**First attempt.** The first later alarm still took 17 s. It waited for the three attempts that precede setting the event aside, so a critical event now cancels those too, after 2 s.

**Rejected.** A task of its own: a late event could then be confirmed after a later one that its request does not restate. Cancelling for every new event: a steady flow would starve the retries of a slow receiver.

**Cost.** A warning can still wait for one retry, up to 10 s, and longer if other links' retries time out too.

**Test.** `test_critical_alarm_cancels_the_retry_of_a_refused_event` in `tests/monitoring/test_refusals.py`.
