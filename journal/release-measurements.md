# The measurements of each release

[performance.md](../docs/performance.md) has one current figure for each case. This file has the targets, the commits, the worse
runs and the earlier releases. Times are seconds, as median (worst).

## Release 0.6.0: the last series, and figures that left the manual

The peers, the other models and the components ran at 2d0cb056, at load averages of 16 to 33. The peers had 8 million rows instead of 20, to stay within 12 GB of memory.
scikit-learn was then faster than glum. Through Python, fewround took 0.210 (0.253) cold, and through the command 0.176 (0.195) loaded. Its largest drift was 3.3e-7.

**Clustered errors took 10.4 s, where the manual had 0.71** for 20 million rows on 8 workers. That figure was from 0.4.0. Since 0.5.0 each cluster has 256 buckets, which keeps the
errors within 1%, and each row of that case is a cluster. Four `covariance` exchanges take 10.06 s. 0.5.0 was not timed beside it, but its sketch has the same size. No other case was much slower for each row and core.

The following series are of earlier builds of 0.6.0, or of the release that they name.

### Peers at 20 million rows

On 8 cores, with 0.4.0. With 0.6.0 on two cores, a loaded fit took 0.23 s through Python, against 19.6 s for glum in `float64`.

| Software | Load and fit | Standard errors |
|---|---|---|
| **fewround**, cold, through the command | **0.27** (0.79) | Yes |
| glum 3.4.1, `float32` | 9.65 (9.66) | No |
| scikit-learn 1.9.1 | 12.9 | No |
| H2O 3.46 | 30.9 | Yes |
| Spark MLlib 4.3 | 36.5 | Yes |

### Other rows and cores

A ratio is to 0.5.0. With 400 million rows, 0.5.0 needed 36 to 46 core-seconds of idle work after each fit, and 4,286 for the first fits of 50 models.

| 50 million rows | Monthly files | Ratio | Independent rows | Ratio | Resampled freMTPL2freq | Ratio |
|---|---|---|---|---|---|---|
| Loaded | 0.16 (0.23) | 1.4 | 0.45 (0.50) | 1.5 | 0.39 (0.40) | 1.2 |
| Two splines of floats | 0.34 (0.37) | 10 | 1.4 (1.8) | 4.1 | | |
| Binomial | 0.19 (0.23) | 3.5 | 0.56 (0.60) | 1.3 | | |

`main_job.py --rows 50e6 --workers 1 --cores 2` has one worker with two cores. With 20 clients, a time is the total divided by the number of fits.

| Case | Monthly files: seconds | Core-seconds | Ratio | Independent rows: seconds | Core-seconds | Ratio |
|---|---|---|---|---|---|---|
| The first commit | 4.2 (4.8) | 7.5 | 1.1 | 5.4 (5.9) | 9.6 | 0.76 |
| Cold | 0.30 (0.36) | 0.39 | 5.0 | 0.52 (0.68) | 0.75 | 2.4 |
| Loaded | 0.21 (0.22) | 0.26 | 1.7 | 0.38 (0.45) | 0.57 | 1.4 |
| 20 clients | 0.16 (0.17) | 0.26 | 1.7 | 0.33 (0.33) | 0.56 | 1.5 |

### Nights, with 0.4.0

| `nightly.py` | Rows and workers | Commit | Refit |
|---|---|---|---|
| `large_files` | 50 million on one, with 2 million a night; first commit 3.4 s | 0.24 (0.31) | |
| `small_files --compact --files 1000` | 2 million on 16, with 8 cores | 0.14 (0.17) | 0.18 (0.25) |
| `--files 40000` | The same | 0.47 (0.54) | 0.42 (0.46) |
| `--files 210000` | 20 million; first commit 35 s, cold fit 14 s | 2.74 (2.75) | 1.53 (1.65) |

### Other models and files

The first two tables are of 0.4.0.

`features.py families layouts review`: 8 million rows on 8 workers, through the command. The Python client saves about 0.05 s.

| Case | Cold | Loaded |
|---|---|---|
| Poisson | 0.20 (0.24) | 0.15 (0.15) |
| Gaussian | 0.17 (0.18) | 0.12 (0.13) |
| Binomial | 0.25 (0.25) | 0.18 (0.18) |
| Gamma | 0.27 (0.35) | 0.22 (0.26) |
| Tweedie | 0.30 (0.30) | 0.23 (0.24) |
| Negative binomial | 0.27 (0.38) | 0.24 (0.28) |
| 500 parameters | 0.59 (0.67) | 0.58 (0.61) |
| 40 numeric columns | 0.94 (1.07) | 0.43 (0.46) |
| 4,000 files | 0.26 (0.26) | 0.21 (0.24) |
| `evaluate` | | 0.37 (0.43) |
| `verify --recompute` | | 1.40 (1.43) |

`features.py penalties splines selection inference`: 20 million rows on 8 workers, loaded, through Python.

| Case | Seconds |
|---|---|
| No penalty | 0.23 (0.24) |
| Elastic net | 0.24 (0.25) |
| Credibility of two factors | 0.27 (0.28) |
| Robust errors | 0.42 (0.70) |
| Clustered errors | 0.71 (0.74) |
| Probit link | 0.60 (0.61) |
| `--shape auto` | 1.82 (1.88) |
| A monotonic spline | 0.77 (0.79) |
| Two splines of integers | 0.45 (0.49) |
| Two splines of floats | 1.07 (1.14) |
| 15 one-way tables | 0.64 (0.67) |
| Tests of 15 dropped terms | 1.48 (1.59) |
| Tests of 20 added terms | 0.71 (0.76) |
| Five folds | 0.68 (0.71) |
| A 20-point lasso path with five folds | 7.36 (7.64) |

`lookups.py --rows 12e6 --workers 3 --cores 3 --repeats 11 --keys N`: the main job's formula and a zone from a
[lookup table](../docs/combined-models.md), loaded, through Python, on a busy machine. The comparison has the zone as a column.

| Keys | Time | Stored zone | Integer keys | Text keys |
|---|---|---|---|---|
| 35,000 | Job | 0.193 (0.220) | 0.205 (0.230) | 0.209 (0.240) |
| | Call in Python | 0.211 (0.246) | 0.225 (0.257) | 0.234 (0.267) |
| | First call | 0.3 | 0.9 | 0.8 |
| 1,000,000 | Job | 0.166 (0.221) | 0.181 (0.223) | 0.183 (0.253) |
| | Call in Python | 0.183 (0.247) | 0.233 (0.281) | 0.247 (0.338) |
| | First call | 0.4 | 2.7 | 7.3 |

