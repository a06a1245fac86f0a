# Forty billion rows on 800 machines

## Problem

Every figure for the reference user's size was a projection: that one round would certify the fit,
that one coordinator would keep up, and that 4 GiB would hold 50 million rows. The machines were
available once, so the commands were rehearsed twice on 16 machines.

## What the rehearsals found

| Finding | Outcome |
|---|---|
| A round took 25 ns per row against 11 on the development machine | Not a defect. The kernel alone took 11 to 20 on these machines, and the slowest sets a round's time |
| Loaded fits decoded files | `assignment.md` |
| A full cache decoded each moved block twice | `column-cache.md` |
| A simulation of the full size certified one round in only 77% of fits | `sampling-and-round-count.md` |
| `dataset create` surveys the workers, so it hashes the files before the first commit | It is timed too |

Between the rehearsals, 600 million rows on 12 workers went from 7.2 to 5.3 s cold and from 3.0 to
1.9 s loaded, on different machines.

## The run of 0.2.0

Commit b2aca8f, with one-core workers and four-core coordinators. Seconds through the CLI:

| Case | Each run |
|---|---|
| First `dataset create`; first commit | 3.16; 4.42 |
| Cold: after that commit, then twice after restarting every worker | 14.00, 12.60, 9.02 |
| Loaded | 4.83, 4.63, 3.59, 3.55, 3.76, 3.40, 3.49 |
| Next night, commit + fit | 1.19 + 4.11, 1.05 + 4.28, 0.89 + 3.84 |
| 8 workers killed or paused in each fit | 5.57, 5.11, 5.62, 5.32, 5.13, 5.14, 5.62, 5.03, 5.39, 5.74, 5.62, 5.95, 5.88, 6.02, 5.71, 6.35, 6.40, 6.36, 6.48, 6.02 |
| Loaded, after the faults | 4.26, 4.79, 3.91 |
| Cold on 8 other workers with 50 million rows each, at 8d45501 | 6.59, 5.20, 5.29 |

All 36 fits at full size took one round, with bounds from 0.0025 to 0.0063; the simulation had predicted a median
of 0.0045. The coordinator peaked at 827 MiB, and the one worker that was inspected at 2,377 MiB.

## Wrong guesses

- **That the coordinator was nearly free.** The design's prototype closed a round over 1,000
  connections in 57 ms. Here the `levels` exchange of a loaded fit, which computes almost nothing,
  takes 0.23 to 0.42 s, and the leader uses 1.4 to 1.5 s of processor time per fit. Five exchanges pay
  that cost in turn. Merging `holders` with `levels`, or an aggregation tree, is the next step.
- **That decoding would scale with the rows alone.** It took 3.0 to 4.5 s on 8 machines and 4.8 to
  8.8 s on 800. An exchange waits for the slowest machine, and these machines share processors and
  memory with each other. The time of each worker was not recorded, so this is not confirmed.
- **That a restarted worker would be warm after one fit.** Its first task is hedged after half a
  second and cancelled, so it decodes only a part of its files in each fit. Up to 40 workers took no
  part in the later rounds of the fault series, and fault-free fits afterwards still spent 0.8 to
  0.9 s in `levels`. Decoding the rest while idle would remove that; it was not built.

## The run of 0.3.0

