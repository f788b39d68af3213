# Entries that a device or a later load overlaps

## An earlier first sample
Entries supply a radio sensor before its first sample, which merges by minimum. So a device that reported late replaced delivered rows within one revision, and `entry list` still called them current.

| Option | Verdict |
|---|---|
| The entries win | A write would hide radio readings, with their alarms. Not built. |
| The owner withdraws them | The boundary can move back, by a retention or a choice of branch, and a withdrawal could not be undone. Not built. |
| **A commit that changes no entry** | Hiding stays derived from the first sample. The commit only gives the moved boundary a revision and a range. |

A query waits for that commit, so one revision has one result, and a continued result from before it is refused. A stream starts the check in the background, so no live reading waits for an index. Its announcement therefore follows the first radio rows by one write. The range reaches the end of all that was ever written, because a stream that delivered a since withdrawn entry is past the device's first rows.

## What its test found
The test of an entry that returns after a retention never ended. A new horizon replaces the summary's dict of chunks, and the owner kept the old one. So after the first expiry, every write was confirmed, invisible and unchecked for conflicts until a failover. The older test of the retention had begun a new epoch before it read. The owner now also refuses to confirm a commit that its revision lacks.

## Cumulative downloads
A grown file has another load id. It silently restored a withdrawn value, and conflicted with a correction for ever. A plain load now skips each row that equals a corrected or withdrawn version. Its parts are staged before the comparison, so the commit lists the skipped runs. A write of nothing but such rows is compared as before, since that is how a person enters a value again.
