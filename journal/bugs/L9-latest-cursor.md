# L9: the first cursor of `start=latest` skipped readings

**Found by.** A model that tested the clients.

**Symptom.** A consumer stored the first checkpoint and resumed later. 473 s were never delivered.

**Cause.** That cursor held the position `LATEST`, which an owner resolved only at the first poll.
So did every later cursor while a link had no owner.

**Rejected.** Pinning an unavailable link to the wall clock or to another link's time, since link
times can differ from both by any amount.

**Fix.** `follow_stream` polls the owners until no position is `LATEST`, before its first
checkpoint.

**Cost.** `start=latest`, and so `rokstad tail`, gets 503 while a selected link has no owner. A
cursor that an earlier release issued with `LATEST` does not record its time, and is resolved when
it is resumed.

**Tests.** The first two in `tests/delivery/test_checkpoints.py` failed before. The script exits 0.

## Regression: one ownerless link refused the whole stream

**Fix.** Any replica gives the ends of such a link's series, so the first cursor is fixed without an owner. A new MQTT feed does the same
for links to which its sensors have moved. If no replica answers, cursors have the link's first reading, and the open stream goes back
from the newest by its delay and twice `max_age`.

**Rejected.** Storing the opening time in the cursor: a backlog makes a series grow faster than the clock, so a later resumption would skip.

**Cost.** Without any replica, a resumed cursor delivers that link's whole history. An open stream that is cut off from all replicas
while they collect a backlog can begin within that backlog.

**Test.** `test_ownerless_link_delays_only_itself_in_a_latest_stream` replaces the test of the 503.

That fix caused [N36](N36-latest-stream-replays-history.md).
