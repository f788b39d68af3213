# Late links catch up one after another

## Problem
On separate machines, some overloaded workers stayed at 100% for minutes with half of their usual links, and their profiles had no routine block at all.
A link that loses its lease needs a grant per block until it has caught up. The ticks' order gave the remaining time to the link that had been silent longest.

## Method
[`experiments/tick_order.py`](experiments/tick_order.py) runs 5,000 sensors of the fleet in virtual time. The collectors' measured CPU time counts against a budget per second,
and no beacon is planned after 0.6 of it. After a warm-up without a limit, all beacons are suppressed for 20 or 25 s. The variants fork from one state.
A settled link needs 1.4 ms a second, and one that drains at its radio's rate 6 to 9. The machine was shared, so a budget is only comparable within a row.
With so few links, one fit of a model is a large part of a second's budget, which exaggerates the effect.

| Seed; budget over the settled cost | Longest silent first: links over 120 s old at the end, largest age | A fixed order, after 60 s of silence first |
|---|---|---|
| 1; 1.6 | 17 of 24, with 488 s | 9, with 506 s, in a separate run |
| 1; 2.0 | 11, 365 s; in a repetition 16, 312 s | Without the 60 s: 6, 503 s; 8, 357 s |
| 2; 2.7 | 2 of 30, and 249 s at most | **0, and 175 s at most** |
| 2; 3.3 | 0, and 71 s at most | 0, and 87 s at most |

**So a worker at half of its capacity can stay overloaded after 25 s of silence.** With equal shares, every late link gets less than it needs to regain its lease,
and all new readings keep the higher cost. In a fixed order the first ones finish, and their time goes to the next.

## Decision
A fixed order. The last link waits longer, which costs 16 s of age in a mild overload, and more in one that lasts. A link that has been silent for 60 s goes first,
so that its sensors keep their time and can send alerts. At 30 s, those beacons alone used the budget, and 12 links stayed late instead of 9.

## What remains
- The order only shortens the recovery: at 1.6 and 2.0 times the settled cost, no run had ended after eight minutes. A link that could keep its lease beside a backlog would remove the cause ([261](261-overload-with-standing-grants.md) says why it cannot).
- A new owner sends no beacon until the link's predictor is trained, at 4 to 7 links per second. So most links that move in a site's loss lose their lease.
