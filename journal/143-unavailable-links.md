# Who reports a link that has no owner

## Problem
Only an owner with a majority could raise an alarm, so the worst failure of a link was the one that notified nobody.

## Options

| Option | Objection |
|---|---|
| The link's other replicas | All of them may be down while other nodes live. |
| A watcher elected in etcd, or its view of the owners | The failure that takes a link's majority often takes etcd's, and the view is then frozen. |
| Every node | 40 alarms per link, and 1,600 requests per survey. |
| **The lowest node that answers, found by asking** | Each side of a partition has a watcher, so an isolated node reports links that are healthy. |

We accept that false alarm, because an isolated node cannot tell it from the loss of all others. The watcher counts missed surveys and not seconds, so that it raises nothing when it resumes from a pause. It sends through the ordinary notifier, from a log in memory, and gives the two events to the owner afterwards.

## A deferred recipient
An SMTP 450 for one recipient could be handled by repeating the email to all, which floods the others, or by holding the channel back, which delays them. A cursor per recipient would multiply the digests by up to 50. A recipient gets a replicated cursor only while it is behind.
