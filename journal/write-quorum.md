# A quorum of workers for each write

[Faults that no node can observe](unobservable-faults.md) showed two histories with the same evidence: a current store, and an old image whose workers had missed
the later writes. That holds only if a write may be confirmed without those workers. It no longer may.

## The rule

The store has a set of n workers and a count w. A response waits until w of them have saved the revision of the last decision. A cold start needs n − w + 1 of the set
in the store that it finds, each with a saved revision, and a majority of all holders as before. One of them has then seen a revision after any image that lacks a confirmed write.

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

## What remains

- Shared datasets add no worker to the set, since all their workers may be replaced at once. A cluster with only those has the rule of 0.6.0, and a strict `xfail` test.
- `store confirm` and retirements replace a set without its acknowledgement. If those workers return with an image from before, they confirm it.
- Writes before the first commit have no set. A worker that returns with an old disk reports an old revision.
- A failover still needs only one worker. A leader that was paused during other leaders' writes trusts its own last term.
- Workers that stop one at a time leave a quorum of two. A leader that is then stopped [widens it](bugs/store/workers-stopped-in-turn.md), but after its kill the cold start needs both.
  Shrinking only after some seconds was not built: it would stop writes when workers fail in quick succession, and a slower shutdown would end the same way.

The first three cases each have two histories with the same store and the same workers' revisions:

| Case | The store is current | The store is old |
|---|---|---|
| Only shared datasets | All nodes stop, and return | The workers stop, new ones serve the later writes, and the first ones return with an earlier image |
| Retired workers | The same | The workers stop and are retired, others confirm the later writes, and the retired ones return with an earlier image |
| An old disk | The same | The store and enough workers return from images of the same time |

A write that waits for the first workers would separate the first pair, but then no autoscaler could replace them without `store confirm`. A weaker quorum, which is replaced only when
new workers follow, would cover outages without a replacement. It was not built: with one worker for a write, as a shared dataset promises, its cold start needs every worker's state directory.
