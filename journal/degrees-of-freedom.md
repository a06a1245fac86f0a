# Rows with zero weight or exposure in the degrees of freedom

The dispersion divided by the rows with positive exposure and weight, less the parameters. The design
says "Pearson / (rows − parameters)", exempts only a row with zero exposure ("adds nothing"), and
requires every inference figure to match statsmodels. No test compared a zero weight with statsmodels.

A gamma fit with 2 parameters on 1,000 rows, 200 of them with zero weight or exposure:

| | Residual degrees of freedom | Dispersion | Rows in BIC | Zero exposure |
|---|---|---|---|---|
| statsmodels 0.15, `var_weights` | 998 | 0.4096 | 1,000 (its log-likelihood is NaN) | An error |
| R 4.6.1, `glm` | 798, with a warning | 0.5123 | 1,000 | An error |

Options:

1. Count neither kind of row (the first implementation, and R's dispersion). It is the unbiased
   estimate, but a gamma fit with 20% zero weights has standard errors 12% above those of
   statsmodels and of the design's formula, where 1% is promised.
2. Count both. Rows with zero exposure would then lower every standard error, so they would not
   "add nothing", and neither reference accepts them.
3. Count zero weights and not zero exposures. **Chosen for 0.2.0:** it is the only reading that meets all three
   statements, and a weight of 0 then gives the same figures as a weight of 10⁻¹².

The cost: a holdout that is expressed as zero weights lowers the dispersion by its share of the rows,
as it does in statsmodels. `--where` is the way to select rows, and gives R's figures. Poisson and
binomial fits at dispersion 1 change only in `bic` and `residual_degrees_of_freedom`. The
log-likelihood still skips zero weights, so it stays finite.

## Reversed for 0.3.0

Option 3 was the wrong choice. Users weight a severity model by the claim count and leave the rows
without a claim in, which made standard errors 5.2 times too small. Option 1 is now the rule: on 600
rows with every second weight zero, the standard error is R's to four digits.

A result of 0.2.0 has no `observation_count`. `verify --recompute` rescales the recomputed errors to
such a result's own degrees of freedom, and to its estimated negative binomial dispersion. Passing
the convention to the job instead would have changed the documented request.

## An absent row, for 0.4.0

Each pass had its own rule for such rows, and the binding had none. With zero weights above the age of 60,
a spline's boundary knot stayed at 89, where it predicted 90.8 instead of 0.2285. The same rows added levels
without an estimate, could become the reference, and had to be valid, although `amount / claims` is 0 / 0
exactly where its weight is zero.

| Option | Outcome |
|---|---|
| Mask the rows in each pass of the binding | The rounds would still see values outside the ranges, where 0 × ∞ is NaN |
| Add `weight > 0` to `where` when the binding finds a zero | Changes `row_count`, and the key of stored sums from night to night |
| **`Selection` removes the rows, after `where`** | Chosen: one rule, and free for a batch without a zero |

The cost is that of a filter. On a frame of 8 million rows with 50 parameters and 2% of zero exposures,
a round took 0.04 s instead of 0.02 s, in two alternating runs on a busy machine. Without zeros it took 0.02 s
before and after. Leaving harmless rows in would need a second validation to prove them harmless.
