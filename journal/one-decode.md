# One decode for each fit, and one for concurrent fits

## Problem

When a worker's rows exceed its column cache, release 0.3.0 decodes them 3.5 times for a dataset's first
fit (`levels`, `summary`, `partial_score`, `round`), 1.7 times for a later one, and once more on
policy-months, whose partial score it discards. Concurrent fits share nothing.

Figures are for 40 million rows on four one-core workers of a shared machine, at load averages of 13 to 38.
Nanoseconds are CPU time per row, in one process. A streaming worker's cache holds 15% of the columns.

## The partial score stays

The sample's noise is too large for one round below about 20 billion rows, so something denser must
correct the pilot. The plan was to replace the runs of adjacent rows by one random row of every k, which
suits any order, and to use that for cached and stored rows alike.

| Score of cached rows | ns per row | Policy-months |
|---|---|---|
| Two runs, 41% of the rows, compared by the coordinator (0.3.0) | 3.5 | Discarded; a score round of 6.5 follows |
| One random row of every 2 | 16 | Accurate |
| All rows | 6.5 | Exact |
| Four runs, or all rows of a batch whose adjacent rows are similar (chosen) | 1.05 to 1.1 times 0.3.0's, relative to a round | Exact |

The guess that a gather is cheap was wrong. It reads every cache line up to k = 16, so it costs 0.2 to 1 ns
per row and column whatever k is, and 17 columns cost as much as the exact score.

A batch now tests itself: the variance of the means of 32 probes of 128 rows, against that of independent
rows. Policy-months give about 10, and sorted files up to 128. Monthly files gave 2.3 to 3.8 in the exposure,
although their runs are accurate, so the limit is 3 for predictors and 10 for the other inputs. The test took
0.8 ms per batch, so its outcome for each input is shared between jobs. Nothing is discarded any more, and the
coordinator does not know how a worker answers, so a [layout](row-layouts.md) or stored rows can.

On cached policy-months without a layout, the "partial" score is thus the score of all rows, and
`score_share` reports 1. Such a fit has one round, but reads the rows twice.

## What is stored

A task with more rows than its cache holds (at 32 bytes each) keeps three entries for each batch in the
worker's disk cache. `levels` writes them while it has the columns decoded.

| Entry | Content | Bytes per row | Read by |
|---|---|---|---|
| Statistics | The validated summary of each input, as the coordinator keeps it for a snapshot | Negligible | `levels` |
| Head | All events and rare rows, and 1 in 32 other rows | 1.3 | `summary` |
| Tail | Runs with a share of 1 / (1 + √rows / 4,500), or single rows if neighbours are similar | 13 at 40 million rows, 6 at 400 million, 2 at 5 billion | `partial_score` |

- **Stored columns, not encoded inputs.** Levels are unknown while `levels` runs, and a new formula over the
  same columns must not decode. Every column with few values is searched for rare rows, since any may become a factor.
- **Validation is exact.** Statistics are stored only for a batch without an error, under its content
  hash, and its file is checked before each use. Any error repeats the task without the cache, so the
  messages are the same. Only `fit` uses them; a recomputation reads the rows.
- **A tail that is too sparse for a model is drawn again**, at the cost of one decode. A new column
  rewrites a batch's entries with the union of the columns, so alternating formulas do not thrash. The last digits of a streaming fit
  can therefore depend on earlier jobs, within its bound.
- **The first version gathered every second row** for the tail, and added 39 ns per row to `levels`: a
  first fit was only 1.33 times as fast as in 0.3.0. Copying runs leaves about 17 ns, of which 5 are the write.
- A heavy-tailed model does not use the head, which lacks its extreme rows. Nor does a dataset of under
  6.4 million rows, whose sample is denser.

In one process, with no columns on disk, a later fit took 64 to 72 ns per row: summary 3.5, pilot 1.5,
partial score 8.6 and round 50 to 58. The roofline is that one round, of which a later fit reaches about 80%.
A first fit has two decodes, and reaches about 75% of that roofline.

## The local fits stop earlier

Their limit on the decrement was 0.01 events, although a sample of one row in 128 has a noise of about 50. It is now
multiplied by a task's rows per sampled row. The pilot fell from 1.3 to 1.7 ns per row to 0.7 to 1.0, and the
first round's bound stayed at 0.00365. `whole_fits light` (96 fits) has the reads and drifts of 0.3.0: 2.00 on
average, and never more. Its heavy-tailed half was not repeated. At 40 billion simulated rows (`one_round.py`), all of
1,000 resampled fits still take one round, with a median bound of 0.0046 against 0.0045.

