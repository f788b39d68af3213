# Two gateways, and a restarted one

## Which gateway is used

The first gateway of an epoch kept the link. "Prefer the one that hears packets" is not enough: sensors fall silent without beacons, so after a long restart neither hears any. Silent gateways are therefore tried in turn, for 30 s of processed ticks each; wall time could expire while a collector is still starting.

- UDP subscribers are no measure: a forwarder with a broken antenna subscribes too.
- The owner cannot count the waiting gateway's packets, because it is sent only the 16 oldest ticks. The gateway reports the count.
- Each switch begins an epoch, so the choice lives in the link's context and not in the collector's driver.

With real processes, a gateway that was down for 8 s beside a spare delivered a new sample 27 s after its start.

## The duty cycle

A token bucket that starts empty needs no file, but would refuse the beacons that a new collector plans for its cold start. A synced write per beacon would wear an SD card. The gateway instead stores its last hour after each hundredth of the allowance, and a restart assumes that one more hundredth was used: at most about 100 writes an hour.
