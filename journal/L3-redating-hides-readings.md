# L3: a redating turned stored readings into `lost`

**Found by** a model that tested real devices: after a second flash file, `reconfigure-sensors` and `--reassign-flash`,
16 of 20 acknowledged readings were `lost`.

**Cause.** `_check_start` took a device that began after its predecessor for one whose installation a restore had undone.
It moved the start over the predecessor's readings before the new device had sent any of them.

**Wrong guesses.** Never passing a stored reading is simpler, but after a restore it keeps the new device's acknowledged
readings out of the series, which the fault checker rightly refuses. Comparing series ids fails once a copy changes its id (K4).

**Fix.** `delivery/redating.py` waits until the successor has sent every second that a predecessor has stored, and
compares the symbols. Inherited samples, which the sensor now declares, pass only equal ones, and only to reach an
undelivered second. A device's own samples pass any reading that they do not turn into `lost`. The start never moves
into rows that streams deliver without a record: a final abandonment, or the seconds before a predecessor's first sample.
The random test found the last of these.

**Cost.** The redating waits for the overlap. Alarms evaluate the seconds that it passes again.

**What remains.** After a restore, the new device's readings still replace the old device's rows, as documented. In 3 of
1,200 seeds of the random test, such a reading replaced a `lost` row that the open stream had delivered.

**Tests.** `tests/delivery/test_register_commands.py`. The script exits 0.
