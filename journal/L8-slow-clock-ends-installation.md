# L8: one slow clock backdated the end of an installation

**Found by** a model that tested real devices: with the gateway down and the owner 120 s slow, `replace-sensors` made up
to 29 of 35 samples `no_reading`.

**Cause.** Without a tick, the present link time was the owner's system clock. `abandon-backlog` used the same value, so
a fast clock could give up an installation that had not ended.

**Fix.** `vote_link_time` takes the median of the voters' system and established clocks and of the administrator's clock.
An end uses the upper median: a late end is moved back by the successor, and an early one drops samples. An abandonment
uses the lower median, and `--abandon-backlog` needs `--at` while the two differ by over a minute. A link that `field`
drives has no vote, and keeps its scenario's time.

Refusing every command while two clocks disagree was considered. It would stop a single node's operator for no gain.

**Cost.** One more round trip per link and command, or 1 s with a voter down.

**Test.** `test_one_wrong_clock_does_not_backdate_an_end`. The script exits 0.
