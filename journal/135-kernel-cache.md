# Keying the kernel cache

## Problem
Numba stamps a cached kernel with the file that defines it. The machine code also contains the kernels that it calls and the constants that it reads. After an edit to one of those in another file, the old code ran, with no warning.

## Options
| Key | Verdict |
|---|---|
| All of the package's sources | Safe, but an edit to the HTTP API would recompile the codec. |
| The files that define kernels | Misses `quantizer.py`, whose constants kernels freeze. |
| The globals that a kernel's bytecode names, recursively | Narrowest, but it would reimplement Numba's resolution of module attributes and arrays. Not built. |
| **The kernel's module and the package's modules that it imports transitively** | Chosen. Only top-level imports count, since a kernel sees only globals. |

The digest is part of the file name, not of Numba's stamp. With a stamp, two versions in one cache directory evict each other. Numba also writes its index before the data file, so a concurrent process could pair a new index with old code. The price is that files of old versions stay until the cache is deleted.

The digest is taken at import. Taken at the first call, it could describe files that had changed since, and store old code under the new name.

## What failed
The first version memoized digests by module name. Its own test, which imports a changed package again in one process, got the stale kernel. They are now memoized by module object.
