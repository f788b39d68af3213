# Weak sensors, cold starts, bursts and earthquakes

These are one problem, a short backlog. Only the weak sensors met their target. Figures are from the FSK radio, on seeds from 70001 unless stated.

## Weak sensors

A sensor was labelled weak once its estimated loss exceeded its link's median by 25 points. After four minutes at 5% loss, 15 of 16 labels were false. With real weak sensors, their retries took the healthy ones' airtime.

The label now comes from a sequential probability ratio test: each slot adds the log-likelihood ratio of "answers half as often as the link's other sensors" to a sum that is clamped to 0..11. The label is set at 11 and cleared at 0. Weak sensors are left out of the link's loss, and get the airtime that the others leave, or 5%.

A tenth of 300 sensors lose 70%, and the link 12% in bursts | Before | After
---|---|---
Settled p99 age of the healthy sensors | 294 s | 66 s, or 56 s without the bursts

The weak sensors pay: their newest readings have a p99 age of 1,450 to 2,000 s on that full link. A single grant must cross their path twice, so 9% succeed. A standing grant that outlasts their missed beacons would raise that to 30%, but conflicts with the lease.

A wrong guess: with a lower threshold, healthy sensors were labelled during a recovery, ran ahead of the round and moved the model. The recovery took 2,693 s instead of 1,800.

## Earthquakes

The shaking leaves a backlog of a few block lengths, and blocks must stay short while the model relearns. Reports of newest readings then cost more than in a long backlog.

Reports are requested | Recovery | p99 age of `/latest`
---|---|---
Before | 894 s | 279 s
After 1.2 rounds | 650 to 780 s | 133 s
After 1.8 rounds, in a backlog of under seven block lengths (chosen) | 543 to 610 s | 154 to 165 s

The target is 480 s, with `/latest` at 312 s at most. Blocks shorter than one block length gained nothing. Envelopes will state the newest readings, and should then replace these reports.

## Cold starts and bursts

Case | Before | After | Target
---|---|---|---
436 sensors, until on time | 1,080 to 1,140 s | **600 to 720 s** | 240 s
`hardware-bursts`, settled p99 age, seeds from 8101 | 86 to 101 s | **83 to 95 s** | 75 s

Here a link is on time once no minute has over 5% of its readings late, which is stricter than the issue's figure of 720 s. The cold start of 436 sensors adds 42 s of self-contained blocks and about 30 s of commands, and the link has 10% of its airtime spare. So 240 s needs a cheaper start, not another order.

These gained nothing in either case:

- Renewing the lease while blocks wait, waiting for predecessors of live blocks, or resuming the lease without a delay. They also raised the p99 age of `hardware-irregular` to between 66 and 89 s.
- Sending the first rates during congestion.
- Starting rounds at a lag of half a block.

## The gain of `hardware-operating`

It stays at **1.97** against a target of 2.0: it has no backlog. One bit per packet is worth 0.55%, so it needs three bits less in each packet. The candidates are the rate's version bit and the tag, and both protect correctness.
