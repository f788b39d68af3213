# Deriving occurrences: not built

[305](305-design-review.md), section E, proposes to derive occurrences from the readings and dated rules, instead of merging state. It was weighed against the five known issues of the alarms, and not built. `alarms/` has grown instead.

| Known issue | Would derivation fix it? | Now |
|---|---|---|
| A second id after a rollback | No. The id must exist at the first reading, and two owners can see different readings first. An id from the previous alarm's would make a receiver drop a different occurrence. | Open |
| A block's occurrences count twice after a rollback | Yes | Fixed: such an event carries its block. |
| A tightened limit in a backlog | Only by applying the old limit to the backlog, which [332](332-limit-change-in-a-backlog.md) rejected | Open |
| A widened valid range | Only if the range is not dated | The newest value is compared at once. Earlier ones are not, so the row stays. |
| An isolated node reports every link | No. It cannot tell that from being the last one alive. | One alarm, and a stated limit |

Derivation would still delete most of `boundaries.py`, `limit_changes.py`, `alarm_merge.py` and the merger's replays. It needs a stored list of occurrences in place of an alarm's count, and a read of the store for each late block. It would not have made normal blocks cheaper. Envelopes would need their estimates all the same, since they are no readings.
