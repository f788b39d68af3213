# 600,000 sensors on separate machines

## Questions that one machine cannot answer
1. [300](300-limits-at-full-size.md) found that this fleet collapses when a lost site returns. Do digests, bounded queues and probes prevent that, and what fails first now?
2. The fleet needs about 50 cores with its simulated sensors, and round trips between sites. One machine has neither.
