# A cost per year was taken for the cost of one claim

- **Found by:** an independent tester (a model): `cost_per_year_is_taken_for_severity`.
- **Showed:** `export`, `tables` and `evaluate` multiplied a frequency by a fit of `I(amount / years)` with the weights `years`. The premiums were 1.57 times the amounts.
- **Cause:** Any divisor that was also the weights counted as a claim count, so that a severity could come from a table with another name for it.
- **Fix:** The divisor must be the count that the frequency predicts, or 1. `evaluate` also accepts one that equals the count in its rows. Refusing only the frequency's exposure would have passed a loss ratio, and no design shows whether a column counts claims, so the user states it.
- **Cost:** A severity whose count has another name needs the response `I(amount / n / 1)`.
- **Test:** `test_mean_per_another_unit_is_not_the_cost_of_one_claim` in `tests/programs/attachments/test_claim_roles.py`.
