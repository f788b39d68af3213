# M8: Backfill of a closed alarm went into the next one

**Found by** a model that tested alarms. The second alarm got the start and peak of the first.

**Cause.** The table kept one alarm per address and condition.

**Fix.** It keeps each earlier alarm that a gap can still extend, and late readings go to the alarm of their time. The property test found three ways in which such an alarm was forgotten too early.

**Cost.** The checkpoint has up to two more closed alarms per gap. Two alarms of one condition can be open together.

**Tests.** `test_backfill_corrects_the_closed_alarm_and_not_the_next_one`. `alarms/backfill_corrects_other_alarm.py` exits 0.
