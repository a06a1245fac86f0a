# Where the time goes at full size

## The questions for real machines

One machine has shown that a core fits 400 million policy-months in about 1 s. It had 125 GiB of page cache, no replicas and
no other worker to wait for. Only separate machines can answer these questions:

1. Do the gains hold with 4 GiB, real disks, two replicas and the slowest of 100 workers?
2. Which phase of a night takes the time, and are the machines computing or waiting in it?

The smallest cluster that answers them has the main job's 40 billion rows on 100 one-core workers.

## The method

The cluster had 100 shared virtual machines with one AMD EPYC core and 4 GiB each, three four-core coordinators with etcd, TLS, and round
trips of 2 ms. The book had 40 billion policy-months in 40,800 monthly files of 70 columns, with two replicas. A night has 816 files, of which half are
new and half have late claims. [`benchmarks/machines`](../benchmarks/README.md#many-machines) writes the files, traces the nodes and prints the tables.

A phase's times are those at which the leader had the last reply of half, 90% and all of the workers, in seconds since the client began.
The shares are of all workers' time, from the end of the previous phase until that 90%. They come from each process's CPU clock and its machine's
counters. "Sending" is the machine's CPU time outside the worker, which is the kernel and the network's tunnel. "Stolen" is time for which the host ran another machine.

| Speed of a worker | Slowest | 10% | Median | Fastest |
|---|---|---|---|---|
| Matrix product, GFLOP/s | 19 | 31 | 41 | 50 |
| Memory, GB/s | 5.9 | 17 | 23 | 31 |
| zstd, GB/s of output | 0.20 | 0.47 | 0.59 | 0.88 |
| Disk, GB/s | 0.52 | 1.7 | 2.4 | 3.4 |

**The limit of a night is 0.5 s,** on the median machine with even shares. Each new file must be decompressed once, because a commit hashes whole
rows. That is 8.2 files or 250 MB of pages on each worker: 0.43 s. Their identities and one pass over them add 0.05 s, and the messages and two writes to etcd 0.02 s.
Reading them takes 0.07 s, and can overlap.

**The limit of a new formula is 0.2 s.** A worker has 57 million merged rows, and each needs at least 26 multiply-adds, so a round takes 0.073 s. The method has two
rounds and a sample, and three exchanges.

## The first table

This is commit 2ad26347. **A night took 10.1, 10.4 and 10.2 s, which is 20 times the limit.** The table is of the second.

| Phase | Sent | 50% | 90% | Last | Computing | Sending | Disk | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload of the delivery, and scan | 1.11 | 1.29 | 1.47 | 1.66 | 11% | 5% | 1% | 4% | 69% | 10% |
| Hashes of the new rows | 1.84 | 3.32 | 4.13 | 4.86 | 75% | 10% | 1% | 4% | 7% | 3% |
| Round, with stored sums | 1.85 | 5.13 | 8.33 | 8.93 | 16% | 4% | 0% | 3% | 9% | 68% |
| Statistics of the delivery | 8.98 | 9.14 | 9.32 | 9.79 | 43% | 3% | 0% | 4% | 12% | 39% |
| The result is saved and judged | | | | 10.44 | | | | | | |

- **Busy:** a typical worker computed for 2.9 s. The hashes took 1.25 s, and the round 1.45 s, because it read each segment with a restated file again.
- **The tail:** the round ended 3.8 s after half of the workers had. The last worker's host took 2.9 of its 7.1 s. Of the next six, one lost 2.2 s in that way, and five
  needed 4.4 to 5.2 core-seconds instead of 2.7 for about as many rows. Hedges began only at 7.5 s, and the last ones came from false alarms.
- **Waiting for the leader:** 2.0 s. The client uploaded the delivery's 100 parts one after another, and the result took 0.65 s.

**A new formula took 4.4 s, which is 22 times the limit,** as the median of five from 3.6 to 7.9 s.

| Phase | Sent | 50% | 90% | Last | Computing | Sending | Disk | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|---|
| Sample and summary | 0.19 | 0.34 | 0.45 | 0.84 | 27% | 7% | 0% | 8% | 35% | 23% |
| First round | 0.87 | 1.36 | 1.47 | 1.94 | 70% | 3% | 0% | 3% | 5% | 18% |
| Second round | 1.96 | 2.76 | 3.07 | 3.58 | 61% | 5% | 0% | 5% | 4% | 25% |
| The result is saved and returned | | | | 4.43 | | | | | | |

A typical worker computed for 1.2 s, against 0.9 on the single machine. The last worker of each phase had lost 0.24 to 0.41 s to its host.

## The hard case: rows that move to a replica without a segment

The first fit after the commit took 34 s, the next three 20 to 34 s, and the first fit after the third night 70 s. Half of the workers had finished a round after 0.5 s,
and the last after 11 s. No test on one machine had shown this.

The leader let a late worker *release* its last files to an idle replica, and assumed that the replica needs 80 ns for a row that it must decode. Here a packed row takes
1.1 ns, and an unpacked one 130 to 250. The estimate of the late worker's remaining time was as wrong, because it averaged packed and unpacked rows. So each release
made its recipient the next late worker. The job's later exchanges kept the moves, and one exchange had 543 tasks for 100 workers.
Releases also cut a series between its months, which saves its owner nothing.

The first late worker came from the commit. It had been silent for a moment, so its replicas had packed 94 million of its rows. The plan still gave it those rows.

| Option | Outcome |
|---|---|
| Raise the assumed time for a row | Not built. No constant fits both 1 ns and 200 |
| Workers report which files they have packed | Not built. It adds a protocol, and still omits whether a segment is in memory, and how fast the machine is now |
| No releases of packed rows | Not built. The slowest machine would set every round's time |
| **The replica computes first, and the owner releases the rows only once that reply is there** | Chosen. It needs no estimate of the replica's time, and a slow replica delays nothing |

Such an *offer* is a whole series, and changes no later exchange. Rows that a replica has hashed in a commit now stay with it.

## The second table

This is commit 70af35fc, with offers, [private segments](segment-lifecycle.md), [a cheaper night](night-cost.md) and [less time in the leader](coordination-time.md). They ran only together
here. The book had grown by four nights to 41.6 billion rows, and each night's new files do not merge. So a worker had about 25% more merged rows than at the first commit.

| Seconds | First build, 40 billion rows | This build, 41.6 billion | 0.5.0, 41.2 billion |
|---|---|---|---|
| First commit | 170 | 182 | 190 |
| First fit | 34 | 11.3 | 146 |
| The next three fits | 34, 20, 21 | 4.1, 5.7, 4.4 | 116, 89 |
| A new formula after idle time | 4.4 (7.9) | 4.8 (6.1), of nine | 111 and 83, after a restart |

**Offers removed the cascade, but the loaded fit is no faster: 4.8 s, or about 20 times the limit.** The leader's part fell from 1.0 to 0.5 s, of which 0.1 s is the
client's decoding that the benchmark no longer times. The tails grew.

| Phase | Sent | 50% | 90% | Last | Computing | Sending | Disk | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|---|
| Sample and summary | 0.06 | 0.21 | 0.28 | 0.46 | 65% | 4% | 0% | 3% | 1% | 27% |
| First round | 0.47 | 1.04 | 1.29 | 2.28 | 63% | 5% | 0% | 4% | 2% | 27% |
| Second round | 2.29 | 3.12 | 3.54 | 4.41 | 66% | 5% | 0% | 4% | 1% | 24% |
| The result is saved and returned | | | | 4.83 | | | | | | |

A typical worker computed for 1.4 s, and the tails were 2.0 s. The last worker of the first round lost 1.0 s to its host. That of the second needed 1.8 core-seconds instead of 0.74,
and still answered for 405 million rows. So offers took few or none of their rows, and why is not known. The first build's tails were half as long, so offers may have lost a gain of the earlier releases.

## Memory

Private segments cannot be reclaimed, as mapped ones could. The first build lost no worker, and the next two did.

| Build | Workers that the kernel killed | Peak of the others, GB | Cause |
|---|---|---|---|
| 70b6f58c | 12 | 2.9 to 3.8 | A build's memory was not counted against the cache |
| 70af35fc | 7 | 2.8 to 3.7 | Probably reference cycles. On the next build, a probe's collection freed over 200 MB in 89 of 240 trials, each during a build |
| 4dbee84d, which collects before each builder | None, in one night and a fit after a restart | 2.6 to 3.4 | |

The last run had no first commit, so it is the weakest of the three tests. A build still takes its memory beside a cache that is full of segments.

In the run of 70b6f58c, a tenth of the workers also packed all rows again in the first fit, which took 96 s. The commit had cut a series, so the two files that a worker
compared were a year apart, and the renewal between them made four predictors seem to change in every month. With a dead worker and no replicas' segments, fits took 11 to 15 s.

## The third table: segments that exceed the cache

After eight nights, at 43.2 billion rows, a worker's own segments were about 2.2 GB by their growth, and its cache 2.1 GB. This is commit 4dbee84d, 40 s after a restart of all nodes.
**The night took 14.1 s, and three fits 40, 37 and 26 s.** The first fits of 50 models had not ended after 150 s. An unrelated job was delayed during the night, and had the workers scan every second.

| Phase of the night | Sent | 50% | 90% | Last | Computing | Sending | Disk | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|---|
| Hashes of the new rows | 1.81 | 3.44 | 4.33 | 5.10 | 62% | 8% | 1% | 3% | 0% | 27% |
| Round, with stored sums | 1.85 | 7.26 | 9.05 | 10.95 | 41% | 7% | 1% | 3% | 11% | 38% |
| Statistics of the delivery's parts | 11.00 | 11.40 | 11.70 | 12.08 | 54% | 5% | 0% | 3% | 2% | 35% |
| Statistics of the delivery | 12.10 | 12.58 | 12.94 | 13.17 | 54% | 5% | 0% | 4% | 2% | 35% |
| The result is saved and judged | | | | 14.08 | | | | | | |

A typical worker had 2.7 tasks in that round, with 477 million rows instead of its own 432, and 4 tasks in a fit's first exchange. So the leader repeated or moved many tasks, and
replicas read 0.3 to 1 GB for them. The restart and the full cache were not separated. 0.5.0's one night took 15.6 s, at 41.6 billion rows and without a restart.

**No night of the later builds was timed within the cache.** The kills of 70af35fc stopped that run, and it had no further nights. Fits while a worker fails were not timed on purpose either.

All 49 saved results passed `verify`. Those with equal rows and response differed by at most 0.0005 standard errors, which includes 0.5.0's. None was recomputed from the files.

## The fourth table

This is commit 186c2a08 on 100 new machines, with [hedges instead of offers](hedges.md) and [the changes to a worker's memory](segment-memory.md). That entry also shows that
the cache did not cause the third table's times. 0.5.0 did not run again.

| Seconds | The first commit | The first fit | A new formula | A night | 50 models: first fits; night |
|---|---|---|---|---|---|
| Median (worst) | 168 | 7.3 | 2.5 (3.1), of seven | 6.7 (6.7), of three | 88; 57 |

| Phase of a new formula | Sent | 50% | 90% | Last | Computing | Sending | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|
| Sample and summary | 0.13 | 0.26 | 0.30 | 0.40 | 52% | 13% | 2% | 16% | 17% |
| First round | 0.41 | 1.01 | 1.13 | 1.25 | 76% | 3% | 1% | 3% | 18% |
| Second round | 1.26 | 2.04 | 2.21 | 2.39 | 77% | 3% | 1% | 1% | 18% |
| The result is saved and returned | | | | 2.53 | | | | | |

The tails fell from 2.0 s to 0.7. These hosts also stole less time, so not all of that gain is the hedges'. No worker was killed, and the largest peak was 3.3 GiB.

| Phase of a night | Sent | 50% | 90% | Last | Computing | Sending | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|---|
| Upload of the delivery, and scan | 0.16 | 0.37 | 0.54 | 0.71 | 34% | 6% | 1% | 29% | 28% |
| Hashes of the new rows | 0.86 | 2.89 | 3.36 | 4.19 | 74% | 7% | 2% | 5% | 12% |
| Round, with stored sums | 0.90 | 3.24 | 4.30 | 5.21 | 17% | 2% | 1% | 5% | 74% |
| Two exchanges for the delivery's statistics | 5.25 | 5.90 | 6.05 | 6.26 | 52% | 6% | 3% | 10% | 30% |
| The result is saved and judged | | | | 6.70 | | | | | |

**An upgrade of that cluster to commit 633d2996 went badly.** A job was planned while half of the workers still compiled, and the others received their rows for good. Those workers
exceeded their disk quotas, and fits took 9 to 44 s. The kernel also killed workers whose failed builds had leaked. [Both are fixed](segment-memory.md#a-full-quota-on-100-machines), after this cluster had ended.

The script then fitted a snapshot whose files a night had already replaced, and waited for them. That lost the time for fits while a worker fails, which ran
only [on 496 machines](eight-hundred-machines.md). The comparison of this run's results exceeded its timeout, so they have only their own certificates.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The rounds run at a quarter to a third of the roofline | 1.25 of a typical worker's 1.35 core-seconds, against a limit of 0.2 |
| A night's hashes decode all 70 columns | 1.7 core-seconds, against a limit of 0.5 for the whole night |
| The first commit has five exchanges, and each waits for its slowest worker | Workers computed for 56% of its 168 s |

[The night of 0.7.0](night-on-100-machines.md) has the later tables.
