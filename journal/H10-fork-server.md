# H10: a node whose fork server was killed exited at its next link

**Found by** a model that tested the core.

**Cause.** `ForkServer.start_worker` raised when its socket was closed, and a node with threads cannot fork a new server.

**Fix.** The node starts a new interpreter as the server, and passes it the workers' shared memory, which is now a `memfd`. A worker that cannot be started counts as one that exited.

**Rejected.** Exiting at once would leave the restart to systemd, but cost a failover of every link of the node.

**Cost.** The replacement loads its own modules and kernels, so it shares no memory with the node.

**Test.** `tests/processes/test_interruptions.py`. The finder's script passes.
