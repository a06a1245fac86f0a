# Moving cached rows to faster workers

## Problem

On 12 one-core virtual machines with 50 million rows each and two replicas, loaded fits decoded
files although every block was cached on some holder: their first exchange took 0.03 to 0.39 s, and
0.4 to 1.0 s after a series of faults. The kernel alone ran at 11 to 20 ns per row on these
machines, and one machine's figure changed from minute to minute.

The scheduler balanced rows by each worker's speed, which it took from every exchange. In the first
exchange only the workers that had just received files took long enough to be timed, so they looked
slow, lost rows in the next fit, and their neighbours decoded in turn.

## Costs

Decoding a row takes 60 to 80 ns there, and it happens while all other workers wait. A fit's passes
over that row take 30 to 50. So a move never pays within one fit, unless its source is far slower
than the rest.

## Options

| Option | Outcome |
|---|---|
| Never move a cached row | Not built. A machine that stays slow would set the time of every fit |
| Move only at a ratio of 2 in place of 1.33 | Not built. It leaves the usual difference between processor generations unbalanced for good |
| Report computation without decoding | Not built. A worker whose cache is too small is really slower, and should lose rows |
| Time only tasks that repeat the previous exchange; smooth by 0.25, not 0.5; let a worker receive 1% of the median load per fit, except from a straggler | Chosen. The three parts were measured only together |

The same machines, files and fault schedule, one series each. In the fault series one worker of the
12 is killed or paused during each fit, and returns before the next.

| Seconds, median and worst | Before | After |
|---|---|---|
| First exchange of 5 loaded fits | 0.19, 0.39 | 0.12, 0.16 |
| 5 loaded fits | 2.99, 3.40 | 3.03, 3.21 |
| 8 fits with a fault | 5.89, 7.96 | 4.45, 7.88 |

The worst run after the change had one round of 5.1 s, whose cause was not found.

The same series showed that a full cache decoded each moved block twice, because it admitted a
column only at its second offer. `column-cache.md` has that change.

## Speeds and layouts

Cells made the mean worker's round twice as fast, but on 96 machines the round still took 1.0 to 1.5 s against a median
task's 0.5. About a tenth of these machines are twice as slow as the rest. They lost files, but a layout costs as much for
some of its files as for all. So they seemed slower still, and went down to 24 files of 50 without any gain.

Each row adds a change, on the same machines with new state. The figures are the rounds of back-to-back loaded fits.

| Change | Fits | Median (worst), s |
|---|---|---|
| None | 14 | 1.04 (1.24) |
| A reply states the work that its layouts saved, and speed is work per second. Only rounds are timed | 7 | 1.08 (1.47) |
| A worker loses its last files first, so that one layout shrinks and the others stay whole | 22 | 1.08 (1.74) |
| The step that waits in the engine can be released; idle work waits while its job is open; a layout serves down to an eighth of its rows | 14 | 1.04 (1.28) |

So none of this shortened the median round measurably, and the guess that it would was wrong. The slow machines lose
processor time to their neighbours, and their speed changes by a factor of two between fits. What the changes remove are
failure modes that the profiles showed:

- Rounds of 1.5 to 1.7 s came from workers that were rebuilding a layout between two exchanges, and decoded the columns
  that it had evicted.
- With four groups and two steps always in the engine, a slow task could release nothing by the time that its peers were idle.
- Merged rows cannot exclude a file, so a worker that lost one would have been rated eight times as slow. Rounds
  over merged rows are therefore not timed. That case was not run.

## Balancing a night's files

A night takes as long as the worker with the most new files. These are the means of that number over 20 deliveries
of a random 2% of the files, with two replicas:

| Workers, and files of each | First holder | Holder with the fewest | With augmenting paths | Their CPU time, ms |
|---|---|---|---|---|
| 16 with 50 | 3.5 | 2.1 | 1.95 | 0.1 |
| 100 with 50 | 4.0 | 2.6 | 2.0 | 0.4 |
| 800 with 50 | 5.15 | 3.05 | 2.05 | 2.8 |
| 100 with 400 | 19.8 | 10.05 | 8.7 | 3.9 |
| 100, uneven (`--size-skew 1`) | 19.45 | 6.15 | 5.15 | 0.3 |
| 800, uneven (`--size-skew 0.5`) | 15.2 | 7.1 | 5.95 | 2.6 |

On a real worker, in four alternating nights each, two files of a million rows took 0.29 s to commit and 0.066 s in the
refit's first round (medians), and three took 0.74 and 0.093. So the time at least follows the count, the paths save
13% to 33% of it from 100 workers, and they stay. The two variants were not timed against each other on a large cluster.

On 4 real workers, the three choices took turns for eight nights each, with 4 random files of a million rows. Seconds, median (worst).
Later rounds are subtracted from the night, because most of these small nights needed a full pass:

| | Least loaded holder, without balancing | Holder with the fewest | With augmenting paths |
|---|---|---|---|
| The first round, which waits for the hashes | 0.28 (0.40) | 0.17 (0.20) | 0.11 (0.18) |
| `refit --commit` | 0.41 (0.64) | 0.44 (0.61) | 0.32 (0.45) |

So the balancing gains 20% of such a night by itself, on a busy machine and with other files in each night, and it stays.
