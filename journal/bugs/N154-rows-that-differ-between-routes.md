# N154: three differences between streams, queries and `latest`

A model that tested the core noted these in random runs. None changes or loses a stored value, and no code was changed.

## A stream has `no_reading` rows that a query lacks

Random register commands showed it for 11 of 250 seeds. In each, an installation had a successor and had reported its first
sample's time, but neither it nor a later one had stored a reading. The stream delivers the seconds before that
sample. A query ends at the sensor's newest reading, as `docs/api.md` says, and has the same rows once a later reading is
stored or given up. Extending the query would give a retired sensor rows that its stream never delivers.

## `latest` shows a reading that an abandonment makes `lost`

From the code, not from a new run: `latest` can be ahead of the blocks. Such a reading is not acknowledged, and its second
is `undecoded` until its block arrives. An abandonment gives up that second with the others. The record cannot become a
row, since the next newest reading overwrites it.

## A query's `lost` rows become `ok` with `--reassign-flash`

After a change without `--at`, the successor can supply given-up seconds. Streams wait for that, because they cannot
correct a row. A query shows the present state. Refusing those samples would lose readings that exist, and showing the
seconds as `undecoded` would contradict "given-up seconds are `lost`" for every device that is really dead.

`docs/instruments.md` now states the last two.
