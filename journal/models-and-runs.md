# Models, runs and held deliveries

## Problem

In 0.5.0 each model committed for itself, through a script of 462 lines with its records in a local directory. The
server parsed night names out of idempotency keys to guess which commit a request meant (W5, R14, R19, R32). A new
container lost the limits. A delivery that broke a limit stayed committed, was diluted by later nights, and was then
published 6.6 standard errors off.

## A run

| Option | Decision |
|---|---|
| One job for all models | No: one held model would block the others, and acceptance comes hours later |
| Save the run before its commit | No: the store would need the whole delivery, up to 156 MB. The run is saved after the commit. A crash between the two writes leaves a committed name, which the repeated call finds |
| Save each model's progress | Not needed. A job's key is a digest of the model's id, version and limits, the delivery, and the previous job. Its `request_id` is the run's id, so a resumed run gets the same job in any state, and a new call retries only passing failures |
| Early jobs in the store | No: a refused commit would leave refused jobs, and a failover jobs without a snapshot. An early job exists only in memory until the commit succeeds. At most four start early, since eight waiting jobs fill the admission |

The last verdict and the run's end are one transaction. With two, `model delete` directly after a run could find it unfinished.

A run waits for an earlier one whose result it may refit, unless that run is delayed: tonight's delivery may have overwritten
the files that it waits for, for up to 30 minutes.

A published result is final, even after `model update` or with `--new-fit`. Otherwise a scheduler's repeated call could
change the prices in a file that has been used.

## Holds

A hold names the deliveries that broke a limit. Its blocks are derived from the change log, so the store has no list of them.

| Case | Options | Decision |
|---|---|---|
| The night after a held one also breaks the limit | A second hold; none | At first none, since the first delivery explains it. That was wrong; see the second test below |
| Skipped or refused nights, and backlogs | Refit each missed snapshot; score each delivery's blocks alone | The latter. Missed snapshots may have lost their files, and a backlog has none. It reads the new blocks twice more, and only after a gap |
| A compaction removes the held blocks | Release; hold every replacement; hold replacements only if other blocks left too | The last. Releasing publishes the rows. Holding all would need a person after every correction |
| Only the held blocks are compacted, in a delivery with new rows | Trust the ratio of parts; score the largest new files alone | The latter. The ratio of parts samples 512 files, and one compacted file among 2,000 is usually not among them |
| The nightly script corrects some files of a held night | Hold while any of its blocks remains; judge the night again | The latter. The call states that it corrects this night, and the remaining blocks are scored alone |
| Another model | Holds of the dataset; of the model; of the model and of those that have not passed the delivery | The last. A model that passed it has its own evidence, and a new model has none |

The first version held only added blocks, for each commit, and ended a hold at the model's next published result. An independent
tester (a model) published held rows in four ways: a removal had no blocks to hold; a rewrite of a compacted file counted as a
correction; a hold that a backfill found was already ended; and the history's bound deleted the hold. Four more cases held correct
deliveries. One rule replaced the cases: a hold is on one delivery's change, and ends only when that is accepted or undone. Removals
count only if no limit finds the cause in the added files, since a corrected restatement never brings the old files back.

A second tester published held rows in four more ways. Each came from a guess in favour of publishing, so each guess became a hold.

| Case | Options | Decision |
|---|---|---|
| A Delta append and `OPTIMIZE` replace only the held file | Read `dataChange` from the log; hold every replacement; hold those of tables | The last. `MERGE` also keeps rows, with `dataChange` true. Holding a producer's correction too would need a person on night 27 of the 30 |
| A second bad night breaks the rate limit behind a held one | Refit the held result, to judge the night alone; compare the two rate changes; hold each delivery | The last. The others also blame a correct night that dilutes the first, and the root mean square has no difference. The cost is one acceptance after a revert |
| A filter excludes the held rows, and the call is repeated | End the hold for that version only; require the same specification | The latter, by a digest without `mean_bounds`, which are limits |
| `RESTORE` brings back a compacted file after the hold has ended | Follow every later commit; check the additions of the unpublished deliveries | The latter. The former replays years of snapshots after each failover, ahead of every job |
| A missed delivery is reverted, and the correct one after it stays held; a backlog has a correction and another restatement | Attribute the rate change; record each delivery's removals; keep the hold | Keep it. One acceptance ends it |

