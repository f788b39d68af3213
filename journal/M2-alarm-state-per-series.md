# M2: A device change lost rate windows, persistence runs and active alarms

**Found by** a model that tested alarms. `reconfigure-sensors` in the middle of a ramp and a plateau missed both alarms.

**Cause.** All state was keyed by address, and each change gives a new one.

**Fix.** The table and the persistence runs are keyed by series. Evaluated ranges stay per address, and the search for the nearest decisive reading continues into the other installations. Merging the ranges was rejected: a redated successor delivers seconds that the old device has too, and they would be skipped.

`alarms/pairing.py` pairs readings across installations. At a replacement it subtracts the step between the two devices, so an offset raises nothing and a ramp still does. Lost seconds and those before a device's start count as missing samples.

After a move, the new link's owner fetches the open runs and the last window of readings from the old link's (`alarms/handovers.py`). They enter its state as late readings, so the order does not matter and no alarm waits for the other link.

**Cost.** A real step exactly at a replacement raises no rate alarm. What spans a change waits for the old device's last readings, or for their abandonment. A moved alarm gets a new id, and its earlier occurrences stay with the cancelled one. A move restarts the `no_data` timeout.

**Tests.** `tests/alarms/test_series.py`, `test_moves.py`, `test_reference_evaluator.py` and `tests/monitoring/test_moved_sensors.py`. `alarms/device_change_misses_alarms.py` exits 0.
