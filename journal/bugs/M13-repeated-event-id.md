# Two events with one id

- **Found by** a model that tested connectors. After 2,600 events, `limit_changed` and `unshelved` repeated earlier ids. So did `raised` and `cancelled` of a rule that was set again.
- **Cause.** The repetition number of a cause was forgotten when its event left the outbox.
- **Fix.** A cause can recur only at the newest second of its type and condition, or within one alarm. The checkpoint keeps those. An expiry's id also hashes its shelf, so that two branches cannot confuse two expiries. That changes the ids of both event types, which therefore cannot meet one that an earlier release has forgotten.
- **Rejected.** The wall-clock time in the id would log each such event twice after a rollback. Keeping every cause has no bound.
- **Cost.** About 45 bytes of the checkpoint per sensor and condition whose `raised` event has left the outbox.
- **Test.** `test_recurring_causes_get_new_ids_after_their_events_have_left_the_outbox`. The finder's script passes.
