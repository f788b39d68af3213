# L2: samples before the known start were acknowledged and never stored

**Found by** a model that tested real devices, in four ways: a successor of a device that had only reported its start,
a `field` run that began before a stored one, a backlog after `--reassign-flash`, and a device started before a future `--at`.

**Cause.** An acknowledgement is cumulative, but `Series` counted from the first reported start or from `valid_from`.
Nothing lowered the first, and only a redating lowered the second.

**Options.**

| Option | Assessment |
|---|---|
| Withhold the acknowledgement, and raise an alarm | The samples are still lost. A reassigned flash without a backlog would never be acknowledged, unless the collector knew its former link's coverage. |
| Write a reassigned backlog to the predecessor's address | Impossible after a move to another link. |
| **Collect everything from the device's first sample** | Chosen. The collector needs nothing from another link. |

**Fix.**
- A report lowers the series start, which must be durable again before any acknowledgement.
- Seconds before `valid_from` are stored. They have their own request, so they delay no stream. Only a query by address
  returns them: series, `latest`, alarms and drift omit them until a redating (L3) includes them.
- `field` refuses to precede a stored series. Its devices reuse their series ids, and open streams have passed that time.

**Cost.** A reassigned flash is sent again whole: up to 259,200 readings per sensor, and its acknowledgements wait for that.
With an explicit `--at`, a reassigned backlog is stored under the new address only.

**Tests.** `tests/collector/test_acknowledged_range.py`, `tests/devices/test_installation_bounds.py`. The four scripts exit 0.
