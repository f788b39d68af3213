# K10: the earthquake fleet's streams were incomplete at their timeout

**Found by** the fleet benchmark: 240 s after the last sample, the streams lacked 2% of the readings.

**Result.** It is a limit of the radio, and needs no fix. We reran the fleet of `docs/fleet.md` at `64552b4`, in a copy whose two timeouts of 240 s were 900 s. The benchmark itself is unchanged. The machine ran other tests meanwhile.

| Check | Result |
|---|---|
| Streamed readings | 159,552,120, with none wrong, misordered or missing |
| Stored readings | 46,800,000, with none wrong or missing |
| Acknowledgements | 2,322,596, all of stored readings |
| Limit alarms | 1,207 listed and notified, with none wrong or missing |
| Largest age | 536 s |

The shaken links needed over 240 s after the last sample to send their backlog.
