# N181: healthy nodes lose their leases when a paused etcd leader resumes (no broken promise)

**Found by** a model that paused the etcd leader, once.

**Reproduction.** With three nodes under load, the leader's node was stopped with `SIGSTOP` until another had taken over, and then resumed. A node that was not paused lost its lease in 2 of 24 rounds. In the round whose logs were read, all three leases ended within 0.2 s.

**Cause.** That matches etcd issue 15247, which [the design](../030-control-plane.md) allows for: a deposed leader that has not yet noticed it finds the leases expired, and revokes them. etcd's own log was not examined.

**Effect.** All three nodes had registered again about 1 s later. No election takes place for 3 s after all leases are lost, so the owner kept its link and its epoch. If only the owner's lease ends, the result is an ordinary failover, which epochs make safe. `status` and `rokstad_cluster_live_nodes` can show a healthy node as dead for that second. Nothing was changed.