A change counts only as far as it differs from the published snapshot. Without that, a night behind a held one stayed held after a
`RESTORE` of both, and a revert was held as a removal.

`tests/coordinator/models/test_hold_histories.py` checks these rules on random histories, in which it knows each file's rows.

After a restore, a backlog gives a delivery another snapshot id. An imported result is matched by its name and the digest of its rows.
If the rows differ, as after a lost revert, it stays the previous result without a snapshot, which holds the next one.

What remains: a producer removes exactly the held files, and writes their rows again in the same files as many correct rows. Its
statement equals that of a correction with a new night, and the limits have their usual power against that one delivery.
Likewise for a compaction of a bad delivery, or of restored held files, that no model has run. Running every delivery, and reverting a held one, avoids both.

## The bound on a history

`benchmarks.store_capacity`, without the commit's outcome, which a run's results lack: 60 results of 60 coefficients on 800 workers
have 464 kB of JSON each, and take 6.0 MB in the store. 50 models for five years would take 9 GB, against a quota of 2 GiB.

| Option | Decision |
|---|---|
| Copy each result into the model's records | No: it doubles the size, and adds a large write to each night |
| Thin out old results, such as one for each month | No: 60 months of 50 models are another 300 MB, and the output directory is the archive |
| The latest 100 results | 500 MB for 50 such models. But one result of 2,000 coefficients has 80 MB of JSON |
| The latest 100, within 48 MiB of JSON | Chosen. `--keep N` states another bound |

A repeated call for a night that had left the history was fitted and published again, possibly under another specification.

| Option | Decision |
|---|---|
| Refuse every delivery before the oldest result | No: it refuses a first backfill |
| Keep each entry without its document | No: 18,000 records a year for 50 models, in memory and in every listing |
| A blob for each expired entry, which a run reads by its key | Chosen. It is written in the transaction that deletes the entry |

That made expiry final, so a backfill must not expire before its client has exported it. The history therefore also keeps the results
that were recorded last. A grace period in seconds would depend on the leaders' clocks.

A review found two writes beyond etcd's limits, each of which would have failed again under every leader: the deletion of over 128 finished
runs after concurrent backfills, and an atomic run whose entries name hundreds of held deliveries. The first is now done in batches. For the second,
the store moves records to overflow blobs once their sum exceeds a transaction, and defers the deletions of unused blobs.

## Stored sums

Eviction is by recency, with 64 unused and 256 used directories, and 50 models need up to 150. Raising those limits would
only move the threshold. After a model's job, the leader sends its stored requests to every worker, which lists their
directories in a file that eviction skips. Pinning by purpose was rejected, because exploratory fits of the same
specification share it. The work runs at a rank between runs and jobs of priority 0, and outside the idle queue, whose
current item may be starved.

## The script

`--night` and `--previous-night` are options of `run` because the check must be atomic with the commit, and must count only the
names of nights: a manual commit's key can sort anywhere. `model import` does not add delivery names, which would reorder the
dataset's chain; an imported night has its own position in the model's history.

A first version let the scheduler's call publish a night whose correction had been refused. The script now records that a
correction was attempted.

## Times

One worker on 4 cores of a machine with a load of about 30; seconds, as the median and range of 8 alternating nights.

| Rows, and new rows | 0.5.0's script | The new script | 0.5.0's `refit --commit` | `run` | `run` of 50 models (3 nights) |
|---|---|---|---|---|---|
| 200,000; 4,000 | 1.06 (0.90 to 1.21) | 0.38 (0.32 to 0.57) | 0.15 (0.12 to 0.24) | 0.15 (0.12 to 0.21) | 2.3 to 2.9 |
| 10 million; 200,000 | 1.12 (0.87 to 1.25) | 0.53 (0.38 to 0.58) | 0.22 (0.18 to 0.26) | 0.22 (0.15 to 0.24) | 2.4 to 3.0 |

`run` also verifies the result, which the old script did in a process of its own. The time of 50 models hardly depends on the
rows, so it is a fixed cost of about 50 ms for each model. It was not profiled.
