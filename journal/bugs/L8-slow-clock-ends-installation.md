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

## The command on the slow node's machine

**Found by** a model that tested real devices: 43 of 50 samples were `no_reading`, since one clock voted twice.

**Fix.** The administrator's clock can only widen the range that the nodes' vote gives. Without a tick, a result over 5 s before
the sensor's stored readings is refused, where it used to be raised to their end. The script's command now exits 2 and changes nothing.

**Cost.** After a failover, a link that `field` has filled into the future needs `--at` until its next tick.

**Still open.** One machine whose gateway has been down for longer than its clock's error has no evidence of that error.
`test_slow_clock_of_the_only_machine_does_not_backdate_an_end` is marked as expected to fail.

## Regression: a fast clock on the command's machine

**Found by** the same model: the end was 600 s ahead, and the new device's 60 acknowledged samples stayed outside the series.

**Cause.** The redating waited for an overlap that the old device kept extending.

**Fix.** A start after the link's last tick first moves to the end of the overlap, which hides nothing, and stays provisional.

**Cost.** One more change of the configuration.

**Test.** `test_future_start_moves_back_although_the_old_device_stays_ahead`.

**Still open.** Queries have all 60 samples, but the script still exits 1, and 0 on release 0.2.0: an open stream delivers the
old device's values until the new one reports. Two clocks do not show which is wrong, and the earlier one would lose samples.
`test_fast_administrator_clock_does_not_postdate_an_end` is marked as expected to fail.

A later model found that queries are corrected only if the new device keeps sampling until its first report. Otherwise they had 0 of 60 samples.

## Refusal instead of a guess

**Cause of both remainders.** Of two clocks that disagreed, the later one was used.

**Fix.** If the medians differ by over 5 s, the command changes nothing and names `--at`. The gateway's current ticks, or stored readings
after the earlier median, still decide. The command's clock counts only against a single other clock, since it may be a voter's.
A request that has waited for a node looks like one from a slow clock, so the command repeats it once.

**Cost.** With the gateway down, at most two nodes and a wrong clock, a change needs `--at`, also where the later clock was right.

**Test.** `test_fast_administrator_clock_does_not_postdate_an_end` passes now.

**Still open.** The slow clock of the only machine. Every input equals that of a correct clock at the earlier time, so only
refusing every change on one machine without its gateway would prevent it.
