# What replies reveal

The brief says that raw rows never move. No reply lists rows, but some sums can be solved for them. The question was whether a limit on a wide fit's products could prevent that.

## The measurement

A program that sees only the requests and replies reconstructed cells by nonnegative least squares. The Poisson model has 600 postcodes and 300 vehicles, on one worker.
The shares are those of about 100 postcodes whose vehicles were all found, and no other.

| Mean rows of a postcode | Vectors that the fit multiplies | From one exchange of 16 | From up to 400 | Postcodes of one row whose vehicle follows from two rounds, without any product |
|---|---|---|---|---|
| 1 | 1,811 | 97% | 100% | 234 of 234 |
| 2 | 1,356 | 77% | 100% | 167 of 167 |
| 4 | 1,165 | 43% | 100% | 45 of 45 |
| 10 | 985 | 1% | 100% | There is none |
| 30 | 697 | 0 | 97% | |
| 100 | 192 | 0 | 0 | |

A level with s cells has 2s unknowns, its partners and their weights. So about 2s products determine it, however many levels the other factor has.

## Why no limit works

| Option | Outcome |
|---|---|
| At most k products | It protects only levels with over k / 2 cells. Those fits need few products anyway, and the sparse ones need the most |
| No products | Standard errors were [10% to 40% off](crossed-errors.md). The last column remains: between two rounds, a single row's weight changes by a factor that names its vehicle |
| Rounded or noisy products | A partner among 300 is 8 bits, and one exchange has 16 numbers for each level. Products of 7 bits already [made standard errors wrong](bugs/estimation/rounded-probes.md) |
| Omit or merge levels with few rows on a worker | The estimate would no longer be the pooled one, and would depend on the layout |
| Refuse such levels | Rare levels are what credibility is for, so it refuses correct input |
| Masks that cancel in the sum over workers | A new feature with keys between workers. It hides the worker, and not a level that has few rows in all |

The result itself reveals such rows. At the estimate, a shrunk level's coefficient u satisfies K u = y − μ, summed over its rows. With one row and a known tariff, that is its number of claims.
So no exact fit can hide them, whatever its messages are.

The same holds for every other sum over few rows: a rare level of a dense factor, a worker with fewer rows than parameters, or [one with few clusters](../docs/covariance.md#privacy-limit).
Labels are the coefficients' names, and the knots of `cr` are values of its column, so both are part of the result.

## What was done

The [kept directions](crossed-errors.md#very-unequal-weights) cut the vectors of the worst fits to between a third and a twentieth, and no preconditioner asks for a cell of under 10 rows. That is no protection, as the table shows.
The manual states [what the coordinator learns](../docs/wide-factors.md#what-the-coordinator-learns), and how to avoid it. `test_revealed_rows.py` has both reconstructions as tests that are expected to fail.
