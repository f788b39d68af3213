# M2: A device change lost rate windows, persistence runs and active alarms

**Found by** a model that tested alarms. `reconfigure-sensors` in the middle of a ramp and a plateau missed both alarms.

**Cause.** All state was keyed by address, and each change gives a new one.

**Fix.** The table and the persistence runs are keyed by series. Evaluated ranges stay per address, and the search for the nearest decisive reading continues into the other installations. Merging the ranges was rejected: a redated successor delivers seconds that the old device has too, and they would be skipped.

`alarms/pairing.py` pairs readings across installations. At a replacement it subtracts the step between the two devices, so an offset raises nothing and a ramp still does. Lost seconds and those before a device's start count as missing samples.

After a move, the new link's owner fetches the open runs and the last window of readings from the old link's (`alarms/handovers.py`). They enter its state as late readings, so the order does not matter and no alarm waits for the other link.

**Cost.** A real step exactly at a replacement raises no rate alarm. What spans a change waits for the old device's last readings, or for their abandonment. A moved alarm gets a new id, and its earlier occurrences stay with the cancelled one.

**Tests.** `tests/alarms/test_series.py`, `test_moves.py`, `test_reference_evaluator.py` and `tests/monitoring/test_moved_sensors.py`. `alarms/device_change_misses_alarms.py` exits 0.

## Found in the fix
By a model that tested it. The tests are in `test_moves.py` and `test_series.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A move during a radio outage left a false critical alarm active on the new link. | The complete handover entered the state before the provisional one, and had no clearing reading. | The seconds before the move stand, in time order, for the provisional runs, one clearing reading per condition, and the final runs. The old link keeps its closed alarms, which supply the true ends. |
| The upgrade raised the alarms of past moves again. | A release's checkpoint looked as if every handover were outstanding. Its first rate window after each change was uncompared too. | The migration records `legacy_end`. No run or pair of readings before it spans a change. |
| A reconfiguration shortly before a move hid a rate alarm. | Only the last installation was fetched. | Each earlier installation within the window is fetched from its own link. |
| A shorter interval raised a false `no_data`, and could raise `dead_link`. | The new interval was applied to the old device's last sample. | The timeout starts at the change, or when a sample was due if that is earlier. |
| A shelved alarm was sent as `raised` after a move. | The shelf was copied after the event. | That event is silent. |
| The preview omitted an alarm that a longer timeout cancels. | Only the health evaluator knew of it. | The preview asks that too. |
| Without a gateway, an owner's fast clock cancelled the alarm of a sensor that retires later. | The owner's wall clock stood for link time. | The lower median of the nodes' clocks decides. A cluster of one node still has only its own. |

**Wrong guess.** Correcting the end before applying the clearing reading made an alarm active again that the new device had cleared. A seeded comparison with an unmoved series found that.

**Cost.** A handover is complete only once the old link has every reading since the start of its open runs. Closed alarms of ended installations stay in the checkpoint. If the backlog has several occurrences, the old link's alarm has their exact times and count, and the new one can have only a bound of its first end.
