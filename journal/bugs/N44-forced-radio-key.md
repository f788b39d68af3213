# N44: `add-sensors --force` stopped the cluster

**Found by** a model that tested the fix of N3.

**Symptom.** After `rotate-radio-key` and before the nodes restarted, `add-sensors` suggested `--force`. With it, each node that was given the new link exited.

**Cause.** `--force` skipped the whole check of the key, also for running nodes that reported the old one. So did `rotate-link-key --force`.

**Rejected.** Giving the link the earlier key, which may have leaked.

**Fix.** With both commands, `--force` skips only nodes that do not respond, and a majority must have the key.

**Cost.** The running nodes must restart first. A skipped node that returns without the key still exits if it is given the link.

**Test.** `tests/control/test_new_link_key.py`, which had asserted the faulty result. It fails with the fix reverted.
