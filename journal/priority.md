# Sharing a worker's cores and memory among jobs

Measured with `benchmarks/features.py` on 8 cores of a virtual machine that other work shared. The order within a priority is in `scheduling.md`.

## An urgent job among five clients

The target is 1.3 times the job's time alone. Tasks already ran by priority, but a thread pauses only
between batches. Whenever the urgent job was at the coordinator, another job began a batch of a
million rows, which then shared the core with the urgent job's next task. Its program also competed
with the urgent one in the coordinator.

A finished task now keeps its cores from lower priorities until its job's next task, the job's end, or
0.2 s. Jobs of equal priority are not affected. With 20 million rows, four clients that fit without
pause, and six urgent fits at random times, as median (worst):

| | Alone, s | Urgent, s | Ratio | Five equal clients, share of serial throughput |
|---|---|---|---|---|
| Cores released at once | 0.155 | 0.257 | 1.66 (2.71) | 127% (104%) |
| Cores kept | 0.157 | 0.207 | 1.32 (1.71) | 138% (111%) |

The remaining 50 ms are probably paid once, before the first task: the submission and the scan compete
with busy workers for the same cores, and the running batches must end. Not tried: a higher nice value
for the computing threads. It would also yield the cores to every other process of the machine.

## Threads per task

Child processes have since replaced the threads of this section and the next; see `cores.md`.

We assumed that more threads are never slower once each has 250,000 rows. Each thread draws its own
sample and fits its own sub-blocks, which costs about 35 ms under the GIL. One worker, 40 million rows,
8 cores, seconds:

| Threads | Cold | Loaded | Of which summary | Of which pilot |
|---|---|---|---|---|
| 4 | 1.71 | 0.78, 0.80 | 0.41 | 0.04 |
| 8 | 1.71 | 0.93, 1.03 | 0.58 | 0.16 |
| 16 | 2.14 | 1.06, 1.08 | 0.59 | 0.22 |
| 64 | 4.88 | 3.16, 3.17 | 1.48 | 0.97 |

The last two rows oversubscribe the cores, but a serial cost does not depend on that. A time of
`a * threads + b * rows / threads` is least at a number of threads proportional to the square root of
the rows, so a task now uses `sqrt(rows / 500,000)`: 8 for 40 million rows, and 32 for 512 million.

## Memory beside the cache

One fit had peaked at 1,043 MiB, so the gap seemed small. Three concurrent fits of 40 million rows
showed that memory grew with threads times jobs, because a paused thread keeps its batch. The idle
process takes 250 MiB.

| Peak beside the cache, MiB | A tenth cached | All cached |
|---|---|---|
| 8 threads | 1,574 | 1,128 |
| 64 threads | 5,463 | 2,477 |
| At most six streaming threads, which equal priorities cannot pause (8 and 64 threads) | 1,292 | 2,124 |

The next rows have 20 million rows, and the square-root rule for threads:

| Peak with 8 and 64 threads, MiB | A tenth cached | All cached |
|---|---|---|
| Six streaming threads | 1,130 and 1,101 | 777 and 1,185 |
| Four, and malloc's arenas limited before the first thread starts | 786 and 802 | 631 and 910 |

The arena limit had been set after the first scan, whose threads had already created arenas. The
right column shows its gain alone, since nothing streams there. Cached tasks of hundreds of millions of
rows use more threads, each with a sample and, under `where`, a copy of its batch; they were not
measured and can probably exceed 1 GiB.

Six streaming threads were also no faster than four: decoding 20 million rows took 0.93 s in one
thread, 0.41–0.45 s in four and 0.43–0.57 s in six, with twice as many context switches. We suspected
the checksums' short calls, but removing them changed nothing, nor did larger reads or a shorter switch
interval. So the threads of one worker decode only about 2.3 times as fast as one. Decoding all columns
of a segment in one call without the GIL would be the next step.

Smaller batches were rejected without a build: Python costs about 2 ms per decoded batch, so batches
small enough for 64 threads would leave work for only three or four.
