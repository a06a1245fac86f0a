# One account for a worker's memory

Testers made a worker with the settings for 4 GiB exceed them in [eight ordinary ways](bugs/memory). The column cache already shared its capacity with resident segments
and with the reservations of builders. Each find was an allocation outside that account, or a limit that counted rows or items instead of bytes.

## The account

A core's `SegmentCache` is its `MemoryAccount`. It has the cache's capacity and an allowance of 512 MiB, and gives them out in this order:

| Claim | When it gives way |
|---|---|
| A reservation: of a builder, of a large item from the disk, or of a pass's tables | It does not. A pass has only 256 MiB of the allowance, and is refused if it would evict a segment |
| Resident segments, with their Python strings | To the reservations of builders and items |
| The fused kernel's plans, beyond 64 MiB | They have at most 3/4 of what is left, and only until the core's last job ends |
| Columns | To all others |

A plan that is in use leaves the cache and is covered by a reservation, so that the plans of paused tasks are charged too.
A refused reservation raises `MemoryLimitError`. The plain kernel then sums the part, or the pass reads the files. That refusal is not cached.

## Options for the plans

A model with `C(month)` has a table of history nodes by month: 888 MiB for a tester's 131 million rows. Only the last option was built.

| Option | Verdict |
|---|---|
| A fixed cache of 64 MiB | Each pass would build all tables again, although 1.9 GiB of the cache were free. One table of up to 640 MiB would still be uncharged |
| One run for every eight classes | It limits a table to 128 MiB, but visits each slot five times and needs a second compiled shape |
| One row for all nodes with equal weights | It needs another array by slot, and gives no bound if policies with equal factors merge |
| Charge the cache, and fall back without room | Chosen |

Eviction by recency would give no hit to repeated passes over more plans than fit, so a model's latest plan goes first.
A table is now filled in one pass over the nodes, and no longer in one for each class.

## Peaks at full size

`benchmarks/worker_memory.py` had two workers with a cache of 2 GiB. Each owned 400 million policy-months with claim notes, and held the other's as replicas.
The figures are GiB of private memory in the larger worker, from one run each on a busy machine. Only row counts were checked.

| Case | A pass has the whole allowance | It has half (chosen) |
|---|---|---|
| The commit, a frequency model and a retention model | 1.48 | 1.65 |
| Three models with `C(month)` | 2.76 | 2.56 |
| A negative binomial model, and a rate with weights | 2.99 | 3.08 |
| Late claims in 12 of 36 months, and two refits | 3.25 | 3.14 |
| One worker with all 800 million rows: frequency and retention | 3.32 | 3.12 |
| The same with `C(month)` | Killed at the cap of 3.5 | 3.45 |

The last case has little margin, and its bytes outside the account were not itemized. Rare flags, wide files, several cores and a real cgroup were not run at this size.

## Cost

`dense_workers.py --rows 2e7 --perils 5` alternated three times with the same commit without these changes. The figures are the worker's core-seconds: the median, and the range.
Other work shared the machine, so runs of the same code differ by up to 50%.

| Case | Without | With |
|---|---|---|
| A first commit, without and with a registered model | 3.3 (3.0 to 4.2) | 3.5 (3.0 to 3.9) |
| The first fit | 0.17 (0.16 to 0.24) | 0.25 (0.20 to 0.25) |
| A new formula | 0.12 (0.10 to 0.17) | 0.13 (0.10 to 0.15) |
| Two nights | 0.40 and 0.48 (0.31 to 0.54) | 0.39 and 0.49 (0.37 to 0.50) |

An earlier comparison with 0.6.0 included all other changes since that release, and shared its core with the run at full size. Commits took 1.11 to 1.16 times as long, a first fit 1.4 times,
a new formula 1.19 times, one with `C(year)` 1.5 times, and nights 1.05 to 1.15 times. Both comparisons need a quiet machine.

## Working memory

That account still omitted much, and [many fits beyond the cache](bugs/memory/many-fits-beyond-the-cache.md) got workers killed. A probe found these, in MiB: retained samples (up to 1,680), the free pages of the
pool (340) and of the heap (190), two shared caches (128 each), the segments' statistics, and the batches and samples of paused tasks. A paused task also keeps arrays that the cache has evicted.

The rule was to charge each allocation before it is made. That cannot cover free pages or evicted arrays, and each earlier round had found further allocations. The replay below had two workers, a cache of 620 MiB, 329 million rows,
ten clients, a night and a paused worker. It is not deterministic.

