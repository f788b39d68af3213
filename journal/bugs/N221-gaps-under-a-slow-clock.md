# N221: `/gaps` omitted a backlog under an owner with a slow clock

**Found by** a model that tested the core, once, just after a node had restarted with a wrong clock. `/gaps` omitted a moved sensor's backlog (S8), and `/sensors` showed its former link.

**Cause.** Until its first tick, an owner took its system clock for link time. By a slow clock, the move had yet to happen.

**Fix.** That estimate is never before the link's newest stored second.

**Limit.** Until the first tick, a slow clock can still hide a change that is later than every reading of the link, and a fast one can show a scheduled change early. No stored reading is affected. N253 continues this.

**Test.** `tests/server/test_served_link_time.py`.
