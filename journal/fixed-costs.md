# The costs of a fit outside its passes

All figures are from a shared 32-core virtual machine at load averages of 8 to 70.

## The main job

Loaded, 20 million rows, 8 workers on 8 cores, through the CLI, before the changes below; 12 runs.

| Step | Best, ms | Median, ms |
|---|---|---|
| Interpreter, imports and request | 28 | 37 |
| Durable submission | 2 | 2 |
| Holders and levels | 5 | 6 |
| Summary | 19 | 26 |
| Pilot | 12 | 14 |
| Two rounds | 97 | 111 |
| The program between exchanges | 11 | 14 |
| Saving, response and exit | 11 | 12 |
| Whole command | 202 | 229 |

One worker alone needs 9 ms for the summary, 4 for the pilot and 61 for the rounds. With eight at
once, the same work takes 1.6 times the CPU time, with few page faults; we did not isolate the cause.
At 50 million rows on one core, the summary is 3 to 5 ns per row, the pilot 1 and a round 12 to 13.

| Change | Gain |
|---|---|
| Rounds omit the null model once it is accurate | 12.7 → 10.8 ns per row in rounds after the first (medians of four alternate passes) |
| A compiled search for claims, and fused minimum and maximum | Not built: the profile gives each about 1% of a fit |

### A second pass over these costs

Commit 5142cca against the changes below and the kernel's, on two clusters with alternating commands;
medians of 20, in ms.

| | Start | Submission, holders, levels | Summary | Pilot | Round 1 | Round 2 | Program | Saving and exit | Command (best, worst) |
|---|---|---|---|---|---|---|---|---|---|
| Before | 39 | 17 | 24 | 12 | 60 | 56 | 13 | 14 | 239 (206, 269) |
| After | 42 | 18 | 23 | 11 | 26 | 47 | 13 | 11 | 188 (171, 212) |

| Change | Gain |
|---|---|
| The first round sums only the score (`sampling-and-round-count.md`) | 21 ms |
| One gather per leaf with software prefetching, a search for claims without branches, no sort | Summary in one process: 15.0 → 12.7 ms at 2.5 million rows, and 233 → 169 ms at 30 million. Prefetching alone: 3.2 → 2.0 ns per row at interval 32, and 1.5 → 1.3 at 100 |
| Keeping rare levels, and a denser sample for one round | A loss that takes back most of the previous gain |
| One layout for all passes of the summary; the saturated likelihood by dictionary entry | About 2 ms and 1 ms in the profile; not timed alone |
| `cluster up` pins each worker to its cores | 249 → 235 and 292 → 266 ms. Workers had waited up to 16 ms for a core. It costs time if another process occupies one of the cores |
| Moving the thread to its core at each task, then unpinning it | 292 → 274 ms. Not adopted |
| `SCHED_BATCH` for the workers' threads | 292 → 279 ms. Not adopted |

The same pass takes 28 to 50 ms on different virtual cores at one moment, and an exchange waits for
the slowest. Parsing an unseen formula is 5 to 7 ms of `holders`, about half of it in `formulaic`.
A looser limit on the local fits would save two of their five passes, but what remains in a rare level
has the same sign on every worker, which 800 workers would turn into a bias. It was not tried.

## 500 parameters

| Change | Gain |
|---|---|
| Cholesky in place of `eigh` if the Frobenius norm times the trace of the inverse proves the condition limit; the transform solves only for columns that differ | The coordinator's steps after the levels: 270 → 131 and 223 → 86 ms |
| glibc keeps freed memory (`node.py`) | Page faults per worker and fit 17,000 → 60 or fewer; command 887 → 736 and 790 → 739 ms |
| Results over 1 MiB are parsed by msgspec | 114 → 21 ms, less its import; from the result to the exit 267 → 227 ms |

At 4 million rows on 4 workers, the command takes 0.55 s against 0.17 s for 60 parameters: 3.3 times.
A round takes 1.7 times as long, so the ratio should fall with more rows. What remains is the workers'
local fits (105 ms, in LU solves and copies of matrices) and the 5.8 MB result. Later changes:

| Change | Gain |
|---|---|
| `dposv` in the local fits, and the last factor for the test of convergence | 3.4 → 1.8 ms per step, and a third fewer steps |
| `dpotrf` in place of `numpy.linalg.cholesky` | 5.0 → 1.8 ms, five times per fit |
| Zstandard level 1 for results over 2 MiB | 53 → 22 ms, and 9% smaller. For the manifest of 800 workers it would be 32% larger, hence the limit |
| `--json` does not parse a complete result | With the previous change, 247 → 137 ms from the result to the exit |

The ratio to 60 parameters is now 3.0 at 20 million rows (646 against 216 ms) and 2.5 at 100 million
(1,359 against 549 ms), in medians of 7 alternate commands on 8 cores. At 4 million it is about 4,
in separate, noisy runs. About 300 ms does not depend on the rows: the local fits, the
coordinator's decompositions and the result take about a third each.

## Worker memory

Peak resident MiB beyond `cache_bytes`: one worker with 50 million rows, two sets of three concurrent
fits, each set with a `where`.

| Version | 2 GiB cache, 1 core | 2 GiB, 4 cores | 152 MiB cache, 1 core | 152 MiB, 2 cores |
|---|---|---|---|---|
| glibc's defaults | | 1,197 | | |
| Freed memory kept | 412 | 1,433 | | 1,214 |
| ... in one arena | | 1,093 | | |
| ... and 256 MiB of encoded rows per process, not 128 per thread and job | | 953 | | 1,322 |
| ... and 128 MiB per process (chosen) | 432 | | 766 | 1,043 |

So keeping freed memory first made the peak worse, because each thread had an arena. The limit of
1 GiB holds on one core. With more cores it is marginal: every paused task keeps its batch in each
of its threads.

With a tenth of the data cached, one core streams at 39 to 50 ns per row and pass.

## Evaluation

`evaluate` takes 110 ns per row: 36 to add rows to 16 tables, 29 in binary searches for bands, and 11
in `take`. No single step would gain more than a third, so it was left.
