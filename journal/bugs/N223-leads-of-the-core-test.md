# N223: three leads that break no promise

**Found by** a model that tested the core: two under load with faults, and one from the code. Each was examined with the delivery or drift logic in one process, and nothing was changed.

**Single checkpoints omitted a waiting sensor (S3).** Reproduced. The reply that delivers the rows before an undecoded second does not list the sensor; the next reply does. That is a long poll of at most 1.5 s, and another link's batch can have a checkpoint in between. A wait that begins with a newest reading has the same delay. The list is late by that time, and no row or cursor is wrong.

**Queries lacked `no_reading` rows during chained changes of a device.** Reproduced, though the rows had come from a stream. The middle device has reported its first sample, but stored no block. A stream delivers the `no_reading` seconds before that sample and waits. A query ends at the sensor's newest reading, as S6 says, and has those seconds once a later reading is stored. No value is affected. The same run had queries that lacked nine `lost` seconds at the end of a series for 21 s. N252 is the probable cause.

**A limited operator might accept a shared link's `link_change` (X2).** The route passes only the addresses of the token's dams, and the owner ends only their departures. With 59 sensors in a link-wide change, accepting addresses 0 to 29 ended those 30; the other 29 and the alarm stayed active. The alarm ends only if no other dam's sensor departs.
