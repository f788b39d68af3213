# Shares of the airtime

## Problem
With one frontier, the slowest sensor holds back all. One that sends garbage, loses most packets or returns with a day of backlog must not make the others late.

## Options
| Option | Result, on single runs of 2,400 s |
|---|---|
| Earliest block first, and nothing else | On `garbage`, the impaired sensors held the model's window, and their grants of 249 bytes fitted no second. Healthy p99 age: 107 s |
| Demote a sensor above three equal shares, and serve the demoted in turns | Healthy p99 age: 60 s. But on `narrow`, where no airtime is left over, one demoted sensor was 1,893 s late |
| The same, with a byte share for the demoted: 5%, or one equal share each | Kept |

A sensor is demoted before its oversized message is granted. Demoting it afterwards let each garbage sensor delay the frontier once.

A sensor that revealed an old backlog without having been absent stayed on the frontier, and pulled it back. Twenty of them delayed the others by 61 s in the scheduler's unit test. Such a sensor is now demoted while most are current, and the others' p99 delay is at most 4 s.

## Absence
Five empty slots meant silence in format 1, which a sensor with 70% loss reaches once in six blocks. Now a run of empty slots must have a probability below 0.001 at that sensor's own loss.

## Newest readings
Sent unconditionally, they took the capacity that a narrow link needed to catch up. A fixed allowance was wrong for links that pack badly. They are now sent if they fit beside the usual load, at the efficiency that the link measures.

A fixed lead of 22 s let them reach 149 s at 10% loss, because each retry waits for a frame. The lead now follows from the loss and the frame length.

They leave a gap per report in every series. During the recovery from a long outage, planning the waiting streams took 28% of the simulator's time, so a source now remembers where each stream waits.

## Faults that the sweeps found
- The test for a calm link looked back less far than a frame of 16 s lasts, so slots resumed inside a backlog.
- A block that entered the queue twice was granted twice.

## A long outage
We expected blocks of four periods to beat 0.1.0's 13.3 hours for a 24-hour outage. The recovery took at least 15.25 hours, at a gain of 2.28. By arithmetic, the newest readings take about 15% of the bytes, and without them it would take about 13 hours. Twelve hours need about 1.7 bits per backlog reading, against about 2.1. Untried: coding a newest reading against the previous one.

## Left
Any packet must fit one second. Removing that needs a gateway whose tick is not the radio's unit of time.
