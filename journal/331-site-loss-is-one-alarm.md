# A site's loss is one alarm

## Problem
The loss of a site logged 8,026 `link_unavailable` events (300). With placement by zones the opposite happens: every link fails over, and nobody is told.

## Decision
These are two facts, with two senders.

- **A site is down, and the cluster works.** The owner of the first link raises `site_unavailable` from etcd's leases. Raising it from the watching node was the first plan, but that node's alarms cannot be acknowledged until they end, so a week's outage would have had 672 reminders. As a link's alarm it is replicated, listed and logged with no new code.
- **Links have no owner.** The watching node gives one `link_unavailable` to all links that it has missed for four surveys, if a site is down or they are more than eight. Always sharing would have been simpler, but changes the common case of one link for receivers that read `link`. Each other link logs its own outage as acknowledged: open alarms there would have brought back one reminder per link.

`evaluation_delayed` is one log line a minute, with a count of links.

## Shelves
Two known issues came from a shelf of `link_unavailable`, which only the unreachable owner can confirm. That alarm can no longer be shelved, and the announcements and the ended shelves are deleted. Letting a shelf cover only the ended outage would have looked like a maintenance window, and not been one.

## Result
On five nodes in three zones with 12 links (`tests/monitoring/test_site_loss.py`), one lost site is one event, and a second site is one more. It has not been run on the fleet.
