# M3: a step during a sensor's own outage, or soon after its return, was learned as normal

**Found by** a model that tested alarms. A lasting step of 10 raised no `drift`.

**Cause.** The model is fitted to the last half hour. A sensor without usable rows in it, because it was silent or departed, left the model and entered it again like a new one. Two more cases of the kind showed while writing the test:

- After a shorter outage, a backlog that arrived in one batch moved the level before the reference was built from it. The alarm then cleared by itself.
- A new owner loaded only the last 43 minutes, so it knew nothing from before a longer gap of the whole link.

**Fix.** When the model drops a sensor, or a departure returns, its reference is retained in the replicated state (version 3), and judges the sensor until it has 120 newer rows. Its limit widens with the neighbours' own residuals since then. Candidates are reported before the model learns, and an onset is traced back through a backlog. After a long gap, a new owner also loads the rows before it.

**Rejected.** The 15-minute rollups would need no stored state, but a sensor with 20 minutes of history may have no complete one, and they end after a week. Keeping the sensor's loadings in the model fails because each fit rotates the factors.

**Measured.** In 144 synthetic runs (5 to 40 sensors, daily cycles of ±1 and ±5, 20 minutes or 4 hours of history, absences of 40 minutes to 12 hours), 1 of 432 healthy absent sensors was reported. A step of 10 was reported in all 48 runs with the shortest absence, and in 73 of the other 96. In the rest, daily cycles that the history was too short to show had widened the limit beyond it, or the group had only five sensors.

**Cost.** About 1 KiB of state per absent sensor, and one more verdict per minute.

**Test.** `tests/drift/test_continuity.py`.

**Found in the fix** by a model that tested it: a retained reference whose neighbours had all been replaced gave no verdict, was never released, and blocked a newer one. Rows without a verdict now count toward the release, and a reference that was learned later replaces it.
The same model hid a step of 10 behind a link-wide step of 2 in half of the neighbours, which widened the limit. Neighbours with a known departure are now left out.
