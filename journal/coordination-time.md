# The time in which all workers wait

## Problem

On 100 real workers with 40,800 files, no worker had a task for 2.2 s of each night, and for 0.7 to 1.0 s of each loaded fit
([where-time-goes.md](where-time-goes.md)). The limit is a few round trips of 2 ms and two writes to etcd, under 0.1 s.

`benchmarks/coordination_time.py` reproduces it with three real coordinators, etcd, TLS and emulated workers. It reports the time before the
leader's first message, between exchanges, and after the last reply. All processes shared three cores of a machine with a load of 8 to 50, without
any network delay. A figure is the median of three requests. The two versions ran one after the other, once.

| Seconds, before and now | Total | Before the first message | Between exchanges | After the last reply |
|---|---|---|---|---|
| Night, 100 workers | 0.91, 0.42 | 0.42, 0.03 | 0.15, 0.04 | 0.27, 0.26 |
| `fewround run`, 100 workers | 1.04, 0.65 | 0.46, 0.16 | 0.18, 0.08 | 0.30, 0.31 |
| `Client.fit`, 100 workers | 0.34, 0.24 | 0.02, 0.02 | 0.04, 0.03 | 0.19, 0.08 |
| `fewround fit --output`, 100 workers | 0.39, 0.44 | 0.12, 0.12 | 0.04, 0.04 | 0.12, 0.14 |
| Night, 800 workers | 5.13, 1.23 | 3.92, 0.08 | 0.11, 0.12 | 0.24, 0.24 |
| `fewround run`, 800 workers | 4.35, 1.27 | 3.37, 0.23 | 0.10, 0.13 | 0.23, 0.26 |
| `Client.fit`, 800 workers | 1.07, 1.53 | 0.02, 0.02 | 0.08, 0.13 | 0.16, 0.20 |

The last row is worse. Two alternating pairs at a load of 50 gave 1.34 against 1.45 and 1.50 against 1.71, nearly all within the exchanges.
The later version also has other changes of the coordinator, and the cause was not found.

## Each change

| Cause | Change | Its own gain |
|---|---|---|
| One request for each part of a delivery, each with a read of etcd | The parts are concatenated, and each names its bytes in the shared segments | The second column above |
| A rewritten file is removed by its path, and 700 paths became three regular expressions | Globs without a wildcard are a set | The candidate: 103 to 19 ms of CPU time |
| The check of partition spellings searched all paths for each delivered directory | The columns keep their distinct directories | It took 0.43 s on the real leader. The emulated paths have no partitions, so the gain is unmeasured |
| A run's job waited for the commit after its first exchange | It waits only before its result | Unmeasured, since the emulated refit has one exchange. A real night's second one can now overlap the commit's checks |
| The hash index was rewritten 3 s after the commit, beside the result's encoding | It waits for half a second without jobs, and at most 30 s | 1.2 s of CPU time left the night of 50 models |
| The garbage collector ran while the client decoded 40,800 blocks, in four passes | It is paused, and there are two passes | `Fit`: 43 to 25 ms. With `document`: 180 to 61 ms |
| The first full manifest of a snapshot listed its blocks after the last reply | They are listed while the client waits | Not timed alone |
| A run read each result from etcd three times, and compared the two snapshots for each model | Both are cached | 0.15 s of CPU time for the comparisons of 50 models; the reads were not timed alone |
| Three writes for each model, one after another, so two jobs were with the workers at a time | Waiting submissions share a write, and so do verdicts | 50 models: 6.9 to 6.0 s, one run each. All jobs are now queued for the workers early |
| Two binary searches for each sampled hash | One, unless the hash is repeated | Not timed. The second search took 30 ms |

A shared write of submissions saves all their audit lines in the head, and a full store falls back to one job at a time. A verdict with a hold or an
acceptance ends its write, so that each verdict equals that of a serial order.

## On 800 emulated workers

All processes shared five cores, at a load average of 20 to 50. The dataset had 57,600 files.

| Change | Its gain |
|---|---|
| The first round from stored sums also returns the delivery's totals. The leader predicts that request from the previous fit, and sends it separately if the fit then needs another | A Poisson night has no exchange after its round, instead of one or two. On 100 real machines, each had taken 0.8 to 1.1 s with its tail |
| Large files beyond the 512 listed ones share one total | Other families need one such exchange instead of two. Not timed |
| Replies are sparse from 16 KiB on, since each has room for the totals of 512 files | It saves bytes, and no time of the leader: adding a sparse reply takes about 20 µs more |
| A run's jobs rely on its commit's scan for a minute | 800 scans for a night of 20 models, instead of 13,600 |
| Probes are chosen once in each tick, not once for each job | Not timed alone. Ticks had been an eighth of the leader's time for a fit |
| The members of a quorum are intersected as sets | 0.6 s of a restarted leader's profile |

| `emulated_scale.py --etcd --files 57600`: median (worst) of eight, in two alternating runs | 0.5.0 | Now |
|---|---|---|
| A loaded fit: seconds; the leader's CPU seconds | 0.57 (0.73); 0.38 | 0.63 (1.03); 0.37 |
| A night of 800 files, without limits | 0.78 (0.86); 0.67 | 0.67 (0.83); 0.54 |

**The leader is no faster for a fit than in 0.5.0.** No function has more than a tenth of its time. A night of 50 models with limits (`coordination_time.py --workers 800 --files 57600
--changed-files 1600 --models 50`) took 24 and 30 s under a profiler, or 0.5 s of the leader for each model. Before these changes, 20 models had taken 0.5 to 0.6 s each, so the gain is within the noise.
Each model has 800 replies to decode and add, and a manifest of 800 contributions to encode, hash and verify. Only sums in the relays for small replies, and programs in other processes, would change that.

A restart of all coordinators at 1.5 million files took 17.4, 17.1 and 14.1 s until the first result. It needs about 55 core-seconds, of which the emulator has 15, the twelve relays 18,
and the two standbys 15, so five cores cannot do much better. The leader itself has 6, and 2 to 5 for the fit.

## Options that were not built

| Option | Why not |
|---|---|
| Small delivery files inside the commit's request | It saves one request of about 10 ms, but is a second mechanism |
| `Client.fit` fetches the full manifest on first use | A `Fit` must work without its cluster |
| A fit starts during the scan for a forgotten commit, which took 0.05 to 0.15 s on real workers | See [commit-time.md](commit-time.md#the-check-before-a-fit). A dataset with `require_deliveries` has no such scan |
| Results share a write | The leader's CPU time already equals the wall time of 50 models |

## What stands in the way

- **The comparison of rows follows the last hash reply.** Indexing 500,000 sampled hashes takes 40 ms, and their search in the index 85 to 125 ms.
  Then come five writes: the commit, the run, the job, its result and the verdict. All but the last two overlap the job's exchanges, if those outlast the
  hash tasks by 0.2 s. The emulated ones do not, so the last column did not improve. Searching each reply as it arrives would remove most of it.
- **A full manifest has 5.7 MB.** The leader expands it in 30 ms, and the client decodes it in 25 to 40. Only `manifest="compact"` follows the change.
- **A run of 50 models takes 0.12 s of the leader's CPU time for each model,** under one interpreter lock. Of the sampled time with that lock, the program has a quarter,
  the core and its messages a quarter, and the checksum and verification a sixth. Only programs in other processes would change that much.
- **A command needs 0.1 s to start.**

At 1.5 million files, five nights that removed 24,000 files took 2.0 to 2.7 s, and seven ordinary ones 1.0 to 1.3 s, with a sampler running and one
coordinator. The ratio of the medians is 1.9.
