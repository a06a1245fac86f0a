# Wide factors

A model had at most 2,000 parameters, because each worker sent a dense Hessian. Postcodes and vehicle models need
50,000. The method is in [the manual](../docs/wide-factors.md#method). All times are from 4 cores of a shared machine,
at a load of 35 to 50.

## One driver

The line search, the restarts and the round limit stay in `newton/driver.py`, which now asks a `StepSource` for each
step and verdict. The search for strengths is shared in the same way, through `StrengthSearch`. A wide fit's result is the
estimate of its last round, not one step beyond it, because only the score there is exact.

## The cross table is never sent

The table of 40,000 by 10,000 levels has about one row in each occupied cell, so sending it is sending the rows. The
completion of the two borders stands for it, and exact scores with Anderson's acceleration remove its error. The price
is that the standard errors of two factors are estimates, which the result states.

The completion overstates a factor's information by the other's mean leverage h. An independent tester (a model) showed
that this ruins REML on sparse rows: with 1.6 rows for each postcode, a standard deviation of 0.4 came out as 0.72, and with
1.1 rows the search diverged. Standard errors are then too small by h/2.

| Option | Outcome |
|---|---|
| Refuse by the predicted bias, unless the second factor can be dense | Dropped: it refused 200,000 rows with 20,000 × 1,000 levels |
| Scale each factor's information by the mean share that the other leaves it | Built. That case takes 0.6 s, and its standard deviations are within 0.03% of exact REML |
| Solve for those shares within each trial, with Bethe's determinant | Three times as slow, with the same estimates and the same failures |
| Keep the second factor dense | Built for a dispersion with under two rows for each level, where the corrected search diverges. It is exact, but 1,500 levels take 15 s |
| Send the sparse cross table | Not built: the factor of a random table is dense, which needs a supernodal solver |

With equal weights and 2 to 10 rows for each level, the corrected standard deviations were within 0.5% of exact REML. Single
standard errors were within 2%, or 19% under weak shrinkage. Log-normal weights gave up to 38% for single levels, and biased a
strength by 3% at a share of 0.69. The one run with a share far below that had diverged, so shares below 2/3 are refused.
The measurements below preceded
this correction, which applies only if a share is below 0.997.

## Levels that one row determines

An independent tester (a model) found standard errors of 0.14 to 0.5 times the exact ones, for weakly shrunk levels with one or two rows. The shares above are
averages, and miss a row that alone determines a level of each factor. Its two levels are correlated, and the square of that correlation is the product of the row's two
shares of their penalized information.

| Option | Verdict |
|---|---|
| Sum each level's own loss, Σ w² / (D + K) of the other level, in one more pass | The right repair, and not built |
| Withhold the levels' errors | Frozen refits, comparisons and verification read them, and the dense errors were also 10% low |
| **Refuse if the largest shares multiply to more than 0.2** | Chosen. It assumes that the two worst levels meet, so it refuses some fits whose errors are right |

The tester's five cases are now refused. Of 27 sparse cases with deviations of 0.4 to 0.85, the 10 that are still fitted have every error within 0.90 to 1.04 times the exact one.
Two other finds are open. Deviations of 2 can be refused as `not_converged`, or for a gamma model as too few rows even with 100 for each level. On sparse Poisson rows, the weaker
factor got 0.34 to 0.57 of the exact REML strength, at a criterion within 0.5 of the best.

## What made the proof usable

| Problem | Choice | Gain |
|---|---|---|
| The inverse of the ridge minorant bounds a row's norm R by about 225 | The priors bound each deviation too, and the smaller bound counts | R is about 5 |
| A border with 20 bits of mantissa had ρ = 0.98, which forced a third, unrounded border | Means of exactly 0 or 1, such as a region's column within a postcode, are left out of the rounding term | ρ = 0.10, and two borders |
| Compensated scores cost 12 ns for each row, beside 30 for the rest | They are requested only when rounding prevents the certificate | Most fits have none |
| Two unshrunk factors have no ridge | The exact rows of the largest levels, the hubs, are the minorant. Each factor is fitted against its largest level | A proof for fixed effects |

A single factor's border is not rounded, since its standard errors are proven. A small second unshrunk factor stays dense
for the same reason.

## Graphs

A ridge of 10⁻⁶ would have made the intrinsic prior proper, but the intercept's standard error would then depend on that
constant. The main part has an exact zero sum instead, and each island has a ridge divided by its size. QDLDL factorizes the level
block, and Takahashi's recursion gives the traces that REML needs. For a grid of 40,000 postcodes with the BYM model, one
trial of the strengths takes 0.65 s, and 21 trials are 15 of the fit's 21 s. That is the worst remaining gap.

Wide fits omit the [Laplace term](smooths.md#the-quadratic-model-is-not-enough), which needs each row's leverage. The
strengths of smooths then differed by at most 1.4% from those of the dense method.

`s(lon, lat)` is a tensor product with one strength, so it needed no new basis. On 60,000 simulated rows, the root mean
square error of the effect was 0.046 against 0.050 for mgcv's thin plate spline with 49 columns, and 0.049 against
0.051 with 100.

## Frozen effects

A frozen refit rewrites the wide terms as lookups in the offset, and is then an ordinary refit. So stored sums, limits
and merged levels needed no second implementation.

## What did not help

- A branch-free search for heavy cells was hardly faster than the 24 ns for each row and factor of the plain one. It now
  reads about 100 rows of each level instead. The proof does not depend on which cells it finds.

## Measurements

`benchmarks/wide_factors.py`, with 10 million rows and 10,000 × 3,000 levels on 3 workers, median (worst) of 3. The large
cases have 50 million rows and 40,000 × 10,000 levels on one worker, and 2 runs and 1. Drifts and errors are against the
exact pooled fit, with the whole cross table. Every strength was within 0.03% of its exact update.

| Case | Rounds (allowed) | Bound | Drift | Largest error of a standard error | Seconds | MB from a worker |
|---|---|---|---|---|---|---|
| `random` | 7 (10) | 0.0056 | 6e-7 | 0.06% | 2.15 (2.22) | 5.2 |
| `by-region` | 7 (10) | 0.0055 | 7e-7 | 0.06% | 2.03 (2.08) | 3.1 |
| `unscaled` | 6 (7) | 0.0011 | 9e-6 | 0.05% | 2.26 (2.52) | 5.3 |
| `nested` | 7 (10) | 0.0090 | 6e-7 | 0.06% | 2.70 (2.80) | 5.2 |
| `bym` | 8 (10) | 0.0006 | 6e-8 | 0.06% | 4.77 (5.37) | 5.4 |
| `unshrunk` | 7 (9) | 0.0083 | 4e-4 | 0.26% | 2.71 (3.15) | 5.0 |
| `fleets` | 8 (14) | 0.0018 | 1e-7 | 0.14% | 2.72 (3.11) | 5.4 |
| `large` | 7 (9) | 0.0037 | 5e-7 | 0.10% | 12.5 (14.3) | 18.9 |
| `large-unshrunk` | 7 | 0.0080 | Not compared | | 15.8 | 36.2 |

The target of 22 MB is met with credibility, and missed by the hubs of two unshrunk factors. In the large case, the
coordinator peaked at 623 MiB. Once its columns were cached, a border round added about 140 MiB to each of the worker's
processes, which `estimate_matrix_bytes` now counts.

The [peers](../docs/performance.md#wide-factors) ran once each, right after the cluster: glmmTMB took 145 times as long, `bam`
165, glum 110 and pyfixest 26. The requirement was 20 and the goal 50. R had Debian's reference BLAS.
