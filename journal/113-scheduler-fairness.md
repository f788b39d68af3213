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

## Absence
Five empty slots meant silence in format 1, which a sensor with 70% loss reaches once in six blocks. Now a run of empty slots must have a probability below 0.001 at that sensor's own loss.

## Newest readings
Sent unconditionally, they took the capacity that a narrow link needed to catch up. A fixed allowance was wrong for links that pack badly. They are now sent if they fit beside the usual load, at the efficiency that the link measures.

## Faults that the sweeps found
- The test for a calm link looked back less far than a frame of 16 s lasts, so slots resumed inside a backlog.
- A block that entered the queue twice was granted twice.

## Left
Any packet must fit one second. Removing that needs a gateway whose tick is not the radio's unit of time.
