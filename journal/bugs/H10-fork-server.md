# H10: a node whose fork server was killed exited at its next link

**Found by** a model that tested the core.

**Cause.** `ForkServer.start_worker` raised when its socket was closed, and a node with threads cannot fork a new server.

**Fix.** The node starts a new interpreter as the server, and passes it the workers' shared memory, which is now a `memfd`. A worker that cannot be started counts as one that exited.

**Rejected.** Exiting at once would leave the restart to systemd, but cost a failover of every link of the node.

**Cost.** The replacement loads its own modules and kernels, so it shares no memory with the node.

**Test.** `tests/processes/test_interruptions.py`. The finder's script passes.

**Further case.** A paused server keeps its socket open, so requests queued there and no failed worker was replaced. The server now replies to each request. It is replaced at the next request if a signal has stopped it, or a reply is 10 s overdue. A replacement has 300 s for its first reply, since it loads the kernels first. `tests/server/test_fork_server.py` shows both.
