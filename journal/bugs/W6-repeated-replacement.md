# W6: a repeated `replace-node` added a second node

**Found by** a model that tested the operator's tools.

**Cause.** The command always added a node, although the configuration records its predecessor.

**Fix.** It continues with the recorded successor, and writes its directory again while that has not joined. Another `--host` is refused. `remove-node` had the same kind of fault: after an interruption that followed its commit, it refused the name and never rewrote the addresses or `ca.pem`. It now finishes those. The lead that `drain-node` waits without end after a concurrent `--cancel` was real, and it now fails.

**Cost.** `remove-node` of a node that was removed earlier exits with 0.

**Test.** `tests/processes/test_interruptions.py`. The finder's script passes.
