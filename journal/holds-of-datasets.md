# Holds that belong to the dataset

## Problem

Release 0.6.0 repaired its holds three times, and independent testers (models) still had faulty nights published in more than a dozen ways.
The [bugs](bugs/nights) had three causes:

- The coordinator inferred that a commit was a correction. A correction and a rewrite of the same rows leave the same evidence.
- A hold was a field of a result, so whatever replaced or deleted the result could end it.
- A verdict relied on what was true when its job was planned.

`coordinator/models/holds.py` and `causes.py` now state the rules, without I/O.

## Decisions

| Question | Options | Decision |
|---|---|---|
| Where a hold is saved | In its result; a key for each hold; one record for the dataset | One record. An atomic run of 90 held models would need 180 keys, and etcd allows 128. The record is rewritten only if it changes, and an ended hold stays in it, since a backfill would otherwise open it again |
| Held files come back after a revert | Check only the unpublished deliveries, as 0.6.0 did; follow every later commit | Follow them all. The first missed a restore that no run had judged before the model's deletion. Each snapshot now records whether it restores a block, so an undone hold skips the others without reading them |
| What an acceptance releases | The whole delivery; the blocks of the accepted snapshot | The blocks. The first let an accepted correction release the faulty file that it had replaced. A hold saves the sequence of each later snapshot that was accepted, and stays open for its other blocks, so a new leader follows it as it does a reverted one |
| A hold that 0.6.0 ended by a correction | Take a later published result as the evidence; keep the old rule for the old commits | The latter, in three lines. The former reopens a hold whose correction was committed but not yet run. The rule applies only to a hold and a commit of 0.6.0 |
| A result must name a hold that its own run opens | Keep all results in memory until all are judged; amend the saved document; fit again | Fit again. The first needs memory for 200 results. The second gives one job two documents. The refit costs time only on a held night |
| A night behind a delayed run | Wait for it; start, and check at the write | Start, so that the timeouts of 32 runs do not add up. The verdict waits, unless the earlier run lacks only rows that this snapshot does not have |
| An accepted result and a held one have the same bytes | Trust the file's name; ask; record it | `--output-dir` records both. For older directories, the script's records or a run's later result show the publication. Otherwise the result is held |
| A result whose commit a restore has lost | Before all others, as in 0.6.0; by its job's time | By time, so the latest result does not move backwards. A first version also made it the next night's previous result, which held a correct night, because no limit can be computed against it |

## Which deliveries a broken rate limit holds

0.6.0 held every new delivery, so a correct night behind a faulty one stayed held after the revert. Judging each delivery by a fit of its own is exact,
but a backlog has no snapshot for it, and its files may be gone. The result already has each delivery's actual and expected totals, which give its
effect on the mean rate. The root mean square has no such parts, so its *spread*, the part that is not common to all rows, is compared with that of the earlier hold.

A delivery is held if it breaks the ratio, a bound or the mean rate by itself. The others are all held if there is no such delivery and no earlier hold among them,
if they break the mean rate together, or if the spread has grown by more than the limit. Otherwise a delivery is held in three cases:

- It removes files, and the mean rate differs from what the new blocks explain by more than half of the limit. The half is a margin for that estimate, and was not calibrated.
- It adds no file, and the spread exceeds the limit.
- No run has judged it, and a delivery that breaks a limit has replaced its files.

Those rules could not tell a hidden fault from a correct night, so each delivery now has [a measured change of its own](delivery-rates.md) too.
A [copy of held rows](bugs/nights/copy-ends-hold.md) and a [compaction before any run](bugs/nights/compaction-before-a-run.md) have their own rules, and so do [files that are sorted by their claims](bugs/nights/files-sorted-by-claims.md). What remains:

- A fault that the limits cannot tell from a correct night. The next section has those.
- 0.4.0's script overwrote a held `.NIGHT.json` with a later refusal. Nothing then shows that the night was held, and it is judged as a missed delivery.

## Faults that leave the evidence of a correct night

Each row has two histories with the same files, and a strict expected failure in `test_undecided_deliveries.py`.

| The fault | The correct night | What was considered |
|---|---|---|
| A column with a weak effect is in miles instead of kilometres | A new portfolio drives 38% less | A smaller factor than 50 in the check of units. At 1.6 it would hold each new product, each month's `day`, and each file of a sorted column. `mean_bounds` states the intent, and holds that night |
| A night has lost all claims, where 5 were expected | It had none, which has the probability e⁻⁵ = 0.7% | Fewer than 3.5 standard deviations, at which the limit needs about 9 expected claims. Holding at 5 would stop 2.5 correct nights a year for each such model, or 120 with 50 of them |
| The first run's rows have half of their claims | The portfolio has half the rate | There is no earlier rate. Applying `mean_bounds` to it would refuse a correct history whose mean has drifted, since the bounds describe new files. Holding each first run would only ask for a review, which `fewround fit` allows before `model create` |

## False holds

`benchmarks/false_holds.py` runs 10 series of 30 nights of each kind on a real cluster, with the default limits and the same seeds for both releases.
A night has 30,000 rows beside a first delivery of 200,000. About 30% of the nights restate a file, 15% have no run, and 15% join a backlog.
A faulty night has no claims, or four times as many, and is undone one to three nights later. A false hold is a held result without a faulty row.

| Series | Faulty nights | Runs of correct rows | False holds in 0.6.0 | In 0.7.0 |
|---|---|---|---|---|
| No fault | 0 | 222 | 0 | 0 |
| Each fault is reverted | 22 | 169 | 15 (8.9%) | 0 |
| Each fault is replaced by a correction | 23 | 174 | 12 (6.9%) | 21 (12.1%) |

Both releases held all 85 runs with faulty rows. The last row is the price of the new rule: one acceptance for a correction that no revert precedes.
The counts of 0.7.0 were the same after the fixes for [diluted deliveries](diluted-deliveries.md).

Two further series have a producer that rewrites its month to date, with 30% of late claims on the last day. Half of their nights have no run.
Neither release had a false hold in 147 runs with retained files, nor in 147 with deleted ones.

`benchmarks/delivery_limits.py --days 120 --fault-interval 1000` has the limits alone, at 40 billion rows. It had no false alarm in 120 nights. The largest values were
0.7% for the mean rate, 1.8% for the root mean square and 1.21 for the delivery ratio. The whole year and its detections were not run again.
