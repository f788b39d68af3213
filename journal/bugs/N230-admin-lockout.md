# N230: a restore or a late disk locked the administrator out

**Found by** a model that tested the accumulation of revocations ([N41](N41-late-disk-after-a-restore.md#revocations-accumulate)).

**Symptom.** The cluster had a second admin token, `admin` was replaced by `admin2`, and that history lost to a restore or a late disk. Both tokens got 401, and only the holder of the second could create another.

**Cause.** A replacement is a creation and a revocation, and only the revocation accumulates. The exception for revoked admins applied only if all were revoked.

**Fix.** `rokstad cluster create-admin-token` commits `CreateToken` with the administrator's certificate. Nodes already accepted that command from it, so it grants no new right. `status` names it when its token is refused. The exception is deleted, so a revoked token is never valid on a node that knows of the revocation.

| Rejected | Problem |
|---|---|
| Extending the exception to the token that was replaced | It may have been revoked because it leaked. |
| Accumulating creations too | The tokens of a trial restore would become valid in the cluster. |

**Cost.** If the replacement of the only admin token is undone, the administrator now needs this command too. It needs a name that the prevailing configuration lacks.

**Tests.** `tests/processes/test_admin_token.py`, and `test_last_admin_token_is_refused_after_a_late_disk_has_undone_its_replacement`, which was an expected failure.
