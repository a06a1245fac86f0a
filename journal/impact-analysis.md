# Impact analysis

A rate review compares each policy's new price with its old one, and 0.5.0 could do that only with `predict` on rows
outside the cluster. The target was at most twice the time of `evaluate`, with only sums leaving the workers.

## What the user states

| Question | Choice | Rejected |
|---|---|---|
| Fit or column | A fit if it is a job id, ends in `.json` or names a file | The rule of other arguments, "has a dot or a slash", takes `premium * 0.65` for a file |
| Unit | That of the prediction, unless `--baseline-unit` says `row`, `weight` or `exposure` | Inferring it from the correlation with the exposure: a portfolio of whole years leaves no evidence |
| Level | As it is, unless `--rebase` | Always rebasing hides the overall rate change, which is the first figure of a filing |
| Another response | Refused until the unit is stated | Matching `I(A / N)` with `A`, which would repeat the pure premium's rules |

Two units were not enough: with both weights and an exposure, the prediction is neither per row nor per exposure.

An independent tester (a model) found two wrong units. A pure premium turns a rate model's weights into its exposure, so
a column's default had become the row; it now follows the frequency model as it was fitted. A baseline with the offset
`log(years)`, stated per exposure, counted the years twice; that statement is now verified and refused.

The literature has two off-balance factors: the ratio of the totals, which moves the limits, and the factor before the
cap that restores the total. Both are reported. The second is the root of a piecewise linear function. Bounding each
bin's kink by its chord and by Jensen's inequality gives an error of second order, so no further pass is needed: 2e-7 on
freMTPL2freq with a cap of 20%. The quantiles' bounds there are 0.04 to 0.07 percentage points up to the 75% quantile,
and 0.7 at 99%, where the change is +199%.

A Gini's bound is that of `evaluate`, and allows any order within a bin. For a tariff with two rates it is 0.5, although
the value is exact. Telling true ties from close scores needs each bin's extremes, which aggregates cannot merge cheaply.

## The passes

Both models share one design, as a pure premium's do, so the rows are validated and encoded once. The two passes replace
those of `evaluate`. Running them after an evaluation would score the fit four times and the baseline twice; it was not built.

Medians of five alternating runs on 20 million rows, two workers and three cores of a busy machine, as ratios to `evaluate`:

| Version | 15 terms, fit and cap | 3 terms, fit and cap | 3 terms, rebased column and cap |
|---|---|---|---|
| Two arrays of four totals; means, bands and cap in NumPy | 2.14 | not measured | not measured |
| One vector of totals for each row; rates as logarithms | 1.20 | 2.24 | 2.56 |
| The bands' edges in an array | 1.35 | 1.53 | 1.64 |

The second version's kernel indexed a tuple of edges, which Numba does not vectorize: 22 ns a row, against 3.2 ns.
The ratio of 1.20 had a slow run of `evaluate` as its divisor.

`benchmarks/impact.py --workers 2 --cores 3`, in seconds as median (worst), and the ratio:

| Rows, terms | No baseline | Fit, cap | Rebased column, cap | Fit, cap and a two-way table with bands |
|---|---|---|---|---|
| 100,000, 15 | 0.066 (0.112) | 0.090 (0.126), 1.36 | 0.080 (0.084), 1.20 | 0.104 (0.130), 1.56 |
| 100,000, 3 | 0.053 (0.062) | 0.057 (0.063), 1.08 | 0.062 (0.068), 1.16 | 0.086 (0.090), 1.62 |
| 20 million, 15 | 0.90 (0.96) | 1.18 (1.24), 1.31 | 1.22 (1.26), 1.34 | 1.47 (1.50), 1.62 |
| 20 million, 3 | 0.35 (0.39) | 0.54 (0.61), 1.54 | 0.61 (0.69), 1.74 | 0.78 (0.84), 2.21 |

The last cell misses the target. Its divisor has no two-way table, and a banded axis needs one more pass for its edges.

## The comparison page

A table took the phone's layout whenever its card was narrower than its columns, and half of a desktop page is 426 to
539 pixels. A card now takes the whole row if its table needs more than that.
