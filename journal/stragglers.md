# Busy clusters and slow machines

All runs have 100 one-core virtual machines with 50 million rows each, two replicas, TLS and etcd,
and the same machines and files throughout. Each series ran once.

## Problem

`benchmarks/busy_cluster.py` reproduced the collapse of 0.2.0: 1,578 fits per hour for one client,
808 for twenty. During the benchmark's 50 fits the workers read 557 GB, five times the dataset, and
the four fits after the burst took 3.8, 2.7, 1.4 and 1.1 times their usual time. The code showed
three causes; the reads confirm that rows were moved, but not the share of each:

1. A task was hedged by its age, so time behind another job in the worker's queue counted as slowness.
2. A hedge's columns evicted the replica's own.
3. A part that a quorum left out lost its worker, and the next exchange gave it to any holder.

## Design

| Question | Options | Choice |
|---|---|---|
| How slow is a task? | Its age; its time with a core, and its finished rows | The second, in each heartbeat. A queued task is never hedged |
| How does a replica take the end of a task? | Both compute it and the first reply wins; the owner releases ranges first | A release. A task's sums cannot be divided afterwards, so one overlapping file would discard all of the owner's work |
| Where is a task cut? | Inside the row loop; between separate calls of the engine | Between calls, of at least 2 million rows per core. A cache keyed by a task's rows then never holds a partial task, and child processes need no change |
| Who may take rows? | Any holder; a holder without a task of any job | The second, which turns transfers off in a busy cluster |
| Who decodes released rows for the next fit? | The replica keeps them; the owner, while idle | The owner, with the mechanism that also warms a restarted worker |

A replica needs about 80 ns for a row that it must decode, against 17 for the owner's pass. Eight
idle replicas together are still faster than one straggler. Tasks with a sample are not divided,
since the next exchange needs the same sample, and neither is a single file.

## Results

The second column includes the shared samples and the single round of `shared-work.md`; the
scheduling changes were not timed alone.

| | 0.2.0 | Commit 701131f |
|---|---|---|
| One client, fits per hour | 1,578 | 2,484 |
| Twenty clients, fits per hour | 808 | 3,025 |
| Their latency, median and worst | 78 s, 107 s | 24 s, 29 s |
| Files read per 10 fits | 111 GB | 3.6 GB |
| High priority during the burst | 1.79, 2.59, 2.14 | 1.10, 1.05, 1.63 |
| First fit after the burst | 3.83 | 1.00 |
| First exchange of a cold fit | 8.9 s | 4.8 s, for a mean of 3.6 s per worker |

A round still takes 1.0 to 1.3 s for a mean of 0.85 s per worker. The machines ran the same pass at
7 to 27 ns per row, with a median of 17. About 30 transfers per round moved 1.5% of the rows. More is
limited by the caches: a fast machine has no room for twice its share.

## What failed

The first version collapsed under faults. With one worker killed or paused in each of ten fits, the
fits took 3.1 to 10.9 s, with a median of 7.7, and grew slower through the series.

- Rebalancing had filled the fast workers' caches, and borrowed blocks could evict nothing that had
  been read in the last ten minutes, not even blocks that had since moved away. Rows of a failed
  worker were decoded in every exchange.
- A restarted worker got its rows back at once. Validation was cached, so it decoded them in the
  summary, which cannot be divided: 2.2 to 5.6 s.
- Those times lowered the workers' measured speeds, which moved more rows: a worker had 13 to 77 files.

Commit 1d62297 keeps 15% of each cache free of own rows, treats blocks that moved away as borrowed,
and leaves a restarted worker out of new plans until it is warm. Eight fits with a fault then took
2.85 to 3.34 s, and 5.6 and 6.3 s in two. One machine had been lost before that series, and in those
two the paused or killed worker held the only other copy of some of its files.

The simulation caught a missing epoch check in only 7 of 6,000 schedules, and the new timing moved
those out of the test's seeds. It now replays a former leader's reply when the matching task starts,
which catches 109.

## Releases alone

Later, releases were turned on and off between the fits of one cluster. Seconds through the command, median (worst):

| Workers | Fits | With releases | Without |
|---|---|---|---|
| 4 even ones with 12 million rows each, on a busy machine | 12 | 0.66 (0.95) | 0.60 (1.06) |
| The same, while one has half of its core | 12 | 0.93 (1.60) | 1.23 (2.10) |
| 12 with `--size-skew 1` and 240 million rows | 7 | 0.84 (1.74); 0.94 (1.34) | 1.07 (1.58) |

They gain nothing on even workers, and 12% to 24% on uneven ones, so they stay. The series are noisy: three earlier pairs of
separate clusters with a slow worker gave 0.77, 0.74 and 0.78 with releases, and 0.82, 0.68 and 0.81 without.
In a simulation of 100 workers and 20 clients they added 2% to 8% of throughput, and had 7% of the dataset decoded again per
10 fits, so they were turned off while several jobs had an exchange. [probes.md](probes.md) has the later design of detection and hedges.

## Releases at peak load

The simulation was wrong about that. Real machines differ more, and the slowest sets the throughput: it has no idle time
in which to rebuild its layouts for fewer files, while the others are idle a third of the time. On 96 machines with
15 to 60 files each and 20 clients, releases were turned on and off on one cluster. The bursts are in their order:

| Releases | Faults every 6 s | Seconds | Fits per hour | 95th percentile, s | The slowest worker's mean round, s |
|---|---|---|---|---|---|
| Off | No | 30 | 2,796 | 26.2 | 0.97 |
| On | No | 30 | 3,819 | 19.9 | 0.70 |
| Off, and speeds in rows instead of work | No | 30 | 3,623 | 21.9 | 0.72 |
| On | No | 45 | 3,628 | 22.1 | 0.70 |
| On | Yes | 45 | 3,233 | 23.1 | 0.81 |
| Off | No | 45 | 3,159 | 25.7 | 0.85 |
| Off | Yes | 45 | 2,509 | 29.4 | 1.09 |

So they are on again. The third row is one burst, and may owe its gain to rebuilds between bursts. The bytes that releases decode were not counted.

Faults still cost 11% of the throughput, against a limit of 10%, and 21% without releases. The slowest worker alone holds some of
each victim's files, and only a task that is running can release ranges. The next step is to let the tasks in its queue release theirs.
