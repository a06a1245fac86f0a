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

## What is not charged

- A batch of files has its own limit of 256 MiB. It is not reserved.
- Each open segment has up to 96 MiB of samples and statistics, as the manual states.
- The main process keeps a compressed bitmap for each deletion vector that a Delta log still has. Reading a superseded one on demand would free those, but a committed snapshot would
  then become unreadable as soon as `VACUUM` deletes its vector.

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
