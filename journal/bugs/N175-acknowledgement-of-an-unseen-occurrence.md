# N175: A restored acknowledgement covered an occurrence that nobody had seen

**Found by** a model that checked the earlier start of [M7](M7-merged-alarm-histories.md), in a test with two owners. It was not run on node processes.

**Symptom.** The first owner had only the second of two occurrences, which an operator acknowledged. After a rollback, the next owner got both in time order. The merged alarm had two occurrences and was acknowledged. Without the rollback, the first is backfill and needs another acknowledgement.

**Cause.** `restore_acknowledgements` refused a further occurrence only if the alarm was `is_backfilled`, which readings in time order are not. A plain comparison of the counts would be wrong, since the own alarm can span several that the other branch had acknowledged.

**Fix.** An alarm that starts before the acknowledged one does not get its acknowledgement if it has more occurrences than all acknowledged alarms of its period together.

**Cost.** The same holds for an occurrence from before the rule was set, which only the rollback has evaluated.

**Test.** `test_earlier_occurrence_that_the_operator_never_saw_needs_an_acknowledgement` in `tests/alarms/test_merged_start.py`.
