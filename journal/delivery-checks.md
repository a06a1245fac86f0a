# Checking the commit of deliveries

An independent tester (a model), which had not written the commit, checked its promise: the snapshot of delivery N has exactly
the producer's rows at N, and a finished delivery commits.

## Generated histories

`python -m tests.simulation.delivery_histories 10000` ran once, at commit 8dd68ba2, in 107 minutes of CPU time. Inventories still
had file times then. Each history ran twice: without times, and with random ones and a new leader for every other request.
The outcomes of both runs had to be equal in every field.

| | Delivery files | Serial scans with `--remove` and `--expect-rows` |
|---|---|---|
| Histories of six deliveries; with worker-local paths | 10,000; 2,934 | 10,000; 2,934 |
| Requests | 100,053 | 180,800 |
| Committed; of the accepted ones, backlogs | 32,168; 12,654 | 60,000 |
| Refused | 21,667, each with the code that the model predicts | 25,299 |
| Lagging, old and silent disks | 66,748; 33,102; 33,106 | 119,906; 60,151; 60,055 |
| Wrong snapshots, refusals of a finished delivery, or unequal outcomes | 0 | 0 |

The scans leave out two cases, in which the statement itself is ambiguous:

- A new block that arrives only as pieces gets a piece's path, so a later `--remove` of the original path misses it. With
  worker-local paths, an early version of the generator then got a wrong snapshot of the right row count. Such a `--remove` is now refused.
- A rollback needs `--reinstate GLOB`, which matches every removed version of a path. This was reasoned, and not run.

## The history checker

Half of its deliveries are now delivery files. For those, a refusal is a violation unless a fault has hit every holder of an added
block, whatever the other disks have. Runs commit most nights of the nightly dataset, and two new checks cover their results.

| Run, with three coordinators | Snapshots | Checked fits | Violations |
|---|---|---|---|
| Seed 11, an identifier, nightly | 17 and 12 | 425 | None |
| Seed 12, common values, nightly, short pauses | 77 and 24 | 894 | 13 false refusals, and 2 errors of the checker |
| Seed 13, a key, an upgrade from 0.5.0 | 35 | 465 | 2 false refusals |
| Seed 12 with power losses in cache files, after the fixes | 90 and 24 | 690 | None |

It found two defects, and both are fixed:

- A job that waited for a removed block, beside an empty partition directory, ended the coordinator: the check read a block's
  modification time, which had been deleted.
- If a commit ended between a submission's check and its acceptance, the job was refused for a file that its own snapshot had.

Three expectations changed with the contract:

- A scan with `--remove` is refused after another commit has taken its correction, since the glob then matches the new file.
- For a time, the list of hashes that precedes an append was not replayed without its parent, as a valid removal of a lost file.
  That hid a loss of rows, so [the rule and the replay are back](changed-tests-0.6.0.md).
- A removed block on a disk never refuses a job, so the checker no longer excuses that refusal.

## An independent check of runs under faults

An independent tester (a model) listed the manual's promises about deliveries, runs, holds and history, and wrote its own load
and checker, with dense fits of the producer's rows as the oracle. It used three coordinators and 16 kinds of fault.

| Commits | Runs | Requests | Faults | Fits compared | Largest drift, SE | Finds |
|---|---|---|---|---|---|---|
| 6cf4fb75 to ef536bb5 | 12 | 46,513 | 672 | 5,684 | 0.0049 | Three, all fixed |
| a96eb2ee, 24020163 | 3 | 16,138 | 221 | 2,101 | 0.0056 | None |
| 24020163, with `tests.history` | 1 | 15,017 | 74 | 595 | 0.0024 | None |

The finds were a second publication of a night that had left the history, a traceback when a client left within a request's
body, and holds of ordinary nights after one accepted anomaly.

The later runs first had six reports, which a second tester (a model) traced to the checker. It had assumed that a model's history is
contiguous, and had not allowed for an outage of all coordinators or for an acceptance of a job that a concurrent call had replaced. The
corrected checker read the same records again, and detects each of 16 corruptions of one. It does not cover Delta tables, scans,
restores, zones, roles or TLS.