| Option | Peak beyond the cache, MiB | Verdict |
|---|---|---|
| No change | 811, 1,707 and 2,276 | |
| A limit of 256 MiB for retained samples | 1,118 | A second limit, which leaves out paused tasks |
| Retained samples as reservations | 834, in a run with few samples | They evict segments without a bound |
| An estimate for each task, reserved at its start | Not built | Its worst case, a batch and two samples, is over 500 MiB, so two scans could hardly ever share a decode |
| **Measure the process before each batch** | 867, with an allowance of 768 | Chosen |

*Working memory* is the growth of the process's private memory, less the cached columns, segments and plans. A task measures it in `check_interrupt`, at most every 50 ms, which takes 0.2 ms.
Builders, large items and tables are still reserved beforehand. What exceeds 640 MiB takes the cache's space, so the sum stays at the cache plus that allowance, whatever the number of jobs. Only the growth of the running task
between two measurements comes on top. That was 330 MiB at most. In the one case that was traced, a task was joining two samples.

Without a further rule, enough tasks would evict the whole cache. So there is a *shortage* once working memory exceeds the allowance, the reservations and half of the space that no segment needs. The core then does this, in order:

1. It returns the free pages of the pool and the heap.
2. It evicts the least recently used samples and masks of open jobs.
3. It runs one started task to its end before any other of that priority. A task of a higher priority still starts, unless three priorities have already started.
4. If at most two tasks have started, it evicts the segments' statistics. An earlier version did so at once, although every job then computes them again.

A segment without a copy on disk is closed if nothing else can give way. The main process of a worker with several cores is not measured.

### Peaks

`benchmarks/worker_memory.py --disk-cache-bytes 2000000000` ran once for each column, on a busy machine. That quota leaves some replicas without a segment. The late claims come in two nights now.
The figures are GiB of private memory in the larger worker, with a cap of 3.5. Only row counts were checked. A figure may include the peak of the preceding case.

| Case | An allowance of 768 MiB | 640 MiB (chosen) |
|---|---|---|
| The commit, a frequency model and a retention model | 1.52 | 1.46 |
| Three models with `C(month)` | 2.71 | 2.60 |
| A negative binomial model, and a rate with weights | 2.85 | 2.77 |
| Late claims in 9 of 36 months, and two refits | 2.98 | 2.91 |
| Twenty clients, a night with late claims in 3 months, and a peer's pause of two minutes | 3.32 | 2.93; a probe within the worker saw 2.96 |
| One worker with all 800 million rows: frequency, retention and `C(month)` | Not run | 2.93 |

In the first run, a fault of the benchmark stopped some clients and omitted the last case. Rare flags and wide files ran only at the sizes of the testers' scripts, since
500 flags would take over an hour at this size. Several cores and a real cgroup were not run.

### Cost

`dense_workers.py --rows 2e7 --perils 5` alternated three times between commit e316af87 and the same with this change. The figures are the worker's core-seconds: the median, and the worst.

| Case | Without | With |
|---|---|---|
| A first commit, without and with a registered model | 3.15 (3.58) and 3.55 (3.82) | 3.45 (3.70) and 3.31 (3.93) |
| The first fit | 0.21 (0.23) | 0.21 (0.21) |
| A new formula | 0.15 (0.17) | 0.14 (0.17) |
| Two nights | 0.37 (0.38) and 0.39 (0.42) | 0.37 (0.42) and 0.41 (0.45) |

[On real machines](worker-memory-on-machines.md), the first fits of 50 models took 121 s instead of 90, in one run each. One worker with 400 million rows and a cache of 1.93 GB did not repeat that:
29.0 core-seconds instead of 27.9, with 384 MiB of working memory and no shortage. It had no replicas and no hedges, so the cause on those machines is still unknown.

## The main job on an idle machine

`dense_workers.py --rows 5e7 --perils 2 --cases new-formula night --repeats 1` alternated between 0.6.0 and commit d45e61fe, which has the other fixes of this release too.
The figures are the worker's core-seconds in each run. The first run of 0.6.0 timed out while it wrote the data.

| Case | 0.6.0 | d45e61fe |
|---|---|---|
| Commit | 7.16, 7.39 | 7.49, 7.40, 7.33 |
| First fit | 0.25, 0.26 | 0.31, 0.26, 0.25 |
| New formula | 0.20, 0.21 | 0.24, 0.21, 0.24 |
| First night | 0.52, 0.40 | 0.56, 0.40, 0.57 |
| Second night | 0.54, 0.43 | 0.52, 0.52, 0.50 |

The ranges overlap in every case, but so few runs cannot exclude a slowdown of 10%.
