# Splines

Actuaries need `bs` and `cr` with formulaic's columns, on rows that cannot be pooled.

## Columns

Each column is an expression, a piecewise polynomial whose pieces SciPy derives once on the
coordinator. Interactions, scoring, tables, comparison and the independent recomputation then need no
case of their own. `programs/bases.py` gives every numeric operand, `poly` included, one `Basis`.

formulaic's `cr(x, df=k)` adds up to 1 and is not reduced, so beside an intercept its matrix is
singular. Refusing the commonest spelling was one option, and centring it silently another. We reduce it
like a factor: the same span, and the remaining columns keep formulaic's names and values. Ties do the
same harm to `bs`: on freMTPL2, `bs(BonusMalus, df=6)` puts two quantiles on the lower boundary. We
omit such knots. With both, formulaic has 45 columns of rank 41, we have 41, and the deviances agree
to 15 digits (216,363.0377).

Beyond the boundary knots, formulaic's `bs` raises, which would stop a nightly refit for one
101-year-old. Extending the cubic is wild, so the default is to clip. `cr` stays linear.

## Knots

A mergeable sketch would depend on the split, and is not exact. Instead, histograms of 4,096 equal
bins narrow around each rank until a window's extremes are equal. Narrow integers take 1 exchange, and
20 million floats took 4. Equal bins are poor for extreme ranges: the seventh power of a Cauchy sample
took 12. Bins on the bits of a float would cap that at 7, at one more exchange for ordinary data; not
built. A vectorized test of each 256 rows against a window cut the third exchange from 0.054 to
0.029 s (df=6) and from 0.107 to 0.065 s (df=15).

`cr` takes quantiles of the *distinct* values, and counts of distinct values do not add across workers.
Up to 10,000 we take the union of sets. Beyond that we use the rows' quantiles, which are the same when
no value repeats. The decision depends only on the pooled set, not on the split.

## The predictor bound

Summing each column's extreme grows with the width. B-splines are a convex combination, so their
columns count as the cells of one term. `cr` columns keep the sum, with ranges found from the
polynomials, which also saves the `ranges` exchange. On freMTPL2:

| Model, with `C(Region)` | Rounds | Bound over the true largest change, by step |
|---|---|---|
| Four linear terms | 2 | 1.4 |
| Four splines, two of capped columns | 2 | 2.2 |
| Four splines, no caps | 4 | 1.4, 1.4, 1.8 |
| Three `poly` terms, no caps | 6 | 1.0 to 1.4 |

The extra rounds are real steps: the first moves some predictor by 1.7.

## Cost per row

Nanoseconds of CPU per row for a Hessian pass: the main model with two numbers as splines, one batch
of 500,000 rows, best of 5, on a loaded machine. The linear model takes 20.

| Splines | Computing all columns | Dense pass | Factor of values | Interval times local powers |
|---|---|---|---|---|
| Integers, df=6 | 0.4 | 40 | 33 | |
| Integers, df=8 and 16 | 0.5 | 69 | 31 | |
| Floats, df=6 | 129 | 38 | | 148 |
| Floats, df=15 | 229 | 128 | | 112 |

The guess that interval times powers would always win was wrong: two cubic splines make 6 groups with
their own variable, and 51 to 57 tables instead of 7. So an integer of up to 255 values is a factor, a
spline of 13 columns or more uses intervals, and the rest are dense. Computing the columns of a whole
batch cost more than the pass, so they are deferred, and filled into pooled buffers of 65,536 rows.
A kernel that adds a 4 x 4 block per pair of splines should beat both; not built.

`benchmarks/splines.py`, loaded, on 8 cores of a shared machine (load 13 to 27), median (worst) of 3:

| Model | 20 million rows, all columns computed | With lowering | A later run | 200,000 rows |
|---|---|---|---|---|
| Linear | 0.237 (0.252) | 0.163 (0.178) | 0.172 (0.198) | 0.053 |
| Integers, df=6 | 0.471 (0.480) | 0.282 (0.285) | 0.354 (0.364) | 0.079 |
| Integers, df=8 and 16 | 0.868 (0.937) | 0.292 (0.294) | 0.401 (0.419) | 0.107 |
| Floats, df=6 | 1.58 (1.73) | 0.626 (0.633) | 0.657 (0.744) | 0.088 |
| Floats, df=15 (3 rounds) | 5.86 (6.23) | 1.57 (1.62) | 1.92 (2.05) | 0.180 |

The linear row shows how much of each difference is load. On the integer df=6 model, glum took 53.9 s
to build the matrix from the formula and 44.8 s to fit it. With a prebuilt `float32` matrix, 4
iterations and no standard errors, it took 9.6, 13.9 and 18.1 s. Against 9.6 s, the integer model is 27
to 34 times as fast, and the float model of the same width 15 times.
