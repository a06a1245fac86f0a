# The run that was planned for 800 machines

## The questions

A cluster of 800 machines has not run since 0.3.0. One machine can emulate the leader's CPU time for 800 workers, but not these:

1. How long is the tail of 800 real workers? Each has only 50 million rows, so an exchange is mostly a wait for the slowest.
2. Does the leader's link limit a model with 500 parameters, or with 50,000 levels?
3. What do 20 clients see while 1% of the workers fail, and while a zone is cut off with the leader?
4. Does the cluster take 200 billion rows?

The [run on 100 machines](where-time-goes.md) left three questions, which 100 machines answer before this run, and which rehearse its scripts.
Does a worker with 400 million rows stay within 4 GiB from the first commit on? What do 50 models take? What does a failed worker cost a fit?

## The cluster

**No cluster of more than 500 machines could be had.** So the run had 496 workers with 81 million policy-months each, instead of 800 with 50 million.
Each had one core and 4 GiB. Three zones had a third of them each, and one eight-core coordinator with its etcd member. A file's replica was in another zone.
Every link used TLS, and round trips took 2 ms. The book had 47,616 files of 73 columns, and a night had 952, of which half were new and half had late claims.

The build was commit 89a8e4d3. The dataset required deliveries, and 0.5.0 committed scans. The [method](where-time-goes.md#the-method) is that of the run on 100 machines.

The plan was to keep both releases running, and to alternate them fit by fit. That failed: each takes half of a machine's memory for its cache, and the kernel
killed 43 workers of 0.5.0 in its first commit and fit. So the releases ran in blocks, and 0.5.0 had 42 to 44 billion rows, after the other's nights.

## The figures

| Seconds, as median (worst) | 0.5.0 | 0.6.0 | Runs | Target |
|---|---|---|---|---|
| The first commit | 59 | 94 | 1 | |
| The first fit | 33, with those kills | 4.2 | 1 | |
| A new formula | 6.4 (6.6) | 2.2 (2.4) | 5; 9 | Twice as fast: met. The goal of 1 s: missed |
| A night of one model | 4.2 and 5.6 | 4.0 (4.2) | 2; 3 | Twice as fast: **missed** |
| 50 models: their first fits; their night | | 61; 52 | 1 | |
| 500 parameters | | 11.0 (11.1) | 3 | |

Some workers of 0.5.0 stayed busy for two minutes after its fits, so its fits, which were 8 s apart, may have included idle work.

| 20 clients with new formulas | Fits | Fits per second | Median | 95% | Worst |
|---|---|---|---|---|---|
| No fault | 44 | 1.2 | 16 | 25 | 26 |
| Three workers are killed and two paused, 5 s apart | 61 | 1.1 | 18 | 21 | 24 |
| A zone is cut off with the leader for 55 s | 63 | 0.4 during the cut | 30 | 53 | 57 |

No fit failed, and none waited for the zone's return. The longest time without a result was 16 s. The goal of 2.5 s at the 95th percentile is far away even without a fault,
because 20 clients share 1.2 fits a second. The leader's process then used 0.9 cores, and the median worker 0.56.

All 294 results of 0.6.0 passed `verify`, and those of equal rows and models differed by at most 0.0006 standard errors. A recomputation of the fifth night's result from
its 42 billion rows took 98 s, and found a drift of 0.00002. The results of 0.5.0 were not compared. No worker of 0.6.0 was killed for memory, and the largest peak was 3.4 GiB.

## Where the time goes

The limits are those of [100 machines](where-time-goes.md#the-method) with a fifth of the rows on each worker: about 0.06 s for a new formula, and 0.12 s for a night.

| Phase of a new formula | Sent | 50% | 90% | Last | Computing | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|
| Scan | 0.13 | 0.38 | 0.40 | 0.46 | 17% | 1% | 52% | 29% |
| Sample, summary and exact score | 0.35 | 0.64 | 0.85 | 1.16 | 45% | 2% | 2% | 51% |
| Round | 1.18 | 1.39 | 1.48 | 1.81 | 54% | 2% | 14% | 29% |
| The result is saved and returned | | | | 2.17 | | | | |

A typical worker computed for 0.39 s. The two tails took 0.94 s, and the leader 0.71 s before the first task and after the last reply. The round's last worker lost 0.36 s to its host.

| Phase of a night | Sent | 50% | 90% | Last | Computing | Stolen | Waiting for its task | Waiting for other workers |
|---|---|---|---|---|---|---|---|---|
| Upload of the delivery, and scan | 0.10 | 0.25 | 0.35 | 0.39 | 13% | 2% | 32% | 51% |
| Hashes of the new rows | 0.64 | 1.03 | 1.36 | 2.13 | 43% | 2% | 25% | 29% |
| Round, with stored sums and the delivery's statistics | 0.84 | 1.17 | 1.70 | 2.17 | 38% | 1% | 7% | 52% |
| The commit and the result are checked and saved | | | | 3.95 | | | | |

**The leader takes 1.8 s after the last reply,** which is the largest part. In a profile of another night, the search for repeated rows took 0.5 s of it, and the compact manifest 0.2 s.
That profile also gave the bounds of the delivery's parts 0.7 s. One call of them takes 2 ms alone, so they probably waited for the interpreter's lock; this was not traced.
The last worker of the hashes had twice the typical rows, and read 252 MB from its disk.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| One Python process leads all jobs | 0.7 s of a fit, and over 2 s of a night. It limits 20 clients, and a night of 50 models takes 13 times that of one |
| Every exchange waits for the slowest of 496 workers | The last reply comes 0.4 to 1.1 s after the median one |
| A commit hashes all columns, and packs the rows | The first commit takes 1.6 times that of 0.5.0 |
| With 500 parameters, each of three exchanges takes 3 s | Not traced, so the question about the leader's link is open |

## The territory model failed

The fit with 40,000 postcodes and 10,000 vehicle models failed after 2 minutes: each worker tried to allocate a border of 4.5 GiB. Emulated workers had not shown this, and neither had one real worker.

The border has a column for each heavy cell, and its size implies 10 million of them. Each worker searched every 20th row. A policy has the same position in each monthly file,
so that sample had all 24 months of a twentieth of the policies, and about four policies in a postcode. Each of those looked like a fleet. The workers' policies differ, so their cells added up.

| Option | Outcome |
|---|---|
| Start each batch's sample at a random row | Chosen. In a test of one worker, 3,802 cells fell to under 10. It does nothing for a worker that is small enough to search all rows |
| If the cells are too many, search again with the pooled row counts of the levels | Chosen too. It bounds the border, and costs an exchange only then. It can miss a fleet that is spread over all workers, which costs rounds but not the proof |
| Add up each candidate's weight over the workers | Not built. It is exact, but replies merge only by position or as sets |

With both changes, at commit cdd6f19e, **the fit completed in 317 s** on 43.6 billion rows, with five rounds. Each of the two rounds with a border took 65 s, the others 24 to 26 s, and
each of two products 31 s. So the workers' passes take more of the time than the leader's link, because they read columns and not segments. The workers wrote other files
meanwhile, at the idle priority. The result was not recomputed.

The leader still merges the first search's cells, so hundreds of workers with a few million monthly rows each could take much of its memory. That was not measured.

## 200 billion rows

The same workers then had 403 million policy-months each, in 202,368 files of 20 columns, at commit cdd6f19e.

| Case | Seconds |
|---|---|
| The first commit | About 340, by the leader's log. The script's client had ended at its timeout of 330 |
| The first fit | 11.4 |
| A new formula, in five runs while the replicas were packed; in five afterwards | 7.4 (9.3); 7.8 (7.9) |

The two exchanges took about 2 s each. The other 3 s were outside them, against 0.5 s with a quarter of the files, and were not traced. No worker was killed, and the
largest peak was 2.5 GiB. The 11 results passed `verify`, and differed by at most 0.0001 standard errors. None was recomputed, and no night ran.
