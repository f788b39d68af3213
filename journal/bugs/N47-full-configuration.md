# N47: a full configuration refused `remove-node` and sign-outs

**Found by** a model that read the code.

**Cause.** The limit of 4 MiB applied to every change of a document. A removal, a forced drain and a sign-out each write one. A revocation writes none, and worked.

**Fix.** The cluster's own records are exempt. Sign-outs were already limited to 5,000 browsers, which take less than 64 KiB.

**Tests.** `tests/control/test_size_limit.py` and `test_sign_outs_cannot_fill_the_configuration`.
