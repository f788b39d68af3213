# N15b: one alarm's draft filled the dialog of another

**Found by.** A model that tested the dashboard.

**Cause.** A draft was matched by view and title only.

**Fix.** It also has its subject: the alarms' ids, a rule's name, or a drift's selectors.

**Cost.** A bulk acknowledgement gets its draft back only for the same alarms.

**Test.** `test_draft_returns_only_to_its_own_alarm` in `tests/monitoring`. `page_cases.py --case draft` exits 0.