The passes over the rows take the same time in each case. A million keys add 0.05 s to each call, in which the table is sent, saved
twice and returned. The first call also converts the CSV file and decodes the column of postcodes.

`impact.py --rows 12e6 --workers 3 --cores 3 --repeats 9`: an [impact analysis](../docs/impact.md) with a cap, loaded, through Python, on a busy machine.

| Baseline | 15 terms | Ratio to `evaluate` | 3 terms | Ratio to `evaluate` |
|---|---|---|---|---|
| None | 0.59 (0.66) | | 0.22 (0.26) | |
| A fit | 0.74 (1.76) | 1.27 | 0.37 (0.39) | 1.64 |
| A rebased column | 0.70 (0.80) | 1.19 | 0.41 (0.48) | 1.85 |
| None, with a two-way table | 0.67 (0.79) | | 0.36 (0.43) | |
| A fit, with a two-way table | 0.82 (0.91) | 1.22 | 0.50 (0.59) | 1.41 |

`features.py filing --rows 5000000 --workers 3`: on 3 cores of a busy machine, loaded, through Python.

| Case | Seconds |
|---|---|
| A fit without a penalty | 0.11 (0.13) |
| With a credibility, a bounded and a monotonic term | 0.18 (0.18) |
| Tests of that model's 15 dropped terms | 0.76 (0.78) |
| A screen of 105 interactions | 1.59 (1.68) |
| Tweedie, with a given power | 0.14 (0.17) |
| `--power auto` | 0.72 (0.77) |
| `evaluate` | 0.28 (0.28) |
| With three two-way tables | 0.32 (0.33) |
| The same for a binomial model, with its AUC | 0.39 (0.43) |
| `describe` with 15 tables, of one response | 0.34 (0.35) |
| Of three responses | 0.39 (0.43) |

`scoring.py --workers 3 --cores 3 --repeats 3`: [scoring in place](../docs/scoring.md) with the main job's 60 coefficients and 19 columns, through the command.

| Output | 20,000 rows | 20 million rows |
|---|---|---|
| One column and the prediction | 0.17 (0.17) | 1.29 (1.30) |
| All columns | 0.19 (0.21) | 3.33 (3.37) |

[`export`](../docs/export.md) of that fit takes 1.2 to 1.6 s in either format, and DuckDB runs its query on the 20 million rows in 1.8 s.

### Restarts and slow nodes, against 0.5.0

These precede the [hedges of overdue tasks](hedges.md).

`benchmarks/resilience.py` runs three coordinators, etcd and 12 workers with 12 million rows in all, on 4 shared cores. The long job is a lasso path with five
folds, which takes 6 to 9 s. The other cases have eight clients, and give a share of the throughput before and after the fault. Each figure is one run. An
interval has only about 30 fits, and without any fault it gave 81% to 95%, so small differences mean nothing.

| Case | 0.5.0 | 0.6.0 |
|---|---|---|
| The workers' time for the long job, if the leader is killed at 80% | 1.81 times | 0.88, 1.02 times |
| That job with a kill of the leader every 3 s | Fails | Completes, after 1 and 6 kills |
| The leader at a tenth of its speed: the first 15 s; the next 12 s | 39%; 33% | 27%; 104% |
| The leader 0.3 s further from etcd | 5%; 0% | 97%; 71% |

