# What a night costs a worker

## Problem

A night of 2% cost a worker with 400 million policy-months 4.3 core-seconds with one model, and 24 with 50. Its
[limit](where-time-goes.md#the-method) is 0.5. Half of such a night's files are new, and half restate an earlier month with late claims.

Figures are the worker's core-seconds in `benchmarks/dense_workers.py`, on one core of a shared AMD EPYC virtual machine. Those of single changes
are from runs under a sampling profiler whose fits were not checked, and repeat to about 20%.

## Late claims

A restated file has the same merged rows as before, so only its segment's table of claims changes. The refit used to run before that table was replaced. It
summed each such segment again without the restated files, decoded those, and lost the segment's statistics and sample.

| Change | Effect |
|---|---|
| The commit enters late claims into their segments, from the columns that it has decoded to hash them | The round reads no merged row of an old segment. It takes 0.13 to 0.45, against 1.45 on [real machines](where-time-goes.md#the-first-table) before |
| Whatever depends only on the merged rows outlives a new table of claims | The next new formula costs as much as a loaded one, apart from the night's rows |
| A round that starts beside its commit waits for it. On a holder that did not hash the files, it enters the claims itself | The gain no longer depends on which of them starts first |
| Each segment is rewritten once, by its own core | Several cores repeated the rewrite |

One case remains. If a replica hashes a restated file and then keeps it, the owner sums that file's segment again without it.

## New pages

With 50 million policy-months on a worker, a night's file of 694,000 rows and 70 columns took 165 to 210 ms, against 52 ms in a loop that decodes and hashes the same file.
I first blamed Python's cost for each column. But the time was inside the compiled page loop, even for columns of a few kilobytes. After each build the pool had returned its
free pages, and the virtual machine's host had taken them back. A decoded file fills 70 MB, so their first touch cost about 2 ms for each megabyte.

| Change | Hashes and late claims of one new and one restated file, ms |
|---|---|
| Before | 330, 418 |
| The pool keeps up to 256 MiB of the cache's free capacity | 236, 237 |
| A night's cached columns always replace those of packed rows, so that later nights need no new pages either | 184, 228; 220, 245 in another run |

Each figure is one night. The second change is within their noise, since the first commit had left enough pages for a few nights. A worker whose cache is full, or that has just started, still touches new pages.

A file now takes about 80 ms in a worker, and a new table of claims 65 ms for each segment. In a loop the file takes 65 ms:

| Part | ms |
|---|---|
| The page loop, mostly zstd | 26 |
| Reading and verifying the bytes | 4 |
| Python and NumPy for 70 columns, of which no function has 3 ms | 21 |
| The row hashes | 10 |
| The digests and the rows with claims | 4 |

One compiled call for each mostly constant column would save at most 10 ms, and was not built. Nor was a reply that precedes the new table of claims, which would need a second task.
On 800 workers, a night's restated files must go to the owners of their segments. By the Poisson distribution, the busiest of those gets four or five.

## Many models

Each of 50 models sent tasks whose fixed costs exceeded their arithmetic. Now one timer samples the memory of all tasks, models share their choice of
segments and their plans, and a task that reads only claims has no steps. The event loop fell from 2.1 to 1.4 for a night, and the night from 23 or 24 to 18.4 or 19.4.

| A night of 50 models | Core-seconds |
|---|---|
| The frequency models' rounds, of which about 7 are the 25 passes that [renew their bases](many-models.md#why-not-three-times-one-models-night) | 9.5 |
| The statistics of the delivery | 3.1 to 3.6 |
| Hashing and packing | 1.7 to 2.1 |
| The severity models' rounds | 1.5 |
| The event loop | 1.4 |

## Result

Three runs of `dense_workers.py --cases night` alternated with the commit before these changes. All 18 fits were checked. The figures are median (worst).

| One model | Before | With idle work | After | With idle work |
|---|---|---|---|---|
| The first night | 2.4 (2.7) | 3.7 (4.0) | 1.7 (2.3) | 2.6 (3.3) |
| The second | 2.5 (2.6) | 4.0 (4.5) | 1.7 (1.7) | 2.7 (3.5) |

The nights of 50 models have no checked run after the changes. On a core that the coordinator shared, they took 20.6 and 21.5.

## What stands in the way

Of one model's night, the hashes take about 0.65 and the new tables of claims 0.3. A hashed row costs 85 ns:

| Part | Share |
|---|---|
| zstd | 33% |
| Compiled loops that decode and hash | 26% |
| Python, for 70 columns of each row group | 20% |
| NumPy | 9% |

| Option | Outcome |
|---|---|
| Find a mostly zero column's other rows once, while decoding it | Kept. It saves 6% of that pass |
| Other bindings of zstd | No faster |
| Skip the column chunks that a restated file shares with its predecessor | Not built. A row's hash covers all its columns, and late claims change 63% of the pages of the responses |
| One pass for the 25 frequency models | Not built. The models share the codes, but no exponential and no update, so I estimate at most twice the speed of those passes. That is a fifth of the night |
| A first round without the Hessian of most slots | Not built. Merged rows lie in tall cells, so whole cells would be drawn, and their variance is too high. It would save about 28% of a new formula |

So 50 models cannot cost three times one model: their 25 passes alone exceed that.
