# N147: the test of certificate rotation failed now and then

**Found by** a run of CI: `test_certificates_are_replaced_with_no_restart_and_no_gap` failed about a second after the last step.

**Cause.** The test was wrong. Each step restarts etcd, which resets its connections, and the test took any reset for a refused certificate. So a restart could pass for the refusal of the leaked certificate, and fail the check of the valid one.

**First fix.** The leaked certificate had to be refused twice, each time between two answers to the valid one. That was stricter about refusals, and a closed port no longer counted as accepting the valid certificate. But a model that reviewed it found it looser too: every failure of the valid certificate was retried for 120 s, so a transient rejection passed.

**Fix.** A TLS alert for the valid certificate, or a server that it does not trust, now fails at once. Only a closed connection is retried, and only in this test, where etcd restarts. `test_changes.py` restarts no etcd, so there the valid certificate must be answered at every attempt.

A model that reviewed this found it stricter than at 0.2.0, except for that retry; etcd sent an alert for 500 of 500 untrusted connections. As it advised, the valid certificate is probed only from the first refusal on, as at 0.2.0, since the rotation does not wait for etcd.
