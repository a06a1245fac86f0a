# Standard errors and strengths of two wide factors

The [completion](wide-factors.md#the-cross-table-is-never-sent) stands for the cross table, and is wrong where levels have
few rows. An independent tester (a model) found accepted fits with errors 10% to 40% off, and a weak factor at 0.34 to 0.57 of its
strength. The method is in [the manual](../docs/wide-method.md#standard-errors-of-two-factors).

## The reference

`tests/support/wide_models.py` inverts the dense information, and takes the exact Newton step of REML from a fit's strengths. Like the dense
method with credibility alone, it holds the weights fixed, so neither has the [Laplace term](smooths.md#the-quadratic-model-is-not-enough).
The grid had 14 designs of about 3,000 parameters in 6 families: 1 to 100 rows for each level, Zipf levels, a weak or absent factor, heavy rows,
policies that repeat, separate groups of levels, parents, and deviations of 2. The tests have a smaller copy.

| Version | Cases | Refused | Beyond 1% in an error, or 0.5% in a strength | Errors over the exact ones |
|---|---|---|---|---|
| Average shares and two thresholds | 84 | 25 | 38 | 0.32 to 1.10 |
| Exact products, on two new seeds and one more design | 180 | 0 | 1 | 0.994 to 1.006 |

That one case is a Tweedie strength 1.1% off, for a weak factor. Where a term has almost no degrees of freedom, its criterion is so flat that
the sampling error of the dispersion matters: an earlier seed was 6% off.

## Options

| Option | Outcome |
|---|---|
| Scale each factor's information by the mean share that the other leaves it | The earlier method. It is right on average, and not for a single level |
| Refuse if one row can determine a level of each factor | Also earlier. It refused gamma rows with deviations of 0.4 and Zipf levels |
| Keep the second factor dense | Also earlier. It is exact, but it sends the table, and took up to 71 s where products take 4 |
| One pass for each level's Σ w² / (D + K), or Bethe's equations | Not built. They need the squares of cells, and a worker has only some rows of a cell. With 8 rows for each policy, errors were 0.64 of the exact ones, and sums over rows would see an eighth of that loss |
| Send the sparse table | It is the rows |
| **Conjugate gradients on exact products, with probes** | Chosen. It assumes nothing about the table, and measures its own error |

The price is exchanges. The sparse cases take 40 to 900 of them, and 0.2 to 4 s on a frame, where the wrong answers took 0.2 s. A gamma model with 40,000 × 10,000
levels and 200,000 rows takes 3.7 s at deviations of 0.1, and 13 s at 0.4. Large fits take two more passes.

## What the probes needed

- **The completion as a control variate.** Only the difference is sampled, so 16 probes suffice where levels have many rows.
- **Probes on the smaller factor, without replacement.** A Fourier basis is orthogonal at any size, so sampling ends exactly. Random phases, instead of random
  signs, broke that orthogonality, and left errors of 2% to 55%.
- **Solutions for the few remaining levels.** One heavy row would otherwise set the number of probes for all.
- **A stop rule that knows the longest step.** With separate groups, a residual that looked small left errors of 2%.
- **A tolerance for traces that follows the criterion's curvature.** A weak factor's strength was 2% off without it.
- **A mantissa that follows the inflation.** Twelve bits for every reply put one error 1.4% off at deviations of 2.

Two unshrunk factors of 40,000 × 10,000 levels sent 26 MB with the first version of the probes, against a limit of 22.
Accepting the first solution by the size of its residual saved 3.1 MB, and a lower quantile for the few dense variances 1.1 MB.
A rounded reply is now compressed even if it keeps more than a third of its size. Before that, a worker sent 14 MB in the `unscaled` case.

## Strengths

Products give the exact gradient, but no determinant, so a line search is not possible. Each round takes one step.

| Step | Outcome |
|---|---|
| Newton's, in the log strengths | It approaches a small variance by 0.5 for each round: up to 18 rounds for a weak factor |
| **Fisher scoring, in the variances** | 5 to 8 rounds for those cases |
| With the completion's estimate at the new strengths | The gamma family cycled with one row for each level, because its Pearson sum was a step old |
| **With an exact solution there** | 13 rounds |

Deviations of 2 had another cause. The first search ran on a quadratic model that predicted nine times the whole deviance as its decrease. It
chose a strength of 0.002, and the correction of the step for each level then ascended. The search now stays where the step changes no row's log information by more than 10,
and an ascending correction is dropped.

## Constraints

An independent tester (a model) found correct `mrf()` fits that the recomputation put 6 standard errors off, and others that were refused after 500
iterations. With islands, the zero sum of a graph has a multiplier, so the score keeps a component of order 1 that no solution depends on. Once the rest
was below 10⁻⁸, the rounding error of that component made conjugate gradients diverge. Both solvers now remove it from every residual.

## Why the limit of 1% has no proof

Let the fit know everything but the cross table N, and k products of it from each side. If the smaller factor has more than k + 1 levels, there are vectors a and b that are orthogonal to the constant and to all
multiplied vectors. The table N + t a b' then has the same level weights and the same replies, for each t that keeps its cells nonnegative. The borders only add their columns to k.
Yet it has another canonical correlation ρ along a and b, and the variance in that direction grows by 1 / (1 − ρ²). So the replies cannot prove a variance unless the priors bound ρ, or the
products span a whole factor, and then they are the table, most of whose cells are single rows.

The priors give a proof only through the minorant's c = 1 − √(κᵤκᵥ), which needs c > 0.98 for 1%: factors that are shrunk almost to nothing. Random probes avoid the argument, because no table is chosen against them,
and so their limit is a probability. `verify --recompute` now [solves for some of the variances](bugs/estimation/recomputation-shared-wide-code.md) without sampling.

## Very unequal weights

A row with far more information than its levels' priors ties their effects together. The completion does not know that, so each such row is a slow direction of conjugate gradients.
With exposures that are log-normal with a deviation of 2.5, a solution took 26 to 68 exchanges instead of 6 to 8, and a fit has about 35 solutions.

| Option | Outcome |
|---|---|
| Block conjugate gradients | 4 to 14 iterations for wide batches, but most solutions have one or two columns: 1,780 exchanges instead of 2,200. Dropped |
| The diagonal of the Schur complement as a preconditioner | 23 iterations instead of 49, on the dense matrix. Not built |
| Products with the identity, or heavy single rows in the preconditioner | Few exchanges would do, but they send rows. Rejected |
| A solution of each worker's own heavy rows | Not built. It would be exact on a frame, and see only isolated rows on many workers |
| **Keep the slow directions of earlier solutions, as block updates of BFGS** | Chosen. It needs no further reply, and an update stays positive definite when the weights and strengths move |

These are Poisson fits on a frame, with five rows for each level. The seconds are CPU time on a loaded machine, from one run each.

| Levels of each factor; deviation | Exchanges: before, after | Multiplied vectors | Seconds |
|---|---|---|---|
| 300; 0.5 | 173, 173 | 3,027, 3,283 | 1.1, 1.0 |
| 300; 2.5 | 1,555, 444 | 52,259, 14,435 | 2.0, 1.7 |
| 300; 4, for three seeds | 5,932 to 20,434; 684 to 1,185 | Over 210,000; about 10,500 | 7 to 22; about 2 |
| 1,200; 2.5 | 2,354, 616 | 109,155, 21,225 | 6.9, 10.3 |
| 5,000; 2.5 | 11,318, 4,286 | 761,912, 288,399 | 161, 190 |

- Keeping only the directions that are off by a factor of 2 gave 568 exchanges in the second case, and 1.5 gave 504. The limit is 1.25.
- The memory limit keeps 419 directions of 5,000 levels. If the first solutions may fill it, a later one takes about 100 exchanges. With a quarter of the free columns for each update, it takes 52, and with twice the memory 33.
- The completion cannot extend a kept direction to the other factor, so the stop rule then tests an exact extension. That is one more exchange, so the first update waits for a solution of six iterations.

**What remains:** the last row. The slow directions grow with the levels and the memory does not, and heavy rows make the probes so noisy that all are drawn. An `xfail` test has the same share of kept directions.
The work on this found [wrong standard errors](bugs/estimation/rounded-probes.md).
