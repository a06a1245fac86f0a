# The leader's cost for each message, scan and job

With 496 emulated workers, the leader of 0.6.0 needed 0.5 s for each fit of 20 clients. A fit had 7,000 messages, of which
3,000 were tasks and replies, and 48 MB of sums. The leader now needs less than half of that time. **The targets for 20 clients and for a night of one
model are missed, and that for 50 models holds in two of three runs.**

## Final results

The setup is that of the [earlier results](#earlier-results), on another machine, with two clusters at once and a correction of the emulated workers.
The versions alternated three times. Each value for a night of one model is the median of three nights.

| Case | Target | 0.6.0 | Commit 6e686201 |
|---|---|---|---|
| 20 clients, fits per second | 5 | 1.64, 1.79, 1.75 | **3.18, 3.22, 3.48** |
| The leader's CPU seconds for each | | 0.62, 0.58, 0.59 | 0.26, 0.26, 0.24 |
| The relays' CPU seconds for each | | 0.49, 0.46, 0.49 | 0.51, 0.50, 0.47 |
| A night of one model, the leader's CPU seconds | 0.6 | 1.07, 1.11, 0.96 | **0.78, 0.75, 0.76** |
| The same, the relays' CPU seconds | | 0.39, 0.43, 0.42 | 0.52, 0.53, 0.50 |
| The same, seconds in all | | 1.27, 1.19, 1.06 | 1.00, 0.96, 0.95 |
| The same, seconds after the last reply | | 0.27, 0.28, 0.25 | 0.18, 0.18, 0.17 |
| A night of 50 models, the leader's CPU seconds | 8 | Not repeated | **8.2**, 7.96, 7.1 |
| The same, seconds after the last reply | | Not repeated | 0.28, 0.19, 0.24 |

0.6.0 needed a fifth more CPU time for a fit here than in the earlier results, so compare only within a table.

**The earlier results' slower night came from the study's script.** Its emulated workers did not extend the new `BlockTotals.scales` to the delivery's files.
The leader therefore rejected the first task's reply for its shape, and gave those rows to replicas, which took another 0.3 s. A trace of the core's events
on four workers showed this. With the arrays extended, the round took 0.40 to 0.43 s on 496 workers instead of 0.66 to 0.72.

The last four changes were switched off together, in the other cluster of those runs. Its neighbor was then 0.6.0, which may have affected the difference.
None was timed alone, and their effect on 20 clients was not measured.

| | Without them | With them |
|---|---|---|
| A night of one model, the leader's CPU seconds | 0.85, 0.85, 0.83 | 0.71, 0.72, 0.66 |
| The same, the relays' CPU seconds | 0.54, 0.57, 0.58 | 0.51, 0.48, 0.45 |
| A night of 50 models, the leader's CPU seconds | 9.7, 9.0, 9.6 | 8.2, 7.96, 7.1 |

| Change | Work that it removes |
|---|---|
| A large cluster defers the revision requests that nobody awaits, by 2 s with 500 workers | A night had 992 acknowledgements, and only 496 were awaited. A response still waits for its quorum |
| Replies with one pattern of zeros are added before they are expanded | One expansion instead of one for each reply. The total has the same bits |
| Replies with only common labels share one dict | The merge visits the sets once for each relay instead of once for each reply |
| The leader does not repeat a relay's validation | A check of the maxima and of the pattern for each reply |

A night of 50 models ends 0.19 to 0.28 s after its last reply, against 0.06 s for 0.6.0 in the earlier results. The leader makes five or six writes of about 10 ms
in that time, for the last jobs and the run. The steps between them were not traced.

### 200 clients

With 800 workers and 57,600 files, **all 200 clients got their fit** at commit a0a3379d, in one run beside three other clusters. It took 104 s, the median client
waited 64 s, and the leader peaked at 1.5 GiB. The leader did not change during the case. One had lost its lease earlier, while the host took CPU time.
In an earlier attempt, five cores were shared with a test suite at a load average of 75. The leader then lost its lease, and the script failed.

## Earlier results

Three real coordinators with etcd and TLS, 496 emulated workers whose replies take 0.3 s, and 47,616 files, all on eight cores. Three such clusters
ran at once on 32 cores. The two versions alternated three times. The host took CPU time from the first pair, which is in brackets; there, 0.6.0 reached the
run's timeout. Only row counts were checked. The figures include the changes to refits, commits and results.

| Case | Target | 0.6.0 | Commit d04a4a85 |
|---|---|---|---|
| 20 clients, fits per second | 5 | 2.06, 2.05 | 3.50, 4.32 (3.47) |
| The leader's CPU seconds for each | | 0.49, 0.50 | 0.24, 0.19 (0.22) |
| The relays' CPU seconds for each | | 0.40, 0.40 | 0.45, 0.35 (0.42) |
| A night of one model, the leader's CPU seconds | 0.6 | 0.82, 0.92 (1.70) | 0.75, 0.69 (1.03) |
| The same, the relays' CPU seconds | | 0.35, 0.38 (0.93) | 0.50, 0.54 (0.71) |
| The same, seconds in all | | 1.07, 1.09 (2.18) | 1.14, 1.16 (1.43) |
| The same, seconds after the last reply | | 0.29, 0.30 (0.67) | 0.12, 0.13 (0.21) |
| A night of 50 models, the leader's CPU seconds | 8 | 24.4, 23.8 | 8.8, 7.5 (9.8) |
| The same, seconds after the last reply | | 0.05, 0.06 | 0.32, 0.31 (0.12) |
| A default fit of 202,368 files, seconds after the last reply | 0.3 | 1.63, 1.62 | 0.10, 0.07 (0.08) |

A study's script measured these. Its emulated workers also have 73 columns, monthly paths and a delivery's totals. This command has the same cases with
the simpler workers of the repository, and was run only with 40 of them:

```bash
benchmarks/coordination_time.py --workers 496 --files 47616 --changed-files 992 --task-seconds 0.3 --emulators 3 \
    --no-trace --cases night clients --models 50 --families poisson gamma
```

## Each earlier change's own gain

Each row switches one change off at commit 469dc4a3, and has the leader's CPU seconds. Four clusters ran at once. Runs in which the host took
CPU time are omitted, and took up to about twice as long. So there are one or two values, and differences below 5% mean nothing.

| Without | A fit among 20 clients | A night of 50 models |
|---|---|---|
| Nothing | 0.243, 0.251 | 7.9, 7.4 |
| The event loop's wait for short steps | 0.284, 0.290 | 12.0, 11.1 |
| Replies that relays decode, with shared sums and common labels | 0.301 | 10.0 |
| Only the common labels | 0.252 | 9.4 |
| Shared scans | 0.275, 0.274 | 8.7, 8.0 |
| The move of the first 32 workers to relays | 0.265, 0.256 | 8.8, 8.5 |
| One record for a broadcast, and for an exchange's tasks | 0.265 | 8.8 |
| The limit on revision requests that nobody awaits | 0.251 | 8.3 |

A run's jobs have no scans, so that row's second column shows the noise: about 9%. The shared packing of requests was 3.5% of a profile, and was not timed alone.
Neither were the counted acknowledgements, and the scan that concurrent submissions share.

## Steps

NumPy releases the interpreter lock in each call, so a step in a thread and a busy event loop slow each other. A prototype ran steps with small replies in
the loop. But a step's time also depends on levels, lookups and searches, so no size bounds it. `run_in_foreground` runs each step in a thread, and blocks
the loop until it ends, for at most 50 ms and once in each iteration. One call that holds the interpreter lock can still stall the loop for longer.

## Scans

A prototype had no scan for the jobs of a dataset that requires deliveries. Then even a small cluster finds a moved file only by a failed task.
Instead, a dataset's jobs may send 100 scan requests a second, and beyond that share the latest scan. A job that then lacks a holder scans again before it counts as delayed.
The check for a forgotten commit needs a scan that begins after the submission, so the submissions during one scan share the next.

A worker's event now takes under 100 calls with 800 workers and 200 jobs, as with 8 jobs. A tick, and the opening or closing of a job, still sort all jobs.

## Sums

| Option | Outcome |
|---|---|
| Relays add all replies | Not built. The rounding would depend on which relay a worker has reached, and a lost relay would repeat the exchange. Wide exchanges already do it |
| Relays add in exact bins | Not built. It is deterministic, but takes about 14 passes over the sums, also without relays |
| Relays validate the sums, and leave them in shared memory | Built. The leader reads them once, in the order of their rows, and keeps them if the relay ends |
| Relays pack the requests | Built and undone before any timing: each relay would keep its own copies of large requests |

A relay's shared pages, at most 32 MiB, stay resident, and count in the resident size of both processes.

## Acknowledgements

Each batch of replies woke every waiting request, which then visited all workers. A reply now only lowers a count. Asking just a few more workers than a write needs
was not built: it saves about a third of these messages, but a write would wait for nearly the slowest of those that were asked.

## What stands in the way

- Python is 77% of the event loop's CPU time under 20 clients, and the kernel 6%. A profile before the last three changes is flat: receiving replies 25%, sending tasks 12%,
  ticks 10%, the saved result 7%, the program 6% and the merge 6%. The core still has several objects for each task. Arrays for a plan's tasks could save about a fifth.
- The relays did not become cheaper. Python is 36% of their time, the kernel 22%, TLS 13% and the C library 13%. In a night they cost more than in 0.6.0: they now
  carry acknowledgements, decode replies and have 32 more workers.
- The emulated workers need 0.6 core-seconds for each fit. With all processes, a fit needs over 1.2, so eight cores allow about 6 a second.
- A night of one model is mostly its commit: the search of the hashes, the delivery, the inventories' changes and the plans. Messages and ticks are about a third.

## Not shown

No stall was measured with 2,000 parameters or wide factors.
