# L9: the first cursor of `start=latest` skipped readings

**Found by.** A model that tested the clients.

**Symptom.** A consumer stored the first checkpoint and resumed later. 473 s were never delivered.

**Cause.** That cursor held the position `LATEST`, which an owner resolved only at the first poll.
So did every later cursor while a link had no owner.

**Rejected.** Pinning an unavailable link to the wall clock or to another link's time, since link
times can differ from both by any amount.

**Fix.** `follow_stream` polls the owners until no position is `LATEST`, before its first
checkpoint.

**Cost.** `start=latest`, and so `rokstad tail`, gets 503 while a selected link has no owner. A
cursor that an earlier release issued with `LATEST` does not record its time, and is resolved when
it is resumed.

**Tests.** The first two in `tests/delivery/test_checkpoints.py` failed before. The script exits 0.
