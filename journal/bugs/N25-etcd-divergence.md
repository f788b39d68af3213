# N25: etcd's members diverged after a rollback

**Found by** a model that tested the core, once, with two old disks of five. With no fault left, two nodes took a link from each other for 135 s. One member had other revisions of the `owners` key than the other four. Six shorter attempts did not repeat it.

**Cause (probable).** Rolled-back members resume their logs if there is no quorum, and can elect a leader that overwrites an entry which another member has applied. `ForkDetector` compares only voters, and those were equal.

**Fix.** Each member reads its own state, then the others', then its own again. If its own did not change, the others' must equal it. One that differs from most discards its log.

**Rejected.** A digest in the members' statuses would compare different moments.

**Cost.** Each member opens four connections every 15 s.

**Test.** `tests/processes/test_etcd_recovery.py` edits one member's database. The fault run with seed 4111 and `roll_back_replica_set_change` as its first fault hung once before the fix. With it, the diverged member rejoined, and the run passed.
