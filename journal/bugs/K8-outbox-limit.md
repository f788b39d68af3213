# The oldest of 16,384 unsent events are dropped

- **Found** as a caveat in the documentation.
- **Cause.** A full outbox moved the channels' cursors past the page that it overwrote.
- **Fix.** The cursor stays, and the channel reads older entries from the own branch's chunks. It skips a missing range only with a read quorum, which shows that the range has expired.
- **Rejected.** An outbox without a limit: its pages are in every summary that replicas exchange.
- **Cost.** Each retry of a channel that is so far behind reads up to 16,384 events from the store. Newer events wait for the whole backlog.
- **Test.** `test_channel_gets_the_events_that_have_left_the_outbox`. The test of the limit now expects an unchanged cursor, and no dropped events.
