# Planning by simulation

## Problem
The report said to use fewer sensors per link, and gave no number.

## Options
A formula would be instant, but a reading's cost depends on its neighbours, and a link can be late from loss or peaks while its mean load fits. It would also need a new calibration with every change of the scheduler. `rokstad plan` therefore simulates the busiest hour. A formula only chooses the first link count, and each run's measured traffic replaces it. The report, which has one run, scales that run's traffic to 80% of the budget.

## Recovery time
Simulating a 24-hour outage takes too long, so the plan extrapolates from one of 30 minutes: a link that delivers B seconds of backlog in D seconds gains B - D.

The first version took B as the outage alone. With an outage of 150 s it gave 336 hours for a link with 47% headroom. The blocks that overlap the ends of the outage add about one `max_age` to the backlog, which B now includes.

One check, with 60 sensors of `operating` on 60 B/s: the plan gave 3.98 hours for a 3-hour outage, and a simulation of that outage took 3.19. The likely causes are that a longer backlog gets longer blocks, and that the time to reconnect is extrapolated with the rest. Neither was isolated. The second matters most on a nearly idle link, which was not measured.
