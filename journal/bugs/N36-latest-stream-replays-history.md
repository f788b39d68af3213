# N36: the client's stream replayed whole histories

**Found by** a model that tested the fix of [L9](L9-latest-cursor.md). The Python client resumes from its cursor after a link has been unavailable for a few
seconds, and that cursor had the first reading. A sensor with a move to that link scheduled for the next day was affected too.

**Fix.** Such a cursor keeps `LATEST` with the time of the request (version 4). The owner answers with the link's current time, from
which the stream subtracts the delay and twice `max_age`. Unlike the newest reading, that time is not affected by a backlog or an outage,
which removes L9's objection to a time in the cursor. An installation that starts in the future passes the position to its predecessor at once.

**Cost.** On another node, the delay is the difference of two nodes' clocks. An owner whose gateway has not connected uses its own
clock as the link's time. An error of over twice `max_age` in either can skip readings.

**Tests.** The history in `test_ownerless_link_delays_only_itself_in_a_latest_stream` was 4 s, which hid the replay. It is now 1,500 s.
`test_scheduled_move_to_an_unavailable_link_does_not_delay_a_latest_stream` is new.

**Open.** A cursor that resumes on a node whose clock is 300 s behind skips about 180 s after the request.
`test_unresolved_latest_cursor_skips_nothing_on_another_node` is expected to fail.

**Regression.** A model that tested the fix found a livelock when the returning link had a successor without readings. The position passed to the predecessor, the stream was rebuilt, and LATEST began at the newest installation again. It now continues at the cursor's installation. See `tests/delivery/test_unresolved_latest.py`.
