# One outbox per channel and alarm

## Problem
Notifications were in order per link. A critical alarm behind a failing event therefore had to overtake it, which took probes, trials and copies under new ids: 1,374 lines, and four known issues (305, section D).

## Decision
`notifications/outbox.py` is a state machine without I/O, with one queue per alarm id. `dispatcher.py` drives one for each channel and **node**, so that connections and the retry budget do not multiply with the links. `notifier.py` feeds it from a link's log. The checkpoint keeps only the ranges of unconfirmed sequence numbers, which replace the cursors, the refused events, the spilled ranges and the early sequences.

| Question | Options | Choice |
|---|---|---|
| The key | Sensor and condition, as 305 proposes; the alarm id | The id. With the other, one refused comment silences a sensor for ever. Backfill already logs events of an earlier alarm after a later one's, so a receiver could never key on the sensor. A first attempt takes along the earlier alarms of its sensor and condition, which keeps `cleared` before the next `raised` on a healthy receiver. |
| A critical event behind a refused one of its own alarm | Drop the refused one; overtake and restate; wait | It waits, and a `reminder` goes ahead. Dropping loses events whenever a receiver that refuses everything is repaired at that moment. Restating needs a commit before each overtaking, which is the machinery that was deleted. |
| A failed request | Retry singly (305); bisect; split in eight | Eight for webhooks: after a timeout, a request of 60 needs two rounds, and not six. Singly, a receiver that was down for an hour gets thousands of requests. Emails are bisected, because people read the parts. |
| Concurrency | A fixed pool, with a reserved connection | A request counts against the limit of 8 only for its first second. Any fixed pool is filled by that many slow events. |
| Quota | Backoff per queue alone; a token bucket | Both. Backoff alone lets 500 refused events make 17 requests a second. |

## Measurements
Two notifiers with a real HTTP server in one process, on a busy machine. One run each, three for the flood.

| Case | `5d861fb` | Now |
|---|---|---|
| Five alarms time out. Delay of three later critical alarms | over 150 s, 61 s, 5 ms | 8, 13, 9 ms |
| 50 alarms are refused. The same | 1,018, 6, 7 ms | 6, 11, 9 ms |
| Failed requests in that minute | 414 | 36 |
| 12,000 events at once, in 172 requests | 1.1 s | 1.9 to 2.5 s |

The flood is slower because an event's view is built twice: once for its size, and once for its request. Keeping the views would take several times the memory of the events during an outage.

`python -m benchmarks.alarm_latency --sensors 900`, two alternating runs each on the busy machine:

| Critical alarm at the webhook | `5d861fb` | Now |
|---|---|---|
| After its evaluation: median; maximum | 0.02 s; 0.05 and 0.08 s | 0.02 s; 0.07 s twice |
| After its sample: median | 1.08 and 1.15 s | 1.06 and 1.08 s |
| After its sample: p99 | 22 and 31 s | 10 and 19 s |

That p99 misses the 5 s of the manual in both versions. It arises before the evaluation, and its cause was not looked for.

## Wrong guesses
- Merging retries only after the success of a queue that had failed alone left 1,331 requests after an outage with timeouts, since most queues had been split but never tried alone. Merging after every success made 30 refusals among 60 take 40 s. Requests now grow by an eighth of the streak of delivered events: under 150 requests, and under 30 s.
- A full queue first dropped refused events whenever it was full, also of healthy events in flight. It now does so only if all are failing.
- `TimerHandle.when` does not exist for an immediate call on uvloop. Only the tests on node processes showed that.
- `notification_refused` first cleared when the channel accepted any request, which was that alarm's own event. An independent test on node processes found it.
- The estimate of 1,000 lines less was wrong: the source is 360 lines shorter, with the sites, and the tests 440.

## The seeded cluster
`tests/support/simulated_cluster/alarms.py` runs the production workers on an event loop in virtual time. 1,600 seeds had 62,650 faults, 88,388 events and 37,060 failed requests. No alarm differed from the samples' crossings, and no event was missing. Seven failed:

- Four had a reminder with a state from before its alarm's newest committed event. That is fixed.
- Two had two owners' events under one sequence number, after an owner without a read quorum loaded an old checkpoint. The manual allows that, and the check now recognizes a merge.
- In seed 588 the simulated stream client raised `UnavailableError` for a range under repair. It does not retry as a real one does.

It has no operators, no changes of rules and no email.

## What remains
- Events that share a request with one that times out are late by 10 s for each split. Separate requests for each critical alarm would end that, and make 60,000 requests in an earthquake.
- A webhook's refused event holds back the non-critical later events of its alarm until it is accepted. No command discards one, except deleting the channel.
- A new owner clears `notification_refused`, and raises it again at its own first refusal.
- At the upgrade, a spilled refused event that is older than the log's pages gets no copy of its alarm's newest event after it.
