# Cases that had become slower than in 0.3.0

## Problem

No documented case may take more than 1.1 times as long as in 0.3.0. After the work on nights and rows,
`benchmarks/features.py` showed 1.25 (cold) and 1.6 (loaded) for 4,000 files, 1.2 for `verify --recompute`, and
1.1 to 1.15 for small fits, `evaluate` and 500 parameters.

## Method

Both releases ran on the same 4 cores of a busy machine, with 4 workers and 8 million rows, and took turns from
Python. Each job's time was divided by its manifest: before `started_at`, each exchange, the rest, and after
`finished_at`. That division found three of the causes before any profiler ran. These runs checked no answers.
The idle work of 0.4.0 slows the other cluster's next job, so the best runs were compared too.

## Causes

| Case | Cause | Change | Gain by itself |
|---|---|---|---|
| 4,000 files, cold | The commit merged small files in the order of their buckets, and the fit in that of their paths. So the fit found none of the columns that the commit had kept, and those had used the reserved memory: a quarter of the workers' time was page faults | A commit reads in path order | 1,209 to 333 ms; 0.3.0 takes 860 |
| 4,000 files, any fit | A full manifest iterated a packed map twice, with one call for each bucket, and most buckets had one entry | Decode about 256 entries at once | An iteration: 21 to 4 ms. After `finished_at`: 96 to 62 ms |
| Any fit from Python | A full manifest read the assignment log that had just been written, in five steps through threads | Keep 1 MiB of new entries; one thread | 4,000 files: 62 to 51 ms. One file, with the row above: 6.8 to 1.7 ms more than 0.3.0 |
| 500 parameters | `replace` runs `__post_init__`, which searched 250,000 covariances for None four times | Sum them instead | 7.3 to 1.7 ms each; the fit from 1.12 to 1.06 times |
| `verify --recompute` | It now decodes its rows from the files, as it must: 55 ns a row | Numeric terms are copied without indices, and a dictionary is mapped once | The matrix: 358 to 347 ns a row. The job: from 1.08 to 1.12 times, to 1.05 |

The cached block list of a snapshot removed the rest of the manifest's cost. `evaluate` had no cause but the manifest.

## What failed

- The decoder was the first suspect for cold small files. In one process it takes 0.6 s in both releases. A sampling
  profiler of Python showed only that every function was slower; `perf` showed the kernel clearing pages.
- A smaller tile for the recomputation gained a third in a first loop, in which the largest tile ran with a cold
  cache. On a cluster it gained nothing. `dsyrk` takes 193 ns a row at 62 columns, and every form of `dgemm` 260 or more.

## What remains

With replicas, a commit and a fit can give a worker different small files. The kept columns are then unused as before.
That case was not timed.
