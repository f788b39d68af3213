# N247: behind a slow resolver, a restarted node's etcd member cannot rejoin (open)

**Found by** a model that verified the fix of N200. With three named nodes and a dead first name server, each lookup took 5 s. A restarted
node served, but its etcd member exited with `cannot fetch cluster info from peer urls`. The next failover took 40 to 46 s. No reading was lost.

**Cause.** etcd resolves its peers' names itself, and gives up on a connection after about 2 s, which includes the lookup.

**Failed attempts**, each on three real nodes with etcd 3.4.16, observed for about 30 s after the restart:
- `RES_OPTIONS=timeout:1` and `GODEBUG=netdns=cgo` in etcd's environment: the member kept exiting. The binary is linked statically.
- The peers' addresses in `--initial-cluster`: the member kept exiting. Its log was not read. The certificates name the hosts,
  and the membership that it would fetch has names again.
- `options timeout:1` in resolv.conf, as advice to operators: the member stopped exiting, but was in no quorum.

**Not tried.** A longer election timeout, from which etcd derives the connection timeout, would slow every failover. A local proxy
that resolves for etcd would be a new component on the path of every election.

**Test.** `tests/control/test_etcd_slow_resolver.py` is its xfail.
