# Refused notifications, slow mail servers and late links

## Webhooks

A request had up to 500 events of about 1 KiB, and was repeated unchanged. A receiver with a limit of 100 KiB blocked
its link without end.

Requests now have at most 64 KiB. Any failure halves the size and any success doubles it, because a size limit can
also appear as status 500 or a reset.

| When to set an event aside | Objection |
|---|---|
| After a number of attempts | An outage of the receiver loses events. |
| When it is refused alone | A misconfigured receiver that answers 400 to everything loses all events. |
| When an empty request is accepted meanwhile | A chat receiver shows that as a test notification. |
| **When a later event is accepted, and it is refused once more** | If the receiver is repaired between two such requests, those events arrive out of order. |

The refusal raises a critical alarm at once, so that a later event exists. A refusal of that alarm's own events raises
nothing.

## Email

The library raises one exception if all recipients are refused, whatever the codes. A deferred recipient is retried
alone, so its 550 counted as a transient failure. The sender now issues the commands itself.

Duplicates had two causes: the 10 s timeout also applied to the reply to the message, and an owner sent the email
itself after 12 s while the relay was still sending it. The reply now has 5 minutes, which also delays the link's next
email for that long if the connection hangs. A longer timeout for the relay would have delayed emails behind a paused
relay, so it answers "still sending" every 4 s instead.

## Late links

On two links of 24 B/s with 20 sensors of white noise each, both raised `dead_link` while they delivered their
backlogs. Its reference was the newest sample time. Packet arrivals would be the wrong replacement, since noise or sensors
with old keys would silence the alarm. The reference is now the last verified reading of any age. Limits are still
checked on stale values on such a link, so it raises `late_link`.
