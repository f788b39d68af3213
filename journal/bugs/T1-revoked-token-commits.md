# T1: a revoked token still committed changes

**Found by.** Two models, which tested the core and the connectors.

**Symptom.** An admin token sent the headers of `POST /tokens`, was revoked, sent the body, and got
a new admin token.

**Cause.** The token was checked once, before the body. A change can also wait in the writer's
queue, for the lock in etcd, or for a link's owner, so a second check after the body would not have
been enough.

**Fix.** `guard_changes`, a dependency of every route, gives the configuration writer a guard that
checks the token against the configuration to which the edit commits. For a limited token it also
refuses the edit if a sensor id got an installation in another dam meanwhile. Acknowledgements,
shelves and drift acceptances carry the token's hash, and the link's owner checks it just before it
applies them.

**Cost.** An alarm action takes one more read barrier, up to 1 s without a majority of nodes. A
cut-off owner then uses its own copy, as documented for incomplete revocations.

**Tests.** `tests/client/test_late_requests.py` has the late body, the queued change and the late
alarm action. All three failed before. Drift acceptances and the moved id have no test of their own.
Both scripts exit 0.
