# Smooth terms, and one search for all strengths

Splines needed every knot chosen by hand, and `credibility=auto` took 100 to 129 s for 1,751 parameters. All times are
from 3 cores of a shared machine (load 20 to 50), with mgcv 1.8-41 from Debian and its reference BLAS.

## The penalty is a weighted ridge

mgcv keeps a dense penalty for each margin. That would have needed new cases in the step, the certificate and the
recomputation. Instead a margin's columns are the eigenvectors of its roughness. The penalties S₁ ⊗ I and I ⊗ S₂
commute, so the products of those columns diagonalize both, and a column's weight is λ₁d₁ + λ₂d₂. Each column is still
an expression, so scoring, tables and the report needed no change, and the certificate with its rounding terms is that
of credibility. `te` omits its constant column instead of centring. That changes the intercept, but neither the
predictions nor the maximum of REML. mgcv scales `sp` by a norm of the design matrix, so our parameter has another name.

Equally spaced knots make a piece whose cubic coefficient is rounding error. `polyroots` then missed its extreme by up
to 0.1%, and fitted rows were outside their column's range. The roots of the lower degrees are now candidates too.

## The search

The old search inverted all parameters for each trial. The largest factor's block is diagonal, so it is eliminated
once for each round, and the Schur complement is written as a sum of semidefinite terms, which cannot cancel. A trial
takes 10 ms. That alone gave 12.3 s for the case above. Omitting Wald tests of shrunk terms, two dense inverses of
nearly diagonal transforms and an eigendecomposition of the sample gave 7.2 s (worst 8.3), 14 times as fast as 0.5.0.

## The quadratic model is not enough

The plan was to maximize REML on each round's quadratic model, which was 0.023 standard errors from `gam` on
freMTPL2freq. On 72 simulated sets (Poisson, logit, cloglog and gamma; 1,000 to 20,000 rows), half were beyond 0.05, up
to 0.23, mostly with 0.1 to 0.2 too few degrees of freedom. The missing part is the change of log|H + S| with the estimate.

| Option | Outcome |
|---|---|
| Differences of Hessians, one for each strength | Not built: a round's cost for each strength |
| The gradient Σ w'(x'Cx)x on the sample | Not built: rare rows of high leverage dominate it, and the result would depend on the split |
| That gradient on all rows | 67 of 72 within 0.016. It costs 3 rounds, once in most fits |

One gamma set of 1,000 rows is at 0.055, [probably from a stale gradient](bugs/estimation/stale-laplace-term.md). Four are 0.7 to 1.8 away at another
maximum, and in each, mgcv's own score from other starts shows ours to be the higher. The pass is skipped beyond 2,000
events for each degree of freedom; the error without it was 0.023 at 560, and at most 0.015 for gamma at 1,400. Models
with credibility alone keep the estimates of 0.5.0, without the pass.

On freMTPL2freq's holdout, the deviance is 42,791.66 against 42,794.58 of `gam`, which took 427 s. `gam` stops at a
wiggly effect of density, whose score is 2.8 worse. Started at a straight one, it is within 0.003 standard errors of ours.

## Speed

`benchmarks/smooths.py`, 84 coefficients, median (worst) of 3:

| Rows | Cluster | `bam`, discrete | Ratio; 20 was required |
|---|---|---|---|
| 678,013 | 0.86 (0.88) | 4.66 (5.82) | 5.4 |
| 6.78 million | 2.22 (2.27) | 56.9 (60.0) | 26 |

The cluster was timed again after a later change, so these two runs did not alternate with `bam`. Those that did
gave 6.6 and 28. A first fit, which decodes the files, takes 1.0 and 3.2 s.

A round takes about 240 ns for each row: half in the dense products of 56 lanes, and a third in computing the columns.
Local B-splines would have 16 nonzeros instead of 47, for an estimated 80 ns; not built. The small case would still
miss, because its other steps take more than 0.23 s.

Three later runs of the small case, which did alternate, gave 0.78 (0.88) s against 6.11 (6.15), or 7.9 times. The requirement is thus 0.31 s.
Of the 0.78, the pass `laplace` takes 0.20, three rounds 0.19, the summary and the pilot 0.15, and the coordinator and the client the other 0.24.
That pass costs 900 ns for each row in NumPy, against 260 for a round. Even without it the fit would take 0.58 s, so 20 times needs
local bases in every pass and a faster search together. Neither is built.

A kernel for the Laplace term then cut that pass by 30%, and a pass no longer hashes the surface's splines for each part of a batch. Together they took the fit from
0.88 (0.93) to 0.72 (0.77) s, as medians of about ten fits in each of three alternating runs. Three runs beside `bam`, at a load of 52, still gave only 7.5 times.

The profile shows why 20 is out of reach. Outside all passes over rows, the coordinator uses 0.2 s, mostly for seven searches and nine requests of 148 kB, and a worker 0.08 s.

