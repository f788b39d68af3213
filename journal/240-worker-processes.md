# Collectors in worker processes

## Problem

At `a51c5a4` collectors ran on the node's event loop. A backlog's tick held it for up to 170 ms and a
new owner's fit for 0.8 s per link, beside votes, leases and queries. A node used one core, and an
exception in `advance` would have stopped the node and then each successor.

## Processes or threads

The node's side (`replication/workers.py`) only produces and consumes frames, so both variants use
the same code. `experiments/worker_threads.patch` starts a thread instead of a process and compiles
every kernel with `nogil=True`. It keeps the socket and the encoding, which a real threaded design
would drop.

`benchmarks.fleet.cost --seconds 560 --warm-up 300 --seed 2401 --cores-per-node N` at `dc0da23`, in
three alternating runs on a shared 32-thread EPYC machine whose speed drifted by half. The three
rows ran side by side. Readings/s:

| | Processes | Threads |
|---|---|---|
| 1 node, 7,000 sensors, 1 core | 59,100; 68,800; 76,000 | 48,600; 66,600; 80,900 |
| The same on 4 cores | 179,700; 169,600; 206,200 | 40,900; timed out; 38,800 |
| 5 nodes, 20,000 sensors, 1 core each | 209,300; 206,400; 263,700 | 186,200; 198,500; 300,300 |
| Memory of the node on 1 and 4 cores, with etcd, MiB | 571 and 636 | 521 and 541 |

On one core they cannot be told apart. On four, processes give 2.5 to 3.0 times the throughput, and
threads *lose* a sixth to a half of it while using 1.3 cores. Kernels are a small share of a tick and each lasts
microseconds, so probably every call hands the GIL over and waits to get it back. Threads also
cannot survive a segmentation fault, nor be stopped in an endless loop. Processes cost 50 MiB for the
fork server and the first worker, and 22 MiB for each further one.

## Decisions

- **A fork server**, forked after the kernels are loaded and before any thread, socket or lock exists.
  `multiprocessing`'s own fork server starts a new interpreter, which would load modules and kernels again
  and share nothing with the node.
- **Blame through shared memory.** A worker writes the id of the object that it is serving to a shared page.
  With one reply per request, the oldest unanswered one would identify the culprit as well, but
  each reply would then start its own round, with its own frames and fsync on five nodes.
- **The timeout is the node's**, on the clock that ignores pauses. `setitimer` in the worker would be
  immune to a busy machine, but would miss a stopped process, and could not run in virtual time.
- **The unit of isolation is the link**, not the neighbourhood, or its siblings would restart with
  every crash. A neighbourhood may therefore have several predictors on one node, which feed each other as those
  of different nodes do. The same mechanism lets a sibling keep its collector when the inventory changes.
  Its price, not measured: the model is computed twice, and the sibling's has the changed link's old block phases.
- **One tick per link in flight.** Links take turns, and a failure names the tick whose packets to drop.
- **Confirmations wait for the next tick**, so they wake no worker.
- **Statuses are fetched for a survey**, with the last ones as a fallback after 0.5 s, and are not
  computed for each tick.

## Planned transfers

The first design needed no coordinator: the old owner would go on until fenced, and the elected
successor would claim its epoch once warm. But consumers find a link through the election, so they
would have waited at the successor for the whole warm-up. Now the coordinator delays the election's
result itself (`server/ownership_transfers.py`). The successor is a replica, so it gets the newest
blocks from the owner's writes, without a new message.
