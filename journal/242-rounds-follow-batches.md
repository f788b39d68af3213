# A round waits for a busy worker's batch

## Problem

With workers, a saturated node's own process took 9 µs per reading (`241-fleet-with-workers.md`). Its
event loop is mostly idle, so each frame started a round, with its own frames and often its own fsync.

## Options

- **A minimum interval between rounds or writes.** Not built: accelerated time waits for a commit in
  every second of link time, so it would slow every replay on an idle node.
- **Wait only while a worker is busy.** Chosen. The next round starts with that worker's results,
  which come every 25 ms under load. The wait ends 35 ms after the latest frame to or from a worker, so
  a blocked worker cannot stall the node. The order of inputs, syncs and votes is unchanged. Each step of a
  vote or read barrier can take up to 35 ms longer on a busy node; the effect on queries was not measured.
- **One columnar batch from the worker to streams, alarms and drift.** Not built. Replicas already store
  columns, and `replication`, `storage`, `delivery`, `alarms` and `drift` take only 2.4 of 21.7 µs in all.

## Measurement

`0384fef` with and without the call of `wait_for_batch`, side by side on 10 CPUs each, with the command
in `docs/cost.md`. The benchmark's timeouts for the last deliveries and acknowledgements were cut to 10
and 15 s, and neither expired.

| Three runs | Without | With | `a51c5a4` |
|---|---|---|---|
| Node's process, µs per reading | 9.3; 7.7; 7.2 | 5.9; 5.0; 5.3 | |
| Workers, µs per reading | 16.8; 15.7; 15.0 | 16.4; 16.2; 16.0 | |
| Readings/s per core | 37,600; 42,200; 44,400 | 43,900; 46,500; 46,100 | 55,700; 56,900; 61,300 |

Twice the throughput of `a51c5a4` allows 8.8 µs per reading. The `collector` package alone takes 10.4, so
no change to the node's process can reach it. The next step is that package's state in arrays.

## The real-time fleet

It was not run again. At `be1ee66`, the storm fleet's 4.14 cores were: workers 1.26, replication 0.52, log
writes 0.33, streams and queries 0.71, alarms and drift 0.23, and the event loop, TLS, HTTP and the rest 1.09.
Its workers are mostly idle, so expect a smaller gain there.

## What failed

Two profiles of five nodes on a shared machine with 2 cores timed out. With 30,000 sensors and a timeout
of 110 s, two of three runs with the wait finished, at 45,500 and 46,200 readings/s per core, and none without it.
