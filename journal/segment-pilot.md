# Binding and the pilot from segments

## Problem

With 400 million rows on a core, release 0.5.0 spent 39 s on a first fit's `levels`, 2.5 s on its summary and 2.4 to 5 s on its partial score.
Quantile knots took four exchanges in every fit. Once a round on [packed segments](packed-segments.md) takes 0.4 s, all of that is too slow.

Figures are worker core-seconds for the policy-months of `benchmarks/dense_workers.py`, on one core of a shared AMD EPYC virtual machine
at load averages of 20 to 70. Those of single changes are from one to three runs, and repeat to about 20%.

## Statistics are derived, and not stored

The builder could have written statistics and a sample into each segment. Instead a worker derives them from the finished segment when a job first
needs them, and caches them (`segments/derived.py`). The commit costs no more, the format has no second copy that late claims could outdate, and any
subset of the files has its own statistics. The price is 0.3 to 0.4 s in the first fit after a start, at 400 million rows.

## Binding

An input of one column is evaluated on that column's distinct values, with their row counts. Other inputs are evaluated on the merged rows, and those
of claims on the sparse table. A model whose `where` or weights exclude rows without claims reads only the sparse table. The same encoder runs
in each case. If it reports any error, the task reads the files, so a refusal keeps its file, row and count.

| Change | Before | After |
|---|---|---|
| `levels` of 400 million rows | 39 | 0.19 to 0.30 |
| Its cache for each input and selection, which the models of all perils share | 0.19 to 0.30 | 0.003 to 0.005 |
| Statistics of a partly selected segment, without `argmin`, which copies a read-only array | 1.9 | 0.3 |
| Exact knots of 50 million rows, with conditions on periods evaluated once for each file | 2.2 | 0.37 |
| The coordinator's cache of knots, moments and level totals, for a second fit | 0.37, in four exchanges | No exchange |
| A new `where` on a number, with 50 million rows: one pass for all 15 inputs, instead of one for each | 1.3 to 1.5 | 0.45 |

The first search for knots still takes four exchanges.

## The sample

A merged row stands for source rows *without* their claims, and the sparse table does not record the merged row of a claim. So the sample
draws merged rows as they are, and adds each sampled claim twice: as it is, and without its claim at a negative weight. Every sum is unbiased, and both
copies go to the same sub-block, so the bias-corrected local fits are unchanged. Rare levels and extreme values get smaller intervals, from
the segment's own counts. Intervals are powers of 2, so that formulas share their draws and their gathered columns.

The summary of 400 million rows fell from 2.6 to 0.14–0.23 in a first fit, and to 0.04–0.05 for a further formula.

Negative weights had two consequences that the first version missed. The response classes ignored those rows, so `I(claims == 0)` had a mean of 1.
And a sample with subtracted events does not prove that a level has any, so such a fit keeps the check for separation.

A draw precedes `where`, and has at most 2²¹ rows. If that would leave under 2,048 selected rows, the task samples its files.

### Its density

The first certified bound after a forced partial score, in standard errors:

| Sampled rows for each task | 2¹⁵ | 2¹⁶ | 2¹⁷ | 2¹⁸ |
|---|---|---|---|---|
| 50 million rows | 0.07 | 0.01 | 0.002 | 0.0005 |
| 400 million rows on one worker | 0.18 | 0.06 | 0.02 | 0.002 |

On merged rows a score costs 78% of a round, so a single worker may as well run two rounds on a small sample. With many workers the pooled sample
grows with the rows. The choice is 2¹⁶ rows and as many claims for each task, or 512 for each parameter if that is more. A penalized fit, which searches on the sample, has 2²⁰.
A simulation of 100 workers with 400 million rows each, which is 40 billion, took a summary, a score and one round, with a bound of 0.00024.
No cluster of that size has run it.

The limit on the local fits' estimated bias now scales with the sample's noise. With a fixed limit, the smaller sample caused refinements that gained nothing.

## The study

`python -m benchmarks.study.whole_fits heavy --replicates 1`, and `light`, each with and without `--segments`:

| Design | Rows from | Fits | Reads, mean / worst | Pilot drift, median / worst | Worst final drift |
|---|---|---|---|---|---|
| Heavy tails | Files | 90 | 2.01 / 3 | 2.0 / 11 | 0.0011 |
| Heavy tails | Segments | 90 | 2.02 / 3 | 2.5 / 25 | 0.00024 |
| Light tails | Files | 96 | 2.00 / 2 | 2.9 / 15 | 0.00048 |
| Light tails | Segments | 96 | 2.00 / 2 | 7.3 / 28 | 0.00005 |

One heavy-tailed fit from files took a third read, and two from segments. The study's grid fits whole blocks without a sample, so it was not repeated.

## What is deleted, and what stays

The stored samples, the statistics of each batch, the stored levels and the cache of joined samples are gone. A task still keeps each batch's drawn rows in memory
for rows without a segment, since that saves one of three decodes.

Robust errors of a binomial or a nearly collinear model, an estimated shape, the diagnosis, and the likelihood of a response that is positive without a claim still read the files.
