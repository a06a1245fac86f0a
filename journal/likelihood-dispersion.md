# The dispersion in the log-likelihood

Gamma and Tweedie log-likelihoods used each fit's Pearson dispersion. That is not a maximum, so 20 of
20 random factors improved a severity model's AIC, by 70 to 982, and `--start` moved it by 99. The
maximum over the dispersion needs the saturated log-likelihood as a function of it, over all rows.

## Options

1. **Deviance / rows**, as R's gamma AIC. No pass is needed, but it is no maximum, and it is far off
   for Tweedie, where most rows have no density. It only centres the grid. Not built.
2. **Newton's method, with a pass per step.** The Wright function took 0.6 to 12 µs per row, for
   every step. Not built.
3. **A histogram of the rows, maximized by the coordinator.** One exchange, but an outer bin reveals
   the largest claim. Not built.
4. **Interpolation on the workers.** A row enters through one number, which is spread over eight
   nodes of a grid. A correlation with a cached table gives the sum at every dispersion within a
   factor of e² of the centre. **Chosen:** one exchange, 25 to 75 ns per row, and only sums leave.

Against the direct sum over 20,000 rows, at log dispersions of -8, 1 and 5:

| Family | Largest error | Its estimate |
|---|---|---|
| Gamma | 2e-9 | 4e-11 |
| Tweedie 1.5 and 1.99 | 3e-6 | 4e-7 |
| Tweedie 1.1 | 6e-3 | 2e-2 |

The estimate is the next difference of the table and leaves out rounding, so the result's field is
`log_likelihood_error` and not a bound. It adds the proven error of the deviance. The grid's spacing
stops shrinking at a power of 1.03; below that the estimate grows.

## What failed

- `np.correlate` took 100 s at power 1.01 on a busy machine. It makes a BLAS call per element, and
  the likely cause is that long ones wait for threads. `np.einsum` replaced it.
- Gaussian rows went through the grid too, and the exchange took 140 to 230 ms instead of 10. Its
  function is linear, so the rows are now replaced by their mean.

## Actual over expected

The intercept's score equation makes it 1 under a canonical link, so the Poisson fit has no further
exchange. Otherwise the same pass computes it at the final estimate.

Seconds from submission to result, 8 million rows on two workers, loaded, three alternating runs on a
shared machine. The new column also has the other changes since 0.2.0.

| Model | 0.2.0 | New | `likelihood` exchange, ms |
|---|---|---|---|
| Poisson | 0.196 to 0.207 | 0.203 to 0.207 | none |
| Gaussian | 0.102 to 0.113 | 0.109 to 0.114 | 9 to 7 |
| Gamma, rows with a claim | 0.117 to 0.139 | 0.108 to 0.116 | 18 to 19 |
| Gamma, all rows, zero weights | 0.239 to 0.259 | 0.290 to 0.392 | 40 to 93 |
| Tweedie | 0.345 to 0.355 | 0.325 to 0.431 | 96 to 78 |
| Negative binomial | 0.222 to 0.237 | 0.282 to 0.300 | none to 47 |

Summing the means in the round's kernel would remove the last row's exchange, but gives the total
before the final step. It was not tried.
