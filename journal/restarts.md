# Brief absences, restarts and failovers on a busy cluster

## Problem

On 100 one-core machines, with 20 clients and a worker paused or without power every 6 s, throughput was 0.82 times that
without faults and the 95th percentile 1.39 times. One pause added 0.47 s to a fit, and 0.89 s at worst.

A worker's 50 files fall on 16 peers, at most 4 on each. A peer needs 0.25 s to decode them, and then about 12% longer for
each fit, since they have no cells. A small cluster hides every effect below, because its caches are not full. So the test was one
real peer at full size: 50 million own rows in cells, a cache of 2 GB, and three small workers that share 4 files each with it and
are paused in turn. It gave 0.75 and 1.55, and a log of each task's time and decoded columns showed why.

## A brief absence

| Cause | Change |
|---|---|
| New plans merged the absent worker's rows into the peers' own tasks. Each change invalidated their joined samples, and started builds of layouts | A worker keeps its part for 15 s after its last message, and while it warms up, unless more than an eighth are absent. Peers borrow its rows in separate tasks |
| A job kept its takeovers after the worker had returned | A job's plan changes only for a slow or failing worker |
| A returning worker owes a scan to every job. All jobs older than 4 s were then `delayed` for a tick, and since those do not count as running, all 20 were admitted | The 4 s count from the worker's return |
| A reply after a pause had the pause in its time, which could lower the worker's speed by almost half and move its files. Found by reading | A task whose worker was a suspect measures no speed |
| A full cache rejected borrowed columns, so each exchange decoded them again: 0.15 to 0.35 s instead of 0.02 to 0.05 | They replace own columns that the last job has not used, which with cells are most of them |
| Joined samples, one for each set of rare factors and of files, evicted the batches' samples. A miss decodes all columns of a model, up to 0.9 s | Joined samples use only free space. For 20 models the batches need 34 of 134 MB |

With all but the last, the peer gave 0.85 and 1.23; with all, 0.97 and 1.08. Each is one run on a busy machine, and the other
changes were not timed alone. On 96 real machines, with the changes of the next section, a pause then added 0.10 s
(0.35 at worst, ten fits). Twenty clients had 3,166 fits per hour and a 95th percentile of 24.4 s with faults, against 2,940 to
3,000 and 29 s without. That the faults seem to gain shows how much the series vary.

## A restart

| Cause | Change |
|---|---|
| The files' hashes were not synced, and their signatures had the device number, which a remount can change. A worker then read 2.2 GB before it connected | They are synced, and have no device number. Reads still verify checksums |
| The warm-up's record was replaced in every job without a sync, so a power loss could leave none, and the cold worker got its rows at once | It is synced, in a thread |
| The warm-up had one model's columns and no cells. A round then takes 0.6 s instead of 0.24, and a busy cluster has no idle time for a build | It repeats the last 8 models and the last build, about 11 s, while the peers keep the rows |
| A worker waited 1 s for its warm-up before it connected | Only if that warm-up is short |

These were found by reading, and not timed alone. What remains is 2.3 s from the process's start: 1.6 s of imports without
bytecode files, and 0.7 s to load kernels. The hash samples stay unsynced, since a night waits for their write.

A commit also waited 5 s for the memory reservation of a worker's paused child. A child that does not answer an empty
reservation within 0.5 s is now left out. One that pauses during its reservation still costs the 5 s.

## Options in a model

The model has the real core, and 100 workers whose speeds are lognormal (0.25) and drift. A restarted one connects after 7 s and
is warm 13 s later. Each figure is the range over seeds, with 60 s of 20 clients or 20 fits.

| Option | Throughput with faults | 95th percentile with faults | Outcome |
|---|---|---|---|
| The chosen design, 8 seeds | 0.92 to 0.98 | 1.00 to 1.24 | A pause adds 0.15 to 0.24 s, and 0.48 at worst |
| 16 more jobs run while others wait for a round's last fifth, 4 seeds | 0.94 to 1.05 | 0.84 to 1.17 | Dropped. The percentile without faults rose by 12% to 20%, and throughput by 1% at most |
| Takeovers before a round run last, 8 seeds | 0.94 to 1.01 | 0.99 to 1.20 | Not built. It gains 2 points, and a quorum that needs them could starve |
| 32 peers instead of 16, 4 seeds | 0.94 to 0.98 | 1.01 to 1.05 | A pause adds at most 0.13 s, and 0.40 at worst. Twice as many pairs share files |

With speeds that vary by 0.4, the worst pause adds 0.4 to 1.15 s: only a slow peer has those files, and it must decode them. A lower
bound would need both partial replies from the worker that fails and hedges of the peer's own rows. Neither was built.

With 800 workers and 8 faults in each fit of 1.9 s, the model's fits take 2.2 s, and 2.6 at worst, if no two victims are peers.
Among 8 random victims two are peers in 43% of the fits (28 pairs, 16 of 799). Those fits wait for a return: 3.2 to 4.4 s after pauses of
3 s, and up to 8 s after two kills. Only a third replica avoids that.

## A leader's failure

`busy_cluster.py failover`, 40 million rows on 4 shared cores. A fit takes 0.3 s alone and 3 s among the 20 clients. The failover took
2.4 to 3.2 s, and the median interrupted fit 0.4 to 1.3 s more than both together.

| Option | Outcome |
|---|---|
| Workers keep each batch's validation. A new leader has no cached levels, so every resumed job validated all rows | Chosen. On 50 million rows in cells, the first fit of a new leader took 2.43, 3.01 and 1.08 s, and its columns evicted the cells. It now takes 0.55, 0.52 and 0.56 s, like any other. The small benchmark shows no change: 0.3 to 1.4 s |
| Workers replay their replies to the same tasks of a new leader (commit 60cd4ad) | Reverted: -0.1 to 1.0 s in eight failovers. If one file has moved, the summary's sum differs, and with it every later request |

So a failure still costs the steps that the eight running jobs had done: up to five fits' time on an idle cluster, and under half
of a fit's time at that load.

## The first burst after idle time

A column that is offered twice evicts any entry that was not used in between. Eight jobs draw their samples before the first round,
so their columns could evict cells. Those steps now count as a use of the layouts. A test shows the eviction; the full-size peer did not.

There the first burst had 5,500 fits per hour and the second 8,000, because each new set of rare factors draws its sample from the
columns again, for 0.6 to 2 s. Keeping the values of each factor's rare rows separately would avoid that, and was not built.
