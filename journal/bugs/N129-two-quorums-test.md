# N129: the test of two etcd quorums failed now and then

**Found by** a model that repeated the control plane's tests: `test_two_quorums_of_one_etcd_cluster_merge` failed in 1 of 5 runs. The quorums had merged, but no log said "another quorum".

**Cause.** The test was wrong. It splits the cluster with `--force-new-cluster`, and a third node then joins one side. In the failed run that we examined, that node's state differed from its leader's, and [N25](N25-etcd-divergence.md)'s check found it after 15.3 s, before the check for a second quorum was due. Both members then joined the other side, and all three voted together 18 s later. We suspect that the forced start rewrote entries which the leader had applied, but did not confirm it.

**Fix.** The same scenario still has to merge and become healthy, by either check. A second case starts the third node only after "another quorum" has been logged, so it fails without that check.