| Option | Outcome |
|---|---|
| One margin of the surface as a factor of its 73 values | An equivalent design took 170 ns for each row instead of 199. Not built |
| A tighter bound on a step's change of a smooth's predictor | The second round's bound on the standard errors is 3%, so it might save the third round. Not built, since it changes the proof |
| Omit the Laplace term from 500 events for each degree of freedom | It would save about 0.2 s here, and leave no margin to the limit of 0.05 standard errors. Rejected |

The credibility search, in three alternating runs on one core, took 7.2 (7.3) s against 99 (100) of 0.5.0.

What did not help:

- Repeating whole policies gave a false ratio of 56, because workers merge equal rows.
- Smoothing the pilot 5 or 25 times as much added one or two rounds in most of six models.
- Extending penalized steps in the line search cut a 255-column tensor of uncapped columns from 16 to 13 rounds, in more time.
- Buffers of 2¹⁸ products instead of 2²⁰ took 1.7 times as long, in Python's overhead.
- Encoding deferred products without slices exceeded a worker's budget by 28 to 37 MiB for 900 columns.

## mgcv truncates the penalty of a skewed number

An independent tester (a model) found a gamma model whose `s()` of a very skewed number ends at the straight line, and
mgcv seemed to score that 1.05 below its own maximum. A third, rougher start changed nothing. It is neither a local
maximum nor an early stop: mgcv maximizes another criterion.

The last two knots are 19.5 and 18,655, so the smallest positive eigenvalue of the roughness is 2.0e-12 of the largest,
below mgcv's rank tolerance of 4.7e-11. Its `totalPenaltySpace` finds 4 unpenalized dimensions instead of 3. With
`sp=1e20` it still has 10.8 degrees of freedom, against 9.80 for a linear term, so the score that was taken for the
straight line's was that of a curve.

A dense Laplace approximation from SciPy's splines, at our dispersion and our strength of the other term, gives these
negative scores. The last row removes the prior of one coefficient, and reproduces mgcv's difference.

| Log strength | −18 | −16.6 (near mgcv's) | −14 | −10 | 0 | 7.6 (ours) |
|---|---|---|---|---|---|---|
| The whole penalty | 2125.13 | 2124.12 | 2123.49 | 2121.86 | 2118.15 | 2118.11 |
| Plus half the log strength | 2116.13 | 2115.82 | 2116.49 | 2116.86 | | |

The straight line is better by 6.0 under the documented penalty, so the search is unchanged.

## Outliers

The same tester found refusals of smooth terms whose number has one outlier, which becomes an outer knot. mgcv returns a fit for each of the
three cases that remained. They had four causes.

| Cause | Change |
|---|---|
| The margins of `te` are centred over the knots, so an outlier's straight column is nearly constant on the other rows | The unpenalized columns, whose span no shift changes, are zero at the median knot |
| The product of two straight columns is nearly a multiple of the outlier's one | One more pass, only with an outlier, makes the other column zero at the outlier's row |
| In `s`, the straight column is collinear with the intercept once a claim-free outlier has lost its weight | It has a working centre, like any number |
| The Laplace term is linear in the estimate. A claim-free outlier can move its predictor by thousands, so the term was unbounded, and drove a log strength from −1 to −32 | Rows whose predictor has a variance above 100 are left out of that term. The fit takes 4 rounds, and had failed after 200 |

The recomputation also divided 0 by 0 where such a row's mean underflows.

With 4,000 rows from 0 to 1 and one outlier, these are the refusals among 4 seeds. The first number is for an outlier with a claim, and the
second for one without.

| Outlier | 10³ | 10⁴ | 10⁵ | 10⁶ | 10⁷ | 10⁹ |
|---|---|---|---|---|---|---|
| `s(value)` | 0; 0 | 0; 0 | 0; 0 | 0; 1 | 0; 1 | 0; 1 |
| `te(age, value)` | 0; 0 | 0; 0 | 0; 0 | 1; 3 | 4; 4 | 4; 4 |
| The same without the further pass | 0; 0 | 4; 0 | 4; 0 | | 4; 4 | 4; 4 |
| `s(age) + s(value) + ti(age, value)` | 0; 0 | 1; 0 | 4; 4 | 4; 4 | 4; 4 | 4; 4 |

The plain product `age * value` is also refused from 10⁷ on. The columns of `ti` cannot be shifted, since that would add main effects.

The limit falls with the number of rows. An independent tester (a model) found `s(age)` refused for a claim-free outlier at 1,500 times the range among 700,000
rows, and not among 200,000. That fit converges, with a drift bound of 10⁻⁶. The bound on the score's rounding is 2.0e-7, and the outlier's norm counts as 1e5, so the bound on the
standard errors stays at 1.03%. That rounding bound adds the columns' magnitudes, which cancel on all other rows, and it grows with the root of the rows. A claim-free outlier at 10⁸ among 4,000 rows had a condition number of 2·10¹².
Both had [one cause in the columns](bugs/estimation/saturated-outliers.md), and now fit. Every failure that remains is one refusal, which names the outlier and a `clip()`.
An outer knot short of the outlier, or a compressed axis, would avoid it. Both change the model, and guess what `clip()` lets the user state.
