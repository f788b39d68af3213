# Loading kernels without the simulator

A node simulated a link at its start, because Numba learns argument types from calls.

| Option | Verdict |
|---|---|
| Types from annotations | They lack dimensions, layout and mutability. Not built. |
| A signature at each kernel | A list kept by hand, which the named tuples make long. Not built. |
| A small link in `server` | A second simulator. Not built. |
| Record the simulation's signatures in a file | Chosen. A test fails if it is stale, and a stale line costs only a late compilation. |

The file has 33 signatures. With a warm cache, loading them took 0.74 to 0.78 s of CPU against 0.80 to 1.42 s for the simulation, in three alternating runs on a loaded machine. The gain is the layering, not the time.

A kernel that only kernels call has a signature after a compilation but not after a cache hit, so the recording always loads from the cache.
