# Penalties, credibility and monotonic terms

## Problem

On freMTPL2, `Region * VehBrand` and `C(DrivAge)` were refused: some cells have no rows and others no
claims. A lasso was impossible.

## One convex function, in the coordinator

Workers return the same sums as before. `model/penalty.py` changes coordinates so that every kink and
constraint is that of one coordinate at zero. A monotonic term has the differences of its
coefficients, and its L1 norm is linear in them because the reference fixes their signs. One solver
and one certificate then serve all three features and their combinations.

| Choice | Alternative, and why not |
|---|---|
| An active-set solver with block additions, in NumPy | Coordinate descent needs Numba in the coordinator, and its residual would enter the certificate. It is the tests' oracle, and was not timed |
| Zeros with enough slack are proven zero and left out of the certificate | The full H is singular when a cell is empty, so no lasso of a sparse interaction would be certified |
| The pilot is penalized Newton steps on the pooled sample | Local fits move toward the unpenalized estimate, which may be infinite. Not measured |
| Credibility from the round's quadratic model | Full Laplace REML needs third derivatives, and so another pass |
| A lasso without a unique minimum is refused | Returning any minimum would make coefficients depend on the partition |

## Agreement

| Reference | Difference |
|---|---|
| glum 3.4.1, freMTPL2, 326 coefficients, alpha 1e-4, l1_ratio 0, 0.5 and 1 | At most 2.5e-7, with the same zeros |
| mgcv 1.8-41 REML, three terms, 6,000 rows: Gaussian | Strengths within 0.003% |
| The same: Poisson and binomial | Strengths within 1.5%, coefficients within 0.005 standard errors |
| The same: gamma, with a misspecified mean | Strengths 12% higher and standard errors up to 5.5% lower. Measured with the Pearson dispersion of 0.3.0, which the next section replaces |

## The dispersion of an estimated strength

A strength is the dispersion divided by a variance. With the in-sample Pearson dispersion, overfitted
levels lowered the dispersion, and so the strength. A true standard deviation of 0.3 came out as 1.54,
and the iteration had several fixed points.

A NumPy prototype compared the options on 24 seeds of each regime. A cell has the root mean square
error of the log means, and in brackets the seeds on which two starts ended apart.

| Dispersion | Tweedie, 1 claim per level | Tweedie, 0.3 claims | Gamma of shape 0.3, 3 rows | Lognormal, 3 rows | Lognormal, 50 rows |
|---|---|---|---|---|---|
| Pearson | 1.03 (8) | 2.95 (12) | 0.56 (5) | 0.44 (3) | 0.20 |
| REML, as mgcv | 0.33 | 0.39 | 0.31 | 0.59 | 0.28 |
| The larger of the two | 0.33 (1) | 0.40 (3) | 0.32 (2) | 0.44 (3) | 0.20 |
| Pearson, corrected for overfitting | 0.34 | 0.99 (13) | 0.31 | 0.32 | 0.19 |
| REML, or Pearson less 2 standard errors | 0.33 | 0.39 | 0.31 | 0.59 | 0.20 |
| **Chosen:** REML, or corrected Pearson less 2 standard errors | 0.33 | 0.39 | 0.31 | 0.41 | 0.19 |

REML alone was the first guess. It mistakes a heavy tail for level effects, and claim amounts have
heavy tails. The correction is exp(p² v / 2), for the variance power p and the mean posterior variance
v of a predictor. REML needs the saturated likelihood on a grid of dispersions: one more exchange.
A quasi-likelihood has no REML dispersion. Its floor is about 1 for sparse counts and 0 for dense
responses, since a floor of 1 would overshrink proportions. A leave-one-out Pearson statistic needs
each row's leverage, and was not built.

The product against mgcv 1.8-41 (`s(level, bs="re")`, REML), with 60 to 150 levels and 6 seeds. The
last column is the median of 24 seeds.

| Regime | True SD | Mean SD: 0.3.0, now, mgcv | Error of the log means: 0.3.0, now, mgcv | Rounds: 0.3.0, now |
|---|---|---|---|---|
| Tweedie 1.5, 1 claim per level | 0.3 | 1.34, 0.33, 0.41 | 1.18, 0.31, 0.32 | 9.5, 3 |
| The same | 0 | 0.96, 0.07, 0.09 | 0.85, 0.11, 0.11 | 11, 2 |
| The same | 1 | 1.58, 0.70, 0.83 | 1.28, 0.85, 0.84 | 7.5, 3 |
| Tweedie, 0.3 claims | 0.3 | 3.83, 0.18, 0.28 | 5.15, 0.33, 0.34 | 12, 3 |
| Tweedie, 10 claims | 0.3 | 0.28, 0.26, 0.27 | 0.25, 0.25, 0.25 | 3, 3 |
| Gamma of shape 1, 2 rows | 0.3 | 0.32, 0.23, 0.22 | 0.36, 0.30, 0.30 | 12.5, 3 |
| Gamma of shape 0.3, 3 rows | 0.3 | 0.52, 0.31, 0.29 | 0.54, 0.33, 0.32 | 11, 4 |
| Gamma of shape 0.5, 2 rows | 0 | 0.46, 0.25, 0.24 | 0.39, 0.12, 0.11 | 8.5, 3 |
| Gamma of shape 1, 3 rows | 1 | 1.01, 0.96, 0.93 | 0.53, 0.53, 0.53 | 4, 3 |
| Gamma of shape 1, 30 rows | 0.3 | 0.30, 0.30, 0.30 | 0.16, 0.16, 0.16 | 2, 2 |
| Lognormal as gamma, 3 rows | 0.3 | 0.44, 0.47, 0.60 | 0.41, 0.39, 0.53 | 11, 10.5 |
| Lognormal as gamma, 50 rows | 0.2 | 0.14, 0.19, 0.31 | 0.19, 0.18, 0.25 | 5, 5 |
| Tweedie with lognormal claims, 6 claims | 0.3 | 0.50, 0.53, 0.75 | 0.44, 0.43, 0.63 | 7, 7 |
| Poisson with `dispersion=pearson`, 300 levels of 0.3 claims | 0.3 | 0.95, 0.32, not run | 0.86, 0.31, not run | 12.5, 2 |

