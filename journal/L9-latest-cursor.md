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

## N36, regression: the client's stream replayed whole histories

**Found by** a model that tested the fix. The Python client resumes from its cursor after a link has been unavailable for a few
seconds, and that cursor had the first reading. A sensor with a move to that link scheduled for the next day was affected too.

**Fix.** Such a cursor keeps `LATEST` with the time of the request (version 4). The owner answers with the link's current time, from
which the stream subtracts the delay and twice `max_age`. Unlike the newest reading, that time is not affected by a backlog or an outage,
which removes the objection above. An installation that starts in the future passes the position to its predecessor at once.

**Cost.** On another node, the delay is the difference of two nodes' clocks. An owner whose gateway has not connected uses its own
clock as the link's time. An error of over twice `max_age` in either can skip readings.

**Tests.** The history in `test_ownerless_link_delays_only_itself_in_a_latest_stream` was 4 s, which hid the replay. It is now 1,500 s.
`test_scheduled_move_to_an_unavailable_link_does_not_delay_a_latest_stream` is new.

**Open.** A cursor that resumes on a node whose clock is 300 s behind skips about 180 s after the request.
`test_unresolved_latest_cursor_skips_nothing_on_another_node` is expected to fail.

**Regression.** A model that tested the fix found a livelock when the returning link had a successor without readings. The position passed to the predecessor, the stream was rebuilt, and LATEST began at the newest installation again. It now continues at the cursor's installation. See `tests/delivery/test_unresolved_latest.py`.
