# What a token limited to one dam could see

## Problem
Every route restricted its *selection*, and a test searched all responses for the other dam's name. Three leaks passed that test, because its cluster had no failing channel, no link-wide alarm and no rule that had been on both dams. Reading every route showed that all leaks come from an object that belongs to two dams.

| Shared object | Leak | Fix |
|---|---|---|
| A link | Sensor, drift and alarm counts, and the age, in `/links`, `/cluster` and `/metrics` | The owner is told the dams, and counts only their sensors. |
| A link | Failing channels; the dams, rule and sensor count of a link-wide alarm | `ScopedAlarms`, which the listing, log, CSV, preview and report all use |
| A rule that moved | Its version on the other dam | The same |
| A reused sensor id | The other dam's rules and notes. The token could also flag that dam's readings. | Rules are matched with the installation of their time. A flag needs all installations. |
| A node | Names of channels, links and revoked tokens in `problems` | A list of the components that may be shown, so a new one is hidden |
| The inventory | 200 for another dam's `kind`, 400 for an unknown one | 403 for both |

The first version rewrote only the message of `link_change`. The new `notification_refused` alarm then named another dam's channel, so messages now pass only for a list of conditions.

## Options that were not built
- Hiding shared links, or their link-wide alarms: a dead link would then look healthy to the dam that depends on it.
- Redacting in the owner's log scan by the selection: an administrator who filters by dam would get an altered record.

## What stays visible
The radio is shared, so its budget, loss, backlog and counters are. The number of addresses on a shared link can be estimated from them, and read from a stream's cursor, which also names the first link of a reused sensor id. Rule names are one namespace, so a refused edit shows that a name is taken.
