# The night of 0.7.0 on 100 machines

## The questions for real machines

One machine shows a worker's core-seconds, and the leader's time with emulated workers. It cannot hold 40 billion rows, and its processes share one page cache and
have no slow neighbours. Only separate machines can answer these questions:

1. How much faster than in 0.6.0 is a night of one model, and of 50, when it waits for the slowest of 100 workers with 4 GiB each?
2. What does a worker that is down or paused add, when its replicas must take over 400 million rows beside their own?
3. Have a new formula, the first commit, a worker's peak memory or its idle work become worse?

The smallest cluster that answers them has the main job's 40 billion rows on 100 one-core workers, as in [the last measurement](where-time-goes.md#the-method).

## The method

The machines, the book and the columns of the tables are those of that measurement. These cores had AVX2, but no AVX-512. Each release had its own store, state directories and links to the
same files, a column cache of 2.1 GB and a disk cache of 4 GB. Both ran the same nights, in three alternating blocks with a restart before each. Each night added 1% to the rows.

The first block of the new code was commit 53fb7067, and the other two were a0a3379d. Later commits changed the leader's queue, its merging of replies and some faults' handling, and did not run here.

| Speed of a worker | Slowest | 10% | Median | Fastest |
|---|---|---|---|---|
| Matrix product, GFLOP/s | 23 | 30 | 38 | 45 |
| Memory, GB/s | 5.7 | 12 | 16 | 20 |
| zstd, GB/s of output | 0.29 | 0.45 | 0.56 | 0.74 |
| Disk, GB/s | 1.0 | 1.7 | 2.2 | 2.9 |

**The limit of a night is still 0.5 s,** by the same count: 250 MB of pages take the median worker 0.45 s.

## The figures

**A night of one model is 1.7 to 2.4 times as fast with commit a0a3379d, and 1.8 times in the median. The required 2.2 is missed.** Its best night took 7 times the limit.

| Night | Billion rows | Case | 0.6.0, s | New, s | Ratio | A worker's core-seconds: 0.6.0; new | With idle work |
|---|---|---|---|---|---|---|---|
| 1 | 40.4 | One model | 6.4 | 4.7 | 1.4 | 2.8; 2.2 | 6.3; 5.8 |
| 2 | 40.8 | | 6.3 | 4.8 | 1.3 | 2.8; 2.0 | 6.3; 5.6 |
| 3 | 41.2 | A worker was killed 20 s before | 6.8 | 4.0 | 1.7 | 2.9; 2.0 | 6.8; 5.9 |
| 4 | 41.6 | A worker was paused just before | 6.2 | 4.0 | 1.6 | 2.7; 3.0 | 8.0; 6.6 |
| 5 | 42.0 | One model. The new code had just been upgraded | 6.7 | 7.9 | 0.8 | 3.2; 3.2 | 6.9; 9.1 |
| 6 | 42.4 | One model | 6.6 | **3.7** | **1.8** | 3.1; 1.9 | 7.1; 6.6 |
| 7 | 42.8 | 50 models | 75 | 49 | 1.5 | 41; 31 | 66; 59 |
| 8 | 43.2 | | 90 | 55 | 1.6 | 63; 36 | 73; 44 |
| 9 | 43.6 | One model | 10.3 | **6.0** | **1.7** | 3.7; 2.8 | 13.1; 13.0 |
| 10 | 44.0 | | 10.6 | **4.4** | **2.4** | 3.9; 2.5 | |
| 11 | 44.4 | One model among 20 clients | 25 | **Failed** | | 17 | |

Idle work is counted until the next case, for at most 60 s, so the intervals differ between the releases. The two nights of 50 models were in one block of each release.

An upgrade discards all segments and stored sums. The first fit after it took 162 s, and night 5 spent 2.8 s in an exchange that found its basis unprepared.

| Other cases | 0.6.0 | New |
|---|---|---|
| The first commit, s | 170 | 141 |
| The first fit, s | 6.5 | 7.8 |
| Four new formulas at 40 billion rows: median (worst) s; a worker's core-seconds | 3.26 (3.38); 1.59 | 3.31 (3.45); 1.63 |
| Two at 41.6 billion rows; two at 43.2 billion, s | 5.4, 4.1; 6.9, 4.8 | 5.1, 4.0; 5.7, 4.4 |
| The first fits of 50 models, s | 154 | 144 |
| The leader's CPU seconds: night 6; night 8 | 2.5; 47 | 1.3; 24 |
| The largest peak memory of a worker in nights 1 to 8, GiB | 3.12 | 2.97 |

