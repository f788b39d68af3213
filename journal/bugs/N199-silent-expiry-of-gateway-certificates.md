# N199: the gateways' certificate expired without a warning

**Found by** a model that tested the operator's tools.

**Symptom.** Once every original node had been replaced, `status` was healthy until all links went offline, 790 days after `cluster init`.

**Cause.** A node warns only of its own certificate, and a new node got 790 new days.

**Fix.** An added node's certificate expires with the administrator's, which is issued together with the gateways'. A cluster that has already replaced all its nodes must renew its certificates once.

**Rejected.** Checking the certificates of connected gateways. A connection outlives a renewal, so the warning would have stayed.

**Test.** `test_added_node_warns_before_the_gateways_certificate_expires`.
