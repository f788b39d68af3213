# A `link_unavailable` that is never cleared

**Found** as a caveat in the documentation, and then shown on three node processes:

| Fault | Before | Now |
|---|---|---|
| Two nodes die, and the third restarts after it has sent `raised` | No `cleared` | `cleared`, and both events in the log |
| One node is cut off, while the others serve the link; it is then restarted | A false `raised`, never cleared | The same `raised`, and `cleared` once the node is back |

- **Cause.** The alarm was only in the watcher's memory.
- **Fix.** The watcher saves the alarm, its events and the channels' cursors in `data/outages.bin`, and continues from there. Its reply to a survey has them too, so the next watcher ends what a dead one began. A failed or stalled disk delays an event by 1 s at most.
- **Not fixable.** A node that is cut off sees what the last live node sees, and that one must report. If it then dies for good, no other node has ever learned of its alarm.
- **Cost.** A new file, and a changed survey message. If a watcher returns after its successor has ended the outage, the receiver gets a second `cleared`, which is not logged.
- **Test.** `tests/monitoring/test_link_outages.py`
- **Regression.** A node kept its copy of a former watcher's outage after it had stopped asking that node. A model that tested the fix made it the watcher later, and the stale copy suppressed the next alarm. Only the last survey's copies are kept now (`tests/server/test_watchdog.py`).

## Second attempt

| Option | Objection |
|---|---|
| Report only if the others refuse connections | Machines without power time out, like a partition. |
| Ask etcd or a gateway | The same partition or power loss silences them. |
| The majority ends the alarm under a predictable id | It cannot know whether one was sent, so each dead node would cause an event for every link. |

The message now says that the node reaches no other, and no longer states that the readings are not collected. `tests/server/test_watchdog.py` has the expected failure.

## No fix is possible
- **The raise.** In history X, all other nodes lose power at time t. In history Y, the node is cut off from them at t, and they keep serving. In both it receives nothing from the cluster after t, and the receiver's replies are the same. It must report in X within 75 s, so it reports in Y.
- **The end.** The cut-off node never learns that the link is served. The majority has the same input whether that node lost power at t, or was cut off at t, reported and then died. To end the alarm in the second case, it must send an event for every link whenever a node stops, for an alarm that the receiver never got.

Only a third party that both sides reach could tell them apart. The receiver is the only one, and neither a webhook nor a mail server can be asked.
