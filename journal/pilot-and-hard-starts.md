# The pilot on unlike blocks, and convergence from hard starts

## Blocks that follow different models

The claim rate of freMTPL2freq varies strongly along the file. Order 1, tolerance 0.01:

| Layout | Extrapolated pairs only (commit 87ee204) | With the pairs at the anchor as a candidate |
|---|---|---|
| File order, 8, 80 and 800 blocks | pilot 48 to 50 standard errors off, 3 rounds | 4.6 off, 2 rounds |
| Shuffled, 8, 80 and 800 blocks | 0.16, 0.28 and 1.0 off, 2 rounds | the same |

Each pair linearises the score at its own block's optimum, so unlike blocks leave a second-order
error that halves share with their parent and extrapolation cannot cancel. The pair at the anchor is
the first evaluation of every local fit, so it is free. It replaced the order-0 pair as the fallback,
at the same message size. The choice uses Σ (θ − θ_b)'H_b(θ − θ_b), which needs one more vector and
one scalar. The same commit added the overall shift to the pilot's step; its own gain is unmeasured.
The anchor's pairs also won on some shuffled synthetic data (200 blocks of 1,000 rows; 500
parameters), where the factors are nearly independent and the anchor is already close.

## Steps that are not certified

Limiting every step by the bound over the ranges of all columns is safe, but an outlier or a
polynomial makes that bound enormous, and the fit would crawl. Local fits keep it. Rounds limit the
mean change per cell and the root mean square instead, and shorten a step only if the deviance rises.
Each cell's Newton shift is replaced by its exact one-dimensional solution, because the error of a
step is mostly in rare levels. Neither rule was timed against its alternative.

On 29 hard cases (20,000 rows, six families, two seeds), most fits took 1 to 3 rounds. An offset
unrelated to the response took up to 6, a log-normal column with σ = 3 up to 8, and one value of 10⁹
in a standard normal column up to 15. Two faults appeared:

- An outlier of −10⁹ moved its column's mean. Once the fit gave that row no weight, the column looked
  constant and the fit was wrongly refused as separated. Rounds now recentre such a column.
- The binomial row function overflowed above a predictor of 709, which is legitimate for an outlier
  that agrees with the model. It is now finite everywhere.

A numeric column that is nonzero in only 10 to 50 rows of a binomial model showed a third. A sparse
sample lets the pilot saturate those rows, and the Newton step back was up to 10²⁷ long. Bisection
from zero shortened it to zero, so the rounds alternated between two estimates until the limit: 1 of
about 210 such fits. The step is now halved until it is safe, and then bisected.

Other such fits alternated in sign, because each shortened step ended at the opposite end of the
predictor's range. Taking half of every shortened step was rejected: it made 2 of about 125 fits with
outlying columns fail that otherwise converge. The step now ends where the range is narrowest, if that
is much narrower than at its origin. Of 534 fits with a sparse column, 1 instead of 8 reached the limit
on rounds, 34 others took fewer rounds and none took more. Of 333 with outlying columns, the same 3
reached it.

## Cost left

At 500 parameters, five eigendecompositions take about 0.11 s of coordinator time per fit. A Cholesky
factor with a lazily computed condition number should remove most of that; it was not tried.

## Each heuristic removed alone

Reads are rounds plus line searches. The grid part has 270 fits of the study's sizes, variants and
families, with 1.667 reads on average and 2 fits above two. The hard part has 179 problems of
`tests/support/heavy_tails.py`, with 6.11 reads; it ran before heavy tails had their own pilot. Each
cell counts the fits with more / fewer reads than with every heuristic.

| Removed | Grid | Grid: above two | Hard | Decision |
|---|---|---|---|---|
| `_correct_cells` | 17 / 0 | 16 | 0 / 1 | Kept |
| The overall shift of a step, and with it the cells' correction | 21 / 0 | 17 | 7 / 6 | Kept |
| The limit on a cell's mean step (without `_correct_cells`) | as `_correct_cells` | 16 | 0 / 0 | **Removed** |
| ... and that on its root mean square | as `_correct_cells` | 16 | 3 / 2 | Kept: one line, and it bounds a step |
| Initial estimate: higher cumulants | 0 / 0 | 2 | 0 / 0 | **Removed** |
| ... and half the variance | 76 / 2 | 1 | 6 / 2 | Kept |
| ... marginal effects, for linearised ones | 78 / 0 | 6 | 0 / 0 | Kept |
| ... the limit on numeric columns | 0 / 0 | 2 | 23 / 6 | Kept |
| The one-sided limit of local Poisson steps | 1 / 1 | 3 | 6 / 0 | Kept |
| The pairs at the anchor | 92 / 0 | 7 | 21 / 19 | Kept |
| ... only their preference on a dense sample | 70 / 0 | 2 | 12 / 5 | Kept |
| Refinement | 1 / 0 | 3 | 0 / 0 | Kept: heavy tails use the same code |
| The exact shift of a round's sums | 0 / 0 | 2 | 9 / 6 | Kept: refits and term tests use it, and were not measured |
| The certificate's level-wise bound | 0 / 0 | 2 | 0 / 0 | Kept; see below |

We expected `_correct_cells` to gain nothing. It saves a round in 22 of 40 further fits with about 40
claims, and in 5 of 32 with three more interactions. On those 72 fits and 48 of 4 to 40 billion rows,
neither removed heuristic saved a round; the cumulants cost one.

The level-wise bound changed no round count in any of these, but it is the margin of the main job.
In `benchmarks/one_round.py`, the first round's bound has a median of 0.0046 and a 99th percentile of
0.0074 with it, and 0.0057 and 0.0101 without: one round in 100% of fits against 98.6%. The exact
shift changes neither figure there.
