# Three exchanges for a loaded fit, and two for a night

## Problem

Every serial exchange meets the slowest machine, the slowest link and the next fault, and costs the leader
about 0.1 s at 800 workers. A loaded fit had `summary`, `pilot`, `partial_score` and `round`, beside the scan that
overlaps the first. A night had the scan, the hashes and the round.

## Which two to merge

| Option | Outcome |
|---|---|
| Delete the partial score | Not built. Below 20 billion rows the sample's noise then needs a second round, which for streaming rows is a second decode |
| The partial score within `pilot`, as a control variate at each worker's own estimate | Not built. That estimate depends on the sample's noise, which on paper brings back a bias of 0.16 standard errors on 100 workers, and no step removes the pilot's own variance |
| An anchor from an earlier job on the same snapshot | Not built. Only a repeated model would gain, and a result would depend on earlier jobs |
| Local fits within `summary`, around each task's own anchor | Chosen |

[An earlier entry](one-decode.md) rejected own anchors: halves that are shrunk toward the whole's anchor no longer have twice its
bias. The remedy is that **each half computes its own anchor too**. Every fit is then the same function of its own
rows, and the extrapolation cancels the leading term again. A simulation of one level on 800 workers, with two million
draws and an effect of 0, gives the pooled error in standard errors:

| Claims of the level on each worker | 1 | 3 | 6 | 12 | 25 | 100 |
|---|---|---|---|---|---|---|
| Own anchors: bias | 1.98 | 3.59 | 2.46 | 0.53 | 0.07 | 0.00 |
| Own anchors: noise | 0.38 | 0.34 | 0.37 | 0.28 | 0.20 | 0.10 |
| A shared anchor: noise; its bias is at most 0.03 | 0.02 | 0.05 | 0.08 | 0.10 | 0.11 | 0.09 |

As a share of the level's rate, that bias is about 1 / (12 + m³ / 9) for m claims. The forecast adds it and the noise
to the pilot's error, and so asks for a partial score where they matter. That step removes them.

| Check | Shared anchor | Own anchors |
|---|---|---|
| `one_round.py`, 40 billion rows: median bound; 99th percentile; one round | 0.0046; not recorded; 1,000 of 1,000 | 0.0047; 0.0076; 1,000 of 1,000 |
| 30 fits of 40 million rows on 4, 16 and 40 tasks, with levels of about 25 claims: one round | 22 | The same 22, with bounds within 0.0001 |
| `whole_fits light`: fits with over two reads; exchanges on the sample after the summary | 0 of 480; 1.09 | 0 of 480; 0.37 |

So a loaded fit has three exchanges, and two from 20 billion rows. It has more if it needs a second round beside the
partial score, if workers follow different models, or if most have under 16 claims per parameter.

### Failures

- **A task with few claims fits nothing**, and the first version required only that the others had 70% of the rows. In the
  study's combined variant the small tasks hold whole regions. Those started at zero, 15 standard errors off, and 4 of 288 fits
  took a third round. The rule now applies to every level.
- **The forecast added half the square of a level's error to the second step.** It then withheld the partial score from data with a
  level of 12 claims. The guess was wrong, because `adjust_step` corrects each level's curvature.
- **It also counted the pilot's usual variance beside the anchors'**, and asked for a needless partial score in 2 of 60
  formulas at 40 billion rows, and in 5 if 1% of the rows were missing. Now it does in none.
