# M1 and M2 in drift surveillance: state was keyed by address

**Found by** models that tested alarms and the operator's tools. `reconfigure-sensors` cancelled the sensor's drift alarm, and kept a neighbour's from clearing. A change with a future `--at` ended surveillance at once.

**Cause.** A group had a column for each installation without `valid_until`, and departures of other addresses were discarded.

**Fix.** A column is a series, and takes each second from the installation that covers it. The quantizer step follows the installations in time. A replacing device is learned anew, and is left out of older references. A reference with fewer than three reporting neighbours uses the remaining ones, if it can still resolve the departure. A retired sensor's departure ends at its `valid_until` in link time.

**Wrong guess.** The first test gave the monitor the final inventory from the start. The old code then never used the neighbours that were about to change, and passed.

**Limit.** A reference needs neighbours of the same link and interval. Without any, the departure stays active until it is accepted, and a sensor that changes its group is learned there.

**Test.** `tests/drift/test_continuity.py`.

**Found in the fix** by a model that tested it: `/drift/series` still used replaced neighbours, and showed a residual of 0 for 3. It now queries only the instruments of the reference.
It also found that `/sensors` and `/drift/series` did not show a departure that a moved sensor had left on its former link.
