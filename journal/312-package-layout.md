# Splitting the server

## Problem
`server` held 134 of 587 modules and five jobs, and `replication` hosted the collectors ([305](305-design-review.md), section 2). No rule stopped the API from importing a node's drivers.

## Options
The intended layout has `node` above `web`, with all asyncio drivers in `node`. But routes call `DeliveryService` and read `NodeContext` in 30 files.

| Option | Result |
|---|---|
| All drivers in `node`, and a `Protocol` in `web` for each | Not built: it repeats every signature, for one implementation. |
| `web` above `node` | Not built: `node` could no longer assemble the process. |
| **A driver that routes call lives beside its logic** | `delivery/serving`, `alarms/request_router.py`, `drift/calls.py`. Drivers that only the node calls are in `node`. |

That needs one package beyond the plan, `context`, for what all drivers share. The metrics stay in `node`, since they read every service. Quorum writes and reconciliation went to `ownership` with the collector: they are the owner's side, and `replication` is now the replica's.

## Ports
Parallel tests divided a range of ports by patching a private variable, which subprocesses such as `demo` did not see. Passing the range in the environment would still let two test runs collide. A reservation now binds a name in Linux's abstract socket namespace for each group of ports, which needs no file and ends with its process.
