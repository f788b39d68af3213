# N97: a scheduled installation was described as the present one

A lead of a model that tested alarms: before a scheduled move, the dashboard showed the future link, and no current
value while that link was unavailable.

**Cause.** `/sensors` described the last installation: its link, error bound, interval, range and drift score.
`drift/series` required an answer from the future link.

**Fix.** Both omit an installation whose fixed start the link time has not reached. `retired_at` is still the end of the
last one. A `link` selector still selects installations, so the future link lists the sensor, without a reading.

**Tests.** `tests/delivery/test_scheduled_move.py` and `tests/cluster/test_scheduled_move_api.py`.