Commit 3c78980; [release-measurements.md](release-measurements.md#40-billion-rows) has the hardware and the summary. Seconds through the CLI:

| Case | Each run |
|---|---|
| First `dataset create`; first commit | 1.5; 30.9 |
| Cold | 8.42 |
| Loaded | 2.96, 2.77, 2.89, 3.09, 3.13, 2.62, 2.54 |
| Loaded, through the Python client | 2.66, 2.69, 3.93 |
| 8 workers killed or paused in each fit | 4.00, 5.24, 5.16, 5.45, 5.40, 6.72, 5.01, 5.96, 5.11, 6.62, 5.13, 4.89 |
| First refit | 5.67 |
| Next night, commit + refit | 1.99 + 1.21, 1.76 + 1.07, 1.74 + 1.15 |
| The same after a restart, with empty page caches and 125 MiB/s disks | 4.36 + 1.38 |
| Fits after such a restart | 20.3, 4.9, 5.6 |

Every result passed `verify`. The first refit and the last two nights were also compared with a fit from
the rows. The leader's resident memory was about 1.1 GiB.

- The commit is now the larger part of a night. On one machine it takes 0.30 s for as many new rows per
  core, so most of its 1.8 s comes with the number of workers and files. It was not profiled at this size.
- The fault series did not improve in its tail. With 1% of 800 workers failing in each fit, most
  exchanges meet a fault, and each then waits for a replica to decode. Keeping replicas decoded needs
  twice the cache, which 4 GiB does not hold.
- The leader's 1.57 s of CPU time per fit is over three times the figure with emulated workers. Those
  five fits took about 4.2 s each, and the idle leader uses 0.1 s per second, which explains a part.

## The runs of 0.4.0

One-core workers with 4 GiB, two replicas and `synth` files of a million rows; three four-core coordinators, with etcd and TLS.
The machines are shared: a core's speed differs by up to a factor of two between machines and between allocations, and the traffic
passes tunnels that use the workers' cores. This release did not run on 800 machines. Single fits are timed by `deployment.py time --unseen`, through the command, and 20 clients by
`busy_cluster.py burst --config --model-skew 1.2 --seconds 45`. Seconds, as median (worst).

### 96 workers

Series 1 and 2 ran on the same machines, at commit 45eef95. In series 2, each worker has 15 to 60 files of its own.

| Case | Series 1: 4.8 billion rows | Series 2: 3.5 billion, uneven | A slower allocation, shortly before series 1 |
|---|---|---|---|
| First commit | 9.7 | 7.1 | |
| Cold | 3.33 | 2.31 | 4.2 |
| Loaded, after idle time; seven fits | 1.15 (1.43) | 1.00 (1.57) | 1.98 (2.35) |
| One worker paused for 3 s at a random time in each fit | 1.60 (2.02), against 1.28 (1.39) just before | 1.19 (1.32) | |
| An 80 ms round trip and 0.5% loss | 1.48 (1.83) | 1.13 (1.26) | 0.48 (0.80) more |
| 20 clients: fits per hour; 95th percentile | 5,197; 16.2 | 6,155; 13.6 | 3,000 |
| The same with a fault every 6 s | 4,997; 14.7 | 5,425; 16.2 | |
| Drift in a dense recomputation, standard errors | 0.0005 | 0.0002 | |

A fault is a pause of 5 s, or a power loss with a restart after 4 s and an empty page cache. Victims that were down at the same time
shared no file. Series 1 also had these runs:

- A first try at the pauses gave 1.14 (1.43), and is discarded: most of them came after the fit had ended.
- With the history checker on 8 of the workers, which slows them, 20 clients had 2,928 fits per hour and 31.2 s without faults, and 3,670 and
  23.0 s with them. The checker passed 1,155 fits and 16 deliveries without a violation.
- The leader and its etcd member were paused once among 20 clients. A standby served after 2.5 s, and the slowest fit took 22.3 s against 16.4.
  The new leader repeats the 8 running jobs.
- The recomputation took 21 s. The other 27 single fits were within 0.0005 standard errors of it, and every client's fit within 0.001 of an idle one.

Series 3 ran on another, slower allocation with the uneven files of series 2, at 6184a87 with the releases at peak load of 21d437a. A cold fit took
3.39, and five loaded ones 1.69 (2.00). Twenty clients had 3,628 fits per hour and a 95th percentile of 22.1 s, and 3,233 and 23.1 s with faults. Without
those releases, as in series 1 and 2, they had 3,159 and 2,509; [stragglers.md](stragglers.md#releases-at-peak-load) has every burst. Its answers
were compared only with idle fits, and that comparison's output was not kept.

### 400 million rows per core

Eight two-core machines with 8 GiB hold 3.2 billion rows without replicas. Each worker is pinned to one core, and has a cache of 2 GB.

| Case | Commit 2adb741 | A slower allocation, at 6568cc7 |
|---|---|---|
| First commit | 40.5 | 68 |
| First fit | 31.9 | 44.1 |
| Later fits | 29.3, 25.9 | 40.4 |

The first fit's levels took 1.6 s, its summary 2.1, its partial score 2.2 and its round 25.8, of which 75% is decoding. A recomputation
took 153 s, and measured a drift of 0.0002 standard errors. The slower allocation's fits were not recomputed. Both runs precede 5e61e0b,
which stopped loading a layout on disk twice in each pass.
