# N164: two remainders of N115 and N77

**Found by** the model that fixed those bugs, from its own code. Tests now show both. Neither was run on real processes, and both
are open. The fixes below were assessed from the code, and not implemented.

## A stream waits at an abandoned gap while changes are refused

A device is replaced with `--abandon-backlog` and without `--at`. Its successor first reports while the configuration cannot
change, as after a restart with a dead node. The gap becomes `lost` only once a change has fixed the provisional start.

Deciding that in the link's records is unsafe. The absent node can have a configuration in which the successor starts earlier, and
delivered `lost` rows would then become readings. The wait ends when changes are possible again, and loses nothing.

**Test.** `test_stream_passes_an_abandoned_backlog_while_changes_are_refused`, expected to fail.

## An updated backup does not lift a final end

A cluster is restored from an older backup, and records a final end. A newer backup directory, which has later readings of that
device, is then updated from the cluster, and restored only afterwards. It has adopted the cluster's epoch and final end, so those
readings are returned only by address. No reading is lost, and restoring the directory before updating it lifts the end.

The update could apply `list_end_revocations` with the roles exchanged. That needs the running node's exact coverage, which a backup
does not read. With less, an ordinary backup could revoke an end that must stay, which is N77.

**Test.** `test_updated_backup_lifts_a_final_end_that_is_newer_than_its_readings`, expected to fail.
