# N165: `/sensors` showed a scheduled move while the present link had no owner

**Found by** `test_sensor_does_not_depend_on_its_future_link`, which failed once. Its edit restarts the link's ownership, and the listing fell into that tenth of a second.

**Cause.** Without a report there was no link time, and every installation then counted as begun.

**Fix.** The node's own clock decides in that case.

**Test.** `test_scheduled_move_is_not_listed_as_present_while_no_owner_answers`.
