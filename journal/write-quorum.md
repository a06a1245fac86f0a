# A quorum of workers for each write

[Faults that no node can observe](unobservable-faults.md) showed two histories with the same evidence: a current store, and an old image whose workers had missed
the later writes. That holds only if a write may be confirmed without those workers. It no longer may.

## The rule

The store has a set of n workers and a count w. A response waits until w of them have saved the revision of the last decision. A cold start needs n − w + 1 of the set
in the store that it finds, each with a saved revision. One of them has then seen a revision after any image that lacks a confirmed write.

The set changes in two writes. The first has both sets, and both must acknowledge it. A cold start uses the later set.
`test_quorums.py` checks the intersection on random histories, for every earlier image.

| Option for w | What happened |
|---|---|
| Half, rounded up | Three tests failed, in which two of three workers are killed together and the third has all rows. It would also stop writes without the larger of two zones |
| 1 | Not built. No write would wait, but one machine of 800 that fails in a power cut would stop the cold start |
| At most half, n divided by the replica count and rounded down, and the workers outside the largest zone | Chosen. With evenly placed blocks, any workers that have all rows of all datasets can confirm a write |

| Option for the set | What happened |
|---|---|
| All holders, always | Not built. With three replicas, a worker that has been down for a week would stop a cold start |
| Shrink to one worker | Not built. Half would then confirm a restart of two workers, but writes would stop if they failed in turn |
| Shrink to the followers, down to two | Chosen. Draining workers leave it before the drain's answer: without that, a drained worker's stop counted as a failure |

Submissions, cancellations, refusals, drains and retirements need no quorum, because operators use them while workers are down. At first a retirement did need it, and the last dead worker could not be retired.

At first every response waited for the last decision, and a new holder joined the set up to 0.1 s after its commit. A fault test then could not read a model while all workers were paused,
and the stop of the first holder blocked writes beside a second one. So a listing waits for only 0.5 s, and a commit's answer follows the change of the set.

One fault test restarts the only coordinator while one of three workers is paused, and others write with one of three. No rule allows both. That test uses `cluster up`, which now reads a paused
worker's saved revision from its disk, and confirms the store only if it has that revision. In a deployment, that case waits.

## The cost in availability

| Case | 0.6.0 | Now |
|---|---|---|
| More than n − w of the set fail at once, as when a small dataset's workers survive the rest | Writes continue | Commits, results and changes wait for workers, or for `store confirm` |
| All holders are down | Models, tags and datasets can be changed | They wait for one worker |
| The last two workers of a shrunken set are down, and another returns | Writes continue | They wait |
| All coordinators restart on etcd, with exactly half of the workers | Served | `store confirm` |
| A worker fails together with the only coordinator, with three workers and two replicas | Served after the restart | It waits for that worker, or for `store confirm` |
| The leader changes while too few workers follow | Results are served | All results wait, since the store does not record which writes were acknowledged |
| The workers stop one at a time before the coordinators are killed, and one of the last two does not return | Served | `store confirm` |
| A cold start needs a worker that has lost its state directory | Served | `store confirm` |

## The cost in time

`benchmarks/coordination_time.py --workers 200 --files 1000 --cases fit --repeats 5` ran three times for each version, alternately, on four cores of a busy machine.
The new version has this release's other fixes too. Emulated workers write no file, so real ones add one `fsync`. 800 workers were not measured.

| Median seconds of each run | 0.6.0 | Now |
|---|---|---|
| From the last reply to the client's result | 0.046, 0.041, 0.038 | 0.108, 0.054, 0.052 |
| The whole fit | 0.371, 0.309, 0.276 | 0.734, 0.291, 0.301 |

## No majority of all holders

At first a cold start also needed a majority of all holders, as in 0.6.0. The intersection does not need it, and it stopped a restart after the loss of one of two zones,
although the set had shrunk to the other zone long before. It is gone. A store without a saved set, such as one of 0.6.0, uses all holders with w of at most half, which is that majority.
The majority also refused some images whose shrunken set an operator had replaced since. Those now belong to the first case below.

## Shared datasets

If no worker has committed files on its disk, the set is the connected workers. Any one of them can read all rows.

| Option | Outcome |
|---|---|
| No set, as at first | Two of three workers stop, the third serves a write, and the two confirm the earlier image. So did all workers, after a write without any |
| w of half | Not built. A result would wait after the loss of most workers, although the manual promises that the others continue |
| w = 1, and no replacement without `store confirm` | Not built. An autoscaler that replaces all workers would stop all writes. The confirmation would leave the same case as below |
| w = 1, and followers replace a set of which none follows | Chosen. A write waits only while no worker is connected, and a cold start needs every worker that was connected at the end |

## What remains

Each case has a strict `xfail` test in `tests/store/test_cluster_restore.py`. In each row, both histories end with the same bytes in the store and on every running node.
So a rule that serves the left one serves the right one.

| Case | The store is current | The store is old |
|---|---|---|
| Retired workers, or those that `store confirm` has replaced | All nodes stop, and return | The workers stop and are retired, others confirm the later writes and stop, and the retired ones return with an earlier image |
| All workers of shared datasets were replaced | The same | The same, with the replacement instead of the retirement |
| Old disks | The same | The store and enough workers return from images of the same time |
| Workers stopped one at a time, and the leader was killed | Of the last two workers, one does not return | That worker has confirmed a write alone, and the store is an image from before it |
| One of two workers is down at a restart | The same | The same |

The first three serve, because refusing them would refuse every cold start. Any one node that has seen a later write reveals them as soon as it connects.
The last two wait for the absent worker or for `store confirm`, because serving them would lose that write. These changes of the rule were considered for them:

| Option | Why not |
|---|---|
| Widen the set as soon as no worker follows, and not only at a [clean stop](bugs/store/workers-stopped-in-turn.md) | The wider set must acknowledge its own replacement. With four of six workers gone for good, a short absence of the last two would stop all writes |
| Shrink only after some seconds | It would stop writes when workers fail in quick succession, and a slower shutdown would end the same way |
| Shrink to one worker | That worker alone would confirm a restart, but the other alone could no longer confirm a write after it has failed too |

Two smaller gaps have no test. Writes before the first commit have no set. A failover needs only one worker, and a leader that was paused during other leaders' writes trusts its own last term.
