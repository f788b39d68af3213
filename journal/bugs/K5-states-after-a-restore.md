# K5: seconds whose state changes after a restore

Known from [entry 210](../210-restores-and-identities.md).

**Queries showed `lost` for seconds that were collected later.** A repeated `--abandon-backlog` ends the old device
at the time of the repetition, and the new device's start moves back afterwards. Showing every provisional end as `undecoded`
passed the tests of abandonment, but would leave gaps open for weeks after an ordinary replacement whose device comes
later. So `restore` marks its links with a replicated state, and only on those links such seconds are `undecoded` until
the new device reports. That is the cost, and the mark stays.

**Seconds that were `no_reading` become the old device's readings.** This stays open. The original command's time is in
no backup and no device. The restored cluster has an installed device that sampled those seconds, and may have
acknowledged and delivered them before the command is repeated. Hiding them then would lose acknowledged readings.

`tests/delivery/test_states_after_restore.py` has a test of the first part, and an expected failure for the second.

We also considered asking the old device for its acknowledged position, which stops at the original end. It stops there too if its radio failed
at that second and no command was given. Both histories leave the same backup and the same old device, and in the second its samples must be
delivered, so no rule serves both.
