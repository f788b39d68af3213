# L1: one sensor's readings served as another's after a restore

Found by models that tested backups and connectors. Up to 240 of 360 `ok` rows were another sensor's, with every exit status 0.

## Cause

Records are keyed by link and address, and nothing recorded what an address denoted when they were written. A restore
frees addresses. `restore` and `backup` compared only the cluster's id, and `backup` copied the configuration before the
store. Repair, handover and a returning disk had the same fault: they compared only the replica set.

## Options

| Option | Assessment |
|---|---|
| Refuse a merge whose inventories differ | One misordered addition blocks a fleet's whole restore, and a timed backup fails from then on. A running node cannot refuse its own disk. |
| A random id per installation | A command that is repeated in the original order would no longer match its readings or its device. |
| **Sensor id and error bound, saved per address in the store** | Chosen. A device's key depends on the same fields. |

## Fix

- A store syncs `identities/LINK` before any record of a new address. An earlier release's store gets them from the
  configuration beside it, and addresses beyond that inventory match no sensor.
- The fingerprint of replication messages covers the identities.
- A node suspends a link whose identities conflict with its configuration. Once that has recovered, it moves the
  affected records to `data/superseded`. `backup` does the same to its destination.
- `restore` moves readings to the node's addresses, and lists what has none.
- `backup` reads the configuration after the store. It prefers a later change to a higher generation, which was a lead.

## Cost and limits

A replica does not vote between an addition of sensors and its adoption of that configuration. Alarm, drift and MQTT
state is not translated between addresses. If a returning disk has a higher generation than the restored cluster, its
configuration still wins; the readings are then moved or set aside, and not misattributed.

## Tests

`tests/storage/test_diverged_histories.py`. The three scripts exit 0.
