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

## The summary reads only the sample

No guarantee rests on it. The certificate proves that the estimate exists, and a singular sample
only triggers the `diagnosis` exchange over all rows, which alone may refuse.
