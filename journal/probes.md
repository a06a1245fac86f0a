# Probes, suspects and hedges

## Problem

On 100 one-core machines, a paused worker added 1.1 to 1.4 s to a fit of 1.9 s, and an 80 ms round trip with
0.5% loss added 1.7 s (5.2 at worst). On one machine a pause added 0.46 s, nearly all of it the three missed heartbeats.

The limit is the takeover's work: a replica needs about 80 ns for each row that it must decode. On the long link it is
one round trip for each exchange, and one more for a lost segment: with 100 workers nearly every exchange has one.

## Detection

| Option | Outcome |
|---|---|
| Faster heartbeats | Not built. 800 busy workers already sent 5,300 a second |
| A timeout from the gaps between heartbeats | Not built. It cannot be shorter than their interval |
| The leader probes the workers that owe a reply, the longest silent first, at most 24 in a tick | Chosen. Its cost is bounded, and it is fastest in an exchange's tail, where it matters. Busy heartbeats are gone |

The timeout is 40 ms, plus twice the mean delay, plus four deviations. A reply also gets the rest of the tick in which
the timeout ends, since a leader that has stalled runs its timer before it has read its sockets.

False suspicion of busy one-core workers was expected, but did not occur. In 37 fits of 12 million rows per worker, 1,086 replies
came within the probe's tick, about 50 later, and only the seven fits with a pause had hedges. With 800 emulated workers and the
leader on four cores, 17 tasks were hedged needlessly in seven jobs, each in a job's first exchange.

## A false alarm must be cheap

In 0.3.0 the first hedge to reply invalidated the whole task, and the rows then stayed with the replicas for the job.
Now a task's hedges count only together, run after the replica's own task, and are withdrawn when the worker answers.
They become ordinary tasks only once it is late.

The same hedge prepares the round. A quorum cancels it, but the batches that it has decoded stay cached, and the next
exchange gives the same rows to the same replicas at once. So no message for prefetching was needed.

A quorum may close before a suspect's scan, but the round may not: a false alarm must not skip the check for uncommitted
files. A worker that pauses before a short fit therefore holds it until it is late, after 0.35 s.

## Loss

The kernel had no netem, so `benchmarks/long_link.py` delays and drops IP packets on a TUN device. With 24 real workers and 2% loss,
which loses about as many packets per exchange as 100 workers at 0.5%:

| Seven fits, four cores | Added, median (worst) | Workers declared late | Fits whose round had a takeover |
|---|---|---|---|
| 0.3.0, four exchanges | 2.18 (2.48); 2.48 (2.82) | 93 in the second series | 7 |
| Probes and hedges, four exchanges | 1.10 (1.41) | Not counted | Not counted |
| Three exchanges, and a probe in every tick | 0.76 (1.98) | Not counted; 4 hedges | 0 |

So loss did cause needless takeovers. A series before the last row's gave 1.00 (1.45); it slept before each fit, which
let the workers' idle work compete for the four cores.

A lost last segment waits for TCP's tail probe or timeout, at least 200 ms more than a round trip. Any later packet lets
TCP find the loss at once, and the leader's probes are such packets, in both directions. A model with 100 plain
connections, BBR, and replies of 60, 0.5 and 15 KB shows what each option gains alone (28 fits; median and worst added):

| Option | MTU 1,500 | MTU 60,000 |
|---|---|---|
| No traffic while a task runs | 1.24 (2.60) | 0.81 (1.44) |
| A probe every 50 ms, 24 in a tick | 0.85 (1.43) | 0.60 (0.91) |
| The same with `TCP_RTO_MIN_US` at 10 ms | 0.79 (1.21) | 0.55 (0.73) |
| The same with a heartbeat 5 ms after each reply instead | 0.71 (1.11) | 0.53 (0.72) |
| A probe of every link in every tick: chosen for long links | 0.68 (0.99) | 0.49 (0.63) |

The socket option needs Linux 6.15, and gained under 10%. In shorter series, CUBIC took 0.99 s against BBR's 0.68 with
small packets, nearly all of the difference in the 60 KB reply, and a first reply of 14 KB gave 0.56. So a smaller summary is the next step on
such links. The model's first run showed probes doing harm: its sockets had Nagle's algorithm on.

## The takeover

With `synth`'s placement a worker shares files with 16 peers, 6 or 7 with each. The first commit's plan gave all of a pair's
files to one of the two, so a takeover fell on 8 replicas. It now divides each set of holders' files evenly:

| 100 workers with 50 files each | Largest share of a takeover, files | Files per worker | Time per file |
|---|---|---|---|
| Least loaded holder | 7 | 44 to 53 | 3 µs |
| The fewest shared files among holders of similar load | 6 | 48 to 53 | 9 µs |
| The same, counting unassigned files in halves: chosen | 4 | 50 | 6 µs |

A commit of over 8,192 files is planned in batches. While those knew nothing of each other's pairs, the largest share on 800 workers
was 5.4 files on average and 7 at worst, and 7 for all workers if the batches were months. Dividing groups of two or three files gave
4.9, but made the batches 5% longer. Now the pairs' counts are kept between batches, and weigh three times a holder's load: 4.0 and 5,
and 4 for months. The batches' longest tasks then have 55 files in all instead of 54, and a plan takes 18% longer.

Pauses at a random time added 0.47 s with 4 peers, 0.16 with 8 and 0.12 with 16 (16 million rows per worker, five fits each,
three clusters at once, so the last is noisy). Groups in which all share files give each worker the fewest peers for that spread.

Replicas do not store their peers' columns. From a disk, loading takes 57 ns per row against 71 for Parquet
([columns-on-disk.md](columns-on-disk.md)), a 4 GiB machine has no page cache for them, and they would double the disk cache and
its idle work. A stored sample cannot serve the round. A takeover does use whatever its worker has stored.

## One machine

24 workers and 100 million rows, seven fits in each series; seconds added, median (worst):

| Pause | 0.3.0 | Three series |
|---|---|---|
| At a random time | 0.46 (0.50) | 0.11 (0.34), 0.13 (0.25), 0.12 (0.17) |
| Before the fit | 0.47 (0.51) | 0.13 (0.26), 0.16 (0.28), 0.18 (0.37) |
