# A persistence time under any arrival order

## Problem
"Beyond the limit for N seconds" is a timer in a controller. Here blocks arrive in any order, and during a backlog only single newest readings arrive.

## Options

| Option | Objection |
|---|---|
| Raise, but delay the notification | A block holds a minute, so its excursions are over when they are seen. |
| Read the last N seconds from the store for each block | Up to 7 days of readings per block. |
| Treat seconds that have not arrived as beyond the limit | Two reports from a fluttering sensor would raise, which is what the option is meant to prevent. |
| Wait for every second | A sensor above HH raises nothing for the hours of a backlog. |
| **Keep the runs next to each gap, and wait for a gap only for twice `max_age`** | After that wait, an alarm can be raised that the missing readings would have prevented. |

A run has its first, peak and last raising reading. Runs that are too short are hidden from the existing evaluation, so the counting of occurrences in [070](070-alarm-state.md) is unchanged. A reading counts for its sampling interval: 10 s on a whole kind must not cost a slow sensor 15 minutes.

## Wrong guess
We expected that extending each new excursion to its run would be enough. The comparison with an in-order model failed on 4 of 60 seeds, all in the start of the last occurrence. When a late block splits one occurrence in two, the second began at its first *shown* reading. The following reading is now corrected by its run too.
