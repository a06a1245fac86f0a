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

## A second series

Both clusters again took turns on 4 cores, each turn ending when its cluster was idle, with 28 to 48 jobs from Python
and 14 to 24 through the command. Most ratios above 1.1 in single series were noise: Tweedie, 4,000 files, sorted
rows, gzip, penalties, credibility and splines of integers take 0.62 to 0.91 times as long as in 0.3.0.

| Case | Cause | Change | Times 0.3.0's |
|---|---|---|---|
| `verify --recompute`, command | One constant and one function imported the rating tables, and so `scipy.sparse`: 90 ms | Move both to `protocol.results` | 1.18 to 1.06 |
| 500 parameters, Python | The score's plan decomposed the events' matrix twice, as `replace` drops a cached property: 8 ms | Decompose at most once. Multiply by the transform as a nearly diagonal matrix | 1.15 to 1.04, with the next row |
| A severity fit of 50 ms, Python | The formula is now parsed before the scan, not during it | Cache the expansion of the placeholder text, which is half of the parse | 1.10 to 0.99 |
| Clustered errors, Python | Counting the clusters hashed every row in every fit | Workers cache the registers. A recomputation counts again | The exchange: 23 to 10 ms. The fit: 0.85 to 1.05 |

The changes were timed together, and the figures before them come from one pair of clusters. A model's first clustered
fit still counts. Idle time lets 0.4.0 build layouts; without any, four pairs of 7 fits from Python gave `plain` 1.09, `logit` 1.00, `probit` 1.02, `cloglog` 1.00, `cluster` 1.13.

### The first commit

In ten alternating runs of `cores.py --layouts small-integers` with 24 million rows, the commit takes 1.26 s against
0.87, and the cold fit 0.47 against 1.00. A slower hash of `float64` was the wrong guess: hashing takes 1 to 2.5 ns a
value, against 3 to 4.5. `perf` has 6,300 samples in the kernel's clearing of pages against 800, which is the whole
difference. Those pages hold the kept columns, so the cost can only move back to the cold fit. It stays in the commit.

### A refit among 20 clients on 24 workers

`busy_cluster.py short` had met its 0.8 s on 4 workers. On 24, with 100 million rows, a refit took 2.3 and 3.8 s, of which
its exchanges took 0.1 to 0.2. The coordinator was saturated, so jobs queued at its locks for submitting, saving and
rendering, in order of arrival, and admission had no queue to reorder. Other kinds of job now take an outer lock first,
so a refit waits behind at most one of them.

| Seconds | Before | After |
|---|---|---|
| 16 workers, 30 million rows | 1.66, 1.91, 1.58, 1.53 | 1.12, 0.82, 0.54 |
| 24 workers, 100 million rows: the medians of series | 3.84, 2.27 | 1.29, 0.81, 0.65 |

The median of those nine refits is 0.81 s and the worst 1.56, which still misses the limit. With `--commit` it is 1.5 s.
The refit's threads still share the interpreter lock with those of 20 jobs.
