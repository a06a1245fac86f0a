# Wide factors

A model had at most 2,000 parameters, because each worker sent a dense Hessian. Postcodes and vehicle models need
50,000. The method is in [the manual](../docs/wide-method.md). All times are from 4 cores of a shared machine,
at a load of 35 to 50.

## One driver

The line search, the restarts and the round limit stay in `newton/driver.py`, which now asks a `StepSource` for each
step and verdict. The search for strengths is shared in the same way, through `StrengthSearch`. A wide fit's result is the
estimate of its last round, not one step beyond it, because only the score there is exact.

## The cross table is never sent

The table of 40,000 by 10,000 levels has about one row in each occupied cell, so sending it is sending the rows. The
completion of the two borders stands for it, and exact scores with Anderson's acceleration remove its error. The price
is that the standard errors of two factors are estimates, which the result states.

The completion overstates a factor's information by the other's mean leverage h. So on sparse rows its standard errors
are too small, and its REML is biased: with 1.6 rows for each postcode, a standard deviation of 0.4 came out as 0.72.
Exact products [correct both](crossed-errors.md).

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
constant. The main part has an exact zero sum instead, and each island has a ridge divided by its size. QDLDL finds the level
block's pattern once, and Takahashi's recursion gives the traces that REML needs.

For a grid of 40,000 postcodes with the BYM model, 21 trials of the strengths had been 14 of a frame's 24 s. These figures
are from a profile of that fit.

| Change | Its own gain |
|---|---|
| Keep the ordering, and factorize by supernodes | 0.23 to 0.09 s for each trial |
| The recursion on a dense block for each supernode | 0.25 to 0.09 s |
| End a search at steps of 10⁻³ instead of 10⁻⁴ | 21 to 20 trials |
| Fisher scoring in the variances, before Newton's step in the logs | 20 to 10 trials. One variance was 0, and Newton's steps toward it are below 1 |

A trial now takes 0.34 s: the two kernels, and the solution for the 60 columns of the border. With BLAS on the large
supernodes it might take half of that, which is a sixth of the fit. The rest is spread over the passes, the checksum and the labels.

`compare` of two such fits visited every factor and term for each of its 100,000 contrasts. It now looks the terms up once for each factor,
and takes 5.6 s (worst of three 6.2), against 6.7 in one run before. The report is unchanged at 5.1 s (5.8), and verifies the fit twice.
A checksum of the coefficients' text, instead of their values, took 0.31 s instead of 0.39, and was dropped.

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

## Memory

A worker with one core and a cache of 4 MiB fitted 40,000 × 10,000 levels on a million rows. It grew by 203 MiB with 60 dense
parameters, for which it reserves 315, and by 394 MiB with 230, for which it reserves 834. A test repeats the first case.

## Measurements

`benchmarks/wide_factors.py`, with 10 million rows and 10,000 × 3,000 levels on 3 workers, median (worst) of 3, at a load of 19 to 59. The large
cases have 40,000 × 10,000 levels: with 50 million rows on one worker, or 4 million on three for BYM. Drifts and errors are against the
exact pooled fit, with the whole cross table. Every strength that was compared was within 0.02% of its exact update, or 0.19% for `large`.

| Case | Rounds (allowed) | Product exchanges | Bound | Drift | Largest error of a standard error | Seconds | MB from a worker |
|---|---|---|---|---|---|---|---|
| `random` | 7 (10) | 2 | 0.0058 | 7e-7 | 0.05% | 2.53 (2.67) | 5.8 |
| `by-region` | 7 (10) | 2 | 0.0059 | 8e-7 | 0.05% | 2.22 (2.30) | 3.0 |
| `unscaled` | 6 (7) | 2 | 0.0008 | 8e-6 | 0.08% | 2.27 (2.32) | 5.8 |
| `nested` | 7 (10) | 2 | 0.0090 | 6e-7 | 0.05% | 2.56 (2.65) | 5.9 |
| `bym` | 8 (10) | 2 | 0.0006 | 6e-8 | 0.05% | 3.32 (3.75) | 6.0 |
| `unshrunk` | 7 (9) | 4 | 0.0085 | 5e-4 | 0.08% | 2.62 (2.81) | 5.9 |
| `fleets` | 8 (14) | 15 | 0.0018 | 1e-7 | 0.21% | 4.48 (4.52) | 9.8 |
| `large` | 7 (9) | 2 | 0.0035 | 4e-7 | 0.04% | 11.5 (11.5) | 21.6 |
| `large-unshrunk` | 7 | 4 | 0.0076 | Not compared | | 13.5 (13.7) | 21.8 |
| `large-bym` | 6 | 2 | 0.0017 | Not compared | | 12.1 (12.2) | 28.5 |

The product exchanges were counted in an earlier run. The comparison of `large` takes about 10 minutes, and was of a fit on three cores.

The rounds exclude the exchanges of products, each of which reads all rows and costs about as much as a round without a border. They made
`fleets` slower, from 2.7 s, and added 2.7 MB to `large`. The target of 22 MB for 50 million rows is met, with little margin. `large-bym` has few claims, so it
needs a third border. So did 50 million policy-months of `jobs/book.py` with 257,000 claims, whose one worker sent 37.6 MB.
The coordinator peaked at 745 MiB with 50,000 parameters, and at 1,232 MiB with the 90,000 of `large-bym`.

The [peers](../docs/performance.md#wide-factors) alternated with the cluster: glmmTMB took 151 times as long, `bam`
120, glum 46 and pyfixest 26. The requirement was 20 and the goal 50.
R had Debian's reference BLAS.
