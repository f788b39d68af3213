# N217: a repeated `replace-node` reissued the successor's certificate

**Found by** a model that tested the operator's tools: `rotate-authorities` then failed until the certificate was copied again.

**Cause.** A repeated command writes the joining node's directory again, in case the first one did not finish, and always issued a certificate.

**Fix.** A node keeps its certificate if the file exists and the address file lists the node on that host. Addresses are written last, and renewals and rotations cover every listed node, so that certificate is current.

**Test.** `test_repeated_replacement_keeps_the_successors_certificate` in `tests/control/test_directory_updates.py`.
