# Monitoring, and the files that restore a worker

## Problem

After a worker missed a night, six files had one copy, and `status` said that all was ready. No metric showed a refused
commit, a broken limit, an old snapshot or an expiring certificate. Replacing a worker needed a script around `dataset show --json`.

## Counting under-replicated blocks

`status` and `/metrics` read one stored number for each dataset. A commit, `dataset show` and a task of the leader update it from
`HeldCopies` and `SettledBlocks`. The task uses the commit's tables, so it also indexes a lost worker before the night would.

| Option | Outcome |
|---|---|
| Count only in a commit | Not built. A disk that is emptied at noon stays unnoticed until the night, and a repair does not clear the alert |
| Scan in each `status` and scrape | Not built. Each would wait for a paused worker, and make the workers list their files |
| Count from the last inventories, without a scan | Not built. A worker that returns with an empty disk keeps its old inventory |
| Scan every five minutes, and after the workers change | Chosen. It holds no commit lock, and discards its result if a commit intervenes |
| In a commit, look up each under-replicated block in the next snapshot | Replaced: 0.011 s with one absent worker and 0.40 s with 30. Subtracting the tombstones and left-out blocks takes under 0.1 ms |

The periodic scan waits up to five more minutes for a moment without jobs. With 12,000 files, three workers and three coordinators
on two cores, a scan each second made the median of five fits 0.64 and 0.33 s, against 0.38 and 0.30 s, in two alternating runs.
No run changed the leader, also while a worker was lost and returned.

Indexing a partition of half the workers would take about a minute each way, and a commit would wait for it. So beyond 131,072
lost copies the task reports a lower bound from the workers' file counts.

1.5 million blocks, 800 workers and two replicas, in one process on one core of a busy machine, without the scan's messages.
The first count is one run; the others are medians of three.

| Absent workers | Blocks | First count, s | Later counts, s | Files to restore on one worker, s |
|---|---|---|---|---|
| 0 | 0 | 0.003 | 0.003 | 0.003 |
| 1 | 3,750 | 0.45 | 0.027 | 0.12 |
| 30 | 112,500 | 7.4, and 6.5 after their return | 0.31 | 1.0 |
| 400 | At least 750,000 | 0.0001 | Below 0.0001 | Not measured |

## Alerts on single failures

`increase` of a counter misses a series that first appears at 1. Starting each series at 0 is not enough: a coordinator can restart
and refuse a commit between two scrapes. A comparison of `_created` with its value an hour ago would fire again after each gap in the
scrapes. So the rules use the age of the last failure, a gauge for which one scrape suffices. It is not stored, so a failure is
lost if its coordinator exits before any scrape. For a refused commit, the snapshot's age then alerts.

Ages replace the usual timestamps because the clock of `promtool test rules` starts at zero, and the tests feed it real scrapes.
Certificates are read at start-up, since a renewal on disk without a restart must not clear the alert.

## The list for rsync

rsync takes one source for each list, so `--holder` selects one. A block's holder follows from its hash, and does not change between the calls.
Paths end with NUL and start with `./`, because rsync treats a leading `#` or `;` as a comment. `-I` copies a correction that has the
old size and time.

A commit records only the holders that answered with the file, and the silent ones. So after a missed night, or a commit with an emptied disk,
nobody knows who should hold the second copy, and it is listed for any worker. With worker-local paths it is listed for none,
because the next delivery to that path would replace it. A subdirectory for each holder was the first design: a later correction would have
left the old version beside the new one. No listed file overwrites a committed block.
