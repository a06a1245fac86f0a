# Equal jobs, the rank of a run, and results without a quorum

## Equal jobs

With 50 or 200 clients whose models follow a Zipf law, 0.5.0 stayed at 3.2 to 3.6 fits a second, and a fit waited 15 to 60 s. The workers
were saturated, and much of their work repeated a request that was already running.

| Option | Outcome |
|---|---|
| Return the first job's id, as for a repeated key | Rejected. One submitter could cancel or delete another's job |
| Share each exchange's reply among jobs | Rejected. Two programs would run the same steps on the leader, and a manifest would mix the tokens of several jobs |
| Answer from finished results | Rejected. A user who repeats a fit to check the cluster expects the rows to be read |
| Each job stays a job, and the first result goes to all equal unfinished ones | Chosen |

Three details came from the existing promises:

- A job that waits for an equal one first held its slot among the eight running jobs. Eight equal jobs would then have left one running. It now gives up the slot,
  and returns to the front of the queue if the other is cancelled, refused or delayed.
- A job still queues by itself. If it only waited for the first equal job, another client's backlog of 500 jobs could delay it.
- The key is a SHA-256 of the whole request. The digest of idempotency keys has an earlier fit only by its job id, so an edited result file would have
  shared the result of the original.

Three fault tests used equal jobs as their load, and now use distinct ones. The history checker's rule that a token belongs to one job became
that it belongs to one computation, and a new check requires that `computed_by` names an equal job that had not ended before the submission.

## A run outranks analysts' jobs

Runs already had the priority 100, against 0 for other jobs. A rank above every stated priority was considered, and rejected: 0.5.0 promises
a `submit` token any priority, and a backfill of 50 models would then block an urgent job without a remedy. A test now fills all eight slots
and the queue, and requires that a run publishes meanwhile.

Unfinished runs had no limit. Each polls the earlier ones for each of its models, and stays in every leader's memory. The limit is 32 for each dataset, so that one
dataset's backlog refuses no other's night. It is checked before the commit, because a run whose commit is saved must continue.

## A new leader's first look at the holds

Every result lists the holds on its snapshot, so a new leader must follow each open hold through all later commits. It loaded each snapshot from its
checkpoint, and each hold separately. One pass over the log now serves all holds, and an idle leader makes it before the first job.
`benchmarks/hold_replay.py`, in CPU seconds, with 100,000 files, 90 nights of 800 files and 30 open holds:

| Loading the latest snapshot | The holds before (one run) | In one pass (two runs) |
|---|---|---|
| 1.1 to 1.3 | 122 | 7.2, 7.2 |

The cost is now that of replaying the log once, plus one comparison with the published snapshot for each hold. Saving the traces would make it
independent of the nights. That was not built, since it would put sets of up to all block ids into the store each night.

## Final results without a quorum

A final result's bytes never change, but it can be deleted. A coordinator without a quorum cannot tell these two histories apart:

1. Two members of etcd are down. The job exists.
2. The coordinator and one member are cut off. The others have elected a leader, deleted the job, and told a client so.

An answer in the first is therefore an answer in the second, where it returns an older state than a client has received.

| Option | Why not |
|---|---|
| A read lease of T seconds, for which a later leader's deletions wait | It covers only outages shorter than T, which clients already bridge for 60 s. After each crash, deletions, the remedy for a full store, would wait for T. It also needs bounded clock rates, which nothing else does |
| A majority of the workers as witnesses of each deletion | A worker may lose its state at any time, so two majorities need not share a witness |
| Every coordinator confirms each deletion | One dead coordinator would stop all deletions |
| A parameter that accepts a deleted job's result | It is the stale answer by another name |

So no result is served without a quorum. The results that must not wait, those of runs, are in their output directories.
