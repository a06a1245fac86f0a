# The report: effects from the design, and charts in percentages

## The problem

On freMTPL2 the report showed wrong numbers beside right coefficients. Curves were evaluated at the
lower edges of an evaluation's 12 bands and evenly spaced: "DrivAge 18" had an exposure of 31,745
where age 18 has 211, and BonusMalus stopped at 84 of 230. A main effect with an interaction was its
coefficient, so the effect at zero of the other column. Charts had a fixed `viewBox`, so text shrank
with the screen, and a margin of 52 pixels cut 1,210,000 to 210,000.

## Effects

Every chart is now a difference of two design rows, with the variance from the same row. Main
effects, curves, interactions, comparisons and per-value tables share that one computation, and a
new basis needs no code here. The tests compare it with ratios of `predict`.

The design has the extremes of its variables, such as `log(Density)`, but not of their columns.

| Source of a column's range | Outcome |
|---|---|
| Probe the raw column while binding | Not built. It adds work to every fit, would refuse the nulls that `fillna` allows, and stored fits lack it |
| The evaluation alone | The earlier design. A file alone has no curve, and a holdout has another range |
| Invert a monotonic variable numerically | Chosen, with an evaluation of the fitted rows taking precedence |

The inversion failed twice at first: `1 / x` is not monotonic across its pole, and `sqrt(x - 50)`
has its minimum at the edge of its domain, which the grid must contain to the last bit. It cannot
give a range for `abs(x)` or `x ** 2` alone. A basis without a monotonic column needs its range
stated in the design.

Workers already returned 256 bins per column, which the coordinator merged into 12 bands. The
evaluation now keeps the bins' exposure, with no further pass, and not their responses.

Without exposures, the series of a numeric interaction were first at 10% and 90% of the range. That
drew VehAge 90 against BonusMalus 230, a relativity of 15,700 that no policy is near. They are now
halfway to the nearer end.

## One base

In 0.3.0 each chart chose its own origin, and the intercept was the raw coefficient. On freMTPL2, base
× relativities gave 0.0686 for a prediction of 0.0877 with credibility, and 0.0859 for 0.0751 with a
spline. The tests compared each chart with ratios of `predict`, in which the base cancels.

The predictor is now decomposed around one point, by inclusion and exclusion over the inputs of each
term. The page and `--per-value` both read that decomposition.

| Choice | Outcome |
|---|---|
| Draw an interacting input at the others' largest levels, as before | Dropped. With `a * b + a * c`, no product of such charts is the prediction. The cost: a rare reference gives a noisy main curve, which `reference=most_exposure` avoids |
| Rebase a factor with credibility on its first level, and move the intercept | Rejected. The product is right, but the relativities are not those of `tables`, and each interval gains the first level's error |
| Chart only the pure interaction | Rejected: a curve per level is what a reader compares. The per-value tables have the pure part |
| List a curve's terms per unit as well | Dropped: a reader who multiplies every entry counts them twice |

Working out the decomposition showed one more fault: `isnull(x)` was part of the curve of `x`, on which
it is zero, so its coefficient was in no chart and no per-value table. Null is now a value of the axis.

`predict` and the default `tables` take each term's table from the same `create_design_matrix`, and
`predict` no longer uses the workers' kernel. The other direction, the kernel in the report, would
compile on the leader and cannot express "no level".

| `Fit.predict` of 678,013 rows | Against the kernel of 0.3.0 |
|---|---|
| A sparse matrix of all rows; a coordinate matrix was no faster | 2 to 3.4 times slower |
| A table for each term, looked up in chunks of 2¹⁴ rows | Up to 1.8 times slower: each column of a spline was expanded to rows |
| The same, with the terms of one dictionary-encoded column added into one table | Equal within the noise, and up to 12% slower with many factors |

The last row is from four models, five alternating runs each, on a machine with a load of 40. Medians of
CPU time were 84, 67, 21 and 24 ms, against 75, 65, 20 and 25; the worst runs were 94, 75, 22 and 30,
against 89, 75, 22 and 32.

A curve by 298 zones had 75 charts on one scale, which a sparse zone stretched from 1e-96 to 1e54. It
now has four, each on its own scale, and the page went from 2.1 MB to 0.6 MB.

## Overlap with the fitted rows

An exact count needs one more exchange for every evaluation, and stored evaluations lack it. The page
instead bounds it from the row counts, the shared files and the conjuncts of both conditions. That
is exact for a holdout, a complement and a subset. Its upper bound is of shared files only, since a
compaction gives the same rows new identities.

## Charts

| Option | Figures | Outcome |
|---|---|---|
| matplotlib SVG | 1.0 s to import; 0.15 s for 12 levels and 2.2 s and 266 kB for 300, on a shared machine | Rejected: a fixed size, so text shrinks at 390 pixels, and no page breaks within a chart |
| Vega-Lite or Plotly | Not measured | Rejected: the page would need scripts, which its content security policy forbids |
| SVG in percentages, and factors as table rows | A whole page: 0.03 s for 53 parameters, and 0.2 to 0.3 s for 364 with an evaluation. Release 0.2.0 took 0.01 s and 0.1 to 0.16 s | Chosen |

A factor's chart is a column of its table. Labels wrap and are never shortened, the axis repeats on
each printed page, and a narrow card puts the marks under the numbers. What failed on the way:

- One breakpoint for all tables. Totals in the billions overflowed an A4 page, so each table now
  states the width that it needs.
- A gradient to `transparent` for exposure bars, which has a black edge in PDF.
- CSS columns for long tables in print. Chromium repeats no heading within them, so such a table is two.
- The narrow layout for charts only. Plain tables squeezed their names into 70 pixels, and now share it.

Tables stand after their `details` element and not within it, since closed content is not printed.

## Text and HTML

Seven tables had one definition for the terminal and one for the page. Each is now a set of columns of
raw values, with two renderers. Shared strings would have been simpler, but the terminal's `0.0000` and
`0.0` lose a p-value or a small exposure on the page. The text of 2,193 lines stayed the same, and the
source grew by about 40 lines. Sentences stay separate, since the page has figures in their place.

## Rating tables

Rows per value could not be added to the default output: a program that multiplies one row of each
table, as documented, would count each curve twice. They are also inexact between the values of a
continuous column. `--per-value` therefore replaces the terms on request.

## Outputs

One check in the dispatcher compares `--output` with every other word of the command, by inode. It
reads the words because `--start fit.json` is a job id after parsing. It also refuses
`--start fit.json --output fit.json`, where a refusal would replace the last good fit.
