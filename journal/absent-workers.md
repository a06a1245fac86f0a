# A night while a worker is down or paused

## Problem

The night should take at most 1.5 times as long while one of 100 workers is absent, which is about one more second. That had never been measured.

Each of those workers owns 17 series of 24 million policy-months, and shares them with 16 peers. So a peer takes over one or two series, and about half a file of the night.
Four workers with three series each give a peer the same share on one machine, which is what `benchmarks/faults.py --nights` runs. The machine had load averages of 10 to 60.

## What such a night waited for

| Wait | In 0.6.0 | Now |
|---|---|---|
| The commit's scan, for a worker that has just been paused | Until 4 s of silence | Until it is late, after about 0.35 s. The write also waits until it has ignored a probe for 1 s |
| The hashes and the round of a worker that is paused during them | They are hedged after about 0.1 s | The same, unless its earlier pauses had raised its timeout |
| A worker that is killed | None, since its connection closes | The same |
| The 10 s for holders | None, if each added file has another holder | The same |
| The write quorum | None, since it needs half of the workers | The same |

We had expected a replica to decode the rows, at 130 ns each. It does not, because it has packed them in idle time. Its first pass over one series took 0.14 core-seconds.
The takeovers that took 0.5 to 0.8 had opened segments in which the files of several owners were joined.

## The changes

The figures of single changes are from traced runs of one night each, with 12 delivered files, whose fits were not checked. A night without a fault took 0.75 to 1.1 s in them.
One of four workers counted as few there, as one of 100 does, so its rows had separate tasks.

| Change | Its own effect |
|---|---|
| A delivery is checked without late workers | With a worker that was paused 0.1 s earlier, the hashes began at 0.40 s instead of 3.13 |
| The leader tells the workers their next rows, 2 s after one has disconnected, become silent or returned | A killed worker's rows were answered before the hashes had ended, instead of 0.1 to 0.4 s after the replica's own rows. The night after its return took 1.03 s instead of 1.32 and 1.61 |
| Files that were restated during an absence return to their series, and a takeover of a night's files changes no owner | Not timed. Each such file had stayed with the replica, where it merged with nothing |
| Each series of a night's replicas gets its own segment, up to 64 | Not timed alone. A takeover of one file loads 19 MB instead of 56 to 340, and the join of those segments, which took 9.7 s of idle time once, is eight times as rare |
| A probe that is answered after over a second does not count as the link's delay | Three nights in which the same emulated worker was paused took 1.19, 1.14 and 1.34 s, instead of 1.04, 1.55 and 1.96 |

**A false alarm must not change an outcome.** A commit without a worker reports it as silent, and its files as lacking replicas. So the commit makes its checks and hashes
meanwhile, but writes only once that worker has been quiet for a second. If it answers sooner, the attempt is repeated with its files. A night with a pause just before it therefore takes at least 1.1 s.

**The announcement** uses the scan with which the leader already counts replicas after a change of workers, so it waits for a leader without open jobs. On a busy cluster, the jobs load the same segments.
A worker sums its borrowed rows for each registered model, also at the next basis, until a job no longer gives them to it.

## Result

Three runs of commit 8dd24cc9 alternated with 0.6.0, at load averages of 36 to 73 on 32 cores. A night had 8 files. Every result passed `verify` and had the expected rows,
and the last of each run was recomputed. That commit also has other work on the night. The figures are seconds, as median (worst), and the ratio to the night without a fault.

| Night | 0.6.0 | Ratio | Now | Ratio |
|---|---|---|---|---|
| Without a fault, 9 nights | 1.86 (2.39) | | 1.46 (2.55) | |
| Killed 8 s earlier | 2.99 (3.01) | 1.61 | 1.32 (1.61) | 0.91 |
| The second night without it | 2.27 (2.47) | 1.22 | 1.29 (1.43) | 0.89 |
| After its return, 9 nights | 2.30 (3.27) | 1.23 | 1.35 (2.71) | 0.93 |
| Paused just before | 5.62 (6.35) | 3.02 | 1.89 (2.20) | 1.30 |
| Paused during it | 4.26 (4.61) | 2.29 | 2.54 (3.44) | **1.74** |

Ratios below 1 are noise. **A pause during the night misses the required 1.5:** it adds 1.1 s. These workers have half or less of a real night's files, so the ratio at full size may be lower.
In one quieter run with a night of 0.63 s, a kill just before it added 0.52 s, a kill during it 0.04, and a pause just before or during it 0.6. Those are ratios of up to 2.

All workers' idle work after a night without a fault was 6.4 core-seconds on average, against 5.9 in 0.6.0. The work during the night was not measured here, and neither was each change's share of that difference.

With emulated workers, whose replicas cost nothing, and three coordinators, nights took these seconds. They preceded the change to the probes, and only row counts were checked.

| Workers | No fault | Paused just before | Paused during it | Paused earlier | Killed during it | Killed earlier |
|---|---|---|---|---|---|---|
| 100 | 0.58, 0.63, 0.59 | 1.20, 1.71, 2.69 | 1.04, 1.55, 1.96 | 0.63 | 0.87 | 0.65, 0.64 |
| 800 | 2.11, 1.00, 1.88 | 2.75, 3.08, 4.97 | 1.67, 1.83, 2.61 | 1.86 | 1.79 | 1.76, 1.56 |

## Options that were not built

| Option | Why not |
|---|---|
| Every replica always keeps stored sums for its packed rows | A restated file invalidates the sums of its series, and a quarter of the series have one in each night. That is 4 passes of 0.14 core-seconds for each worker and night, and 17 for each new basis, against a night's 2.7 in 0.6.0. The takeover of a restated series would still need its pass |
| The leader keeps each worker's last sums | They cover the files that the night replaces, and 98% of the workers have such a file. A worker's sums are also of no use at a new basis |
| The leader repeats the last round as an idle job | It needs no new message, but costs an exchange of all workers for each model. A returned worker would also sum its segments before it has entered their late claims |
| A night's hashes are hedged once they take 1.5 times the median | They are hedged at twice that time plus 0.5 s. An earlier hedge would gain at most a few tenths of a second, and a round that waits behind them needs its own cold hedge |

## What stands in the way

- A fault during the night finds the replicas cold. The worst peer then needs two passes, and a decode for each of that worker's files of the night.
- A disk cache that cannot hold the replicas' segments leaves some series unpacked, and each takes about 3 s in a takeover without an announcement. At 400 million policy-months, the own and the replicas' segments take 3 GB, and each night adds 0.15.
- The ordinary tail, from slower machines and stolen time, has the same hedges as before. Only their segments are smaller.

## Why no hedge shortened the tail on 100 machines

In two nights of commit 53fb7067 without a fault, 90% of the round's tasks had ended after 2.6 to 2.8 s, and the last after 4.05 and 4.15. The same worker was last in both.
Its hashes ended at 3.1 and 3.3 s, against a median of 1.7 to 1.8.

In the first night, a round's task, probably that worker's, was hedged at 2.9 s on ten peers. Those with one series answered after 0.2 to 0.65 s, and those with two or three after 0.6 to 0.9. The tenth had not answered after 1.27 s, when the
worker did. The second night had a hedge of eleven tasks at 2.4 s, which lost in the same way after 1.17 s, as the second to last worker answered. Hedges count only together, so the slowest peer decides.
All other hedges were withdrawn within 0.25 s. No hash task was hedged for being slow, since that begins only at twice the usual time plus 0.5 s.

So a cold takeover costs over 1.2 s at full size, and cannot remove a tail of that length. The options are fewer of a night's files for a worker that was slow in the previous night,
and at most two of a worker's series on one peer. Neither was built.
