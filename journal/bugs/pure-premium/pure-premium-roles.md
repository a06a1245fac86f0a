# The pure premium misread weights

- **Found by** an independent tester (a model), on clients: `pure_premium_applies_weights_twice`,
  `pure_premium_omits_weights_of_actual`, `pure_premium_sums_mean_costs`.
- **Symptom:** `actual` was up to 3.8 times the claims.
- **Cause:** Roles came from the spelling of expressions.
- **Fix:** Counts, divisors and weights are compared on the rows, in one or two more passes. An ambiguous pair is
  refused.
- **Cost:** not measured.
- **Test:** `tests/programs/review/test_pure_premium.py`.
