# Declared bounds, and the error of a young period

## A column in another unit

The limits of a refit watch the rates, so they miss a column with a weak effect. The check for rescaled columns compares
magnitudes with the previous fit's at a factor of 100. It had a wrong answer and a false refusal on the two sides of that
factor, and both pairs of histories have the same rows:

| Rows of a new file | One history | The other |
|---|---|---|
| The mean mileage is 0.62 times the fitted one | The file is in miles | The file has a fleet of city cars |
| The sums insured are a thousandth of the fitted ones | The file is in thousands | The file has bicycles, and the book buildings |

So the model states `mean_bounds`, and the check for rescaled columns stays only for columns without them.

| Option | Result |
|---|---|
| Bounds on each value | Cannot see miles for kilometres, since both ranges begin at 0 |
| Bounds on the delivery's mean | One bad file among 800 is diluted |
| Bounds on each file's mean, less its sampling noise | Adds a threshold, and a file of one row always passes |
| **Bounds on each file's mean, as stated** | Chosen. `tests/programs/refit/test_mean_bounds.py` has the five units that the limits missed |
| An option of `refit` instead of the model | A scheduler that forgets it loses the check. In the model, every refit and run has it |

A file can be divided among tasks, so no worker can judge it alone, and sums for every new file from every worker would
be 800 × 1.2 million values on a night of late claims. But a file's mean is within the bounds if that of each batch is.
So a first exchange returns only the ids of the blocks with a batch beyond a bound, and a second has exact sums for those.

## A period with few claims

A month that had one claim in the previous fit has a rate with an error of 100%. Its next delivery broke the delivery
limit, which allowed only for the new rows' noise.

The first design added the whole variance of the expected total, g′Σg with the previous covariance Σ. It was dropped before
it was built: g grows with a column's unit, so a column times 50 would have widened the limit that it should break. It
would also have put Σ in every submission.

A fit now saves the variance of each period whose information is that of fewer than 100 claims. Only those widen the
ratio's interval, in proportion to their share of the expected total. A large book has none, and runs no further exchange.
A delivery of 5,000 rows without any claim into such a month still breaks the limit.
