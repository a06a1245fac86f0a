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
| The same: gamma, with a misspecified mean | Strengths 12% higher and standard errors up to 5.5% lower. The presumed cause is the Pearson dispersion, where mgcv has the REML scale |

## Rounds

freMTPL2 sorted by region, with `Region * VehBrand + C(DrivAge)`: 1 or 2 rounds for alpha from 1e-3
to 1e-5, and 3 or 4 at 1e-6, where the penalty is less than one claim. Estimated credibility takes 2.
The pilot takes 2 or 3 exchanges there, and at that size its sample is a third of the rows. At 20
million rows it takes one.

## Speed

docs/performance.md has the table. glum's settings at 20 million rows:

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
