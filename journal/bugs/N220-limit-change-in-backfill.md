# N220: a limit that changed during backfill split one excursion in two

**Found by** a model that tested the core. A sensor stayed far beyond H through a radio outage, and a newest reading cleared the alarm. H was raised by 2% while the backlog arrived. The alarm got a second occurrence, raised in the middle of the excursion (A7). Once, a backlog also moved `cleared_at` to the newest second at the change.

**Cause.** A new threshold discarded the boundaries of all evaluated ranges but the newest. The range before the gap no longer showed that it ended raised, and a range after it no longer ended an excursion.

**Fix.** `alarms/limit_changes.py` retains each boundary that has the same state at both ends under both limits. One direction follows from the order of the limits. For the other, the update reads the first or last stored sample of the range. A series of one installation without a gap reads nothing more.

**Rejected.** Retaining all boundaries: a backlog inside a looser limit would clear an alarm that no recovery ended, and readings beyond a tighter limit would split one. Two tests guard against that.

**Open.** With a persistence time, a changed limit still discards the runs, and with them the boundaries. A run needs up to that many seconds of readings on each side of a gap; no attempt was made. N251 has the other remaining cases.

**Cost.** A change of a limit reads up to two samples per evaluated range of each sensor that has a gap or several installations. Not timed.

**Tests.** `tests/alarms/test_limit_changes.py`, with an xfail for the persistence time.
