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

## Thresholds of the pilot

These are the values that release 0.4.0 uses in [the method](../docs/method.md).

### The sample

In insurance data, the few rows with a claim carry most of the information. So a worker keeps all claims
while they are rare, and one in k of the other rows at random, with k times its weight. If k is at least 16,
it also keeps all rows of a factor's rare levels, provided that together they have less than one row in 3k.

Up to about 20 billion rows, k leaves 200,000 rows besides the claims, and is at most 128. Beyond that it is
√rows / 4500, at which one round should be enough. The draw depends only on the rows, the response, `where`
and k, so [later fits share it](../docs/architecture.md#what-jobs-share).

### Local fits

A rough estimate, the *anchor*, comes from one linear solve: a regression of the linearised response,
and of each level's marginal effect, on the main effects. If k is at least 16, each worker and each half of its
sample computes its own, so one exchange is enough. Otherwise, or if over a fifth of some level's rows are on
workers with under 16 claims per parameter, the coordinator computes a shared one.

Each worker fits its own sample with a ridge penalty of 8 claims toward the anchor, since it may have no claim in some level.

### Removing their bias

The halves have a penalty of 4 claims, and the quarters of 2.

No order removes the bias that arises if the workers' rows follow different models. The coordinator estimates
it from the spread of the local fits, and above one standard error takes Newton steps on the pooled sample. The pairs at a shared
anchor are such a step. Without `--order` they are also used if the sample has over an eighth of the rows and their
bias is below 0.1 standard errors, which saves a round on small data. The [study](../docs/study.md) compares these.

### Removing the sample's noise

A pilot from a sample is usually too noisy for one round to be enough. The score of a larger part of the
rows removes most of that noise, and costs much less than a round. The coordinator predicts the certificate,
and chooses the share of the rows that it needs. Workers sum this *partial score* over four runs of adjacent
rows in each batch, and count the claims and the rare levels exactly. One Newton step with the sample's H follows.
A batch whose adjacent rows are similar, as in sorted files and policy-months, gives its exact score instead. Rows
that exceed the column cache give it from their [stored sample](../docs/architecture.md#what-jobs-share).

If the share would exceed 60%, the first round sums only g, over all rows, and takes H
from the sample, provided that this should leave at most half of the error that the second round can
certify. Such a round has no certificate: every reported figure comes from a round with the exact H.

### Heavy-tailed columns

A few rows can determine the coefficient of a column such as a raw sum insured, and a random sample would
miss them. If a column has a value over 20 standard deviations from its centre, and the family is not Gaussian:

- The sample also keeps every row beyond max(√k, 2) deviations, as far as memory permits.
- Unless `--order` is given, up to seven Newton steps on the pooled sample replace the local fits.
  Each exchange tries several lengths of those columns' step, and takes the one with the lowest deviance.
- If the first round's step then changes a predictor by more than 0.5, one more step on the sample removes
  its second-order error.

### Rounds and stored sums

Each round gives the Newton step d = H⁻¹g. For Poisson, gamma and Tweedie, the sums are first rescaled
to the best intercept, which is exact and reads no row. If another round must follow, the step is
corrected for the curvature in each level, and limited in size.

Heavy-tailed columns and distant starts defeat plain steps, so three rules safeguard them:

| Observation | Response |
|---|---|
| The start has over 1.5 times the null deviance, or overflows | Restart from the null model |
| A step raised the deviance, or a round left over a tenth of the predicted decrease g'd | Search along d, up to 32 d, for the length at which the slope has nearly vanished |
| A column's mean is far from the rows that carry the information | Centre it on those rows |

Rare levels are the four smallest with less than 0.25% of the claims.

A refit proceeds as follows:

1. The first round is at b₀, with the previous fit's coefficients for the strata. It also carries each block's
   validation, levels and ranges, and the null model, so most nights need no other exchange.
2. If it has no certificate, but one is predicted with better coefficients for the strata, a round with
   those follows. It reads no row.
3. Otherwise it tries the basis of an expected jump, described below. If that should fail too, the next
   estimate becomes b₀. If four new b₀ do not suffice, or the information is ill-conditioned, the refit
   continues with the rounds of a fit.

Workers read all rows for a new basis in idle time where that can be foreseen:

| Basis | Prepared | Used |
|---|---|---|
| The result's estimate | After a `fit`, and once a bound exceeds a quarter of its limit | By the next refit, if all workers have finished. Otherwise it keeps the old basis |
| The estimate plus the last *jump*, a change in one refit that no basis could cover | For 100 refits after a jump | When the jump recurs, as when a rolling window drops another month |

Sums are stored by *segment*: one large block, or up to 32 blocks of fewer than 32,768 rows. Every 32 segments
also have a subtotal, and so on. A task uses the largest segments that lie within its rows. Their key has the
blocks' hashes and row ranges, the dataset, the model, b₀, the common levels, and the source of the package.
Nothing is subtracted: when a block leaves, the rest of its segment is read again. The totals under the
previous fit are a second-order expansion at b₀, used while no predictor differs by more than 0.06.
