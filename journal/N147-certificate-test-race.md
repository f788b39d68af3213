# N147: the test of certificate rotation failed now and then

**Found by** a run of CI: `test_certificates_are_replaced_with_no_restart_and_no_gap` failed about a second after the last step.

**Cause.** The test was wrong. Each step restarts etcd, which resets its connections, and the test took any reset for a refused certificate. So a restart could pass for the refusal of the leaked certificate, and fail the check of the valid one.

**Fix.** The leaked certificate must now be refused twice, each time between two answers to the valid one. That is stricter: a closed port no longer counts as accepting the valid certificate.