- **It used the requested interval.** At 400 million rows per core, memory makes the real one five times as large, so it now comes from the sums.
- **Dense samples keep the shared anchor.** Its pairs save a round there, so a fit of under 3.2 million rows can have four exchanges.
- **Tasks that hold one region had wild anchors**, which only the full [study](study.md#the-rerun-for-040) showed. Their cross products
  are singular, and the part of the marginal effects outside their range was divided by the ridge: an intercept of −3,014. Half of the fits
  did not converge, the pilot was up to 10¹⁴ standard errors off, and up to five refinements repaired it. The anchor is now
  solved again for its fitted values, which fixed the sorted variant but not the partitioned one. So biased pairs with an unconverged fit
  are also repeated around the shared anchor.
- **The test for a dense sample used the requested interval.** A task of 10,000 rows keeps all of them at any interval. On 800 such tasks
  own anchors left a drift of 3.4 instead of 0.19, and cost a round. The sample's real share now counts too.

## Quorums

The summary had the exact row count and the saturated likelihood, so it needed every row. They moved to `levels`, which the
coordinator keeps, and the sample's sums are scaled by the rows that replied. A singular partial summary is repeated in full.
A missing share f adds f / (1 − f) to the variance of the start. So the summary of a fit without a partial score needs
98% of the rows, and a partial score what its margin leaves: 98% at 740 million rows and 95% at 4.6 billion.

## The workers' time

One worker with 50 million rows, at the interval of 40 billion, in one process. The machine's speed varied, so the figures
are shares of the same run's round.

| Change | Summary and local fits |
|---|---|
| Before | 0.27 to 0.29 |
| One request; the sample joined in pooled memory; X'Wy from the claims' pass, which saves a pass. Not timed alone | 0.17 |
| With 10 million rows: before and after caching the joined inputs | 0.18; 0.15 |

Joined inputs are cached only up to a third of the cache, because each batch's own entries must stay: they survive a
change of the task's files, and the joined ones do not. At first they did not help then either: one other file made the
task read all of its batches. That went unnoticed while every column was cached. On 100 machines whose layouts had evicted
columns, the summary took 0.85 to 1.5 s instead of 0.36. Now only the batches without an entry are read. With 47 to 50 files, one of
them new, and a third of the columns cached, one worker's summary takes 0.11 to 0.19 s of CPU time instead of 1.4 to 2.0.

## A night

| Option | Outcome |
|---|---|
| One request that returns hashes and sums | Not built. The commit divides its files among exchanges and repeats some, and the refit may need other rounds, so both would have to know the other |
| The refit's job starts on the candidate snapshot once the first hash tasks are sent | Chosen. A worker hashes first, and sums the columns that this has cached |

The job stops after its first exchange until the commit is saved, and is cancelled if that makes no snapshot or another one.
It never runs twice on one snapshot id: a late reply to the first run would have the token and the task index of the second,
and perhaps other rows. For that reason it is not cancelled while the store is full.

Two things stood in the way of one decode:

- The commit and the next job chose holders independently. With two replicas, about half of the files were decoded on one
  worker and then on another, after a first commit too. The hashing worker now becomes the owner. After a first commit of
  40,000 files on 800 workers, each has 47 to 52.
- A finished hash task kept its core from lower priorities for 0.2 s.

A night with a new period, or with a shift in a rare level, still has a second round, which reads no row.

## Outside the exchanges

`benchmarks/coordinator_load.py --workers 800 --files 50 --file-rows 1000000 --etcd --cores 24` on an idle machine, with
full manifests. Each figure is the median and the highest of three alternating runs' medians. "After" includes other work
on the leader from the same day.

| Seconds | Before | After |
|---|---|---|
| A loaded fit | 0.86 (0.99) | 0.55 (0.63) |
| Of that, after the job | 0.52 (0.56) | 0.12 (0.15) |
| A night | 1.29 (1.36) | 0.93 (1.00) |
| Of that, the command's start | 0.13 (0.23) | 0.13 (0.14) |
| From the submission to the job's end | 0.59 (0.61) | 0.61 (0.64) |
| After the job | 0.54 (0.54) | 0.21 (0.21) |

Emulated workers answer at once, so the overlap of hashes and round gains nothing there: it hides the workers' time, not the leader's.
Their equal sums also look biased, so the emulated fit now takes four exchanges where a real one takes two. An exchange costs the
leader 0.055 s, and the summary with the scan 0.12 s.

- **The full manifest was the largest cost.** Each request decoded, sorted and encoded 40,000 blocks. The encoded
  list is now kept, and a night's is spliced from the previous one. That is the gain after the job. Above 131,072 blocks nothing is kept.
- **The program starts before the scan is requested.** Its two steps waited 50 ms for the interpreter lock behind the scan's replies, in a
  trace on a busy machine. Not timed alone.
- **The client keeps its connection.** A request on a new one costs three round trips with TLS, and a waiting client sends four a second.
  Not timed alone, and not measured on a long link.

## Not done

- **Smaller replies.** The summary has three triangles, 44 KB at 60 parameters, which needs three round trips in slow start with packets
  of 1,500 bytes. The rank checks need float64.
- **The leader's 0.6 s in a night.** No part exceeds a fifth: the scan's replies, the rules, two plans, 1,600 replies, and sorting and
  looking up the new hashes. Hashing on the scan's request would hide the rules, but holders are not known then.
