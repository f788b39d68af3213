# N53: A limit change after a move added an occurrence

**Found by** a model that checked histories. The old device's backlog raised both links' alarms again, and withdrew their acknowledgements.

**Cause.** Under a new threshold, no evaluated reading of an ended series was decisive. The backlog then began a new occurrence.

**Fix.** If only the series' end has cancelled the alarm, and its newest reading reaches the new limit, that reading is decisive.

**Test.** `test_limit_change_before_the_old_links_backlog_adds_no_occurrence`.
