# A corrected crossing gets a second id

- **Found by** `experiments/alarm_log_rollback.py` ([202](../202-alarm-log-records.md)).
- **Cause.** The id hashes the second of the reading that raised the alarm. One owner saw a newest reading first, and the next the true start.
- **Fix.** Readings usually return together with the chunks of their events. The owner now reads those chunks first, and logs nothing that they have reported, with whichever sample time.
- **Wrong guess.** That alone left 15 ids for 13 crossings in the experiment. Returning replicas report their newest readings before repair has copied any chunk. Without a read quorum, readings from repair therefore wait up to 10 s; those from the radio do not.
- **Still open.** If the sensors send the readings again while every copy of the first event is unreachable, the crossing is sent under a second id. The [merge](M7-merged-alarm-histories.md) then leaves one alarm, and cancels the other id.

| Option for that case | Objection |
|---|---|
| An id from the occurrence's number | Owners that see blocks in another order give different crossings one id, and a receiver drops one. |
| Give `corrected` the id of the later `raised` | One id would denote two events. |
| Send nothing without a read quorum | A bare majority would send no critical alarm. |
| Hide the second event in the log | The log would lack an event that a receiver has. |

**Test.** `test_crossing_whose_start_was_corrected_is_raised_once`. Its second case is expected to fail. In two runs of the experiment, 13 crossings were sent 13 times, and before the fix 25 times.
