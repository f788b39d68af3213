# An email that is rejected after DATA

- **Found by** a model that tested connectors. A content filter answered 554 to a comment with a URL. The link's later emails, a critical one too, never arrived, and no `notification_refused` was raised.
- **Cause.** Only `RCPT` could give a refusal. Any other 5xx was retried, and each retry took the later events along. The relay also merged that digest with those of other links.
- **Fix.** The sender tells three rejections apart: of the session, of every recipient and of the content. For the content, the relay bisects the links' digests, and `EmailPoster` the one link's events. An event that is rejected alone is set aside once a later one is accepted. Deferred recipients and reminders use the same code. A rejected session raises the alarm and loses nothing.
- **Rejected.** Dropping the email at once would lose the other events of its digest, and everything while a server rejects all mail. Quoting the server's reply in the alarm could get that alarm rejected too.
- **Cost.** About log2(n) more emails, outside the rate limit, for one rejected event among n. A server that rejects everything is tried up to 2n times.
- **Not changed.** A 4xx that never ends still holds back the link's emails, as `failing_channels` shows.
- **Test.** `tests/monitoring/test_refusals.py`. The finder's script passes.
