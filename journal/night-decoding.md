# The worker's part of a night

## Problem

On [100 machines](where-time-goes.md#the-fourth-table), a night's hashes took 1.7 core-seconds of each worker, and the round waited behind them. The last worker had twice the typical rows.
The limit is 0.5 s, nearly all of it zstd.

A sampling profile of one worker with 400 million policy-months showed where a night's 2.2 core-seconds went. The night has four new and four restated files of 980,000 rows and 70 columns.

| Part | Before, ms | After the first two changes, ms |
|---|---|---|
| Pages of dictionary indices, of which 52 columns are claims | 290 | 100 |
| PLAIN pages, mostly zstd | 290 | 260 |
| Reading, verification, page headers and Python | 230 | 130 |
| Row hashes | 170 | 120 |
| New tables of claims | 420 | 80 |
| The round | 210 | 270 |
| The delivery's totals; of which the check of units | 150; 15 | 120; under 20 |
| Scan | 140 | 230 |

The machine was shared, with a load of 30 to 60 on 32 cores, and equal code varied by 30% or more between runs. That explains most of the last three rows. The round also reads a shared table of claims in several batches.
So the comparisons below ran the old and the new code at the same time on different cores, and give CPU time. The check of every file's units, which nobody had timed, costs under 1% of a night.

## What changed

| Change | Its own gain |
|---|---|
| A commit decodes a nearly constant column by its runs, as a `RareColumn`, and expands it only if something looks it up. A compiled loop selects a chunk's pages | Decoding a file in a loop: 77 to 63 ms. With Snappy pages: 74 to 54. A row group of DuckDB: 17.4 to 10.3. A batch also needs 52 MB less, which a worker often had to touch first |
| One compiled loop adds all columns' hashes, in tiles for the L1 cache. Small dictionaries share one lookup | A file: 20.7 to 16.3 ms with AVX2, and 17.9 to 13.1 with AVX-512. The hashes are those of 0.6.0 |
| A tile of fractions needs no conversion to integers, which AVX2 lacks | Four columns of a file: 8.8 to 6.7 ms with AVX2 |
| A segment with late claims gets a buffer with only those, and refers to slices of its former buffer. Idle work makes the copy | 420 to 50 or 80 ms before the reply. The copy still takes 470 to 840 ms of idle time |
| The round sums a segment's claims in one pass without a Hessian, instead of twice with it | Not measured alone. The two passes took 70 to 170 ms |
| A worker hashes the new files of its own series as soon as it has answered a commit's scan | None on one worker. On 100 machines a typical worker was idle for 0.5 s there, which is about the time of its four restated files. There, it used a median of 0.46 and 0.52 core-seconds before the task arrived |
| A restated file goes to the owner of its month, and new files are balanced around those by cost and speed | See below |

**The plan.** I ran the planner on the nights of the 100 machines, with equal speeds and then with speeds that vary by 20%. A file costs 1, or 0.8 if it is restated, divided by its worker's speed. The mean is 7.3.

| Two nights each | The highest cost | Restated files at a holder without their segment, of 408 |
|---|---|---|
| Equal speeds, before | 9.4, 10.0 | 0, 1 |
| Equal speeds, after | 8.6, 9.4 | 0, 0 |
| Unequal speeds, before | 10.9, 12.0 | 29, 42 |
| Unequal speeds, after | 9.2, 10.3 | 0, 0 |

Rebalancing moves parts of a series, and both of its holders then counted as its owners. Each misplaced file made the real owner sum a whole segment again.
My first version kept the rule that an overloaded owner gives up a file, and misplaced 53 and 55. A restated file adds no load, so that rule now applies only to new months.

**The early task** uses the previous commit's request. Its samples serve the real request only if the settings are compatible, and a file with a column that the previous commit did not type is left out.
A restart forgets the request, so a task that ends the process is not repeated, and the first night after a restart has no early task. Its first version deadlocked: it waited for the commit's task
before it entered a keyed dataset's late claims, and that task waited for it. The test of a task that arrives at once found this.

It also ran for a delivery that restated 80% of a small book. That delivery's own task would have packed the files that match no segment, but it found their samples saved. So they were decoded and packed
again, for 4 to 10 idle core-seconds instead of 0.3, with a peak of 2.2 GiB instead of 1.4. An early task now has at most a fifth of the worker's packed rows.

**Erasure.** The former buffer still has the replaced file's claims. The record lists that file, so its removal schedules the copy like any other erasure. If the copy fails, the segment is removed.

## Result

Three pairs of runs, of two nights each, with 400 million rows on one core. The first pair lacked the single pass over claims. These runs were compared with each other, and not with the oracle.

| Core-seconds | 0.6.0 | Now |
|---|---|---|
| Two nights | 4.8, 5.2, 6.5 | 3.7, 3.7, 4.2 |
| The same with their idle work | 7.9, 9.2, 10.9 | 7.9, 7.5, 8.8 |
| The first commit | 77, 89, 88 | 64, 75, 77 |
| A new formula, the mean of 18 | 1.62 | 1.63 |
| Peak memory, GiB | 2.53, 2.53, 2.54 | 2.52, 2.51, 2.47 |

These include that release's other changes, such as a faster total of the delivery's means.

Another book had 20 million rows in uneven files from DuckDB, and a worker with two cores. `dense_workers.py --against` alternated three times, and checked all 24 fits. These are medians.

| Core-seconds, and with idle work | 0.6.0 | Now |
|---|---|---|
| The first commit | 8.7 | 7.3 |
| The first night | 1.18; 2.2 | 1.09; 2.2 |
| The second night | 1.45; 2.2 | 1.16; 1.9 |
| 80% of the files restated, from one unchecked pair after the limit of the early task | 9.8; 10.1 | 7.9; 8.4 |

## On 100 machines

Two nights of commit 53fb7067 took 4.7 and 4.8 s. A median worker needed 0.2 core-seconds for its scan, 1.1 to 1.3 for its eight files, of which 0.5 preceded the task, and 0.4 for the round. So a file costs twice as much there as here.

The last worker was the same in both nights, and had nine files. Its host was slow, and stole 0.5 to 0.7 s. Its speed from the fits did not show that, but its scan did: it ended at 0.6 and 0.7 s, against a median of 0.3.
So a worker now reports its scan's duration, and a night's plan lowers the speed of each worker that has needed more than the median time for a new row.

I replayed both nights through the planner, with each worker's traced time for a file. The last reply moved from 4.15 to 3.8 s, and from 3.7 to 3.3. That is an estimate. The slow worker keeps its restated files, which bound the gain.

## What I did not build

| Option | Why not |
|---|---|
| Choose the sampled rows by a few columns, and hash the others only there | The digest that finds exact copies covers every row and column. The round decodes all predictors anyway, so only the identifier's 13 ms could be saved |
| Skip the chunks that a restated file shares with its predecessor | A changed row needs all its columns for its hash. Late claims touch 63% of the pages, and the delivery's totals read the whole file |
| Other bindings of zstd: Arrow's, cramjam's and the C extension of `zstandard` | Measured on a file's pages: from 20% faster to 70% slower, depending on the column, and equal for floats, which take most of the time |
| One file for each chunk of a table of claims, with links to the unchanged ones | A chunk has about 13 ms of fixed cost for its 70 columns, by my estimate, and the worker with 11 restated files would rewrite half of them |
| One compiled call for all chunks of a row group | A column of claims now takes 80 µs, so at most 3 ms of a file remain to be gained |

## What stands in the way

In a loop, a file takes about 54 ms to decode and 12 to hash. Of those, zstd takes 25 to 29 and the verified read 4. So the hashes are still about twice their limit.
The scan reads each file once more, for 5 to 9 ms, and a worker scans its replicas too. The first night after a commit touches 240 MB of new pages for the columns that the round reads.

A restated file can only go to its owner, so the busiest of 100 workers has 9 to 12 of them.