**In night 11, the kernel killed 76 of the new code's 100 workers for memory.** 0.6.0 lost none. [That bug](bugs/memory/many-fits-beyond-the-cache.md) is open, and the run ended there.
So each fault was timed only once, with commit 53fb7067. Neither night was slower than that block's nights without a fault. A pause during the night was [timed only on one machine](absent-workers.md), and took 1.7 times as long.

All 366 saved results passed `verify`. All but one had another of equal rows and model, nearly always from the other release, and they differed by at most 0.001 standard errors.

## Where the time goes

Both tables are of night 6.

| 0.6.0 | Sent | 50% | 90% | Last | Computing | Sending | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|
| Upload of the delivery, and scan | 0.09 | 0.30 | 0.37 | 0.57 | 42% | 4% | 1% | 24% | 27% |
| Hashes of the new rows | 0.72 | 2.70 | 3.36 | 3.96 | 78% | 6% | 2% | 5% | 8% |
| Round | 0.76 | 3.72 | 4.89 | 5.97 | 29% | 4% | 1% | 3% | 61% |
| The result is saved and judged | | | | 6.55 | | | | | |

| Commit a0a3379d | Sent | 50% | 90% | Last | Computing | Sending | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|
| Upload of the delivery, and scan | 0.10 | 0.19 | 0.25 | 0.26 | 52% | 2% | 1% | 41% | 4% |
| Hashes of the new rows | 0.39 | 1.45 | 1.86 | 2.22 | 83% | 7% | 3% | 1% | 7% |
| Round | 0.42 | 1.99 | 2.87 | 3.59 | 23% | 10% | 3% | 4% | 60% |
| The result is saved and judged | | | | 3.71 | | | | | |

The disks took at most 1%.

- **Busy:** a typical worker's hashes fell from 1.7 to 0.9 core-seconds, and its hashes and round together from 2.4 to 1.3.
- **The tail:** the round ended 1.6 s after the median worker. The last worker needed 2.8 core-seconds for as many rows, and lost only 0.1 s to its host. In nights 1 and 2, the last was the machine with the slowest zstd.
- **The leader** takes 0.12 s after the last reply, against 0.58. In the first block it still took 0.5 to 0.75 s, because each result [listed 24,502 files as read](night-coordination.md), although only 816 had changed.
- **The scan favours the new code by about 0.3 s.** In nights 6 and 10, its typical worker needed 0.01 core-seconds, against 0.15 in 0.6.0 and 0.18 in the first block. So it had hashed the files
  between their arrival and the submission. Why only that build did so was not traced.

| Night 8, with 50 models | Sent | 50% | 90% | Last |
|---|---|---|---|---|
| Scan | 0.08 | 0.16 | 0.20 | 0.80 |
| Hashes of the new rows | 0.97 | 2.45 | 3.38 | 5.14 |
| The rounds of 25 frequency models | 5.6 | 45.0 | 48.3 | 49.0 |
| The rounds of 25 severity models | 1.0 | 54.4 | 54.5 | 54.5 |

Workers computed for 66% of that night, and waited for a task for 25%. Of its 50 refits, 45 had one exchange.

## What stands in the way

| Obstacle | Measurement | Not tried |
|---|---|---|
| The median worker alone takes four times the limit | It answers at 2.0 s, after 1.9 core-seconds | Skipping the column chunks that a restated file shares with its predecessor |
| A restated file must go to the owner of its segment, however slow that is | The tail is 1.6 s. A hedge on a replica whose segments are on disk took over 1.2 s in night 2 | Moving series away from slow machines between nights |
| The segments outgrow the cache, since a night's new files do not merge | In night 8, a worker read 2.2 GB from its disk and computed for 36 core-seconds. One worker with 400 million rows [needs 10](refit-exchanges.md). A frequency model's round was no faster than in 0.6.0 | Keeping the sums of merged rows without their segment. That cause is inferred, not traced |
| Several fits thrash once the segments exceed the cache | Among 20 clients at 44 billion rows, a fit of 0.6.0 took 165 s in the median, against 5 to 7 s alone. The new code ran out of memory | One pass over a segment for all waiting jobs |

[The leader's figures with 496 emulated workers](leader-messages.md#final-results) and [the night that restates 80% of the files](refit-exchanges.md) were measured on one machine.
