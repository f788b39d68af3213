# N164: two remainders of N115 and N77

**Found by** the model that fixed those bugs, from its own code. Neither was run on real processes then.

## A stream waits at an abandoned gap while changes are refused

A device is replaced with `--abandon-backlog` and without `--at`. Its successor first reports while the configuration cannot
change, as after a restart with a dead node. The gap becomes `lost` only once a change has fixed the provisional start.

Deciding that in the link's records is unsafe. The absent node can have a configuration in which the successor starts earlier, and
delivered `lost` rows would then become readings. The wait ends when changes are possible again, and loses nothing.

This is now one of the waits of N115, and shares its test and its alarm.

## An updated backup does not lift a final end

A cluster is restored from an older backup, and records a final end. A newer backup directory, which has later readings of that
device, is then updated from the cluster, and restored only afterwards. It has adopted the cluster's epoch and final end, so those
readings are returned only by address. No reading is lost, and restoring the directory before updating it lifts the end.

It is fixed, as N77 describes.
