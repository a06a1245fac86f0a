# The coordinator's time with 1,000 workers and 40,000 files

The target is 0.5 s of coordinator time per fit. **It is missed**: 1.0 to 1.4 s with emulated workers,
TLS and etcd, and 3.1 s with 1,000 real processes that share five cores. `relays.md` continues this.

## Method

All figures are from six cores of a shared AMD EPYC virtual machine with a load average of 10 to 30.
Runs of one version differed by up to 40%.

1,000 real workers on five cores starved etcd, and no leader kept its lease. So the profiles come from
emulated workers: four processes with 250 real sessions each, over TLS, which compute each request once
and repeat the reply. They answer at once, so the coordinator is the bottleneck. They measure time only,
and their answers were not checked. The data has 40,000 blocks on two replicas, 60 parameters and two
rounds. A night restates one file of each worker. `py-spy` and `perf` gave the profiles.

## Changes

Median CPU seconds, from one run of each version (8 fits, 4 nights):

| Version | Loaded fit | Night's commit | Night's fit |
|---|---|---|---|
| Before | 2.06 | 1.31 | 2.32 |
| 6f1ce29: reused assignment, bits for ranges, direct frames, announcements in scans | 1.41 | 0.78 to 0.95 | 2.06 to 2.15 |
| 11eb2e2: incremental assignment, sums as one array, cheaper search for compactions | 1.02 to 1.08 | 0.80 | 1.39 to 1.76 |
| 78d2d94: inventories as differences | 0.98 | 0.64 | 1.52 |

The changes within a commit were not timed alone. Their shares of the profile, in sampled milliseconds:

| Step | Before | After |
|---|---|---|
| Assignment and creation of a loaded fit's tasks | 235 | 74 |
| Coverage for the manifest | 142 | under 34 |
| The result's block list | 84 | 48 |
| Adding the replies | 103 | under 65 |
| Assignment after a night's commit | 367 | 142 |
| Search for compactions | 201 | 114 |

The first and the last version, alternately (median wall time through the CLI, and CPU time). Emulators
that were slow to exit shared the cores in the later runs.

| Run | Loaded, before | After | Commit and fit, before | After |
|---|---|---|---|---|
| 1 | 2.16 (1.90) | 1.12 (0.98) | 3.49 (3.14) | 2.48 (2.15) |
| 2 | 2.35 (2.07) | 1.68 (1.39) | 3.82 (3.37) | 2.91 (2.46) |
| 3 | 2.60 (2.18) | 1.93 (1.19) | 3.85 (3.30) | 3.71 (2.41) |

## What remains

A fit is 7,000 messages out, 6,000 in, and 122 MB through TLS. A task and its reply cost about 150 µs
here, mostly in the socket calls, OpenSSL, the event loop and the WebSocket parser. Fewer exchanges or
an aggregation tree would reduce that; work for each block no longer would.

`benchmarks/coordinator.py --cores 6 --repeats 3` (SQLite, no TLS, answers checked) gives a median of
3.09 s and at worst 3.53 s. Its fits last 5 s, because the workers wait for cores. The likely cause of
the difference is that each busy worker sends seven heartbeats a second, and that messages arrive one
at a time. That run was not profiled, and has no figure for the earlier version on the same cores.

## Network and memory

A task listed 40 bytes for each file in each exchange: 317 KB for each worker and fit with 4,000 files
on 8 workers. With one bit for each file it is 123 KB, and 122 KB with 40 files a worker (two rounds).

An exchange held every reply, to add them in a fixed order: 800 MB for one triangle of 500 parameters
from 800 workers. It now holds 256 MiB and adds the rest on arrival. Replies that are in transit at the
same time still take their space.

## Faults

`benchmarks/faults.py --cores 6 --workers 6`: 20 million rows, two replicas, three coordinators, 20 runs
each, all answers checked. Every case meets its target.

| Case | Median | 95th percentile | Worst | Target |
|---|---|---|---|---|
| Fault-free | 0.30 | 0.37 | 0.38 | |
| Worker killed | 0.40 | 0.47 | 0.51 | 1.45 |
| Worker paused | 0.78 | 0.83 | 0.85 | 1.45 |
| Leader killed | 2.66 | 2.98 | 3.06 | 5.30 |
| Leader paused | 2.62 | 3.01 | 3.08 | 5.30 |

Its first version changed the reference levels of every fit, and its 181 pooled fits had not finished
after two minutes. It now only reorders the terms, so one pooled fit checks them all.

## Failures

- Huge pages for the heap (`glibc.malloc.hugetlb=1`, with and without `PYTHONMALLOC=malloc`): 1.32 and
  1.36 s against 1.43 s, within the noise.
- No garbage collection: 1.08 s against 1.02 s.
- An assignment that was saved whole, keyed on the snapshot and the inventories, gained nothing on the
  night's fit, because 2% of the files touch every worker.
- Rejected by reasoning: naming an earlier task's ranges by a digest leaves a connection's first fit
  linear in the file count.

## The new ranges of a run's refits

Each refit of a run searched the same parts for the same new blocks. The planner now keeps each dataset's last result, for equal block ids and identical parts. With 800 workers and 6,400 new files
on a busy machine, the first search took 232 ms of CPU time, and each further one takes at most 1 ms. The plan of the commit's exchange took 39 to 98 ms there. Half of that is
`assign_evenly`, and no single step dominates it, so it is unchanged.
