# The room on a planned link

`plan` reported the unused budget, but a link is late long before its budget is full. It now adds sensors until a trial is late.

Added sensors need readings. Exact copies would be predicted from their originals almost for free, and a cyclic shift adds a jump. Readings played backwards have neither fault. They gain nothing from the existing neighbours, so the result is a lower bound.

On 40 sensors of independent noise, with the FSK radio at 150 B/s, 41% of the budget is unused, which suggests 27 more sensors. The trials find 15. With new readings, 55 sensors are on time and 65 are late.

The search costs up to four more simulations per dam, and stops at twice a link's size.

## A margin

The largest addition that was on time had no margin. With radio format 3, a trial with 50 of those sensors had 0.38% late readings. With new readings, 49 and 51 were on time, and 50 and 52 were late. Halving the late share that a trial may have did not help, and a smaller one would give a lossy link no room at all. The plan now reports 95% of the size.

## Slow instruments

100 sensors at one sample per 15 minutes have 100 samples in a short trial. Two late ones made `plan` report that no number of links suffices, at 11% load; other trials had 0 of 100, 3 of 200 and 0 of 187. Counting all seconds instead would hide a delay of only the blocks that hold a sample. Their late share is now a prior, worth 1,000 samples.
