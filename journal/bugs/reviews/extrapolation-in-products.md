# `predict` missed extrapolated rows

- **Found by** an independent tester (a model), on clients: `predict_misses_extrapolated_rows`.
- **Symptom:** Age 3 in `I((age - 40) ** 2)` was not counted.
- **Cause:** A result had only the ranges of whole terms.
- **Fix:** `operand_ranges` has those of the numbers inside products and powers. It also has the innermost argument of
  `abs`, `sqrt`, a logarithm or a shift, which a first fix had missed (`abs(age - 40)`). A capped or rounded value counts by
  the range of that result, since the model has the same price beyond it.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