Sparse Tweedie levels get a lower standard deviation than in mgcv, presumably because mgcv also
differentiates the information. Sparse levels with heavy tails are still overfitted, though less than
in mgcv.

The prototype hid three faults, which other starts and 600 random models found:

| Fault | Fix |
|---|---|
| From the null model, the alternation within a round cycled: 22 of 24 gamma fits with an SD of 1 differed by start, and 2 were refused | A secant damps it when it reverses |
| Strengths cycled between rounds, or crawled: 10 of 600 models were refused after up to 200 rounds | Each reversal halves the limit on a strength's change. None is refused now |
| With Pareto or lognormal rows, a shrunk start stayed at an SD of 0.004 where the pilot led to 2.3 | Such a fit always runs the pilot |

With other starts and shuffled rows, no log prediction of the 600 models now moves by 0.03, and 99% of
the models stay within 0.0025. At 2 million rows, sorting the blocks by level or by response moves no
coefficient by 0.0003 standard errors.

## The order of a monotonic factor

Text was ordered by code point, so `1` to `12` gave a wrong curve, and so did `low`, `medium`, `high`.
The level of null rows was recognized as the last text level, whether or not other rows had its label.
The design now lists the constrained labels.

| Option for text | Why, or why not |
|---|---|
| Always require `levels` | It refuses `A` to `F` and `18-25`, `26-35`, which 0.3.0 fitted correctly |
| A natural sort | It silently puts `1 year` before `3 months`, and `1,500` before `500` |
| **Chosen:** single letters, or one template whose numbers or ranges ascend | All other text needs `levels` or an ordered categorical |

An unordered pandas categorical states no order: `astype("category")` sorts its labels as text.

## Rounds

freMTPL2 sorted by region, with `Region * VehBrand + C(DrivAge)`: 1 or 2 rounds for alpha from 1e-3
to 1e-5, and 3 or 4 at 1e-6, where the penalty is less than one claim. Estimated credibility takes 2.
The pilot takes 2 or 3 exchanges there, and at that size its sample is a third of the rows. At 20
million rows it takes one.

## Speed

[release-measurements.md](release-measurements.md#model-development) has the table. glum's settings at 20 million rows:

| Model | Settings | Seconds | Drift |
|---|---|---|---|
| Ridge | float32; 2, 3, 4 iterations | 5.6, 8.4, 8.2 (separate runs under load) | 5.2, 0.21, 0.0003 |
| Elastic net | float32; 4, 5, 6 iterations | 9.9, 12.8, 14.0 | 0.24, 0.23, 0.23 |
| Elastic net | float64, 5 iterations | 13.0 | 0.066 |
| Lasso | float32; 4, 5, 6 iterations | 11.9, 18.6, 23.5 | 0.25, 0.22, 0.21 |
| Lasso | float64; 5, 8 iterations | 9.1, 9.9 | 0.14, 0.14 |
| Lasso | float64, 5 iterations, tolerance 1e-6 | 12.6 | 0.0014 |

On freMTPL2 with 326 coefficients, `fewround.fit` takes about 0.2 s and glum 0.9 to 1.6 s.

The worst gap was wide models: 400,000 rows and about 1,900 coefficients, in CPU seconds of one thread
under a profiler. Dense products with nearly diagonal matrices dominated.

| Model | Dense products | Nearly diagonal products |
|---|---|---|
| Lasso | 9.6 | 7.3 |
| Three estimated strengths | 28.2 | 14.8 |

What remains is factorizations of the full matrix. Eliminating the largest term's diagonal block
first would remove most of them. A first round with a sampled Hessian is not used with a penalty; it
saves the plain fit about 0.03 s.

## Random problems

About 2,000 fits of 30 to 3,000 rows, over all families and weights up to 3 million, each checked by
`recompute`, exceeded no bound. They found two faults, both fixed: `recompute` gave a zero coefficient
of a shifted column a negative variance, and a lasso step of a saturated column overflowed. About
2,200 more on new seeds exceeded no bound either. These refusals remain:

- Pure lassos of sparse interactions, about 1.5% of the fits, as `ill_conditioned`.
- A monotonic spline on 30 to 100 rows, as `ill_conditioned`. It is presumably separated.
- One gamma fit of 30 rows with an estimated strength, as `not_converged`.
- Two fits whose sums overflowed, as `invalid_value`.
- A given strength of 0.5 against weights of a million, as `ill_conditioned`.
