# A flash layout for NOR chips

## Problem
Version 1 mapped each second to a fixed cell and rewrote its bounds in place. A flipped bit was delivered as `ok`, a 4 KiB erase would have destroyed claimed seconds, and one sector would have worn out in 28 hours. Four days of downtime, or of wrong time, overwrote the whole backlog with `MISSING`. Samples without link time had no cell.

## Options
| Option | Outcome |
|---|---|
| A CRC-32 in each cell | Not built: 12 bytes a sample, 50% more memory in the simulator. With 16 bits, a sector of garbage passes a cell with probability 0.6%. |
| One variable-length record per append | Not built: about 18 bytes a sample, and the capacity would depend on the simulator's batching. |
| A CRC per 16 cells, with the open group's CRC in a journalled head record | Chosen: 8.26 bytes a sample. |

Time is a separate map of runs, and a second that no run accounts for is `lost`. Damage therefore cannot produce `no_reading`. Cells are stored XOR `OVERWRITTEN`, so recovery marks a torn cell by programming it to zero, which NOR always allows.

## Cost in the simulator
CPU time on one shared core, 300 sensors, one hour of samples, a single run:

| | Version 1 | Version 2 |
|---|---|---|
| Append 56; 300 symbols | 3.1; 9.1 µs | 10.9; 22.4 µs |
| Read 56; 300 symbols | 4.2; 5.6 µs | 5.6; 13.1 µs |
| Memory per sensor, blocks of 56 | 29 kB | 38 kB |

The journals span 544 KiB, so the simulated chip releases a journal's sector once a newer one has a record.
