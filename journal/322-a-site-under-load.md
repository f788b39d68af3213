# Losing and regaining a site at 600,000 sensors

## Questions that one machine cannot answer
1. [314](314-separate-machines.md) ended with a recovery of 859 s. Which mechanism held it up, and does it end within 60 s now?
2. Do ages return to normal after a long outage, a one-way partition, a slow disk and a second fault?
3. At which load is the cluster late, does it recover from that, and how does that load grow from 5 machines to 20?

Each needs about 50 cores, round trips between sites and machines that fail by themselves.