These cases ran three times each on an otherwise idle machine, as median (worst). They had 10 cores, but the last two of this release had 16. The last predates a
[change](slow-nodes.md#why-the-throughput-fell-after-the-worker-was-known-to-be-slow) that raised its second interval to about 93% on a busy machine.

| Case | 0.5.0 | 0.6.0 |
|---|---|---|
| A rolling restart of the coordinators | 81% (79%) | 93% (91%) |
| A rolling restart of the workers | 64% (58%) | 83% (82%) |
| One worker at a tenth of its speed: the first 15 s; the next 12 s | 23% (20%); 23% (22%) | 56% (54%); 65% (65%) |

A slow leader or link caused one handover, and a slow worker was found once and recovered once. With four busy loops for each core, no leader changed and no worker
counted as slow.

## Release 0.4.0: targets

Most one-machine figures are from two 32-core AMD EPYC virtual machines, and neither was quiet. A is a fresh machine that ran several
series at once, on separate cores. B is the development machine, at load averages of 6 to 40. No series ran on the release's last
commit, so each row names its own. **Nothing ran on 800 machines**, so those targets are not shown to be met. [full-size-run.md](full-size-run.md#the-runs-of-040) has the runs on separate machines.

### The cost of a night

| Case | 0.3.0 | Required | Goal | Measured | Commit | Caveats |
|---|---|---|---|---|---|---|
| A night with 800 emulated workers, 1.5 million files against 40,000: etcd | Fails | 1.3× | 1.1× | 1.19×: 0.93 (1.40) against 0.78 (0.90). Required met | 5825f48 | B, seven nights in turns. At a94cb33, two separate runs on A gave **1.38×** |
| The same on SQLite | Fails | 1.3× | 1.1× | 1.21×: 1.08 (1.38) against 0.89 (1.20). Required met | a94cb33 | A, five nights in turns; 1.07× at 685bf11 |
| The leader's memory there | 6 GiB | 2 GiB | 1 GiB | 1.40 GiB in usual operations, and 1.82 in a move of all files. **Missed by two large moves in a row: 2.2** | 6184a87; the 1.82 at 2d2ef65 | B, one run each. The two moves were not repeated at 2d2ef65, which saves 0.23 GiB in one. Earlier: 1.61, and 1.87 in a removal of 240,000 files. A large move with `--files` was not measured |
| Its longest stall | 16 s | 0.5 s | 0.2 s | 0.46 s. Required met, narrowly | 6184a87; the move at 2d2ef65 | B, one run each. A move of all files stalled for 0.44 s, and up to 0.54 before 2d2ef65. Earlier commits had 0.55 in `dataset create` beside a test run and 0.52 in the removal of a month, which did not recur, and 0.80 after a restart, which was fixed |
| The first commit of 1.5 million files | Fails | Completes | 60 s | 101 on SQLite, 113 on etcd. Required met | 6184a87 | After 42 and 50 s of `dataset create`. The worst run, on busier cores at 5825f48: 95 and 192 |
| A loaded fit of them | 7.5 s | 2 s | 1 s | 0.49 (0.53) on SQLite, 0.55 (0.56) on etcd. Goal met | 6184a87 | The worst series: 1.07 (1.22) on SQLite at a94cb33 |
| A night with 16 real workers, 40,000 files against 1,000 | 15× | 3× | 1.5× | 2.9×: 0.89 against 0.31. Required met, narrowly | a94cb33 | A, compact manifests, eight nights in turns; 2.7× at 685bf11 |
| The first night after a failover, against a usual one | 10× | 2× | 1.2× | 1.2× and 1.3×: 1.05 and 1.12 against 0.85. Required met | 6184a87 | 1.5 million files, on B. Other series gave 1.0× to 1.7×. After a restart of all coordinators it takes 63 to 112 s |
| Nights of the simulated year with a full pass | 28 | 5 | 0 | 2 and 3, by seed. Required met | 685bf11 | 40 billion rows. An earlier run with 20 million had 13 |
| Worker time for a small night after a restart, against a cold fit | 0.26 | 0.2 | 0.1 | 0.10: 0.11 against 1.06 core-seconds. Required met; at the goal | a94cb33 | 0.12 at 685bf11 |
| A night on 800 machines | 2.89 s | 2.0 s | 1.2 s | Not measured | | |
| Five years in etcd's default quota | | Fits | | 453 MiB, 22%. Met | 45eef95 | One run |

Real workers with 210,000 files (685bf11) took 35 s for the first commit and 14 s for a cold fit. Three nights took 2.74 (2.75) to commit and
1.53 (1.65) to refit, within 0.0007 standard errors of a dense fit. In the etcd runs at a94cb33, both clusters lost a lease within the same
second, and went on. The host probably paused; that is not confirmed.

### Rows per core

`main_job.py --against` 0.3.0 at 8daac66, unless stated: 40 million rows on four workers, three alternating runs. Each series checked its 408
fits against dense fits. A cell has the ratio on A, then on B.

| Case | Required | Goal | Independent rows | Adjacent months | Monthly files | Outcome |
|---|---|---|---|---|---|---|
| Streaming, first fit | 1.5× | 2× | 2.87; 2.82 | 2.93 | 2.21; 2.26 | Goal met |
| Streaming, later fits | 2× | 3× | 2.83; 3.48 | 10.6 | 7.56; 6.80 | Required met; the goal on months |
| Streaming, 10 clients | 3× | 6× | 3.06; 3.72 | 10.7 | 6.69; 8.42 | Required met here, narrowly on independent rows; the goal on months. See below |
| Loaded, core-seconds, independent rows | 1.5× | 2.5× | 1.72; 1.69 | | | Required met |
| The same, policy-months | 4× | 10× | | 6.24 | **3.98; 3.77** | Monthly files missed it here. At d866776, seven runs on B gave 4.06, which is **within noise of the limit**; 5.72 with 100 million rows |
| 20 clients, policy-months | 2× | 5× | 1.55; 1.49, without a target | 6.06 | 3.31; 2.99 | Required met; the goal on adjacent months |
| Cold | 1.2× | 1.6× | 2.36; 2.15 | 2.40 | 1.63; 2.01 | Goal met |
| Restarted | 1.5× | 5× | 2.36; 1.65 | 6.22 | 2.19; 1.84 | Required met, from the workers' connection |

| Case | 0.3.0 | Required | Goal | Measured | Commit | Caveats |
|---|---|---|---|---|---|---|
| Cold command against glum | 17.7× | 20× | 30× | 35×: 0.273 (**0.788**) against 9.65. Required met; the goal in this series | 119bda7 | Six cold runs on A; the next worst took 0.309. With the commit, 12×. Alone on A, one cold run at 8daac66 gave **28.6×**: 0.271 against 7.77 |
| A fit of 400 million rows per core | 117 s | 45 s | 10 s | 31.9 first; 29.3 and 25.9 later. Required met | 2adb741 | Eight machines. Slower ones took 44.1 and 40.4 at 6568cc7, not recomputed. Both precede 5e61e0b |
| 40 billion rows on 800 machines, cold | 8.4 s | 7 s | 4 s | Not measured | | |
| The same, loaded | 2.9 s | 2.2 s | 1.3 s | Not measured | | |
| A night's commit, against 0.3.0 | | 1.1× | | 1.02×: 0.243 (0.313) against 0.239 (0.371). Met | Not recorded | 50 million rows on one core, seven nights in turns |
| Any other documented case | | 1.1× | | **Missed**; see below | | |

At d866776, five runs of independent rows on B gave 1.73× in loaded core-seconds, and streaming gave 2.77× for the first fit, 2.44× for later ones, and
**2.92× and 2.55× with 10 clients, which misses 3×**. A layout on disk was then loaded twice in each pass. With the fix, 5e61e0b, two runs gave 4.56×,
3.57× and 4.64×; 0.3.0's times varied widely in them, and the ratios of core-seconds were 2.67, 3.79 and 3.90.

Against glum at 119bda7, Python took 0.254 (0.289) s cold and 0.185 (0.232) loaded, and the command 0.226 (0.294) loaded. glum took 1.01 (1.30)
to load and 8.36 (8.64) to fit in `float32`, and 1.25 (1.37) and 12.62 (13.16) in `float64`.

With seed 7 and pyarrow's defaults, monthly files gave 1.58× cold, 4.18× in loaded core-seconds, 1.97× restarted, and 2.08× and 4.97× streaming
(B, two runs, all checked). A series on Polars' files ended before its answers were checked, so it is not reported.

Separate clusters of the same code vary by up to 25%, and a series of `features.py` at 325412a had ratios to 0.3.0 of up to 1.36.
So at 119bda7 both releases' clusters ran at once on B, and took turns at each job; those runs checked no answers. None of 22 cases was then above 1.1. The
highest were `recompute` through the command, 1.06, and clustered errors from Python, 1.05. At 2adb741 and 45eef95, that method had given
up to 1.18 for `recompute`, 1.15 for clustered errors and 500 parameters, 1.13 for `evaluate` and 1.11 for `severity`. These cases remain slower:

| Case | Times 0.3.0's | Note |
|---|---|---|
| A first commit of 24 million `small-integers` rows | **1.45**: 1.26 (1.38) against 0.87 (0.95) | Ten alternating runs. The kernel clears pages for the kept columns; with the cold fit, the ratio is 0.93. Commits of `synth` files were faster than in 0.3.0 |
| Clustered errors from Python, without idle time between fits | **1.13** | Four pairs, from 0.97 to 1.29 |
| A first commit that streams | 0.82 to **1.25**, by series | |
| A restarted worker's start and first fit together | **3.4, 3.0 and 3.3 s** against 3.0, 2.4 and 2.9 | Its warm-up precedes the connection: 2.9 to 3.0 s against 1.7 to 2.3 |

### Faults, peak load and long links

| Case | 0.3.0 | Required | Goal | Measured | Commit | Caveats |
|---|---|---|---|---|---|---|
| Added by a paused worker, 100 machines | 1.1 to 1.4 s | 0.7 s | 0.3 s | 0.32 (**0.73**); uneven workers 0.19 (0.32). Required met in the median, **missed by the worst fit** | 45eef95 | 96 workers, seven fits each. Another allocation gave 0.10 (0.35), and 0.47 (0.89) before 091a3f8 |
| The same on one machine | 0.5 s | 0.35 s | 0.15 s | 0.14 (0.19), 0.14 (0.17), 0.13 (0.29). Required met; the goal in the median | da0d1c8 | A, three series. A pause before the fit added 0.16 to 0.17 (0.24); at 47793d7, up to 0.37 |
| 20 clients with a fault every 6 s: throughput; 95th percentile | 0.81×; 1.47× | 0.9×; 1.2× | 0.97×; 1.05× | 0.96×; 0.91×. Uneven workers: **0.88×**; 1.19×, and **0.89×**; 1.05×. **The throughput is missed** in two of three series | 45eef95; the third is 6184a87 with 21d437a | 96 workers; victims that were down together shared no file. Without 21d437a, the third series gave 0.79×. Two other pairs were faster with faults than without, which shows how much series vary. Before 091a3f8: 0.82×; 1.39× |
| Added by an 80 ms round trip and 0.5% loss: median; worst | 1.7 s; 5.2 s | 0.8 s; 2 s | 0.4 s; 1 s | 0.33; 0.68. Uneven workers: 0.13; 0.26. Goal met in these series | 45eef95 | 96 workers. Slower machines gave 0.48; 0.80. One machine with 2% loss gave 0.76; 1.98 at 47793d7, and 1.00; 1.45 before that |
| A refit among 20 clients | 4.6 s | 0.8 s | 0.25 s | **0.81 (1.56). Missed** | 6adf5b0 | A, 24 workers; three series gave **1.29**, 0.81 and 0.65. `refit --commit` took 1.53 to 1.83 (2.42). At da0d1c8: 3.84 and 2.27. Four workers on B gave 0.63 (0.80) at 1a42ac3. The saturated coordinator shares the workers' cores |
| 800 machines with 1% failing: 95th percentile | 6.7 s | 4 s | 2.5 s | Not measured | | |
| A leader's failure at peak load | 32 s | The failover and one fit | | A failover of 2.5 s, and 3.4 more for the slowest fit. Met against a fit at that load (13 s); **missed** against an idle one (1.2 s) | 45eef95 | 96 workers, one run. On one machine at 1ee6a15: 2.6 to 2.7 s, and up to 1.66 more, against fits of 3 and 0.31 s |
| Exchanges of a loaded fit; of a night | 5 | 3; 2 | | 3, or 2 from 20 billion rows; 2 | | [Exceptions](three-exchanges.md) |
| Releases alone; balancing of new files alone | | 10% each | | 12% to 24% on uneven workers; 0.32 (0.45) s against 0.41 (0.64) | | Both are kept. Releases gain nothing on even workers, and 15% to 37% on uneven machines at peak load |

## Release 0.4.0: series during development

Later series have replaced these.

### Against other software

[`benchmarks/peers.py`](../benchmarks/README.md#peers), 20 million rows. Each peer has the fastest
settings found that stay within 0.1 standard errors. fewround and glum ran alternately, three times;
the others ran once, in an earlier series in which glum took 7.6 s in all.

| Software | Load | Fit | Standard errors |
|---|---|---|---|
| **fewround**, cold: Python; command | Included | **0.252** (0.304); **0.276** (0.309) | Yes |
| **fewround**, loaded: Python; command | | **0.232** (0.279); **0.290** (0.580) | Yes |
| glum 3.4.1, `float32` | 0.89 (0.90) | 8.17 (8.32) | No |
| scikit-learn 1.9.1 | 1.05 | 11.85 | No |
| H2O 3.46 | 13.08 | 17.81 | Yes |
| Spark MLlib 4.3 | 22.70 | 13.80 | Yes |

Loaded, that is 36 times as fast as glum's fit from Python, and 29 times through the command. The
ratio falls on smaller data. A snapshot is committed once for all its fits, which is not included. The commit
decodes the rows to hash them, and keeps their columns, so this cold fit decodes nothing.

### Cold and restarted fits

`benchmarks/main_job.py --against RELEASE_0.3.0 --cases cold restarted`: 40 million rows on 4 one-core workers,
through Python, three alternating runs at commit 7b66a33. Only two runs of the first figure were recorded.

| Rows | Cold: 0.3.0 | 0.4.0 | Restarted: 0.3.0 | 0.4.0 | Idle core-seconds after a cold fit | Disk cache, MB |
|---|---|---|---|---|---|---|
| Independent | 1.11 (1.17) | 0.59 (0.60) | 0.94 (0.96) | 0.54 (0.57) | 6.0 | 1,289 |
| Policy-months, adjacent | 1.28 (2.39) | 0.63 (0.73) | 1.05 (1.69) | 0.60 (0.63) | 4.1 | 1,169 |
| Policy-months, monthly | 1.35 (1.54) | 0.70 (0.88) | 1.10 (1.38) | 0.70 (0.85) | 6.5 | 1,172 |

Neither fit reads a file: the commit has decoded the columns, and a starting worker loads them from its
disk cache. So their limit is a loaded fit without [layouts](row-layouts.md), of whose
speed they reached 90% and 100% in one run. A cold fit still decodes a table that is too wide or too large to be kept.
Loading takes 7 ns per row from the page cache, against 46 to 52 for decoding. At 125 MiB/s
[it is slower](columns-on-disk.md), and the worker decodes.

### Loaded fits of policy-months

`benchmarks/main_job.py --against RELEASE_0.3.0 --cases loaded busy`: 40 million rows on 4 one-core workers, once idle
workers have merged equal rows. Each figure is one run on a busy machine.

| Against 0.3.0 | Adjacent | Monthly | Independent rows |
|---|---|---|---|
| Times fewer worker core-seconds | 4.3 | 3.4 | 0.75 to 1.0 |
| Throughput with 20 clients | 3.0 | | |

### Streaming

`benchmarks/main_job.py --against RELEASE_0.3.0 --layouts shuffled --cases streaming-first streaming-later streaming-10`:
40 million independent rows on 4 one-core workers, whose caches hold 15% of the columns. Three alternating runs
at commit ce90119, during which the cores' speed changed by a factor of two.

| Case | 0.3.0 | 0.4.0 | Ratio | Ratio of core-seconds | Target |
|---|---|---|---|---|---|
| A dataset's first fit | 1.74 (2.59) | 1.86 (1.97) | 0.93; by pair 1.39, 1.63 and 0.79 | 1.22 | 1.5, not met |
| Later fits | 0.90 (1.51) | 0.40 (0.67) | 2.26 | 2.54 | 2 |
| 10 clients, per fit | 0.98 (1.43) | 0.30 (0.42) | 3.23 | 3.12 | 3 |

The first fit decodes twice, and stores a sample. Idle time then adds 4 core-seconds, mostly for the
columns on disk that later fits read. Both take 1.9 GB. Without any disk cache, a later fit is as slow as in 0.3.0,
and 10 clients have 2.1 times its throughput (one run).

### Five years of files

`benchmarks/nightly.py emulated --cores 4 --files N [--etcd]` runs real coordinators and `refit --commit`
against 800 emulated workers, with 40 billion rows on two replicas. Each column is one run on four cores of
a busy machine, whose load changes times by up to a factor of two. Only the two SQLite columns ran at the
same time. The last column is from before the latest reductions of memory and stalls.

| Median and worst, s | SQLite, 40,000 files | SQLite, 1.5 million | etcd, 40,000 | etcd, 1.5 million |
|---|---|---|---|---|
| A night of 800 new files | 0.85 (1.86) | 1.01 (1.07) | 1.29 (1.52) | 1.42 (1.43) |
| A loaded fit | | 0.61 (0.67) | 1.89 (2.23) | 0.68 (0.78) |
| The first commit | | 105 | 11 | 227 |
| A night after a failover, once the leader is idle | | 0.90 | 2.02 | 1.83 |
| The leader's longest stall in these steps | 0.25 | 0.29 | 0.39 | 1.12 |
| Its peak memory, GiB | 0.89 | 2.17 | 0.90 | 2.54 |

A new leader of 1.5 million files needs about half a minute for its first assignment, and without a standby
it must first load and index them, which makes about two minutes. A job that arrives earlier waits for that.

## Release 0.3.0: targets and figures

The scripts have the names of that release, commit 82e27ff.

Unless a section says otherwise, 8 one-core workers, the coordinator and the client share 8 cores of a
32-core AMD EPYC virtual machine, and the files are in the page cache. Other benchmarks ran on its other
cores. Times are seconds, as median (worst). A core's speed varies by up to a factor of two with its
neighbours' load, so compare figures only within a table.

### Targets

| Case | Target | Measured | Met |
|---|---|---|---|
| 20 million rows, cold, against the fastest peer: Python | 20× | 19.8× | No |
| The same through the command | 20× | 17.7× | No |
| One-core workers against 0.2.0: Python, cold; loaded | No slower | 1.02; 0.88 times as long | Yes, within noise |
| The same through the command | No slower | 1.23; 1.11 times as long | No |
| 100 million rows, loaded, against 0.2.0 | 1.3× as fast | 1.54× | Yes |
| The same with 20 clients | 1.5× the throughput | 1.32× | No |
| A high-priority fit among them, against its time alone | 1.3× | 1.23× (1.43×) | In the median |
| The first fit after them | 1.1× | 1.49× (2.05×); 0.89× with uneven workers | No |
| One worker with 8 or 32 cores, against as many one-core workers | 1.15× | 0.92 to 1.05× | Yes |
| A first commit of 50 million rows per core | 30 s | 5.7 | Yes |
| A night's commit there, against 0.09 s in 0.2.0 | 0.5 s longer | 0.30 (0.32) | Yes |
| Worker memory over 100 fits and 30 commits | Flat | 6 MiB more | Yes |
| An 8-core worker's memory beside the cache | 1,024 MiB | Up to 2,153 | No |
| First start, against 28 to 30 s in 0.2.0 | Half | 11 to 14 s; 23 on one core | From two cores |
| Coordinator time per fit, 1,000 emulated workers | 0.35 s | 0.42 to 0.46 | No |
| Rows read per night, 40 billion rows, simulated | 10% | 10.1% | No |
| Worker time per night against a fit's, 20 million rows | 0.1 | 0.33 | No |
| [Heavy-tailed designs](heavy-tails.md) in at most two rounds | 95% | 265 of 270 | Yes |
| Penalties against glum | 20× | 38 to 48× | Yes |
| Splines of integers; of floats | 20× | 24×; 9.5× | Yes; no |
| A lasso path with five folds, 1 million rows | 20× | 66× | Yes |
| Screening 20 added terms | 5 fits | 3.6 | Yes |
| Five-fold cross-validation | 3 fits | 3.9 | No |
| 40 billion rows on 800 machines, loaded | 1.8 s | 2.89 (3.13) | No |
| The same, cold | 7 s | 8.42 | No |
| The same, loaded, while 1% of the workers fail: 95th percentile | 3 s | 6.7 | No |
| The first commit there | 30 s | 30.9 | No |
| A night's commit there, against 1.05 s in 0.2.0 | 0.5 s longer | 1.76 (1.99) | No |
| The next night's commit and refit | 1.5 s | 2.89 (3.20) | No |
| The same after a restart, with empty page caches and 125 MiB/s disks | 3 s | 5.74 | No |
| The same with 400 million rows per machine, on 8 machines | 4 s | 6.36 | No |
| 20 clients on 100 machines | 2,500 fits per hour | 3,025 | Yes |
| Share of the dataset that they read again, per 10 fits | 5% | 3.4% | Yes |

### Many machines

#### 40 billion rows

800 virtual machines with one core and 4 GiB each hold 40,000 files, each on two workers. Three 8-core
machines run the coordinators, each with four relays, and etcd. Every link uses TLS. Each worker generates
its share, and a client times the commands (commit 3c78980):

```sh
fewround synth data --rows 4e10 --workers 800 --replicas 2 --worker-index 0
python benchmarks/deployment.py time --config cluster.json --truth data/claims.truth.json \
    --results results --unseen --repeats 7
python benchmarks/deployment.py check --config cluster.json --truth data/claims.truth.json --results results
```

A night replaces or adds 2% of the files, and is timed with `--commit --refit FILE`. The column for
0.2.0 is an earlier run, on other machines of the same size and with four-core coordinators.

| Case | Runs | 0.3.0 | 0.2.0 |
|---|---|---|---|
| First commit | 1 | 30.9 | 4.4 |
| Cold | 1 | 8.42 | 12.6 (14.0) |
| Cold, with empty page caches and 125 MiB/s disks | 1 | 20.3 | |
| Loaded | 7 | 2.89 (3.13) | 3.59 (4.83) |
| Loaded, with 8 workers killed or paused in each fit | 12 | 5.20 (6.72) | 5.66 (6.48) |
| A model's first refit, which reads all rows | 1 | 5.67 | |
| A night's commit and refit; in 0.2.0, commit and fit | 3 | 2.89 (3.20) | 5.30 (5.33) |
| The same after a restart, with empty page caches and 125 MiB/s disks | 1 | 5.74 | |

A loaded fit takes one round and 108 KB per worker. A night's refit reads 2.0% of the rows, and its
worker time is 0.10 s, against 1.01 s for a loaded fit. `verify --recompute` took 35 s for 41.6 billion
rows, and measured a drift of 0.00006 standard errors. Three refits were compared with a fit of the same
snapshot, and were within 0.0003.

| Miss | Where the time goes |
|---|---|
| Loaded | The summary takes 0.43 to 0.66 s, the pilot 0.25 to 0.31, and the round 1.17 to 1.44. Workers compute for 1.01 s of these on average, and an exchange waits for the slowest. Another 0.6 to 0.9 s is outside the exchanges |
| Cold | Decoding takes 4.76 s, the summary 1.20, the pilot 0.39 and the round 1.34 |
| Faults | A silent worker is detected after 0.45 s. Its replicas must then decode its rows, and each exchange that meets a new fault waits for that |
| A night | The commit takes 1.74 to 1.99 s, and 4.36 after the restart: it hashes the new rows and looks for repeated ones. The refit takes 1.07 to 1.38 s, of which its round is about 0.5 |

The leader used 1.57 s of CPU time per fit, and each relay about 0.5 s, in five fits with the slow disks.

#### 400 million rows per machine

Eight machines with 8 GiB each hold 3.2 billion rows without replicas. Each worker is pinned to one core
and has a 2 GB cache, so a full pass decodes the files. One run each, through the command:

| Case | Seconds |
|---|---|
| First commit | 64 |
| Cold fit | 117 |
| The model's first refit, which reads all rows | 91 |
| A night after a restart, with empty page caches and 125 MiB/s disks: commit; refit | 4.63; 1.73 |

The night's refit passed `verify`, with a bound of 0.0016 standard errors. It was not recomputed.

#### 20 clients

`benchmarks/busy_cluster.py --config` on 100 such machines with 5 billion rows, one series at commit
701131f. [The journal](stragglers.md#results) compares it with 0.2.0.

| Case | Measured |
|---|---|
| One client with 20 models | 2,484 fits per hour |
| 20 clients | 3,025 fits per hour; a fit takes 24 s (29) |
| Files that they read again, per 10 fits | 3.6 GB |

Links with a long round trip or packet loss, and faults at peak load, are not measured on separate machines.

### Against other software

[`benchmarks/peers.py`](../benchmarks/README.md#peers), 20 million rows. Each peer has the fastest
settings found that stay within 0.1 standard errors. fewround and glum ran alternately, three times;
the others ran once.

| Software | Load | Fit | Standard errors |
|---|---|---|---|
| **fewround**, cold: Python; command | Included | **0.385** (0.387); **0.430** (0.474) | Yes |
| **fewround**, loaded: Python; command | | **0.176** (0.187); **0.260** (0.280) | Yes |
| glum 3.4.1, `float32` | 0.84 (0.94) | 6.77 (7.70) | No |
| scikit-learn 1.9.1 | 1.05 | 11.85 | No |
| H2O 3.46 | 13.08 | 17.81 | Yes |
| Spark MLlib 4.3 | 22.70 | 13.80 | Yes |

Loaded, that is 38 times as fast as glum's fit from Python, and 26 times through the command. The
ratio falls on smaller data. A snapshot is committed once for all its fits, which is not included.

### Against release 0.2.0

Three alternating runs with commit 792cb2c: the median (worst) of the runs' medians. The first complete
version, for longer comparisons, is commit 87ee204.

| `benchmarks/main_job.py`, 20 million rows | 0.2.0 | 0.3.0 |
|---|---|---|
| Cold, Python | 0.399 (0.409) | 0.408 (0.414) |
| Cold, command | 0.430 (0.445) | 0.529 (0.554) |
| Loaded, Python | 0.214 (0.220) | 0.188 (0.188) |
| Loaded, command | 0.250 (0.252) | 0.278 (0.296) |
| First commit | 0.057 (0.059) | 0.791 (0.861) |

The command is slower because it imports `http.client` and msgspec. On a tiny fit it takes 0.086 s
more than `Client.fit` (`benchmarks/command_start_up.py`). The commit hashes every new row, to find
repeated rows.

| `benchmarks/busy_cluster.py`, 100 million rows, Python | 0.2.0 | 0.3.0 |
|---|---|---|
| Cold | 1.50 (1.57) | 1.26 (1.35) |
| Loaded | 0.700 (0.780) | 0.456 (0.537) |
| One client with 20 models, fits per hour | 6,687 (6,099) | 9,207 (8,567) |
| 20 clients, fits per hour | 6,698 (6,323) | 8,842 (8,775) |
| CPU seconds per fit | 3.52 (3.59) | 2.67 (2.72) |
| With `--size-skew 1`: loaded | 1.38 (1.41) | 0.98 (1.02) |
| With `--size-skew 1`: 20 clients, fits per hour | 3,668 (3,258) | 4,717 (4,662) |

One client already keeps the cores busy. A worker spends 0.35 s on an average fit, of which 0.25 s is
its one round, so more throughput needs a faster pass.

### Refits

A year of 365 nights has appends, late claims, trends, a 60-month rolling window, and rare and new
levels, with 65 parameters. Each night is checked against a dense fit, and none exceeded its bound.
`benchmarks/simulated_year.py` runs the refit's own code on aggregated files, and counts what it reads.

| Rows | Rows read per night, mean | Median | Nights with a full pass | Rounds per night |
|---|---|---|---|---|
| 40 billion, simulated, either of two seeds | 10.1% | 0.11% | 28 | 1.4 |
| 1 billion, simulated | 6.8% | 0.11% | 16 | 1.2 |
| 20 million, through the commands | 9.5% | 0.11% | 28 | 1.3 |

The last row is `benchmarks/real_year.py` with 8 workers on 16 cores, on a machine that other jobs
kept overloaded:

| Command | Runs | Median, s | Worst, s |
|---|---|---|---|
| `dataset commit` | 365 | 0.14 | 1.15 |
| `refit` from stored sums | 337 | 0.25 | 1.12 |
| `refit` with a full pass | 28 | 0.67 | 1.36 |
| `fit`, loaded | 12 | 0.42 | 1.13 |

During a refit the workers used 0.75 core-seconds on average, which is 0.33 of a fit's.

### Cores

`benchmarks/cores.py`: one worker against one worker per core, on an idle machine, through the Python
client. Seconds are the median (worst) of two or three clusters. Streaming workers have no cache.

| Files | Cores | Case | One worker | One-core workers | Ratio |
|---|---|---|---|---|---|
| `synth`, 128 million rows | 32 | Cold | 0.79 (0.83) | 0.80 (0.85) | 0.99 |
| | | Loaded | 0.41 (0.45) | 0.39 (0.49) | 1.05 |
| | | Streaming | 1.79 (1.91) | 1.75 (1.90) | 1.02 |
| `small-integers`, 48 million rows | 8 | Cold | 1.31 (1.31) | 1.43 (1.45) | 0.92 |
| | | Loaded | 0.39 (0.59) | 0.38 (0.44) | 1.03 |
| | | Streaming | 1.67 (3.36) | 1.64 (3.29) | 1.01 |

Streaming `synth`, the 32-core worker and its children used 4,680 MiB, and the 32 workers 7,386 MiB.
Without a cache, an 8-core worker uses up to 1,324 MiB. In one run of `benchmarks/features.py`, the peaks
of its processes during three concurrent fits summed to 2,153 MiB beside the cache.

### Model development

20 million rows, loaded, three runs. glum 3.4.1 is timed without loading or building its matrix, in
separate series on a busier machine, so the ratios to it are approximate.

| Script in `benchmarks/` | Model | fewround | glum |
|---|---|---|---|
| `penalties.py`, Python | No penalty | 0.19 (0.21) | |
| | Ridge, `alpha` 1e-5 | 0.24 (0.24) | 9.1 |
| | Elastic net | 0.23 (0.26) | 10.9 |
| | Lasso | 0.24 (0.24) | |
| | Estimated credibility of two factors | 0.26 (0.26) | |
| | The same with their interaction, 182 coefficients | 0.36 (0.36) | |
| | A monotonic spline | 0.83 (1.14) | |
| `splines.py`, Python | No spline | 0.26 (0.29) | |
| | Two splines of integers, `df=6` | 0.39 (0.50) | [9.6 at best](splines.md), in `float32` |
| | Two splines of floats, `df=6` | 1.01 (1.18) | Compared with the same 9.6, for an equal width |
| | The same, `df=15` | 1.89 (2.03) | |
| `selection.py`, Python | The plain fit | 0.19 (0.21) | |
| | `describe`: 15 one-way tables | 0.59 (0.64) | |
| | A fit with a holdout | 0.37 (0.50) | |
| | `terms`: 15 dropped | 1.34 (1.41) | |
| | `terms`: 20 added | 0.69 (0.78) | |
| | Five folds | 0.74 (0.82) | |
| | A 20-point lasso path with five folds | 7.45 (7.68) | |
| The same with `--rows 1e6`, on a busy machine | The lasso path | 1.17 | 77.5 |
| `inference.py`, command | Poisson | 0.31 (0.34) | |
| | `--covariance robust` | 0.59 (0.60) | |
| | `--cluster policy_id` | 0.73 (0.81) | |
| | `--link probit` | 0.69 (0.84) | |
| | `--link cloglog` | 0.30 (0.37) | |
| | `--shape auto` | 1.11 (1.16) | |

### Families and layouts

`benchmarks/features.py`, 8 million rows: medians of three runs, or one run for most cold fits.

| Case | Cold, command | Loaded: command | Python | HTTP |
|---|---|---|---|---|
| Poisson | 0.31 | 0.19 | 0.11 | 0.12 |
| Binomial | 0.30 | 0.21 | 0.12 | 0.12 |
| Tweedie | 0.37 | 0.26 | 0.19 | 0.19 |
| `--where` | 0.34 | 0.24 | 0.12 | 0.11 |
| 500 parameters | 0.71 | 0.57 | 0.51 | 0.60 |
| Hive partitions | 0.39 | 0.19 | 0.12 | 0.12 |
| 4,000 files | 0.62 | 0.23 | 0.17 | 0.15 |
| Gzip | 0.41 | 0.18 | 0.12 | 0.11 |
| `evaluate` | | 0.35 | 0.23 | 0.23 |
| `verify --recompute` | | 1.11 | 0.62 | 0.58 |

A fit's traffic is 124 KB per worker with 60 parameters, and 6.1 MB with 500.

### Faults

`benchmarks/faults.py --repeats 4`: loaded fits of 20 million rows through the command, with two
replicas and three coordinators, and the fault at a random time.

| No fault | A worker killed | A worker paused | The leader killed | The leader paused |
|---|---|---|---|---|
| 0.34 (0.38) | 0.39 (0.47) | 0.90 (1.01) | 2.86 (2.95) | 2.82 (2.98) |

### Components

Nanoseconds per row on one core, from `python -m benchmarks.kernel` and `benchmarks/decoding.py`.

| Step | Best | Median | Worst | For comparison |
|---|---|---|---|---|
| Read and hash, in a first scan | 5.8 | 6.2 | 8.3 | 3.1: the reads and hashes alone |
| Decode zstd Parquet | 52 | 54 | 105 | 34: those and libzstd alone; 71: pyarrow |
| Decode snappy | 23 | 23 | 25 | 28: pyarrow |
| Decode gzip | 178 | 198 | 216 | 130: pyarrow |
| Gradient and Hessian | 15.7 | 16.7 | 30.5 | |
| Gradient alone | 7.5 | 7.7 | 14.6 | |
| Gradient and Hessian, 500 parameters | 35.9 | 37.5 | 57.7 | |

All but the first of these ran on a machine that other work kept busy:

| Command | Result |
|---|---|
| `benchmarks/commits.py` | With 50 million rows on one core, the first commit takes 5.7 s, and a night of 2 million rows 0.30 (0.32) |
| `python -m benchmarks.store_capacity DIRECTORY` | Five years of nightly fits over 40,000 files take 528 MiB, 26% of etcd's default quota |
| `benchmarks/coordinator_load.py` | With 1,000 emulated workers and TLS, the coordinator's busiest process uses 0.42 to 0.46 s of CPU time per loaded fit, and 0.79 to 0.94 s without relays (three runs) |
| `worker.precompilation.compile_kernels()`, with an empty `NUMBA_CACHE_DIR` | A machine's first worker compiles for 11 to 13 s on 32 cores, 14 s on two and 23 s on one |
| `benchmarks/memory_soak.py` | On files of 100 columns, a worker's resident memory is 266 MiB after one fit, 270 after 100, and 272 after 30 further commits |

## Release 0.3.0: how one machine was measured

### Problem

The figures taken during development came from a machine at load averages of 20 to 160. There, one-core
workers seemed slower than in 0.2.0: loaded exchanges took 0.20 s against 0.14, and cold ones 0.49
against 0.32.

### Method

A fresh 32-core AMD EPYC virtual machine (CPU family 25). Each benchmark had 8 cores, and up to three
others ran on the remaining cores, so they shared memory bandwidth and perhaps physical cores.

A first series gave nothing: `main_job.py` computed a dense fit for each of its 16 timed fits and
exceeded a timeout of 65 s before it printed. It now prints first, and its clusters share four dense fits.

### Commit deae033 against 792cb2c, alternately

Each cell has the three runs' medians, in seconds or fits per hour.

| Case | 0.2.0 | deae033 |
|---|---|---|
| `main_job.py --repeats 2`: cold, Python | 0.409, 0.397, 0.399 | 0.414, 0.408, 0.406 |
| Cold, command | 0.445, 0.398, 0.430 | 0.529, 0.554, 0.494; worst fit 0.617 |
| Loaded, Python | 0.213, 0.214, 0.220 | 0.188, 0.184, 0.188 |
| Loaded, command | 0.250, 0.249, 0.252 | 0.296, 0.270, 0.278; worst fit 0.356 |
| First commit | 0.059, 0.052, 0.057 | 0.861, 0.791, 0.784 |
| `busy_cluster.py --seconds 8`: first fit | 1.569, 1.502, 1.259 | 1.255, 1.196, 1.353 |
| Main model alone | 0.780, 0.643, 0.700 | 0.537, 0.456, 0.411 |
| One client | 6,099; 6,907; 6,687 | 8,567; 9,325; 9,207 |
| 20 clients | 6,799; 6,698; 6,323 | 8,775; 9,517; 8,842 |
| CPU seconds per fit | 3.52, 3.47, 3.59 | 2.72, 2.48, 2.67 |
| High priority over alone, all nine fits | 0.78 to 1.27 | 1.02 to 1.43 |
| First fit after the burst over alone | 0.98, 1.39, 1.22 | 1.49, 1.30, 2.05 |
| `--size-skew 1 --seconds 1`: alone | 1.413, 1.378, 1.364 | 0.981, 1.021, 0.913 |
| One client | 3,614; 3,470; 3,420 | 4,649; 5,129; 4,797 |
| 20 clients | 3,668; 3,258; 3,765 | 4,717; 4,662; 4,768 |
| High priority over alone | 0.90 to 1.78 | 0.94 to 1.61 |
| First fit after the burst over alone | 0.90, 0.87, 0.94 | 0.89, 0.87, 0.99 |

A timeout ended the check of the answers in four of the six skewed runs: all of 0.2.0, and the first of
deae033. Every other answer was checked.

### What was learned

- Wrong guess: the workers had become slower. Cold exchanges are within 20 ms of 0.2.0, and loaded ones
  are faster, because the summary takes 12 ms in place of 31.
- The regression is the command's start: about 90 ms over `Client.fit`, against 35. `-X importtime`
  attributes most of it to `http.client`, with `email` and `ssl`, and to msgspec. The libraries replaced
  our own HTTP client and untyped results ([command-start-up.md](command-start-up.md)), and they stay.
  Even a start of 35 ms would give only 18 to 19.4 times glum's speed, cold, on this machine.
- After the even burst, all five following fits were slow, in both releases. After the skewed burst,
  none was. The two benchmarks ran at the same time and reached their phases at different times, so
  the other one's load is a likely cause. It was not separated.

### Commit 3c78980

The tables above have this series' families, layouts, faults, components, robust errors and slower
peers. glum loaded in 0.93 s and fitted in 7.51 s (three runs), and one cold fit took 0.396 s in Python
and 0.474 s as a command: ratios of 21.1 and 17.7. With its own formula matrix and standard errors, glum
fitted the integer splines in 28.2 s; the page uses its faster `float32` time.

`commits.py --rows 2e7` took 2.54 s for the
first commit and 0.35 s (0.42) for a night, and a first commit of 8 million rows in 4,000 files took
2.9 s against 0.48 in 8 files. Timeouts ended glum's lasso, glum's float splines and the Gaussian case.
The monotonic spline's one run, 1.67 s, was beside H2O and Spark; an earlier series had 0.64.

### Commit 4cea724

`peers.py --repeats 1 --peers glum glum glum`, with only `commits.py` on one other core:

| Seconds | Runs |
|---|---|
| glum: load; fit | 0.937, 0.840, 0.803; 7.700, 6.768, 6.637 |
| Cold, Python | 0.377, 0.387, 0.385 |
| Cold, command | 0.430, 0.399, 0.474 |
| 50 million rows: first commit; nights | 5.653; 0.301, 0.283, 0.323 |

The medians give ratios of 19.8 and 17.7, and glum's best run 19.3 and 17.3. This series replaces the
21.1 above, which rested on one cold fit, so **the target of 20 is missed**. Half of a cold fit is
decoding, at 54 ns per row against 34 for reading, hashing and libzstd alone.

`penalties.py`, `splines.py` and `selection.py` then ran together, three times each, for the page's
table. Float splines and five folds miss their targets, and no attempt at either was made here.
