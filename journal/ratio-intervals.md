# Intervals of actual against expected, and the AUC

## Problem

A two-way table has many sparse cells, and without intervals a reader cannot tell a missing interaction from noise.

## Intervals

The workers add one total to each group: the weighted variance function of the predicted means. For Poisson it equals the
expected total, so that pass is unchanged. The table has the share of cells whose interval excludes 1, for 2 million rows
simulated from the fitted family, with a mean response near 0.057. The aim is 0.05, with 0.025 on each side.

| Model | 20 rows in a cell | 200 rows | 2,000 rows |
|---|---|---|---|
| Poisson, normal interval | 0.041, all above 1 | 0.045, with 0.030 above | 0.040 |
| Poisson, Garwood's | 0.013, all above 1 | 0.033, with 0.019 above | 0.039 |
| Binomial | 0.015 | 0.034 | 0.042 |
| Negative binomial, shape 0.5 | 0.013 | 0.034 | 0.043 |
| Tweedie, power 1.5 | 0.018 | 0.023 | 0.046 |
| Pure premium | 0.018 | 0.022 | 0.041 |
| Gamma | 0.048 | 0.053 | 0.048 |

The normal interval shades too many sparse cells, and always on the side that raises a price. So every total that can be 0
gets Garwood's interval of the Poisson multiple with its mean and variance. The sum of a cell's own squared residuals
was the other candidate for the variance. A cell without claims makes it nearly 0, so I did not build it.

A pure premium has no variance function. It first took one ratio of variance to mean from all evaluated rows, which is wrong
wherever the severity varies. An independent tester (a model) gave 3% of the rows, the trucks, ten times the cost of a claim:

| A row's variance | Truck cells that exclude 1 | Car cells |
|---|---|---|
| Proportional to its expected amount | 0.24 | 0.00 |
| Proportional to its frequency times its squared severity | 0.02 | 0.06 |

The second costs one more linear predictor. Its constant comes from the evaluated rows and not from the severity fit's dispersion,
which depends on how that fit weights rows with several claims, and which omits the overdispersion of the counts.

## AUC

The Gini's bins are of the rate at unit exposure, but an AUC ranks the predicted probabilities, which include the exposure.
So it has its own histogram of successes and failures, centred with the moments of the log exposure. In the tests it is
within 5 × 10⁻⁵ of SciPy's Mann-Whitney statistic.

## Several responses

The further responses of `describe` are variables of its design, so the existing validation covers them, and the loop
that adds the variances adds them too. Three responses took 0.39 s where one took 0.34 s, for 15 tables of 5 million rows.