## Shared scans

| Option | Outcome |
|---|---|
| A circular scan that a task joins at the current batch | Not built: the order of a task's sums, and so its rounding, would depend on timing |
| The coordinator merges requests | Not built: jobs would have to wait for each other's exchanges |
| The task that has read the fewest rows runs next (chosen) | A later task catches up, and then all take turns on each batch |

While two scans run, the latest 128 MiB of columns that the cache rejects stay beside it. A scan waits for at
most 16 later jobs, and never for a lower priority. Without any disk cache, 10 clients read 592 MB per fit
against 1,381 in 0.3.0, and took 2.53 core-seconds against 4.38 (one run). The limit is the coordinator's three running jobs. It was not
raised, because each job holds a sample of up to 160 MiB on every core.

## A commit stores the entries

With the entries above, a first fit still decoded twice, and six alternating pairs gave 0.79 to 1.75 times 0.3.0's speed.
400 million rows per core need 2.6. Without any disk cache, a first and a later fit are only 1.19 and 1.13 times as fast.

| Option | Outcome |
|---|---|
| The first pass writes the decoded columns | Not built: writing costs 20 ns per row and loading 7, and 400 million rows have 12.8 GB |
| The first pass reads the response, and then only sampled rows | Not built: a page of 20,000 rows always has a claim, so every page is decompressed |
| Bind from a sample, and validate within the round | Not built: it suits any expression, but a new level or extreme changes the design after the round, on the coordinator |
| The commit stores model-free statistics, heads and tails (chosen) | Only workers change. Any input that they cannot answer is read as before |

- **Statistics are a small batch, not a second validator.** A column keeps all of its values if there are at most 4,096, and
  otherwise its minimum and maximum, and a null if it has one. The ordinary `levels` code runs on those rows. That is exact for any
  expression of one complete column, and for a monotonic one of any column. An error, a zero multiplier, `where` or weights make the
  worker read the role columns, and the other columns too if not every row is selected. The moments come from the same 257 rows as always.
- **Any mostly zero column may be the response.** The head has the nonzero rows of the sparsest columns, up to an eighth of the rows.
  Treating them all as whole rows was the first plan, but a flag of 3% would exceed the sample's allowance, and have the claims thinned
  with it. So a head marks its rows, and each model selects its own whole rows, and applies its `where`, when it loads them.
- **Identifiers are left out**, here and from the columns that a commit keeps in memory. They were 4 to 8 of about 40 bytes per row.
- **A night's commit stores nothing**, so it takes no longer. Its 2% of the rows are decoded twice by the next full fit.

In one process, with the tail of 3.2 billion rows, in ns per row:

| Step | Independent rows | Policy-months |
|---|---|---|
| The commit's scan, decoding and hashing | 78 | 80 |
| Storing: sparse and rare rows; gathering; statistics; writing 4.1 or 3.7 bytes | 11: 2.4; 3.5; 0.5; 3.6 | 16: 3.0; 5.5; 0.6; 4.4 |
| A first fit: `levels`; sample and local fits; partial score; round | 3.0; 4.2; 3.4; 54 | 5.3; 7.2; 5.2; 80, on a slower core |

`levels` had taken 86 to 96. The round is the roofline, and a first fit reaches 82% to 84% of it. The other steps are a
flat profile of Python calls, about 10 ms for each batch. With files of 50,000 rows they take 126 ns per row beside a round of 164, and storing adds
a quarter to the commit. At 40 million rows the tail has 14 bytes per row, and storing adds 30 ns.

Hashing a larger tile through all columns, not a column through all rows, took back about 4 ns of the commit. Joining small
factors into one look-up gained 2 ns more for 14 lines, and was dropped.

## Not done

- **Entries for groups of small files.** A commit merges files under 32,768 rows in another order than a fit does, so it stores
  nothing for them. Joining the heads of several batches would also remove most of the fixed costs above.
- **Sharing the sample of stored rows between jobs**, which would save about 2.5 of a later fit's 30 ns per row.
- **Merging `summary` with `pilot`** was built later; see [three exchanges](three-exchanges.md).
- **A control variate in place of the partial score.** With the exact exposure-weighted cross products, only the
  part of the mean that is not linear in the predictor would be sampled. For a predictor with a variance of
  0.3, that is 1/27 of the variance, on paper, so the head would suffice. It needs exact tables for every pair of inputs.
