# A commit's hashes as exchanges of the core

In 0.3.0 a commit asked for row samples through a scheduler of its own, with two messages of its own. It
knew only two states of a worker, so it had none of the core's reactions, and the simulation never ran it.

- A child process that was paused as it started held a commit for 120 s beside an idle replica.
- A worker that was silent for 4 s was never asked again, so `cluster up` with 800 workers on 8 cores was
  refused as `comparison_failed`. The scan before it gave up after the same 4 s.

## The job

| Option | Result |
|---|---|
| A job on the next snapshot, with `block_ids` | Builds and plans all committed files before any is read. Not built |
| One job for each request, whose snapshot has only the blocks to read | Chosen. It has no scan of its own, and its tasks list their ranges, since packing visits every file of a worker |
| Wait for every silent worker before the rules | A commit with replicas and a stated result would wait although it can succeed. Not built |
| Apply the rules, and after a refusal scan again and wait | Chosen. A worker that has been down for over 15 s causes no wait |

A job waits for a missing file to be restored, but a commit's client is waiting and holds the dataset's lock.
So a commit waits only for holders, for 60 s, and is refused as soon as a file has none. A task fails at its
first unreadable file, so the other tasks get up to 4 s to name more of them.

A new leader does not know which holder has saved a committed file's sample. 0.3.0 asked all of them at once,
which an exchange cannot, since it counts a row once. It now asks the first holder, then the second for what
remains, and so on. Listing the samples in the registration would slow every change of leader.

A reply was bounded by sending several requests to a worker. An exchange has one task for each, so the blocks
are divided among exchanges. At 40 billion rows, that takes at most 10 on one worker, and one on 800.

Hedging needs a finished task to compare with, so it does not help an exchange with one task. The paused child
is therefore fixed on the worker too: a starting child gets 120 s because it may be compiling, but only 10 s
while it is stopped.

## The pass

| Option | Result |
|---|---|
| A `BlockRequest`, with samples among the stored sums | Its entries of 4 million rows cannot share cores, an upgrade discards them, every task measures the directory, and idle replicas would hash all files again. Not built |
| A `ColumnRequest`, with the saved samples in front of the engine | Chosen. A free child takes the next group of rows, as before |
| The same, in steps whose ranges replicas can take | Slower than whole tasks in 6 of 7 runs, with medians of 2.14 s and 1.83 s for 50 million rows on 4 cores. Removed; a slow task is hedged whole |

`HashRequest.add_batch` takes a batch of one block, and samples travel in `Aggregate` beside the sums. One
request can therefore return both from one read. It must then read text in full where a model needs it.

## Cost

The machine had a load average of 10 to 45 on 32 cores, and runs alternated with 0.3.0. The first three rows
are from `benchmarks/commits.py` with 20 million rows.

| Seconds, three runs | 0.3.0 | Exchanges |
|---|---|---|
| A night's median, one worker on one core | 0.40, 0.41, 0.21 | 0.33, 0.33, 0.21 |
| One worker on 4 cores | 0.26, 0.28, 0.19 | 0.26, 0.26, 0.22 |
| 4 workers on 4 cores | 0.31, 0.33, 0.28 | 0.31, 0.32, 0.28 |
| 800 emulated workers, 40 billion rows: first commit | 8.7, 9.0, 7.3 | 9.6, 11.5, 7.3 |
| Their night's median | 1.10, 0.98, 1.35 | 1.15, 1.67, 1.03 |
| The leader's CPU time to collect 800 samples, without a network | 0.016, 0.012, 0.022 | 0.021, 0.021, 0.020 |
| The same for 40,000 | 0.32, 0.40, 0.32 | 0.52, 0.46, 0.44 |

A first commit of 50 million rows on 4 cores took a median of 1.98 s in 0.3.0 and 1.83 s now, in 7 runs that
ranged from 1.2 to 4.3 s. `cluster up` with 800 workers on 8 cores committed, and took 50 s in all.
