# Hedges instead of offers and takeovers

## The problem

On 100 machines ([where-time-goes.md](where-time-goes.md)), offers left tails of 1 s after rounds of 0.7 s. After a restart, when many workers were slow, each had 2.7 to 4
tasks in an exchange, and a fit took 26 to 40 s. Reading the code gave three causes:

1. A worker that ignored probes for 0.3 s lost its rows to *takeovers*, whose replies count singly. The first such reply invalidated the owner's whole task, even if the owner
   was back by then. All its other rows then had to come from replicas, which may be 200 times as slow. No budget limited this.
2. A slow task was hedged on busy replicas, on the assumption that they need 80 ns for a row.
3. After a slow task, the job's later exchanges kept the replicas' small tasks.

## The design

| Question | Choice |
|---|---|
| When does a worker lose its task? | Only after 4 s of silence, or with its connection. Until then it is hedged, and the first complete cover of its rows counts. A late worker also gets its task in the next exchange |
| Which responsive worker is hedged? | One whose task is still open 1.5 median times after the start, or whose progress projects 1.75. Time in its queue counts, since the next condition excludes a busy cluster |
| On which replicas? | Only on idle ones, each with one hedge of the exchange at a time. The last 2% of the tasks need no idle replica once they have run twice as long as usual, plus 0.5 s |
| How long does a replica need? | As long as the usual worker, until hedges of that worker's rows have shown otherwise. A lost hedge sets the estimate to twice its time, for a minute |
| How much is repeated? | 5% of the rows for missed probes, and 25% in all. The last tasks are exempt, and so are workers that have been silent for 1 s, as in a lost zone |

A commit's task is hedged only when it hangs or misses a probe, because the replica that finishes it becomes the owner.

## A plan while workers are still connecting

On 100 machines, a resumed job was planned while half of the workers still compiled their kernels. The others got those workers' rows as their own, up to 746 million each, and packed
more than their caches and disks allow. A job's first plan now waits while over an eighth of the members are missing and others keep arriving. After each arrival it waits for at most
15 s, the span of the arrivals so far, and the time to pack one worker's rows. So a failover or a small dataset loses almost nothing. This has a unit test, and has not run on real machines.

The wait does not cover a worker that is minutes late, and the damage had outlasted the absence: the replicas reported those rows as their own, so the returning owners did not get them back.
For ten minutes after a member was last heard, its rows are therefore marked as *borrowed* in their replicas' tasks, and nothing is rebalanced. If the leader has never seen a member's files,
every row without a known owner counts as borrowed. Files below 100,000 rows are exempt, since a task names each borrowed one. The cost is that a replica without a segment decodes such rows
for four jobs before it packs them. [Both limits were later removed](bugs/absences/lending-ended-too-soon.md).

## The simulation

`benchmarks/tails.py` runs the real core against modelled machines, whose speeds differ 2.6-fold. A host pauses its machine, or throttles it to a fifth, for 0.2 to 3 s.
The leader needs 80 µs for a message. A replica is 1.5 times as slow as the owner, or 150 times if it has not packed the rows. In the last case, 45% of the workers are
10 to 30 times as slow as usual and often miss probes. These are the seconds of a round, as mean (worst) of 60 rounds, and of 6 in the last case.

| Case | Before | Before, without offers | Chosen |
|---|---|---|---|
| 800 workers, no thefts | 0.21 (0.23) | 0.21 (0.23) | 0.21 (0.23) |
| 800 workers | 0.50 (1.27) | 0.56 (1.27) | 0.35 (1.17) |
| 800 workers, unpacked replicas | 1.74 (3.49) | 1.74 (3.49) | 1.73 (3.49) |
| 100 workers | 1.40 (2.85) | 1.80 (3.31) | 1.48 (2.55) |
| 100 workers, unpacked replicas | 3.54 (26.0) | 3.14 (8.94) | 2.70 (4.92) |
| 100 workers after a restart | 46.8 (67.6) | 51.8 (67.8) | 23.3 (25.5) |
| Its tasks for each worker; its rows | 5.3; 1.53 times | 5.4; 1.54 times | 3.1; 1.26 times |

The model flatters offers: its workers report and release each series, and on real machines few releases were seen. Even so they win only one case, by 6%.
They are deleted, with the two messages that released ranges. Commit 1275512c has them. One hedged task becomes eight small ones there, so a quarter of the rows is still two more tasks for each worker.

No rule helps while replicas are unpacked, since the owner is then the fastest holder even after a pause of 3 s. The worst rounds with packed replicas are probably those in which both holders of a series stall.
