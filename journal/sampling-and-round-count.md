# The size of the pilot's sample, and one round against two

## Problem

A loaded fit should cost about one pass over the rows. An unsampled order-1 pilot costs about five,
and a sampled one adds noise that the first round's certificate must absorb.

## Measurements

Main model, 0.005 claims per row, 8 in-process sources of 2.5 million rows, all claims kept. One fit
per cell; the bound is in standard errors, after round 1 and after round 2.

| Interval | Rare share 10⁻³ | 10⁻⁴ | 3·10⁻⁵ |
|---|---|---|---|
| 8 | 0.055, 1e-6 | 0.11, 1e-6 | 0.2, 1e-6 |
| 33 | 0.21, 1e-6 | 0.94, 1.1e-6 | none, 1.1e-6 |
| 100 | 1.6, 1.1e-6 | 4.7, 1.2e-6 | none, 1.2e-6 |
| 150 | 2.0, 1.7e-6 | none, 1.5e-6 | none, 1.4e-6 |

Thread CPU time per worker on a heavily loaded machine, as a share of one round of the same run:

| Rows per worker | Interval | Summary | Pilot |
|---|---|---|---|
| 2.5 million | 33 | 0.43 to 0.51 | 0.20 to 0.23 |
| 2.5 million | 100, with the sparse likelihood | 0.19 to 0.28 | 0.12 to 0.14 |
| 50 million | 50 | 0.26 to 0.32 | 0.10 to 0.12 |

The gain of the sparse likelihood was not timed alone; the profile gave the dense version 0.12 of a
round. Gathering the sample took about as much, since a 2.5% sample touches most cache lines.

## Options

- **A denser sample for one round at 20 million rows.** The first guess. Interval 8 already costs
  about a pass and its bound is five times the tolerance. Rejected.
- **A generous sample for two rounds** (600,000 rows, commit 87ee204). We expected rare levels to
  cause a third round above interval 32. They do not, even at 150, so the sample is now 200,000 rows.
- **A gradient-only first round with the sample's Hessian.** Not built. On paper it saves half a pass,
  but the sampled Hessian needs an interval near 30 to keep a rare level's standard error within 1%,
  which costs as much.
- **Chosen:** the summary draws at sqrt(rows) / 4000 when that is at least 32, and otherwise for two
  rounds. The coordinator then certifies random steps of the expected size against the claims' cross
  products, and redraws only if a denser, affordable sample should save a round.

The bound after one round is proportional to interval / sqrt(rows). With the 20-million-row summary
scaled up, the predicted largest interval for one round at 0.01 is 11 to 19 at 4 billion rows and 41
to 65 at 40 billion. The measured 0.22 (50 million rows, interval 50) projects to 0.008 at 40 billion.
These are projections: no fit of that size ran here.

## One round at 40 billion rows

The projection above was too optimistic. `benchmarks/one_round.py` runs the real samples and local fits
of 800 workers with 50 million rows each, and resamples the workers for other outcomes.

| Version | Bound: median | 99th percentile | One round |
|---|---|---|---|
| Interval 50 | 0.0072 | 0.028 | 77% of 400 |
| ... with the steps of the two rare levels set to zero | 0.0051 | 0.0077 | |
| Interval 44, all rows of rare levels kept (chosen) | 0.0045 | 0.0070 | 1,000 of 1,000 |

Two levels with 0.01% of the rows caused the whole tail: their steps of 0.65 standard errors enter
the bound squared. Only the last option was built; the others' rates are estimates.

- **A denser sample.** The bound is proportional to the interval, so 32 would still fail in about 7%
  of fits, at 1.5 times the cost of the summary and the pilot.
- **A tighter certificate** that treats rows in two rare levels separately. Our first guess was that
  the bound was loose, but the true error of one rare level exceeds 0.01 in about 2% of fits.
- **Runs of adjacent rows**, which would make a denser sample cheap. Policy-month rows are often sorted
  by policy, and a run would then be worth one row.
- **Keeping rare levels whole.** Their step falls to 0.12 standard errors. A task counts levels in 8,192
  rows of its first batch, and counts again if a batch has too many rare rows, as sorted data does.
  It costs about 0.5 ns per row. With a limit of a quarter of the sample, one of 24 workers missed a
  0.1% level by chance, so the limit is a third.

## A first round without the Hessian

Keeping rare levels removed the objection to this option, above. It also missed that the sample's
Hessian need not give the standard errors: it only has to bring the second round within its
certificate. The limit that binds there is the 1% on standard errors, and the main job uses 0.2%.

| Option | Outcome |
|---|---|
| Exact Hessian first, then the score alone | Not built: the first step moves a rare level's information by about 8%, so standard errors have no proof |
| The sample's Hessian, corrected by exact totals per level | Not built: blocks from two sources are inconsistent for nested factors |
| The sample's Hessian, always | 12 of 12 fits with a 400-level factor took a third round |
| ... if three random errors, doubled, are certified | One third round in 168 fits. A level's error is a product of two normal errors, and three draws miss its tail |
| ... with that error fixed at 1.5 deviations (chosen) | See below |

`benchmarks.study.sampled_hessian`, since replaced by `whole_fits`, covered the study's eight variants at 4 to 20 million
rows. Of 240 Poisson fits, 165 sampled the Hessian, and all of those took two rounds. Of 64 fits of
four other families, 42 did, and one negative binomial fit took a third round that it would not have
needed. The first round of the main job takes 26 ms against 47 for the second.

## The summary reads only the sample

No guarantee rests on it. The certificate proves that the estimate exists, and a singular sample
only triggers the `diagnosis` exchange over all rows, which alone may refuse.

## Periodic rows

With `month = row % 12`, tasks of equal size once drew the same sample. On 16 blocks of 1.2 million
rows at interval 96, five seeds, the pilot's largest error is 16 to 26 standard errors if the blocks
share a seed, and 3.7 to 10.6 (median 4.0) with a seed for each block. Sampling alone gives each
coefficient a deviation of about 3.5 there. All ten fits took two rounds.
