# SciPy and Plotly

## Problem
Together they take over 200 MiB of an installation, and the source imports few names from either.

| Package | Installed size, by `du -sm` | Used for |
|---|---|---|
| SciPy 1.17.1, with `scipy.libs` | 143 MiB | See below |
| Plotly 7.3.0, with Narwhals | 71 MiB | One file, `plotly.min.js`, of 4.5 MiB |
| For comparison: Numba with llvmlite | 208 MiB | Every kernel |
| For comparison: PyArrow | 190 MiB | The archive and query results |

## SciPy stays
| Use | Replacement |
|---|---|
| `np.dot` in the Kalman smoother's kernel | Numba takes BLAS and LAPACK from `scipy.linalg.cython_blas` and `cython_lapack`, and refuses to compile `np.dot` or `np.linalg` without them. We would have to write the matrix products ourselves, on the collector's critical path. |
| `log_ndtr`, `ndtr`, `ndtri`, `polygamma` | NumPy has none. The standard library has scalar forms of `ndtr` and `ndtri` only. |
| `lfilter`, in the synthetic fields | A kernel of our own |
| `eigh`, `dposv`, `block_diag` | NumPy could do these. |

No import shows the first use, so removing the others would save nothing. We did not time a smoother without BLAS.

## Plotly stays, although 94% of it is unused
The dashboard serves its script, and the simulation report embeds it. No figure is built in Python, and a node locates the file without importing the package, so the rest costs only disk space.

| Option | Saves | Costs |
|---|---|---|
| Keep the wheel (chosen) | | 66 MiB of unused files |
| Copy the script into the repository | 66 MiB | 4.5 MiB of minified code in the history for each update, and security updates that pip no longer delivers |
| Load it from a CDN | 71 MiB | The dashboard and the report must work without internet access. |
| A smaller plotting library | Nearly 71 MiB | Rewriting every plot and the sensor map; not tried |

66 MiB is less than two hours of one node's archive in the projection of `docs/storage.md`.
