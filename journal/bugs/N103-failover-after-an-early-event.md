# N103: A failover just after an early event left a webhook with an outdated state

**Found by** a model that tested the notification fixes. A variant of M6.

**Symptom.** A receiver refused `raised` and accepted `cancelled`. After a failover it got both in order, dropped the repeated id, and kept the alarm active.

**Cause.** Only the owner's memory held that an event had overtaken another.

**Fix.** Before it tries later events, the owner commits the sequence numbers of those that follow a pending event of their alarm. A successor sends each with a copy under a new id. The owner also commits after it has set events aside, before it reads new ones.

**Rejected.** Copies after every failover: they would reach receivers that never refused anything. One commit per tried event: it delays a critical alarm behind a long backlog.

**Cost.** A commit per 32 trials and two when an event is set aside, each waited for at most 2 s. If one fails, the event is sent anyway. A failover during the trials can cause needless copies.

**Test.** `test_failover_right_after_an_early_event_leaves_the_true_state` in `tests/monitoring/test_refusals.py`.

**First attempt.** The sequence numbers stayed saved after all trials had failed. A receiver that refused everything across a failover then got 1,058 events for 600. They are now saved for 32 trials at a time, and removed again (`test_corrected_channel_gets_no_copies_of_events_that_all_failed`).

**A related case.** One of 500 random receivers ended with an outdated state. By reading, an event that arrived early and was later set aside lost its copy (`test_early_event_that_is_then_set_aside_leaves_the_true_state`).
