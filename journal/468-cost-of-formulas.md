# What 31,000 computed sensors cost

## Target and method
30,000 calibrations and 1,000 formulas over several sensors, at 1 Hz and with limits, may cost 20% more collector CPU and 2 s more age. `5d861fb` has no formulas, so the baseline is the same commit without them.

`python -m benchmarks.fleet.load --fsk --formulas` calibrates half of the sensors: a third linearly, a third by a polynomial, and a third with a second input. One sensor in sixty is a sum or a norm of two to eight sensors on any links of its dam. Each has an H limit that 2% reach, and an HH. The three streams of the fleet include the computed sensors, so they deliver 52% more rows. Every row is compared with the formula of the true samples, and every alarm with its peak.

The two runs of a pair ran at the same time, on a machine that other jobs kept at a load of 30 or more. There is one pair per row.

## Results
| Version | Sensors, nodes, seed | Cores without, with | More |
|---|---|---|---|
| First | 15,000, 5, 11 | 0.725, 0.896 | **24%** |
| Dense blocks as one series; no bounds unless asked for; six shared plans | 30,000, 10, 12 | Stopped early. The nodes' own processes: 0.80, 1.09 | About **24%**, with the workers estimated |

In the first pair, the median link's p99 age was 57.5 s without formulas and 57.4 s with them. All 12.6 million computed rows were right, and each came in the batch of its last input. The 222 computed alarms were right, and none was missing. An HH on a calibration of one gauge reached the webhook in 1.4 s at the median and 1.6 s at most; the gauges had limits of their own too. One on several inputs took 48 s and 70 s. Bytes written per reading rose from 69 to 95, with the checkpoints of the added alarms.

## Where the time went
I expected the arithmetic per sensor to matter most. Computing all blocks of one shape as one series took `compute_runs` from 5.0 to 3.3 µs per reading, but the share stayed, because ten nodes have more polls than five. In the second pair, about half of the added 0.29 cores was the alarms: a poll of each input's owner every 2 s, a step, and one evaluation per shape for a few blocks. The streams planned and sent each block twice, as a reading and as an input.

So the alarms now poll every 5 s, unless a crossing or an entry ends the wait, and a stream that selects an input takes it from the same answer. That adds up to 3 s to an alarm that no gauge reports.

## The full fleet
One pair of 60,000 sensors on 20 nodes ran with those changes, at `f98259da` and seed 21. Other jobs took the machine to a load of 150, so both runs fell over 300 s behind, and **neither reached a steady state**. Setting the 31,000 formulas took 15 s. The run with formulas changed owners 100 times, against 21. While both caught up, they took 3.80 cores for 74,000 readings a second, and 2.34 for 62,000: **36% more per reading**. A twelfth of the nodes' added time was `find_waiting_series`, which each checkpoint repeats for every waiting input.

A pair of 15,000 sensors at `224dbad3`, stopped after 110 s and before its checks, took 0.769 and 0.867 cores: 13% more.

A second full pair, at `6789cadd` and seed 74101, did reach a steady state, and lost a zone at second 660 of 840. After the warm-up it took 1.87 and 2.37 cores: **27% more, so the target is missed**. The median link's p99 age was 57.5 and 58.1 s, and the largest age 103 and 106 s. All 78 million streamed computed rows were right, and none was missing. The benchmark's report then failed on the links without a radio, so that run's stored readings and alarms were not checked.

Next: a count of the waiting series that is kept up to date, and fewer batches per second in a backlog.
