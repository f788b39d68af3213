# N134: The report omitted shelves and comments from before its period

**Found by** a model that tested the clients.

**Symptom.** A critical alarm that was shelved throughout the period showed only "Not acknowledged".

**Cause.** The report read the log only from the start of the period.

**Fix.** For the alarms that started earlier, it also reads the responses back to their start. The owners filter the entries, in ranges of a week or more.

**Rejected.** Taking them from the alarm's state, which has only the present shelf and the newest comments.

**Cost.** The owners decode a link's log back to the start of its oldest listed alarm. This was not measured on a large log. The log query has one more field in transport 4.

**Test.** `test_report_has_the_responses_from_before_its_period` in `tests/client/test_request_validation.py`.
