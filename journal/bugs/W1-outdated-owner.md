# W1: owners answered from an outdated configuration

**Found by.** Two models, which tested the core and the clients.

**Symptom.** After a confirmed edit of `valid_max`, readings were invalid but their aggregate
counted none.

**Cause.** Only the node with the HTTP request passed the read barrier. The owner used its own
inventory for aggregates, extents, gaps and the unit of departures, and its own queue of rule
changes for the alarm log.

**Rejected.** Requiring the sender's generation for every read. An owner with a stalled disk would
fail all queries after any change, and having a generation does not mean that the link's epoch has
applied it.

**Fix.** A read carries the sender's installations. A survey carries a checksum of the surveyed
installations without their editable fields, and an owner with another checksum does not answer.
Alarm requests carry the generation, which the owner fetches, and without which it answers no log
query. Departures get their unit on the sender.

**Cost.** Requests are larger, and both sides hash the selected installations; this was not
measured. After a replacement or abandonment, a query waits for the owner to adopt it, and fails
after 10 s.

**Tests.** The first two in `tests/delivery/test_outdated_owner.py` failed before. The alarm log and
the unit have no test of their own. Both scripts exit 0.
