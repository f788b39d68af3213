# N102: A saved shelf silenced an outage after a confirmed unshelving

**Found by** a model that tested the notification fixes. A regression of N83's fix.

**Symptom.** The watcher stopped 14 s into an outage. The other nodes returned, the operator unshelved `link_unavailable`, and they stopped again. The watcher started alone and sent nothing.

**Cause.** The watcher trusted the shelf that it had saved. An outage that it had already raised under a shelf was restored as silent for the same reason.

**Fix.** Shelves are no longer saved. If a restored outage outlasts eight surveys, and no node has confirmed its shelf, the shelf ends with an `unshelved` event.

**Cost.** A watcher that restarts during a shelved outage notifies. It has the same input whether or not the alarm was unshelved meanwhile, and a missed outage is worse.

**Not fixable.** A running watcher that is cut off during the unshelving keeps the shelf until it reaches a node that knows. It has the same input as the last live node, for which the shelf must hold.

**Tests.** `test_restarted_watcher_reports_an_outage_whose_shelf_may_have_ended` in `tests/server/test_watchdog.py`. `test_restarted_watcher_knows_the_shelf` is expected to fail.
