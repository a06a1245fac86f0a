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

## 500 parameters

| Change | Gain |
|---|---|
| Cholesky in place of `eigh` if the Frobenius norm times the trace of the inverse proves the condition limit; the transform solves only for columns that differ | The coordinator's steps after the levels: 270 → 131 and 223 → 86 ms |
| glibc keeps freed memory (`node.py`) | Page faults per worker and fit 17,000 → 60 or fewer; command 887 → 736 and 790 → 739 ms |
| Results over 1 MiB are parsed by msgspec | 114 → 21 ms, less its import; from the result to the exit 267 → 227 ms |

At 4 million rows on 4 workers, the command takes 0.55 s against 0.17 s for 60 parameters: 3.3 times.
A round takes 1.7 times as long, so the ratio should fall with more rows. What remains is the workers'
local fits (105 ms, in LU solves and copies of matrices) and the 5.8 MB result. Not adopted: `dposv` in
the local fits (1.5 against 3.7 ms per step), and Zstandard level 1 for results (23 against 54 ms, and
8% smaller for this one), which needs the store's capacity to be measured again.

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
