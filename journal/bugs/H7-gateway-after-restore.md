# H7: a gateway that ran through a restore never learned of later nodes

**Found by** a model that tested the operator's tools. `replace-node` after a restore stopped the link.

**Cause.** `ClusterSession` refused any generation below the highest that it had seen, and a restore lowers the generation.

**Fix.** A majority's newest configuration applies, whatever came before. A minority can only add addresses, which is what the comparison had protected.

**Cost.** None.

**Test.** `tests/control/test_session.py`. The finder's script passes.

The script failed in one later run of three, probably because the only node was replaced between two of the gateway's requests. If no known node responds, a session now reads `nodes.json` again. A gateway on another machine still needs a copy of that file.
