# N80: acknowledging a displayed warning also acknowledged its unseen critical raise

**Found by** a model that tested alarms. The critical alarm then got no reminder.

**Cause.** Since M14, an escalation keeps the occurrence count, and an acknowledgement compared only that count.

**Fix.** A request can give the displayed `severities`, as the dashboard and `alarm acknowledge --rule` do. A count alone cannot say which severity was displayed, so the alarm records any escalation within an occurrence, and each user's first such request gets `raised_again`.

**Cost.** A program that sends only counts must repeat its request even if it had displayed the higher severity. If it repeats one whose answer was lost, the repeat acknowledges.

**Test.** `tests/alarms/test_escalations.py`.
