# N231: `status` got 401 in an undecided fork, and two nodes accepted the revoked token

**Found by** a model that tested the accumulation of revocations ([N41](N41-late-disk-after-a-restore.md#revocations-accumulate)).

**Symptom.** One side of an undecided fork of five nodes had replaced the only admin token. The old one got 503, 503, 401, 200 and 200. `status` stopped at the first 401, so it hid the fork and its remedy.

**Cause.** The exception for the last admin token was suspended only on the nodes that knew of the fork, which are the waiting nodes and the rivals that they query.

**Fix.** [N230](N230-admin-lockout.md) deletes the exception. A 401 includes the fork if the node knows of it. After a refusal, `status` asks every node, and prints each error that differs.

Letting every client try the next node after a 401 was rejected, since it would search for a node that lacks the revocation.

**Tests.** `tests/processes/test_admin_token.py`, and `test_both_sides_of_an_undecided_fork_refuse_the_tokens_that_either_has_revoked`.
