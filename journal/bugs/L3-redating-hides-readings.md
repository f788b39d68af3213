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

## Regression: a second restore left readings outside their installation

**Found by** a model that tested backups: after an older backup, two repeated replacements and a newer backup, all 21
readings of the middle device were `lost`.

**Cause.** An abandoned installation did not move back, no start passed a final abandonment, and on a restored link the start
was fixed before the second restore. The last also hid the readings of a device that had a new flash by then.

**Failed attempt.** Lifting the first two rules alone changed nothing for the script.

**Fix.** On a restored link, no abandonment stops a device's own samples. A restore that keeps the node's configuration
records the backup's `valid_from` per address, and even a fixed start moves back to it. It still hides no stored reading.

**Cost.** An open stream may have delivered those seconds as `lost`. Inherited samples pass an abandonment only with such a record.

**Tests.** `test_restored_readings_of_an_abandoned_device_join_the_series`, `test_abandoned_device_hides_no_reading_behind_its_gap`.

## Regression: a touched flash was treated as reassigned

**Found by** a model that tested real devices: after a restore, 27 of 27 `ok` rows were `no_reading`.

**Cause.** Copies and reassigned flashes both report inherited samples, but only the latter took them at another address.

**Fix.** The lowest bit of a forked series id tells them apart, and later forks keep it. No released sensor forks.

**Cost.** Two copies draw the same id with probability 2^-15.

**Test.** `test_only_samples_of_another_address_are_recorded_as_inherited`.

A model that tested the second fix repeated two replacements in another order after a restore, and used `--reassign-flash`. The new device's
samples were taken for its predecessor's, and 30 of 30 became `no_reading`. On a restored link, they now count as a predecessor's only after a
reconfiguration or a move. There, as in 0.2.0, a duplicate's flash that is reassigned to a replacement can take over stored seconds.
