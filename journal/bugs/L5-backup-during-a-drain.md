# L5: a backup without a link that was handed over meanwhile

Found by a model that tested backups: a backup that overlapped `drain-node` exited 0 with 0 of 120 readings.

The handover deleted the link while the backup was still to read it. Detecting that would only have made the backup fail.
Instead `backup` holds a shared `flock` on the store's directory, which also works on read-only media. `drop_link` tries
the exclusive lock without waiting, and the handover repeats the deletion later.

The cost is that a moved link's space is freed only after the backup. A link that moves between the backups of two
nodes is still in neither, since each has only what its node held.

`test_link_is_not_dropped_while_a_backup_reads_it` shows the bug. The script exits 0, but it pauses the backup when the
configuration appears, which is now written last, so only the test exercises the lock.
