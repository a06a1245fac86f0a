# Convergence from any start, and separation that is checked

## The problem

Release 0.2.0 limited each step by heuristics, shortened one that raised the deviance, and stopped
after 25 rounds. It then called the failure `separation` if the last step still moved a predictor.
An outlier in a polynomial moves its own predictor by thousands in every step, so the shortened steps
crawled and the test was true of any unfinished fit. A gamma fit whose start missed one row by e⁴⁵
gained a factor of e per round.

## What was chosen

Plain steps stay while they work, so an ordinary fit has the same exchanges as before. After a step
that raised the deviance, or a round that left over a tenth of the predicted decrease, a
`line_search` exchange returns the slope at eight lengths from 1/16 to 32. Further exchanges divide
the bracket until Wolfe's curvature condition holds. Slopes are monotonic, and stay accurate where
differences of the deviance do not. Each length is one call of the gradient kernel.

`separation` needs a direction that no row opposes. A Newton step is only nearly such a direction, so
the same pass returns X'X of the rows that the step does not clearly separate, and the next candidate
is the projection on its null space. The zero test is relative to each row's own terms. A test
relative to the largest change would call one agreeing outlier of 10⁹ a separation.

## Measurements

In process, with `tests/support/heavy_tails.py`: six families, six formulas, six kinds of column,
three splits. Seeds 200 to 349 were not used while the rules were written.

| Problems with a finite estimate and a condition number below 10⁸ | Before | After |
|---|---|---|
| 2,673 fits, 200 to 5,000 rows: refused | 115, of which 31 as `separation` | 0 |
| Rounds of the complete ones: mean, 99th percentile, largest | 3.9, 17, 25 | 4.0, 16, 52 |
| `line_search` and `separation` exchanges per fit | 0 | 1.4 and 0.17 |
| Logistic `x + I(x**2)`, log-normal `x`, 300 fits of 1,000 rows: refused | 9 | 0 |
| The same: most rounds | 23 | 7 |
| 120 ordinary fits: rounds, and other exchanges | 1 each | the same |

On 2,000 problems of 16 rows, `separation` agreed with a linear program in all: 654 were separated.

## What failed, and what the study found

- **The line search with the limit of 25 rounds** left 10 of 1,605 fits refused. Nine were cubics
  whose outliers must stay saturated: they form a curved wall, and Newton's method follows it. With
  200,000 rows the worst of 432 fits took 104 rounds. The limit is now 200, and a fit that has stopped
  changing is refused after eight.
- **A second search along the last two steps** (parallel tangents) was meant to follow that wall.
  The worst fit took 101 rounds instead of 104, and the mean number of search exchanges rose from
  6.0 to 8.2. It was removed.
- **The tenth** had no intercept, so a start with a deviance of 10⁵⁰ was kept. Such a start is now
  replaced if its predicted decrease is over a tenth of its deviance.
- **The loss was not finite at the estimate** in 5 of those 432 fits: negative binomial outliers with
  predictors of 1,762 or −3,517. The Poisson, gamma and negative binomial row functions now continue
  linearly beyond ±600, as the binomial did.
- **The recentring test passed without recentring**, because a centre is the mean of a strided sample
  that missed the outlier in the last row. With the outlier first, 8 of its 12 cases fail without it.

## Left

One of the 2,000 small problems has a finite estimate and is refused as `not_converged`. Every row of
one column has a fitted mean below 10⁻⁵⁰, so that column's score is rounding error.
