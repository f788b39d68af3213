# The load command, and where its time goes

## Design

1. **Read** every file into the temporary store ([455](455-parsing-in-chunks.md)).
2. **Check** it in one pass: two values for a time, future times, units, unknown sensors.
3. **Compare** with the cluster, only for sensors that have readings or a radio. If nothing is new, that is the end.
4. **Stage** batches of 196,608 rows, six at a time, at different nodes and for different links.
5. **Commit** the keys of the staged parts in one request.

Staged parts never expire, so steps 2 and 3 exist to leave none behind for a load that will be refused. The first version
compared each batch as it staged it. That encoded every batch twice, and still left the batches before the conflict.

| Decision | Alternative, and why not |
|---|---|
| A batch is MessagePack with one zstd buffer of a stated row count | A compressed Arrow or Parquet body states its own decompressed size, which the node would have to trust. |
| `recorder` is beside `operator`, not below it | Every existing operator's token would have gained the right to write readings. |
| A station's column is `station/name` unless only `name` is registered | `import` adds the station only if the files have several. A load's ids would then depend on which files share a command, and two loggers with one program would merge. |
| Only two different *known* units are refused | Comparing the texts refuses `Deg C` for `°C`. A note alone lets psi into a series in kPa. |
| The form asks again at five times the largest recent step | A fixed percentage misses a swapped digit in 412.35 m, and fires on every weir after rain. |

## The limit

263 million values. Each stage was timed alone on one core, best of three, and scaled:

| Stage | Parquet | TOA5 |
|---|---|---|
| Arrow decodes the files, typed | 7.2 s | 17.1 s |
| Regroup by sensor, as a transposition | 4.9 s | 0 |
| Hash and encode the stored parts | 15.5 s | 15.5 s |
| Sum of CPU | 28 s | 33 s |
| On 8 cores | 3.5 s | 4.1 s |

Five replicas of 443 MB take 1.9 s of this disk (1.2 GB/s), and can overlap. The targets were 600 s and 3,600 s.

## Runs

`python -m benchmarks.load_history FORMAT`: five nodes with five replicas on one machine, while 300 sensors report over one link.
Every value was read back and equal in each run. The nodes' CPU includes that collection and their idle work.

| Commit | Input, seed | Machine | Read and check | Total | CPU: command, nodes | Peak MiB: command, a node |
|---|---|---|---|---|---|---|
| `46af677a` | Parquet, 1 | 32 cores, load 40 | 69 s | 141 s | 101 s, 125 s | 571, 495 |
| `e5a0f43b` | Parquet, 11 | 32 cores, load 45 | 44 s | 91 s | 108 s, 111 s | 714, 420 |
| `e5a0f43b` | 100 TOA5 files, 12 | 32 cores, load 100 | 52 s | 94 s | 124 s, 104 s | 780, 424 |
| `e5a0f43b` | The same again, storing nothing | 32 cores, load 80 | 47 s | 101 s | 118 s, 96 s | 816, 445 |
| `7769c44f` | Parquet, 21 | 32 cores, load 50 to 160 | 48 s | 108 s | 97 s, 111 s | 722, 427 |
| `7769c44f` | 1,500 yearly TOA5 files, 22 | 32 cores, load 160 at the start | 104 s | 159 s | 167 s, 120 s | 455, 434 |

In the runs of `e5a0f43b`, the oldest live reading was 69 and 70 s in the minute before the load, and 64 to 66 s during it.
The link had started two minutes earlier. The last two runs had no warm-up, so their 72 and 78 s include the link's cold start, and have no baseline.
No run had a quiet machine.

The second commit overlaps the stages of parsing, and spreads batches over the nodes. Its sending thread still waited for replies half
of the time, because all six batches went to one link. `5c2b03a8` lets the links take turns. Its gain is not shown: storing took 55 and 59 s
afterwards and 41 and 47 s before, under different loads of the machine.

## What stands in the way

The command is one Python process, which uses under two cores: the rest waits for the interpreter's lock. It needs four times the
limit's CPU, spread flatly over text cells, the temporary file (written once, read twice) and zstd. The next step is worker processes,
each with its own files or sensors. It was not taken, because this runs once per site and is five times within its target.

## One reading

`python -m benchmarks.entry_latency`; the figures are in `docs/load.md`. The command's time is that of importing Python modules. Clients no
longer import SciPy (0.3 s). Arrow imports pandas where it is installed (0.4 to 1 s). Putting `None` in `sys.modules` to prevent that
stopped every node, because Arrow's compiled import returns the `None`, and was reverted.
