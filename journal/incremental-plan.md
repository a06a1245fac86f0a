# A plan that changes by its difference

## Problem

In 0.3.0 the core visited every committed file several times in a night: it rebuilt each worker's set
of blocks, compared two snapshots' key sets, rebuilt every part and the unassigned rows, packed each task
against the worker's file list, and looked up every file in the snapshot. `create_snapshot` and
`prepare_plan` took 0.27 s at 40,000 files, and blocked the event loop for 14 to 17 s at 1.5 million.

A night has 800 new blocks and 1,600 new copies, and four messages for each of 800 workers. At about
10 µs a block and 20 µs a message, the core's floor in Python is 0.1 s at any size.

## Design

| State | Form | Cost of a night |
|---|---|---|
| Holders | A dictionary from a hash of the id to a shared tuple of names | The files that `compare_files` returns |
| A worker's rows (`Part`) | 256 buckets of JSON text, shared between versions, and a sorted array of range hashes | One bucket, and a copy of the array |
| The assignment | A queue of blocks to assign again: the snapshots' difference, a worker's changed files, or the part of a lost worker | Those blocks |
| Files outside the snapshot | A list for each worker, with the snapshot and inventory that it is for | The worker's changed files |
| A task's bits | In order of range hash, not of path | One `searchsorted` for each worker |

A queued block is evaluated against the present state, never against the state that queued it. So any
superset of the changed blocks gives a right plan, and the queue can be worked off in steps between which
anything changes. `WorkBudget` allows 4,096 blocks between two ticks, for a first plan, the checks for
uncommitted files, a subset of blocks and the rows of lost workers alike.

Two things still touch every file, in NumPy: the copy of each hash array and the packing, together about
20 ms a night at 1.5 million files.

Exactly-once does not rest on the incremental state alone. Each plan's rows must equal the snapshot's, and
the range hashes of a result's contributions must add up to the snapshot's digest.

## Options

| Option | Outcome |
|---|---|
| Integer slots, with holders and owners in NumPy arrays | Not built. A part outlives its plan, so a slot could not be reused, and one file on every worker would widen the holders' matrix to 800 columns |
| Parts as tuples of ranges, as before | Not kept: 96 bytes a range, and a copy of 1.5 million references each night |
| Tasks as differences from the worker's last task | Not built. Each new leader would send 68 MB of ranges, and workers would need more state |
| Bits in path order | Not kept. The position of a new path needs the worker's decoded files |
| Planning on a standby | Not built. Its owners would differ from the leader's, and so from the workers' caches and segments |
| Ranges of the new blocks in each task, not 8 bytes for each in every request | Chosen: 27.1 to 21.8 MB a night, and no second exchange above 2,048 new files |

## Measurements

The core alone with 800 workers and two replicas, driven by events in one process, as CPU seconds on a
machine with a load of 15 to 20. Single runs; repeated steps vary by 50%.

| Step | 40,000 files | 1.5 million | Longest event there |
|---|---|---|---|
| All inventories, once for each coordinator | 0.2 | 10.6 | 0.15 |
| First plan and file check, once for each leader | 1.4 | 35 | 0.23 |
| A night: two scans, the plan and one exchange | 0.16 | 0.19 | 0.13 |
| A loaded fit with three exchanges | 0.08 | 0.06 to 0.17 | 0.11 |
| A job during which one worker is lost | 0.06 | 0.06 to 0.10 | 0.04 |
| A job during which 200 are lost | 0.4 | 5.8 | 0.21 |
| Memory, MiB | 15 | 438 | |

| Change, measured alone | Gain |
|---|---|
| A first plan skips the search for earlier assignments, and updates 32 parts in a step, not all 800; measured together with steps of half the size | 61 to 35 s |
| A part remembers the changes from its base, so that the result's assignment log compares no buckets | 0.13 s of a night's profile at 1.5 million files |
| Holders by hash, not by id | 495 to 438 MiB |
| A commit's exchange builds no block table, and does not try to balance below the mean | Each had 17% of the leader's time while it hashed a first commit |

End to end, five nights on SQLite took 0.96 to 1.07 s at 1.5 million files, and the five that ran at the same
time at 40,000 took 0.78 to 0.94: a ratio of 1.16. Runs at different times are not comparable on this
machine: the night at 40,000 files took 0.57 s in one run and 1.34 s in another. The leader's 0.9 s at that
load had no large item: 0.25 in the core, 0.05 each to decode messages and to run the program, and 0.04 each
to index the copies and to store the result.

## Wrong guesses

- Comparing 256 shared buckets was expected to take 15 µs a part. It took 160, because each comparison
  misses the processor's cache. The same holds for the first plan: it was estimated at 12 s, and takes 35.
- The first benchmark showed no stall above 0.05 s on the old code. Its probe used a worker's TLS settings,
  so a relay answered it.
- Rebalancing visited every range of every overloaded worker in every job, even if none could move. It now
  gives up after 64 in a row, and the next job starts at another bucket.

## What remains

- A job that arrives in a new leader's first half minute at 1.5 million files waits for the first plan.
  Vectorizing it for blocks whose owner is known would be the next step.
- An exchange stops looking for holders once 16,384 ranges are unreachable, so the reason of such a delay
  names only those. Rows that move during an exchange are Python objects, and each step visits those that
  have already moved: 0.2 s for the rows of 200 workers.
