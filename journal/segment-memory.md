# Segments beyond the cache, and a worker's peak memory

## Problem

On [100 machines](where-time-goes.md#the-third-table-segments-that-exceed-the-cache), fits took 26 to 40 s instead of 4.8 once the segments exceeded the cache, and
earlier builds lost workers for lack of memory. That run had also followed a restart, so the cause was open.

Figures are from one worker with 400 million policy-months and 25 perils, on one core of a shared AMD EPYC (Zen 5) virtual machine. Its segments take 1.47 GB.
Links to the same files under other names stood for its replicas. Each figure is from one run, and its fits were not checked unless it says so.
The files were in the page cache, so a real disk adds the time of the bytes that are read.

## The cache was not the cause

We first suspected that a cyclic scan evicts each segment before its next use. It does not. With room for 83% of the segments, the earlier code read 252 MB in each round,
and a fit took 1.1 s instead of 1.0.

The restart was the cause. It was onto other source code, which empties `segments/` and `sums/`. The same on one worker gave these faults:

| Fault | Before | After | Change |
|---|---|---|---|
| After a registered model's job, all replicas were packed ahead of other jobs | The next fit took 39.6 s | 1.1 s | Only a night's replicas have that rank. More wait for idle time, and after ten minutes for the next such job, beside which they run |
| The restart's own build stayed paused while a job packed the same rows, and then packed them again | 32 core-seconds more, and a fit read 2.2 GB | None | The job cancels it |
| Replicas that waited for their segments first got a fit's sums, from their files | All replicas were packed after 96 core-seconds of idle time | 40 | Those rows get no sums, like packed ones |
| A sample read each part that was not resident again for each column | The first fit with room for 42% read 17.9 GB, in 5.9 s | At most five reads of the excess | One visit of a part gathers all columns |
| A check for lost segments, every 15 s, restarted the current step of the replicas' build | Not measured | | It waits for that build |

The logs of the 100 machines were not examined, so the first fault is the probable cause there, and not a proven one.

## What stays in memory

| Option | Outcome |
|---|---|
| Whole parts, in the order of their first use | The earlier design. A part has up to 650 MB, which a pass needed beside the full cache |
| Smaller parts | Not built. [Smaller cells](segment-lifecycle.md#which-rows-form-a-segment) slow every fit by 20 to 35% |
| Single arrays, in the order of their first use | Not built. The excess would lie in the last part, so a pass would still need all of it at once |
| **Single arrays, with an equal share of each part** | Chosen. A pass reads the same bytes, and holds only one part's share of them |

| Room for the segments | Read in each round, before; after | Memory during a fit beyond that between fits, before; after | A fit in seconds, before; after |
|---|---|---|---|
| 83% | 252; 260 MB | 0.23; 0.08 GiB | 1.1 to 1.2; 0.9 to 1.1 |
| 42% | 879; 860 MB | 0.44; 0.28 GiB | 1.3 to 2.6; 1.1 to 1.3 |

A dataset's own segments have one rank, however long ago each was used. With ranks by the last use, the first fit after a pause would move the excess from each segment to the next.
So the idle work names the own segments after each job, and the others give way.

## Peak memory

| Cause | Change |
|---|---|
| A builder and its record flow referred to each other | The callback belongs to a separate object. Both forced collections are deleted |
| A recursive closure in a fit's sample referred to the segment. So a removed segment stayed until a full collection, which a worker seldom runs | It is a plain function, and a removed segment drops its arrays whatever refers to it |
| A failed task's error was in a cycle with its frames. A night replaced four files during a restart's build, and the four lost builders took the worker to 4.0 GiB | The runner drops the tracebacks once it has logged them, and a step omits the files that are known to be gone. The same night peaks at 2.5 |
| A builder reserved its memory only against columns. New and borrowed segments could take the same space | It reserves against both, beyond 512 MiB that all builders of a core share. What was evicted is loaded afterwards |
| Each replica that had served a takeover kept its samples | A full cache closes it after a minute |

The second cause appeared only once the collections were gone: two joins then took the worker to 4.1 GiB. A count of the live buffers found it.

| Peak in GiB, with a cache of 2.05 GB | Before | After |
|---|---|---|
| The first commit's builds | 2.83 | 1.87 |
| The first fits of 50 models, and two of their nights | Not measured | 2.78 |
| 50 models with a full cache, while the replicas are packed | Not measured | 2.64 |
| A night of 50 models beside a join of all rows | Not measured | 3.08 |

A commit loads its segments only after its last builder has ended, which makes its peak that of the loaded worker, about 2.0. Leaving that to idle time made an
immediate first fit 0.4 core-seconds slower.

## A full quota on 100 machines

A later run on 100 machines had the first of these changes, and a disk quota of 3.6 GB. After an upgrade its fits took 18 to 44 s, and the kernel killed eight workers, one of them twice.

Every worker began to pack at about the same second, and those that had started first packed the most: 343 to 746 million rows instead of 416. So a job had given them the rows of workers that were
still compiling. Their segments took up to 3.0 GB, and the leader later moved rows back.

| Fault | Change |
|---|---|
| The segments of rows that had moved away were protected for an hour, so own builds of up to 144 million rows failed | After each job and each step of a build, all but the latest segments of the own rows may be evicted at once |
| A refit took moved files for restatements, because their sizes were equal, and decoded them in vain for up to 35 s | Only the snapshot's new blocks are candidates |
| A job that ended while another packed its rows had them packed again | The idle work waits for a running build |
| Eight kills followed files that were replaced during a build | That is the leak of a failed task, above |
| One kill did not. We suspect a whole part that a join or a takeover read from the disk, beside a builder | A task reserves such a read like a builder. This cause is not proven |

Four workers on one machine, with a quarter of the rows, the cache and the quota each, then went through an upgrade in which one returned late, and two nights. No own row was left without a segment, no fit after the
return's first took over 2.2 s, and all 14 fits were checked.

## New months

Each night of the benchmark adds 4 million policies with one month. They cannot merge with anything, and take 75 MB. So the growth of the merged rows on 100 machines came from the data.

A real month has the same policies. We therefore committed 20 months, and delivered the other four one at a time. Each adds 17 million merged rows to 50 million, until every second one causes a join.
The joins had five faults:

| Fault | Change |
|---|---|
| A registered model's build cancelled the idle work, which only the next job resubmitted | The build resubmits it |
| The join's size was estimated from the latest segment, a single month, and so five times too high for the disk quota | The estimate uses the best merged segment |
| A large segment's slots passed through the builder's table before any row of the new months arrived. 237 million rows gave 43 million merged ones, instead of about 36 | Segments are added in stages of whole series, which fit in the table |
| Eight jobs without idle time made the join run beside them, so a night of 50 models took 65 s instead of 27 | A join waits ten minutes for idle time |
| Tasks preferred an old segment, which has more rows for each slot, and then read its join for the new months | A segment is removed once later ones with the same columns have all of its rows |

| After four months | Segments, GB | A fit, core-seconds | Read by that fit, GB |
|---|---|---|---|
| Before | 2.6 | 1.7 | 1.6 |
| After | 1.6 | 1.1 | 0 |

The last fit of both runs was checked. A join of all rows takes 19 core-seconds of idle time, against about 14 without stages. Beside the old segments its builder has the least memory, so its
parts are smaller, and a fit costs 1.1 where it costs 0.9 after a first commit of all months. A join after every month would save 29% of each pass in half of
the months, and double that work. A delivery of a few series in each night would then rewrite large segments nightly, so the threshold stays at 1.5.

A join writes each new segment before it removes the old ones. With a quota of 2.4 GB it therefore failed, the fourth month found no space, and a fit took 3.9 s. With 3.1 GB it succeeds.
